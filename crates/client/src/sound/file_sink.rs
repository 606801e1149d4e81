//! A WAV file or standard output as the earpiece. A thread writes it, so the engine never blocks.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use crossbeam_channel::{Receiver, Sender};
use hound::{SampleFormat, WavSpec, WavWriter};
use quayvox_audio::SAMPLE_RATE;
use quayvox_protocol::time::LocalTime;

use super::Sink;
use super::ticker::{BLOCK_LENGTH, SILENT_BLOCK, Tick, Ticker, convert_millis_to_blocks};
use crate::context::Context;

/// Blocks that a stalled reader leaves beyond this are dropped.
const PIPE_QUEUE_CAPACITY: usize = convert_millis_to_blocks(250);
const WAV_QUEUE_CAPACITY: usize = convert_millis_to_blocks(10_000);
/// The file is valid after each flush, so killing the process loses at most this much.
const WAV_FLUSH_INTERVAL: Duration = Duration::from_millis(50);
/// The format's 32-bit size field holds 12.4 hours.
const MAX_WAV_HOURS: u32 = 12;

type PcmBlock = [i16; BLOCK_LENGTH];

/// The default discards its audio.
#[derive(Default)]
pub struct FileSink {
    blocks: Option<Sender<PcmBlock>>,
    wav_thread: Option<JoinHandle<()>>,
    ticker: Ticker,
    dropped_block_count: u64,
}

impl FileSink {
    fn new(blocks: Sender<PcmBlock>, wav_thread: Option<JoinHandle<()>>) -> Self {
        Self { blocks: Some(blocks), wav_thread, ticker: Ticker::default(), dropped_block_count: 0 }
    }

    pub fn open_pipe(context: &Context) -> io::Result<Self> {
        // `Stdout` buffers by line, which would hold samples back.
        let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (sender, receiver) = crossbeam_channel::bounded::<PcmBlock>(PIPE_QUEUE_CAPACITY);
        let context = context.clone();
        thread::spawn(move || {
            let result = receiver
                .iter()
                .try_for_each(|block| output.write_all(block.map(i16::to_le_bytes).as_flattened()));
            context.stop_client(match result {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                result => result.context("cannot write audio to standard output"),
            });
        });
        Ok(Self::new(sender, None))
    }

    pub fn open_wav(path: &Path, context: &Context) -> anyhow::Result<Self> {
        let description = format!("cannot write --output {}", path.display());
        let format = WavSpec {
            channels: 1,
            sample_rate: SAMPLE_RATE,
            bits_per_sample: 16,
            sample_format: SampleFormat::Int,
        };
        let writer = WavWriter::create(path, format).context(description.clone())?;
        let (sender, receiver) = crossbeam_channel::bounded(WAV_QUEUE_CAPACITY);
        let context = context.clone();
        let thread = thread::spawn(move || {
            if let Err(error) = write_wav(writer, &receiver) {
                context.stop_client(Err(error.context(description)));
            }
        });
        Ok(Self::new(sender, Some(thread)))
    }
}

fn write_wav(
    mut writer: WavWriter<BufWriter<File>>,
    blocks: &Receiver<PcmBlock>,
) -> anyhow::Result<()> {
    while let Ok(block) = blocks.recv() {
        ensure!(
            writer.duration() < MAX_WAV_HOURS * 3600 * SAMPLE_RATE,
            "a WAV file holds at most {MAX_WAV_HOURS} hours; use `--output -`"
        );
        block
            .into_iter()
            .chain(blocks.try_iter().flatten())
            .try_for_each(|sample| writer.write_sample(sample))?;
        writer.flush()?;
        thread::sleep(WAV_FLUSH_INTERVAL);
    }
    Ok(writer.finalize()?)
}

impl Sink for FileSink {
    fn write_blocks(&mut self, now: LocalTime, render: &mut dyn FnMut(LocalTime, &mut [f32])) {
        while let Some(tick) = self.ticker.poll_tick(now) {
            let mut block = SILENT_BLOCK;
            if let Tick::Due(time) = tick {
                render(time, &mut block);
            }
            if let Some(blocks) = &self.blocks {
                let result = blocks.try_send(block.map(|sample| (sample * 32768.0) as i16));
                self.dropped_block_count += u64::from(result.is_err());
            }
        }
    }

    fn get_deadline(&self) -> LocalTime {
        self.ticker.get_deadline()
    }

    fn get_dropout_count(&self) -> u64 {
        self.dropped_block_count
    }
}

impl Drop for FileSink {
    fn drop(&mut self) {
        self.blocks = None;
        if let Some(thread) = self.wav_thread.take() {
            thread.join().expect("the WAV thread does not panic");
        }
    }
}
