//! Sleeps until the next of a series of ticks.
//!
//! Arming a CPU's earliest timer reprograms its interrupt, which on a virtual machine is a third of
//! a wake-up's cost. So two timers alternate, and each is armed while the other one is earlier.
//! See `journal/relay-batching.md`.

use std::io;
use std::time::Duration;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

pub(crate) struct Ticker {
    /// The first one expires at `next_tick`.
    timers: [TimerFd; 2],
    /// On the monotonic clock.
    next_tick: Duration,
}

impl Ticker {
    pub fn new() -> io::Result<Self> {
        let create_timer = || TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC);
        Ok(Self { timers: [create_timer()?, create_timer()?], next_tick: Duration::ZERO })
    }

    /// Blocks for at most `interval`, which must not be zero.
    pub fn wait_for_tick(&mut self, interval: Duration) -> io::Result<()> {
        let now = Duration::from(nix::time::ClockId::CLOCK_MONOTONIC.now()?);
        if self.next_tick <= now || self.next_tick > now + interval {
            self.arm_timer(0, now + interval)?;
        }
        self.arm_timer(1, self.next_tick + interval)?;
        self.timers.reverse();
        Ok(self.timers[1].wait()?)
    }

    fn arm_timer(&mut self, index: usize, tick: Duration) -> nix::Result<()> {
        self.next_tick = tick;
        self.timers[index]
            .set(Expiration::OneShot(tick.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn each_call_waits_for_a_new_tick_even_after_a_pause() {
        let (mut ticker, interval) = (Ticker::new().unwrap(), Duration::from_millis(2));
        for _ in 0..2 {
            let started_at = Instant::now();
            (0..4).for_each(|_| ticker.wait_for_tick(interval).unwrap());
            assert!(started_at.elapsed() >= interval * 3);
            std::thread::sleep(interval * 3);
        }
    }
}
