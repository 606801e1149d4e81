//! ALSA devices. Each direction has three parts: a callback that only copies samples through
//! wait-free rings, a supervisor thread that reopens the device, and the engine thread's end.

mod callback;
mod definition;
mod device;
mod mixer;
mod selection;
mod sink;
mod software_volume;
mod source;
mod supervisor;

pub use definition::find_pulse_plugin;
pub use selection::list_devices;
pub use sink::AlsaSink;
pub use source::AlsaSource;
