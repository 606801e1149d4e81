//! One local network interface. All paths that use it share its estimates and its budget.

use std::time::Duration;

use quayvox_protocol::datagram::estimator::{DatagramCounts, LinkEstimator};
use quayvox_protocol::datagram::{FRAME_DURATION, Opened, Pong, Record, RepairPolicy};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::path::{PING_INTERVAL, PROBE_INTERVAL, Path};
use super::session::{RelaySession, SUSPICION_TIMEOUT};
use crate::repair::{CongestionLevel, LineUse, Observation, RepairController};
use crate::reported_loss::ReportedLoss;
use crate::{LinkQuality, RepairConfig};

/// For an overloaded relay, after an outage, and on a lossy link once the budget has run out.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// After this long with no datagram, the cause may be a collapse that no delay sample has shown.
const COLLAPSE_SILENCE: Duration = Duration::from_secs(2);
/// Once pings have brought no datagram for this long, the primary's pings
/// stop backing off at the second value.
const OUTAGE_SILENCE: Duration = Duration::from_millis(500);
const OUTAGE_PING_INTERVAL: Duration = Duration::from_millis(160);
/// Random loss seldom takes this many datagrams between two pings that are close together.
const MIN_COLLIDED_COUNT: u32 = 3;
/// Below the 100 ms of idle time after which a Linux radio dozes.
const KEEP_ALIVE_MILLIS: u8 = 84;

pub(crate) struct LocalLink {
    pub estimator: LinkEstimator,
    /// All uplink and downlink loss, for reports. `estimator` has only what repair can reduce.
    total_losses: [ReportedLoss; 2],
    pub controller: RepairController,
    /// The radio dozes when it is idle.
    pub has_power_save: bool,
    /// Pings carry supervision records, so they come before the budget.
    pub is_supervised: bool,
    /// The latest uplink frame that a relay has not forwarded.
    pub shed_sequence: Option<u32>,
    /// The latest pong reported that the uplink alone lost much of what it sent.
    pub has_collided: bool,
    pub datagram_at: LocalTime,
    /// The first ping after `datagram_at`, or else an earlier time.
    pinged_at: LocalTime,
    /// `is_congested` at `datagram_at`, before a silence raised the level.
    pub(super) was_congested: bool,
    pub(super) was_contended: bool,
    /// Of the latest pong or attachment at this site. It needs no synchronized clock.
    pub latest_round_trip: Duration,
}

impl LocalLink {
    pub fn new(config: RepairConfig, seed: u64) -> Self {
        Self {
            estimator: LinkEstimator::default(),
            total_losses: Default::default(),
            controller: RepairController::new(config, seed),
            has_power_save: false,
            is_supervised: false,
            shed_sequence: None,
            has_collided: false,
            datagram_at: LocalTime::default(),
            pinged_at: LocalTime::default(),
            was_congested: false,
            was_contended: false,
            latest_round_trip: Duration::ZERO,
        }
    }

    /// Returns the interval between the regular pings of one path.
    pub fn get_ping_interval(&self) -> Duration {
        let is_contended = self.controller.get_plan().policy.has_slow_pings;
        PING_INTERVAL * if is_contended && !self.is_supervised { 2 } else { 1 }
    }

    /// Returns how early a regular ping may leave to share a datagram.
    pub(super) fn get_max_ping_advance(&self) -> Duration {
        if self.is_supervised { FRAME_DURATION } else { PING_INTERVAL / 3 }
    }

    /// Returns how long after its previous ping a path may ping with no charge to the budget.
    pub(super) fn get_free_ping_interval(&self, path: &Path) -> Duration {
        let plan = self.controller.get_plan();
        if plan.has_measured_loss && !plan.is_fast && plan.level == CongestionLevel::Clear
            || self.controller.line != LineUse::Unused && plan.level < CongestionLevel::Congested
        {
            SLOW_PROBE_INTERVAL
        } else if self.is_supervised || !path.is_probing() {
            PING_INTERVAL / 3
        } else {
            self.get_ping_interval()
        }
    }

    pub fn record_observation(&mut self, now: LocalTime, observation: Observation) {
        self.controller.record_observation(now, observation, &self.estimator);
    }

    /// Adds a datagram that took `delay` longer than the link's minimum to the estimates.
    pub(super) fn record_arrival(&mut self, now: LocalTime, delay: Duration, opened: &Opened<'_>) {
        if opened.records.clone().any(|record| matches!(record, Ok(Record::Frame(_)))) {
            self.controller.delay_step.frame_received_at = now;
        }
        if delay <= FRAME_DURATION && self.is_in_outage(now) {
            self.controller.record_outage_end(now);
        }
        self.estimator.record_order(now, delay, !opened.is_newest);
        self.estimator.record_excess_delay(now, delay);
        // A late datagram that another has overtaken was in no queue.
        if opened.is_newest || delay <= FRAME_DURATION {
            self.record_observation(now, Observation::Delay);
        }
    }

    /// Adds the datagram counts of `session`'s newest `pong` to the estimates.
    pub(super) fn record_loss(&mut self, now: LocalTime, session: &mut RelaySession, pong: &Pong) {
        let RelaySession { path, link, overloaded_until, .. } = session;
        let uplink = path.uplink_loss.record_totals(pong.received_count, pong.expected_count);
        let downlink = (path.downlink_loss)
            .record_totals(link.get_received_count() as u32, link.get_expected_count() as u32);
        // A pong confirms only losses from before the previous pong.
        let outages = &mut self.controller.outages;
        let timely_count =
            std::mem::replace(&mut path.timely_count_at_pong, outages.get_timely_count());
        if path.is_live(now) {
            outages.record_earlier_losses(uplink.lost.saturating_add(downlink.lost), timely_count);
        }
        let counts = [(&path.uplink_loss, uplink), (&path.downlink_loss, downlink)].map(
            |(counter, counts)| DatagramCounts { lost: counter.get_unconfirmed_count(), ..counts },
        );
        if path.is_synchronized() && !path.has_failed() {
            self.record_observation(now, Observation::Counts(counts));
            self.has_collided = counts[1].lost == 0
                && counts[0].lost >= MIN_COLLIDED_COUNT.max(counts[0].expected / 3);
            // An outage's pings, and what an overloaded relay drops, are lost on the uplink alone too.
            if path.get_unanswered_duration(now) < SUSPICION_TIMEOUT
                && *overloaded_until <= path.pong_at
            {
                self.controller.record_collision_counts(now, counts, &self.estimator);
            }
        }
        // Datagrams lost at attachment, or to a relay's fault or overload, are not link loss.
        if !path.is_synchronized() && !path.is_live(now)
            || path.has_failed()
            || *overloaded_until > path.pong_at
        {
            path.uplink_loss.discard_unconfirmed();
            path.downlink_loss.discard_unconfirmed();
            return;
        }
        self.total_losses[0].record_counts(now, uplink);
        self.total_losses[1].record_counts(now, downlink);
        // The plan must not answer a queue's drops or a long outage with more datagrams.
        let is_unrepairable = !path.is_live(now)
            || self.estimator.has_recent_queue(now)
            || self.controller.is_disturbed(now);
        let was_unrepairable = std::mem::replace(&mut path.is_loss_unrepairable, is_unrepairable);
        if is_unrepairable {
            return;
        }
        let [uplink, downlink] = [uplink, downlink].map(|counts| {
            if was_unrepairable { DatagramCounts { lost: 0, ..counts } } else { counts }
        });
        self.estimator.outbound_loss.record_counts(uplink);
        self.estimator.inbound_loss.record_counts(downlink);
        if uplink.lost > 0 && !self.controller.get_plan().is_lossy {
            self.record_observation(now, Observation::Collision);
        }
    }

    /// Returns whether to answer the NACK that has just arrived. If it was queued, on a link that
    /// loses nothing otherwise, the cell is full and a repair would collide too.
    pub fn allows_uplink_repair(&self) -> bool {
        self.controller.get_plan().is_lossy || !self.estimator.is_latest_delayed()
    }

    /// Returns whether the link showed congestion when it was last heard.
    pub(super) fn is_congested(&self) -> bool {
        self.controller.get_plan().level >= CongestionLevel::Congested
            || self.get_reply_delay() > SLOW_PROBE_INTERVAL
    }

    /// Returns whether the link fell silent with no sign of congestion, which a collapse does not.
    fn is_in_outage(&self, now: LocalTime) -> bool {
        // A supervised link alarms after 1 s, so it must notice the end of a shorter outage sooner.
        let min_silence = OUTAGE_SILENCE / (1 + u32::from(self.is_supervised));
        self.pinged_at > self.datagram_at
            && now - self.pinged_at > min_silence
            && !self.was_congested
    }

    /// The first pings after an outage may collide, so their rate outlasts it.
    pub(super) fn needs_outage_pings(&self, now: LocalTime) -> bool {
        self.is_in_outage(now) || self.controller.is_returning(now)
    }

    /// Returns whether requests have gone unanswered for so long that a talker must send less.
    pub fn is_unresponsive(&self, now: LocalTime) -> bool {
        now - self.datagram_at > COLLAPSE_SILENCE
            && self.controller.is_exhausted()
            && !(self.is_in_outage(now)
                && self.controller.get_plan().level == CongestionLevel::Clear)
    }

    /// Returns how long a request now waits for its reply.
    fn get_reply_delay(&self) -> Duration {
        self.latest_round_trip.max(self.estimator.get_latest_excess_delay())
    }

    /// Returns when to repeat the ping that `session` sends at `now`.
    pub(super) fn plan_probe(
        &mut self,
        now: LocalTime,
        session: &RelaySession,
        is_primary: bool,
        is_reported_failed: bool,
        rng: &mut SmallRng,
    ) -> Duration {
        if self.pinged_at <= self.datagram_at {
            self.pinged_at = now;
        }
        if now + PROBE_INTERVAL / 2 < session.path.verified_until {
            return PROBE_INTERVAL / 2;
        }
        let unanswered_duration = session.path.get_unanswered_duration(now);
        let silence = unanswered_duration.min(now - self.datagram_at);
        if session.path.is_synchronized()
            && session.path.is_probing()
            && !session.path.has_failed()
            && !is_reported_failed
        {
            let is_link_silent = silence == unanswered_duration;
            self.record_observation(now, Observation::PingLost { is_link_silent });
        }
        // Only a link that loses datagrams anyway, or a supervised one, needs quick retries.
        let is_eager = self.is_supervised || self.controller.get_plan().is_lossy;
        let min_interval = if is_eager { PROBE_INTERVAL } else { PROBE_INTERVAL * 2 };
        let min_interval = match (self.controller.is_returning(now), is_primary) {
            (false, _) => min_interval,
            (true, true) => SLOW_PROBE_INTERVAL,
            (true, false) => SLOW_PROBE_INTERVAL * 4,
        };
        let interval = if !session.path.is_probing() {
            self.controller.get_plan().round_trip.p98
        } else if session.path.has_failed() && silence < self.get_ping_interval() {
            return self.get_ping_interval();
        } else if now < session.overloaded_until {
            SLOW_PROBE_INTERVAL
        } else {
            silence / if is_eager { 3 } else { 1 }
        };
        let max_interval = if is_primary && self.needs_outage_pings(now) {
            OUTAGE_PING_INTERVAL
        } else {
            self.get_ping_interval()
        };
        let interval = interval.max(self.get_reply_delay() * 3).clamp(min_interval, max_interval);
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
        let mut policy = RepairPolicy { keep_alive_millis, has_slow_pings, ..plan.policy };
        let replaces_primary = !is_primary && policy.has_single_copy;
        policy.nack_count = policy.nack_count.max((replaces_primary || self.is_supervised).into());
        if replaces_primary {
            // After the primary's crash, this repair and the listener's must both fit.
            let delay = plan.round_trip.p90.max(plan.transits.max_transit / 4);
            policy.nack_delay_micros = delay.as_micros() as u32;
        }
        policy
    }

    pub fn get_quality(&self) -> LinkQuality {
        LinkQuality {
            round_trip: self.estimator.get_round_trip().map(|quantiles| quantiles.p50),
            uplink_loss_percent: 100.0 * self.total_losses[0].get_ratio(),
            downlink_loss_percent: 100.0 * self.total_losses[1].get_ratio(),
            congestion: self.controller.get_plan().level,
        }
    }
}
