//! The cheapest repair that meets the deadline: a pure function of a link's estimates.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{LinkEstimator, Quantiles};
use quayvox_protocol::datagram::{Deadline, FRAME_DURATION, RepairPolicy};

use super::CongestionLevel;
use crate::RepairConfig;

/// The share of frames that one leg may leave unrepaired.
const RESIDUAL_LOSS: f32 = 3e-5;
const LOSSY_RATIO: f32 = 0.001;
const FULL_HOLD: Duration = Duration::from_millis(12);
const HOLD_FACTOR_PER_NACK: f32 = 0.75;
const MAX_HOLD: Duration = Duration::from_millis(16);
const UPLINK_LOSSY_RATIO: f32 = 0.001;
const CLEAN_NACK_FACTOR: f32 = 1.5;
const LOSSY_NACK_FACTOR: f32 = 0.8;
const MIN_UPLINK_NACK_DELAY: Duration = Duration::from_millis(4);
const NACK_INTERVAL_FACTOR: f32 = 1.0;
const MAX_LEAD_ROUNDS: f32 = 2.0;
const EXTRA_DUAL_ROUNDS: f32 = 1.0;
/// Fewer datagrams cannot show that a link is clean.
const MIN_CLEAN_SAMPLE_COUNT: f32 = 150.0;
/// The loss that promise 4 allows.
const FAST_LESS: f32 = 2.0;
const LOSSY_HOLD: Duration = Duration::from_millis(12);
const CAPC: f32 = 2.5;
const CAP0: f32 = 3.0;
const CAPN: f32 = 1.0;
const COLLISION_SHARE: f32 = 0.1;
const BATCH_RED: f32 = 0.01;
const ASSUMED_LOSS: f32 = 0.05;
const MAX_ROUND_COUNT: f32 = 4.0;
/// Timer and scheduling jitter on both ends, which a faster link does not reduce.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug)]
pub(crate) struct RepairPlan {
    pub level: CongestionLevel,
    pub round_trip: Quantiles,
    /// The link loses datagrams, or has too few samples to show that it does not.
    pub is_lossy: bool,
    pub has_measured_loss: bool,
    pub is_fast: bool,
    /// The unanswered requests in a row that the link's loss explains.
    pub(super) request_capacity: f32,
    /// The datagrams that carry each uplink frame. They alternate between primary and standby.
    pub uplink_copy_count: u8,
    /// The same for the first frame of a burst, for which no relay has a NACK timer.
    pub start_copy_count: u8,
    pub has_uplink_redundancy: bool,
    /// The NACKs that a listener sends for one frame.
    nack_count: u32,
    /// The relays' part.
    pub policy: RepairPolicy,
}

/// When a listener requests a missing frame, by the frame's age.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NackSchedule {
    pub first_age: Duration,
    pub interval: Duration,
    /// The answer to a later NACK would probably miss the frame's play time.
    pub last_age: Duration,
    pub round_count: u32,
    /// From this round on, a NACK goes to both relays.
    pub first_dual_round: u32,
}

/// Returns how many NACKs reduce `loss` to `RESIDUAL_LOSS`. A NACK or its answer can be lost.
fn count_nacks(loss: f32) -> u32 {
    let loss = loss.clamp(RESIDUAL_LOSS, 0.25);
    (RESIDUAL_LOSS / loss).log(2.0 * loss).ceil().clamp(1.0, MAX_ROUND_COUNT) as u32
}

/// Returns whether the NACKs of both legs, or a redundant frame, fit the on-site deadline.
pub(super) fn is_fast(link: &LinkEstimator) -> bool {
    link.get_unloaded_round_trip() < Deadline::OnSite.get_max_transit() / 16
}

impl RepairPlan {
    pub fn new(
        config: &RepairConfig,
        link: &LinkEstimator,
        level: CongestionLevel,
        max_transit: Duration,
    ) -> Self {
        let measured = link.get_round_trip().unwrap_or_default();
        let p50 = measured.p50.max(MIN_ROUND_TRIP);
        // One stall delays a run of probes, so the tail is bounded by a multiple of the median.
        let p90 = measured.p90.clamp(p50 * 5 / 4, p50 * 3);
        let round_trip =
            Quantiles { p50, p90, p98: measured.p98.clamp(p50 * 2, p50 * 6), ..measured };

        // On a fast link, all NACK rounds of both legs fit the deadline. On a slow one, few do.
        let is_fast = is_fast(link);
        let is_slow = (p50 >= max_transit * 2 / 7 || measured.p90 >= max_transit / 2)
            && p50 < max_transit * 5 / 4;
        let is_uplink_lossy = link.outbound_loss.get_ratio() >= UPLINK_LOSSY_RATIO;
        let clean_uplink_count =
            if is_uplink_lossy { 0.0 } else { link.outbound_loss.get_sample_count() };
        let is_unknown =
            link.inbound_loss.get_sample_count() + clean_uplink_count < MIN_CLEAN_SAMPLE_COUNT;
        // Uplink loss may be collisions, which further datagrams make worse.
        let loss =
            if is_unknown && !is_fast { ASSUMED_LOSS } else { link.inbound_loss.get_ratio() };
        let loss = loss
            - if is_fast {
                link.outbound_loss.get_ratio() * COLLISION_SHARE
            } else {
                -link.late_share.get_ratio()
            };
        let is_lossy = loss >= LOSSY_RATIO;
        let has_redundancy =
            config.redundancy && (level < CongestionLevel::Congested || loss > BATCH_RED);
        let has_copies = is_lossy && !is_fast && level == CongestionLevel::Clear;
        let has_second_copy = has_copies && config.dual_uplink;
        let has_start_copies = has_copies && config.start_copies;
        let has_double_copies = has_copies && is_slow && config.slow_link_copies;

        let (uplink_nack_count, nack_count) = match level {
            CongestionLevel::Contended if !is_lossy => (1, 0),
            CongestionLevel::Clear | CongestionLevel::Contended => (
                count_nacks(loss),
                count_nacks(loss).saturating_sub(if is_fast { FAST_LESS as u32 } else { 0 }),
            ),
            CongestionLevel::Congested | CongestionLevel::Saturated => (0, 0),
        };
        let nack_count = if config.downlink_nacks { nack_count } else { 0 };

        // Any two streams share their datagrams if a frame may wait for over half a period.
        let full_hold = if is_lossy { LOSSY_HOLD } else { FULL_HOLD };
        let slack =
            max_transit.saturating_sub(p90 + p50.mul_f32(HOLD_FACTOR_PER_NACK) * nack_count);
        let hold = if level == CongestionLevel::Clear {
            slack.min(full_hold)
        } else {
            slack.clamp(full_hold, if is_lossy { full_hold } else { MAX_HOLD })
        };
        Self {
            level,
            round_trip,
            is_lossy,
            is_fast,
            has_measured_loss: link.inbound_loss.get_ratio() >= LOSSY_RATIO,
            request_capacity: (CAP0 + CAPN * nack_count as f32)
                * if has_copies { CAPC } else { 1.0 },
            uplink_copy_count: 1 << (u8::from(has_second_copy) + u8::from(has_double_copies)),
            start_copy_count: 1
                << (u8::from(has_second_copy) + u8::from(has_start_copies || has_double_copies)),
            has_uplink_redundancy: has_redundancy && (is_lossy || is_uplink_lossy),
            nack_count,
            policy: RepairPolicy {
                has_redundancy: has_redundancy && is_lossy,
                is_mirror: config.dual_downlink && level == CongestionLevel::Clear
                    || has_double_copies,
                has_simultaneous_copies: has_second_copy,
                has_single_copy: !has_second_copy,
                has_slow_pings: level > CongestionLevel::Clear,
                start_frame_count: u8::from(
                    config.start_copies && is_lossy && level == CongestionLevel::Clear,
                ),
                nack_count: if config.uplink_nacks { uplink_nack_count as u8 } else { 0 },
                nack_delay_micros: p90
                    .mul_f32(if is_lossy { LOSSY_NACK_FACTOR } else { CLEAN_NACK_FACTOR })
                    .max(MIN_UPLINK_NACK_DELAY)
                    .as_micros() as u32,
                nack_interval_micros: p50.as_micros() as u32,
                frames_per_datagram: (level as u8).max(1),
                hold_millis: hold.as_millis() as u8,
                keep_alive_millis: 0,
            },
        }
    }

    /// Returns the longest time for which a relay holds an on-site frame, unless it batches.
    pub fn get_hold(&self) -> Duration {
        Duration::from_millis(self.policy.hold_millis.into())
    }

    /// Schedules the NACKs for a stream whose frames are overdue at `overdue_age`, and must arrive
    /// by `max_age`. A late frame is more often queued than lost, so they start as late as possible.
    pub fn schedule_nacks(&self, overdue_age: Duration, max_age: Duration) -> NackSchedule {
        let Quantiles { p50, p90, .. } = self.round_trip;
        let interval = p50.mul_f32(NACK_INTERVAL_FACTOR);
        let lead = p90 + interval * self.nack_count.saturating_sub(1).min(MAX_LEAD_ROUNDS as u32);
        // One period after it is overdue, a redundant copy would have arrived too.
        let first_age =
            max_age.saturating_sub(lead).clamp(overdue_age, overdue_age + FRAME_DURATION + p90);
        let interval = if first_age + lead < max_age { p90 } else { interval };
        let last_age = max_age.saturating_sub(p50 * 2 / 3);
        let fitting_count =
            1 + last_age.saturating_sub(first_age).div_duration_f32(interval) as u32;
        NackSchedule {
            first_age,
            interval,
            last_age,
            round_count: self.nack_count,
            first_dual_round: (2 * fitting_count)
                .saturating_sub(self.nack_count + EXTRA_DUAL_ROUNDS as u32),
        }
    }
}
