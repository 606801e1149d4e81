//! ALSA devices. Each direction has three parts: a child process whose callback only copies samples
//! through a socket, a supervisor thread that restarts that process, and the engine thread's end.

mod callback;
mod definition;
mod device;
mod mixer;
mod report;
mod selection;
mod sink;
mod software_volume;
mod source;
mod stream_process;
mod supervisor;

pub use definition::find_pulse_plugin;
pub use selection::list_devices;
pub use sink::AlsaSink;
pub use source::AlsaSource;
pub use stream_process::{StreamArguments, run_stream_process};
