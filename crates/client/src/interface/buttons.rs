//! Buttons of Linux input devices, such as a belt pack's keys or a cabin's foot switch.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::PathBuf;
use std::str::FromStr;
use std::thread;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use evdev::{EventType, KeyCode};

use crate::context::Context;
use crate::notice::Notice;
use crate::{Command, ParseCommandError};

const REOPEN_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ButtonBinding {
    command: Command,
    device: PathBuf,
    key: KeyCode,
}

#[derive(Debug, thiserror::Error)]
pub enum ParseBindingError {
    #[error("expected ACTION=DEVICE:KEY, as in talk=/dev/input/event3:KEY_F1")]
    Syntax,
    #[error("ACTION must be `talk` or a command: {0}")]
    Action(#[from] ParseCommandError),
    #[error(
        "KEY must be a number or a name such as KEY_F1 or BTN_0, as `evtest` prints, got {0:?}"
    )]
    Key(String),
}

impl FromStr for ButtonBinding {
    type Err = ParseBindingError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (action, source) = text.split_once('=').ok_or(ParseBindingError::Syntax)?;
        let (device, key) = source.rsplit_once(':').ok_or(ParseBindingError::Syntax)?;
        let key_code = key.parse().map(KeyCode::new).or_else(|_| key.to_uppercase().parse());
        Ok(Self {
            command: if action.eq_ignore_ascii_case("talk") {
                Command::PressTalk
            } else {
                action.parse()?
            },
            device: device.into(),
            key: key_code.map_err(|_| ParseBindingError::Key(key.into()))?,
        })
    }
}

/// Starts one thread for each binding; the kernel gives each reader of a device every event.
pub fn spawn_readers(bindings: &[ButtonBinding], context: &Context) -> anyhow::Result<()> {
    for binding in bindings.iter().cloned() {
        let device = binding.device.display();
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&binding.device).with_context(|| {
            format!("cannot open the --button device {device}; check its path, and that this user is in the `input` group")
        })?;
        let file_type = file.metadata()?.file_type();
        ensure!(
            file_type.is_char_device() || file_type.is_fifo(),
            "--button device {device} is not an input device"
        );
        let context = context.clone();
        thread::spawn(move || binding.watch_device(&context));
    }
    Ok(())
}

impl ButtonBinding {
    fn watch_device(&self, context: &Context) {
        let (role, device) = ("button", self.device.display().to_string());
        let mut is_lost = false;
        loop {
            if let Ok(file) = File::open(&self.device) {
                if is_lost {
                    context.publish_notice(Notice::DeviceRestored { role, device: device.clone() });
                }
                self.forward_events(file, context);
                is_lost = true;
                context.publish_notice(Notice::DeviceLost { role, device: device.clone() });
            }
            thread::sleep(REOPEN_INTERVAL);
        }
    }

    /// Returns when `file` ends or fails, which counts as a release.
    fn forward_events(&self, mut file: File, context: &Context) {
        while self.wait_for_key_value(&mut file, 1).is_ok() {
            context.submit_command(self.command.clone());
            let release_result = self.wait_for_key_value(&mut file, 0);
            if self.command == Command::PressTalk {
                context.submit_command(Command::ReleaseTalk);
            }
            if release_result.is_err() {
                return;
            }
        }
    }

    /// `expected_value` is 1 for a press and 0 for a release.
    fn wait_for_key_value(&self, file: &mut File, expected_value: i32) -> io::Result<()> {
        // An `input_event` is a timestamp, then type, code and value.
        let expected_fields = [
            &EventType::KEY.0.to_ne_bytes()[..],
            &self.key.code().to_ne_bytes(),
            &expected_value.to_ne_bytes(),
        ]
        .concat();
        let mut event = [0; size_of::<libc::input_event>()];
        while !event.ends_with(&expected_fields) {
            file.read_exact(&mut event)?;
        }
        Ok(())
    }
}
