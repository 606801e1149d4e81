//! One stream's received frames, released in sequence order and at most once.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{AudioTime, CodecMode, Payload};

/// Twice the frames of the longest delay, 300 ms.
const MAX_QUEUED_FRAMES: usize = 32;

/// A received frame. `tag` is the caller's stamp, returned to its gate and in [`crate::PlayedFrame`].
#[derive(Clone, Debug)]
pub struct Frame<T> {
    pub tag: T,
    /// Increases by 1 for each frame of a burst, and wraps.
    pub sequence: u32,
    /// When the frame's first sample entered the talker's engine, on the listener's clock.
    pub capture_time: AudioTime,
    /// The latest play time, whatever the delay limit.
    pub expiry_time: AudioTime,
    pub starts_burst: bool,
    pub ends_burst: bool,
    pub payload: Payload,
}

impl<T> Frame<T> {
    pub(crate) fn get_pipeline_delay(&self) -> Duration {
        CodecMode::from_payload(self.payload.as_bytes()).get_pipeline_delay()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InsertOutcome {
    /// The first copy. It is dropped at playout if it is past the delay limit.
    Queued,
    /// The first copy, but a later frame has already left the queue.
    Late,
    /// A copy was received before, or the frame is at least 64 frames behind the high-water mark.
    Duplicate,
    QueueFull,
}

#[derive(Debug)]
pub(crate) struct FrameQueue<T> {
    pub frames: VecDeque<Frame<T>>,
    /// The sequence of the last frame that left the queue.
    pub high_water_mark: Option<u32>,
    /// Bit `n` is set if sequence `high_water_mark - n` was received.
    received_bitmap: u64,
}

fn subtract_sequences(left: u32, right: u32) -> i32 {
    left.wrapping_sub(right) as i32
}

impl<T> FrameQueue<T> {
    pub fn new(high_water_mark: Option<u32>) -> Self {
        Self { frames: VecDeque::new(), high_water_mark, received_bitmap: u64::MAX }
    }

    pub fn insert_frame(&mut self, frame: Frame<T>) -> InsertOutcome {
        if let Some(mark) = self.high_water_mark
            && subtract_sequences(frame.sequence, mark) <= 0
        {
            let bit = 1u64.unbounded_shl(mark.wrapping_sub(frame.sequence));
            let is_first_copy = bit & !self.received_bitmap != 0;
            self.received_bitmap |= bit;
            return if is_first_copy { InsertOutcome::Late } else { InsertOutcome::Duplicate };
        }
        let compare =
            |queued: &Frame<T>| subtract_sequences(queued.sequence, frame.sequence).cmp(&0);
        match self.frames.binary_search_by(compare) {
            Ok(_) => InsertOutcome::Duplicate,
            Err(_) if self.frames.len() >= MAX_QUEUED_FRAMES => InsertOutcome::QueueFull,
            Err(index) => {
                self.frames.insert(index, frame);
                InsertOutcome::Queued
            }
        }
    }

    /// Returns whether the first frame is a burst's padding that lies after the next burst's start.
    pub fn is_first_frame_overtaken(&self) -> bool {
        let pair = self.frames.front().zip(self.frames.get(1));
        pair.is_some_and(|(first, second)| second.capture_time < first.capture_time)
    }

    pub fn pop_frame(&mut self) -> Option<Frame<T>> {
        let frame = self.frames.pop_front()?;
        let advance =
            self.high_water_mark.map_or(u32::MAX, |mark| frame.sequence.wrapping_sub(mark));
        self.received_bitmap = self.received_bitmap.unbounded_shl(advance) | 1;
        self.high_water_mark = Some(frame.sequence);
        Some(frame)
    }

    /// Returns whether the frame before `frame` in its burst has yet to arrive.
    pub fn is_predecessor_missing(&self, frame: &Frame<T>) -> bool {
        !frame.starts_burst && self.high_water_mark != Some(frame.sequence.wrapping_sub(1))
    }
}
