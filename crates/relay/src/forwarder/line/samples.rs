//! Turns what a peer reports about this relay's datagrams into samples of the outbound direction.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::datagram::{ClockEcho, MAX_CLOCK_DRIFT_PPM, PeerTime};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::Feedback;
use quayvox_routing::SiteId;

const FEEDBACK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_UNREPORTED_COUNT: usize = 2048;
/// The datagrams that are missing after a longer pause in the reports were lost to an outage.
const MAX_REPORT_INTERVAL: Duration = Duration::from_millis(350);
/// Reordering explains fewer missing datagrams, or a shorter pause in the reports.
const MIN_OUTAGE_COUNT: u32 = 16;
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(in crate::forwarder) struct Sample {
    pub sent_at: LocalTime,
    /// The one-way delay above the path's minimum.
    pub excess_delay: Duration,
    /// `None` for a headset, which reports no loss.
    pub counts: Option<DeliveryCounts>,
    /// The time of the previous report, if three quarters of the datagrams since then were lost.
    pub outage_start: Option<LocalTime>,
}

/// The datagrams since the previous sample. A reordered one is received in a later sample.
#[derive(Clone, Copy, Default)]
pub(in crate::forwarder) struct DeliveryCounts {
    pub sent: u32,
    pub received: u32,
}

impl DeliveryCounts {
    pub fn add_counts(&mut self, other: Self) {
        self.sent = self.sent.saturating_add(other.sent);
        self.received = self.received.saturating_add(other.received);
    }
}

/// The least transit time of one path. It includes the clock offset, and so ages at the drift's rate.
#[derive(Default)]
pub(in crate::forwarder) struct BaseTransit(Option<(u32, LocalTime)>);

impl BaseTransit {
    /// A minimum from before `valid_from` is discarded.
    fn compute_excess(
        &mut self,
        sent_at: LocalTime,
        received_at_micros: u32,
        valid_from: LocalTime,
    ) -> Duration {
        let transit = received_at_micros.wrapping_sub(sent_at.as_micros() as u32);
        let excess = self.0.filter(|(_, time)| *time >= valid_from).map_or(0, |(minimum, time)| {
            let drift = (sent_at - time).as_millis() as u64 * MAX_CLOCK_DRIFT_PPM / 900;
            i64::from(transit.wrapping_sub(minimum) as i32) - drift as i64
        });
        if excess <= 0 {
            self.0 = Some((transit, sent_at));
        }
        Duration::from_micros(excess.max(0) as u64)
    }

    /// A path with no minimum yet takes `echo` as delayed by `excess`. A dormant session may start
    /// behind a queue, which only its earlier round trips show.
    pub fn seed_minimum(&mut self, echo: ClockEcho, excess: Duration) {
        let transit = echo.received_at_micros.wrapping_sub(echo.sent_at_micros) as u32;
        let minimum = transit.wrapping_sub(excess.as_micros() as u32);
        self.0.get_or_insert((minimum, LocalTime::from_micros(echo.sent_at_micros)));
    }

    pub fn convert_echo(&mut self, echo: ClockEcho, valid_from: LocalTime) -> Sample {
        let sent_at = LocalTime::from_micros(echo.sent_at_micros);
        let excess_delay = self.compute_excess(sent_at, echo.received_at_micros as u32, valid_from);
        Sample { sent_at, excess_delay, counts: None, outage_start: None }
    }
}

/// Both directions of one trunk's feedback.
#[derive(Default)]
pub(in crate::forwarder) struct FeedbackExchange {
    inbound: Feedback,
    is_inbound_unreported: bool,
    feedback_sent_at: LocalTime,
    /// The send times of the datagrams that the peer has not reported.
    unreported: VecDeque<LocalTime>,
    /// The unreported datagrams that precede those.
    overflow_count: u32,
    received_count: u16,
    reported_at: LocalTime,
    base_transit: BaseTransit,
    /// Replaces `base_transit` during a detour through this third site. Any other path crosses the
    /// direct line, whose queue a new minimum would hide.
    detour: Option<(SiteId, BaseTransit)>,
}

impl FeedbackExchange {
    pub fn record_arrival(&mut self, now: LocalTime, sent_at: PeerTime) {
        self.is_inbound_unreported = true;
        self.inbound = Feedback {
            sent_at_micros: sent_at.0 as u32,
            received_at_micros: now.as_micros() as u32,
            received_count: self.inbound.received_count.wrapping_add(1),
        };
    }

    pub fn has_unreported_arrival(&self) -> bool {
        self.is_inbound_unreported
    }

    /// Unless `is_requested`, returns at most one record in each `FEEDBACK_INTERVAL`.
    pub fn take_feedback(&mut self, now: LocalTime, is_requested: bool) -> Option<Feedback> {
        let is_due = is_requested || now - self.feedback_sent_at >= FEEDBACK_INTERVAL;
        (is_due && self.is_inbound_unreported).then(|| {
            (self.is_inbound_unreported, self.feedback_sent_at) = (false, now);
            self.inbound
        })
    }

    pub fn record_departure(&mut self, now: LocalTime) {
        if self.unreported.len() == MAX_UNREPORTED_COUNT {
            self.unreported.pop_front();
            self.overflow_count = self.overflow_count.saturating_add(1);
        }
        self.unreported.push_back(now);
    }

    pub fn set_detour_site(&mut self, site: Option<SiteId>) {
        if self.detour.as_ref().map(|(site, _)| *site) != site {
            self.detour = site.map(|site| (site, BaseTransit::default()));
        }
    }

    pub fn convert_feedback(
        &mut self,
        now: LocalTime,
        feedback: Feedback,
        valid_from: LocalTime,
    ) -> Sample {
        let age_micros = (now.as_micros() as u32).wrapping_sub(feedback.sent_at_micros);
        let sent_at = now.add_signed_micros(-i64::from(age_micros));
        let reported_count = self.unreported.partition_point(|time| *time <= sent_at);
        self.unreported.drain(..reported_count);
        let previous_count = std::mem::replace(&mut self.received_count, feedback.received_count);
        let mut counts = DeliveryCounts {
            sent: std::mem::take(&mut self.overflow_count).saturating_add(reported_count as u32),
            received: feedback.received_count.wrapping_sub(previous_count).into(),
        };
        let previous_at = std::mem::replace(&mut self.reported_at, now);
        let is_mostly_lost = counts.sent >= MIN_OUTAGE_COUNT.max(counts.received * 4);
        let outage_start =
            (is_mostly_lost && now - previous_at >= MIN_OUTAGE_DURATION).then_some(previous_at);
        if now - previous_at > MAX_REPORT_INTERVAL {
            counts = DeliveryCounts::default();
        }
        let base_transit =
            self.detour.as_mut().map_or(&mut self.base_transit, |(_, transit)| transit);
        let excess_delay =
            base_transit.compute_excess(sent_at, feedback.received_at_micros, valid_from);
        Sample { sent_at, excess_delay, counts: Some(counts), outage_start }
    }
}
