//! Repeats an evacuation's tone and stored message, and then sounds the all-clear.

use std::f32::consts::TAU;
use std::sync::Arc;
use std::time::Duration;

use crate::ramp::get_ramp_gain;
use crate::{
    Decoder, FRAME_DURATION, FRAME_SAMPLE_COUNT, FrameSamples, Payload, SAMPLE_RATE, clamp_sample,
};

const TONE_AMPLITUDE: f32 = 0.2;
/// Each sweep of a tone: its first and last frequency in Hz, and its length in frames. A frequency of
/// 0 is a pause. No other sound of a headset sweeps.
type Tone = &'static [(f32, f32, usize)];
const EVACUATION_TONE: Tone =
    &[(500.0, 1200.0, 35), (0.0, 0.0, 5), (500.0, 1200.0, 35), (0.0, 0.0, 10)];
const DRILL_TONE: Tone = &[
    (500.0, 1200.0, 35),
    (0.0, 0.0, 10),
    (800.0, 800.0, 6),
    (0.0, 0.0, 6),
    (800.0, 800.0, 6),
    (0.0, 0.0, 6),
    (800.0, 800.0, 6),
    (0.0, 0.0, 10),
];
const ALL_CLEAR_TONE: Tone = &[(0.0, 0.0, 10), (1200.0, 700.0, 20), (700.0, 700.0, 60)];
/// The gain changes by at most this much in each sample: by 1 in 10 ms.
const GAIN_STEP: f32 = 100.0 / SAMPLE_RATE as f32;

/// What repeats during an evacuation.
#[derive(Clone, Debug, Default)]
pub struct EvacuationSound {
    pub is_drill: bool,
    /// Follows the tone.
    pub message: Arc<[Payload]>,
    /// Follows the message.
    pub pause: Duration,
}

pub struct EvacuationPlayer {
    tone: Tone,
    /// `None` during the all-clear.
    sound: Option<EvacuationSound>,
    /// The message of the current repetition.
    message: Arc<[Payload]>,
    decoder: Option<Decoder>,
    /// Of the next frame, within the repetition.
    frame_index: usize,
    samples: FrameSamples,
    sample_index: usize,
    gain: f32,
    is_finished: bool,
}

impl EvacuationPlayer {
    pub fn new(sound: EvacuationSound) -> Self {
        let tone = if sound.is_drill { DRILL_TONE } else { EVACUATION_TONE };
        Self { tone, sound: Some(sound), decoder: Decoder::new().ok(), ..Self::new_all_clear() }
    }

    pub fn new_all_clear() -> Self {
        Self {
            tone: ALL_CLEAR_TONE,
            sound: None,
            message: Arc::default(),
            decoder: None,
            frame_index: 0,
            samples: [0.0; _],
            sample_index: FRAME_SAMPLE_COUNT,
            gain: 0.0,
            is_finished: false,
        }
    }

    /// A new message starts with the next repetition, and the tone does not change.
    pub fn update_sound(&mut self, sound: EvacuationSound) {
        self.sound = Some(sound);
    }

    /// Returns whether the all-clear has ended.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns whether it is between two repetitions.
    pub fn is_pausing(&self) -> bool {
        self.frame_index > self.count_tone_frames() + self.message.len()
    }

    /// Starts the next repetition with the next frame.
    pub fn skip_pause(&mut self) {
        self.frame_index = 0;
    }

    fn count_tone_frames(&self) -> usize {
        self.tone.iter().map(|(.., length)| length).sum()
    }

    /// Returns whether any sample has been rendered.
    pub fn has_started(&self) -> bool {
        self.gain > 0.0
    }

    /// Adds the next samples to `output`, with a gain that approaches `target_gain`.
    pub fn render(&mut self, output: &mut [f32], target_gain: f32) {
        for sample in output {
            if self.sample_index == FRAME_SAMPLE_COUNT {
                self.load_frame();
            }
            self.gain += (target_gain - self.gain).clamp(-GAIN_STEP, GAIN_STEP);
            *sample += self.gain * self.samples[self.sample_index];
            self.sample_index += 1;
        }
    }

    fn load_frame(&mut self) {
        (self.samples, self.sample_index) = ([0.0; _], 0);
        let tone_length = self.count_tone_frames();
        match &self.sound {
            Some(sound) => {
                let pause_length = sound.pause.div_duration_f32(FRAME_DURATION) as usize;
                if self.frame_index >= tone_length + self.message.len() + pause_length {
                    self.frame_index = 0;
                }
                if self.frame_index == tone_length - 1 {
                    self.message = sound.message.clone();
                    self.decoder.iter_mut().for_each(|decoder| _ = decoder.reset_state());
                }
            }
            None => self.is_finished = self.frame_index >= tone_length,
        }
        match self.frame_index.checked_sub(tone_length) {
            None => synthesize_frame(self.tone, self.frame_index, &mut self.samples),
            Some(index) => {
                if let Some((payload, decoder)) = self.message.get(index).zip(self.decoder.as_mut())
                {
                    let is_valid =
                        decoder.decode_frame(payload.as_bytes(), &mut self.samples).is_ok();
                    self.samples = self
                        .samples
                        .map(|sample| if is_valid { clamp_sample(sample) } else { 0.0 });
                }
            }
        }
        self.frame_index += 1;
    }
}

fn synthesize_frame(tone: Tone, mut frame_index: usize, samples: &mut FrameSamples) {
    for &(first, last, frame_count) in tone {
        if frame_index < frame_count {
            let length = frame_count * FRAME_SAMPLE_COUNT;
            for (sample, index) in samples.iter_mut().zip(frame_index * FRAME_SAMPLE_COUNT..) {
                let mean_frequency = first + (last - first) * index as f32 / length as f32 / 2.0;
                let cycle_count = mean_frequency * index as f32 / SAMPLE_RATE as f32;
                let envelope = get_ramp_gain(index.min(length - index));
                *sample = TONE_AMPLITUDE * envelope * (TAU * cycle_count.fract()).sin();
            }
            return;
        }
        frame_index -= frame_count;
    }
}
