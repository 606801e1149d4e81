//! A pipe as a live microphone. Its backlog is delay that no timestamp shows, so it is bounded.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Read;
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use quayvox_audio::measure_peak;
use quayvox_protocol::time::LocalTime;

use super::Source;
use super::ticker::{
    BLOCK_LENGTH, SILENT_BLOCK, STALL_BLOCK_COUNT, SampleBlock, Tick, Ticker,
    convert_millis_to_blocks,
};
use crate::context::Context;
use crate::notice::Notice;

const BLOCK_SIZE: usize = BLOCK_LENGTH * size_of::<i16>();
/// The default capacity of a pipe.
const READ_SIZE: usize = 65_536;
/// After an underrun, the writer gets this much of a lead, which absorbs its jitter.
const PREFILL_BLOCK_COUNT: usize = convert_millis_to_blocks(10);
const BACKLOG_WINDOW_TICK_COUNT: usize = convert_millis_to_blocks(500);
/// A window's least backlog is reduced to this during silence, and to twice this during sound.
const STANDING_BACKLOG_BLOCK_COUNT: usize = convert_millis_to_blocks(20);
/// A greater backlog is discarded at once.
const MAX_BACKLOG_BLOCK_COUNT: usize = convert_millis_to_blocks(200);
const SILENCE_PEAK: f32 = 0.01;

#[derive(Default)]
struct Backlog {
    bytes: VecDeque<u8>,
    remaining_prefill_ticks: usize,
    window_tick_count: usize,
    window_min_block_count: usize,
    excess_block_count: usize,
}

impl Backlog {
    fn get_block_count(&self) -> usize {
        self.bytes.len() / BLOCK_SIZE
    }

    fn discard_blocks(&mut self) {
        self.bytes.drain(..self.get_block_count() * BLOCK_SIZE);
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
    fn take_block(&mut self) -> Option<SampleBlock> {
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
        let allowed_excess =
            if measure_peak(&block) < SILENCE_PEAK { 0 } else { STANDING_BACKLOG_BLOCK_COUNT };
        if self.excess_block_count > allowed_excess {
            self.excess_block_count -= 1;
            return self.pop_block();
        }
        Some(block)
    }

    fn update_excess(&mut self) {
        self.window_min_block_count = self.window_min_block_count.min(self.get_block_count());
        if self.window_tick_count.is_multiple_of(BACKLOG_WINDOW_TICK_COUNT) {
            self.excess_block_count =
                self.window_min_block_count.saturating_sub(STANDING_BACKLOG_BLOCK_COUNT);
            self.window_min_block_count = usize::MAX;
        }
        self.window_tick_count += 1;
    }
}

pub struct PipeSource {
    /// `None` after its end.
    input: Option<File>,
    read_buffer: Vec<u8>,
    backlog: Backlog,
    ticker: Ticker,
    consecutive_underrun_count: usize,
    has_reported_overrun: bool,
    context: Context,
}

impl PipeSource {
    pub fn new(input: File, context: &Context) -> Self {
        Self {
            input: Some(input),
            read_buffer: vec![0; READ_SIZE],
            backlog: Backlog::default(),
            ticker: Ticker::default(),
            consecutive_underrun_count: 0,
            has_reported_overrun: false,
            context: context.clone(),
        }
    }

    fn read_input(&mut self) {
        let Some(input) = &mut self.input else { return };
        if poll(&mut [PollFd::new(input.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) != Ok(1) {
            return;
        }
        match input.read(&mut self.read_buffer) {
            Ok(size @ 1..) => self.backlog.bytes.extend(&self.read_buffer[..size]),
            result => {
                self.input = None;
                self.context.publish_notice(Notice::InputEnded {
                    error: result.err().map(|error| error.to_string()),
                });
            }
        }
    }

    fn handle_overrun(&mut self) {
        self.backlog.discard_blocks();
        if !std::mem::replace(&mut self.has_reported_overrun, true) {
            let message = "discarded audio: `--input -` is over 200 ms ahead of real time; pass a recording as a file";
            self.context.publish_notice(Notice::Error { message: message.into() });
        }
    }
}

impl Source for PipeSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(LocalTime, &[f32])) {
        while let Some(tick) = self.ticker.poll_tick(now) {
            self.read_input();
            let Tick::Due(time) = tick else {
                self.backlog.discard_blocks();
                continue;
            };
            if self.backlog.get_block_count() > MAX_BACKLOG_BLOCK_COUNT {
                self.handle_overrun();
            }
            let block = self.backlog.take_block();
            self.consecutive_underrun_count =
                if block.is_some() { 0 } else { self.consecutive_underrun_count + 1 };
            capture(time, &block.unwrap_or(SILENT_BLOCK));
        }
    }

    fn get_deadline(&self) -> Option<LocalTime> {
        Some(self.ticker.get_deadline())
    }

    fn is_lost(&self) -> bool {
        self.consecutive_underrun_count >= STALL_BLOCK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::ops::Range;
    use std::os::fd::OwnedFd;
    use std::time::Duration;

    use super::*;

    /// Each block's samples hold its tick index. Returns the age in ticks of each captured block.
    fn measure_ages(reader_stall: Range<i16>, writer_stall: Range<i16>) -> Vec<i16> {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut source =
            PipeSource::new(OwnedFd::from(reader).into(), &Context::create().unwrap().0);
        let (mut ages, mut next_index) = (Vec::new(), 1000i16);
        for index in 1000..1800 {
            while !writer_stall.contains(&index) && next_index <= index.min(1700) {
                writer.write_all([next_index.to_le_bytes(); BLOCK_LENGTH].as_flattened()).unwrap();
                next_index += 1;
            }
            if !reader_stall.contains(&index) {
                let now = LocalTime::MIN_START + Duration::from_millis(5 * index as u64);
                source.read_blocks(now, &mut |_, block| {
                    ages.extend((block[0] > 0.0).then_some(index - (block[0] * 32768.0) as i16))
                });
            }
        }
        assert!(source.is_lost(), "the writer stopped 500 ms ago");
        ages
    }

    #[test]
    fn sends_no_backlog_after_a_long_stall_of_either_end() {
        for ages in [measure_ages(1100..1220, 0..0), measure_ages(0..0, 1100..1220)] {
            assert!(ages.len() > 550 && ages.iter().all(|age| *age <= 4), "{ages:?}");
        }
    }

    #[test]
    fn reduces_a_standing_backlog_during_continuous_sound() {
        assert!(measure_ages(0..0, 1100..1130).last() < Some(&10));
    }
}
