//! Reliable messages between a headset and a relay.
//!
//! The headset connects and sends [`Attach`]. The relay answers [`Attached`] or [`Refused`]. Both
//! then create their `datagram::Link`, and the headset starts to ping. The relay treats the headset
//! as a standby listener until a ping says otherwise.

mod headset;
mod relay;

use std::time::Duration;

use bytes::Bytes;
use quayvox_routing::Revision;

pub use headset::{AlertId, Attach, HeadsetMessage, ListenerStatistics};
pub use relay::{Alert, Attached, Reachability, RefusalReason, Refused, RelayMessage};

/// The first byte of each message.
pub const ACCESS_VERSION: u8 = 1;

/// A relay reports a headset as unreachable after this long with no datagram from it. A headset
/// pings each relay at least every 700 ms, and every 25 ms after a missed reply.
pub const PRESENCE_TIMEOUT: Duration = Duration::from_millis(1200);
/// A relay closes a session after this long with no datagram. A shorter roam needs no handshake.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, thiserror::Error)]
pub enum DecodeMessageError {
    #[error("access message is empty")]
    Empty,
    #[error("access message has format version {0}, expected {ACCESS_VERSION}")]
    UnsupportedVersion(u8),
    #[error("access message is malformed: {0}")]
    Malformed(#[from] prost::DecodeError),
    /// Sent by a later release. The receiver ignores it.
    #[error("access message is of an unknown kind")]
    UnknownKind,
}

/// The wire form of `Revision`.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct WireRevision {
    #[prost(uint32, tag = "1")]
    lineage: u32,
    #[prost(uint64, tag = "2")]
    version: u64,
}

impl From<Revision> for WireRevision {
    fn from(revision: Revision) -> Self {
        Self { lineage: revision.lineage.0, version: revision.version.0 }
    }
}

impl From<WireRevision> for Revision {
    fn from(revision: WireRevision) -> Self {
        Self::new(revision.lineage, revision.version)
    }
}

fn encode_envelope(envelope: impl prost::Message) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + envelope.encoded_len());
    bytes.push(ACCESS_VERSION);
    envelope.encode_raw(&mut bytes);
    bytes.into()
}

fn decode_envelope<T: prost::Message + Default>(bytes: &[u8]) -> Result<T, DecodeMessageError> {
    match bytes.split_first().ok_or(DecodeMessageError::Empty)? {
        (&ACCESS_VERSION, body) => Ok(T::decode(body)?),
        (&version, _) => Err(DecodeMessageError::UnsupportedVersion(version)),
    }
}
