//! The protocol between relays: reliable messages, and the records of their datagrams.
//! `docs/development/relay.md` describes its use.

mod detour;
pub mod envelope;
mod feedback;
mod heartbeat;
mod message;
mod tunnel;

pub use detour::{ENCAPSULATION_SIZE, EncapsulatedDatagram, Routing, encapsulate_datagram};
pub use feedback::Feedback;
pub use heartbeat::Heartbeat;
pub use message::{
    AlertRecipients, Availability, DutyRecord, DutyRecords, Hello, Presence, TRUNK_VERSION,
    TalkChannel, TrunkMessage,
};
pub use tunnel::{TunnelBody, TunnelMessage, TunnelSetup};
