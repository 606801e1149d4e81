//! The protocol between relays: reliable messages, and the heartbeat record of their datagrams.
//! `docs/relay.md` describes its use.

pub mod envelope;
mod heartbeat;
mod message;

pub use heartbeat::Heartbeat;
pub use message::{Availability, Hello, Presence, TRUNK_VERSION, TrunkMessage};
