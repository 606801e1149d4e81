//! When a handshake may start. An attachment costs about 40 datagrams, some of them large, so a
//! cell whose headsets all connect at once stays collapsed. See `journal/connection-storm.md`.

use std::time::Duration;

use quayvox_protocol::access::SESSION_TIMEOUT;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::CONNECT_TIMEOUT;
use quayvox_routing::NodeId;
use rand::RngExt;
use rand::rngs::SmallRng;

/// The backoff grows in steps of `CONNECT_TIMEOUT`, up to this many.
const MAX_BACKOFF_STEP_COUNT: u32 = 6;
/// A path that takes longer to synchronize shares its cell with other starting headsets.
const SYNCHRONIZATION_TIME: Duration = Duration::from_millis(400);
/// The second handshake then waits this many times the excess.
const SECOND_HANDSHAKE_FACTOR: f32 = 10.0;
/// The longest interval between two handshakes with another site, whose line all of this site's
/// headsets share: for a supervised headset with no relay, for any other with none, and for a standby.
const FALLBACK_INTERVALS: [Duration; 3] =
    [Duration::from_millis(450), Duration::from_secs(4), Duration::from_secs(10)];
/// A starting headset tries this many relays of other sites outside its backoff, because a timeout
/// does not tell a collapsed cell from a failed site.
const INITIAL_FALLBACK_COUNT: u32 = 2;

/// The state of the headset's sessions and link.
#[derive(Clone, Copy)]
pub(super) struct Service {
    /// The primary works, so a further session is not urgent.
    pub is_served: bool,
    /// See `Pong::defers_standby`.
    pub is_standby_deferred: bool,
    pub has_live_session: bool,
    pub is_supervised: bool,
    pub is_line_full: bool,
    pub is_contended: bool,
    pub is_collapsed: bool,
    /// Probes have just found no queue, which overrides earlier signs of congestion.
    pub is_cell_clear: bool,
    /// The time since the latest datagram from any relay.
    pub link_silence: Duration,
    /// The link showed congestion when it was last heard.
    pub is_congested: bool,
    /// The longest time for which a silent session has not answered.
    pub silence: Option<Duration>,
    pub last_pong_at: Option<LocalTime>,
}

#[derive(Default)]
pub(super) struct HandshakePacer {
    /// Since the headset last had all of its sessions.
    timeout_count: u32,
    /// Set once the first session is synchronized.
    second_handshake_at: Option<LocalTime>,
    /// When an attempt last made progress or ended, and a factor that was drawn then.
    progressed_at: LocalTime,
    jitter: f32,
    /// The start of the latest handshake with another site.
    fallback_started_at: LocalTime,
    fallback_count: u32,
    fallback_relay: Option<NodeId>,
}

impl HandshakePacer {
    pub fn record_progress(&mut self, now: LocalTime, rng: &mut SmallRng) {
        (self.progressed_at, self.jitter) = (now, rng.random_range(0.2..1.0));
    }

    pub fn record_timeout(&mut self) {
        self.timeout_count = self.timeout_count.saturating_add(1).min(MAX_BACKOFF_STEP_COUNT);
    }

    pub fn reset_backoff(&mut self) {
        (self.timeout_count, self.fallback_started_at) = (0, LocalTime::default());
        self.fallback_count = 0;
    }

    /// Records that a session which attached at `attached_at` is synchronized.
    pub fn record_synchronized(&mut self, now: LocalTime, attached_at: LocalTime) {
        self.second_handshake_at.get_or_insert_with(|| {
            let excess = (now - attached_at).saturating_sub(SYNCHRONIZATION_TIME);
            let delay = excess.mul_f32(SECOND_HANDSHAKE_FACTOR).min(2 * CONNECT_TIMEOUT);
            now + delay.mul_f32(self.jitter)
        });
    }

    /// A starting headset connects to one relay at a time.
    pub fn allows_second_session(&self, now: LocalTime) -> bool {
        self.second_handshake_at.is_some_and(|time| time <= now)
    }

    /// Returns whether a headset with no session that answers must try one relay at a time.
    pub fn needs_single_attempts(&self, now: LocalTime, service: Service) -> bool {
        let is_outage_long = (service.last_pong_at)
            .map_or(self.timeout_count > 0, |time| now - time > 2 * CONNECT_TIMEOUT);
        is_outage_long || service.is_congested || !self.compute_backoff(service).is_zero()
    }

    pub fn is_handshake_due(&self, now: LocalTime, service: Service) -> bool {
        if service.is_cell_clear && !service.is_served {
            return true;
        }
        let backoff = self.compute_backoff(service);
        // A queue explains a silence of a second or two.
        let queue_time =
            CONNECT_TIMEOUT.mul_f32(0.2 + self.jitter / 2.0) * service.is_congested.into();
        now - self.progressed_at >= backoff
            && service.silence.is_none_or(|silence| {
                silence >= backoff && (service.is_served || service.link_silence >= queue_time)
            })
    }

    /// Returns whether a handshake with another site may start.
    pub fn is_fallback_due(&self, now: LocalTime, service: Service) -> bool {
        let [supervised, ordinary, standby] = FALLBACK_INTERVALS;
        let interval = match (service.has_live_session, service.is_supervised) {
            (true, false) if service.is_line_full => return false,
            (true, _) => standby,
            (false, true) => supervised,
            // The `LineSensor` admits this one only on a line with no queue.
            (false, false) if self.fallback_count == 1 && !service.is_line_full => Duration::ZERO,
            (false, false) => ordinary,
        };
        let interval = interval.mul_f32(self.jitter.midpoint(1.0));
        // On a full line, a short silence is more likely loss than a failed relay.
        now - self.fallback_started_at >= interval
            && (service.has_live_session
                || !service.is_line_full
                || service.link_silence >= interval / 2)
    }

    pub fn has_initial_fallback(&self) -> bool {
        self.second_handshake_at.is_none() && self.fallback_count < INITIAL_FALLBACK_COUNT
    }

    /// Ends the interval after the latest handshake with another site, if its relay `is_dead`.
    pub fn refund_fallback(&mut self, is_dead: impl FnOnce(NodeId) -> bool) {
        if self.fallback_relay.take_if(|relay| is_dead(*relay)).is_some() {
            self.fallback_started_at = LocalTime::default();
            self.fallback_count = self.fallback_count.saturating_sub(1);
        }
    }

    pub fn record_fallback(&mut self, now: LocalTime, relay: NodeId) {
        self.fallback_relay = Some(relay);
        (self.fallback_started_at, self.fallback_count) =
            (now, self.fallback_count.saturating_add(1));
    }

    /// A headset that has lost its service backs off only in a collapsed cell, because speech must
    /// otherwise resume within a second.
    fn compute_backoff(&self, service: Service) -> Duration {
        let step_count = if self.second_handshake_at.is_none() {
            self.timeout_count + 2 * u32::from(service.silence.is_some() || service.is_congested)
        } else if service.is_served && service.is_standby_deferred {
            // The other relay may work all the same, behind a failed trunk.
            return SESSION_TIMEOUT.mul_f32(1.0 + 2.0 * self.jitter);
        } else if service.is_served && (service.is_contended || service.is_congested) {
            self.timeout_count + 2
        } else if service.is_collapsed {
            self.timeout_count + 4
        } else {
            0
        };
        (CONNECT_TIMEOUT * step_count.min(MAX_BACKOFF_STEP_COUNT)).mul_f32(self.jitter)
    }
}
