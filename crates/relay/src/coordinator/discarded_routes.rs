//! Routes that this relay gave up for a lineage which lacks them. It may have held the only copy, so
//! it reports them, across restarts, until the control group has recorded their loss.

use prost::Message;
use quayvox_protocol::distribution::{DeltaLog, DiscardedRoutes, RelayToControl};
use quayvox_protocol::storage::Entries;
use quayvox_routing::{Revision, Snapshot, describe_operation};

use super::store::Store;

const KEY: &[u8] = b"discarded";
/// In bytes.
const MAX_DESCRIBED_DELTA_SIZE: usize = 64 << 10;
/// A relay cannot read what a version with no operations did.
const EMPTY_CHANGE_SUMMARY: &str =
    "edits of accounts, tokens or schedules, among which may be a revocation to repeat";

#[derive(Message)]
pub(super) struct UnrecordedLosses {
    #[prost(message, repeated, tag = 1)]
    routes: Vec<DiscardedRoutes>,
}

impl UnrecordedLosses {
    pub fn load(entries: &Entries) -> Self {
        entries.get(KEY).and_then(|bytes| Self::decode(bytes.clone()).ok()).unwrap_or_default()
    }

    /// Called when `successor` replaces `head`, to which the deltas of `log` led.
    pub fn record_replacement(
        &mut self,
        (head, log): (&Snapshot, &DeltaLog),
        successor: &Snapshot,
        store: &mut Store,
    ) {
        if successor.may_descend_from(head) {
            return;
        }
        let head = head.revision;
        let last_kept = successor.find_lineage_end(head);
        let deltas = log.collect_newest(head, MAX_DESCRIBED_DELTA_SIZE);
        let lost = deltas.iter().filter(|delta| Some(delta.get_revision()) > last_kept);
        let changes = Vec::from_iter(lost.filter_map(|delta| delta.decode_change().ok()));
        let has_empty_change = changes.iter().any(|change| change.operations.is_empty());
        let operations = changes.iter().flat_map(|change| &change.operations);
        let credentials = has_empty_change.then(|| EMPTY_CHANGE_SUMMARY.into());
        let summary =
            Vec::from_iter(credentials.into_iter().chain(operations.map(describe_operation)));
        let summary =
            summary.join(", ").chars().take(DiscardedRoutes::MAX_SUMMARY_LENGTH).collect();
        tracing::error!(summary, "discarding {head}, which {} lacks", successor.revision);
        self.routes.push(DiscardedRoutes { revision: head.into(), summary });
        store.set_entry(KEY.into(), self.encode_to_vec());
    }

    pub fn build_report(&self) -> Option<RelayToControl> {
        self.routes.first().cloned().map(RelayToControl::Discarded)
    }

    pub fn remove_recorded(&mut self, revision: Revision, store: &mut Store) {
        if self.routes.extract_if(.., |routes| routes.revision == revision.into()).count() > 0 {
            store.set_entry(KEY.into(), self.encode_to_vec());
        }
    }
}
