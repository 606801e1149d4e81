//! Renders one output block: the gate at playout, and the mix.

use std::time::Duration;

use quayvox_audio::{
    AudioTime, Block, Bus, CodecMode, CuePlayer, PlayedFrame, convert_samples_to_duration,
    measure_peak,
};
use quayvox_protocol::datagram::{Deadline, FRAME_DURATION, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{SiteId, View};

use super::{Listener, Talker, report_silence};
use crate::Event;
use crate::outputs::Outputs;

/// Below one step of 16-bit PCM.
const SILENCE_LEVEL: f32 = 1e-5;

impl Listener {
    /// Calls `on_played(stamp, played_at, mouth_to_ear_delay, outputs)` as each frame starts, unless
    /// most of it is skipped.
    pub fn render(
        &mut self,
        start_time: LocalTime,
        output: &mut [f32],
        (view, local_site): (Option<&View>, Option<SiteId>),
        outputs: &mut Outputs,
        mut on_played: impl FnMut(Stamp, LocalTime, Duration, &mut Outputs),
    ) {
        let block = Block {
            start_time: AudioTime::from_micros(start_time.as_micros()),
            sample_count: output.len(),
        };
        self.block_duration = convert_samples_to_duration(output.len());
        self.rendered_until = start_time + self.block_duration;
        if self.is_decoding {
            self.mixer.begin_block(output.len());
        }
        if self.evacuation_player.is_some() {
            self.evacuation_levels.record_talkers(start_time, &self.active, &self.volume);
        }
        let mut mix_talker = |talker: &mut Talker, outputs: &mut Outputs| {
            // A stalled caller renders blocks that are overdue, whose frames are older than scheduled.
            if self.input_at > start_time {
                let block_end = self.input_at + self.block_duration;
                talker
                    .playout
                    .discard_expired_frames(AudioTime::from_micros(block_end.as_micros()));
            }
            let previous_played_count = outputs.counters.played_frame_count;
            let is_mixed = !talker.is_left_out;
            let (bus, gain) = (talker.gate.bus, talker.gate.compute_gain(&self.volume));
            let gain = self.evacuation_levels.limit_voice_gain(start_time, &talker.stamp, gain);
            let record_frame = |frame: PlayedFrame<Stamp>| {
                let played_at = LocalTime::from_micros(frame.play_time.as_micros());
                let captured_at = LocalTime::from_micros(frame.capture_time.as_micros());
                let delay = played_at - (captured_at + frame.skipped_duration) + self.device_delay;
                if talker.played_delay.replace(delay).is_none() {
                    let route = frame.tag.route;
                    outputs.emit_event(Event::TalkerStarted {
                        talker: route.talker,
                        channel: route.channel,
                    });
                }
                let (stamp, skipped_duration) = (frame.tag, frame.skipped_duration);
                if self.reports_frames {
                    outputs.emit_event(Event::FramePlayed { stamp, played_at, skipped_duration });
                }
                let (counters, is_partial) = (&mut outputs.counters, !skipped_duration.is_zero());
                counters.partial_frame_count += u64::from(is_partial);
                // A remnant is no evidence for supervision or receipts that the speech was heard.
                if skipped_duration > FRAME_DURATION / 2 {
                    counters.missed_frame_count += 1;
                    return;
                }
                counters.played_frame_count += 1;
                let deadline = Deadline::from_sites(frame.tag.site, local_site).get_duration();
                let is_late = is_partial || delay > deadline.max(self.min_deadline);
                counters.overdue_frame_count += u64::from(is_late);
                counters.total_delay_micros += delay.as_micros() as u64;
                let outcome = crate::receipts::FrameOutcome {
                    is_late,
                    is_inaudible: gain == 0.0,
                    heard_at: Some(played_at + self.device_delay),
                };
                outputs.receipts.record_frame(captured_at - self.device_delay, &frame.tag, outcome);
                on_played(frame.tag, played_at, delay, outputs);
            };

            let gate = |stamp: &Stamp| is_mixed && talker.gate.is_open(view, &stamp.route);
            let render = |samples: Option<&mut [f32]>| {
                talker.playout.render(block, talker.delay, samples, gate, record_frame)
            };
            let counters = if self.is_decoding {
                self.mixer.add_source(bus, gain, |samples| render(Some(samples)))
            } else {
                render(None)
            };
            outputs.counters.concealed_frame_count += u64::from(counters.concealed_frame_count);
            outputs.counters.missed_frame_count += u64::from(counters.expired_frame_count);
            // A full line loses frames too, and more bytes would not help it.
            if Deadline::from_sites(talker.stamp.site, local_site) == Deadline::OnSite {
                let [played_count, concealed_count] = &mut self.recent_counts;
                *played_count += outputs.counters.played_frame_count - previous_played_count;
                *concealed_count += u64::from(counters.concealed_frame_count);
            }
        };
        for talker in self.active.iter_mut().filter(|talker| !talker.playout.is_idle()) {
            self.speech_ends_at =
                self.rendered_until + CodecMode::default().get_pipeline_delay() + self.device_delay;
            talker.confine_panic(|talker| mix_talker(talker, outputs));
            if talker.playout.get_playing_tag().is_none() {
                report_silence(talker, outputs);
            }
        }
        if !self.is_decoding {
            return output.fill(0.0);
        }
        let gain = self.volume.compute_gain(None, Bus::Protected);
        if self.active.iter().any(pauses_announcements) {
            self.phrase_player.yield_to_speech();
        }
        let has_tone = outputs.cue_player.as_ref().is_some_and(CuePlayer::is_playing)
            || self.evacuation_player.as_ref().is_some_and(|player| !player.is_pausing());
        self.mixer.add_source(Bus::Priority, gain, |samples| {
            self.phrase_player.render(samples, has_tone)
        });
        if let Some(player) = &mut outputs.cue_player {
            self.mixer.add_source(Bus::Protected, gain, |samples| player.render(samples));
        }
        if let Some(player) = &mut self.evacuation_player {
            let gain = self.evacuation_levels.compute_player_gain(start_time, &self.volume);
            player.render(self.mixer.get_bus(Bus::Protected), gain);
            self.evacuation_player.take_if(|player| player.is_finished());
        }
        self.mixer.finish_block(output);
        self.output_level = measure_peak(output);
    }

    pub fn is_playing_speech(&self) -> bool {
        let mut stamps = self.active.iter().filter_map(|talker| talker.playout.get_playing_tag());
        stamps.any(|stamp| stamp.level.may_be_speech())
    }

    pub fn get_next_render_time(&self, outputs: &Outputs) -> Option<LocalTime> {
        let is_audible = || {
            self.output_level > SILENCE_LEVEL
                || self.evacuation_player.is_some()
                || outputs.cue_player.as_ref().is_some_and(CuePlayer::is_playing)
                || self.phrase_player.is_active()
                || self.active.iter().any(|talker| talker.playout.get_playing_tag().is_some())
        };
        if self.is_decoding && is_audible() {
            return Some(self.rendered_until);
        }
        let due_times =
            self.active.iter().filter_map(|talker| talker.playout.get_next_due_time(talker.delay));
        due_times.min().map(|time| LocalTime::from_micros(time.as_micros()))
    }
}

/// Only the background of an open microphone does not, or it would silence them for a whole lift.
/// Any sound counts in the first 5 s of a safety-critical burst, which may be a press.
fn pauses_announcements(talker: &Talker) -> bool {
    let bus = talker.gate.bus;
    let Some(stamp) = talker.playout.get_playing_tag() else { return false };
    bus == Bus::Protected && stamp.burst_index < u8::MAX
        || (bus != Bus::Normal || talker.gate.is_evacuation) && !stamp.level.is_quiet_noise()
}
