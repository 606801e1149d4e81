//! An index of folded names, in which namesakes share a bucket.

use std::hash::BuildHasher;
use std::sync::Arc;

use imbl::shared_ptr::DefaultSharedPtr;
use imbl::{GenericHashMap, OrdMap, OrdSet};
use rustc_hash::FxBuildHasher;

use crate::normalize_spacing;

/// The stem omits leading zeros and any qualifier.
fn hash_stem(name: &str) -> u64 {
    let qualifier = name.match_indices('(').find(|(index, _)| name[..*index].ends_with(' '));
    let end = qualifier.map_or(name.len(), |(index, _)| index - 1);
    FxBuildHasher.hash_one(name[..end].trim_start_matches('0'))
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Bucket<Id> {
    One(Arc<str>, Id),
    /// At least two.
    Several(OrdMap<Arc<str>, Id>),
}

impl<Id: Copy> Bucket<Id> {
    fn into_map(self) -> OrdMap<Arc<str>, Id> {
        match self {
            Self::One(name, id) => OrdMap::unit(name, id),
            Self::Several(names) => names,
        }
    }

    fn from_map(names: OrdMap<Arc<str>, Id>) -> Option<Self> {
        let (name, id) = names.get_min()?.clone();
        Some(if names.len() == 1 { Self::One(name, id) } else { Self::Several(names) })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NameIndex<Id> {
    /// By the hash of the stem.
    buckets: GenericHashMap<u64, Bucket<Id>, FxBuildHasher, DefaultSharedPtr>,
    /// The names whose spacing is not normalized, which formats 1 and 2 allow.
    irregular_names: OrdSet<Arc<str>>,
}

impl<Id: Copy> NameIndex<Id> {
    pub fn get(&self, name: &str) -> Option<Id> {
        match self.buckets.get(&hash_stem(name))? {
            Bucket::One(stored, id) => (**stored == *name).then_some(*id),
            Bucket::Several(names) => names.get(name).copied(),
        }
    }

    pub fn insert(&mut self, name: &str, id: Id) -> Option<Id> {
        let (hash, name) = (hash_stem(name), Arc::<str>::from(name));
        if normalize_spacing(&name) != *name {
            self.irregular_names.insert(name.clone());
        }
        let mut names = self.buckets.insert(hash, Bucket::One(name.clone(), id))?.into_map();
        let previous = names.insert(name, id);
        self.buckets.extend(Bucket::from_map(names).map(|bucket| (hash, bucket)));
        previous
    }

    pub fn remove(&mut self, name: &str) {
        self.irregular_names.remove(name);
        let hash = hash_stem(name);
        let Some(mut names) = self.buckets.remove(&hash).map(Bucket::into_map) else { return };
        names.remove(name);
        self.buckets.extend(Bucket::from_map(names).map(|bucket| (hash, bucket)));
    }

    /// Returns false if no name is `name`, with or without leading zeros or a qualifier.
    pub fn may_have_stem(&self, name: &str) -> bool {
        self.buckets.contains_key(&hash_stem(name))
    }

    /// Returns the ids of `name`, and of the names that continue it with a qualifier.
    pub fn collect_qualified(&self, name: &str) -> Vec<Id> {
        let Some(bucket) = self.buckets.get(&hash_stem(name)) else { return Vec::new() };
        let names = bucket.clone().into_map();
        let [start, end] = ['(', ')'].map(|bound| Arc::<str>::from(format!("{name} {bound}")));
        names
            .get(name)
            .into_iter()
            .chain(names.range(start..end).map(|(_, id)| id))
            .copied()
            .collect()
    }

    /// Returns the ids of the names whose spacing is not normalized, in ascending order.
    pub fn collect_irregular(&self) -> Vec<Id>
    where
        Id: Ord,
    {
        let mut ids = Vec::from_iter(self.irregular_names.iter().filter_map(|name| self.get(name)));
        ids.sort_unstable();
        ids
    }

    /// Returns whether neither index was edited since one was cloned from the other.
    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.buckets.ptr_eq(&other.buckets)
    }
}
