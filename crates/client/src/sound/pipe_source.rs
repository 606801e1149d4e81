//! A pipe as the microphone. Its writer is either live, and must not gain delay, or a recording,
//! which must lose nothing.

use std::fs::File;
use std::io::Read;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use quayvox_audio::{FRAME_DURATION, FRAME_SAMPLE_COUNT, convert_samples_to_duration};
use quayvox_protocol::time::LocalTime;

use super::pipe_backlog::{Backlog, is_silent};
use super::stream::{CapturedBlock, InputMark, MAX_INPUT_DELAY, Source};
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
/// A tick waits this long for a late block, so that a writer's jitter needs no standing backlog.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(15);
/// 0.2% of a block, which playout follows by resampling.
const MAX_LATENCY_SLEW: Duration = Duration::from_micros(10);
/// A live writer catches up after an underrun of at most this length.
const MAX_CATCH_UP_BLOCK_COUNT: usize = convert_millis_to_blocks(150);

#[derive(Clone, Copy, PartialEq)]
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
    /// The underruns since the last stall, less the blocks taken since. It grows for a writer that
    /// delivers under half of the speech.
    block_deficit: usize,
    /// The ticks since the last underrun for which `latency` has been below `BLOCK_TIMEOUT`.
    prompt_tick_count: usize,
    phase: Phase,
    is_recording: bool,
    /// The backlog was written before the start or under backpressure, so the time of a write says
    /// nothing about the time of its audio.
    is_read_ahead: bool,
    last_read_at: LocalTime,
    /// The age of the latest block of a live writer at its tick.
    latency: Duration,
    /// The same age, if it is too great for capture times to include.
    excessive_latency: Option<Duration>,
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
            block_deficit: 0,
            phase: Phase::Waiting { tick_count: 0 },
            prompt_tick_count: 0,
            is_recording: false,
            is_read_ahead: false,
            last_read_at: LocalTime::default(),
            latency: Duration::ZERO,
            excessive_latency: None,
            context: context.clone(),
        }
    }

    fn read_input(&mut self, now: LocalTime) {
        let Some(input) = &mut self.input else { return };
        if self.backlog.is_full()
            || poll(&mut [PollFd::new(input.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO)
                != Ok(1)
        {
            return;
        }
        match input.read(&mut self.read_buffer) {
            Ok(size @ 1..) => {
                self.backlog.append_bytes(now, &self.read_buffer[..size]);
                self.is_read_ahead |= self.backlog.is_full();
                self.last_read_at = now;
            }
            result => {
                self.input = None;
                self.end_notice =
                    Some(Notice::InputEnded { error: result.err().map(|error| error.to_string()) });
            }
        }
    }

    /// Schedules the removal of the backlog that a live writer has gained in `tick_count` idle ticks.
    fn remove_lag(&mut self, tick_count: usize) {
        if tick_count.max(self.backlog.get_block_count()) <= MAX_CATCH_UP_BLOCK_COUNT {
            self.backlog.excess_block_count += tick_count;
        }
    }

    /// A step in the capture times makes listeners drop as much audio, so it waits for silence.
    fn update_latency(&mut self, time: LocalTime, block: &SampleBlock) {
        let (age, is_live) =
            (self.backlog.get_age(time), !(self.is_recording || self.is_read_ahead));
        self.excessive_latency = age.filter(|age| is_live && *age > MAX_INPUT_DELAY);
        // Audio that is written further ahead is a recording, which is captured as it plays.
        let Some(age) = age.filter(|age| *age <= MAX_INPUT_DELAY) else {
            return;
        };
        let max_step = if is_silent(block) { MAX_INPUT_DELAY } else { MAX_LATENCY_SLEW };
        self.latency = age.clamp(self.latency.saturating_sub(max_step), self.latency + max_step);
    }

    fn is_block_awaited(&self) -> bool {
        self.phase == Phase::Running
            && self.input.is_some()
            && self.consecutive_underrun_count == 0
            && self.backlog.get_block_count() == 0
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
                    self.remove_lag(START_TICK_COUNT + 1);
                } else {
                    self.is_read_ahead = true;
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
                self.is_read_ahead &= block_count > 0;
                if block_count > 0 && self.consecutive_underrun_count > 0 {
                    // Unless the writer was keeping up with no backlog, its chunks need the new lead.
                    if std::mem::take(&mut self.prompt_tick_count) > MAX_CATCH_UP_BLOCK_COUNT {
                        self.remove_lag(self.consecutive_underrun_count);
                    }
                } else if block_count > 0 {
                    self.prompt_tick_count =
                        if self.latency < BLOCK_TIMEOUT { self.prompt_tick_count + 1 } else { 0 };
                }
                self.consecutive_underrun_count =
                    if block_count > 0 { 0 } else { self.consecutive_underrun_count + 1 };
                self.block_deficit = match self.consecutive_underrun_count {
                    0 => self.block_deficit.saturating_sub(1),
                    STALL_BLOCK_COUNT.. => 0,
                    _ => (self.block_deficit + 1).min(2 * STALL_BLOCK_COUNT),
                };
                if let Some(notice) = self.end_notice.take_if(|_| block_count == 0) {
                    self.context.publish_notice(notice);
                }
                return Some(self.backlog.take_block());
            }
        }
        None
    }
}

impl Source for PipeSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(CapturedBlock)) {
        self.read_input(now);
        while self.get_deadline() <= Some(now)
            && let Some(tick) = self.ticker.poll_tick(now)
        {
            if matches!(
                (&tick, self.phase),
                (Tick::Missed, Phase::Running | Phase::Flushing { .. })
            ) {
                if self.is_recording {
                    continue;
                }
                self.phase = Phase::Flushing { remaining_ticks: FLUSH_TICK_COUNT };
            }
            if self.ticker.get_deadline() <= now {
                self.read_input(now);
            }
            let block = self.take_block();
            if let Tick::Due(time) = tick {
                if let Some(block) = &block {
                    self.update_latency(time, block);
                }
                capture(CapturedBlock {
                    samples: &block.unwrap_or(SILENT_BLOCK),
                    end_time: time - self.latency,
                    latency: self.latency,
                    end_position: self.backlog.get_positions().start,
                });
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
        let timeout = if self.is_block_awaited() { BLOCK_TIMEOUT } else { Duration::ZERO };
        Some(self.ticker.get_deadline() + timeout)
    }

    /// Each write wakes the engine thread, because its time dates the samples.
    fn request_wake_up(&self, _missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        self.input.as_ref().filter(|_| !self.backlog.is_full()).map(File::as_fd)
    }

    fn get_latency(&self) -> Duration {
        self.excessive_latency.unwrap_or(self.latency)
    }

    fn get_mark(&self, now: LocalTime) -> InputMark {
        let positions = self.backlog.get_positions();
        if self.phase != Phase::Running || self.is_read_ahead {
            return InputMark { position: positions.start, delay: Duration::ZERO };
        }
        // A live writer of large chunks still holds what it has captured since its last write.
        let unwritten_duration = (now - self.last_read_at).min(self.latency);
        let unwritten_frame_count = unwritten_duration.div_duration_f64(FRAME_DURATION) as u64;
        let position = positions.end + unwritten_frame_count * FRAME_SAMPLE_COUNT as u64;
        InputMark {
            position,
            delay: convert_samples_to_duration((position - positions.start) as usize),
        }
    }

    fn is_lost(&self) -> bool {
        self.consecutive_underrun_count.max(self.block_deficit) >= STALL_BLOCK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::ops::Range;
    use std::os::fd::OwnedFd;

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
                source.read_blocks(now, &mut |block| {
                    captured.push((tick, (block.samples[0] * 32768.0) as i16))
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
    fn dates_each_block_of_a_live_writer_by_its_capture_and_marks_the_unwritten_audio() {
        for chunk_length in [1i16, 4, 20, 25] {
            let (reader, mut writer) = std::io::pipe().unwrap();
            let mut source =
                PipeSource::new(OwnedFd::from(reader).into(), &Context::create().unwrap().0);
            source.mark_ready();
            // Block `number` ends at `get_time(5 * number + 2)`.
            let get_time =
                |millis: i16| LocalTime::MIN_START + Duration::from_millis(millis as u64);
            for millis in 0..6000i16 {
                if millis % (5 * chunk_length) == 2 {
                    for number in millis / 5 - chunk_length + 1..=millis / 5 {
                        let block = [number.to_le_bytes(); BLOCK_LENGTH];
                        writer.write_all(block.as_flattened()).unwrap();
                    }
                }
                let mut last_block = None;
                source.read_blocks(get_time(millis), &mut |block| {
                    last_block = Some((
                        (block.samples[0] * 32768.0) as i16,
                        block.end_time,
                        block.end_position,
                    ));
                });
                if let Some((number, end_time, end_position)) = last_block.filter(|_| millis > 3000)
                {
                    assert_eq!(end_time, get_time(5 * number + 2), "chunk_length {chunk_length}");
                    let age_millis = millis - (5 * number + 2);
                    assert!(age_millis < 5 * chunk_length + 5, "age {age_millis} ms");
                    let mark_millis =
                        (source.get_mark(get_time(millis)).position - end_position) / 48;
                    assert!((0..20).contains(&(age_millis - mark_millis as i16)));
                }
            }
        }
    }

    /// Returns the latency of the source, and that of its last block, which listeners see.
    fn measure_latencies_of_250_ms_chunks() -> (Duration, Duration) {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut source =
            PipeSource::new(OwnedFd::from(reader).into(), &Context::create().unwrap().0);
        source.mark_ready();
        let mut block_latency = Duration::ZERO;
        for tick in 1..1000 {
            if tick % 50 == 0 {
                writer.write_all(&[0; 2 * BLOCK_LENGTH * 50]).unwrap();
            }
            let now = LocalTime::MIN_START + Duration::from_millis(5 * tick);
            source.read_blocks(now, &mut |block| block_latency = now - block.end_time);
        }
        (source.get_latency(), block_latency)
    }

    #[test]
    fn the_latency_includes_the_wait_of_250_ms_chunks() {
        let (latency, _) = measure_latencies_of_250_ms_chunks();
        assert!(latency >= Duration::from_millis(240), "the latency is {latency:?}");
    }

    #[test]
    #[should_panic(expected = "known issue:")]
    fn capture_times_include_the_wait_of_250_ms_chunks() {
        let (_, latency) = measure_latencies_of_250_ms_chunks();
        assert!(latency >= Duration::from_millis(240), "known issue: the latency is {latency:?}");
    }

    #[test]
    fn is_lost_while_the_writer_delivers_under_half_of_the_blocks() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let mut source =
            PipeSource::new(OwnedFd::from(reader).into(), &Context::create().unwrap().0);
        source.mark_ready();
        let mut now = LocalTime::MIN_START;
        for (third_count, expected) in [(3, false), (2, false), (1, true), (3, false)] {
            for tick in 0..600 {
                if tick / 4 % 3 < third_count {
                    writer.write_all(&[1; 2 * BLOCK_LENGTH]).unwrap();
                }
                now += Duration::from_millis(5);
                source.read_blocks(now, &mut |_| {});
                assert!(tick < 400 || source.is_lost() == expected, "{third_count}/3, tick {tick}");
            }
        }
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
