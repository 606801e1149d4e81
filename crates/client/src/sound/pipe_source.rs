//! A pipe as the microphone. Its writer is either live, and must not gain delay, or a recording,
//! which must lose nothing.

use std::fs::File;
use std::io::Read;
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use quayvox_protocol::time::LocalTime;

use super::Source;
use super::pipe_backlog::Backlog;
use super::ticker::{
    SILENT_BLOCK, STALL_BLOCK_COUNT, SampleBlock, Tick, Ticker, convert_millis_to_blocks,
};
use crate::context::Context;
use crate::notice::Notice;

/// The default capacity of a pipe.
const READ_SIZE: usize = 65_536;
/// A writer that is further ahead of real time than a pipe can hold is a recording.
const RECORDING_LEAD_BLOCK_COUNT: usize = convert_millis_to_blocks(750);
/// After the headset is ready, a recording that has just started has this long to get ahead.
const START_TICK_COUNT: usize = convert_millis_to_blocks(25);
/// After a stall, a live writer that was blocked has this long to deliver its own backlog.
const FLUSH_TICK_COUNT: usize = convert_millis_to_blocks(50);

#[derive(Clone, Copy)]
enum Phase {
    /// The headset is not ready.
    Waiting {
        tick_count: usize,
    },
    Starting {
        remaining_ticks: usize,
        stale_block_count: usize,
    },
    Flushing {
        remaining_ticks: usize,
    },
    Running,
}

pub struct PipeSource {
    /// `None` after its end.
    input: Option<File>,
    /// Published once the backlog is sent.
    end_notice: Option<Notice>,
    read_buffer: Vec<u8>,
    backlog: Backlog,
    ticker: Ticker,
    consecutive_underrun_count: usize,
    phase: Phase,
    is_recording: bool,
    context: Context,
}

impl PipeSource {
    pub fn new(input: File, context: &Context) -> Self {
        Self {
            input: Some(input),
            end_notice: None,
            read_buffer: vec![0; READ_SIZE],
            backlog: Backlog::default(),
            ticker: Ticker::default(),
            consecutive_underrun_count: 0,
            phase: Phase::Waiting { tick_count: 0 },
            is_recording: false,
            context: context.clone(),
        }
    }

    fn read_input(&mut self) {
        let Some(input) = &mut self.input else { return };
        if self.backlog.is_full()
            || poll(&mut [PollFd::new(input.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO)
                != Ok(1)
        {
            return;
        }
        match input.read(&mut self.read_buffer) {
            Ok(size @ 1..) => self.backlog.bytes.extend(&self.read_buffer[..size]),
            result => {
                self.input = None;
                self.end_notice =
                    Some(Notice::InputEnded { error: result.err().map(|error| error.to_string()) });
            }
        }
    }

    fn take_block(&mut self) -> Option<SampleBlock> {
        let block_count = self.backlog.get_block_count();
        self.is_recording |= self.input.is_none();
        match &mut self.phase {
            Phase::Waiting { tick_count } => {
                *tick_count += 1;
                self.is_recording |= block_count > *tick_count + RECORDING_LEAD_BLOCK_COUNT;
                if self.backlog.is_full() && !self.is_recording {
                    self.backlog.discard_blocks(block_count);
                }
            }
            Phase::Starting { remaining_ticks: 0, stale_block_count } => {
                if !self.is_recording
                    && block_count <= *stale_block_count + RECORDING_LEAD_BLOCK_COUNT
                {
                    self.backlog.discard_blocks(*stale_block_count);
                }
                self.phase = Phase::Running;
            }
            Phase::Starting { remaining_ticks, .. } => *remaining_ticks -= 1,
            Phase::Flushing { remaining_ticks: 0 } => self.phase = Phase::Running,
            Phase::Flushing { remaining_ticks } => {
                *remaining_ticks -= 1;
                self.backlog.discard_blocks(block_count);
            }
            Phase::Running => {
                self.is_recording =
                    self.input.is_none() || block_count > RECORDING_LEAD_BLOCK_COUNT;
                self.consecutive_underrun_count =
                    if block_count > 0 { 0 } else { self.consecutive_underrun_count + 1 };
                if let Some(notice) = self.end_notice.take_if(|_| block_count == 0) {
                    self.context.publish_notice(notice);
                }
                return self.backlog.take_block();
            }
        }
        None
    }
}

impl Source for PipeSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(LocalTime, &[f32])) {
        while let Some(tick) = self.ticker.poll_tick(now) {
            if matches!(
                (&tick, self.phase),
                (Tick::Missed, Phase::Running | Phase::Flushing { .. })
            ) {
                if self.is_recording {
                    continue;
                }
                self.phase = Phase::Flushing { remaining_ticks: FLUSH_TICK_COUNT };
            }
            self.read_input();
            let block = self.take_block();
            if let Tick::Due(time) = tick {
                capture(time, &block.unwrap_or(SILENT_BLOCK));
            }
        }
    }

    fn mark_ready(&mut self) {
        self.phase = Phase::Starting {
            remaining_ticks: START_TICK_COUNT,
            stale_block_count: self.backlog.get_block_count(),
        };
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
    use crate::sound::ticker::BLOCK_LENGTH;

    const BLOCK_COUNT: i16 = 700;

    /// The writer has delivered `get_written_count(tick)` blocks, numbered from 1, by each tick. The
    /// headset is ready at tick 40. Returns the tick and the number of each captured block.
    fn run_source(reader_stall: Range<i16>, get_written_count: fn(i16) -> i16) -> Vec<(i16, i16)> {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut source =
            PipeSource::new(OwnedFd::from(reader).into(), &Context::create().unwrap().0);
        let (mut captured, mut written_count) = (Vec::new(), 0);
        for tick in 0..1200 {
            while written_count < get_written_count(tick).min(BLOCK_COUNT)
                && rustix::io::ioctl_fionread(&writer).unwrap() < 60_000
            {
                written_count += 1;
                writer
                    .write_all([written_count.to_le_bytes(); BLOCK_LENGTH].as_flattened())
                    .unwrap();
            }
            if tick == 40 {
                source.mark_ready();
            }
            if !reader_stall.contains(&tick) {
                let now = LocalTime::MIN_START + Duration::from_millis(5 * tick as u64);
                source.read_blocks(now, &mut |_, block| {
                    captured.push((tick, (block[0] * 32768.0) as i16))
                });
            }
        }
        assert!(source.is_lost(), "the writer has stopped");
        captured.retain(|(_, number)| *number > 0);
        captured
    }

    #[test]
    fn sends_no_backlog_of_a_live_writer_after_the_start_or_a_stall() {
        let captured = run_source(100..400, |tick| tick);
        assert!(
            captured.len() > 330 && captured.iter().all(|(tick, number)| tick - number <= 6),
            "{captured:?}"
        );
    }

    #[test]
    fn removes_a_level_backlog_during_continuous_sound() {
        let captured = run_source(0..0, |tick| if (100..200).contains(&tick) { 100 } else { tick });
        assert!(captured.last() <= Some(&(BLOCK_COUNT + 6, BLOCK_COUNT)));
    }

    #[test]
    fn loses_nothing_of_a_recording_or_of_large_chunks() {
        for captured in [
            run_source(100..400, |_| BLOCK_COUNT),
            run_source(0..0, |tick| if tick < 39 { 0 } else { BLOCK_COUNT }),
            run_source(0..0, |tick| 2 * (tick - 100)),
            run_source(0..0, |tick| tick / 100 * 100),
        ] {
            assert!(captured.iter().map(|(_, number)| *number).eq(1..=BLOCK_COUNT), "{captured:?}");
        }
    }
}
