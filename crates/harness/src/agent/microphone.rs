//! Presses push-to-talk, and feeds the talker's tone to the engine frame by frame.

use std::collections::VecDeque;

use quayvox_audio::FRAME_SAMPLE_COUNT;
use quayvox_headset::Headset;
use quayvox_routing::ChannelId;

use crate::history::{HeadsetRecord, SpurtRecord};
use crate::time::{DriftingClock, FRAME, FRAME_US, HarnessTime};
use crate::tone;

struct PendingSpurt {
    channel: ChannelId,
    start: HarnessTime,
    remaining_frame_count: u32,
    has_started: bool,
    /// One press per spurt: after the engine ends a burst, the rest of the spurt is not sent.
    has_pressed: bool,
    is_cancelled: bool,
}

pub(super) struct Microphone {
    frame_period_us: f64,
    spurts: VecDeque<PendingSpurt>,
    /// The end of the latest frame.
    captured_until: HarnessTime,
    deadline: HarnessTime,
}

impl Microphone {
    pub fn new(drift_ppm: f64) -> Self {
        Self {
            frame_period_us: FRAME_US as f64 / (1.0 + drift_ppm * 1e-6),
            spurts: VecDeque::new(),
            captured_until: HarnessTime(0),
            deadline: HarnessTime::NEVER,
        }
    }

    /// Returns the end of the next frame.
    #[inline]
    pub fn get_deadline(&self) -> HarnessTime {
        self.deadline
    }

    pub fn queue_spurt(&mut self, channel: ChannelId, start: HarnessTime, frame_count: u32) {
        for spurt in self.spurts.iter_mut().filter(|spurt| spurt.is_cancelled) {
            spurt.remaining_frame_count = 1;
        }
        self.spurts.push_back(PendingSpurt {
            channel,
            start,
            remaining_frame_count: frame_count.max(1),
            has_started: false,
            has_pressed: false,
            is_cancelled: false,
        });
        if self.spurts.len() == 1 {
            self.schedule_next_spurt();
        }
    }

    /// The button stays down, so that it is the product that must stop the speech.
    pub fn cancel_spurts(&mut self) {
        self.spurts.iter_mut().for_each(|spurt| spurt.is_cancelled = true);
    }

    pub fn capture_frame(
        &mut self,
        clock: DriftingClock,
        headset: &mut Headset,
        record: &mut HeadsetRecord,
    ) {
        let spurt = self.spurts.front_mut().expect("a deadline is set only for a queued spurt");
        if spurt.is_cancelled && !headset.is_talking() {
            return self.finish_spurt();
        }
        if !std::mem::replace(&mut spurt.has_started, true) {
            record.spurts.push(SpurtRecord::new(spurt.channel, spurt.start, self.frame_period_us));
        }
        let spurt_record = record.spurts.last_mut().expect("a started spurt has a record");
        let frame = &tone::get_cycle(record.user)
            [tone::get_cycle_index(spurt_record, spurt_record.frame_count)];
        spurt_record.frame_count += 1;
        spurt_record.overrun_frame_count += u32::from(spurt.is_cancelled);
        spurt.remaining_frame_count -= 1;
        let is_last = spurt.remaining_frame_count == 0;
        let end_time = clock.to_local(self.deadline);
        if !spurt.has_pressed {
            spurt.has_pressed = headset
                .select_channel(spurt.channel)
                .and_then(|()| headset.press_talk(end_time))
                .is_ok();
        }
        match (headset.is_talking(), record.is_decoding, is_last) {
            (false, _, _) => {}
            (true, false, _) => {
                headset.capture_encoded(end_time, frame.payload.as_bytes(), is_last)
            }
            (true, true, false) => headset.capture(end_time, &frame.samples),
            (true, true, true) => {
                // Half of a frame leaves room for the codec's lookahead, so no extra frame follows.
                headset.capture(end_time - FRAME / 2, &frame.samples[..FRAME_SAMPLE_COUNT / 2]);
                headset.release_talk(end_time);
            }
        }
        self.captured_until = self.deadline;
        self.deadline = spurt_record.get_capture_time(spurt_record.frame_count + 1);
        if is_last {
            self.finish_spurt();
        }
    }

    fn finish_spurt(&mut self) {
        self.spurts.pop_front();
        self.schedule_next_spurt();
    }

    fn schedule_next_spurt(&mut self) {
        self.deadline = self.spurts.front_mut().map_or(HarnessTime::NEVER, |spurt| {
            spurt.start = spurt.start.max(self.captured_until);
            HarnessTime(spurt.start.0 + self.frame_period_us as u64)
        });
    }
}
