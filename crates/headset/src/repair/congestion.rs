//! The congestion of a link, from three signs: queueing, collisions and silence.

use std::time::Duration;

use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::datagram::estimator::{DatagramCounts, HIGH_LOSS, LinkEstimator};
use quayvox_protocol::time::LocalTime;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use super::plan::{
    estimate_collision_loss, estimate_downlink_loss, estimate_repairable_loss, is_fast,
};

/// How long a level outlasts its last sign, if it makes frames late, and if it does not.
const SHORT_HOLD_TIME: Duration = Duration::from_millis(400);
const LONG_HOLD_TIME: Duration = Duration::from_secs(30);
/// A collapse whose signs stop is over within this time.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
/// How long after an outage a queue shows no collapse.
const RETURN_TIME: Duration = Duration::from_millis(600);
/// The uplink loss that shows a collapse if there is also a queue. With no sample, it takes twice this.
const COLLAPSE_LOSS: f32 = 0.35;
/// The same for the loss that pongs report, beyond that of the downlink.
pub(super) const COLLISION_LOSS: f32 = 0.15;
/// The datagrams over which the reported loss is averaged.
const REPORTED_LOSS_WINDOW: f32 = 20.0;
/// The time in collapse after which it is `Recurrent`, and `Chronic`.
const RECURRENT_DURATION: Duration = Duration::from_millis(900);
const CHRONIC_DURATION: Duration = Duration::from_millis(2500);
/// After this delay on the downlink, the first of two frames in a datagram is late.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(3);
/// The shares of datagrams with that delay at which a cell is busy, and at which batches do harm.
const BUSY_SHARE: f32 = 0.03;
const MAX_DELAYED_SHARE: f32 = 0.4;
/// A datagram that waits this long at the access point is part of a burst to many listeners.
const MAX_BURST_DELAY: Duration = Duration::from_millis(6);
/// Silence, or the backlog of a stall, raises the level too, but gives a shorter `queued_duration`.
const MIN_QUEUED_DURATION: Duration = Duration::from_millis(500);
/// The `clean_duration` that ends every level, and the history of collapses.
const MIN_CLEAN_DURATION: Duration = Duration::from_secs(15);
/// The most time that one delay sample represents, so that silence does not count as clean.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// A greater excess delay is a wait for the medium. A cell that needs batches shows few longer
/// delays while it uses them, so `MAX_BATCH_DELAY` cannot distinguish it from a clean one.
pub(super) const MAX_CLEAN_DELAY: Duration = Duration::from_micros(300);
/// One sample over `MAX_CLEAN_DELAY` cancels this many timely ones.
const DELAYED_SAMPLE_WEIGHT: u32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CongestionLevel {
    /// The medium has airtime to spare.
    #[default]
    Clear,
    /// Datagrams queue or collide, and still arrive in time. Copies stop.
    Contended,
    /// The cell has collapsed. NACKs stop, and a datagram carries two frames.
    Congested,
    /// That has not ended the collapse, so a datagram carries four frames.
    Saturated,
}

impl CongestionLevel {
    const ALL: [Self; 4] = [Self::Clear, Self::Contended, Self::Congested, Self::Saturated];
}

/// How often the cell has collapsed lately. Each step gives up repair that would cause it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CollapseHistory {
    #[default]
    Rare,
    /// Copies and NACKs stay off between collapses.
    Recurrent,
    /// So does redundancy.
    Chronic,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Congestion {
    pub level: CongestionLevel,
    pub history: CollapseHistory,
    /// Datagrams often wait for the medium.
    pub is_busy: bool,
    /// Copies, NACKs and their answers would collide too.
    pub is_colliding: bool,
    /// With each report's weight limited, so that one outage does not decide, the uplink loses about
    /// as much as the downlink.
    pub is_loss_symmetric: bool,
    /// Talkers who cannot sense each other collide, in a cell with airtime to spare. Frames go in
    /// pairs and as best effort, whose longer backoff separates them, and get no repair.
    pub has_hidden_peers: bool,
    /// Repair often fails to deliver a frame in time, as in outages.
    pub has_misses: bool,
}

/// What a headset learns about its link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Observation {
    /// A datagram has given the estimator a delay sample.
    Delay,
    FrameSent,
    /// A relay has requested a frame again.
    FrameLost,
    PingAnswered,
    PingLost {
        is_link_silent: bool,
    },
    /// A pong shows uplink loss, on a link with no downlink loss.
    Collision,
    /// The uplink and downlink datagrams since a path's previous pong.
    Counts([DatagramCounts; 2]),
}

pub(super) struct CongestionDetector {
    level: CongestionLevel,
    /// The latest sign of each level.
    sign_times: [LocalTime; CongestionLevel::ALL.len()],
    /// That of `Contended`, without the single losses that reordering imitates.
    contended_at: LocalTime,
    /// In `1.0..2.0`, so that the headsets of a cell do not all resume at once.
    hold_factor: f32,
    /// The first and the latest sign of the latest collapse.
    collapse_started_at: LocalTime,
    collapsed_at: LocalTime,
    /// A leaky sum of the time in collapse.
    collapsed_duration: Duration,
    /// The time with timely datagrams since the latest collapse, less the weighted time with delayed ones.
    clean_duration: Duration,
    delay_sampled_at: LocalTime,
    /// The latest datagram whose delay the link's jitter does not explain.
    delayed_at: LocalTime,
    /// The latest datagram that was delayed by over `MAX_BURST_DELAY`.
    queued_at: LocalTime,
    /// The time with such datagrams since the level became `Saturated`.
    queued_duration: Duration,
    /// When `Saturated` last ended, if `queued_duration` had confirmed it.
    relieved_at: LocalTime,
    /// The share of recent datagrams that were delayed by over `MAX_BATCH_DELAY`, and their number.
    delayed_share: f32,
    delay_sample_count: f32,
    /// The share of about the latest 4 pings, or 16 frames, that the uplink lost.
    uplink_loss: f32,
    /// The uplink and downlink loss over `REPORTED_LOSS_WINDOW`, and when they last showed collisions.
    reported_losses: [f32; 2],
    collided_at: LocalTime,
    /// The end of the latest outage.
    returned_at: LocalTime,
    rng: SmallRng,
}

impl CongestionDetector {
    pub fn new(seed: u64) -> Self {
        Self {
            level: CongestionLevel::Clear,
            sign_times: Default::default(),
            contended_at: LocalTime::default(),
            hold_factor: 1.0,
            collapse_started_at: LocalTime::default(),
            collapsed_at: LocalTime::default(),
            collapsed_duration: Duration::ZERO,
            clean_duration: Duration::ZERO,
            delay_sampled_at: LocalTime::default(),
            delayed_at: LocalTime::default(),
            queued_at: LocalTime::default(),
            queued_duration: Duration::ZERO,
            relieved_at: LocalTime::default(),
            delayed_share: 0.0,
            delay_sample_count: 30.0,
            uplink_loss: 0.0,
            reported_losses: [0.0; 2],
            collided_at: LocalTime::default(),
            returned_at: LocalTime::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Forgets all signs, which a step in the link's delay has caused.
    pub fn reset_signs(&mut self) {
        *self = Self::new(self.rng.random());
    }

    pub fn record_observation(
        &mut self,
        now: LocalTime,
        observation: Observation,
        link: &LinkEstimator,
    ) {
        let (decay, increase) = match observation {
            Observation::Delay => return self.record_delay(now, link),
            Observation::Collision => {
                if link.outbound_loss.get_ratio() > HIGH_LOSS {
                    self.contended_at = now;
                }
                return self.record_contention(now, link);
            }
            Observation::Counts(counts) => return self.record_counts(now, counts, link),
            Observation::FrameSent => (1.0 / 16.0, 0.0),
            Observation::FrameLost => (0.0, 1.0 / 16.0),
            Observation::PingAnswered => (0.25, 0.0),
            Observation::PingLost { .. } => (0.25, 0.25),
        };
        self.uplink_loss = (self.uplink_loss * (1.0 - decay) + increase).min(1.0);
        let excess_loss = self.uplink_loss - 4.0 * estimate_downlink_loss(link);
        // A collapsed cell may deliver no delay sample. On a clear link, silence is an outage.
        let is_silent = observation == Observation::PingLost { is_link_silent: true }
            && self.level > CongestionLevel::Clear;
        let is_collapsed = link.is_latest_delayed() && excess_loss > COLLAPSE_LOSS
            || is_silent && excess_loss > 2.0 * COLLAPSE_LOSS;
        if increase > 0.0 && is_collapsed && is_fast(link) {
            // A paused relay is silent too, so silence alone never makes a collapse recurrent.
            let previous_duration = self.collapsed_duration;
            self.record_collapse(now);
            if observation == (Observation::PingLost { is_link_silent: true }) {
                self.collapsed_duration = self.collapsed_duration.min(previous_duration);
            }
        }
    }

    fn record_delay(&mut self, now: LocalTime, link: &LinkEstimator) {
        let is_delayed = link.get_latest_excess_delay() > MAX_BATCH_DELAY;
        if !self.is_collapsed(now) {
            self.delayed_share +=
                (f32::from(is_delayed) - self.delayed_share) / self.delay_sample_count;
            self.delay_sample_count = (self.delay_sample_count + 1.0).min(500.0);
        }
        if link.is_latest_delayed() {
            self.delayed_at = now;
        }
        if link.get_latest_excess_delay() > MAX_BURST_DELAY {
            let elapsed = now - std::mem::replace(&mut self.queued_at, now);
            if self.level == CongestionLevel::Saturated {
                self.queued_duration += elapsed.min(MIN_QUEUED_DURATION / 4);
            }
        }
        self.update_recovery(now, link.get_latest_excess_delay());
        if link.get_queueing_delay() > FRAME_DURATION {
            self.record_collapse(now);
        } else if link.get_queueing_delay() > link.get_jitter_allowance()
            || self.is_recurrent(now)
                && self.is_often_delayed()
                && is_delayed
                && link.is_latest_delayed()
        {
            self.contended_at = now;
            self.record_contention(now, link);
        }
    }

    /// Ends a collapse's level and history once the link has been clean for `MIN_CLEAN_DURATION`.
    /// Samples are weighted by time, so that an idle link recovers as soon as an active one.
    fn update_recovery(&mut self, now: LocalTime, excess_delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.delay_sampled_at, now);
        let sample_duration = elapsed.min(MAX_SAMPLE_DURATION);
        self.clean_duration = if excess_delay > MAX_CLEAN_DELAY {
            self.clean_duration.saturating_sub(sample_duration * DELAYED_SAMPLE_WEIGHT)
        } else {
            self.clean_duration + sample_duration
        };
        if self.clean_duration >= MIN_CLEAN_DURATION && !self.collapsed_duration.is_zero() {
            (self.level, self.collapsed_duration) = (CongestionLevel::Clear, Duration::ZERO);
        }
    }

    fn record_counts(&mut self, now: LocalTime, counts: [DatagramCounts; 2], link: &LinkEstimator) {
        for (loss, DatagramCounts { lost, expected }) in self.reported_losses.iter_mut().zip(counts)
        {
            let weight = (expected as f32).min(REPORTED_LOSS_WINDOW / 2.0);
            let sample = lost as f32 / expected.max(1) as f32;
            *loss += (sample - *loss) * weight / (REPORTED_LOSS_WINDOW + weight);
        }
        let [uplink_loss, downlink_loss] = self.reported_losses;
        if counts[0].lost > 0
            && estimate_collision_loss(uplink_loss, downlink_loss) > COLLISION_LOSS
        {
            if link.is_latest_delayed() {
                self.record_collapse(now);
            }
            if self.is_collapsed(now) {
                self.collided_at = now;
            }
        }
    }

    /// Records a short queue or a collision. In a cell that keeps collapsing, it is the warning.
    fn record_contention(&mut self, now: LocalTime, link: &LinkEstimator) {
        let level = if self.needs_lasting_batches(now, link) {
            CongestionLevel::Congested
        } else {
            CongestionLevel::Contended
        };
        self.raise_level(now, level);
    }

    fn record_collapse(&mut self, now: LocalTime) {
        self.contended_at = now;
        if self.is_returning(now) {
            return self.raise_level(now, CongestionLevel::Contended);
        }
        let max_sign_interval = SHORT_HOLD_TIME * 2;
        let elapsed = now - std::mem::replace(&mut self.collapsed_at, now);
        let leak = if self.is_recurrent(now) { Duration::ZERO } else { elapsed / 10 };
        // One flood or stall, however long, does not show that an idle cell's own load is too high.
        let is_counted = self.is_often_delayed()
            || self.level < CongestionLevel::Congested
            || self.is_recurrent(now);
        self.collapsed_duration =
            self.collapsed_duration.min(CHRONIC_DURATION).saturating_sub(leak)
                + elapsed.min(max_sign_interval) * is_counted.into();
        self.clean_duration = Duration::ZERO;
        if elapsed > max_sign_interval {
            self.collapse_started_at = now;
        }
        let is_unrelieved =
            now - self.collapse_started_at > RECOVERY_TIME || self.has_recent_saturation(now);
        self.raise_level(
            now,
            if is_unrelieved { CongestionLevel::Saturated } else { CongestionLevel::Congested },
        );
    }

    /// Ends the batches that silence alone has caused.
    pub fn record_outage_end(&mut self, now: LocalTime) {
        self.returned_at = now;
        (self.level, self.uplink_loss) = (self.level.min(CongestionLevel::Contended), 0.0);
    }

    /// The headsets of a cell return from an outage together, and briefly fill it with signalling.
    pub fn is_returning(&self, now: LocalTime) -> bool {
        now - self.returned_at < RETURN_TIME
    }

    pub fn is_collapsed(&self, now: LocalTime) -> bool {
        now - self.collapsed_at < RECOVERY_TIME
    }

    /// The cause of a saturation, such as a talker to a large channel, usually returns after a pause.
    fn has_recent_saturation(&self, now: LocalTime) -> bool {
        now - self.relieved_at < LONG_HOLD_TIME
    }

    pub fn has_recent_delay(&self, now: LocalTime) -> bool {
        now - self.delayed_at < RECOVERY_TIME
    }

    pub fn is_mostly_delayed(&self) -> bool {
        self.delayed_share > MAX_DELAYED_SHARE
    }

    fn is_often_delayed(&self) -> bool {
        self.delayed_share > BUSY_SHARE
    }

    fn is_recurrent(&self, now: LocalTime) -> bool {
        self.collapsed_duration > RECURRENT_DURATION
            && now - self.sign_times[CongestionLevel::Contended as usize] <= LONG_HOLD_TIME * 2
    }

    /// Returns whether the cell keeps collapsing or colliding, and batches of two frames meet the
    /// deadline. They leave no time for redundancy, so a lossy link adopts them last.
    fn needs_lasting_batches(&self, now: LocalTime, link: &LinkEstimator) -> bool {
        let is_colliding = self.is_often_delayed() && link.outbound_loss.get_ratio() > HIGH_LOSS;
        (self.is_recurrent(now) || is_colliding)
            && self.delayed_share < MAX_DELAYED_SHARE
            && is_fast(link)
            && (estimate_downlink_loss(link) < HIGH_LOSS
                || self.collapsed_duration > CHRONIC_DURATION)
    }

    fn raise_level(&mut self, now: LocalTime, level: CongestionLevel) {
        self.sign_times[..=level as usize].fill(now);
        if level > self.level {
            (self.level, self.hold_factor) = (level, self.rng.random_range(1.0..2.0));
        }
    }

    /// Ends each level whose hold time is over, unless the latest datagram was still late.
    pub fn update_level(&mut self, now: LocalTime, link: &LinkEstimator) -> Congestion {
        while self.get_hold_end(now, link).is_some_and(|time| time <= now)
            && link.get_latest_excess_delay() <= FRAME_DURATION
        {
            if std::mem::take(&mut self.queued_duration) >= MIN_QUEUED_DURATION {
                self.relieved_at = now;
            }
            self.level = CongestionLevel::ALL[self.level as usize - 1];
        }
        // A standing queue makes a link seem slower, but unlike a weak signal it loses little.
        let loss = if self.is_mostly_delayed() {
            estimate_downlink_loss(link)
        } else {
            estimate_repairable_loss(link)
        };
        let has_queued = now - self.contended_at < LONG_HOLD_TIME && loss < HIGH_LOSS;
        let is_busy = self.is_often_delayed() && (is_fast(link) || has_queued);
        let history = if !self.is_recurrent(now) || !self.is_medium_shared(now, link) {
            CollapseHistory::Rare
        } else if self.collapsed_duration > CHRONIC_DURATION || self.is_mostly_delayed() {
            CollapseHistory::Chronic
        } else {
            CollapseHistory::Recurrent
        };
        Congestion { level: self.level, history, is_busy, ..Congestion::default() }
    }

    /// On a slow link with no repeated collisions, delay is the link's own, and sending less does not help.
    fn is_medium_shared(&self, now: LocalTime, link: &LinkEstimator) -> bool {
        is_fast(link) || self.is_recurrent(now) && now - self.collided_at < LONG_HOLD_TIME * 4
    }

    pub fn get_hold_end(&self, now: LocalTime, link: &LinkEstimator) -> Option<LocalTime> {
        let is_harmless = match self.level {
            CongestionLevel::Clear => return None,
            CongestionLevel::Contended => self.is_medium_shared(now, link),
            CongestionLevel::Congested => self.needs_lasting_batches(now, link),
            CongestionLevel::Saturated => false,
        };
        let sign_at = self.sign_times[self.level as usize];
        let long_end = sign_at + LONG_HOLD_TIME.mul_f32(self.hold_factor);
        if is_harmless {
            return Some(long_end);
        }
        // Batches remove the signs of a collapse, but not the long bursts that would cause it again.
        // Random loss can imitate one of those signs, but not a long queue.
        let is_batching = self.level == CongestionLevel::Saturated
            || self.level == CongestionLevel::Congested && link.has_recent_long_queue(now);
        let latest_at = if is_batching { sign_at.max(self.queued_at) } else { sign_at };
        let hold_time =
            if self.queued_duration >= MIN_QUEUED_DURATION && self.has_recent_saturation(sign_at) {
                RECOVERY_TIME
            } else {
                SHORT_HOLD_TIME
            };
        Some(long_end.min(latest_at + hold_time.mul_f32(self.hold_factor)))
    }
}
