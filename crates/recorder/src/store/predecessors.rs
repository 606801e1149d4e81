//! The keys of replaced recorders. Their certificates cannot be verified after a rotation of the CA,
//! so a successor signs a list of them with its own first key, in `ID.keys`.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use prost::Message;
use quayvox_node::files::write_private_file;

use super::SegmentKeys;
use super::block::{BlockReader, CertifiedKey, compute_digest};
use super::layout::{list_hours, list_names, list_segments};

const SUFFIX: &str = ".keys";

#[derive(Message)]
struct KeyList {
    #[prost(bytes = "vec", repeated, tag = 1)]
    public_keys: Vec<Vec<u8>>,
    #[prost(message, required, tag = 2)]
    signer: CertifiedKey,
    /// Covers the cluster's id, the file's name and the other fields.
    #[prost(bytes = "vec", tag = 3)]
    signature: Vec<u8>,
}

/// Adds to `keys` each verifiable recorder that has written to `directory`, and those that it lists.
pub(super) fn collect_predecessors(directory: &Path, keys: &mut SegmentKeys) -> io::Result<()> {
    for hour in list_hours(directory)? {
        // Queries report what cannot be read.
        let segments = list_segments(directory, hour).unwrap_or_default();
        let read_key = |(_, name): &(i64, String)| {
            BlockReader::new(File::open(directory.join(name)).ok()?, name, keys)
                .ok()?
                .read_other_key()
        };
        // A store has tens of thousands of files, and nearly each hour has one writer.
        let [first, last] = [segments.first(), segments.last()].map(|end| end.and_then(read_key));
        let found = match first == last {
            true => Vec::from_iter(first),
            false => segments.iter().filter_map(read_key).collect(),
        };
        keys.predecessor_keys.extend(found);
    }
    for name in list_names(directory)?.iter().filter(|name| name.ends_with(SUFFIX)) {
        let listed = read_key_list(directory, name, keys);
        keys.predecessor_keys.extend(listed.into_iter().flatten());
    }
    Ok(())
}

/// Returns the listed keys and their signer's, unless the file fails verification.
fn read_key_list(directory: &Path, name: &str, keys: &SegmentKeys) -> Option<Vec<Vec<u8>>> {
    let mut list = KeyList::decode(&fs::read(directory.join(name)).ok()?[..]).ok()?;
    let signature = std::mem::take(&mut list.signature);
    let digest = compute_digest(&list.encode_to_vec());
    let signer = keys.is_other_recorder(&list.signer).then_some(list.signer.public_key);
    keys.verify_block(name, &digest, &signature, signer.as_deref())
        .then(|| list.public_keys.into_iter().chain(signer).collect())
}

/// Even an empty list shows a successor that the present CA has certified this recorder.
pub(super) fn store_predecessors(directory: &Path, keys: &SegmentKeys) -> io::Result<()> {
    let (signer, public_keys) =
        (keys.certify_key(), keys.predecessor_keys.iter().cloned().collect());
    let id =
        compute_digest(&signer.public_key).first_chunk().copied().map_or(0, u64::from_be_bytes);
    let name = format!("{id:016x}{SUFFIX}");
    let mut list = KeyList { public_keys, signer, signature: Vec::new() };
    list.signature = keys.sign_block(&name, &compute_digest(&list.encode_to_vec()));
    write_private_file(&directory.join(name), &list.encode_to_vec()).map_err(io::Error::other)
}
