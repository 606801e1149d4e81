//! The protocol between relays: reliable messages, and the heartbeat record of their datagrams.
//! `docs/relay.md` describes its use.

mod catch_up;
mod heartbeat;
mod message;

pub use catch_up::{CatchUpRequest, DeltaLog, Update};
pub use heartbeat::Heartbeat;
pub use message::{DecodeTrunkError, Hello, Presence, TRUNK_VERSION, TrunkMessage};
