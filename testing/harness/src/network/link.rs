//! Loss, delay, reordering and duplication on one direction of one link.

use std::ops::AddAssign;

use rand::RngExt;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::random::{LogNormal, SeededRng, create_rng};
use crate::scenario::LinkConfig;
use crate::time::HarnessTime;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub datagram_count: u64,
    /// UDP payload bytes.
    pub byte_count: u64,
}

impl AddAssign for Traffic {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.datagram_count += other.datagram_count;
        self.byte_count += other.byte_count;
    }
}

/// A [`LinkConfig`] with its delay distribution precomputed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkProfile {
    pub config: LinkConfig,
    delay_ms: LogNormal,
}

impl LinkProfile {
    pub fn new(config: LinkConfig) -> Self {
        Self { config, delay_ms: LogNormal::new(config.delay_median_ms, config.delay_p99_ms) }
    }
}

/// The arrival times of one packet: none if it is lost, and two if it is duplicated.
#[derive(Clone, Debug, Default)]
pub struct Arrivals([Option<HarnessTime>; 2]);

impl Arrivals {
    pub fn remove_duplicate(&mut self) {
        self.0[1] = None;
    }

    /// Clones `packet` only if it arrives more than once.
    pub fn pair_with_copies<T: Clone>(self, packet: T) -> impl Iterator<Item = (HarnessTime, T)> {
        self.clone().zip(std::iter::repeat_n(packet, self.count()))
    }
}

impl From<HarnessTime> for Arrivals {
    fn from(time: HarnessTime) -> Self {
        Self([Some(time), None])
    }
}

impl Iterator for Arrivals {
    type Item = HarnessTime;

    #[inline]
    fn next(&mut self) -> Option<HarnessTime> {
        self.0[0].take().or_else(|| self.0[1].take())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Uplink,
    Downlink,
}

/// The state of the two-state Markov process of a bursty link.
#[derive(Clone, Copy, Debug)]
struct OutageState {
    /// The (`loss_percent`, `loss_burst_ms`) with which `until` was drawn.
    parameters: (f64, f64),
    is_down: bool,
    until: HarnessTime,
}

/// One direction of one link.
#[derive(Clone, Debug)]
pub struct Link {
    rng: SeededRng,
    outage: Option<OutageState>,
}

impl Link {
    pub fn new(rng: SeededRng) -> Self {
        Self { rng, outage: None }
    }

    /// Draws the arrival times of a packet that is sent at `now`.
    pub fn transmit_packet(&mut self, now: HarnessTime, profile: &LinkProfile) -> Arrivals {
        if self.draw_loss(now, &profile.config) {
            return Arrivals::default();
        }
        let original = self.draw_arrival(now, profile);
        let is_duplicated = self.draw_bernoulli(profile.config.duplicate_percent);
        Arrivals([Some(original), is_duplicated.then(|| self.draw_arrival(now, profile))])
    }

    fn draw_bernoulli(&mut self, percent: f64) -> bool {
        percent > 0.0 && self.rng.random::<f64>() * 100.0 < percent
    }

    fn draw_arrival(&mut self, now: HarnessTime, profile: &LinkProfile) -> HarnessTime {
        let mut delay_ms = profile.delay_ms.draw_sample(&mut self.rng);
        if self.draw_bernoulli(profile.config.late_percent) {
            let [minimum, maximum] = profile.config.late_extra_ms;
            delay_ms += self.rng.random_range(minimum..=maximum);
        }
        HarnessTime(now.0.saturating_add((delay_ms * 1e3) as u64))
    }

    pub(super) fn draw_loss(&mut self, now: HarnessTime, config: &LinkConfig) -> bool {
        let parameters @ (loss_percent, burst_ms) = (config.loss_percent, config.loss_burst_ms);
        if burst_ms == 0.0 || loss_percent == 0.0 || loss_percent == 100.0 {
            self.outage = None;
            return self.draw_bernoulli(loss_percent);
        }
        let mut state = match self.outage {
            Some(state) if state.parameters == parameters => state,
            // The loop below inverts `is_down`, which gives the stationary distribution.
            _ => {
                OutageState { parameters, is_down: !self.draw_bernoulli(loss_percent), until: now }
            }
        };
        while state.until <= now {
            state.is_down = !state.is_down;
            let ratio = if state.is_down { 1.0 } else { (100.0 - loss_percent) / loss_percent };
            let length_us = burst_ms * 1e3 * ratio * self.rng.sample::<f64, _>(Exp1);
            state.until.0 = state.until.0.saturating_add(length_us.ceil() as u64);
        }
        self.outage = Some(state);
        state.is_down
    }
}

/// Both directions of one headset's link, for tests that need no access point.
#[derive(Clone, Debug)]
pub struct WifiLink {
    pub uplink: Link,
    pub downlink: Link,
}

impl WifiLink {
    pub fn new(seed: u64, user_index: usize) -> Self {
        let create_link = |purpose| Link::new(create_rng(seed, purpose, user_index as u64));
        Self { uplink: create_link("uplink"), downlink: create_link("downlink") }
    }
}
