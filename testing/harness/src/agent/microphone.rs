//! Presses push-to-talk, and feeds the talker's tone to the engine frame by frame.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_audio::{CodecMode, FRAME_SAMPLE_COUNT};
use quayvox_headset::{Headset, TalkError, TalkMode};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::ChannelId;

use super::devices::Devices;
use crate::history::{BurstRecord, DeviceKind, HeadsetRecord, TalkEvent};
use crate::time::{DriftingClock, FRAME, FRAME_US, HarnessTime};
use crate::tone;

/// 50 s. A longer burst uses an open microphone, because the engine releases a stuck button.
const MAX_PUSH_TO_TALK_FRAME_COUNT: u32 = 2500;

struct PendingBurst {
    channel: ChannelId,
    start: HarnessTime,
    remaining_frame_count: u32,
    has_record: bool,
    /// One burst per burst: after the engine ends a burst, the rest of the burst is not sent.
    has_started_burst: bool,
    is_cancelled: bool,
    is_open_microphone: bool,
}

/// Returns the channel of the emergency that has the microphone.
fn find_emergency_channel(headset: &Headset) -> Option<ChannelId> {
    headset.get_talk_channel().filter(|channel| channel.is_emergency() && headset.is_talking())
}

impl PendingBurst {
    /// An open microphone's burst starts with the next PCM frame.
    fn start_burst(
        &self,
        now: LocalTime,
        headset: &mut Headset,
        record: &mut HeadsetRecord,
    ) -> Result<(), TalkError> {
        // The wearer relies on the last announcement, even one from before a restart.
        if let Some(site) = self.channel.get_evacuated_site() {
            headset.address_evacuation(now, site).map_err(|_| TalkError::NoSpeakRight)?;
        } else if record.get_announced_channel() != Some(self.channel) {
            headset.select_channel(self.channel)?;
            record.talk_events.push(TalkEvent::Selected { channel: self.channel });
        }
        if self.is_open_microphone {
            headset.set_talk_mode(now, TalkMode::OpenMicrophone);
        } else {
            headset.press_talk(now)?;
        }
        Ok(())
    }
}

pub(super) struct Microphone {
    frame_period_us: f64,
    /// From a frame's end until the engine gets it.
    delay: Duration,
    /// That of the current burst's encoded frames.
    codec_mode: CodecMode,
    bursts: VecDeque<PendingBurst>,
    /// The end of the latest frame.
    captured_until: HarnessTime,
    deadline: HarnessTime,
}

impl Microphone {
    pub fn new(drift_ppm: f64, delay: Duration) -> Self {
        Self {
            frame_period_us: FRAME_US as f64 / (1.0 + drift_ppm * 1e-6),
            delay,
            codec_mode: CodecMode::default(),
            bursts: VecDeque::new(),
            captured_until: HarnessTime(0),
            deadline: HarnessTime::NEVER,
        }
    }

    /// Returns when the engine gets the next frame.
    #[inline]
    pub fn get_deadline(&self) -> HarnessTime {
        if self.bursts.is_empty() { HarnessTime::NEVER } else { self.deadline + self.delay }
    }

    pub fn queue_burst(&mut self, channel: ChannelId, start: HarnessTime, frame_count: u32) {
        for burst in self.bursts.iter_mut().filter(|burst| burst.is_cancelled) {
            burst.remaining_frame_count = 1;
        }
        self.bursts.push_back(PendingBurst {
            channel,
            start,
            remaining_frame_count: frame_count.max(1),
            has_record: false,
            has_started_burst: false,
            is_cancelled: false,
            is_open_microphone: frame_count > MAX_PUSH_TO_TALK_FRAME_COUNT,
        });
        if self.bursts.len() == 1 {
            self.schedule_next_burst();
        }
    }

    /// Returns whether the wearer holds the talk button.
    pub fn has_scheduled_speech(&self) -> bool {
        self.bursts.front().is_some_and(|burst| burst.has_record && !burst.channel.is_emergency())
    }

    /// The wearer speaks for as long as an emergency has the microphone, except in scheduled bursts.
    pub fn follow_emergency(&mut self, now: HarnessTime, headset: &Headset) {
        let channel = find_emergency_channel(headset).filter(|_| !self.has_scheduled_speech());
        let Some(channel) = channel else { return };
        self.bursts.pop_front_if(|burst| burst.channel.is_emergency());
        self.bursts.push_front(PendingBurst {
            channel,
            start: now,
            remaining_frame_count: u32::MAX,
            has_record: false,
            has_started_burst: true,
            is_cancelled: false,
            is_open_microphone: false,
        });
        self.schedule_next_burst();
    }

    /// Ends the speech of an emergency whose microphone has closed, or before a scheduled burst.
    fn try_finish_emergency(&mut self, headset: &Headset) -> bool {
        let is_over = find_emergency_channel(headset).is_none()
            || self.bursts.get(1).is_some_and(|next| next.start < self.deadline);
        let is_finished =
            self.bursts.pop_front_if(|burst| burst.channel.is_emergency() && is_over).is_some();
        if is_finished {
            self.schedule_next_burst();
        }
        is_finished
    }

    /// The button stays down, so that it is the product that must stop the speech.
    pub fn cancel_bursts(&mut self) {
        self.bursts.iter_mut().for_each(|burst| burst.is_cancelled = !burst.channel.is_emergency());
    }

    pub fn capture_frame(
        &mut self,
        clock: DriftingClock,
        devices: &Devices,
        headset: &mut Headset,
        record: &mut HeadsetRecord,
    ) {
        if self.try_finish_emergency(headset) {
            return;
        }
        let burst = self.bursts.front_mut().expect("a deadline is set only for a queued burst");
        let end_time = clock.to_local(self.deadline);
        if burst.is_cancelled && !headset.is_talking() {
            return self.finish_burst(end_time, headset);
        }
        if !std::mem::replace(&mut burst.has_record, true) {
            self.codec_mode = headset.get_codec_mode();
            record.bursts.push(BurstRecord::new(burst.channel, burst.start, self.frame_period_us));
        }
        let burst_record = record.bursts.last_mut().expect("a started burst has a record");
        let frame = &tone::get_cycle(record.user, self.codec_mode)
            [tone::get_cycle_index(burst_record, burst_record.frame_count)];
        burst_record.frame_count += 1;
        burst_record.overrun_frame_count += u32::from(burst.is_cancelled);
        let next_deadline = burst_record.get_capture_time(burst_record.frame_count + 1);
        burst.remaining_frame_count -= 1;
        let is_last = burst.remaining_frame_count == 0;
        let has_button = devices.is_working(self.deadline, DeviceKind::TalkButton);
        // The wearer presses again once the button works.
        burst.has_started_burst &= has_button || headset.is_talking();
        let is_first = has_button
            && !burst.has_started_burst
            && burst.start_burst(end_time, headset, record).is_ok();
        let is_emergency = burst.channel.is_emergency();
        let has_other_burst = !is_emergency && find_emergency_channel(headset).is_some();
        if has_other_burst || !devices.is_working(self.deadline, DeviceKind::Microphone) {
            // The engine gets no samples.
        } else if headset.is_talking() && (is_emergency || !record.is_decoding) {
            headset.capture_encoded(end_time, frame.payload.as_bytes(), is_last);
        } else if headset.is_talking() && is_last {
            // Half of a frame leaves room for the codec's lookahead, so no extra frame follows.
            headset.capture(end_time - FRAME / 2, &frame.samples[..FRAME_SAMPLE_COUNT / 2]);
        } else if headset.is_talking() || is_first {
            headset.capture(end_time, &frame.samples);
        }
        burst.has_started_burst |= headset.is_talking() && !has_other_burst;
        self.captured_until = self.deadline;
        self.deadline = next_deadline;
        if is_last {
            self.finish_burst(end_time, headset);
        }
    }

    fn finish_burst(&mut self, now: LocalTime, headset: &mut Headset) {
        headset.release_talk(now);
        headset.set_talk_mode(now, TalkMode::PushToTalk);
        if self.bursts.pop_front().is_some_and(|burst| burst.channel.get_evacuated_site().is_some())
        {
            headset.hang_up(now);
        }
        self.schedule_next_burst();
        self.follow_emergency(self.captured_until, headset);
    }

    fn schedule_next_burst(&mut self) {
        self.deadline = self.bursts.front_mut().map_or(HarnessTime::NEVER, |burst| {
            burst.start = burst.start.max(self.captured_until);
            HarnessTime(burst.start.0 + self.frame_period_us as u64)
        });
    }
}
