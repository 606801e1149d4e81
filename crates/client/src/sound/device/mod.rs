//! Sound devices. Each direction has three parts: a callback that only copies samples through
//! wait-free rings, a supervisor thread that reopens the device, and the engine thread's end.

mod callback;
mod clock;
mod selection;
mod sink;
mod source;
mod supervisor;

pub use selection::{DEFAULT_DEVICE_NAME, DeviceSummary, list_devices};
pub use sink::DeviceSink;
pub use source::DeviceSource;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct DeviceOptions {
    /// Period of the sound devices. A shorter one lowers the delay; raise it if the audio crackles
    #[arg(long, value_name = "MS", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=40))]
    pub period_ms: u32,
    /// Preferred sample rate of the sound devices; the nearest supported rate is used
    #[arg(long, value_name = "HZ", default_value_t = 48_000, value_parser = clap::value_parser!(u32).range(8_000..=192_000))]
    pub sample_rate: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Direction {
    Input,
    Output,
}

impl Direction {
    fn as_str(self) -> &'static str {
        match self {
            Self::Input => "input",
            Self::Output => "output",
        }
    }
}
