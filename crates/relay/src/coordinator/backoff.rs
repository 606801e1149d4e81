//! Paces connection attempts to one node.

use std::ops::RangeInclusive;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, compute_rendezvous_score};

pub(super) const MIN_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Backoff {
    last_attempt_at: LocalTime,
    delay: Duration,
    /// The share of `delay` that is omitted, up to a third.
    jitter: f32,
}

impl Backoff {
    /// Allows the next attempt as soon as the minimum delay has passed.
    pub fn shorten_delay(&mut self) {
        self.delay = self.delay.min(MIN_DELAY);
    }

    pub fn get_next_attempt_time(&self) -> LocalTime {
        self.last_attempt_at + self.delay.mul_f32(1.0 - self.jitter)
    }

    /// Returns whether to make an attempt to reach `node` now. The delay doubles within `delays`.
    pub fn try_attempt(
        &mut self,
        now: LocalTime,
        node: NodeId,
        delays: RangeInclusive<Duration>,
    ) -> bool {
        let is_due = now >= self.get_next_attempt_time();
        if is_due {
            self.delay = (self.delay * 2).clamp(*delays.start(), *delays.end());
            self.jitter = (compute_rendezvous_score(now.as_micros(), node) % 1000) as f32 / 3000.0;
            self.last_attempt_at = now;
        }
        is_due
    }
}

#[test]
fn attempts_that_start_together_spread_and_slow_down() {
    let max_delay = Duration::from_secs(12);
    let end_times = (0..20).map(|node| {
        let (mut backoff, mut now) = (Backoff::default(), LocalTime::MIN_START);
        for _ in 0..8 {
            assert!(backoff.try_attempt(now, NodeId(node), MIN_DELAY..=max_delay));
            assert!(!backoff.try_attempt(now, NodeId(node), MIN_DELAY..=max_delay));
            now = backoff.get_next_attempt_time();
        }
        assert!((max_delay * 2 / 3..=max_delay).contains(&(now - backoff.last_attempt_at)));
        now
    });
    assert_eq!(std::collections::BTreeSet::from_iter(end_times).len(), 20);
}
