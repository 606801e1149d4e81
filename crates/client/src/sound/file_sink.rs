//! A WAV file or standard output as the earpiece.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use crossbeam_channel::{Receiver, Sender};
use hound::{SampleFormat, WavSpec, WavWriter};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use quayvox_audio::{SAMPLE_RATE, convert_samples_to_duration};
use quayvox_protocol::time::LocalTime;

use super::stream::Sink;
use super::ticker::{
    BLOCK_LENGTH, SILENT_BLOCK, STALL_BLOCK_COUNT, Tick, Ticker, convert_millis_to_blocks,
};
use crate::context::Context;

/// Audio that waits in a pipe is delay. Above these backlogs, silence and then speech are dropped.
const MAX_SILENT_BACKLOG_BLOCK_COUNT: usize = convert_millis_to_blocks(20);
const MAX_BACKLOG_BLOCK_COUNT: usize = convert_millis_to_blocks(100);
/// The wake-ups of the engine thread and of the pipe's reader, and the rendering between them.
const PIPE_TRANSFER_DELAY: Duration = Duration::from_millis(2);
const WAV_QUEUE_CAPACITY: usize = convert_millis_to_blocks(10_000);
/// The file is valid after each flush, so killing the process loses at most this much.
const WAV_FLUSH_INTERVAL: Duration = Duration::from_millis(50);
/// The format's 32-bit size field holds 12.4 hours.
const MAX_WAV_HOURS: u32 = 12;

type PcmBlock = [i16; BLOCK_LENGTH];

/// Measures how long samples wait for a pipe's reader. A reader that takes chunks plays each sample
/// as late as the chunk's first, so a window counts with its peak. One stall changes nothing.
#[derive(Default)]
struct BacklogMeter {
    block_count: usize,
    /// In samples: the current window's peak, then those of the last complete windows.
    window_peaks: [usize; 5],
}

impl BacklogMeter {
    const WINDOW_BLOCK_COUNT: usize = convert_millis_to_blocks(150);

    fn record_backlog(&mut self, sample_count: usize) {
        self.block_count += 1;
        if self.block_count.is_multiple_of(Self::WINDOW_BLOCK_COUNT) {
            self.window_peaks.rotate_right(1);
            self.window_peaks[0] = 0;
        }
        self.window_peaks[0] = self.window_peaks[0].max(sample_count);
    }

    fn get_latency(&self) -> Duration {
        convert_samples_to_duration(self.window_peaks[1..].iter().copied().min().unwrap_or(0))
    }
}

#[derive(Default)]
enum Destination {
    #[default]
    None,
    Pipe(File, Context),
    /// A thread writes the file, so that the engine never waits for a disk.
    Wav(Sender<PcmBlock>, JoinHandle<()>),
}

impl Destination {
    /// Returns false if `block` was dropped because its reader has stalled or failed.
    fn write_block(&mut self, block: PcmBlock, meter: &mut BacklogMeter) -> bool {
        match self {
            Self::None => true,
            Self::Wav(blocks, _) => blocks.try_send(block).is_ok(),
            Self::Pipe(output, context) => {
                let size = rustix::io::ioctl_fionread(&*output).unwrap_or(0) as usize;
                meter.record_backlog(size / size_of::<i16>());
                let backlog = size / size_of::<PcmBlock>();
                let max_backlog = if block == [0; _] {
                    MAX_SILENT_BACKLOG_BLOCK_COUNT
                } else {
                    MAX_BACKLOG_BLOCK_COUNT
                };
                // A writable pipe takes a whole block, which is smaller than `PIPE_BUF`.
                let mut descriptors = [PollFd::new(output.as_fd(), PollFlags::POLLOUT)];
                let is_full = poll(&mut descriptors, PollTimeout::ZERO) == Ok(0);
                let has_reader = descriptors[0].revents() == Some(PollFlags::POLLOUT);
                if is_full || (has_reader && backlog > max_backlog) {
                    return false;
                }
                match output.write_all(block.map(i16::to_le_bytes).as_flattened()) {
                    Ok(()) => return true,
                    result => context
                        .try_stop_client(result.context("cannot write audio to standard output")),
                }
                false
            }
        }
    }
}

/// The default discards its audio.
#[derive(Default)]
pub struct FileSink {
    destination: Destination,
    ticker: Ticker,
    backlog: BacklogMeter,
    dropped_block_count: u64,
    written_block_count: u64,
    consecutive_drop_count: usize,
    /// The audible blocks that were dropped, less the blocks written since. It grows for a reader
    /// that takes under half of the speech.
    speech_deficit: usize,
}

impl FileSink {
    fn new(destination: Destination) -> Self {
        Self {
            destination,
            ticker: Ticker::default(),
            backlog: BacklogMeter::default(),
            dropped_block_count: 0,
            written_block_count: 0,
            consecutive_drop_count: 0,
            speech_deficit: 0,
        }
    }

    pub fn open_pipe(context: &Context) -> io::Result<Self> {
        // `Stdout` buffers by line, which would hold samples back.
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);

        Ok(Self::new(Destination::Pipe(output, context.clone())))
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
        Ok(Self::new(Destination::Wav(sender, thread)))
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
            match (tick, &self.destination) {
                (Tick::Due(time), _) => render(time, &mut block),
                // Silence keeps a file's timeline, but would delay a pipe's reader.
                (Tick::Missed, Destination::Pipe(..)) => continue,
                (Tick::Missed, _) => {}
            }
            let block = block.map(|sample| (sample * 32768.0) as i16);
            let is_written = self.destination.write_block(block, &mut self.backlog);
            self.dropped_block_count += u64::from(!is_written);
            self.written_block_count += u64::from(is_written);
            self.speech_deficit = if is_written {
                self.speech_deficit.saturating_sub(1)
            } else {
                (self.speech_deficit + usize::from(block != [0; _])).min(2 * STALL_BLOCK_COUNT)
            };
            self.consecutive_drop_count =
                if is_written { 0 } else { self.consecutive_drop_count + 1 };
        }
    }

    fn get_deadline(&self) -> LocalTime {
        self.ticker.get_deadline()
    }

    fn get_latency(&self) -> Duration {
        match self.destination {
            Destination::Pipe(..) => PIPE_TRANSFER_DELAY + self.backlog.get_latency(),
            _ => Duration::ZERO,
        }
    }

    fn is_lost(&self) -> bool {
        self.consecutive_drop_count.max(self.speech_deficit) >= STALL_BLOCK_COUNT
    }

    fn get_position(&self) -> u64 {
        self.written_block_count
    }

    fn get_dropout_count(&self) -> u64 {
        self.dropped_block_count
    }
}

impl Drop for FileSink {
    fn drop(&mut self) {
        if let Destination::Wav(blocks, thread) = std::mem::take(&mut self.destination) {
            drop(blocks);
            thread.join().expect("the WAV thread does not panic");
        }
    }
}
