//! The radio check: a burst on the published route from the user to the same user.

use std::time::Duration;

use quayvox_protocol::datagram::Stamp;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::ChannelId;

use crate::{Event, Headset, RadioCheckResult};

/// The link is pinged at each step, so that a muted user gets fresh figures too.
const STEP_DURATION: Duration = Duration::from_millis(100);
const TALK_STEP_COUNT: u32 = 30;
/// Leaves time for the last frame to return.
const TOTAL_STEP_COUNT: u32 = 34;

#[derive(Default)]
pub(crate) struct RadioCheck {
    pub(super) deadline: LocalTime,
    step_count: u32,
    sent_frame_count: u32,
    returned_frame_count: u32,
    total_delay: Duration,
}

impl RadioCheck {
    pub(super) fn record_sent(&mut self, stamp: &Stamp) {
        self.sent_frame_count += u32::from(stamp.route.channel == ChannelId::RADIO_CHECK);
    }

    pub fn record_played(&mut self, stamp: &Stamp, delay: Duration) {
        if stamp.route.channel == ChannelId::RADIO_CHECK {
            self.returned_frame_count += 1;
            self.total_delay += delay;
        }
    }
}

impl Headset {
    /// Routes the microphone back to this user for 3 s, then emits `RadioCheckCompleted`.
    /// `press_talk` cuts the loopback short.
    pub fn start_radio_check(&mut self, now: LocalTime) {
        self.flush_burst();
        self.discard_audio();
        self.talk.radio_check =
            Some(RadioCheck { deadline: now + STEP_DURATION, ..RadioCheck::default() });
        if let error @ Err(_) = self.start_burst(Some(ChannelId::RADIO_CHECK), None) {
            self.warn_talker(error);
        }
    }

    pub(super) fn handle_radio_check_timeout(&mut self, now: LocalTime) {
        let Some(check) = self.talk.radio_check.as_mut().filter(|check| check.deadline <= now)
        else {
            return;
        };
        check.deadline = now + STEP_DURATION;
        check.step_count += 1;
        self.connections.announce_change(now);
        if check.step_count == TOTAL_STEP_COUNT {
            self.outputs.emit_event(Event::RadioCheckCompleted(RadioCheckResult {
                sent_frame_count: check.sent_frame_count,
                returned_frame_count: check.returned_frame_count,
                delay: check.total_delay.checked_div(check.returned_frame_count),
                link: self.connections.get_link_quality(),
            }));
            self.talk.radio_check = None;
        } else if check.step_count == TALK_STEP_COUNT
            && self.talk.get_channel() == Some(ChannelId::RADIO_CHECK)
        {
            self.flush_burst();
            self.talk.pause_deadline = Some(now + super::PAUSE_TIMEOUT);
        }
    }
}
