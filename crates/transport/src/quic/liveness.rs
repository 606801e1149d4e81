//! Frees connections whose peer has disappeared. State machines detect failures much sooner.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

const CHECK_INTERVAL: Duration = Duration::from_secs(15);
const TIMER_GRANULARITY_MICROS: u64 = 250_000;

pub(super) enum Verdict {
    Alive,
    /// No frame arrived in one interval: send a ping.
    Idle,
    /// No frame arrived in the interval after the ping.
    Dead,
}

pub(super) struct Liveness {
    pub deadline: LocalTime,
    frame_count: u64,
    is_ping_outstanding: bool,
}

impl Liveness {
    pub fn new(now: LocalTime) -> Self {
        // The random phase spreads the pings of headsets that connected at the same time.
        let deadline = align_deadline(now + CHECK_INTERVAL.mul_f32(rand::random_range(0.5..1.5)));
        Self { deadline, frame_count: 0, is_ping_outstanding: false }
    }

    /// Call at `deadline`, with the number of authenticated frames received so far.
    pub fn check_progress(&mut self, now: LocalTime, frame_count: u64) -> Verdict {
        self.deadline = align_deadline(now + CHECK_INTERVAL);
        let is_idle = std::mem::replace(&mut self.frame_count, frame_count) == frame_count;
        match (is_idle, std::mem::replace(&mut self.is_ping_outstanding, is_idle)) {
            (false, _) => Verdict::Alive,
            (true, false) => Verdict::Idle,
            (true, true) => Verdict::Dead,
        }
    }
}

/// Lets one wake-up check many connections.
fn align_deadline(deadline: LocalTime) -> LocalTime {
    LocalTime::from_micros(deadline.as_micros().next_multiple_of(TIMER_GRANULARITY_MICROS))
}
