//! An index of folded names. It is ordered by a hash first, so that a lookup reads one string
//! instead of one for each comparison.

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::sync::Arc;

use equivalent::{Comparable, Equivalent};
use imbl::OrdMap;
use rustc_hash::FxBuildHasher;

/// The hash of the name's stem, and the name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Key<Name>(u64, Name);

impl Equivalent<Key<Arc<str>>> for Key<&str> {
    fn equivalent(&self, key: &Key<Arc<str>>) -> bool {
        self.compare(key).is_eq()
    }
}

impl Comparable<Key<Arc<str>>> for Key<&str> {
    fn compare(&self, key: &Key<Arc<str>>) -> Ordering {
        self.0.cmp(&key.0).then_with(|| self.1.cmp(&key.1))
    }
}

/// The stem omits leading zeros and any qualifier, so that namesakes are adjacent.
fn hash_stem(name: &str) -> u64 {
    let end = name.as_bytes().windows(2).position(|pair| pair == b" (").unwrap_or(name.len());
    FxBuildHasher.hash_one(name[..end].trim_start_matches('0'))
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NameIndex<Id>(OrdMap<Key<Arc<str>>, Id>);

impl<Id: Copy> NameIndex<Id> {
    pub fn get(&self, name: &str) -> Option<Id> {
        self.0.get(&Key(hash_stem(name), name)).copied()
    }

    pub fn insert(&mut self, name: &str, id: Id) -> Option<Id> {
        self.0.insert(Key(hash_stem(name), name.into()), id)
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(&Key(hash_stem(name), name));
    }

    /// Returns false if no name is `name`, with or without leading zeros or a qualifier.
    pub fn may_have_stem(&self, name: &str) -> bool {
        let hash = hash_stem(name);
        self.0.get_next(&Key(hash, "")).is_some_and(|(key, _)| key.0 == hash)
    }

    /// Returns the ids of `name`, and of the names that continue it with a qualifier.
    pub fn collect_qualified(&self, name: &str) -> Vec<Id> {
        if !self.may_have_stem(name) {
            return Vec::new();
        }
        let (hash, [start, end]) =
            (hash_stem(name), ['(', ')'].map(|bound| format!("{name} {bound}")));
        let qualified = self.0.range(Key(hash, &*start)..Key(hash, &*end));
        self.get(name).into_iter().chain(qualified.map(|(_, id)| *id)).collect()
    }

    /// Returns whether neither index was edited since one was cloned from the other.
    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}
