//! A recording as the microphone. A thread reads it, so the engine never blocks.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use quayvox_audio::SAMPLE_RATE;
use quayvox_protocol::time::LocalTime;

use super::converter::RateConverter;
use super::stream::{CapturedBlock, Source};
use super::ticker::{
    BLOCK_LENGTH, SILENT_BLOCK, SampleBlock, Tick, Ticker, convert_millis_to_blocks,
};
use super::wav::WavReader;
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
        let converter =
            RateConverter::new(SAMPLE_RATE, SAMPLE_RATE).expect("the engine's rate is valid");
        Self::new(spawn_reader(WavReader::from_raw(BufReader::new(file)), converter, context))
    }

    pub fn open_wav(path: &Path, context: &Context) -> anyhow::Result<Self> {
        let describe_error = || format!("cannot read --input {} as a PCM WAV file", path.display());
        let file = File::open(path).with_context(describe_error)?;
        let reader = WavReader::new(BufReader::new(file)).with_context(describe_error)?;
        let converter = RateConverter::new(reader.get_sample_rate(), SAMPLE_RATE)
            .with_context(describe_error)?;
        Ok(Self::new(spawn_reader(reader, converter, context)))
    }
}

impl Source for FileSource {
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(CapturedBlock)) {
        while let Some(tick) = self.ticker.poll_tick(now) {
            let Tick::Due(time) = tick else { continue };
            let block = self
                .is_ready
                .then(|| self.blocks.try_recv().ok())
                .flatten()
                .unwrap_or(SILENT_BLOCK);
            capture(CapturedBlock::new(time, Duration::ZERO, &block));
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

fn spawn_reader(
    samples: WavReader<BufReader<File>>,
    converter: RateConverter,
    context: &Context,
) -> Receiver<SampleBlock> {
    let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
    let context = context.clone();
    thread::spawn(move || {
        let error = send_blocks(samples, converter, &sender).err();
        while !sender.is_empty() {
            thread::sleep(quayvox_audio::FRAME_DURATION);
        }
        context.publish_notice(Notice::InputEnded { error: error.map(|error| error.to_string()) });
    });
    receiver
}

fn send_blocks(
    mut samples: WavReader<BufReader<File>>,
    mut converter: RateConverter,
    sender: &Sender<SampleBlock>,
) -> anyhow::Result<()> {
    let mut pending = Vec::new();
    loop {
        let mut mono_block = SILENT_BLOCK;
        let mut sample_count = 0;
        for sample in samples.by_ref().take(BLOCK_LENGTH) {
            mono_block[sample_count] = sample?;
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

#[test]
fn a_pause_drops_no_block() {
    let (sender, blocks) = crossbeam_channel::unbounded();
    let block_count = convert_millis_to_blocks(1000);
    (0..block_count).for_each(|_| sender.send([1.0; BLOCK_LENGTH]).unwrap());
    let (mut source, mut captured_count) = (FileSource::new(blocks), 0);
    source.mark_ready();
    for millis in (0..100).chain(1600..3000) {
        source.read_blocks(LocalTime::MIN_START + Duration::from_millis(millis), &mut |block| {
            captured_count += usize::from(block.samples[0] == 1.0)
        });
    }
    assert_eq!(captured_count, block_count);
}
