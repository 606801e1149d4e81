//! What all client threads share: who talks, the Wi-Fi link, and the results.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Buf;
use quayvox_node::Clock;
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::population::Population;
use crate::report::Totals;

/// One Opus frame at 24 kbit/s.
pub const PAYLOAD_SIZE: usize = 60;
/// The uplink's delay includes this much of the benchmark's own polling and interrupt moderation.
const HARNESS_DELAY: Duration = Duration::from_micros(600);
const MAX_EVENT_LATENESS: Duration = Duration::from_millis(3);

/// The first copy of a frame at a real client.
pub struct Arrival {
    pub ended_at: LocalTime,
    pub delay: Duration,
    pub is_priority: bool,
}

pub struct Load {
    pub clock: Clock,
    pub population: Population,
    is_link_clean: bool,
    talking_count: AtomicUsize,
    pub(super) ready_count: AtomicUsize,
    pub(super) played_count: AtomicU64,
    pub is_finished: AtomicBool,
    /// The generator's events, and those of them that were late.
    event_counts: [AtomicU64; 2],
    pub(super) arrivals: Mutex<Vec<Arrival>>,
}

impl Load {
    pub fn new(clock: Clock, population: Population, is_link_clean: bool) -> Self {
        let (talking_count, ready_count, played_count, is_finished, event_counts, arrivals) =
            Default::default();
        Self {
            clock,
            population,
            is_link_clean,
            talking_count,
            ready_count,
            played_count,
            is_finished,
            event_counts,
            arrivals,
        }
    }

    /// The talkers among the first `count` clients talk without a pause.
    pub fn set_talking_count(&self, count: usize) {
        self.talking_count.store(count, Relaxed);
    }

    pub(super) fn is_talking(&self, index: usize) -> bool {
        index < self.talking_count.load(Relaxed)
    }

    pub(super) fn record_lateness(&self, lateness: Duration) {
        self.event_counts[0].fetch_add(1, Relaxed);
        if lateness > MAX_EVENT_LATENESS {
            self.event_counts[1].fetch_add(1, Relaxed);
        }
    }

    pub fn add_counts(&self, totals: &mut Totals) {
        let [events, late_events] = &self.event_counts;
        for (name, count) in
            [("events", events), ("late_events", late_events), ("played", &self.played_count)]
        {
            totals.add(name, count.load(Relaxed) as f64);
        }
    }

    pub fn take_arrivals(&self) -> Vec<Arrival> {
        std::mem::take(&mut self.arrivals.lock().expect("a panic aborts"))
    }

    /// Returns the delay of one datagram on the link of `peak`, or `None` if it is lost.
    pub(super) fn draw_downlink_delay(&self, rng: &mut SmallRng) -> Option<Duration> {
        if self.is_link_clean {
            return Some(Duration::ZERO);
        } else if rng.random_bool(0.05) {
            return None;
        }
        // Log-normal, with a median of 2 ms and a p99 of 8 ms; 1% are 20 to 60 ms later.
        let radius = (-2.0 * (1.0 - rng.random::<f32>()).ln()).sqrt();
        let normal = radius * (rng.random::<f32>() * std::f32::consts::TAU).cos();
        let extra = if rng.random_bool(0.01) { rng.random_range(20_000..60_000) } else { 0 };
        Some(Duration::from_micros((2000.0 * (0.596 * normal).exp()) as u64 + extra))
    }

    pub(super) fn draw_uplink_delay(&self, rng: &mut SmallRng) -> Option<Duration> {
        self.draw_downlink_delay(rng).map(|delay| delay.saturating_sub(HARNESS_DELAY))
    }
}

pub(super) fn encode_payload(talker: usize, ended_at: LocalTime) -> [u8; PAYLOAD_SIZE] {
    // Mumble alters a block of zeros.
    let mut bytes = [talker as u8 | 1; PAYLOAD_SIZE];
    bytes[..4].copy_from_slice(&(talker as u32).to_be_bytes());
    bytes[4..12].copy_from_slice(&ended_at.as_micros().to_be_bytes());
    bytes
}

/// Returns `None` unless `encode_payload` has written `bytes`.
pub(super) fn decode_payload(bytes: &[u8]) -> Option<(usize, LocalTime)> {
    let mut fields = bytes;
    let talker = fields.try_get_u32().ok()? as usize;
    let ended_at = LocalTime::from_micros(fields.try_get_u64().ok()?);
    (bytes == encode_payload(talker, ended_at)).then_some((talker, ended_at))
}
