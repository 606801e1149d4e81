//! What ALSA and PulseAudio devices have in common.

use std::time::Duration;

use anyhow::anyhow;

pub const DEFAULT_DEVICE_NAME: &str = "default";
pub const REOPEN_INTERVAL: Duration = Duration::from_millis(250);
/// An idle sound server can take 2 s to start a stream.
pub const START_TIMEOUT: Duration = Duration::from_millis(3200);
/// With `ECHO_TIMEOUT`, it must stay under the 2 s in which the other members are warned.
pub const MUTE_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// -60 dB, which PulseAudio shows as a volume of 10%.
pub const MIN_AUDIBLE_GAIN: f32 = 0.001;

const MIN_MARGIN: Duration = Duration::from_micros(1500);
const MAX_MARGIN: Duration = Duration::from_millis(20);
const MARGIN_INCREASE_PER_UNDERRUN: Duration = Duration::from_millis(1);
/// 1 ms in 25 s at the default period.
const MARGIN_DECREASE_PER_BLOCK: Duration = Duration::from_nanos(200);

#[derive(Debug)]
pub struct DeviceSummary {
    /// The value for `--input` or `--output`.
    pub name: String,
    pub description: String,
    pub has_input: bool,
    pub has_output: bool,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct DeviceOptions {
    /// Period of the sound devices. A shorter one lowers the delay; raise it if the audio crackles
    #[arg(long, value_name = "MS", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=40))]
    pub period_ms: u32,
    /// Preferred sample rate of ALSA devices; the nearest supported rate is used
    #[arg(long, value_name = "HZ", default_value_t = 48_000, value_parser = clap::value_parser!(u32).range(8_000..=192_000))]
    pub sample_rate: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Direction {
    Input,
    Output,
}

impl Direction {
    pub fn explain_open_error(self, name: &str, error: &anyhow::Error) -> anyhow::Error {
        let direction = self.as_str();
        anyhow!(
            "cannot open the {direction} device {name:?}: {error:#}\n\
             Set --{direction} to a name from `quayvox headset devices`, a WAV file, `-` or `none`"
        )
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Input => "input",
            Self::Output => "output",
        }
    }
}

/// How long before the device needs it a block is rendered. It covers the engine thread's wake-up
/// lateness and its encoding and decoding.
pub struct RenderMargin {
    pub duration: Duration,
    pub underrun_count: u64,
}

impl Default for RenderMargin {
    fn default() -> Self {
        Self { duration: MIN_MARGIN, underrun_count: 0 }
    }
}

impl RenderMargin {
    pub fn record_underrun(&mut self) {
        self.underrun_count += 1;
        self.duration = (self.duration + MARGIN_INCREASE_PER_UNDERRUN).min(MAX_MARGIN);
    }

    pub fn record_block(&mut self) {
        self.duration = (self.duration - MARGIN_DECREASE_PER_BLOCK).max(MIN_MARGIN);
    }
}
