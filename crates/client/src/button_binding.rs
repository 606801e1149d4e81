//! The value of `--button`.

use std::path::PathBuf;
use std::str::FromStr;

use evdev::KeyCode;

use crate::command::{Command, ParseCommandError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ButtonBinding {
    pub(crate) command: Command,
    pub(crate) device: PathBuf,
    pub(crate) key: KeyCode,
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
