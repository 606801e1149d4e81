//! The playout delay that a stream needs, from the transit times of its recent packets.
//!
//! A transit time is a packet's arrival time less the media time of its first sample, in seconds.
//! It includes the offset between the two clocks, so the target follows their drift.

use std::collections::VecDeque;

const BUCKET_SECONDS: f64 = 0.5;
const WINDOW_SECONDS: f64 = 8.0;
/// Covers the steady error of drift correction, and jitter that the window has not shown yet.
const MARGIN_SECONDS: f64 = 0.004;
/// A greater change of the transit time is a step of the sender's timestamps, or an outage.
const MAX_JITTER_SECONDS: f64 = 0.2;

struct Bucket {
    start_time: f64,
    min_transit: f64,
    max_transit: f64,
}

#[derive(Default)]
pub(super) struct DelayEstimator {
    buckets: VecDeque<Bucket>,
    target: f64,
}

impl DelayEstimator {
    pub fn record_transit(&mut self, arrival_time: f64, transit: f64) {
        self.buckets.retain(|bucket| {
            arrival_time - bucket.start_time < WINDOW_SECONDS
                && transit - bucket.min_transit < MAX_JITTER_SECONDS
                && bucket.max_transit - transit < MAX_JITTER_SECONDS
        });
        match self.buckets.back_mut() {
            Some(bucket) if arrival_time - bucket.start_time < BUCKET_SECONDS => {
                bucket.min_transit = bucket.min_transit.min(transit);
                bucket.max_transit = bucket.max_transit.max(transit);
            }
            _ => self.buckets.push_back(Bucket {
                start_time: arrival_time,
                min_transit: transit,
                max_transit: transit,
            }),
        }
        // One spike does not raise the delay for the whole window.
        let [first, second] = self.buckets.iter().fold([f64::MIN; 2], |[first, second], bucket| {
            [first.max(bucket.max_transit), second.max(first.min(bucket.max_transit))]
        });
        self.target = MARGIN_SECONDS + if self.buckets.len() > 2 { second } else { first };
    }

    /// Returns the local time less the media time at which a sample should be read.
    pub fn get_target(&self) -> f64 {
        self.target
    }
}
