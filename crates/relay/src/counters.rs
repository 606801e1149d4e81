//! Totals since the relay started.

use quayvox_protocol::datagram::DatagramError;
use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

/// Why a datagram, or one record in it, was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum DropReason {
    Malformed,
    UnknownSession,
    Unauthenticated,
    Replayed,
    /// The headset exceeded its datagram, frame or repair rate.
    RateLimited,
    /// The stamp names another talker than the connection's user.
    WrongTalker,
    /// The talker is muted, or may not speak in the channel.
    NotRouted,
    Duplicate,
    TooOld,
    /// A NACK named a frame that is not in the cache.
    NotCached,
    /// The destination's queue was full.
    QueueFull,
    /// A repair, or the datagram of a headset with no priority channel, was shed under overload.
    Overloaded,
    /// The link's clock has no sample yet, so the frame's age is unknown.
    ClockUnsynchronized,
    /// `MAX_MIXED_TALKERS` louder or earlier talkers are being forwarded.
    TalkerLimit,
    /// The line to another site had no capacity for the burst, or for the repair.
    LineFull,
    /// The headset has not proved an address on its backup link.
    AddressUnproved,
}

impl From<DatagramError> for DropReason {
    fn from(error: DatagramError) -> Self {
        match error {
            DatagramError::Malformed | DatagramError::UnsupportedVersion(_) => Self::Malformed,
            DatagramError::Unauthenticated => Self::Unauthenticated,
            DatagramError::Replayed => Self::Replayed,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    DatagramsReceived,
    HeadsetDatagramsSent,
    /// The part of `HeadsetDatagramsSent` on backup links.
    BackupDatagramsSent,
    TrunkDatagramsSent,
    /// Trunk datagrams that carried no frame.
    TrunkHeartbeatsSent,
    /// Distinct frames that passed the gate.
    FramesAccepted,
    /// First transmissions to listeners.
    FramesForwarded,
    TrunkFramesSent,
    RedundantFramesSent,
    RepairsSent,
    NacksReceived,
    NacksSent,
    /// Times that a relay of this site was found to have failed.
    Takeovers,
    /// Times that a relay of this site was found to have stalled.
    PeerStalls,
    /// Frames that this relay sent as a standby, because the primary had stalled before them.
    HedgedFrames,
    /// Datagrams passed on between two relays that do not reach each other.
    DetourDatagramsCarried,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    totals: [u64; Counter::COUNT],
    drops: [u64; DropReason::COUNT],
}

impl Counters {
    pub fn get_count(&self, counter: Counter) -> u64 {
        self.totals[counter as usize]
    }

    pub fn get_drop_count(&self, reason: DropReason) -> u64 {
        self.drops[reason as usize]
    }

    /// Yields each counter's snake_case name and value.
    pub fn iter_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Counter::iter().map(|counter| (counter.into(), self.get_count(counter)))
    }

    /// Yields each drop reason's snake_case name and count.
    pub fn iter_drop_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        DropReason::iter().map(|reason| (reason.into(), self.get_drop_count(reason)))
    }

    pub(crate) fn increment(&mut self, counter: Counter) {
        self.add(counter, 1);
    }

    pub(crate) fn add(&mut self, counter: Counter, count: u64) {
        self.totals[counter as usize] += count;
    }

    pub(crate) fn count_frame(&mut self, result: Result<(), DropReason>) {
        self.add(Counter::FramesAccepted, result.is_ok().into());
        self.count_error(result);
    }

    pub(crate) fn count_error(&mut self, result: Result<(), DropReason>) {
        if let Err(reason) = result {
            self.count_drop(reason);
        }
    }

    pub(crate) fn count_drop(&mut self, reason: DropReason) {
        self.drops[reason as usize] += 1;
    }
}

impl<'a> std::iter::Sum<&'a Self> for Counters {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            totals: std::array::from_fn(|index| sum.totals[index] + part.totals[index]),
            drops: std::array::from_fn(|index| sum.drops[index] + part.drops[index]),
        })
    }
}
