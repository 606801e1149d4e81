//! Items that are derived from audit records, so that each segment is decoded once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use quayvox_control::{AuditRecord, State};

/// By the segment's digest.
pub struct SegmentCache<Item>(Mutex<HashMap<u64, Arc<[Item]>>>);

impl<Item> Default for SegmentCache<Item> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Item> SegmentCache<Item> {
    /// Returns the items of the whole log in chunks, oldest first.
    pub fn collect_chunks(
        &self,
        state: &State,
        derive_items: fn(&AuditRecord) -> Vec<Item>,
    ) -> Vec<Arc<[Item]>> {
        let mut cache = self.0.lock().expect("no panic while locked");
        let mut previous = std::mem::take(&mut *cache);
        let derive_record = |record: Arc<AuditRecord>| derive_items(&record);
        let mut chunks = Vec::new();
        for segment in state.audit.get_segments() {
            let chunk = previous.remove(&segment.digest).unwrap_or_else(|| {
                segment.decode_records().into_iter().flat_map(derive_record).collect()
            });
            cache.insert(segment.digest, chunk.clone());
            chunks.push(chunk);
        }
        chunks.push(state.audit.iter_selected(|_| false).flat_map(derive_record).collect());
        chunks
    }
}
