//! Items that are derived from audit records, so that each segment is decoded once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};

use quayvox_control::{AuditRecord, State};

type Slot<Item> = Arc<OnceLock<Arc<[Item]>>>;

/// By the segment's digest.
pub struct SegmentCache<Item>(Mutex<HashMap<u64, Slot<Item>>>);

impl<Item> Default for SegmentCache<Item> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Item> SegmentCache<Item> {
    /// Returns the items of each segment, oldest first. It holds no lock while it derives them.
    pub fn collect_segment_chunks(
        &self,
        state: &State,
        derive_items: impl Fn(Vec<Arc<AuditRecord>>) -> Vec<Item>,
    ) -> Vec<Arc<[Item]>> {
        let segments = state.audit.get_segments();
        let mut cache = self.0.lock().expect("no panic while locked");
        let slots = Vec::from_iter(
            segments.iter().map(|segment| cache.remove(&segment.digest).unwrap_or_default()),
        );
        *cache = segments.iter().map(|segment| segment.digest).zip(slots.clone()).collect();
        drop(cache);
        let chunks = segments.iter().zip(&slots).map(|(segment, slot)| {
            slot.get_or_init(|| derive_items(segment.decode_records()).into()).clone()
        });
        chunks.collect()
    }

    /// Returns the items of the whole log in chunks, oldest first.
    pub fn collect_chunks(
        &self,
        state: &State,
        derive_items: fn(&AuditRecord) -> Vec<Item>,
    ) -> Vec<Arc<[Item]>> {
        let derive_record = |record: Arc<AuditRecord>| derive_items(&record);
        let mut chunks = self.collect_segment_chunks(state, |records| {
            records.into_iter().flat_map(derive_record).collect()
        });
        chunks.push(state.audit.iter_selected(|_| false).flat_map(derive_record).collect());
        chunks
    }
}
