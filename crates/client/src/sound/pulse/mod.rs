//! Devices of a sound server, through PulseAudio's native protocol.
//!
//! The engine thread reads and writes the server's socket without blocking, so there is no audio
//! thread and no callback. See `journal/sound-devices.md`.

mod device;
mod gain;
mod handshake;
mod monitor;
mod session;
mod sink;
mod source;
mod stream;

use std::path::Path;

use super::alsa::find_pulse_plugin;
use super::device::{DEFAULT_DEVICE_NAME, Direction};
use handshake::NAME_PREFIX;
pub use handshake::list_devices;
pub use sink::PulseSink;
pub use source::PulseSource;

/// Returns the name under which the sound server provides the device `name`. The default device is
/// the server's if one runs. ALSA's plugin for the server is bypassed, because it triples the CPU use.
pub fn resolve_device_name(name: &str, direction: Direction) -> Option<String> {
    if name.starts_with(NAME_PREFIX) {
        return Some(name.into());
    }
    session::connect_socket().ok()?;
    if name == DEFAULT_DEVICE_NAME {
        return Some(name.into());
    }
    let (plugin, socket_path) =
        (find_pulse_plugin(name, direction)?, pulseaudio::socket_path_from_env()?);
    let is_same_server = plugin
        .server
        .is_none_or(|server| Path::new(server.trim_start_matches("unix:")) == socket_path);
    is_same_server.then(|| {
        plugin.device.map_or(DEFAULT_DEVICE_NAME.into(), |device| format!("{NAME_PREFIX}{device}"))
    })
}
