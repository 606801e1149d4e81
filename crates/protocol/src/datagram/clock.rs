//! Estimates the offset and skew between the two monotonic clocks of a link.
//!
//! Each [`ClockEcho`] completes the four timestamps of an NTP exchange. A two-state Kalman filter
//! weights each sample by its round trip, so a delayed datagram has almost no effect. The estimate
//! schedules playout. Expiry uses a separate bound, which holds for any delay in either direction.

use std::time::Duration;

use super::frame::{CaptureTime, FrameAge};
use crate::time::LocalTime;

/// Variance of the skew before any sample: (500 ppm)².
const INITIAL_SKEW_VARIANCE: f64 = 2.5e-7;
/// Growth of the skew variance per microsecond: (1 ppm)² per second.
const SKEW_PROCESS_NOISE: f64 = 1e-18;
/// Growth of the offset variance, in µs² per microsecond: (20 µs)² per second.
const OFFSET_PROCESS_NOISE: f64 = 4e-4;
const MAX_SKEW: f64 = 0.005;
const TIMESTAMP_NOISE_MICROS: f64 = 50.0;
/// An estimate this far outside a sample's bounds means that a clock stepped.
const STEP_THRESHOLD_MICROS: f64 = 2000.0;
const MAX_ROUND_TRIP_MICROS: i64 = 2_000_000;
/// The limit on a frame's age holds if each clock's rate is within this of the nominal rate.
pub const MAX_CLOCK_DRIFT_PPM: u64 = 1000;
/// The offset bound grows by 1 µs per this many microseconds.
const BOUND_AGING_DIVISOR: u64 = 1_000_000 / (2 * MAX_CLOCK_DRIFT_PPM);
/// A new link overestimates ages by this over the squared sample count, so that its poor estimate
/// schedules no frame past the deadline.
const INITIAL_MARGIN_MICROS: u32 = 32_000;
/// The best round trip is the minimum over this many samples, or up to twice as many.
const BEST_ROUND_TRIP_WINDOW: u32 = 32;
/// An echo candidate loses 1 µs per this many microseconds of age, which exceeds any skew.
const ECHO_AGING_DIVISOR: i64 = 200;
/// A longer link echoes its latest datagram, not its least delayed one. The minimum is lower in the
/// busier direction, which there biases the offset by several milliseconds.
const MAX_FILTERED_ROUND_TRIP_MICROS: u32 = 40_000;

/// Microseconds on the peer's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerTime(pub u64);

/// Describes an earlier datagram that travelled in the opposite direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockEcho {
    /// That datagram's `sent_at`, on the clock of this record's receiver.
    pub sent_at_micros: u64,
    /// Its arrival, on the clock of this record's sender.
    pub received_at_micros: u64,
}

impl ClockEcho {
    fn is_better_than(self, earlier: Self) -> bool {
        let age = self.received_at_micros.wrapping_sub(earlier.received_at_micros) as i64;
        self.get_transit_micros().wrapping_sub(earlier.get_transit_micros())
            <= age / ECHO_AGING_DIVISOR
    }

    fn get_transit_micros(self) -> i64 {
        self.received_at_micros.wrapping_sub(self.sent_at_micros) as i64
    }
}

/// An upper bound on the peer's clock minus the local clock. No datagram arrives before it is sent,
/// so each echo's transit time is one.
#[derive(Clone, Copy, Debug, Default)]
struct OffsetBound {
    micros: i64,
    measured_at: LocalTime,
}

impl OffsetBound {
    fn from_echo(echo: ClockEcho) -> Self {
        let measured_at = LocalTime::from_micros(echo.sent_at_micros);
        Self { micros: echo.get_transit_micros(), measured_at }
    }

    #[inline]
    fn get_micros(self, now: LocalTime) -> i64 {
        let drift = now.signed_micros_since(self.measured_at).unsigned_abs() / BOUND_AGING_DIVISOR;
        self.micros.wrapping_add(drift as i64)
    }
}

/// The state (peer clock minus local clock, skew) and its covariance, in microseconds.
#[derive(Clone, Copy, Debug)]
struct Filter {
    updated_at: LocalTime,
    /// The first sample, kept apart so that `offset` is small enough for `f64`.
    base_offset: i64,
    offset: f64,
    skew: f64,
    offset_variance: f64,
    covariance: f64,
    skew_variance: f64,
}

impl Filter {
    fn new(now: LocalTime, base_offset: i64, offset_variance: f64) -> Self {
        Self {
            updated_at: now,
            base_offset,
            offset: 0.0,
            skew: 0.0,
            offset_variance,
            covariance: 0.0,
            skew_variance: INITIAL_SKEW_VARIANCE,
        }
    }

    #[inline]
    fn predict_offset(&self, now: LocalTime) -> f64 {
        self.offset + self.skew * now.signed_micros_since(self.updated_at) as f64
    }

    fn update(&mut self, now: LocalTime, innovation: f64, sample_variance: f64) {
        let elapsed = now.signed_micros_since(self.updated_at).max(0) as f64;
        self.offset = self.predict_offset(now);
        self.updated_at = now;
        self.offset_variance +=
            elapsed * (2.0 * self.covariance + elapsed * self.skew_variance + OFFSET_PROCESS_NOISE);
        self.covariance += elapsed * self.skew_variance;
        self.skew_variance += elapsed * SKEW_PROCESS_NOISE;

        let total_variance = self.offset_variance + sample_variance;
        let offset_gain = self.offset_variance / total_variance;
        let skew_gain = self.covariance / total_variance;
        self.offset += offset_gain * innovation;
        self.skew = (self.skew + skew_gain * innovation).clamp(-MAX_SKEW, MAX_SKEW);
        self.skew_variance -= skew_gain * self.covariance;
        self.covariance *= 1.0 - offset_gain;
        self.offset_variance *= 1.0 - offset_gain;
    }
}

#[derive(Clone, Debug, Default)]
pub struct LinkClock {
    /// The link crosses the line between two sites, so its peer needs echoes of the present queue.
    pub crosses_line: bool,
    filter: Option<Filter>,
    /// Valid while `filter` is set.
    bound: OffsetBound,
    /// The least delayed datagram from the peer since the last `take_echo`.
    echo: Option<ClockEcho>,
    /// The same since the last sample. Filtering only one direction would bias the offset.
    inbound: Option<ClockEcho>,
    sample_count: u32,
    /// Minimum round trip of the current and the previous window, in microseconds.
    best_round_trips: [u32; 2],
}

impl LinkClock {
    #[inline]
    pub(super) fn record_arrival(&mut self, now: LocalTime, sent_at: PeerTime) {
        let candidate =
            ClockEcho { sent_at_micros: sent_at.0, received_at_micros: now.as_micros() };
        let is_long =
            self.crosses_line || self.get_best_round_trip_micros() > MAX_FILTERED_ROUND_TRIP_MICROS;
        for best in [&mut self.echo, &mut self.inbound] {
            if is_long || best.is_none_or(|best| candidate.is_better_than(best)) {
                *best = Some(candidate);
            }
        }
    }

    /// Returns the record to send with each ping, pong or heartbeat; `None` if no datagram has
    /// arrived since the last call.
    pub fn take_echo(&mut self) -> Option<ClockEcho> {
        self.echo.take()
    }

    /// Adds the sample that `echo` completes. `sent_at` is that of the datagram that carried it.
    pub fn handle_echo(&mut self, now: LocalTime, sent_at: PeerTime, echo: ClockEcho) {
        let carrier = ClockEcho { sent_at_micros: sent_at.0, received_at_micros: now.as_micros() };
        let inbound_transit = self.inbound.take().unwrap_or(carrier).get_transit_micros();
        let round_trip = echo.get_transit_micros().wrapping_add(inbound_transit);
        // Skew during the peer's hold time can make a very short round trip slightly negative.
        if !(-1000..=MAX_ROUND_TRIP_MICROS).contains(&round_trip) {
            return;
        }
        let round_trip = round_trip.max(0) as u32;
        self.record_round_trip(round_trip);
        self.update_bound(now, OffsetBound::from_echo(echo), round_trip);
        let sample = i64::from(round_trip / 2).wrapping_sub(inbound_transit);
        let asymmetry = f64::from(round_trip - self.get_best_round_trip_micros() / 2) / 3.0;
        let variance = asymmetry.powi(2) + TIMESTAMP_NOISE_MICROS.powi(2);
        if let Some(filter) = &mut self.filter {
            let innovation =
                sample.wrapping_sub(filter.base_offset) as f64 - filter.predict_offset(now);
            if innovation.abs() <= f64::from(round_trip / 2) + STEP_THRESHOLD_MICROS {
                return filter.update(now, innovation, variance);
            }
            self.sample_count = 0;
            self.record_round_trip(round_trip);
        }
        self.filter = Some(Filter::new(now, sample, variance));
    }

    /// Keeps the current bound only if it is tighter than `candidate`, and consistent with it.
    fn update_bound(&mut self, now: LocalTime, candidate: OffsetBound, round_trip: u32) {
        let excess = candidate.get_micros(now).wrapping_sub(self.bound.get_micros(now));
        if self.filter.is_none() || !(0..=i64::from(round_trip)).contains(&excess) {
            self.bound = candidate;
        }
    }

    fn record_round_trip(&mut self, round_trip: u32) {
        let [current, previous] = self.best_round_trips;
        self.best_round_trips = match self.sample_count {
            0 => [round_trip; 2],
            count if count.is_multiple_of(BEST_ROUND_TRIP_WINDOW) => [round_trip, current],
            _ => [current.min(round_trip), previous],
        };
        self.sample_count = self.sample_count.wrapping_add(1);
    }

    pub fn is_synchronized(&self) -> bool {
        self.filter.is_some()
    }

    fn get_best_round_trip_micros(&self) -> u32 {
        self.best_round_trips[0].min(self.best_round_trips[1])
    }

    pub fn get_best_round_trip(&self) -> Option<Duration> {
        self.filter.map(|_| Duration::from_micros(self.get_best_round_trip_micros().into()))
    }

    /// Converts a recent `time` of the peer. Returns `None` before the first sample.
    #[inline]
    pub fn convert_to_local(&self, now: LocalTime, time: PeerTime) -> Option<LocalTime> {
        let filter = self.filter.as_ref()?;
        let offset = filter.base_offset.wrapping_add(filter.predict_offset(now) as i64);
        Some(LocalTime::from_micros(time.0.wrapping_sub(offset as u64)))
    }

    /// Returns how much longer than the link's minimum a datagram took that arrived at `now`.
    pub fn estimate_excess_delay(&self, now: LocalTime, sent_at: PeerTime) -> Option<Duration> {
        Some(now - (self.convert_to_local(now, sent_at)? + self.get_best_round_trip()? / 2))
    }

    /// Returns when a frame that arrived at `now` was captured, time spent in queues and socket
    /// buffers included. Returns `None` before the first sample; the caller drops the frame.
    #[inline]
    pub fn estimate_capture_time(
        &self,
        now: LocalTime,
        sent_at: PeerTime,
        age: FrameAge,
    ) -> Option<CaptureTime> {
        let min_sent_at = sent_at.0.wrapping_sub(self.bound.get_micros(now) as u64);
        let max_transit = now.signed_micros_since(LocalTime::from_micros(min_sent_at)).max(0);
        let transit = now.signed_micros_since(self.convert_to_local(now, sent_at)?);
        let margin = INITIAL_MARGIN_MICROS / self.sample_count.saturating_pow(2).max(1);
        let transit = transit.saturating_add(margin.into()).clamp(0, max_transit);
        let error_micros = u32::try_from(max_transit - transit).unwrap_or(u32::MAX);
        Some(CaptureTime {
            estimate: now.add_signed_micros(-transit).add_signed_micros(-i64::from(age.micros)),
            error_micros: age.error_micros.saturating_add(error_micros),
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Makes one exchange for each (idle time, outbound delay, inbound delay), in milliseconds.
    /// Returns by how many microseconds each reply's earliest send time precedes the true one.
    fn measure_margins(drift_ppm: i64, exchanges: &[[u64; 3]]) -> Vec<i64> {
        let get_peer_time = |time: LocalTime| {
            let drift = time.as_micros() as i64 * drift_ppm / 1_000_000;
            PeerTime(time.add_signed_micros((1 << 40) + drift).as_micros())
        };
        let (mut clock, mut now) = (LinkClock::default(), LocalTime::MIN_START);
        let measure_margin = |exchange: &[u64; 3]| {
            let [idle_time, outbound_delay, inbound_delay] = exchange.map(Duration::from_millis);
            let sent_at = now + idle_time;
            let replied_at = sent_at + outbound_delay;
            now = replied_at + inbound_delay;
            let peer_time = get_peer_time(replied_at);
            let echo =
                ClockEcho { sent_at_micros: sent_at.as_micros(), received_at_micros: peer_time.0 };
            clock.handle_echo(now, peer_time, echo);
            let capture = clock.estimate_capture_time(now, peer_time, FrameAge::default());
            replied_at.signed_micros_since(capture.unwrap().get_earliest())
        };
        exchanges.iter().map(measure_margin).collect()
    }

    #[test]
    fn earliest_capture_time_holds_for_any_queueing() {
        for seed in 0..200 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut exchanges = Vec::new();
            for _ in 0..10 {
                let exchange = [5000, 500, 500]
                    .map(|limit| if rng.random() { rng.random_range(0..limit) } else { 0 });
                exchanges.extend(vec![exchange; rng.random_range(1..100)]);
            }
            let margins = measure_margins(rng.random_range(-2000..2000), &exchanges);
            let min_margin = margins.into_iter().min().unwrap();
            assert!(min_margin >= -1, "seed {seed} understates an age by {} us", -min_margin);
        }
    }

    #[test]
    fn a_new_link_does_not_underestimate_an_age() {
        let (mut clock, sent_at) = (LinkClock::default(), LocalTime::MIN_START);
        let (micros, now) = (sent_at.as_micros(), sent_at + Duration::from_millis(8));
        let echo = ClockEcho { sent_at_micros: micros, received_at_micros: micros };
        clock.handle_echo(now, PeerTime(micros), echo);
        let capture = clock.estimate_capture_time(now, PeerTime(micros), FrameAge::default());
        assert!(capture.unwrap().estimate <= sent_at);
    }

    #[test]
    fn a_short_queue_in_either_direction_keeps_the_bound_tight() {
        for congested_exchange in [[100, 400, 1], [100, 1, 400]] {
            let margins =
                measure_margins(100, &[[[500, 1, 1]; 20], [congested_exchange; 20]].concat());
            assert!(margins.iter().all(|margin| (0..22_000).contains(margin)), "{margins:?}");
        }
    }
}
