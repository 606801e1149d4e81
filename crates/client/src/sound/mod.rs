//! Sources and sinks of audio, and the clocks that pace the engine's capture and rendering.

mod alsa;
mod converter;
mod device;
mod downmix;
mod file_sink;
mod file_source;
mod pipe_backlog;
mod pipe_source;
mod pulse;
mod stream;
mod ticker;
mod wav;

use std::convert::Infallible;
use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::str::FromStr;

pub use alsa::{StreamArguments, run_stream_process};
pub use converter::RateConverter;
pub use device::{DeviceOptions, DeviceSummary};
pub use stream::{CapturedBlock, Sink, Source};
pub use wav::WavReader;

use crate::context::Context;
use alsa::{AlsaSink, AlsaSource};
use device::Direction;
use file_sink::FileSink;
use file_source::FileSource;
use pipe_source::PipeSource;
use pulse::{PulseSink, PulseSource};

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
