//! The playout schedule of one talker's stream: when each frame starts, and when to conceal.
//!
//! A frame starts at its capture time plus the target delay. One that misses that time still plays
//! on arrival, up to the delay limit, and resampling then steers the delay back to the target.
//! The schedule never depends on PCM, so it is the same with and without decoding. All offsets are
//! in output samples from the start of the current block.

use std::ops::Range;
use std::time::Duration;

use crate::drift::compute_frame_length;
use crate::frame_queue::FrameQueue;
use crate::synthesizer::Synthesizer;
use crate::{
    AudioTime, FRAME_DURATION, FRAME_SAMPLE_COUNT, Frame, InsertOutcome, SAMPLE_RATE,
    convert_samples_to_duration,
};

/// A frame that is due within 3 ms of the previous segment's end follows it without a gap.
const JOIN_TOLERANCE_SAMPLES: f64 = 144.0;
/// A block that starts within 250 µs of the previous block's end continues it sample by sample.
const CLOCK_TOLERANCE_SAMPLES: f64 = 12.0;
/// A frame with under 1 ms left is dropped.
const MAX_SKIPPED_SAMPLES: f64 = 912.0;
const MAX_CONCEALED_RUN: u8 = 5;
/// How fast a lowered limit takes effect within a burst: about one frame in six is dropped, or more
/// while the excess is over 64 ms.
const LIMIT_DECREASE_PER_FRAME: Duration = Duration::from_millis(4);

/// Delays from capture until the sample leaves the mixer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DelayTarget {
    /// The delay that playout steers to; at most `limit`.
    pub target: Duration,
    /// A frame that cannot start within this delay plays without its overdue samples, so that the
    /// following frames keep their schedule.
    pub limit: Duration,
    /// A frame that misses `limit` by at most this still plays whole.
    pub tolerance: Duration,
}

/// One block of output.
#[derive(Clone, Copy, Debug)]
pub struct Block {
    /// When the first sample leaves the mixer. Take it from a smooth sample clock: a step of more
    /// than 250 µs from the previous block's end skips or inserts that much audio.
    pub start_time: AudioTime,
    pub sample_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlayedFrame<T> {
    pub tag: T,
    pub sequence: u32,
    pub capture_time: AudioTime,
    /// When the frame's first played sample leaves the mixer, pipeline delay included.
    pub play_time: AudioTime,
    /// The overdue start of the frame, which does not play. Zero for a whole frame.
    pub skipped_duration: Duration,
}

/// What one call to [`Playout::render`] did besides playing frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlayoutCounters {
    pub concealed_frame_count: u32,
    /// Frames dropped at the delay limit, because they came late or the gate held them.
    pub expired_frame_count: u32,
}

/// The frame or concealment that is playing.
struct Segment<T> {
    /// The tag of the last frame that played.
    tag: T,
    span: Range<f64>,
    is_concealment: bool,
    /// How many concealment segments may still follow.
    concealment_budget: u8,
    /// The delay limit in force, which follows a lowered `DelayTarget::limit` gradually.
    limit: Duration,
}

/// The jitter buffer and decoder of one stream of one talker. `T` is the caller's frame stamp.
pub struct Playout<T> {
    queue: FrameQueue<T>,
    segment: Option<Segment<T>>,
    previous_block: Block,
    /// Exists only while a segment plays with decoding.
    synthesizer: Option<Box<Synthesizer>>,
}

impl<T: Copy> Playout<T> {
    /// Allocates nothing. Frames at or before `high_water_mark` never play.
    pub fn new(high_water_mark: Option<u32>) -> Self {
        Self {
            queue: FrameQueue::new(high_water_mark),
            segment: None,
            previous_block: Block { start_time: AudioTime::default(), sample_count: 0 },
            synthesizer: None,
        }
    }

    pub fn insert_frame(&mut self, frame: Frame<T>) -> InsertOutcome {
        self.queue.insert_frame(frame)
    }

    /// Discards the frames that would expire if they started at `time`.
    pub fn discard_expired_frames(&mut self, time: AudioTime) {
        let is_expired = |frame: &Frame<T>| frame.expiry_time < time + frame.get_pipeline_delay();
        while self.queue.frames.front().is_some_and(is_expired) {
            self.queue.pop_frame();
        }
    }

    /// Returns the sequence of the last frame that played or expired.
    pub fn get_high_water_mark(&self) -> Option<u32> {
        self.queue.high_water_mark
    }

    /// Returns the tag of the frame that is playing, or that concealment is extending.
    pub fn get_playing_tag(&self) -> Option<&T> {
        self.segment.as_ref().map(|segment| &segment.tag)
    }

    /// Returns whether the next queued frame is the first of a burst.
    pub fn is_burst_pending(&self) -> bool {
        self.queue.frames.front().is_some_and(|frame| frame.starts_burst)
    }

    /// Returns whether nothing is playing or queued.
    pub fn is_idle(&self) -> bool {
        self.segment.is_none() && self.queue.frames.is_empty()
    }

    /// Discards the frames, decoded samples and concealment state whose tag fails `keep`. Returns
    /// whether that cut audio short; if so, call [`crate::Mixer::mark_discontinuity`].
    pub fn retain_frames(&mut self, mut keep: impl FnMut(&T) -> bool) -> bool {
        self.queue.frames.retain(|frame| keep(&frame.tag));
        self.apply_gate(&mut keep)
    }

    /// Returns the earliest time at which the next queued frame can start. A caller that does not
    /// decode may skip blocks that end before it. It changes when a frame is inserted.
    pub fn get_next_due_time(&self, delay: DelayTarget) -> Option<AudioTime> {
        let frame = self.queue.frames.front()?;
        let origin = self.previous_block.start_time;
        let start = self.compute_start_offset(frame, delay, origin);
        let expiry = self.convert_delay_to_offset(frame, self.get_limit(delay), origin);
        Some(origin.add_samples(start.min(expiry + JOIN_TOLERANCE_SAMPLES) - 1.0))
    }

    /// Advances the schedule over `block`, and adds this talker's audio to `output`; with no
    /// `output`, nothing is decoded. A frame whose tag fails `gate` stops at once if it is playing,
    /// and otherwise is held until the delay limit. Calls `on_played` as each frame starts.
    pub fn render(
        &mut self,
        block: Block,
        delay: DelayTarget,
        mut output: Option<&mut [f32]>,
        mut gate: impl FnMut(&T) -> bool,
        mut on_played: impl FnMut(PlayedFrame<T>),
    ) -> PlayoutCounters {
        let mut counters = PlayoutCounters::default();
        self.apply_gate(&mut gate);
        self.advance_origin(block);
        let block_end = block.sample_count as f64;
        let mut cursor = 0.0;
        loop {
            let segment_end =
                self.segment.as_ref().map_or(f64::INFINITY, |segment| segment.span.end);
            let frame_start = if segment_end < cursor {
                f64::INFINITY
            } else {
                self.find_next_start(cursor, delay, &mut gate, &mut counters)
                    .unwrap_or(f64::INFINITY)
            };
            let next_offset = frame_start.min(segment_end).clamp(cursor, block_end);
            if let (Some(segment), Some(synthesizer), Some(output)) =
                (&self.segment, &mut self.synthesizer, &mut output)
            {
                synthesizer.add_samples(&segment.span, cursor..next_offset, output);
            }
            cursor = next_offset;
            if cursor >= block_end {
                return counters;
            }
            if frame_start > segment_end {
                counters.concealed_frame_count += u32::from(self.start_concealment());
            } else if let Some(frame) = self.queue.pop_frame() {
                on_played(self.start_frame(&frame, cursor, delay, output.is_some()));
            }
        }
    }

    fn apply_gate(&mut self, gate: &mut impl FnMut(&T) -> bool) -> bool {
        let is_revoked = self.get_playing_tag().is_some_and(|tag| !gate(tag));
        if is_revoked {
            self.stop_segment();
        }
        is_revoked
    }

    fn stop_segment(&mut self) {
        self.segment = None;
        self.synthesizer = None;
    }

    /// Makes offsets relative to the start of `block`.
    fn advance_origin(&mut self, block: Block) {
        let previous_block = std::mem::replace(&mut self.previous_block, block);
        let Some(segment) = &mut self.segment else { return };
        let mut elapsed = block.start_time.get_sample_offset(previous_block.start_time);
        if (elapsed - previous_block.sample_count as f64).abs() <= CLOCK_TOLERANCE_SAMPLES {
            elapsed = previous_block.sample_count as f64;
        } else if let Some(synthesizer) = &mut self.synthesizer {
            synthesizer.declicker.mark_discontinuity();
        }
        segment.span = segment.span.start - elapsed..segment.span.end - elapsed;
    }

    fn get_limit(&self, delay: DelayTarget) -> Duration {
        self.segment.as_ref().map_or(delay.limit, |segment| segment.limit.max(delay.limit))
    }

    /// Returns the offset from `origin` at which `frame` must start to play with `delay`.
    fn convert_delay_to_offset(&self, frame: &Frame<T>, delay: Duration, origin: AudioTime) -> f64 {
        (frame.capture_time + delay.saturating_sub(frame.get_pipeline_delay()))
            .get_sample_offset(origin)
    }

    /// Returns the offset from `origin` at which `frame`, the first in the queue, is due.
    fn compute_start_offset(&self, frame: &Frame<T>, delay: DelayTarget, origin: AudioTime) -> f64 {
        let mut frame_delay = delay.target;
        if self.queue.is_predecessor_missing(frame) {
            frame_delay = frame_delay.max(delay.limit.saturating_sub(FRAME_DURATION));
        }
        let due = self.convert_delay_to_offset(frame, frame_delay, origin);
        let Some(segment) = &self.segment else { return due };
        let end = segment.span.end;
        // A delayed frame interrupts its own concealment. Concealment of a lost frame runs to its
        // end if the limit allows, so that the decoder's state matches what was played.
        let interrupts = segment.is_concealment
            && due < end - JOIN_TOLERANCE_SAMPLES
            && (!self.queue.is_predecessor_missing(frame)
                || end > self.convert_delay_to_offset(frame, delay.limit, origin));
        if interrupts || frame.starts_burst || due > end + JOIN_TOLERANCE_SAMPLES {
            due
        } else {
            end
        }
    }

    /// Drops expired frames, and returns the offset at which the next frame starts.
    fn find_next_start(
        &mut self,
        cursor: f64,
        delay: DelayTarget,
        gate: &mut impl FnMut(&T) -> bool,
        counters: &mut PlayoutCounters,
    ) -> Option<f64> {
        let origin = self.previous_block.start_time;
        loop {
            let frame = self.queue.frames.front()?;
            let start = self.compute_start_offset(frame, delay, origin).max(cursor);
            // While the limit falls, every frame would be cut, which is audible as a buzz.
            let tolerance = if self.get_limit(delay) > delay.limit {
                self.get_tolerance_samples(start, Duration::ZERO)
            } else {
                self.get_tolerance_samples(start, delay.tolerance).max(MAX_SKIPPED_SAMPLES)
            };
            if !self.queue.is_first_frame_overtaken()
                && origin.add_samples(start) + frame.get_pipeline_delay() <= frame.expiry_time
                && start
                    <= self.convert_delay_to_offset(frame, self.get_limit(delay), origin)
                        + tolerance
            {
                return gate(&frame.tag).then_some(start);
            }
            // The next frame is predicted from this one.
            if let Some(frame) = self.queue.pop_frame()
                && let Some(synthesizer) = &mut self.synthesizer
                && self.segment.as_ref().is_some_and(|segment| segment.is_concealment)
                && gate(&frame.tag)
            {
                synthesizer.decode_frame(&frame);
            }
            counters.expired_frame_count += 1;
        }
    }

    /// Returns how far past the limit a frame that starts at `start` plays whole.
    fn get_tolerance_samples(&self, start: f64, tolerance: Duration) -> f64 {
        let join_samples = if self.is_segment_end(start) { JOIN_TOLERANCE_SAMPLES } else { 0.0 };
        join_samples.max(tolerance.as_secs_f64() * f64::from(SAMPLE_RATE))
    }

    fn is_segment_end(&self, offset: f64) -> bool {
        self.segment.as_ref().is_some_and(|segment| segment.span.end == offset)
    }

    fn start_frame(
        &mut self,
        frame: &Frame<T>,
        start: f64,
        delay: DelayTarget,
        decodes: bool,
    ) -> PlayedFrame<T> {
        let origin = self.previous_block.start_time;
        let is_continuous = self.is_segment_end(start) && self.synthesizer.is_some();
        if !decodes {
            self.synthesizer = None;
        } else if self.synthesizer.is_none() {
            // Creation fails only if memory is exhausted; the next frame tries again.
            self.synthesizer = Synthesizer::new().ok().map(Box::new);
        }
        if let Some(synthesizer) = &mut self.synthesizer {
            synthesizer.load_frame(frame);
            if !is_continuous || frame.starts_burst {
                synthesizer.declicker.mark_discontinuity();
            }
        }
        let play_time = origin.add_samples(start) + frame.get_pipeline_delay();
        let latest_start = self.convert_delay_to_offset(frame, self.get_limit(delay), origin);
        let is_whole = start <= latest_start + self.get_tolerance_samples(start, delay.tolerance);
        let skipped_samples = if is_whole { 0.0 } else { start - latest_start };
        let start = start - skipped_samples;
        let early_samples = self.convert_delay_to_offset(frame, delay.target, origin) - start;
        let headroom_samples = self.convert_delay_to_offset(frame, delay.limit, origin) - start;
        let excess = self.get_limit(delay) - delay.limit;
        self.segment = Some(Segment {
            tag: frame.tag,
            span: start..start + compute_frame_length(early_samples, headroom_samples),
            is_concealment: false,
            concealment_budget: if frame.ends_burst { 0 } else { MAX_CONCEALED_RUN },
            limit: delay.limit + excess.saturating_sub(LIMIT_DECREASE_PER_FRAME.max(excess / 16)),
        });
        PlayedFrame {
            tag: frame.tag,
            sequence: frame.sequence,
            capture_time: frame.capture_time,
            play_time,
            skipped_duration: convert_samples_to_duration(skipped_samples.ceil() as usize),
        }
    }

    /// Follows the segment with concealment and returns true, or stops it and returns false.
    fn start_concealment(&mut self) -> bool {
        let Some(segment) = self.segment.as_mut().filter(|segment| segment.concealment_budget > 0)
        else {
            self.stop_segment();
            return false;
        };
        segment.is_concealment = true;
        segment.concealment_budget -= 1;
        segment.span = segment.span.end..segment.span.end + FRAME_SAMPLE_COUNT as f64;
        if let Some(synthesizer) = &mut self.synthesizer {
            synthesizer.load_concealment(segment.concealment_budget == 0);
        }
        true
    }
}
