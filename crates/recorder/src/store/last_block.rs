//! The signed id of the newest block, which no other block names as its predecessor.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use prost::Message;

use super::SegmentKeys;
use super::block::{BlockId, compute_digest};

const FILE_NAME: &str = "last_block";

#[derive(Message)]
struct SignedBlockId {
    #[prost(message, required, tag = 1)]
    id: BlockId,
    #[prost(bytes = "vec", tag = 2)]
    signature: Vec<u8>,
}

pub(super) fn read_last_block(directory: &Path, keys: &SegmentKeys) -> Option<BlockId> {
    let bytes = fs::read(directory.join(FILE_NAME)).ok()?;
    let SignedBlockId { id, signature } =
        SignedBlockId::decode_length_delimited(&bytes[..]).ok()?;
    let digest = compute_digest(&id.encode_to_vec());
    let mut signers = keys.predecessor_keys.iter().map(|key| Some(&key[..])).chain([None]);
    signers.any(|key| keys.verify_block(FILE_NAME, &digest, &signature, key)).then_some(id)
}

/// Call it after the block is synced. It needs no sync of its own, because an older or torn file
/// causes no false report.
pub(super) fn write_last_block(
    directory: &Path,
    keys: &SegmentKeys,
    id: BlockId,
) -> io::Result<()> {
    let signature = keys.sign_block(FILE_NAME, &compute_digest(&id.encode_to_vec()));
    let mut options = File::options();
    options.write(true).create(true).truncate(false).mode(0o600);
    let bytes = SignedBlockId { id, signature }.encode_length_delimited_to_vec();
    options.open(directory.join(FILE_NAME))?.write_all(&bytes)
}
