//! The budget for requests: a token bucket that answers refill. Requests that collide go
//! unanswered, so a collapsing cell throttles each of its headsets, with or without a delay sample.

use quayvox_protocol::time::LocalTime;

/// Tokens per second, with nothing received.
const MIN_RATE: f32 = 1.0;
/// The budget lasts while more than one request in this many is answered.
const ANSWER_TOKENS: f32 = 1.3;
/// The share of the capacity that each datagram with no queueing delay refills.
const TIMELY_DATAGRAM_SHARE: f32 = 0.02;
/// NACKs leave this many tokens to pings.
const PING_RESERVE: f32 = 3.0;

/// An uplink datagram beyond speech and regular pings.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Request {
    Ping,
    /// A NACK, or the answer to one.
    Repair,
}

#[derive(Default)]
pub(super) struct Budget {
    /// The tokens that are missing from a full bucket.
    spent_count: f32,
    refilled_at: LocalTime,
    is_exhausted: bool,
}

impl Budget {
    pub fn try_spend(&mut self, now: LocalTime, request: Request, capacity: f32) -> bool {
        let elapsed = now - self.refilled_at;
        self.refilled_at += elapsed;
        self.refill(MIN_RATE * elapsed.as_secs_f32());
        let limit = capacity + if request == Request::Ping { PING_RESERVE } else { 0.0 };
        let is_covered = self.spent_count + 1.0 <= limit;
        self.spent_count += f32::from(u8::from(is_covered));
        self.is_exhausted = !is_covered;
        is_covered
    }

    pub fn record_answer(&mut self) {
        self.refill(ANSWER_TOKENS);
    }

    pub fn record_timely_datagram(&mut self, capacity: f32) {
        self.refill(capacity * TIMELY_DATAGRAM_SHARE);
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    pub fn refill(&mut self, token_count: f32) {
        self.spent_count = (self.spent_count - token_count).max(0.0);
        self.is_exhausted &= self.spent_count > 0.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LocalTime = LocalTime::MIN_START;

    fn count_covered(budget: &mut Budget, request: Request) -> usize {
        (0..100).take_while(|_| budget.try_spend(NOW, request, 4.0)).count()
    }

    #[test]
    fn unanswered_repairs_stop_and_leave_a_reserve_for_pings() {
        let mut budget = Budget::default();
        let counts =
            [Request::Repair, Request::Ping].map(|request| count_covered(&mut budget, request));
        assert_eq!(counts, [4, 3]);
        assert!(budget.is_exhausted());
    }

    #[test]
    fn answered_requests_never_exhaust_the_budget() {
        let mut budget = Budget::default();
        for _ in 0..100 {
            assert!(budget.try_spend(NOW, Request::Repair, 4.0));
            budget.record_answer();
        }
    }
}
