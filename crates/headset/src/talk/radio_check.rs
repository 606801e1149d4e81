//! The radio check: a burst on the published route from the user to the same user.

use std::time::Duration;

use quayvox_protocol::datagram::Stamp;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::ChannelId;

use crate::{LinkQuality, RadioCheckResult};

/// The link is pinged at each step, so that a muted user gets fresh figures too.
const STEP_DURATION: Duration = Duration::from_millis(100);
const TALK_STEP_COUNT: u32 = 30;
/// Leaves time for the last frame to return.
const TOTAL_STEP_COUNT: u32 = 34;

#[derive(Default)]
pub(super) struct RadioCheck {
    pub deadline: LocalTime,
    step_count: u32,
    sent_frame_count: u32,
    returned_frame_count: u32,
    total_delay: Duration,
}

impl RadioCheck {
    pub fn new(now: LocalTime) -> Self {
        Self { deadline: now + STEP_DURATION, ..Self::default() }
    }

    pub fn record_sent(&mut self, stamp: &Stamp) {
        self.sent_frame_count += u32::from(stamp.route.channel == ChannelId::RADIO_CHECK);
    }

    pub fn record_played(&mut self, stamp: &Stamp, delay: Duration) {
        if stamp.route.channel == ChannelId::RADIO_CHECK {
            self.returned_frame_count += 1;
            self.total_delay += delay;
        }
    }

    /// Returns whether the burst must end.
    pub fn advance_step(&mut self, now: LocalTime) -> bool {
        self.deadline = now + STEP_DURATION;
        self.step_count += 1;
        self.step_count == TALK_STEP_COUNT
    }

    /// Returns `None` before the last step.
    pub fn build_result(&self, link: LinkQuality) -> Option<RadioCheckResult> {
        (self.step_count == TOTAL_STEP_COUNT).then(|| RadioCheckResult {
            sent_frame_count: self.sent_frame_count,
            returned_frame_count: self.returned_frame_count,
            delay: self.total_delay.checked_div(self.returned_frame_count),
            link,
        })
    }
}
