//! The cheapest repair that meets the deadline: a pure function of a link's estimates.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{HIGH_LOSS, LinkEstimator, Quantiles};
use quayvox_protocol::datagram::{Deadline, FRAME_DURATION, RepairPolicy};

use super::congestion::{COLLISION_LOSS, CollapseHistory, Congestion, CongestionLevel};
use super::transit_budget::{TransitBudget, TransitNeeds, Transits};
use crate::RepairConfig;

/// The share of frames that one leg may leave unrepaired.
const RESIDUAL_LOSS: f32 = 3e-5;
/// The loss from which a link gets redundancy. From `HIGH_LOSS`, it keeps it during a collapse.
const LOW_LOSS: f32 = 0.001;
/// The downlink loss that collisions cause, as a share of the uplink loss.
const DOWNLINK_COLLISION_SHARE: f32 = 0.1;
/// Any two streams share their datagrams if a frame may wait for over half a period.
const FULL_HOLD: Duration = Duration::from_millis(11);
/// The same for four streams. It leaves no time for repair.
const MAX_HOLD: Duration = RepairPolicy::MAX_TIMELY_HOLD;
const MAX_NACK_COUNT: f32 = 4.0;
/// Timer and scheduling jitter on both ends, which a faster link does not reduce.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug)]
pub(crate) struct RepairPlan {
    pub level: CongestionLevel,
    pub round_trip: Quantiles,
    pub transits: Transits,
    /// Redundancy is the only repair that the cell can afford. See `PERIOD_TRANSIT`.
    pub needs_period_for_repair: bool,
    /// Repair often fails although there is airtime for it.
    has_outages: bool,
    /// The link loses datagrams, or has too few samples to show that it does not.
    pub is_lossy: bool,
    pub has_measured_loss: bool,
    pub is_fast: bool,
    pub is_busy: bool,
    pub has_collisions: bool,
    /// See `Congestion::has_hidden_peers`.
    pub has_hidden_peers: bool,
    /// The unanswered requests in a row that the link's loss explains.
    pub(super) request_capacity: f32,
    /// The datagrams that carry each uplink frame. They alternate between primary and standby.
    pub uplink_copy_count: u8,
    /// The same for the first frame of a burst, for which no relay has a NACK timer.
    pub start_copy_count: u8,
    pub has_uplink_redundancy: bool,
    /// See `LineUse::Full`.
    pub is_line_full: bool,
    /// The primary has little spare CPU time, so frames wait there.
    pub has_recent_overload: bool,
    /// The NACKs that a listener sends for one frame.
    pub(super) nack_count: u32,
    /// In `0.0..1.0`, and different for each headset.
    pub(super) nack_phase: f32,
    /// The relays' part.
    pub policy: RepairPolicy,
}

/// When a listener requests a missing frame, by the frame's age.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NackSchedule {
    pub first_age: Duration,
    /// Most answers arrive within this time.
    pub interval: Duration,
    pub min_interval: Duration,
    /// The latest age that leaves a round trip. The last NACK waits for it, because an outage is
    /// then most likely to have ended, and no NACK waits longer.
    pub final_age: Duration,
    /// The answer to a later NACK would probably miss the frame's play time.
    pub last_age: Duration,
    pub nack_count: u32,
    /// Until this age, the answer still brings part of the frame. Such a NACK is sent only in the
    /// datagram of a later frame's.
    pub partial_age: Duration,
}

/// Returns how many NACKs reduce `loss` to `RESIDUAL_LOSS`. A NACK or its answer can be lost.
fn count_nacks(loss: f32) -> u32 {
    let loss = loss.clamp(RESIDUAL_LOSS, 0.25);
    (RESIDUAL_LOSS / loss).log(2.0 * loss).ceil().clamp(1.0, MAX_NACK_COUNT) as u32
}

/// Returns whether the NACKs of both legs, or a redundant frame, fit the on-site deadline.
pub(super) fn is_fast(link: &LinkEstimator) -> bool {
    link.get_unloaded_round_trip() < get_max_fast_round_trip() && !link.has_independent_jitter()
}

pub(super) fn get_max_fast_round_trip() -> Duration {
    Deadline::OnSite.get_max_transit() / 16
}

/// A talker has few downlink samples, and on a fast link would take its uplink loss for collisions.
pub(super) fn estimate_downlink_loss(link: &LinkEstimator) -> f32 {
    if is_fast(link) || link.has_independent_jitter() {
        link.estimate_inbound_loss()
    } else {
        link.inbound_loss.get_ratio()
    }
}

/// A weak signal loses datagrams in both directions, but collisions mostly on the uplink.
pub(super) fn estimate_collision_loss(uplink_loss: f32, downlink_loss: f32) -> f32 {
    uplink_loss - 1.3 * downlink_loss
}

/// Returns whether collisions last, as between talkers who cannot sense each other.
fn has_collisions(link: &LinkEstimator) -> bool {
    let loss =
        estimate_collision_loss(link.outbound_loss.get_ratio(), link.inbound_loss.get_ratio());
    link.outbound_loss.get_sample_count() > 2.0 / HIGH_LOSS && loss > COLLISION_LOSS * 0.4
}

/// Returns the loss that repair can reduce.
pub(super) fn estimate_repairable_loss(link: &LinkEstimator) -> f32 {
    let (uplink, downlink) = (&link.outbound_loss, &link.inbound_loss);
    if is_fast(link) {
        return estimate_downlink_loss(link) - uplink.get_ratio() * DOWNLINK_COLLISION_SHARE;
    }
    // A slower link has no time to learn from its first losses, so it starts as lossy.
    let clean_count = if uplink.get_ratio() < LOW_LOSS { uplink.get_sample_count() } else { 0.0 };
    let prior = 0.4 / (downlink.get_sample_count() + clean_count).max(1.0);
    prior.max(estimate_downlink_loss(link) + link.late_share.get_ratio())
}

/// Returns whether a frame can meet the deadline, but its repair seldom can.
fn is_slow(link: &LinkEstimator, max_transit: Duration) -> bool {
    let Quantiles { p50, p90, .. } = link.get_round_trip().unwrap_or_default();
    if p50 < max_transit * 2 / 7 {
        return p90 >= max_transit / 2;
    }
    p50 < max_transit * 5 / 4 && link.get_unloaded_round_trip() > max_transit / 8
}

impl RepairPlan {
    pub(super) fn new(
        config: &RepairConfig,
        link: &LinkEstimator,
        congestion: Congestion,
        budget: TransitBudget,
        nack_phase: f32,
    ) -> Self {
        let Congestion { level, history, is_busy, is_colliding, has_hidden_peers, .. } = congestion;
        let measured = link.get_round_trip().unwrap_or_default();
        let p50 = measured.p50.max(MIN_ROUND_TRIP);
        // One stall delays a run of probes, so the tail is bounded by a multiple of the median.
        let p90 = measured.p90.clamp(p50 * 5 / 4, p50 * 3);
        let round_trip =
            Quantiles { p50, p90, p98: measured.p98.clamp(p50 * 2, p50 * 6), ..measured };

        let (is_fast, loss) = (is_fast(link), estimate_repairable_loss(link));
        let is_clear = level == CongestionLevel::Clear;
        // A late datagram needs the same repair as a lost one, unless contention delayed it.
        let counts_late_share = is_fast && !is_busy && (is_clear || loss >= HIGH_LOSS);
        let loss = loss + link.late_share.get_ratio() * f32::from(counts_late_share);
        // In a busy cell, a little loss comes from collisions, which repair would multiply.
        let is_lossy = loss >= LOW_LOSS && (!is_busy || estimate_downlink_loss(link) >= HIGH_LOSS);
        let is_collapsed = level >= CongestionLevel::Congested;
        let is_stable = history == CollapseHistory::Rare && !has_hidden_peers;

        let has_redundancy = config.redundancy
            && history < CollapseHistory::Chronic
            && !has_hidden_peers
            && (!is_collapsed || loss > HIGH_LOSS);
        let has_collisions = has_collisions(link) && !congestion.is_loss_symmetric;
        let frames_per_datagram = match level {
            CongestionLevel::Saturated => RepairPolicy::MAX_FRAMES_PER_DATAGRAM,
            CongestionLevel::Congested => 2,
            _ => 1 + u8::from(has_hidden_peers),
        };

        // A contended cell with loss cannot afford the NACKs that replace redundancy.
        let is_crowded = is_busy
            || is_colliding
            || is_collapsed
            || !is_stable
            || is_fast && is_lossy && !is_clear;
        let has_outages = congestion.has_misses && is_lossy && !is_crowded;
        let needs_period_for_repair = is_crowded && is_lossy;
        let needs = TransitNeeds {
            round_trip: p50,
            is_crowded,
            needs_period: needs_period_for_repair || frames_per_datagram > 1,
            has_outages,
        };
        let transits = budget.plan_transits(needs, config.short_lookahead);
        let has_airtime =
            (is_lossy || transits.is_short) && !is_fast && is_clear && is_stable && !is_colliding;
        let has_copies = has_airtime && !has_collisions;
        let has_second_copy = has_copies && config.dual_uplink;
        let has_start_copies = has_copies && config.start_copies;
        let [has_double_copies, is_mirrored] = [transits.uplink, transits.downlink]
            .map(|transit| has_copies && config.slow_link_copies && is_slow(link, transit));
        let max_transit = transits.max_transit;
        let has_timely_redundancy =
            is_fast && is_lossy && !is_busy && transits.downlink > FRAME_DURATION;

        let (uplink_nack_count, nack_count) =
            if is_collapsed || is_colliding || !is_stable || is_busy && !is_lossy {
                (0, 0)
            } else if !is_clear && !is_lossy {
                (1, 0)
            } else {
                // On a fast link a redundant frame is in time, which is worth two downlink NACKs.
                (
                    count_nacks(loss),
                    count_nacks(loss).saturating_sub(2 * u32::from(has_timely_redundancy)),
                )
            };
        let nack_count = if config.downlink_nacks { nack_count } else { 0 };
        // With no loss, a frame that is late at the relay is probably queued.
        let uplink_nack_delay = if is_lossy { p90 * 4 / 5 } else { p90 * 3 / 2 };

        let hold = if is_clear && !is_busy && !is_colliding {
            max_transit.saturating_sub(p90 + p50 * nack_count * 3 / 5).min(FULL_HOLD)
        } else if is_fast && !is_lossy || frames_per_datagram > 1 && !transits.hold_offset.is_zero()
        {
            (max_transit * 3 / 4).min(MAX_HOLD)
        } else {
            FULL_HOLD
        };
        Self {
            level,
            round_trip,
            transits,
            needs_period_for_repair,
            has_outages,
            is_lossy: is_lossy && is_stable,
            is_fast,
            is_busy,
            has_collisions,
            has_hidden_peers,
            has_measured_loss: estimate_downlink_loss(link) >= LOW_LOSS,
            request_capacity: (if has_airtime { (2 + nack_count) * 4 } else { 3 + nack_count })
                as f32,
            uplink_copy_count: 1 << (u8::from(has_second_copy) + u8::from(has_double_copies)),
            start_copy_count: 1
                << (u8::from(has_second_copy) + u8::from(has_start_copies || has_double_copies)),
            is_line_full: false,
            has_recent_overload: false,
            has_uplink_redundancy: has_redundancy
                && (is_lossy || link.outbound_loss.get_ratio() >= LOW_LOSS && !is_busy),
            nack_count,
            nack_phase,
            policy: RepairPolicy {
                // Behind the access point's queue, a redundant frame is late, and a NACK is not.
                has_redundancy: has_redundancy && is_lossy && !(is_busy && nack_count > 0),
                is_mirror: config.dual_downlink && is_clear || is_mirrored,
                has_simultaneous_copies: has_second_copy,
                has_single_copy: !has_second_copy,
                has_slow_pings: level > CongestionLevel::Clear,
                start_frame_count: u8::from(config.start_copies && is_lossy && is_clear),
                nack_count: if config.uplink_nacks { uplink_nack_count as u8 } else { 0 },
                nack_delay_micros: uplink_nack_delay.max(MIN_ROUND_TRIP * 4 / 3).as_micros() as u32,
                nack_interval_micros: p50.as_micros() as u32,
                frames_per_datagram,
                hold_millis: (hold + transits.hold_offset).as_millis() as u8,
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
        let has_copies = self.uplink_copy_count > 1;
        // A link with doubled copies has no time to wait for a slow answer.
        let interval =
            if self.uplink_copy_count > 2 { p50 } else { (p90 * 4 / 5).min(p50 * 4 / 3) };
        // All listeners miss a single copy that its talker's uplink lost, and their NACKs must not collide.
        let (offset, min_interval) = if has_copies {
            Default::default()
        } else {
            (MIN_ROUND_TRIP.mul_f32(self.nack_phase) * 2 / 3, p50)
        };
        // In an outage, a later NACK is more often answered at all.
        let has_outages = has_copies && self.has_outages;
        let final_lead = if has_outages { p50 * 5 / 4 } else { p90 };
        let final_age = max_age.saturating_sub(final_lead + offset);
        // In a busy cell NACKs are the only repair, and each round may wait for a burst.
        let early_round_count =
            u32::from(self.nack_count > 1) + u32::from(self.is_fast && self.is_busy);
        let first_age = final_age.saturating_sub(interval * early_round_count);
        NackSchedule {
            // One period after it is overdue, a redundant copy would have arrived too.
            first_age: first_age.clamp(overdue_age, overdue_age + FRAME_DURATION + p90),
            interval,
            min_interval,
            final_age,
            last_age: max_age.saturating_sub(p50 * 2 / 3),
            partial_age: (max_age + FRAME_DURATION - p50.min(FRAME_DURATION)) * has_outages.into(),
            // At `final_age`, some answers are late, which two more NACKs make up for.
            nack_count: self.nack_count + 2 * u32::from(has_copies && self.nack_count > 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::datagram::estimator::DatagramCounts;

    use super::*;

    fn create_plan(
        round_trip_micros: u64,
        loss_percent: u32,
        level: CongestionLevel,
    ) -> RepairPlan {
        let mut link = LinkEstimator::default();
        link.record_round_trip(Duration::from_micros(round_trip_micros), false);
        let counts = DatagramCounts { lost: 5 * loss_percent, expected: 500 };
        link.inbound_loss.record_counts(counts);
        link.outbound_loss.record_counts(counts);
        let congestion = Congestion { level, ..Congestion::default() };
        RepairPlan::new(&RepairConfig::default(), &link, congestion, TransitBudget::default(), 0.0)
    }

    #[test]
    fn copies_need_both_loss_and_delay() {
        let copy_counts =
            [(12_000, 0), (800, 5), (4000, 5), (12_000, 5)].map(|(micros, loss_percent)| {
                create_plan(micros, loss_percent, CongestionLevel::Clear).uplink_copy_count
            });
        assert_eq!(copy_counts, [1, 1, 2, 4]);
    }

    #[test]
    fn a_higher_congestion_level_never_plans_more_datagrams() {
        use CongestionLevel::*;
        for (micros, loss_percent) in [(800, 0), (800, 5), (4000, 1), (12_000, 20)] {
            let plans = [Clear, Contended, Congested, Saturated]
                .map(|level| create_plan(micros, loss_percent, level));
            assert!(
                plans.is_sorted_by(|lower, higher| {
                    higher.uplink_copy_count <= lower.uplink_copy_count
                        && higher.nack_count <= lower.nack_count
                        && higher.policy.nack_count <= lower.policy.nack_count
                        && higher.policy.frames_per_datagram >= lower.policy.frames_per_datagram
                }),
                "{plans:?}"
            );
        }
    }
}
