//! Plays spoken announcements in the pauses of more important sound.
//! See `journal/spoken-announcements.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::ramp::{RAMP_SAMPLE_COUNT, get_ramp_gain};
use crate::tone::SAMPLES_PER_MILLISECOND;
use crate::{clamp_sample, measure_peak, measure_rms};

/// -20 dBFS, the middle of the range of gain control.
const TARGET_RMS: f32 = 0.1;
const MAX_PEAK: f32 = 0.7;
/// Leading and trailing samples below this fraction of the peak are silence.
const SILENCE_RATIO: f32 = 0.005;
const PAUSE_SAMPLE_COUNT: usize = 150 * SAMPLES_PER_MILLISECOND;
/// An interrupted phrase repeats this much, about one word.
const REWIND_SAMPLE_COUNT: usize = 500 * SAMPLES_PER_MILLISECOND;
/// A phrase does not start in a shorter pause of speech, such as one between words.
const SPEECH_HOLD_SAMPLE_COUNT: usize = 400 * SAMPLES_PER_MILLISECOND;

/// The audio of one announcement. A clone shares its samples.
#[derive(Clone, Debug)]
pub struct Phrase(Arc<[f32]>);

impl Phrase {
    /// 15 s.
    pub const MAX_SAMPLE_COUNT: usize = 15_000 * SAMPLES_PER_MILLISECOND;

    /// Trims the silence around `samples`, cuts them at `MAX_SAMPLE_COUNT`, and sets their level.
    pub fn new(samples: &[f32]) -> Self {
        let samples = samples.iter().take(Self::MAX_SAMPLE_COUNT).copied().map(clamp_sample);
        let samples = Vec::from_iter(samples);
        let peak = measure_peak(&samples);
        let is_sound = |sample: &f32| sample.abs() > (peak * SILENCE_RATIO).max(1e-4);
        let start = samples.iter().position(is_sound).unwrap_or(0);
        let end = samples.iter().rposition(is_sound).map_or(0, |index| index + 1);
        let speech = &samples[start..end];
        let gain = (TARGET_RMS / measure_rms(speech)).min(MAX_PEAK / peak);
        let scale_sample = |(index, sample)| gain * sample * get_ramp_gain(speech.len() - index);
        let pause = std::iter::repeat_n(0.0, PAUSE_SAMPLE_COUNT);
        Self(speech.iter().enumerate().map(scale_sample).chain(pause).collect())
    }
}

struct Playback {
    slot: u8,
    phrase: Phrase,
    position: usize,
    /// The argument of `get_ramp_gain`.
    ramp_index: usize,
}

/// Holds one phrase in each slot, and plays the lowest slot first.
#[derive(Default)]
pub struct PhrasePlayer {
    phrases: BTreeMap<u8, Phrase>,
    playback: Option<Playback>,
    remaining_hold_samples: usize,
}

impl PhrasePlayer {
    /// Replaces the phrase of `slot`, even while it plays.
    pub fn set_phrase(&mut self, slot: u8, phrase: Option<Phrase>) {
        match phrase {
            Some(phrase) => self.phrases.insert(slot, phrase),
            None => self.phrases.remove(&slot),
        };
    }

    /// Returns whether `slot` has a phrase that has not played to its end.
    pub fn has_phrase(&self, slot: u8) -> bool {
        self.phrases.contains_key(&slot)
    }

    /// Returns whether `render` must be called for the next block.
    pub fn is_active(&self) -> bool {
        !self.phrases.is_empty() || self.playback.is_some()
    }

    /// Pauses the phrases from the next block until 400 ms after it.
    pub fn yield_to_speech(&mut self) {
        self.remaining_hold_samples = SPEECH_HOLD_SAMPLE_COUNT;
    }

    /// Adds the next samples to `output`. With `is_paused`, the phrase fades out within 2.5 ms.
    pub fn render(&mut self, output: &mut [f32], is_paused: bool) {
        let is_paused = is_paused || self.remaining_hold_samples > 0;
        self.remaining_hold_samples = self.remaining_hold_samples.saturating_sub(output.len());
        let first = self.phrases.first_key_value();
        let Some(playback) = &mut self.playback else {
            self.playback = first.map(|(&slot, phrase)| Playback {
                slot,
                phrase: phrase.clone(),
                position: 0,
                ramp_index: 0,
            });
            return;
        };
        let is_current =
            first.is_some_and(|(_, phrase)| Arc::ptr_eq(&phrase.0, &playback.phrase.0));
        let is_audible = is_current && !is_paused;
        for (sum, sample) in output.iter_mut().zip(&playback.phrase.0[playback.position..]) {
            if is_audible {
                playback.ramp_index = (playback.ramp_index + 1).min(RAMP_SAMPLE_COUNT);
            } else if playback.ramp_index > 0 {
                playback.ramp_index -= 1;
            } else {
                break;
            }
            *sum += sample * get_ramp_gain(playback.ramp_index);
            playback.position += 1;
            if playback.ramp_index == 0
                && playback.position + PAUSE_SAMPLE_COUNT < playback.phrase.0.len()
            {
                playback.position = playback.position.saturating_sub(REWIND_SAMPLE_COUNT);
            }
        }
        let has_ended = playback.position == playback.phrase.0.len();
        if has_ended && is_current {
            self.phrases.remove(&playback.slot);
        }
        if has_ended || !is_current && playback.ramp_index == 0 {
            self.playback = None;
        }
    }
}
