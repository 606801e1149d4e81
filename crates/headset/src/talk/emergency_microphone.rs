//! When the microphone is open to an emergency's recipients. See `journal/emergency-voice.md`.

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::time::LocalTime;

use crate::outputs::Outputs;

const OPEN_DURATION: Duration = Duration::from_secs(10);
/// The audible part of `Cue::MicrophoneOpened`.
pub(super) const CUE_DURATION: Duration = Duration::from_millis(120);
/// A relay sends the route with the alert, unless it is behind this headset.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RouteState {
    /// No relay has confirmed the alert.
    Unconfirmed,
    Missing,
    /// The user is muted, the device has no holder, or the talk mode is off.
    Forbidden,
    /// A later command of the user has the microphone.
    Busy,
    Usable,
}

#[derive(Clone, Copy, Default)]
pub(super) enum EmergencyMicrophone {
    #[default]
    Closed,
    Waiting {
        remaining: Duration,
        deadline: Option<LocalTime>,
    },
    Announcing {
        remaining: Duration,
        opens_at: LocalTime,
    },
    Open {
        closes_at: LocalTime,
    },
}

impl EmergencyMicrophone {
    pub fn request_opening(&mut self, now: LocalTime) {
        *self = match self {
            Self::Open { .. } => Self::Open { closes_at: now + OPEN_DURATION },
            _ => Self::Waiting { remaining: OPEN_DURATION, deadline: None },
        };
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open { .. })
    }

    pub fn is_closed(&self) -> bool {
        matches!(self, Self::Closed)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        match *self {
            Self::Closed => None,
            Self::Waiting { deadline, .. } => deadline,
            Self::Announcing { opens_at: time, .. } | Self::Open { closes_at: time } => Some(time),
        }
    }

    /// An interruption keeps the remaining time, and the cue sounds again before it is used.
    pub fn advance_state(&mut self, now: LocalTime, route: RouteState, outputs: &mut Outputs) {
        let (remaining, deadline) = match *self {
            Self::Closed => return,
            Self::Waiting { remaining, deadline } => (remaining, deadline),
            Self::Announcing { remaining, .. } => (remaining, None),
            Self::Open { closes_at } => (closes_at - now, None),
        };
        let has_opened = remaining < OPEN_DURATION;
        if remaining.is_zero()
            || route == RouteState::Forbidden
            || deadline.is_some_and(|deadline| deadline <= now)
        {
            outputs.play_cue(if has_opened { Cue::MicrophoneClosed } else { Cue::AlertOnly });
            *self = Self::Closed;
            return;
        }
        *self = match (route, *self) {
            (RouteState::Usable, Self::Waiting { .. }) => {
                outputs.play_cue(Cue::MicrophoneOpened);
                Self::Announcing { remaining, opens_at: now + CUE_DURATION }
            }
            (RouteState::Usable, Self::Announcing { opens_at, .. }) if opens_at <= now => {
                Self::Open { closes_at: now + remaining }
            }
            (RouteState::Usable, state) => state,
            (RouteState::Busy, _) => Self::Waiting { remaining, deadline: None },
            (RouteState::Unconfirmed, _) if !has_opened => Self::Waiting { remaining, deadline },
            _ => Self::Waiting { remaining, deadline: deadline.or(Some(now + ROUTE_TIMEOUT)) },
        };
    }
}
