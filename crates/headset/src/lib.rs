//! The headset engine, without I/O. A shell passes in time, datagrams, reliable messages and
//! microphone samples, and takes out datagrams, messages, earpiece samples and events.

mod config;
mod engine;
mod event;
mod status;

pub use config::{HeadsetConfig, RepairConfig, TalkMode};
pub use engine::{Headset, TalkError};
pub use event::{BurstEndReason, Event, RadioCheckResult};
pub use quayvox_audio::Cue;
pub use status::{Counters, LinkQuality, Status, TalkerStatus};
