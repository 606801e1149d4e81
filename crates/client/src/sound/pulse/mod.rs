//! Devices of a sound server, through PulseAudio's native protocol.
//!
//! The engine thread reads and writes the server's socket without blocking, so there is no audio
//! thread and no callback. See `journal/sound-devices.md`.

mod device;
mod handshake;
mod sink;
mod source;
mod stream;

use super::device::DEFAULT_DEVICE_NAME;
pub use handshake::list_devices;
pub use sink::PulseSink;
pub use source::PulseSource;

const NAME_PREFIX: &str = "pulse:";
/// Streams are mono `f32` at the engine's rate; the server converts.
const SAMPLE_SIZE: usize = size_of::<f32>();

/// The default device is the sound server's if one runs.
pub fn provides_device(name: &str) -> bool {
    name.starts_with(NAME_PREFIX)
        || (name == DEFAULT_DEVICE_NAME && handshake::connect_socket().is_ok())
}
