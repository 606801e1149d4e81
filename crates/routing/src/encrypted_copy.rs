//! The control group's own records, as relays hold them: opaque values under opaque ids.
//! See `journal/relay-copy.md`.

use std::ops::RangeBounds;

use bytes::Bytes;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use prost::Message;

#[derive(Clone, PartialEq, Message)]
struct CopyEntry {
    #[prost(fixed64, tag = 1)]
    id: u64,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
}

#[derive(Message)]
struct CopyUpdate {
    #[prost(message, repeated, tag = 1)]
    written: Vec<CopyEntry>,
    #[prost(fixed64, repeated, tag = 2)]
    removed: Vec<u64>,
    #[prost(bool, tag = 3)]
    removes_all: bool,
}

/// Cloned in constant time.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct EncryptedCopy {
    entries: OrdMap<u64, Bytes>,
    /// The sum of the values' lengths.
    size: usize,
}

impl std::fmt::Debug for EncryptedCopy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "EncryptedCopy({} entries, {} bytes)", self.entries.len(), self.size)
    }
}

impl EncryptedCopy {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// In bytes.
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_value(&self, id: u64) -> Option<&Bytes> {
        self.entries.get(&id)
    }

    pub fn iter_entries(&self, ids: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        self.entries.range(ids).map(|(id, value)| (*id, value))
    }

    pub fn insert_entry(&mut self, id: u64, value: Bytes) {
        self.size += value.len();
        self.size -= self.entries.insert(id, value).map_or(0, |previous| previous.len());
    }

    pub fn remove_entry(&mut self, id: u64) -> Option<Bytes> {
        self.entries.get(&id)?;
        self.entries.remove(&id).inspect(|value| self.size -= value.len())
    }

    /// Yields each id whose value differs in `older`, and its value here. Skips the shared parts.
    pub fn iter_differences<'a>(
        &'a self,
        older: &'a Self,
    ) -> impl Iterator<Item = (u64, Option<&'a Bytes>)> {
        older.entries.diff(&self.entries).map(|item| match item {
            DiffItem::Add(id, value) | DiffItem::Update { new: (id, value), .. } => {
                (*id, Some(value))
            }
            DiffItem::Remove(id, _) => (*id, None),
        })
    }

    /// Returns what [`Self::apply_update`] needs to turn `older` into this copy; empty if they are equal.
    pub fn encode_update(&self, older: &Self) -> Bytes {
        let mut update = CopyUpdate::default();
        for (id, value) in self.iter_differences(older) {
            match value {
                Some(value) => update.written.push(CopyEntry { id, value: value.clone() }),
                None => update.removed.push(id),
            }
        }
        if update.written.len() == self.entries.len() && !update.removed.is_empty() {
            (update.removes_all, update.removed) = (true, Vec::new());
        }
        update.encode_to_vec().into()
    }

    /// Ignores a malformed `update`, whose result the revision's signature then does not match.
    pub fn apply_update(&mut self, update: &[u8]) {
        // Decoding a slice copies each value, so no entry keeps a large message in memory.
        let Ok(update) = CopyUpdate::decode(update) else { return };
        if update.removes_all {
            *self = Self::default();
        }
        update.removed.into_iter().for_each(|id| _ = self.remove_entry(id));
        update.written.into_iter().for_each(|entry| self.insert_entry(entry.id, entry.value));
    }

    pub fn encode(&self) -> Bytes {
        self.encode_update(&Self::default())
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let mut copy = Self::default();
        copy.apply_update(bytes);
        copy
    }
}
