//! Automatic gain control for the microphone, followed by a limiter. It adds no delay. See
//! `journal/gain-control.md`.

use std::collections::VecDeque;

use crate::limiter::Limiter;
use crate::syllable_detector::SyllableDetector;
use crate::{FRAME_SAMPLE_COUNT, FrameSamples, measure_rms};

/// Speech between -26 and -16 dBFS is left unchanged.
const MIN_SPEECH_RMS: f32 = 0.05;
const MAX_SPEECH_RMS: f32 = 0.16;
/// Above the score of voice activation, so that faint onsets and noise do not raise the gain.
const MIN_SPEECH_SCORE: f32 = 100.0;
/// 18 dB.
const MAX_GAIN: f32 = 8.0;
/// 6 dB per second.
const MAX_INCREASE_PER_FRAME: f32 = 1.014;
/// 20 dB per second.
const MAX_DECREASE_PER_FRAME: f32 = 1.047;
/// The level is measured in segments of 500 ms.
const SEGMENT_FRAME_COUNT: usize = 25;
const MIN_SEGMENT_SPEECH_COUNT: usize = 5;
/// Within a segment, speech both rises and falls by 6 dB. A step in the noise does only one.
const MIN_MODULATION: f32 = 4.0;
/// The wearer's level is the trimmed mean of 20 s of speech.
const WEARER_SEGMENT_COUNT: usize = 40;
/// Loud speech is lowered by the trimmed mean of this many segments, which a horn or a bang cannot move.
const RECENT_SEGMENT_COUNT: usize = 5;
/// A segment 12 dB above that mean is not speech.
const MAX_RECENT_RATIO: f32 = 4.0;
/// A segment 6 dB below the wearer's level may be another person's speech.
const MIN_WEARER_RATIO: f32 = 0.5;
/// One in this many of those counts, so that the gain still follows a microphone that has slipped.
const QUIET_SEGMENT_INTERVAL: usize = 24;
/// The first 2 s after a press of the talk button are the wearer's, at any level.
const PRESS_SEGMENT_COUNT: usize = 4;
/// Noise imitates a syllable every few minutes, so the wearer's level needs three recent ones, or
/// one just after a press.
const MIN_SYLLABLE_SCORE: f32 = 2.5;
const MAX_SYLLABLE_SCORE: f32 = 4.0;
/// The score loses one syllable in 15 s.
const SYLLABLE_SCORE_DECAY_PER_SEGMENT: f32 = 1.0 / 30.0;

#[derive(Clone, Debug, Default)]
struct Segment {
    frame_count: usize,
    speech_count: usize,
    speech_energy: f32,
    syllable_count: u8,
    /// The least and the greatest power of a frame.
    power_range: Option<(f32, f32)>,
    has_risen: bool,
    has_fallen: bool,
}

impl Segment {
    fn record_frame(&mut self, power: f32, is_speech: bool) {
        let (min_power, max_power) = self.power_range.unwrap_or((power, power));
        self.power_range = Some((min_power.min(power), max_power.max(power)));
        self.has_risen |= power > MIN_MODULATION * min_power;
        self.has_fallen |= max_power > MIN_MODULATION * power;
        self.frame_count += 1;
        self.speech_count += usize::from(is_speech);
        self.speech_energy += power * f32::from(is_speech);
    }

    /// Returns `None` unless the segment holds speech.
    fn get_speech_rms(&self) -> Option<f32> {
        (self.speech_count >= MIN_SEGMENT_SPEECH_COUNT && self.has_risen && self.has_fallen)
            .then(|| (self.speech_energy / self.speech_count as f32).sqrt())
    }
}

/// The levels of the last `CAPACITY` segments.
#[derive(Clone, Debug, Default)]
struct LevelWindow<const CAPACITY: usize> {
    levels: VecDeque<f32>,
    /// Of the middle half of `levels`; `None` until there are three.
    trimmed_mean: Option<f32>,
}

impl<const CAPACITY: usize> LevelWindow<CAPACITY> {
    fn record_level(&mut self, rms: f32) {
        self.levels.truncate(CAPACITY - 1);
        self.levels.push_front(rms);
        let sorted = &mut [0.0; CAPACITY][..self.levels.len()];
        sorted.copy_from_slice(self.levels.make_contiguous());
        sorted.sort_unstable_by(f32::total_cmp);
        let trimmed_count = sorted.len().div_ceil(4);
        self.trimmed_mean = (sorted.len() >= 3)
            .then(|| measure_rms(&sorted[trimmed_count..sorted.len() - trimmed_count]));
    }
}

#[derive(Clone, Debug)]
pub struct GainControl {
    segment: Segment,
    syllable_detector: SyllableDetector,
    syllable_score: f32,
    had_syllable: bool,
    /// The levels of voiced segments, until `syllable_score` confirms a voice or returns to 0.
    unconfirmed_levels: Vec<f32>,
    wearer_levels: LevelWindow<WEARER_SEGMENT_COUNT>,
    recent_levels: LevelWindow<RECENT_SEGMENT_COUNT>,
    quiet_segment_count: usize,
    remaining_press_segments: usize,
    target_gain: f32,
    gain: f32,
    limiter: Limiter,
}

impl Default for GainControl {
    fn default() -> Self {
        Self {
            segment: Segment::default(),
            syllable_detector: SyllableDetector::default(),
            syllable_score: 0.0,
            had_syllable: false,
            unconfirmed_levels: Vec::new(),
            wearer_levels: LevelWindow::default(),
            recent_levels: LevelWindow::default(),
            quiet_segment_count: 0,
            remaining_press_segments: 0,
            target_gain: 1.0,
            gain: 1.0,
            limiter: Limiter::default(),
        }
    }
}

impl GainControl {
    pub fn get_gain(&self) -> f32 {
        self.gain
    }

    /// Declares that the wearer has pressed the talk button.
    pub fn expect_wearer(&mut self) {
        self.remaining_press_segments = PRESS_SEGMENT_COUNT;
    }

    /// Scales `samples`. Only voiced speech raises the gain.
    /// `speech_score` is their [`crate::VoiceDetector::get_score`].
    pub fn process_frame(&mut self, samples: &mut FrameSamples, speech_score: f32) {
        let previous_gain = self.gain;
        self.segment.record_frame(measure_rms(samples).powi(2), speech_score > MIN_SPEECH_SCORE);
        self.segment.syllable_count += u8::from(self.syllable_detector.process_frame(samples));
        if self.segment.frame_count == SEGMENT_FRAME_COUNT {
            self.finish_segment();
        }
        self.gain = (self.target_gain)
            .clamp(self.gain / MAX_DECREASE_PER_FRAME, self.gain * MAX_INCREASE_PER_FRAME);
        let gain_step = (self.gain - previous_gain) / FRAME_SAMPLE_COUNT as f32;
        for (index, sample) in samples.iter_mut().enumerate() {
            *sample *= previous_gain + gain_step * index as f32;
        }
        self.limiter.process_block(samples);
    }

    fn finish_segment(&mut self) {
        let segment = std::mem::take(&mut self.segment);
        self.syllable_score = (self.syllable_score + f32::from(segment.syllable_count)
            - SYLLABLE_SCORE_DECAY_PER_SEGMENT)
            .clamp(0.0, MAX_SYLLABLE_SCORE);
        if self.syllable_score == 0.0 || self.unconfirmed_levels.len() > WEARER_SEGMENT_COUNT {
            self.unconfirmed_levels.clear();
        }
        // The segment after a syllable holds the unvoiced or weaker end of the phrase.
        let has_syllable = segment.syllable_count > 0;
        let is_voiced = std::mem::replace(&mut self.had_syllable, has_syllable) || has_syllable;
        if let Some(rms) = segment.get_speech_rms() {
            self.recent_levels.record_level(rms);
            self.unconfirmed_levels.extend(is_voiced.then_some(rms));
            if self.syllable_score >= MIN_SYLLABLE_SCORE || self.remaining_press_segments > 0 {
                for rms in std::mem::take(&mut self.unconfirmed_levels) {
                    self.record_voice_level(rms);
                }
            }
            self.update_target_gain();
        }
        self.remaining_press_segments = self.remaining_press_segments.saturating_sub(1);
    }

    fn record_voice_level(&mut self, rms: f32) {
        let is_quiet = self.remaining_press_segments == 0
            && self.wearer_levels.trimmed_mean.is_some_and(|mean| rms < MIN_WEARER_RATIO * mean);
        self.quiet_segment_count += usize::from(is_quiet);
        let is_transient =
            self.recent_levels.trimmed_mean.is_some_and(|mean| rms > MAX_RECENT_RATIO * mean);
        if !is_transient
            && (!is_quiet || self.quiet_segment_count.is_multiple_of(QUIET_SEGMENT_INTERVAL))
        {
            self.wearer_levels.record_level(rms);
        }
    }

    fn update_target_gain(&mut self) {
        // Before there is a trimmed mean, the loudest segment gives a gain that is not too high.
        let loudest_rms = self.wearer_levels.levels.iter().copied().reduce(f32::max);
        let wearer_rms = self.wearer_levels.trimmed_mean.or(loudest_rms).unwrap_or(MIN_SPEECH_RMS);
        let max_gain = self.recent_levels.trimmed_mean.map_or(MAX_GAIN, |rms| MAX_SPEECH_RMS / rms);
        self.target_gain = (MIN_SPEECH_RMS / wearer_rms).clamp(1.0, MAX_GAIN).min(max_gain);
    }
}
