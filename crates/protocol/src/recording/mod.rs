//! What recorders store, and their messages. Each time is the cluster's Unix time in milliseconds.
//! `docs/development/storage.md` describes the flow.

mod evidence;
mod message;
mod span;

use std::time::Duration;

pub use evidence::{
    AlarmRecord, Coverage, Evidence, PresenceRecord, Receipt, ReceiptBatch, ReceiptStatus,
    RevisionRecord,
};
pub use message::{
    BackfillPage, Batch, ClockReply, Damage, FromRecorder, GapRequest, Query, QueryResult,
    RecorderHealth, StatusRequest, ToRecorder,
};
use quayvox_routing::{ChannelId, ChannelSlice, Route};
pub use span::{FRAME_MS, FrameRun, RunBuilder, Source, Span};

use crate::time::LocalTime;

/// A relay repeats the presence of all of its headsets at this interval.
pub const PRESENCE_CHECKPOINT_INTERVAL_MS: i64 = 60_000;

/// Two hosts' clocks agree if they differ by at most this.
pub const MAX_SKEW_MS: u64 = 2000;

/// What is kept of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EvidenceLevel {
    Nothing,
    /// Its stamp, and the listeners' receipts.
    Receipts,
    /// Its payload too.
    Audio,
}

impl EvidenceLevel {
    /// Returns the greatest level of the channels on which `route` is heard.
    pub fn from_route<'a>(
        route: &Route,
        get_channel: impl Fn(ChannelId) -> Option<&'a ChannelSlice>,
    ) -> Self {
        let channel = get_channel(route.channel).into_iter();
        let reached = channel.flat_map(|channel| channel.iter_reached_channels(route));
        reached.filter_map(&get_channel).map(Self::from_channel).max().unwrap_or(Self::Nothing)
    }

    pub fn from_channel(channel: &ChannelSlice) -> Self {
        match (channel.recorded, channel.safety_critical || channel.id.is_alert()) {
            (true, _) => Self::Audio,
            (false, true) => Self::Receipts,
            (false, false) => Self::Nothing,
        }
    }
}

/// The cluster's time minus a monotonic clock's, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockOffset(pub i64);

impl ClockOffset {
    const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);

    /// `time_ms` was the cluster's time between `sent_at` and `now`. Also returns the greatest error.
    /// Returns `None` for a message that has waited, in a queue or for a paused process.
    pub fn from_round_trip(
        sent_at: LocalTime,
        now: LocalTime,
        time_ms: i64,
    ) -> Option<(Self, Duration)> {
        let error = (now - sent_at) / 2;
        (now - sent_at < Self::MAX_ROUND_TRIP)
            .then(|| (Self::from_sample(now - error, time_ms), error))
    }

    /// `time_ms` is the cluster's time at `now`.
    pub fn from_sample(now: LocalTime, time_ms: i64) -> Self {
        Self(time_ms.saturating_sub(Self(0).convert_time(now)))
    }

    pub fn convert_time(self, time: LocalTime) -> i64 {
        self.0.saturating_add((time.as_micros() / 1000) as i64)
    }
}
