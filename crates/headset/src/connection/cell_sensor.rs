//! Measures the cell while a headset with no session is in its handshake backoff. A relay that
//! stalled and then restarted looks like a collapsed cell, and no session can show the difference.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::datagram::{FRAME_DURATION, LineProbe};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::path::PING_INTERVAL;

/// Set in this sensor's tokens, and clear in those of the `LineSensor`.
pub(super) const CELL_TOKEN_BIT: u32 = 1;
/// This many replies, each within `FRAME_DURATION`, show that the cell is clear.
const REQUIRED_REPLY_COUNT: u32 = 8;
/// A lost or late reply cancels this many, so that a link with 5% loss still passes.
const MISS_PENALTY: u32 = 2;
/// Probing starts after this long with no datagram, because any added load prolongs a collapse.
pub(super) const MIN_PROBE_SILENCE: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);
/// Replaces `PROBE_INTERVAL` while `timely_reply_count` is positive.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct CellSensor {
    /// The latest call of `schedule_probe`.
    polled_at: LocalTime,
    next_probe_at: LocalTime,
    sent_at: LocalTime,
    is_awaiting_reply: bool,
    timely_reply_count: u32,
    /// Advances after a series that ends with no timely reply.
    relay_index: usize,
    pending_destination: Option<SocketAddr>,
}

impl CellSensor {
    /// Queues a probe, if one is due, to the relay that `find_relay` returns for a wrapping index.
    pub fn schedule_probe(
        &mut self,
        now: LocalTime,
        rng: &mut SmallRng,
        find_relay: impl FnOnce(usize) -> Option<SocketAddr>,
    ) {
        // The headsets of a cell enter their backoff together, so the first probe waits too.
        if now - std::mem::replace(&mut self.polled_at, now) > PING_INTERVAL {
            self.next_probe_at = now + rng.random_range(PROBE_INTERVAL);
        }
        if now < self.next_probe_at {
            return;
        }
        if now - self.sent_at >= PING_INTERVAL {
            self.timely_reply_count = 0;
            self.relay_index += usize::from(self.is_awaiting_reply);
        } else if self.is_awaiting_reply {
            self.timely_reply_count = self.timely_reply_count.saturating_sub(MISS_PENALTY);
        }
        let interval = match self.timely_reply_count {
            0 => rng.random_range(PROBE_INTERVAL),
            _ => CONFIRMATION_INTERVAL,
        };
        (self.sent_at, self.next_probe_at) = (now, now + interval);
        (self.is_awaiting_reply, self.pending_destination) = (true, find_relay(self.relay_index));
    }

    fn get_token(&self) -> u32 {
        self.sent_at.as_micros() as u32 | CELL_TOKEN_BIT
    }

    pub fn take_probe(&mut self) -> Option<(SocketAddr, LineProbe)> {
        let destination = self.pending_destination.take()?;
        Some((destination, LineProbe { is_reply: false, token: self.get_token() }))
    }

    pub fn handle_reply(&mut self, now: LocalTime, reply: LineProbe) {
        if reply.token == self.get_token()
            && now - self.sent_at <= FRAME_DURATION
            && std::mem::take(&mut self.is_awaiting_reply)
        {
            self.timely_reply_count += 1;
            self.next_probe_at = now + CONFIRMATION_INTERVAL;
        }
    }

    pub fn is_clear(&self, now: LocalTime) -> bool {
        self.timely_reply_count >= REQUIRED_REPLY_COUNT && now - self.sent_at < PING_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers each probe twice after its round trip in ms, and returns the sensor and the end time.
    fn run_probes(round_trips_ms: &[u64]) -> (CellSensor, LocalTime) {
        let (mut sensor, mut now) = (CellSensor::default(), LocalTime::MIN_START);
        let mut rng = <SmallRng as rand::SeedableRng>::seed_from_u64(1);
        for round_trip_ms in round_trips_ms {
            let probe = loop {
                now += Duration::from_millis(10);
                sensor
                    .schedule_probe(now, &mut rng, |_| Some(SocketAddr::from(([127, 0, 0, 1], 1))));
                if let Some((_, probe)) = sensor.take_probe() {
                    break probe;
                }
            };
            now += Duration::from_millis(*round_trip_ms);
            (0..2).for_each(|_| sensor.handle_reply(now, probe));
        }
        (sensor, now)
    }

    #[test]
    fn a_late_reply_cancels_two_timely_ones() {
        for (round_trips_ms, expected) in [
            (&[4; 7][..], false),
            (&[4; 8], true),
            (&[4, 4, 4, 4, 30, 4, 4, 4, 4, 4], false),
            (&[4, 4, 4, 4, 30, 4, 4, 4, 4, 4, 4], true),
        ] {
            let (sensor, now) = run_probes(round_trips_ms);
            assert_eq!(sensor.is_clear(now), expected, "{round_trips_ms:?}");
            assert!(!sensor.is_clear(now + PING_INTERVAL));
        }
    }
}
