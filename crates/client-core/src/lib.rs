//! What every headset client shares: the engine with its transport, credentials and stored state,
//! the text commands and JSON events, and the sample clock. A shell adds sockets, a clock and sound
//! devices. `docs/embedding.md` shows how.

pub mod announcements;
pub mod capture;
mod client;
pub mod command;
pub mod command_queue;
mod controls;
mod device_clock;
mod device_monitor;
#[cfg(feature = "enrolment")]
pub mod enrolment;
mod evacuation;
mod hosted;
pub mod notice;
mod state_file;

pub use client::{ClientCore, ClientSettings};
pub use controls::Controls;
pub use device_clock::DeviceClock;
pub use device_monitor::{DeviceMonitor, InputKind};
pub use hosted::{HostedClient, OutgoingDatagram};
pub use state_file::check_writable;
