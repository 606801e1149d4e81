//! A persistent Merkle tree over `u32` keys.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;

use super::ContentHash;
use super::leaf::EncodedLeaf;

/// A leaf covers 16 consecutive keys, and an inner node has up to 16 children.
pub(super) const LEVEL_BITS: u32 = 4;
const ROOT_LEVEL: u8 = (u32::BITS / LEVEL_BITS - 1) as u8;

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

    /// Rehashes the paths to `changed_keys`. `encode_leaf` must append a self-delimiting encoding
    /// of each entry in the range, with its key.
    pub fn update_keys(
        &mut self,
        changed_keys: impl IntoIterator<Item = u32>,
        encode_leaf: impl Fn(RangeInclusive<u32>, &mut Vec<u8>),
    ) {
        let changed_keys = BTreeSet::from_iter(changed_keys);
        let mut indexes = collect_parents(changed_keys.iter().copied());
        let mut buffer = Vec::new();
        for level in 0..=ROOT_LEVEL {
            for &index in &indexes {
                let first = index << LEVEL_BITS;
                let last = first | ((1 << LEVEL_BITS) - 1);
                buffer.clear();
                if level == 0 {
                    let leaf = self.leaves.entry(index).or_default();
                    *leaf = Arc::new(leaf.encode_successor(&mut buffer, |offset, buffer| {
                        let key = changed_keys.get(&(first + offset));
                        key.inspect(|&&key| encode_leaf(key..=key, buffer)).is_some()
                    }));
                    if buffer.is_empty() {
                        self.leaves.remove(&index);
                    }
                } else {
                    let children = self.nodes.range((level - 1, first)..=(level - 1, last));
                    for ((_, child_index), hash) in children {
                        buffer.push((child_index - first) as u8);
                        buffer.extend_from_slice(&hash.0);
                    }
                }
                if buffer.is_empty() {
                    self.nodes.remove(&(level, index));
                } else {
                    self.nodes.insert((level, index), ContentHash::from_data(&buffer));
                }
            }
            indexes = collect_parents(indexes);
        }
    }
}

fn collect_parents(indexes: impl IntoIterator<Item = u32>) -> BTreeSet<u32> {
    indexes.into_iter().map(|index| index >> LEVEL_BITS).collect()
}
