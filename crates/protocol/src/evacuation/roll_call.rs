//! The evidence of a roll call: who has an evacuation, and when and where each was last seen.

use prost::Message;

use super::EvacuationId;
use crate::access::Position;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration, serde::Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum RollCallProgress {
    /// The device was at the site, and has not reported the evacuation.
    Unreached = 0,
    /// The device has it, but no working earpiece.
    Reached = 1,
    Played = 2,
    /// By the wearer.
    Confirmed = 3,
    /// By a dispatcher.
    MarkedSafe = 4,
}

/// A headset's own progress, for its primary relay.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct EvacuationReport {
    #[prost(message, required, tag = "1")]
    pub id: EvacuationId,
    /// The wearer, or else the device.
    #[prost(uint32, tag = "2")]
    pub user: u32,
    #[prost(enumeration = "RollCallProgress", tag = "3")]
    pub progress: i32,
    /// The time since `progress` was reached.
    #[prost(uint32, tag = "4")]
    pub age_ms: u32,
    #[prost(uint64, optional, tag = "5")]
    pub bssid: Option<u64>,
    #[prost(message, optional, tag = "6")]
    pub position: Option<Position>,
}

/// `RollCallEntry::user`, `subject` and `headset`.
pub type RollCallKey = (u32, u32, u32);

/// One person on one device. Times are Unix times, by the clock of the node that observed them.
#[derive(Clone, PartialEq, Message)]
pub struct RollCallEntry {
    /// The wearer, or else the vacant device.
    #[prost(uint32, tag = "1")]
    pub user: u32,
    /// The user or pooled device that the headset's certificate names; 0 for a dispatcher's mark.
    #[prost(uint32, tag = "2")]
    pub subject: u32,
    #[prost(uint32, tag = "3")]
    pub headset: u32,
    #[prost(enumeration = "RollCallProgress", tag = "4")]
    pub progress: i32,
    /// When `progress` was reached; 0 for `Unreached`.
    #[prost(int64, tag = "5")]
    pub progress_at_ms: i64,
    /// When a relay last heard the device, as of the entry's latest change; 0 if that is unknown.
    /// A loss of contact is a change.
    #[prost(int64, tag = "6")]
    pub seen_at_ms: i64,
    /// The access point at `seen_at_ms`, or else the last known one.
    #[prost(uint64, optional, tag = "7")]
    pub bssid: Option<u64>,
    /// The dispatcher's name, for `MarkedSafe`.
    #[prost(string, optional, tag = "8")]
    pub marked_by: Option<String>,
    /// The latest coordinates. Their `age_ms` is 0, and stands for `position_at_ms`.
    #[prost(message, optional, tag = "9")]
    pub position: Option<Position>,
    #[prost(int64, tag = "10")]
    pub position_at_ms: i64,
}

impl RollCallEntry {
    pub fn get_key(&self) -> RollCallKey {
        (self.user, self.subject, self.headset)
    }

    /// Keeps the greatest progress with its earliest time, and the latest sighting. Returns whether
    /// anything has changed.
    pub fn merge_entry(&mut self, other: &Self) -> bool {
        let previous = self.clone();
        let get_rank = |entry: &Self| (entry.progress, std::cmp::Reverse(entry.progress_at_ms));
        if get_rank(other) > get_rank(self) {
            (self.progress, self.progress_at_ms) = (other.progress, other.progress_at_ms);
            self.marked_by.clone_from(&other.marked_by);
        }
        if other.position.is_some()
            && (self.position.is_none() || other.position_at_ms > self.position_at_ms)
        {
            (self.position, self.position_at_ms) = (other.position, other.position_at_ms);
        }
        let is_later = other.seen_at_ms >= self.seen_at_ms;
        let [newer, older] = if is_later { [other, &previous] } else { [&previous, other] };
        (self.seen_at_ms, self.bssid) = (newer.seen_at_ms, newer.bssid.or(older.bssid));
        *self != previous
    }
}

/// Some entries of one evacuation. Its `Evacuation` precedes it on the connection.
#[derive(Clone, PartialEq, Message)]
pub struct RollCall {
    #[prost(message, required, tag = "1")]
    pub id: EvacuationId,
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<RollCallEntry>,
}

#[test]
fn entries_merge_to_the_same_value_in_each_order() {
    use RollCallProgress::*;
    let create_entry =
        |progress: RollCallProgress, progress_at_ms, seen_at_ms, bssid| RollCallEntry {
            progress: progress.into(),
            progress_at_ms,
            seen_at_ms,
            bssid,
            ..Default::default()
        };
    let mut entries = [
        create_entry(Played, 10, 11, Some(1)),
        create_entry(Confirmed, 20, 21, Some(1)),
        create_entry(Confirmed, 22, 30, None),
        create_entry(Unreached, 0, 40, Some(2)),
    ];
    for index in 0..entries.len() * 2 {
        if index == entries.len() {
            entries.reverse();
        }
        entries.rotate_left(1);
        let mut merged = RollCallEntry::default();
        entries.iter().for_each(|entry| _ = merged.merge_entry(entry));
        assert_eq!(merged, create_entry(Confirmed, 20, 40, Some(2)));
        assert!(!merged.merge_entry(&entries[0]));
    }
}
