//! The audio that a pipe has delivered ahead of its ticks, and how long that audio waits.
//!
//! The backlog of a recording grows, shrinks or is full. One that stays level belongs to a live
//! writer, and is only delay, so it is removed. See `journal/pipe-delay.md`.

use std::collections::VecDeque;
use std::io::Read;
use std::time::Duration;

use quayvox_audio::{SAMPLE_RATE, measure_peak};
use quayvox_protocol::time::LocalTime;

use super::ticker::{BLOCK_LENGTH, SampleBlock, convert_millis_to_blocks};

const SAMPLE_SIZE: usize = size_of::<i16>();
const BLOCK_SIZE: usize = BLOCK_LENGTH * SAMPLE_SIZE;
/// Beyond this, the writer is paced by backpressure.
const CAPACITY: usize = convert_millis_to_blocks(30_000);
/// Longer than the chunks of any usual recorder.
const WINDOW_TICK_COUNT: usize = convert_millis_to_blocks(600);
/// A backlog is level if its minimum differs by at most this much between windows.
const LEVEL_TOLERANCE_BLOCK_COUNT: usize = convert_millis_to_blocks(20);
/// A greater excess is discarded without waiting one window for silence.
const MAX_EXCESS_BLOCK_COUNT: usize = convert_millis_to_blocks(80);
/// A writer of chunks this long misses the deadline anyway, so it keeps as much against its jitter.
const RESERVE_BLOCK_COUNT: usize = convert_millis_to_blocks(20);
const SILENCE_PEAK: f32 = 0.01;

#[derive(Default)]
pub struct Backlog {
    bytes: VecDeque<u8>,
    /// The number of samples that were taken or discarded, and of the silence that replaced others.
    position: u64,
    tick_count: usize,
    /// The least block counts of the current window and the previous one.
    window_minima: [usize; 2],
    /// For the same windows, the earliest capture time of position 0 that an arrival implies.
    window_origins: [Option<i64>; 2],
    /// The reads of the current window.
    read_count: usize,
    /// This many silent blocks are still to be discarded.
    pub excess_block_count: usize,
}

pub fn is_silent(block: &SampleBlock) -> bool {
    measure_peak(block) < SILENCE_PEAK
}

fn convert_position_to_micros(position: u64) -> i64 {
    (Duration::from_secs(position) / SAMPLE_RATE).as_micros() as i64
}

impl Backlog {
    pub fn get_block_count(&self) -> usize {
        self.bytes.len() / BLOCK_SIZE
    }

    pub fn is_full(&self) -> bool {
        self.get_block_count() >= CAPACITY
    }

    /// Returns the positions of the buffered samples.
    pub fn get_positions(&self) -> std::ops::Range<u64> {
        self.position..self.position + (self.bytes.len() / SAMPLE_SIZE) as u64
    }

    pub fn append_bytes(&mut self, now: LocalTime, bytes: &[u8]) {
        self.bytes.extend(bytes);
        self.read_count += 1;
        let origin = now.as_micros() as i64 - convert_position_to_micros(self.get_positions().end);
        self.window_origins[0] = Some(self.window_origins[0].map_or(origin, |old| old.min(origin)));
    }

    /// Returns the age at `now` of the next sample, if the writer is live: its earliest write then
    /// ended with a sample that it had just captured.
    pub fn get_age(&self, now: LocalTime) -> Option<Duration> {
        let origin = self.window_origins.into_iter().flatten().min()?;
        let age_micros =
            now.as_micros() as i64 - origin - convert_position_to_micros(self.position);
        Some(Duration::from_micros(age_micros.max(0) as u64))
    }

    pub fn discard_blocks(&mut self, max_count: usize) {
        let block_count = self.get_block_count().min(max_count);
        self.bytes.drain(..block_count * BLOCK_SIZE);
        self.position += (block_count * BLOCK_LENGTH) as u64;
        self.excess_block_count = 0;
    }

    /// Pads a partial block with silence.
    fn pop_block(&mut self) -> SampleBlock {
        let mut samples = [[0; SAMPLE_SIZE]; BLOCK_LENGTH];
        let length = BLOCK_LENGTH.min(self.bytes.len() / SAMPLE_SIZE);
        self.bytes
            .read_exact(samples[..length].as_flattened_mut())
            .expect("the bytes are buffered");
        self.position += BLOCK_LENGTH as u64;
        if length < BLOCK_LENGTH {
            (self.window_origins, self.excess_block_count) = ([None; 2], 0);
        }
        samples.map(|bytes| f32::from(i16::from_le_bytes(bytes)) / 32768.0)
    }

    /// Returns the block of the next tick.
    pub fn take_block(&mut self) -> SampleBlock {
        self.update_excess();
        let mut block = self.pop_block();
        while self.excess_block_count.min(self.get_block_count()) > 0 && is_silent(&block) {
            self.excess_block_count -= 1;
            block = self.pop_block();
        }
        block
    }

    fn update_excess(&mut self) {
        self.window_minima[0] = self.window_minima[0].min(self.get_block_count());
        self.tick_count += 1;
        if !self.tick_count.is_multiple_of(WINDOW_TICK_COUNT) {
            return;
        }
        if self.window_origins[0].is_some() {
            self.window_origins = [None, self.window_origins[0]];
        }
        let [current, previous] = self.window_minima;
        self.window_minima = [usize::MAX, current];
        let is_level =
            current.abs_diff(previous) <= LEVEL_TOLERANCE_BLOCK_COUNT && current < CAPACITY / 2;
        let had_excess = self.excess_block_count > 0;
        let has_long_chunks =
            std::mem::take(&mut self.read_count) <= WINDOW_TICK_COUNT / RESERVE_BLOCK_COUNT + 1;
        // The block of the current tick is no excess.
        let kept_count = 1 + if has_long_chunks { RESERVE_BLOCK_COUNT } else { 0 };
        self.excess_block_count =
            if is_level { current.min(previous).saturating_sub(kept_count) } else { 0 };
        if had_excess || self.excess_block_count > MAX_EXCESS_BLOCK_COUNT {
            self.discard_blocks(self.excess_block_count);
        }
    }
}
