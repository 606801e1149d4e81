//! The order in which relays forward, and listeners mix, the talkers of ordinary channels.

use std::cmp::Reverse;
use std::time::Duration;

use quayvox_routing::UserId;

use super::{FRAME_DURATION, Stamp, StreamId};
use crate::time::LocalTime;

/// Talkers on priority and safety-critical channels are never left out.
pub const MAX_MIXED_TALKERS: usize = 16;

/// A talker keeps a level through the pauses between words.
const LEVEL_HOLD_TIME: Duration = Duration::from_secs(1);
/// Frees the slot of a talker whose burst ended with no final frame.
const TALKER_TIMEOUT: Duration = Duration::from_millis(200);

/// How loud a frame is: 1 to 3 without speech, 4 to 7 with speech, and 0 if unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpeechLevel(pub(super) u8);

impl SpeechLevel {
    pub const UNKNOWN: Self = Self(0);
    /// No speech, and below -50 dBFS.
    pub const SILENT: Self = Self(1);
    const MIN_SPEECH: u8 = 4;

    /// `level_dbfs` is the frame's RMS level before gain control.
    pub fn new(level_dbfs: f32, is_speech: bool) -> Self {
        let (base, thresholds): (u8, &[f32]) = if is_speech {
            (Self::MIN_SPEECH, &[-38.0, -28.0, -18.0])
        } else {
            (Self::SILENT.0, &[-50.0, -30.0])
        };
        Self(base + thresholds.iter().filter(|threshold| level_dbfs >= **threshold).count() as u8)
    }

    pub fn may_be_speech(self) -> bool {
        self.get_order() >= Self(Self::MIN_SPEECH).get_order()
    }

    /// Returns whether the frame has no speech, and is below -30 dBFS.
    pub fn is_quiet_noise(self) -> bool {
        (Self::SILENT.0..Self::MIN_SPEECH - 1).contains(&self.0)
    }

    /// An unknown level ranks loudest.
    fn get_order(self) -> u8 {
        self.0.wrapping_sub(1)
    }
}

/// One burst's position among simultaneous bursts.
#[derive(Clone, Copy, Debug)]
struct TalkerRank {
    level: SpeechLevel,
    level_at: LocalTime,
    started_at: LocalTime,
}

impl TalkerRank {
    fn new(stamp: &Stamp, captured_at: LocalTime) -> Self {
        let started_at = captured_at - FRAME_DURATION * stamp.burst_index.into();
        Self { level: stamp.level, level_at: captured_at, started_at }
    }

    fn record_frame(&mut self, stamp: &Stamp, captured_at: LocalTime) {
        if stamp.level.get_order() >= self.level.get_order()
            || captured_at - self.level_at > LEVEL_HOLD_TIME
        {
            (self.level, self.level_at) = (stamp.level, captured_at);
        }
    }

    /// The greater key wins: the louder burst, and then the earlier one. It does not depend on the
    /// order of arrival, so that nodes choose the same talkers.
    fn get_key(&self) -> (u8, Reverse<LocalTime>) {
        (self.level.get_order(), Reverse(self.started_at))
    }
}

struct Slot {
    stream: (UserId, StreamId),
    rank: TalkerRank,
    expires_at: LocalTime,
}

/// The highest ranks among the current bursts; by default, `MAX_MIXED_TALKERS` of them.
pub struct TalkerLimiter {
    slots: Vec<Slot>,
    capacity: usize,
}

impl Default for TalkerLimiter {
    fn default() -> Self {
        Self { slots: Vec::new(), capacity: MAX_MIXED_TALKERS }
    }
}

impl TalkerLimiter {
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    /// Returns false if the frame's talker is left out.
    pub fn admit_frame(&mut self, now: LocalTime, stamp: &Stamp, captured_at: LocalTime) -> bool {
        let stream = (stamp.route.talker, stamp.stream);
        let expires_at = if stamp.is_last { now } else { now + TALKER_TIMEOUT };
        self.slots.retain(|slot| slot.expires_at > now);
        if self.slots.len() > self.capacity {
            self.slots.sort_by_key(|slot| Reverse(slot.rank.get_key()));
            self.slots.truncate(self.capacity);
        }
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.stream == stream) {
            slot.rank.record_frame(stamp, captured_at);
            slot.expires_at = expires_at;
            return true;
        }
        let slot = Slot { stream, rank: TalkerRank::new(stamp, captured_at), expires_at };
        if self.slots.len() < self.capacity {
            self.slots.push(slot);
            return true;
        }
        let lowest = self.slots.iter_mut().min_by_key(|other| other.rank.get_key());
        let displaced = lowest.filter(|other| other.rank.get_key() < slot.rank.get_key());
        displaced.map(|displaced| *displaced = slot).is_some()
    }
}
