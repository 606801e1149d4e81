//! A radio's audio on an ALSA device. The card's clock drifts against the line's, so each direction
//! has a margin that lasts for a transmission, and is restored between transmissions.

use std::collections::VecDeque;

use alsa::pcm::{Access, Format, HwParams, PCM, State};
use alsa::{Direction, ValueOr};
use anyhow::ensure;
use quayvox_audio::{FRAME_SAMPLE_COUNT, FrameSamples, SAMPLE_RATE};

const PERIOD_LENGTH: usize = FRAME_SAMPLE_COUNT / 2;
const BUFFER_LENGTH: usize = 10 * FRAME_SAMPLE_COUNT;
/// 30 ms, which a drift of 100 ppm uses up in 5 minutes.
const MARGIN_LENGTH: usize = 3 * PERIOD_LENGTH;
/// 3 s: an idle sound server can take 2 s to start a stream.
const MAX_STALLED_BLOCK_COUNT: u32 = 150;

pub struct SoundCard {
    input: PCM,
    output: PCM,
    captured_samples: VecDeque<i16>,
    /// The blocks since the input last delivered a sample.
    stalled_block_count: u32,
    is_filling: bool,
}

fn open_stream(name: &str, direction: Direction) -> alsa::Result<PCM> {
    let stream = PCM::new(name, direction, true)?;
    {
        let parameters = HwParams::any(&stream)?;
        parameters.set_access(Access::RWInterleaved)?;
        parameters.set_format(Format::s16())?;
        parameters.set_channels(1)?;
        parameters.set_rate(SAMPLE_RATE, ValueOr::Nearest)?;
        parameters.set_period_size_near(PERIOD_LENGTH as _, ValueOr::Nearest)?;
        parameters.set_buffer_size_near(BUFFER_LENGTH as _)?;
        stream.hw_params(&parameters)?;
    }
    Ok(stream)
}

impl SoundCard {
    pub fn open(name: &str) -> anyhow::Result<Self> {
        let input = open_stream(name, Direction::Capture)?;
        let output = open_stream(name, Direction::Playback)?;
        input.start()?;
        let captured_samples = VecDeque::new();
        Ok(Self { input, output, captured_samples, stalled_block_count: 0, is_filling: true })
    }

    /// With `may_skip`, nobody hears the input, so its backlog can be dropped.
    pub fn read_block(&mut self, samples: &mut FrameSamples, may_skip: bool) -> anyhow::Result<()> {
        let mut buffer = [0; BUFFER_LENGTH];
        let length = match self.input.io_i16()?.readi(&mut buffer) {
            Ok(length) => length,
            Err(error) if error.errno() == libc::EAGAIN => 0,
            Err(error) => {
                self.input.try_recover(error, true)?;
                self.input.start().map(|()| 0)?
            }
        };
        self.stalled_block_count = if length > 0 { 0 } else { self.stalled_block_count + 1 };
        ensure!(self.stalled_block_count < MAX_STALLED_BLOCK_COUNT, "it delivers no samples");
        let queue = &mut self.captured_samples;
        queue.extend(&buffer[..length]);
        let target_length = FRAME_SAMPLE_COUNT + MARGIN_LENGTH;
        if queue.len() > if may_skip { target_length + FRAME_SAMPLE_COUNT } else { BUFFER_LENGTH } {
            queue.drain(..queue.len() - target_length);
        }
        self.is_filling =
            queue.len() < if self.is_filling { target_length } else { FRAME_SAMPLE_COUNT };
        samples.fill(0.0);
        if !self.is_filling {
            for (sample, captured) in samples.iter_mut().zip(queue.drain(..FRAME_SAMPLE_COUNT)) {
                *sample = f32::from(captured) / 32_768.0;
            }
        }
        Ok(())
    }

    /// The output runs only during a transmission.
    pub fn write_block(&mut self, samples: Option<&FrameSamples>) -> anyhow::Result<()> {
        let is_running = self.output.state() == State::Running;
        let Some(samples) = samples else {
            return Ok(if is_running { self.output.drop() } else { Ok(()) }?);
        };
        let mut buffer = vec![0; if is_running { 0 } else { MARGIN_LENGTH }];
        buffer.extend(samples.iter().map(|sample| (sample * 32_767.0) as i16));
        if !is_running {
            self.output.prepare()?;
        }
        match self.output.io_i16()?.writei(&buffer) {
            Err(error) if error.errno() != libc::EAGAIN => self.output.try_recover(error, true)?,
            _ => {}
        }
        Ok(())
    }
}
