//! The records that a recorder stores.

use super::{FrameRun, Span};
use crate::access::WireRevision;

/// A headset's own count for one burst, or for a part of one. If `user` is the talker, it counts
/// the frames that were sent.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Receipt {
    /// From the first to the last counted frame.
    #[prost(message, required, tag = 1)]
    pub span: Span,
    #[prost(uint32, tag = 2)]
    pub user: u32,
    /// Set by the relay.
    #[prost(uint32, tag = 3)]
    pub headset: u32,
    #[prost(uint32, tag = 4)]
    pub played_count: u32,
    /// The part of `played_count` that missed its deadline.
    #[prost(uint32, tag = 5)]
    pub late_count: u32,
    /// The part of `played_count` during which the earpiece was lost, or the volume was 0.
    #[prost(uint32, tag = 6)]
    pub inaudible_count: u32,
    /// The headset restarted before it knew the cluster's time.
    #[prost(bool, tag = 7)]
    pub is_time_estimated: bool,
}

/// The start or end of an alarm on a headset.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct AlarmRecord {
    #[prost(int64, tag = 1)]
    pub time_ms: i64,
    #[prost(uint32, tag = 2)]
    pub user: u32,
    /// Set by the relay.
    #[prost(uint32, tag = 3)]
    pub headset: u32,
    /// The name of the alarm's cue, such as `LinkLost`.
    #[prost(string, tag = 4)]
    pub cue: String,
    #[prost(bool, tag = 5)]
    pub is_active: bool,
    /// The member who dropped out, or who raised the emergency; 0 for other alarms.
    #[prost(uint32, tag = 6)]
    pub subject: u32,
    /// See [`Receipt::is_time_estimated`].
    #[prost(bool, tag = 7)]
    pub is_time_estimated: bool,
}

/// Whether a relay hears a headset.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct PresenceRecord {
    #[prost(uint32, tag = 1)]
    pub user: u32,
    #[prost(uint32, tag = 2)]
    pub headset: u32,
    #[prost(bool, tag = 3)]
    pub is_reachable: bool,
    #[prost(int64, tag = 4)]
    pub since_ms: i64,
    /// The pooled device is still attached, but no longer as `user`.
    #[prost(bool, tag = 5)]
    pub is_signed_out: bool,
    /// The pooled device is reachable, but plays and sends nothing for `user`.
    #[prost(bool, tag = 6)]
    pub is_locked: bool,
}

/// The routes that a relay had applied at the end of a batch.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct RevisionRecord {
    #[prost(message, required, tag = 1)]
    pub revision: WireRevision,
    #[prost(int64, tag = 2)]
    pub since_ms: i64,
}

/// States that all frames which a relay accepted in an interval are stored. Holes follow from its
/// absence, so lost, damaged and deleted data all become holes.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Coverage {
    /// Set by the recorder.
    #[prost(uint32, tag = 1)]
    pub relay: u32,
    /// Distinguishes the runs of the relay's process.
    #[prost(fixed64, tag = 2)]
    pub incarnation: u64,
    /// The numbers of the first and last batch, which are consecutive within `incarnation`.
    #[prost(uint64, tag = 3)]
    pub first_number: u64,
    #[prost(uint64, tag = 7)]
    pub last_number: u64,
    #[prost(int64, tag = 4)]
    pub from_ms: i64,
    #[prost(int64, tag = 5)]
    pub until_ms: i64,
    /// The changes in the interval, and any checkpoints.
    #[prost(message, repeated, tag = 6)]
    pub presence: Vec<PresenceRecord>,
    /// The first record of each revision, in the order of time. Earlier releases state none.
    #[prost(message, repeated, tag = 8)]
    pub revisions: Vec<RevisionRecord>,
    /// Set by the recorder: the Unix minutes of the batch's receipts and alarms that are over a minute old.
    #[prost(int64, repeated, tag = 9)]
    pub late_minutes: Vec<i64>,
}

/// Concatenated encodings decode as the union of their records.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Evidence {
    #[prost(message, repeated, tag = 1)]
    pub runs: Vec<FrameRun>,
    #[prost(message, repeated, tag = 2)]
    pub receipts: Vec<Receipt>,
    #[prost(message, repeated, tag = 3)]
    pub alarms: Vec<AlarmRecord>,
    #[prost(message, repeated, tag = 4)]
    pub coverage: Vec<Coverage>,
}

impl Evidence {
    pub fn append_records(&mut self, other: Self) {
        self.runs.extend(other.runs);
        self.receipts.extend(other.receipts);
        self.alarms.extend(other.alarms);
        self.coverage.extend(other.coverage);
    }

    /// Sorts the coverage by relay, incarnation and number, and joins it where no batch is missing.
    pub fn merge_coverage(&mut self) {
        self.coverage.sort_by_key(|next| (next.relay, next.incarnation, next.first_number));
        self.coverage.dedup_by(|next, merged| {
            let is_adjacent = (next.relay, next.incarnation) == (merged.relay, merged.incarnation)
                && next.first_number.saturating_sub(1) <= merged.last_number;
            if is_adjacent {
                merged.last_number = merged.last_number.max(next.last_number);
                merged.until_ms = merged.until_ms.max(next.until_ms);
                merged.presence.append(&mut next.presence);
                for record in &next.revisions {
                    if merged.revisions.last().is_none_or(|last| {
                        last.revision != record.revision && last.since_ms < record.since_ms
                    }) {
                        merged.revisions.push(*record);
                    }
                }
            }
            is_adjacent
        });
    }
}

/// From a headset, which repeats it until a `ReceiptStatus` lists its `id`.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ReceiptBatch {
    #[prost(fixed32, tag = 1)]
    pub id: u32,
    #[prost(message, repeated, tag = 2)]
    pub receipts: Vec<Receipt>,
    #[prost(message, repeated, tag = 3)]
    pub alarms: Vec<AlarmRecord>,
    /// Only in a headset's stored state: the times are those of its own wall clock.
    #[prost(bool, tag = 4)]
    pub is_undated: bool,
}

/// From a relay that has a recorder, in the datagram of `Attached` and of each `ProbeReply`. A
/// headset sends no receipts before the first.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ReceiptStatus {
    #[prost(int64, tag = 1)]
    pub time_ms: i64,
    /// The batches that a recorder has synced to its disk since the previous status.
    #[prost(fixed32, repeated, tag = 2)]
    pub stored_ids: Vec<u32>,
    /// No recorder stores the relay's batches, so receipts wait on the headset.
    #[prost(bool, tag = 3)]
    pub is_suspended: bool,
}

impl ReceiptBatch {
    /// In bytes, encoded. One datagram holds a batch and the headset's statistics.
    pub const MAX_SIZE: usize = 1000;
}
