//! Floor control for one listener, who hears one emergency at a time. The listener's relays and its
//! headset apply the same rule. See `journal/mass-emergencies.md`.

use std::time::Duration;

use quayvox_routing::{ChannelId, UserId};

use super::Stamp;
use crate::time::LocalTime;

/// The floor is free this long after its latest frame, by when that frame has been played.
const FLOOR_TIMEOUT: Duration = Duration::from_millis(200);
/// A pause between sentences does not lose the floor.
const SPEECH_HOLD_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct EmergencyFloor {
    /// The sender whose emergency the listener has answered.
    pub answered_sender: Option<UserId>,
    channel: Option<ChannelId>,
    expires_at: LocalTime,
    speech_until: LocalTime,
    /// Until when a dispatcher counts as speaking on `channel`.
    reply_until: LocalTime,
}

impl EmergencyFloor {
    /// Returns the channel that has the floor, or had it last.
    pub fn get_channel(&self) -> Option<ChannelId> {
        self.channel
    }

    /// Returns whether `listener` gets this frame of an alert channel. A channel keeps the floor
    /// until one of a higher rank speaks. In descending order: the answered emergency, the
    /// listener's own, a dispatcher's reply, speech, and an open microphone without speech.
    pub fn admit_frame(&mut self, now: LocalTime, stamp: &Stamp, listener: UserId) -> bool {
        let channel = stamp.route.channel;
        let is_reply = channel.get_alert_sender() != Some(stamp.route.talker);
        let is_speech = stamp.level.may_be_speech();
        let compute_rank = |channel: ChannelId, is_reply: bool, is_speech: bool| {
            let sender = channel.get_alert_sender();
            (sender == self.answered_sender, sender == Some(listener), is_reply, is_speech)
        };
        let held_rank = (self.channel)
            .map(|held| compute_rank(held, now < self.reply_until, now < self.speech_until));
        if Some(compute_rank(channel, is_reply, is_speech)) > held_rank {
            self.expires_at = now;
        }
        if !self.admit_if_free(now, channel) {
            return false;
        }
        self.expires_at = now + FLOOR_TIMEOUT;
        if is_reply {
            self.reply_until = self.expires_at;
        }
        if is_speech {
            self.speech_until = now + SPEECH_HOLD_TIME;
        }
        true
    }

    /// Like `admit_frame`, for a frame that must neither displace another channel nor exclude one.
    pub fn admit_if_free(&mut self, now: LocalTime, channel: ChannelId) -> bool {
        if self.channel != Some(channel) && self.expires_at <= now {
            let answered_sender = self.answered_sender;
            *self = Self { answered_sender, channel: Some(channel), ..Self::default() };
        }
        self.channel == Some(channel)
    }
}

#[cfg(test)]
mod tests {
    use quayvox_routing::Route;

    use super::*;
    use crate::datagram::{SpeechLevel, StreamId};

    const LISTENER: u32 = 9;

    /// Returns whether the frame of `talker` on the channel of `sender` is admitted.
    fn offer_frame(
        floor: &mut EmergencyFloor,
        time_ms: u64,
        [sender, talker]: [u32; 2],
        is_speech: bool,
    ) -> bool {
        let channel = ChannelId::from_alert_sender(UserId(sender));
        let stamp = Stamp {
            route: Route { talker: UserId(talker), channel, ..Route::default() },
            level: SpeechLevel::new(-20.0, is_speech),
            stream: StreamId(0),
            sequence: 0,
            capture_micros: 0,
            next_due_micros: 0,
            site: None,
            burst_index: 0,
            is_last: false,
        };
        let now = LocalTime::MIN_START + Duration::from_millis(time_ms);
        floor.admit_frame(now, &stamp, UserId(LISTENER))
    }

    #[test]
    fn a_speaking_sender_keeps_the_floor_until_the_burst_ends() {
        let mut floor = EmergencyFloor::default();
        for time_ms in (0..5000).step_by(20) {
            assert!(offer_frame(&mut floor, time_ms, [1, 1], time_ms % 1500 < 100));
            assert!(!offer_frame(&mut floor, time_ms, [2, 2], true));
        }
        assert!(!offer_frame(&mut floor, 5160, [2, 2], true));
        assert!(offer_frame(&mut floor, 5180, [2, 2], true));
    }

    #[test]
    fn each_rank_displaces_the_lower_ones() {
        let ascending = [
            ([1, 1], false),
            ([2, 2], true),
            ([3, 8], false),
            ([LISTENER, 8], false),
            ([4, 4], false),
        ];
        let mut floor = EmergencyFloor { answered_sender: Some(UserId(4)), ..Default::default() };
        for (index, (users, is_speech)) in ascending.into_iter().enumerate() {
            assert!(offer_frame(&mut floor, 0, users, is_speech));
            for (users, is_speech) in &ascending[..index] {
                assert!(!offer_frame(&mut floor, 0, *users, *is_speech));
            }
        }
    }

    #[test]
    fn a_sender_and_a_dispatcher_share_the_floor() {
        let mut floor = EmergencyFloor::default();
        assert!([1, 8, 1].into_iter().all(|talker| offer_frame(&mut floor, 0, [1, talker], true)));
    }
}
