//! One local network interface. All paths that use it share its estimates and its budget.

use std::time::Duration;

use quayvox_protocol::datagram::RepairPolicy;
use quayvox_protocol::datagram::estimator::LinkEstimator;
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::path::{PING_INTERVAL, PROBE_INTERVAL};
use super::session::RelaySession;
use crate::repair::{Expense, RepairController};
use crate::{LinkQuality, RepairConfig};

/// The limit of the backoff on a silent link, and the interval for an overloaded relay.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_PING_FACTOR: f32 = 2.0;
const UNFUNDED_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Below the 100 ms of idle time after which a Linux radio dozes.
const KEEP_ALIVE_MILLIS: u8 = 84;

pub(super) struct LocalLink {
    pub estimator: LinkEstimator,
    pub controller: RepairController,
    /// The radio dozes when it is idle.
    pub has_power_save: bool,
    /// Pings carry supervision records, so they come before the budget.
    pub is_supervised: bool,
    pub datagram_at: LocalTime,
}

impl LocalLink {
    pub fn new(config: RepairConfig) -> Self {
        Self {
            estimator: LinkEstimator::default(),
            controller: RepairController::new(config),
            has_power_save: false,
            is_supervised: false,
            datagram_at: LocalTime::default(),
        }
    }

    /// Returns the interval between the regular pings of one path.
    pub fn get_ping_interval(&self) -> Duration {
        let is_contended = self.controller.get_plan().policy.has_slow_pings;
        PING_INTERVAL
            * if is_contended && !self.is_supervised { SLOW_PING_FACTOR as u32 } else { 1 }
    }

    /// Charges the ping that `session` sends at `now`, and returns when to repeat it.
    pub fn plan_probe(
        &mut self,
        now: LocalTime,
        session: &RelaySession,
        rng: &mut SmallRng,
    ) -> Duration {
        let unanswered_duration = session.path.get_unanswered_duration(now);
        let silence = unanswered_duration.min(now - self.datagram_at);
        self.controller.record_silence(now, silence, rng);
        let interval = if !session.path.is_probing() {
            self.controller.get_plan().round_trip.p98
        } else if session.path.has_failed() && silence < self.get_ping_interval() {
            unanswered_duration
        } else if now < session.overloaded_until {
            SLOW_PROBE_INTERVAL
        } else if self.controller.try_spend(now, Expense::Request) || self.is_supervised {
            (silence / 4).min(SLOW_PROBE_INTERVAL)
        } else {
            UNFUNDED_PROBE_INTERVAL
        };
        let queueing_delay = self.estimator.get_queueing_delay();
        let interval = interval.max(queueing_delay * 2).clamp(PROBE_INTERVAL, PING_INTERVAL);
        // Pings that have collided must not meet again.
        interval.mul_f32(rng.random_range(0.9..1.1))
    }

    pub fn build_policy(&self, is_primary: bool) -> RepairPolicy {
        let plan = self.controller.get_plan();
        let keep_alive_millis = match (self.has_power_save && is_primary, plan.is_lossy) {
            (false, _) => 0,
            (true, false) => KEEP_ALIVE_MILLIS,
            (true, true) => KEEP_ALIVE_MILLIS / 2,
        };
        let has_slow_pings = self.get_ping_interval() > PING_INTERVAL;
        // The standby's NACK tells a talker with a single copy that its primary has failed.
        let nack_count =
            plan.policy.nack_count.max((!is_primary && plan.policy.has_single_copy).into());
        RepairPolicy { keep_alive_millis, has_slow_pings, nack_count, ..plan.policy }
    }

    pub fn get_quality(&self) -> LinkQuality {
        LinkQuality {
            round_trip: self.estimator.round_trips.get_quantiles(1).map(|quantiles| quantiles.p50),
            uplink_loss_percent: 100.0 * self.estimator.outbound_loss.get_ratio(),
            downlink_loss_percent: 100.0 * self.estimator.inbound_loss.get_ratio(),
            congestion: self.controller.get_plan().level,
        }
    }
}
