//! What a user can ask of the client, from a key, a button or a line of text.

use std::str::FromStr;

use clap::ValueEnum;

use crate::options::TalkOption;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    PressTalk,
    ReleaseTalk,
    SelectChannel(String),
    SelectNextChannel,
    SetTalkMode(TalkOption),
    RaiseEmergency,
    AcknowledgeAlarms,
    /// Acknowledges the named user's emergency alert, or else the first alert of another user.
    AcknowledgeEmergency(Option<String>),
    StartRadioCheck,
    GetStatus,
    Quit,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "unknown command {0:?}; use press, release, channel NAME, next-channel, mode ptt|vox|open|off, \
     emergency, acknowledge, acknowledge-emergency [USER], radio-check, status or quit"
)]
pub struct ParseCommandError(String);

impl FromStr for Command {
    type Err = ParseCommandError;

    /// Ignores letter case and surrounding white space.
    fn from_str(line: &str) -> Result<Self, Self::Err> {
        let line = line.trim();
        let (verb, argument) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        let create_error = || ParseCommandError(line.into());
        Ok(match (verb.to_lowercase().replace('_', "-").as_str(), argument.trim()) {
            ("press", "") => Self::PressTalk,
            ("release", "") => Self::ReleaseTalk,
            ("channel", name) if !name.is_empty() => Self::SelectChannel(name.into()),
            ("next-channel", "") => Self::SelectNextChannel,
            ("mode", mode) => {
                Self::SetTalkMode(TalkOption::from_str(mode, true).map_err(|_| create_error())?)
            }
            ("emergency", "") => Self::RaiseEmergency,
            ("acknowledge", "") => Self::AcknowledgeAlarms,
            ("acknowledge-emergency", "") => Self::AcknowledgeEmergency(None),
            ("acknowledge-emergency", user) => Self::AcknowledgeEmergency(Some(user.into())),
            ("radio-check", "") => Self::StartRadioCheck,
            ("status", "") => Self::GetStatus,
            ("quit", "") => Self::Quit,
            _ => return Err(create_error()),
        })
    }
}
