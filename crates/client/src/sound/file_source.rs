//! A recording as the microphone. A thread reads it, so the engine never blocks.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use hound::{SampleFormat, WavReader};
use quayvox_audio::SAMPLE_RATE;
use quayvox_protocol::time::LocalTime;

use super::Source;
use super::converter::RateConverter;
use super::ticker::{
    BLOCK_LENGTH, SILENT_BLOCK, SampleBlock, Tick, Ticker, convert_millis_to_blocks,
};
use crate::context::Context;
use crate::notice::Notice;

const QUEUE_CAPACITY: usize = convert_millis_to_blocks(2000);
const REFILL_INTERVAL: Duration = Duration::from_millis(500);

pub struct FileSource {
    blocks: Receiver<SampleBlock>,
    ticker: Ticker,
    is_ready: bool,
}

impl FileSource {
    fn new(blocks: Receiver<SampleBlock>) -> Self {
        Self { blocks, ticker: Ticker::default(), is_ready: false }
    }

    pub fn open_silence() -> Self {
        Self::new(crossbeam_channel::never())
    }

    pub fn open_raw(file: File, context: &Context) -> Self {
        let mut input = BufReader::new(file);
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
        Self::new(spawn_reader(Box::new(samples), 1, converter, context))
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
        Ok(Self::new(spawn_reader(samples, format.channels.into(), converter, context)))
    }
}

impl Source for FileSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(LocalTime, &[f32])) {
        while let Some(tick) = self.ticker.poll_tick(now) {
            let block = self
                .is_ready
                .then(|| self.blocks.try_recv().ok())
                .flatten()
                .unwrap_or(SILENT_BLOCK);
            if let Tick::Due(time) = tick {
                capture(time, &block);
            }
        }
    }

    fn get_deadline(&self) -> Option<LocalTime> {
        Some(self.ticker.get_deadline())
    }

    fn is_lost(&self) -> bool {
        false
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
