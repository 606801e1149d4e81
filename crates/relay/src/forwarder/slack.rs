//! Tells the shell whether it may batch its input for longer. See `journal/relay-batching.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// Spans the pauses of a conversation, so that its next first frame is not delayed either.
const URGENT_DURATION: Duration = Duration::from_secs(2);
const MAX_REPAIR_SHARE: f32 = 0.1;
const AVERAGED_FRAME_COUNT: f32 = 4096.0;

/// The time that a frame has to spare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Slack {
    /// Any wait may make it late.
    None,
    /// A wait shortens the time for its repair, or for a busy cell's queue.
    #[default]
    ForRepair,
    Ample,
}

#[derive(Default)]
pub(super) struct SlackMonitor {
    urgent_until: LocalTime,
    /// The share of recent frames with `Slack::Ample`.
    ample_share: f32,
}

impl SlackMonitor {
    #[inline]
    pub fn record_frame(&mut self, now: LocalTime, slack: Slack) {
        self.ample_share +=
            (f32::from(slack == Slack::Ample) - self.ample_share) / AVERAGED_FRAME_COUNT;
        if slack == Slack::None {
            self.urgent_until = now + URGENT_DURATION;
        }
    }

    pub fn has_slack(&self, now: LocalTime) -> bool {
        now >= self.urgent_until && self.ample_share > 1.0 - MAX_REPAIR_SHARE
    }
}

#[test]
fn one_urgent_frame_or_a_tenth_that_need_repair_end_the_slack() {
    let (mut monitor, now) = (SlackMonitor::default(), LocalTime::MIN_START);
    for (repair_period, expects_slack) in [(8, false), (12, true)] {
        for index in 0..50_000 {
            let slack = if index % repair_period == 0 { Slack::ForRepair } else { Slack::Ample };
            monitor.record_frame(now, slack);
        }
        assert_eq!(monitor.has_slack(now), expects_slack);
    }
    monitor.record_frame(now, Slack::None);
    assert!(!monitor.has_slack(now) && monitor.has_slack(now + URGENT_DURATION));
}
