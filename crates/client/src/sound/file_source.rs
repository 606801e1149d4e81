//! A WAV file or standard input as the microphone. A thread reads it, so the engine never blocks.

use std::io::{self, BufReader, Read};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use hound::{SampleFormat, WavReader};
use quayvox_audio::{SAMPLE_RATE, measure_peak};
use quayvox_protocol::time::LocalTime;

use super::Source;
use super::converter::RateConverter;
use super::ticker::{
    BLOCK_LENGTH, SILENT_BLOCK, STALL_BLOCK_COUNT, SampleBlock, Tick, Ticker,
    convert_millis_to_blocks,
};
use crate::context::Context;
use crate::notice::Notice;

const QUEUE_CAPACITY: usize = convert_millis_to_blocks(500);
const REFILL_INTERVAL: Duration = Duration::from_millis(100);
/// After an underrun, a live writer gets this much of a lead, which absorbs its jitter.
const PREFILL_BLOCK_COUNT: usize = convert_millis_to_blocks(10);
const BACKLOG_WINDOW_TICK_COUNT: usize = convert_millis_to_blocks(2000);
/// A live writer's standing backlog above this is removed during silence.
const MAX_BACKLOG_BLOCK_COUNT: usize = convert_millis_to_blocks(30);
const SILENCE_PEAK: f32 = 0.01;

pub struct FileSource {
    blocks: Receiver<SampleBlock>,
    ticker: Ticker,
    is_ready: bool,
    /// The input is available faster than real time, so its backlog is not delay.
    is_recording: bool,
    remaining_prefill_ticks: usize,
    window_tick_count: usize,
    window_min_backlog: usize,
    excess_block_count: usize,
    consecutive_underrun_count: usize,
}

impl FileSource {
    fn new(blocks: Receiver<SampleBlock>, is_recording: bool) -> Self {
        Self {
            blocks,
            ticker: Ticker::default(),
            is_ready: false,
            is_recording,
            remaining_prefill_ticks: 0,
            window_tick_count: 0,
            window_min_backlog: 0,
            excess_block_count: 0,
            consecutive_underrun_count: 0,
        }
    }

    pub fn open_silence() -> Self {
        Self::new(crossbeam_channel::never(), true)
    }

    pub fn open_pipe(context: &Context) -> Self {
        let mut input = BufReader::new(io::stdin());
        let samples = std::iter::from_fn(move || {
            let mut bytes = [0; 2];
            match input.read_exact(&mut bytes) {
                Ok(()) => Some(Ok(f32::from(i16::from_le_bytes(bytes)) / 32768.0)),
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
                Err(error) => Some(Err(error.into())),
            }
        });
        let converter =
            RateConverter::new(SAMPLE_RATE, SAMPLE_RATE).expect("the engine's rate is valid");
        Self::new(spawn_reader(Box::new(samples), 1, converter, context), false)
    }

    pub fn open_wav(path: &Path, context: &Context) -> anyhow::Result<Self> {
        let describe_error = || format!("cannot read --input {} as a PCM WAV file", path.display());
        let reader = WavReader::open(path).with_context(describe_error)?;
        let format = reader.spec();
        let converter =
            RateConverter::new(format.sample_rate, SAMPLE_RATE).with_context(describe_error)?;
        let full_scale = 2f32.powi(i32::from(format.bits_per_sample) - 1);
        let samples: Samples = match format.sample_format {
            SampleFormat::Float => Box::new(reader.into_samples()),
            SampleFormat::Int => Box::new(
                reader.into_samples::<i32>().map(move |sample| Ok(sample? as f32 / full_scale)),
            ),
        };
        Ok(Self::new(spawn_reader(samples, format.channels.into(), converter, context), true))
    }

    fn take_block(&mut self) -> Option<SampleBlock> {
        let backlog = self.blocks.len();
        self.is_recording |= backlog == QUEUE_CAPACITY;
        let is_underrun = backlog == 0 && self.is_ready && !self.is_recording;
        self.consecutive_underrun_count =
            if is_underrun { self.consecutive_underrun_count + 1 } else { 0 };
        if self.is_recording {
            return self.is_ready.then(|| self.blocks.try_recv().ok())?;
        }
        self.record_backlog(backlog);
        if backlog == 0 {
            self.remaining_prefill_ticks = PREFILL_BLOCK_COUNT;
            return None;
        }
        if self.remaining_prefill_ticks > 0 {
            self.remaining_prefill_ticks -= 1;
            return None;
        }
        let block = self.blocks.try_recv().ok()?;
        if self.excess_block_count > 0 && measure_peak(&block) < SILENCE_PEAK {
            self.excess_block_count -= 1;
            return self.blocks.try_recv().ok();
        }
        Some(block)
    }

    fn record_backlog(&mut self, backlog: usize) {
        self.window_min_backlog = self.window_min_backlog.min(backlog);
        if self.window_tick_count.is_multiple_of(BACKLOG_WINDOW_TICK_COUNT) {
            self.excess_block_count =
                self.window_min_backlog.saturating_sub(MAX_BACKLOG_BLOCK_COUNT);
            self.window_min_backlog = usize::MAX;
        }
        self.window_tick_count += 1;
    }
}

impl Source for FileSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(LocalTime, &[f32])) {
        while let Some(tick) = self.ticker.poll_tick(now) {
            let block = self.take_block().unwrap_or(SILENT_BLOCK);
            if let Tick::Due(time) = tick {
                capture(time, &block);
            }
        }
    }

    fn get_deadline(&self) -> Option<LocalTime> {
        Some(self.ticker.get_deadline())
    }

    fn is_lost(&self) -> bool {
        self.consecutive_underrun_count >= STALL_BLOCK_COUNT
    }

    fn mark_ready(&mut self) {
        self.is_ready = true;
    }
}

/// Interleaved samples.
type Samples = Box<dyn Iterator<Item = hound::Result<f32>> + Send>;

fn spawn_reader(
    samples: Samples,
    channel_count: usize,
    converter: RateConverter,
    context: &Context,
) -> Receiver<SampleBlock> {
    let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
    let context = context.clone();
    thread::spawn(move || {
        let error = send_blocks(samples, channel_count, converter, &sender).err();
        while !sender.is_empty() {
            thread::sleep(quayvox_audio::FRAME_DURATION);
        }
        context.publish_notice(Notice::InputEnded { error: error.map(|error| error.to_string()) });
    });
    receiver
}

fn send_blocks(
    mut samples: Samples,
    channel_count: usize,
    mut converter: RateConverter,
    sender: &Sender<SampleBlock>,
) -> anyhow::Result<()> {
    let mut pending = Vec::new();
    loop {
        let mut mono_block = SILENT_BLOCK;
        let mut sample_count = 0;
        for sample in samples.by_ref().take(BLOCK_LENGTH * channel_count) {
            let sample = sample?;
            if sample.is_finite() {
                mono_block[sample_count / channel_count] +=
                    sample.clamp(-1.0, 1.0) / channel_count as f32;
            }
            sample_count += 1;
        }
        if sample_count == 0 {
            return Ok(());
        }
        pending.extend_from_slice(converter.convert_samples(&mono_block));
        while let Some(block) = pending.first_chunk() {
            // A blocked sender would cost one wake-up per block.
            while sender.is_full() {
                thread::sleep(REFILL_INTERVAL);
            }
            sender.send(*block)?;
            pending.drain(..BLOCK_LENGTH);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recording_on_a_pipe_waits_until_the_headset_is_ready() {
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        (0..QUEUE_CAPACITY).for_each(|index| sender.send([index as f32; BLOCK_LENGTH]).unwrap());
        let mut source = FileSource::new(receiver, false);
        assert_eq!(source.take_block(), None);
        source.mark_ready();
        assert!(
            std::iter::from_fn(|| source.take_block())
                .map(|block| block[0] as usize)
                .eq(0..QUEUE_CAPACITY)
        );
    }

    #[test]
    fn removes_a_live_writers_backlog_only_during_silence() {
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        (0..50).for_each(|_| sender.send([0.5; BLOCK_LENGTH]).unwrap());
        let mut source = FileSource::new(receiver, false);
        for (level, expected_backlog) in [(0.5, 50), (0.0, MAX_BACKLOG_BLOCK_COUNT - 1)] {
            for _ in 0..2 * BACKLOG_WINDOW_TICK_COUNT {
                sender.send([level; BLOCK_LENGTH]).unwrap();
                assert!(source.take_block().is_some());
            }
            assert_eq!(sender.len(), expected_backlog);
        }
    }
}
