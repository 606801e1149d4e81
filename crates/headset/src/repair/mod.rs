//! Decides what one local link may spend on repair, from its estimates and the deadline.
//! `docs/loss-repair.md` explains the rules, and `journal/repair-controller.md` has their gains.

mod congestion;
mod plan;

use std::time::Duration;

use quayvox_protocol::datagram::Deadline;
use quayvox_protocol::datagram::estimator::LinkEstimator;
use quayvox_protocol::time::LocalTime;
use rand::rngs::SmallRng;

pub use congestion::CongestionLevel;
pub(crate) use plan::{NackSchedule, RepairPlan};

use crate::RepairConfig;
use congestion::CongestionDetector;

/// A datagram beyond speech and regular pings. The value is its cost, with that of its answer.
#[derive(Clone, Copy)]
pub(crate) enum Expense {
    Copy = 1,
    Request = 2,
}

pub(crate) struct RepairController {
    config: RepairConfig,
    /// The on-site transit that this headset's sound devices leave.
    pub max_transit: Duration,
    congestion: CongestionDetector,
    /// The budget: a token bucket, in datagrams.
    token_count: f32,
    refilled_at: LocalTime,
    plan: RepairPlan,
    /// The time at each level since `take_congestion_percents`, up to `planned_at`.
    level_durations: [Duration; 4],
    planned_at: Option<LocalTime>,
}

impl RepairController {
    pub fn new(config: RepairConfig) -> Self {
        let (link, max_transit) = (LinkEstimator::default(), Deadline::OnSite.get_max_transit());
        Self {
            config,
            max_transit,
            congestion: CongestionDetector::default(),
            token_count: 0.0,
            level_durations: Default::default(),
            planned_at: None,
            refilled_at: LocalTime::default(),
            plan: RepairPlan::new(&config, &link, CongestionLevel::Clear, max_transit),
        }
    }

    pub fn get_plan(&self) -> &RepairPlan {
        &self.plan
    }

    /// Call it after each delay sample in `link`.
    pub fn record_delay(&mut self, now: LocalTime, link: &LinkEstimator, rng: &mut SmallRng) {
        self.congestion.record_delay(now, link, rng);
    }

    /// A weak signal loses datagrams in both directions, but collisions mostly on the uplink.
    pub fn record_uplink_loss(&mut self, now: LocalTime, rng: &mut SmallRng) {
        if !self.plan.is_lossy {
            self.congestion.raise_level(now, CongestionLevel::Contended, rng);
        }
    }

    /// Call it at each probe, with the time for which the link has answered nothing.
    pub fn record_silence(&mut self, now: LocalTime, silence: Duration, rng: &mut SmallRng) {
        self.congestion.record_silence(now, silence, rng);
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
        let level = self.congestion.update_level(now, link);
        let is_changed = level != self.plan.level;
        if is_changed || has_new_estimates {
            self.plan = RepairPlan::new(&self.config, link, level, self.max_transit);
        }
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
    pub fn poll_timeout(&self, now: LocalTime) -> Option<LocalTime> {
        self.congestion.get_hold_end().filter(|time| *time > now)
    }

    /// Returns whether the budget covers `expense`, and if so charges it.
    pub fn try_spend(&mut self, now: LocalTime, expense: Expense) -> bool {
        let (rate, capacity) = self.plan.level.get_budget();
        let elapsed = now - self.refilled_at;
        self.refilled_at += elapsed;
        self.token_count = (self.token_count + rate * elapsed.as_secs_f32()).min(capacity);
        let cost = f32::from(expense as u8);
        let is_covered = self.token_count >= cost;
        if is_covered {
            self.token_count -= cost;
        }
        is_covered
    }
}
