//! The audio that a pipe has delivered ahead of its ticks.
//!
//! The backlog of a recording grows, shrinks or is full. One that stays level belongs to a live
//! writer: it is delay that no timestamp shows, so it is removed.

use std::collections::VecDeque;
use std::io::Read;

use quayvox_audio::measure_peak;

use super::ticker::{BLOCK_LENGTH, SampleBlock, convert_millis_to_blocks};

const BLOCK_SIZE: usize = BLOCK_LENGTH * size_of::<i16>();
/// Beyond this, the writer is paced by backpressure.
const CAPACITY: usize = convert_millis_to_blocks(30_000);
/// After an underrun, the writer gets this much of a lead, which absorbs its jitter.
const PREFILL_BLOCK_COUNT: usize = convert_millis_to_blocks(10);
/// Longer than the chunks of any usual recorder.
const WINDOW_TICK_COUNT: usize = convert_millis_to_blocks(600);
/// A backlog is level if its minimum differs by at most this much between windows.
const LEVEL_TOLERANCE_BLOCK_COUNT: usize = convert_millis_to_blocks(20);
/// A level backlog is reduced to this during silence.
const TARGET_BLOCK_COUNT: usize = convert_millis_to_blocks(20);
/// A greater excess is discarded without waiting for silence.
const MAX_EXCESS_BLOCK_COUNT: usize = convert_millis_to_blocks(80);
const SILENCE_PEAK: f32 = 0.01;

#[derive(Default)]
pub struct Backlog {
    pub bytes: VecDeque<u8>,
    remaining_prefill_ticks: usize,
    tick_count: usize,
    /// The least block counts of the current window and the previous one.
    window_minima: [usize; 2],
    excess_block_count: usize,
}

impl Backlog {
    pub fn get_block_count(&self) -> usize {
        self.bytes.len() / BLOCK_SIZE
    }

    pub fn is_full(&self) -> bool {
        self.get_block_count() >= CAPACITY
    }

    pub fn discard_blocks(&mut self, max_count: usize) {
        self.bytes.drain(..self.get_block_count().min(max_count) * BLOCK_SIZE);
        self.excess_block_count = 0;
    }

    fn pop_block(&mut self) -> Option<SampleBlock> {
        let mut samples = [[0; 2]; BLOCK_LENGTH];
        (self.get_block_count() > 0)
            .then(|| self.bytes.read_exact(samples.as_flattened_mut()))?
            .ok()?;
        Some(samples.map(|bytes| f32::from(i16::from_le_bytes(bytes)) / 32768.0))
    }

    /// Returns the block of the next tick.
    pub fn take_block(&mut self) -> Option<SampleBlock> {
        self.update_excess();
        if self.get_block_count() == 0 {
            self.remaining_prefill_ticks = PREFILL_BLOCK_COUNT;
            return None;
        }
        if self.remaining_prefill_ticks > 0 {
            self.remaining_prefill_ticks -= 1;
            return None;
        }
        let block = self.pop_block()?;
        if self.excess_block_count > 0 && measure_peak(&block) < SILENCE_PEAK {
            self.excess_block_count -= 1;
            return self.pop_block();
        }
        Some(block)
    }

    fn update_excess(&mut self) {
        self.window_minima[0] = self.window_minima[0].min(self.get_block_count());
        self.tick_count += 1;
        if !self.tick_count.is_multiple_of(WINDOW_TICK_COUNT) {
            return;
        }
        let [current, previous] = self.window_minima;
        self.window_minima = [usize::MAX, current];
        let is_level =
            current.abs_diff(previous) <= LEVEL_TOLERANCE_BLOCK_COUNT && current < CAPACITY / 2;
        self.excess_block_count =
            if is_level { current.saturating_sub(TARGET_BLOCK_COUNT) } else { 0 };
        if self.excess_block_count > MAX_EXCESS_BLOCK_COUNT {
            self.discard_blocks(self.excess_block_count);
        }
    }
}
