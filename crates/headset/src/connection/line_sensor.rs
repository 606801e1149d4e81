//! Defers a handshake with another site while the line to it has a queue. When a site loses its
//! relays, all of its headsets dial at once, and on a slow line none would finish.
//!
//! Many headsets find the same empty queue. Each therefore confirms it with one probe of a handshake's
//! size, and only those that fit the line proceed. See `journal/line-capacity.md`.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::datagram::LineProbe;
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, SiteId};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::cell_sensor::CELL_TOKEN_BIT;
use super::relay_search::SEARCH_TOKEN_BIT;

/// How often the line's own round trip is measured, once it is known and before.
const BASELINE_INTERVALS: [Duration; 2] = [Duration::from_secs(120), Duration::from_millis(700)];
/// Each unanswered measurement doubles the second interval, this often.
const MAX_BASELINE_DOUBLING_COUNT: u32 = 8;
/// The first round starts in this range of time after the site's last datagram.
const FIRST_ROUND_DELAY: Range<Duration> = Duration::from_millis(300)..Duration::from_millis(400);
/// Safety-critical crews, which do not probe, lead by at least this.
const MIN_FIRST_ROUND_DELAY: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const PROBES_PER_ROUND: u32 = 4;
/// A round trip this far above the line's own shows a queue.
const MAX_EXCESS_DELAY: Duration = Duration::from_millis(20);
/// The longest wait after the first round that fails. It doubles in the next two.
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
/// After this many rounds, the line's own round trip has probably changed.
const MAX_ROUND_COUNT: u32 = 6;
/// A result is valid this long, and a search that nothing continues ends after the second value.
const RESULT_LIFETIME: Duration = Duration::from_millis(150);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LineSensor {
    /// The two latest round trips of a line that this site did not depend on.
    baselines: [Option<Duration>; 2],
    /// The site at the far end of that line.
    baseline_site: Option<SiteId>,
    /// The relay of the latest `check_line`.
    probed_address: Option<SocketAddr>,
    next_baseline_at: LocalTime,
    unanswered_count: u32,
    /// The start of the current or next round.
    round_at: Option<LocalTime>,
    round_count: u32,
    sent_count: u32,
    clear_at: LocalTime,
    has_late_reply: bool,
    /// The previous round found no queue, and this one starts with a padded probe.
    is_load_test: bool,
    pending_destination: Option<SocketAddr>,
}

impl LineSensor {
    /// Call it while the headset has its own site's relays. `find_relay` gets a wrapping index,
    /// which advances with each unanswered measurement.
    pub fn measure_baseline(
        &mut self,
        now: LocalTime,
        find_relay: impl FnOnce(usize) -> Option<SocketAddr>,
    ) {
        self.round_at = None;
        if now >= self.next_baseline_at {
            let [known, unknown] = BASELINE_INTERVALS;
            let unknown = unknown * (1 << self.unanswered_count.min(MAX_BASELINE_DOUBLING_COUNT));
            self.next_baseline_at = now + if self.baselines[1].is_some() { known } else { unknown };
            (self.pending_destination, self.unanswered_count) = (
                find_relay(self.unanswered_count as usize),
                self.unanswered_count.saturating_add(1),
            );
        }
    }

    pub fn is_searching(&self) -> bool {
        self.round_at.is_some()
    }

    fn get_max_round_trip(&self) -> Option<Duration> {
        Some(self.baselines.into_iter().flatten().min()? + MAX_EXCESS_DELAY)
    }

    /// Returns whether a handshake with `relay` may start, and otherwise continues to probe it.
    pub fn check_line(
        &mut self,
        now: LocalTime,
        relay: &Node,
        link_silence: Duration,
        rng: &mut SmallRng,
    ) -> bool {
        // The round trip of one line does not show a queue on another.
        let max_round_trip =
            self.get_max_round_trip().filter(|_| self.baseline_site == Some(relay.site));
        let Some(max_round_trip) = max_round_trip else { return true };
        // Rounds that a dead relay left unanswered must not delay the next relay.
        let is_new_relay = self.probed_address.replace(relay.address) != Some(relay.address);
        if is_new_relay && self.sent_count > 0 && !self.has_late_reply && !self.is_load_test {
            self.sent_count = 0;
        }
        self.round_at.take_if(|time| now - *time > SEARCH_TIMEOUT);
        let mut round_at = *self.round_at.get_or_insert_with(|| {
            (self.round_count, self.sent_count, self.has_late_reply) = (0, 0, false);
            self.is_load_test = false;
            now + rng
                .random_range(FIRST_ROUND_DELAY)
                .saturating_sub(link_silence)
                .max(MIN_FIRST_ROUND_DELAY)
        });
        let is_clear = now - std::mem::take(&mut self.clear_at) < RESULT_LIFETIME;
        // A late reply before a timely one may be jitter, or a queue that has just drained.
        if is_clear && self.is_load_test && !self.has_late_reply
            || self.round_count >= MAX_ROUND_COUNT
        {
            self.round_at = None;
            return true;
        } else if is_clear {
            self.round_count += u32::from(self.is_load_test);
            (self.is_load_test, self.sent_count, self.has_late_reply, round_at) =
                (true, 0, false, now);
        }
        if self.sent_count < PROBES_PER_ROUND {
            if now >= round_at + PROBE_INTERVAL * self.sent_count {
                self.round_at = Some(now - PROBE_INTERVAL * self.sent_count);
                (self.pending_destination, self.sent_count) =
                    (Some(relay.address), self.sent_count + 1);
                self.unanswered_count = 0;
            }
        } else if now
            >= round_at + PROBE_INTERVAL * PROBES_PER_ROUND + max_round_trip + RESULT_LIFETIME
        {
            // With no reply at all, the cause is more likely loss or a stopped relay than a queue.
            let backoff = if std::mem::take(&mut self.has_late_reply) {
                FIRST_BACKOFF * (1 << self.round_count.min(2))
            } else {
                PROBE_INTERVAL
            };
            self.round_at = Some(now + rng.random_range(backoff / 4..backoff));
            (self.round_count, self.sent_count, self.is_load_test) =
                (self.round_count + 1, 0, false);
        }
        false
    }

    pub fn handle_reply(&mut self, now: LocalTime, site: SiteId, reply: LineProbe) {
        let round_trip =
            Duration::from_micros((now.as_micros() as u32).wrapping_sub(reply.token).into());
        if let Some(round_at) = self.round_at {
            if Some(round_trip) > self.get_max_round_trip() {
                self.has_late_reply = true;
            } else if now - round_trip + Duration::from_millis(1) >= round_at {
                self.clear_at = now;
            }
        } else if round_trip < SEARCH_TIMEOUT && std::mem::take(&mut self.unanswered_count) > 0 {
            let is_same_line = self.baseline_site.replace(site) == Some(site);
            self.baselines = [Some(round_trip), self.baselines[0].filter(|_| is_same_line)];
        }
    }

    /// Returns when to call `check_line` again.
    pub fn poll_timeout(&self, now: LocalTime) -> Option<LocalTime> {
        Some(self.round_at? + PROBE_INTERVAL * self.sent_count).filter(|time| *time > now)
    }

    pub fn write_probe(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        let destination = self.pending_destination.take()?;
        let probe = LineProbe {
            is_reply: false,
            token: now.as_micros() as u32 & !(CELL_TOKEN_BIT | SEARCH_TOKEN_BIT),
        };
        let is_padded = self.is_searching() && self.is_load_test && self.sent_count == 1;
        Some(Transmit { destination, length: probe.write_datagram(buffer, is_padded) })
    }
}
