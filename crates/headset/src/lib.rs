//! The headset engine, without I/O. A shell passes in time, datagrams, reliable messages and
//! microphone samples, and takes out datagrams, messages, earpiece samples and events.
//! `docs/development/engine.md` shows how.

mod announcements;
mod config;
mod connection;
mod controls;
mod datagrams;
mod device_lock;
mod device_reports;
mod emergency_alarms;
mod emergency_voice;
mod engine;
mod evacuation;
mod event;
mod instance;
mod listener;
mod location;
mod messages;
mod outputs;
mod own_rights;
mod private_call;
mod receipts;
mod repair;
mod reported_loss;
mod requests;
mod route_updates;
mod routes;
mod safety;
mod statistics;
mod status;
mod stored_state;
mod talk;
mod talker_names;
mod view_cues;
mod view_store;
mod volume;

pub use config::{BackupCopies, HeadsetConfig, RepairConfig, TalkMode};
pub use controls::RequestError;
pub use engine::Headset;
pub use evacuation::{EvacuationError, EvacuationStatus};
pub use event::{BurstEndReason, Event, RadioCheckResult};
pub use private_call::{CallState, CallStatus};
pub use quayvox_audio::Cue;
pub use quayvox_protocol::access::{AccessPoint, DeviceFaults, Position, RequestKind};
pub use quayvox_protocol::datagram::{LinkIndex, MAX_MIXED_TALKERS};
pub use repair::CongestionLevel;
pub use status::{Counters, LinkQuality, Status, TalkerStatus};
pub use stored_state::{DecodeStateError, Generation, StoredState};
pub use talk::TalkError;
pub use volume::Volume;
