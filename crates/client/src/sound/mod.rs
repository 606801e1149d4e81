//! Sources and sinks of audio, and the clocks that pace the engine's capture and rendering.

mod alsa;
mod clock;
mod converter;
mod device;
mod file_sink;
mod file_source;
mod pipe_backlog;
mod pipe_source;
mod pulse;
mod ticker;

use std::convert::Infallible;
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

pub use device::{DeviceOptions, DeviceSummary};
use quayvox_protocol::time::LocalTime;

use crate::context::Context;
use alsa::{AlsaSink, AlsaSource};
use device::Direction;
use file_sink::FileSink;
use file_source::FileSource;
use pipe_source::PipeSource;
use pulse::{PulseSink, PulseSource};

/// A device or a pipe that transfers no samples for this long is lost.
const STALL_TIMEOUT: Duration = Duration::from_millis(400);

/// The value of `--input` or `--output`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Endpoint {
    None,
    /// Raw 48 kHz mono s16le on standard input or output.
    Pipe,
    Wav(PathBuf),
    Device(String),
}

impl Default for Endpoint {
    fn default() -> Self {
        Self::Device(device::DEFAULT_DEVICE_NAME.into())
    }
}

impl FromStr for Endpoint {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match text.to_lowercase().as_str() {
            "none" => Self::None,
            "-" => Self::Pipe,
            name if name.ends_with(".wav") || name.starts_with(['/', '.']) => {
                Self::Wav(text.into())
            }
            _ => Self::Device(text.into()),
        })
    }
}

pub(crate) trait Source {
    /// Passes each block that is due to `capture`, with the time of its end.
    fn read_blocks(&mut self, now: LocalTime, capture: &mut dyn FnMut(LocalTime, &[f32]));
    fn get_deadline(&self) -> Option<LocalTime>;
    /// Returns false if `read_blocks` can wait, because `missing_sample_count` samples are far from
    /// captured.
    fn is_read_due(&self, _now: LocalTime, _missing_sample_count: usize) -> bool {
        true
    }
    /// Arranges a wake-up for when `missing_sample_count` more samples are captured: through
    /// `Context::waker`, or through the returned socket.
    fn request_wake_up(&self, _missing_sample_count: usize) -> Option<BorrowedFd<'_>> {
        None
    }
    /// Returns the time from the microphone to a sample's capture time.
    fn get_latency(&self) -> Duration {
        Duration::ZERO
    }
    /// Starts a recording, which waits for the headset to be ready so that none of it is lost.
    fn mark_ready(&mut self) {}
    /// Returns whether the input is unplugged or stalled.
    fn is_lost(&self) -> bool;
}

pub(crate) trait Sink {
    /// Lets `render` fill each block that is due, given the time of its start.
    fn write_blocks(&mut self, now: LocalTime, render: &mut dyn FnMut(LocalTime, &mut [f32]));
    fn get_deadline(&self) -> LocalTime;
    /// Returns the time from a sample's render time to the earpiece.
    fn get_latency(&self) -> Duration {
        Duration::ZERO
    }
    /// Returns how often the output has had a gap or dropped a block.
    fn get_dropout_count(&self) -> u64;
    /// Returns whether the output is unplugged or stalled.
    fn is_lost(&self) -> bool;
}

/// Lists the sound server's devices, if one runs, and then ALSA's.
pub fn list_devices() -> anyhow::Result<Vec<DeviceSummary>> {
    let mut devices = pulse::list_devices()?;
    devices.extend(alsa::list_devices()?);
    Ok(devices)
}

pub(crate) fn open_source(
    endpoint: &Endpoint,
    options: DeviceOptions,
    context: &Context,
) -> anyhow::Result<Box<dyn Source>> {
    Ok(match endpoint {
        Endpoint::None => Box::new(FileSource::open_silence()),
        Endpoint::Pipe => {
            let input = File::from(std::io::stdin().as_fd().try_clone_to_owned()?);
            if input.metadata()?.is_file() {
                Box::new(FileSource::open_raw(input, context))
            } else {
                Box::new(PipeSource::new(input, context))
            }
        }
        Endpoint::Wav(path) => Box::new(FileSource::open_wav(path, context)?),
        Endpoint::Device(name) => match pulse::resolve_device_name(name, Direction::Input) {
            Some(name) => Box::new(PulseSource::open(&name, options, context)?),
            None => Box::new(AlsaSource::open(name, options, context)?),
        },
    })
}

pub(crate) fn open_sink(
    endpoint: &Endpoint,
    options: DeviceOptions,
    context: &Context,
) -> anyhow::Result<Box<dyn Sink>> {
    Ok(match endpoint {
        Endpoint::None => Box::new(FileSink::default()),
        Endpoint::Pipe => Box::new(FileSink::open_pipe(context)?),
        Endpoint::Wav(path) => Box::new(FileSink::open_wav(path, context)?),
        Endpoint::Device(name) => match pulse::resolve_device_name(name, Direction::Output) {
            Some(name) => Box::new(PulseSink::open(&name, options, context)?),
            None => Box::new(AlsaSink::open(name, options, context)?),
        },
    })
}
