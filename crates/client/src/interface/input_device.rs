//! Reads a Linux input device, and reopens it after it was unplugged.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use evdev::{EventType, KeyCode, SynchronizationCode};

use crate::context::Context;
use crate::notice::Notice;

const REOPEN_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub enum InputEvent {
    /// The value is 0 for a release, 1 for a press, and 2 for a repeat.
    Key(KeyCode, i32),
    /// The kernel has discarded events.
    Overflow,
    Other,
}

/// An error names the setting as `option_name`.
pub fn check_device(option_name: &str, path: &Path) -> anyhow::Result<()> {
    let device = path.display();
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).with_context(|| {
        format!("cannot open the {option_name} device {device}; check its path, and that this user is in the `input` group")
    })?;
    let file_type = file.metadata()?.file_type();
    ensure!(
        file_type.is_char_device() || file_type.is_fifo(),
        "{option_name} device {device} is not an input device"
    );
    Ok(())
}

/// Calls `read_events` each time that the device is opened, and `set_connected` at each change.
pub fn watch_device(
    path: &Path,
    role: &'static str,
    context: &Context,
    read_events: impl Fn(&File) -> io::Result<()>,
    set_connected: impl Fn(bool),
) {
    let report_connection = |is_connected: bool| {
        context.publish_notice(Notice::from_device_state(
            role,
            path.display().to_string(),
            !is_connected,
        ));
        set_connected(is_connected);
    };
    let mut file = File::open(path);
    loop {
        let _ = file.and_then(|file| read_events(&file));
        report_connection(false);
        file = loop {
            thread::sleep(REOPEN_INTERVAL);
            if let result @ Ok(_) = File::open(path) {
                break result;
            }
        };
        report_connection(true);
    }
}

pub fn read_event(mut file: &File) -> io::Result<InputEvent> {
    // An `input_event` is a timestamp, then type, code and value.
    let mut event = [[0; 4]; size_of::<libc::input_event>() / 4];
    file.read_exact(event.as_flattened_mut())?;
    let [.., [kind_0, kind_1, code_0, code_1], value] = event;
    let code = u16::from_ne_bytes([code_0, code_1]);
    Ok(match EventType(u16::from_ne_bytes([kind_0, kind_1])) {
        EventType::KEY => InputEvent::Key(KeyCode::new(code), i32::from_ne_bytes(value)),
        EventType::SYNCHRONIZATION if code == SynchronizationCode::SYN_DROPPED.0 => {
            InputEvent::Overflow
        }
        _ => InputEvent::Other,
    })
}
