//! Calls to and from a PBX or a telephone, on `rsipstack`. See `docs/bridge.md`.
//!
//! A [`SipAgent`] signals on a thread of its own. Each [`Call`] moves to the thread that handles its
//! audio, so slow or malformed signalling never delays speech.

mod agent;
mod authenticator;
mod call;
mod caller;
mod config;
mod incoming;
mod media_ports;
mod negotiator;
mod outgoing;
mod registration;
mod session;
mod session_timer;
mod transport;
mod trunk_probe;

pub use agent::{SipAgent, SipStatus};
pub use call::{Call, CallState, EndReason, Rejection};
pub use caller::Caller;
pub use config::{
    PbxConfig, PeerConfig, SipConfig, SipTransport, SrtpPolicy, StartError, TlsConfig,
};
pub use incoming::IncomingCall;
pub use negotiator::{MediaPlan, NegotiationError, Negotiator};
pub use outgoing::DialError;
