//! The keys of replaced recorders. Their certificates cannot be verified after a rotation of the CA,
//! so a successor signs a list of them with its own first key, in `ID.keys`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;

use prost::Message;
use quayvox_node::files::write_private_file;

use super::SegmentKeys;
use super::block::{BlockId, BlockReader, CertifiedKey, compute_digest};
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
        let read_key =
            |(_, name): &(i64, String)| open_segment(directory, name, keys)?.read_other_key();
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
    collect_chained_keys(directory, keys)
}

fn open_segment<'a>(
    directory: &Path,
    name: &'a str,
    keys: &'a SegmentKeys,
) -> Option<BlockReader<'a, File>> {
    BlockReader::new(File::open(directory.join(name)).ok()?, name, keys).ok()
}

/// Adds the keys that only the hash chain authenticates, because 0.2.0 lists none before a rotation.
/// A successor's first block names a block that it has verified, near its predecessor's last hour.
fn collect_chained_keys(directory: &Path, keys: &mut SegmentKeys) -> io::Result<()> {
    let (hours, mut searched_keys) = (list_hours(directory)?, BTreeSet::new());
    let list_files = |hour: &i64| list_segments(directory, *hour).unwrap_or_default();
    for (index, hour) in hours.iter().enumerate().rev() {
        let segments = list_files(hour);
        let read_key = |(_, name): &(i64, String)| {
            open_segment(directory, name, keys)?.iter_unverified_blocks().next()?.header.key
        };
        let mut unknown = Vec::from_iter(
            segments.first().into_iter().chain(segments.last()).filter_map(read_key),
        );
        unknown.retain(|key| {
            searched_keys.insert(key.public_key.clone()) && !keys.is_trusted_key(key)
        });
        if unknown.is_empty() {
            continue;
        }
        let nearby_hours = &hours[index.saturating_sub(1)..hours.len().min(index + 2)];
        let segments = Vec::from_iter(nearby_hours.iter().flat_map(list_files));
        let mut links = ChainLinks::new();
        while let Some(key) = segments.iter().rev().find_map(|(_, name)| {
            let first = open_segment(directory, name, keys)?.read_block()?.ok()?;
            find_chained_key(directory, keys, &mut links, first.header.previous?)
                .filter(|key| !keys.is_trusted_key(key))
        }) {
            keys.predecessor_keys.insert(key.public_key);
        }
    }
    Ok(())
}

/// The `previous` and `key` of each block's header, by minute and digest.
type ChainLinks = BTreeMap<i64, BTreeMap<Vec<u8>, (Option<BlockId>, Option<CertifiedKey>)>>;

/// Follows the chain back from the trusted `id` to the first block that states a key.
fn find_chained_key(
    directory: &Path,
    keys: &SegmentKeys,
    links: &mut ChainLinks,
    mut id: BlockId,
) -> Option<CertifiedKey> {
    loop {
        let minute_links = links.entry(id.minute).or_insert_with(|| {
            let segments = list_segments(directory, id.minute / 60).unwrap_or_default();
            (segments.iter().filter(|(minute, _)| *minute == id.minute))
                .filter_map(|(_, name)| open_segment(directory, name, keys))
                .flat_map(BlockReader::iter_unverified_blocks)
                .map(|block| (block.digest, (block.header.previous, block.header.key)))
                .collect()
        });
        match minute_links.get(&id.digest)?.clone() {
            (previous, None) => id = previous?,
            (_, key) => return key,
        }
    }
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
