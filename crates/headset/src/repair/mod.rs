//! Decides what one local link may spend on repair, from its estimates and the deadline.
//! `docs/development/loss-repair.md` explains the rules, and `journal/repair-controller.md` has
//! their gains.

mod budget;
mod collisions;
mod congestion;
mod delay_step;
mod fades;
mod hidden_peers;
mod outages;
mod plan;
mod transit_budget;

use std::time::Duration;

use quayvox_protocol::datagram::RepairPolicy;
use quayvox_protocol::datagram::estimator::{DatagramCounts, LinkEstimator, Quantiles};
use quayvox_protocol::time::LocalTime;

pub(crate) use budget::Request;
pub use congestion::CongestionLevel;
pub(crate) use congestion::Observation;
pub(crate) use plan::{NackSchedule, RepairPlan};
pub(crate) use transit_budget::{PERIOD_TRANSIT, TransitBudget};

use crate::RepairConfig;
use budget::Budget;
use collisions::CollisionDetector;
use congestion::{Congestion, CongestionDetector};
use delay_step::DelayStepDetector;
use fades::FadeDetector;
use hidden_peers::HiddenPeerDetector;
use outages::OutageDetector;
use transit_budget::MissEstimator;

/// Whether the link's datagrams also cross the line to another site, as a whole site's then do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LineUse {
    Unused,
    Shared,
    /// See `RelayWarning::is_line_full`.
    Full,
}

/// The mean duration of `RepairPlan::has_recent_overload`.
const OVERLOAD_RECOVERY_TIME: Duration = Duration::from_secs(5);

/// Jitter never makes a round trip this many times shorter than the unloaded one.
const STEP_DOWN_FACTOR: u32 = 3;
const MIN_LINE_NACK_DELAY_MICROS: u32 = 8000;
/// Spans the pauses in which a line counts as clear again.
const LIMITED_LINE_HOLD_TIME: Duration = Duration::from_secs(600);

pub(crate) struct RepairController {
    config: RepairConfig,
    pub transit_budget: TransitBudget,
    pub line: LineUse,
    /// The latest `Pong::has_limited_line`.
    pub line_limited_at: LocalTime,
    /// The end of the primary's latest overload.
    pub overloaded_until: LocalTime,
    congestion: CongestionDetector,
    collisions: CollisionDetector,
    hidden_peers: HiddenPeerDetector,
    pub delay_step: DelayStepDetector,
    pub outages: OutageDetector,
    pub misses: MissEstimator,
    pub fades: FadeDetector,
    budget: Budget,
    plan: RepairPlan,
    /// The time at each level since `take_congestion_percents`, up to `planned_at`.
    level_durations: [Duration; 4],
    planned_at: Option<LocalTime>,
}

impl RepairController {
    pub fn new(config: RepairConfig, seed: u64) -> Self {
        let (link, transit_budget) = (LinkEstimator::default(), TransitBudget::default());
        let nack_phase = f32::from(seed as u8) / 256.0;
        Self {
            config,
            transit_budget,
            line: LineUse::Unused,
            line_limited_at: LocalTime::default(),
            overloaded_until: LocalTime::default(),
            congestion: CongestionDetector::new(seed),
            collisions: CollisionDetector::default(),
            hidden_peers: HiddenPeerDetector::default(),
            delay_step: DelayStepDetector::default(),
            outages: OutageDetector::default(),
            misses: MissEstimator::default(),
            fades: FadeDetector::default(),
            budget: Budget::default(),
            level_durations: Default::default(),
            planned_at: None,
            plan: RepairPlan::new(
                &config,
                &link,
                Congestion::default(),
                transit_budget,
                nack_phase,
            ),
        }
    }

    pub fn get_plan(&self) -> &RepairPlan {
        &self.plan
    }

    /// Adds a path's uplink and downlink `counts`, unless an outage or an overload explains them.
    pub fn record_collision_counts(
        &mut self,
        now: LocalTime,
        counts: [DatagramCounts; 2],
        link: &LinkEstimator,
    ) {
        self.collisions.has_fades = self.fades.has_fades(now);
        self.collisions.record_counts(now, counts);
        if !link.has_recent_long_queue(now) {
            // A pong also reports a late datagram as lost.
            let loss = self.collisions.estimate_downlink_loss() + link.late_share.get_ratio();
            self.hidden_peers.record_counts(now, counts[0], loss);
        }
    }

    pub fn record_observation(
        &mut self,
        now: LocalTime,
        observation: Observation,
        link: &LinkEstimator,
    ) {
        self.congestion.record_observation(now, observation, link);
        self.delay_step.record_observation(now, observation, link);
        match observation {
            _ if link.is_latest_delayed() => {}
            Observation::Delay => self.budget.record_timely_datagram(self.plan.request_capacity),
            // Nothing answers a talker's repairs. Unless the cell is busy, the NACK funds them.
            Observation::FrameLost if !self.plan.is_busy => {
                self.budget.refill(self.plan.policy.nack_count.into());
            }
            _ => {}
        }
    }

    /// Call it when a datagram with no queueing delay ends an outage.
    pub fn record_outage_end(&mut self, now: LocalTime) {
        self.congestion.record_outage_end(now);
    }

    pub fn is_returning(&self, now: LocalTime) -> bool {
        self.congestion.is_returning(now)
    }

    /// After a step in the delay, the estimates start again, like those of a new link.
    pub fn record_round_trip(
        &mut self,
        now: LocalTime,
        round_trip: Duration,
        link: &mut LinkEstimator,
    ) {
        if self.line == LineUse::Unused && self.delay_step.record_round_trip(now, round_trip, link)
        {
            link.reset_medium(now);
            self.congestion.reset_signs();
        }
        // The estimate dates from a queue or a slower link, and its copies would collapse a cell.
        let is_step_down = round_trip < plan::get_max_fast_round_trip()
            && round_trip * STEP_DOWN_FACTOR < link.get_unloaded_round_trip();
        if is_step_down {
            link.reset_round_trip();
        }
        link.record_round_trip(round_trip, self.is_disturbed(now) && !is_step_down);
    }

    /// Returns whether delay and loss are now those of a collapse or an outage, and not the link's own.
    pub fn is_disturbed(&self, now: LocalTime) -> bool {
        self.congestion.is_collapsed(now) || self.budget.is_exhausted()
    }

    /// Recomputes the plan if the level has changed, or if `has_new_estimates`. Returns whether
    /// the level has changed.
    pub fn update_plan(
        &mut self,
        now: LocalTime,
        link: &LinkEstimator,
        has_new_estimates: bool,
    ) -> bool {
        let planned_at = self.planned_at.replace(now).unwrap_or(now);
        self.level_durations[self.plan.level as usize] += now - planned_at;
        let mut congestion = self.congestion.update_level(now, link);
        // On a fast link, a NACK makes the talker shift its frames in time.
        congestion.is_colliding = !plan::is_fast(link) && self.collisions.is_colliding(now);
        congestion.is_loss_symmetric = !plan::is_fast(link) && self.collisions.is_loss_symmetric();
        // Behind a queue, the cell is saturated, and best effort would starve.
        congestion.has_hidden_peers = self.hidden_peers.has_hidden_peers(now)
            && plan::is_fast(link)
            && !self.congestion.is_mostly_delayed()
            && !link.has_recent_long_queue(now);
        congestion.has_misses = self.misses.is_high();
        if self.line != LineUse::Unused {
            // The queue is the line's, and the relay removes it by shedding ordinary speech.
            congestion = Congestion { level: CongestionLevel::Contended, ..Congestion::default() };
        }
        let is_changed = congestion.level != self.plan.level;
        if is_changed || has_new_estimates {
            // Across a line, the on-site deadline does not apply.
            let budget = if self.line == LineUse::Unused {
                self.transit_budget
            } else {
                TransitBudget::default()
            };
            // CELT's larger frames would make a limited line shed speech.
            let short_lookahead =
                self.config.short_lookahead && now - self.line_limited_at > LIMITED_LINE_HOLD_TIME;
            let config = RepairConfig { short_lookahead, ..self.config };
            self.plan = RepairPlan::new(&config, link, congestion, budget, self.plan.nack_phase);
            if self.line != LineUse::Unused {
                self.plan.is_line_full = self.line == LineUse::Full;
                // The first of three frames has no time for a repair, unless listeners wait longer.
                self.plan.policy.frames_per_datagram =
                    if self.plan.is_line_full { RepairPolicy::LINE_FRAMES_PER_DATAGRAM } else { 2 };
                // A frame is overdue after the path's jitter, which is far less than its round trip.
                let Quantiles { p10, p90, .. } = self.plan.round_trip;
                let jitter_micros = (p90.saturating_sub(p10) / 2).as_micros() as u32;
                if !self.plan.is_line_full {
                    let delay_micros = &mut self.plan.policy.nack_delay_micros;
                    *delay_micros = jitter_micros
                        .clamp(MIN_LINE_NACK_DELAY_MICROS.min(*delay_micros), *delay_micros);
                }
                // A single round starts late enough not to request a frame that only waits for its batch.
                if self.plan.is_line_full {
                    self.plan.nack_count = self.plan.nack_count.min(1);
                }
            }
        }
        // The phase keeps a relay's listeners from resuming their NACKs together.
        self.plan.has_recent_overload = now - self.overloaded_until
            < OVERLOAD_RECOVERY_TIME.mul_f32(0.5 + self.plan.nack_phase);
        is_changed
    }

    /// Returns the shares of the time since the previous call that were at least `Contended`, and
    /// at least `Congested`.
    pub fn take_congestion_percents(&mut self) -> [f32; 2] {
        let durations = std::mem::take(&mut self.level_durations);
        let sum_from =
            |level: CongestionLevel| durations[level as usize..].iter().sum::<Duration>();
        let total = sum_from(CongestionLevel::Clear).max(Duration::from_micros(1));
        [CongestionLevel::Contended, CongestionLevel::Congested]
            .map(|level| 100.0 * sum_from(level).div_duration_f32(total))
    }

    /// Returns when `update_plan` may lower the level.
    pub fn poll_timeout(&self, now: LocalTime, link: &LinkEstimator) -> Option<LocalTime> {
        self.congestion.get_hold_end(now, link).filter(|time| *time > now)
    }

    /// On a fast link with no loss, a frame is overdue after a relay's crash, or else is queued.
    pub fn allows_nack(&self, now: LocalTime) -> bool {
        self.plan.is_lossy || !self.plan.is_fast || !self.congestion.has_recent_delay(now)
    }

    /// Returns whether the budget covers `request`, and if so charges it.
    pub fn try_spend(&mut self, now: LocalTime, request: Request) -> bool {
        self.budget.try_spend(now, request, self.plan.request_capacity)
    }

    /// Call it for each pong or repair.
    pub fn record_answer(&mut self) {
        self.budget.record_answer();
    }

    /// Returns whether so many requests went unanswered that the budget has run out.
    pub fn is_exhausted(&self) -> bool {
        self.budget.is_exhausted()
    }
}
