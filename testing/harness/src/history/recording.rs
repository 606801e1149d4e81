//! What the recorders hold after a run, as an export would show it.

use quayvox_routing::UserId;
use serde::{Deserialize, Serialize};

use crate::time::Interval;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordingRecord {
    pub bursts: Vec<StoredBurst>,
    /// The intervals in which all speech from some site is marked as missing.
    pub holes: Vec<Interval>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredBurst {
    pub talker: UserId,
    pub stream: u32,
    pub first_sequence: u32,
    pub frame_count: u32,
    /// If false, the burst's end is marked as missing.
    pub has_known_end: bool,
    pub has_audio: bool,
    /// The indexes of the frames that are marked as missing.
    pub gaps: Vec<std::ops::Range<u32>>,
    /// Each listener's count of audible frames.
    pub receipts: Vec<(UserId, u32)>,
}
