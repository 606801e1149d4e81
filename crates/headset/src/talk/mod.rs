//! The sending half of the engine.

mod burst;
mod emergency_microphone;
mod microphone;
mod radio_check;
mod selection;
mod transmitter;
mod uplink;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::View;

use crate::connection::Connections;
use crate::outputs::Outputs;
use crate::private_call::PrivateCall;
use crate::safety::{Alarms, Emergencies, NotHeardWarning, Presence, Supervision};
use crate::stored_state::StateStore;
pub(crate) use selection::{Diversion, DiversionRecord, SelectionRecord};
pub(crate) use transmitter::{STUCK_BUTTON_TIMEOUT, Transmitter};
pub(crate) use uplink::{MAX_SEND_OFFSET, Uplink};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TalkError {
    #[error("no view is applied; wait for a relay connection")]
    NoView,
    #[error("the user is muted")]
    Muted,
    #[error("the user has no speak right on the selected channel; select another")]
    NoSpeakRight,
    #[error("this device may not speak on a safety-critical channel; use a headset")]
    SafetyCritical,
    #[error("the selected channel changed after the press; press again")]
    ChannelChanged,
    #[error("talk_mode is off")]
    Disabled,
    #[error("no one is signed in on this device")]
    SignedOut,
    /// The burst starts with the call, if the button is still down.
    #[error("the call has not started yet")]
    CallPending,
}

/// The other parts of the engine that the `Transmitter` reads or notifies.
pub(crate) struct TalkContext<'a> {
    /// The time of the engine's latest input.
    pub input_at: LocalTime,
    pub routes: Option<&'a View>,
    pub is_signed_out: bool,
    pub is_playing_speech: bool,
    pub is_microphone_lost: bool,
    pub reports_frames: bool,
    pub alarms: &'a Alarms,
    pub emergencies: &'a Emergencies,
    pub presence: &'a Presence,
    pub store: &'a mut StateStore,
    pub uplink: &'a mut Uplink,
    pub connections: &'a mut Connections,
    pub supervision: &'a mut Supervision,
    pub not_heard: &'a mut NotHeardWarning,
    pub call: &'a mut PrivateCall,
    pub outputs: &'a mut Outputs,
}
