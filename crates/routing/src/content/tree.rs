//! A persistent Merkle tree over `u32` keys.

use std::sync::Arc;

use imbl::OrdMap;

use super::ContentHash;
use super::leaf::EncodedLeaf;
use crate::map_chunks;

/// A leaf covers 16 consecutive keys, and an inner node has up to 16 children.
pub(super) const LEVEL_BITS: u32 = 4;
const ROOT_LEVEL: u8 = (u32::BITS / LEVEL_BITS - 1) as u8;
/// A large change is hashed at its commit, while later changes wait. A thread takes about 5 ms for this many leaves.
const MIN_LEAVES_PER_THREAD: usize = 500;

/// Its shape depends on the keys that are present, not on their history.
#[derive(Clone, Debug, Default)]
pub(super) struct MerkleTree {
    /// By level, from the leaves, and index in the level. An empty subtree has no node.
    nodes: OrdMap<(u8, u32), ContentHash>,
    leaves: OrdMap<u32, Arc<EncodedLeaf>>,
}

impl MerkleTree {
    pub fn get_root(&self) -> ContentHash {
        self.nodes.get(&(ROOT_LEVEL, 0)).copied().unwrap_or_default()
    }

    /// Rehashes the paths to `changed_keys`. `encode_entry` must append a self-delimiting encoding
    /// of the entry with a given key, that key included, or nothing if there is no such entry.
    pub fn update_keys(
        &mut self,
        changed_keys: impl IntoIterator<Item = u32>,
        encode_entry: impl Fn(u32, &mut Vec<u8>) + Sync,
    ) {
        let mut keys = Vec::from_iter(changed_keys);
        keys.sort_unstable();
        keys.dedup();
        let groups =
            Vec::from_iter(keys.chunk_by(|left, right| left >> LEVEL_BITS == right >> LEVEL_BITS));
        let hash_leaf = |keys: &[u32], buffer: &mut Vec<u8>| {
            buffer.clear();
            let (index, empty) = (keys[0] >> LEVEL_BITS, EncodedLeaf::default());
            let previous = self.leaves.get(&index).map_or(&empty, |leaf| &**leaf);
            let leaf = previous.encode_successor(buffer, |offset, buffer| {
                let key = index << LEVEL_BITS | offset;
                keys.contains(&key).then(|| encode_entry(key, buffer)).is_some()
            });
            (index, Arc::new(leaf), hash_node(buffer))
        };
        let leaves = map_chunks(&groups, MIN_LEAVES_PER_THREAD, |groups| {
            let mut buffer = Vec::new();
            Vec::from_iter(groups.iter().map(|keys| hash_leaf(keys, &mut buffer)))
        });
        let mut indexes = Vec::new();
        for (index, leaf, hash) in leaves.into_iter().flatten() {
            match hash {
                Some(_) => self.leaves.insert(index, leaf),
                None => self.leaves.remove(&index),
            };
            self.set_node((0, index), hash);
            indexes.push(index);
        }
        let mut buffer = Vec::new();
        for level in 1..=ROOT_LEVEL {
            indexes.iter_mut().for_each(|index| *index >>= LEVEL_BITS);
            indexes.dedup();
            for &index in &indexes {
                let first = index << LEVEL_BITS;
                let last = first | ((1 << LEVEL_BITS) - 1);
                buffer.clear();
                let children = self.nodes.range((level - 1, first)..=(level - 1, last));
                for ((_, child_index), hash) in children {
                    buffer.push((child_index - first) as u8);
                    buffer.extend_from_slice(&hash.0);
                }
                self.set_node((level, index), hash_node(&buffer));
            }
        }
    }

    fn set_node(&mut self, position: (u8, u32), hash: Option<ContentHash>) {
        match hash {
            Some(hash) => self.nodes.insert(position, hash),
            None => self.nodes.remove(&position),
        };
    }
}

fn hash_node(encoded: &[u8]) -> Option<ContentHash> {
    (!encoded.is_empty()).then(|| ContentHash::from_data(encoded))
}
