//! What a user can ask of the client, from a key, a button or a line of text.

use std::num::NonZeroU32;
use std::str::FromStr;

use quayvox_headset::{Headset, Position, TalkMode, Volume};
use quayvox_protocol::access::InvalidPositionError;
use serde::Deserialize;
use serde::de::value::{Error as ValueError, StringDeserializer};

use crate::announcements::LanguageOption;
pub use crate::evacuation::EvacuationCommand;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "lowercase")]
pub enum TalkOption {
    /// Push-to-talk
    Ptt,
    /// Voice activation
    Vox,
    /// Open microphone
    Open,
    /// Listen only
    Off,
}

impl From<TalkOption> for TalkMode {
    fn from(option: TalkOption) -> Self {
        match option {
            TalkOption::Ptt => Self::PushToTalk,
            TalkOption::Vox => Self::VoiceActivation,
            TalkOption::Open => Self::OpenMicrophone,
            TalkOption::Off => Self::Off,
        }
    }
}

impl From<TalkMode> for TalkOption {
    fn from(mode: TalkMode) -> Self {
        match mode {
            TalkMode::PushToTalk => Self::Ptt,
            TalkMode::VoiceActivation => Self::Vox,
            TalkMode::OpenMicrophone => Self::Open,
            TalkMode::Off => Self::Off,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    PressTalk,
    ReleaseTalk,
    SelectChannel(String),
    SelectNextChannel,
    SetTalkMode(TalkOption),
    /// Sets the volume of the named channel, or else the master volume, in percent.
    SetVolume(Option<String>, u32),
    /// Changes the master volume by this many percentage points.
    ChangeVolume(i32),
    RaiseEmergency,
    AcknowledgeAlarms,
    /// Acknowledges the named user's emergency alert, or else the answered one, or else the first
    /// alert of another user.
    AcknowledgeEmergency(Option<String>),
    /// Gives the talk button to the named user's emergency, or else to the newest open one.
    AnswerEmergency(Option<String>),
    Evacuation(EvacuationCommand),
    /// Calls the user with this name or employee number.
    Call(String),
    /// Calls a dispatcher of this site who is online.
    CallDispatch,
    /// Answers the call or, if there is none, the newest emergency.
    Answer,
    HangUp,
    /// Like `HangUp`, but ends no call.
    LeaveEmergency,
    /// With a badge.
    SignIn(String),
    SignOut,
    /// In percent.
    SetBatteryLevel(u32),
    SetPosition(Position),
    ReportFall,
    /// In seconds; `None` turns the timer off.
    SetLoneWorkerInterval(Option<u32>),
    StartRadioCheck,
    /// Announces where the next burst goes.
    SayChannel,
    SetAnnouncements(LanguageOption),
    GetStatus,
    Quit,
}

impl Command {
    pub const VOLUME_UP: Self = Self::ChangeVolume(10);
    pub const VOLUME_DOWN: Self = Self::ChangeVolume(-10);

    /// Returns whether the command's reply must wait until a restart would keep its effect.
    pub fn needs_storage(&self) -> bool {
        use Command::*;
        matches!(
            self,
            SelectChannel(_)
                | SelectNextChannel
                | SignIn(_)
                | SignOut
                | HangUp
                | Call(_)
                | CallDispatch
                | Answer
                | AnswerEmergency(_)
                | LeaveEmergency
                | RaiseEmergency
                | Evacuation(EvacuationCommand::Confirm)
                | ReportFall
                | AcknowledgeAlarms
                | AcknowledgeEmergency(_)
                | SetLoneWorkerInterval(_)
        )
    }

    /// Returns whether the queued commands must apply first, without their audio: the lock cannot
    /// wait, and they precede the next holder.
    pub fn locks_device(&self, engine: &Headset) -> bool {
        match self {
            Self::SignIn(badge) => engine.is_signed_out() || engine.would_lock(Some(badge)),
            Self::SignOut => engine.would_lock(None),
            _ => false,
        }
    }

    /// Returns whether the command's target depends on `queued`, so that it must wait for it.
    pub fn depends_on(&self, queued: &Self) -> bool {
        use Command::*;
        matches!((self, queued), (AcknowledgeEmergency(_), Answer | AnswerEmergency(_)))
    }

    /// Returns whether the command changes where captured audio goes.
    pub fn affects_talk(&self) -> bool {
        use Command::*;
        matches!(
            self,
            PressTalk
                | ReleaseTalk
                | SelectChannel(_)
                | SelectNextChannel
                | SetTalkMode(_)
                | Evacuation(EvacuationCommand::Address(_))
                | StartRadioCheck
                | LeaveEmergency
                | AnswerEmergency(_)
                | Call(_)
                | CallDispatch
                | Answer
                | HangUp
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ParseCommandError {
    #[error(
        "unknown command {0:?}; use press, release, channel NAME, next-channel, mode ptt|vox|open|off, \
         volume up|down, volume 0-200 [CHANNEL], \
         emergency, acknowledge, acknowledge-emergency [USER], answer-emergency [USER], \
         confirm-evacuation, start-evacuation [SITE], start-drill [SITE], address-evacuation [SITE], \
         end-evacuation [SITE], \
         fall, lone-worker SECONDS|off, call USER, call-dispatch, answer, hang-up, sign-in BADGE, sign-out, \
         battery 0-100, position LATITUDE LONGITUDE [ACCURACY_M], \
         radio-check, say-channel, announcements en|da|off, status or quit"
    )]
    Unknown(String),
    #[error("position takes LATITUDE LONGITUDE [ACCURACY_M], as in 51.9496 4.1453, got {0:?}")]
    PositionFormat(String),
    #[error(transparent)]
    PositionRange(#[from] InvalidPositionError),
}

/// Also accepts the forms that maps copy: `51.9496, 4.1453`, with or without the space. A decimal
/// comma would be ambiguous.
fn parse_position(text: &str) -> Result<Position, ParseCommandError> {
    let is_comma_separated = text.split(',').take(2).all(|word| word.contains('.'));
    let words = text.split(|character: char| {
        character.is_whitespace() || character == ',' && is_comma_separated
    });
    let words =
        words.map(|word| word.strip_suffix(',').unwrap_or(word)).filter(|word| !word.is_empty());
    let numbers: Option<Vec<f64>> = words.map(|word| word.parse().ok()).collect();
    match numbers.as_deref() {
        Some(&[latitude, longitude]) => Ok(Position::from_degrees(latitude, longitude, None)?),
        Some(&[latitude, longitude, metres]) => {
            Ok(Position::from_degrees(latitude, longitude, Some(metres))?)
        }
        _ => Err(ParseCommandError::PositionFormat(text.into())),
    }
}

impl FromStr for Command {
    type Err = ParseCommandError;

    /// Ignores letter case and surrounding white space.
    fn from_str(line: &str) -> Result<Self, Self::Err> {
        let line = line.trim();
        let (verb, argument) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        let create_error = || ParseCommandError::Unknown(line.into());
        Ok(match (verb.to_lowercase().replace('_', "-").as_str(), argument.trim()) {
            ("press", "") => Self::PressTalk,
            ("release", "") => Self::ReleaseTalk,
            ("channel", name) if !name.is_empty() => Self::SelectChannel(name.into()),
            ("next-channel", "") => Self::SelectNextChannel,
            ("mode", mode) => {
                let mode = StringDeserializer::<ValueError>::new(mode.to_lowercase());
                Self::SetTalkMode(TalkOption::deserialize(mode).map_err(|_| create_error())?)
            }
            ("volume", step) if step.eq_ignore_ascii_case("up") => Self::VOLUME_UP,
            ("volume", step) if step.eq_ignore_ascii_case("down") => Self::VOLUME_DOWN,
            ("volume", text) => {
                let (percent, channel) = text.split_once(char::is_whitespace).unwrap_or((text, ""));
                let percent = percent.trim_end_matches('%').parse().ok();
                let percent = percent
                    .filter(|percent| *percent <= Volume::MAX_PERCENT && !text.starts_with('+'));
                let channel = (!channel.is_empty()).then(|| channel.trim().into());
                Self::SetVolume(channel, percent.ok_or_else(create_error)?)
            }
            ("emergency", "") => Self::RaiseEmergency,
            ("acknowledge", "") => Self::AcknowledgeAlarms,
            ("acknowledge-emergency", "") => Self::AcknowledgeEmergency(None),
            ("acknowledge-emergency", user) => Self::AcknowledgeEmergency(Some(user.into())),
            ("answer-emergency", "") => Self::AnswerEmergency(None),
            ("answer-emergency", user) => Self::AnswerEmergency(Some(user.into())),
            ("call", user) if !user.is_empty() => Self::Call(user.into()),
            ("call-dispatch", "") => Self::CallDispatch,
            ("answer", "") => Self::Answer,
            ("sign-in", badge) if !badge.is_empty() => Self::SignIn(badge.into()),
            ("sign-out", "") => Self::SignOut,
            ("battery", text) => {
                let percent =
                    text.trim_end_matches('%').parse().ok().filter(|percent| *percent <= 100);
                Self::SetBatteryLevel(percent.ok_or_else(create_error)?)
            }
            ("position", text) => Self::SetPosition(parse_position(text)?),
            ("hang-up", "") => Self::HangUp,
            ("hang-up", text) if text.eq_ignore_ascii_case("emergency") => Self::LeaveEmergency,
            ("fall", "") => Self::ReportFall,
            ("lone-worker", text) if text.eq_ignore_ascii_case("off") => {
                Self::SetLoneWorkerInterval(None)
            }
            ("lone-worker", seconds) => {
                let seconds: NonZeroU32 = seconds.parse().map_err(|_| create_error())?;
                Self::SetLoneWorkerInterval(Some(seconds.get()))
            }
            ("radio-check", "") => Self::StartRadioCheck,
            ("say-channel", "") => Self::SayChannel,
            ("announcements", language) => {
                Self::SetAnnouncements(language.parse().map_err(|_| create_error())?)
            }
            ("status", "") => Self::GetStatus,
            ("quit", "") => Self::Quit,
            (verb, site) => {
                Self::Evacuation(EvacuationCommand::parse(verb, site).ok_or_else(create_error)?)
            }
        })
    }
}

#[test]
fn a_position_is_parsed_as_maps_copy_it_or_its_error_has_the_cause() {
    for text in ["51.9 -4.1", "51.9, -4.1", "51.9,-4.1"] {
        assert_eq!(parse_position(text).ok(), Position::from_degrees(51.9, -4.1, None).ok());
    }
    for (text, expected) in
        [("51,9", "takes"), ("51,9 4,1", "takes"), ("", "takes"), ("91 4", "latitude must")]
    {
        assert!(parse_position(text).unwrap_err().to_string().contains(expected), "{text}");
    }
}
