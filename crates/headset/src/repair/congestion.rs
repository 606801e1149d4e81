//! The congestion level of a link, from three signs: queueing, collisions and silence.

use std::time::Duration;

use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::datagram::estimator::LinkEstimator;
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Serialize;

/// A level outlasts its last sign by a hold time in this range.
const MIN_HOLD_TIME: Duration = Duration::from_millis(500);
const MAX_HOLD_TIME: Duration = Duration::from_secs(30);
/// A level that returns this soon after it ended has `HOLD_FACTOR` times its previous hold time.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(10);
const HOLD_FACTOR: f32 = 4.0;
const SATURATION_DELAY: Duration = Duration::from_secs(2);
const COLLAPSE_SILENCE: Duration = Duration::from_millis(200);
const CLEAR_RATE: f32 = 250.0;
const CLEAR_CAPACITY: f32 = 40.0;
const CONTENDED_RATE: f32 = 30.0;
const CONTENDED_CAPACITY: f32 = 10.0;
const CONGESTED_RATE: f32 = 2.0;
const MIN_JITTER: Duration = Duration::from_millis(1);
const JITTER_FACTOR: f32 = 2.5;
const RECURRENCE_WEIGHT: f32 = 1.0;
const CONGESTION_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CongestionLevel {
    /// The medium has airtime to spare.
    #[default]
    Clear,
    /// Datagrams queue or collide, and still arrive in time. Copies stop.
    Contended,
    /// The queue makes frames late. NACKs stop, and a datagram carries two frames.
    Congested,
    /// That has not drained the queue, so a datagram carries three frames.
    Saturated,
}

impl CongestionLevel {
    const ALL: [Self; 4] = [Self::Clear, Self::Contended, Self::Congested, Self::Saturated];

    /// Returns the budget's datagrams per second, and the most that it accumulates.
    pub(super) fn get_budget(self) -> (f32, f32) {
        match self {
            Self::Clear => (CLEAR_RATE, CLEAR_CAPACITY),
            Self::Contended => (CONTENDED_RATE, CONTENDED_CAPACITY),
            Self::Congested | Self::Saturated => (CONGESTED_RATE, 2.0),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Hold {
    duration: Duration,
    started_at: LocalTime,
    /// When the level may end, or when it last ended.
    ends_at: LocalTime,
}

#[derive(Default)]
pub(super) struct CongestionDetector {
    level: CongestionLevel,
    /// By level.
    holds: [Hold; CongestionLevel::ALL.len()],
}

/// Returns the queueing delay that the link's own jitter explains, which grows with its round trip.
fn compute_jitter_allowance(link: &LinkEstimator) -> Duration {
    let unloaded_round_trip = link.round_trips.get_quantiles(1).unwrap_or_default().p10;
    (MIN_JITTER + unloaded_round_trip.mul_f32(JITTER_FACTOR)).min(FRAME_DURATION)
}

impl CongestionDetector {
    pub fn record_delay(&mut self, now: LocalTime, link: &LinkEstimator, rng: &mut SmallRng) {
        let delay = link.get_queueing_delay();
        if delay <= compute_jitter_allowance(link) {
            return;
        }
        let hold = &self.holds[CongestionLevel::Congested as usize];
        let is_congested = self.level >= CongestionLevel::Congested;
        // Where congestion keeps recurring, it is averted at the first sign of a queue.
        let is_recurrent = hold.duration > MIN_HOLD_TIME
            && now - hold.ends_at < RECURRENCE_WINDOW
            && RECURRENCE_WEIGHT > 0.0;
        let level = match delay > CONGESTION_DELAY {
            true if is_congested && now - hold.started_at > SATURATION_DELAY => {
                CongestionLevel::Saturated
            }
            true => CongestionLevel::Congested,
            false if is_recurrent => CongestionLevel::Congested,
            false => CongestionLevel::Contended,
        };
        self.raise_level(now, level, rng);
    }

    /// A collapsed cell delivers no delay samples. On a clear link, silence is an outage.
    pub fn record_silence(&mut self, now: LocalTime, silence: Duration, rng: &mut SmallRng) {
        if self.level == CongestionLevel::Contended && silence > COLLAPSE_SILENCE {
            self.raise_level(now, CongestionLevel::Congested, rng);
        }
    }

    pub fn raise_level(&mut self, now: LocalTime, level: CongestionLevel, rng: &mut SmallRng) {
        for (index, hold) in self.holds.iter_mut().enumerate().take(level as usize + 1) {
            if index > self.level as usize {
                let is_recurrence = now - hold.ends_at < RECURRENCE_WINDOW;
                let factor = if is_recurrence { HOLD_FACTOR } else { 0.0 };
                hold.duration = hold.duration.mul_f32(factor).clamp(MIN_HOLD_TIME, MAX_HOLD_TIME);
                hold.started_at = now;
            }
            // The headsets of a cell must not all resume at once.
            hold.ends_at = now + hold.duration.mul_f32(rng.random_range(1.0..1.5));
        }
        self.level = self.level.max(level);
    }

    /// Ends each level whose hold time is over, unless the latest datagram was still delayed.
    pub fn update_level(&mut self, now: LocalTime, link: &LinkEstimator) -> CongestionLevel {
        while self.get_hold_end().is_some_and(|time| time <= now)
            && link.get_latest_excess_delay() <= compute_jitter_allowance(link)
        {
            self.holds[self.level as usize].ends_at = now;
            self.level = CongestionLevel::ALL[self.level as usize - 1];
        }
        self.level
    }

    pub fn get_hold_end(&self) -> Option<LocalTime> {
        (self.level > CongestionLevel::Clear).then(|| self.holds[self.level as usize].ends_at)
    }
}
