//! Splits microphone samples into frames, and encodes them.

use std::time::Duration;

use quayvox_audio::{
    AudioSource, CodecMode, Encoder, EncoderConfig, FRAME_SAMPLE_COUNT, FrameSamples, GainControl,
    IdleAttenuator, Payload, VoiceDetector, apply_fade_in, apply_fade_out, clamp_sample,
    convert_samples_to_duration, measure_rms,
};
use quayvox_protocol::datagram::SpeechLevel;
use quayvox_protocol::time::LocalTime;

/// A partial frame is discarded if the next block starts more than this long after its end.
const MAX_CAPTURE_GAP: Duration = Duration::from_millis(20);
/// The time constant of `Microphone::dc_offset`: 50 ms, a corner frequency of 3 Hz.
const DC_WINDOW_SAMPLE_COUNT: f32 = 2400.0;
/// A smaller offset is set to 0, because it would decay into slow subnormal numbers.
const MIN_DC_OFFSET: f32 = 1e-9;
const STUCK_ACTIVATION_FRAME_COUNT: u32 = 1500;

#[derive(Clone, Copy)]
pub(super) struct PcmFrame {
    pub samples: FrameSamples,
    pub captured_at: LocalTime,
    /// `VoiceDetector::get_score`; 0 until `Microphone::detect_voice` sets it.
    speech_score: f32,
    /// Set by `Microphone::detect_voice`.
    pub level: SpeechLevel,
    /// It holds only background noise. Set by `Microphone::detect_voice`.
    is_idle: bool,
}

impl PcmFrame {
    pub fn create_silence(captured_at: LocalTime) -> Self {
        Self {
            samples: [0.0; FRAME_SAMPLE_COUNT],
            captured_at,
            speech_score: 0.0,
            level: SpeechLevel::SILENT,
            is_idle: false,
        }
    }
}

pub(super) struct Microphone {
    partial_frame: PcmFrame,
    sample_count: usize,
    /// The running mean of the samples, which gain control would otherwise measure as speech.
    dc_offset: f32,
    dc_sample_count: f32,
    voice_detector: VoiceDetector,
    /// The frames for which voice activation was open, less those for which it was closed.
    open_frame_count: u32,
    /// The latest frame that voice activation did not send.
    pub pre_roll: Option<PcmFrame>,
    gain_control: Option<GainControl>,
    idle_attenuator: IdleAttenuator,
    /// Exists only during a burst, so no audio of one burst reaches the next one's channel.
    encoder: Option<Encoder>,
    codec_mode: CodecMode,
    pub source: AudioSource,
}

impl Microphone {
    pub fn new(has_gain_control: bool) -> Self {
        Self {
            partial_frame: PcmFrame::create_silence(LocalTime::default()),
            sample_count: 0,
            dc_offset: 0.0,
            dc_sample_count: 0.0,
            voice_detector: VoiceDetector::default(),
            open_frame_count: 0,
            pre_roll: None,
            gain_control: has_gain_control.then(GainControl::default),
            idle_attenuator: IdleAttenuator::default(),
            encoder: None,
            codec_mode: CodecMode::default(),
            source: AudioSource::default(),
        }
    }

    /// Consumes samples from the front of `samples`, which end at `end_time`, until a frame is full.
    pub fn read_frame(&mut self, end_time: LocalTime, samples: &mut &[f32]) -> Option<PcmFrame> {
        let start_time = end_time - convert_samples_to_duration(samples.len());
        let frame = &mut self.partial_frame;
        if start_time
            > frame.captured_at + convert_samples_to_duration(self.sample_count) + MAX_CAPTURE_GAP
        {
            self.sample_count = 0;
        }
        if self.sample_count == 0 {
            frame.captured_at = start_time;
        }
        let (head, tail) =
            samples.split_at(samples.len().min(FRAME_SAMPLE_COUNT - self.sample_count));
        for (stored, sample) in frame.samples[self.sample_count..].iter_mut().zip(head) {
            self.dc_sample_count = (self.dc_sample_count + 1.0).min(DC_WINDOW_SAMPLE_COUNT);
            let sample = clamp_sample(*sample);
            // The next sample waits for the offset, but not for this division.
            self.dc_offset += (sample - self.dc_offset) * self.dc_sample_count.recip();
            *stored = clamp_sample(sample - self.dc_offset);
        }
        self.dc_offset *= f32::from(self.dc_offset.abs() >= MIN_DC_OFFSET);
        *samples = tail;
        self.sample_count += head.len();
        (self.sample_count == FRAME_SAMPLE_COUNT).then(|| self.take_frame())
    }

    /// Returns the partial frame, faded out and padded with silence, and the padding's length.
    pub fn flush_frame(&mut self) -> (PcmFrame, usize) {
        let (speech, padding) = self.partial_frame.samples.split_at_mut(self.sample_count);
        apply_fade_out(speech);
        padding.fill(0.0);
        let padding_length = padding.len();
        (self.take_frame(), padding_length)
    }

    fn take_frame(&mut self) -> PcmFrame {
        let frame = self.partial_frame;
        self.partial_frame.captured_at += convert_samples_to_duration(FRAME_SAMPLE_COUNT);
        self.sample_count = 0;
        frame
    }

    /// Returns whether voice activation would send `frame`.
    pub fn detect_voice(&mut self, frame: &mut PcmFrame) -> bool {
        let is_speech = self.voice_detector.process_frame(&frame.samples);
        frame.speech_score = self.voice_detector.get_score();
        let rms = measure_rms(&frame.samples);
        let gain = self.gain_control.as_ref().map_or(1.0, GainControl::get_gain).max(1.0);
        frame.level = SpeechLevel::new(20.0 * rms.log10(), is_speech);
        frame.is_idle = self.idle_attenuator.detect_idle_frame(gain * rms, &self.voice_detector);
        is_speech
    }

    /// Returns true each time that voice activation has been open for 30 s longer than closed.
    pub fn check_stuck_activation(&mut self, is_open: bool) -> bool {
        let count = if is_open {
            self.open_frame_count + 1
        } else {
            self.open_frame_count.saturating_sub(1)
        };
        self.open_frame_count = count % STUCK_ACTIVATION_FRAME_COUNT;
        count == STUCK_ACTIVATION_FRAME_COUNT
    }

    pub fn get_sample_count(&self) -> usize {
        self.sample_count
    }

    pub fn handle_press(&mut self) {
        self.gain_control.iter_mut().for_each(GainControl::expect_wearer);
    }

    pub fn has_unsent_audio(&self) -> bool {
        self.encoder.is_some() || self.sample_count > 0
    }

    pub fn discard_audio(&mut self) {
        self.sample_count = 0;
        self.pre_roll = None;
        self.encoder = None;
    }

    /// A frame that fails to encode gets an empty payload, which listeners conceal. With `may_lower`,
    /// gain control lowers an idle frame.
    pub fn encode_frame(
        &mut self,
        frame: &mut PcmFrame,
        may_lower: bool,
        mode: CodecMode,
    ) -> Payload {
        let samples = &mut frame.samples;
        if let Some(gain_control) = &mut self.gain_control {
            gain_control.process_frame(samples, frame.speech_score);
            self.idle_attenuator.process_frame(samples, may_lower && frame.is_idle);
        }
        // Another mode shifts the audio by 4 ms, so it waits for a pause.
        if self.encoder.is_none() || mode != self.codec_mode && !frame.level.may_be_speech() {
            self.codec_mode = mode;
            self.encoder = Encoder::new(EncoderConfig::from_source(self.source, mode)).ok();
            apply_fade_in(samples);
        }
        let payload = self.encoder.as_mut().and_then(|encoder| encoder.encode_frame(samples).ok());
        payload.unwrap_or(Payload::EMPTY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the peak-to-peak level, after gain control, of the last of 20 quiet words.
    fn measure_level(offset: f32) -> f32 {
        let (mut microphone, mut level) = (Microphone::new(true), 0.0);
        for frame_index in 0..400 {
            let amplitude = if frame_index / 10 % 2 == 0 { 0.0 } else { 0.014 };
            let samples: FrameSamples = std::array::from_fn(|index| {
                let time = ((frame_index as usize % 10) * FRAME_SAMPLE_COUNT + index) as f32 / 48e3;
                // The pitch rises from 300 to 380 Hz in each word.
                offset + amplitude * (std::f32::consts::TAU * time * (300.0 + 200.0 * time)).sin()
            });
            let end_time = LocalTime::MIN_START + quayvox_audio::FRAME_DURATION * frame_index;
            let mut frame = microphone.read_frame(end_time, &mut &samples[..]).unwrap();
            microphone.detect_voice(&mut frame);
            microphone.encode_frame(&mut frame, false, CodecMode::Silk);
            let iter_samples = || frame.samples.into_iter();
            level = iter_samples().fold(-1.0, f32::max) - iter_samples().fold(1.0, f32::min);
        }
        level
    }

    #[test]
    fn a_dc_offset_does_not_change_the_gain() {
        let [level, offset_level] = [0.0, 0.06].map(measure_level);
        assert!(level > 0.1 && offset_level > 0.9 * level, "{level} and {offset_level}");
    }
}
