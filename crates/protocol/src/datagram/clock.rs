//! Estimates the offset and skew between the two monotonic clocks of a link.
//!
//! Each [`ClockEcho`] completes the four timestamps of an NTP exchange. A two-state Kalman filter
//! weights each sample by its round trip, so a delayed datagram has almost no effect.

use std::time::Duration;

use super::frame::{CaptureTime, FrameAge};
use crate::time::LocalTime;

/// Variance of the skew before any sample: (200 ppm)².
const INITIAL_SKEW_VARIANCE: f64 = 4e-8;
/// Growth of the skew variance per microsecond: (1 ppm)² per second.
const SKEW_PROCESS_NOISE: f64 = 1e-18;
/// Growth of the offset variance, in µs² per microsecond: (20 µs)² per second.
const OFFSET_PROCESS_NOISE: f64 = 4e-4;
const MAX_SKEW: f64 = 0.005;
const TIMESTAMP_NOISE_MICROS: f64 = 50.0;
/// An estimate this far outside a sample's bounds means that a clock stepped.
const STEP_THRESHOLD_MICROS: f64 = 2000.0;
const MAX_ROUND_TRIP_MICROS: i64 = 2_000_000;
/// The part of the worst-case error that is left to the listener's margin.
const ERROR_TOLERANCE_MICROS: u32 = 4000;
/// The best round trip is the minimum over this many samples, or up to twice as many.
const BEST_ROUND_TRIP_WINDOW: u32 = 32;
/// An echo candidate loses 1 µs per this many microseconds of age, which exceeds any skew.
const ECHO_AGING_DIVISOR: i64 = 200;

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
    /// Holds for any asymmetry of the samples, which the variance does not.
    worst_error: f64,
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
            worst_error: 3.0 * offset_variance.sqrt(),
        }
    }

    #[inline]
    fn predict_offset(&self, now: LocalTime) -> f64 {
        self.offset + self.skew * now.signed_micros_since(self.updated_at) as f64
    }

    fn update(&mut self, now: LocalTime, innovation: f64, sample_variance: f64, round_trip: u32) {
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
        let correction = offset_gain * innovation;
        self.offset += correction;
        let sample_error = (innovation - correction).abs() + f64::from(round_trip / 2);
        self.worst_error = (self.worst_error + correction.abs()).min(sample_error);
        self.skew = (self.skew + skew_gain * innovation).clamp(-MAX_SKEW, MAX_SKEW);
        self.skew_variance -= skew_gain * self.covariance;
        self.covariance *= 1.0 - offset_gain;
        self.offset_variance *= 1.0 - offset_gain;
    }
}

#[derive(Clone, Debug, Default)]
pub struct LinkClock {
    filter: Option<Filter>,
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
        for best in [&mut self.echo, &mut self.inbound] {
            if best.is_none_or(|best| candidate.is_better_than(best)) {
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
        let sample = i64::from(round_trip / 2).wrapping_sub(inbound_transit);
        let asymmetry = f64::from(round_trip - self.get_best_round_trip_micros() / 2) / 3.0;
        let variance = asymmetry.powi(2) + TIMESTAMP_NOISE_MICROS.powi(2);
        if let Some(filter) = &mut self.filter {
            let innovation =
                sample.wrapping_sub(filter.base_offset) as f64 - filter.predict_offset(now);
            if innovation.abs() <= f64::from(round_trip / 2) + STEP_THRESHOLD_MICROS {
                return filter.update(now, innovation, variance, round_trip);
            }
            self.sample_count = 0;
            self.record_round_trip(round_trip);
        }
        self.filter = Some(Filter::new(now, sample, variance));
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

    pub fn get_sample_count(&self) -> u32 {
        self.sample_count
    }

    /// Returns the bound on the offset's error: half of the best recent round trip, or three
    /// standard deviations while the filter converges, or more after biased samples.
    #[inline]
    pub fn get_error_micros(&self) -> u32 {
        let deviation = self.filter.as_ref().map_or(0.0, |filter| filter.offset_variance.sqrt());
        let asymmetry = self.get_best_round_trip_micros() / 2;
        let worst_error = self.filter.as_ref().map_or(0, |filter| filter.worst_error.ceil() as u32);
        asymmetry
            .max((3.0 * deviation) as u32)
            .max(worst_error.saturating_sub(ERROR_TOLERANCE_MICROS))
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

    /// Returns when a frame that arrived at `now` was captured, time spent in queues and socket
    /// buffers included. Returns `None` before the first sample; the caller drops the frame.
    #[inline]
    pub fn estimate_capture_time(
        &self,
        now: LocalTime,
        sent_at: PeerTime,
        age: FrameAge,
    ) -> Option<CaptureTime> {
        let transit = now.signed_micros_since(self.convert_to_local(now, sent_at)?).max(0);
        Some(CaptureTime {
            estimate: now.add_signed_micros(-transit).add_signed_micros(-i64::from(age.micros)),
            error_micros: age.error_micros.saturating_add(self.get_error_micros()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_covers_the_offset_while_a_one_way_queue_drains() {
        let (mut clock, mut now) = (LinkClock::default(), LocalTime::MIN_START);
        // Both ends have the same clock, so any estimated offset is an error.
        for queue_ms in [[400; 20], [300; 20], [210; 20], [120; 20]].concat() {
            now += Duration::from_millis(500);
            let sent_at = now - Duration::from_millis(queue_ms);
            let micros = sent_at.as_micros();
            let echo = ClockEcho { sent_at_micros: micros, received_at_micros: micros };
            clock.handle_echo(now, PeerTime(micros), echo);
            let error = clock.convert_to_local(now, PeerTime(micros)).unwrap() - sent_at;
            let bound = clock.get_error_micros() + ERROR_TOLERANCE_MICROS;
            assert!(error.as_micros() <= bound.into(), "{error:?} exceeds {bound} us");
        }
    }
}
