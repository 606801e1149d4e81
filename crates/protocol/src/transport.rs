//! Reliable, ordered, mutually authenticated connections, as a state machine sees them.
//! Real processes implement them with QUIC; the simulator models them.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use quayvox_routing::{HeadsetId, Node, NodeId, Role, UserId};

use crate::transfer::MessageClass;

/// Assigned by the shell, and never reused within one run of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The subject of a verified certificate. The state machine checks revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Identity {
    Control(NodeId),
    Relay(NodeId),
    Recorder(NodeId),
    Bridge(NodeId),
    Headset { user: UserId, headset: HeadsetId },
}

impl From<&Node> for Identity {
    fn from(node: &Node) -> Self {
        match node.role {
            Role::Control => Self::Control(node.id),
            Role::Relay => Self::Relay(node.id),
            Role::Recorder => Self::Recorder(node.id),
            Role::Bridge => Self::Bridge(node.id),
        }
    }
}

impl Identity {
    /// Returns `None` for a headset.
    pub fn get_node(self) -> Option<NodeId> {
        match self {
            Self::Control(node) | Self::Relay(node) | Self::Recorder(node) | Self::Bridge(node) => {
                Some(node)
            }
            Self::Headset { .. } => None,
        }
    }
}

/// AES-128-GCM keys for one connection's voice datagrams. `send` is the peer's `receive`.
#[derive(Clone, PartialEq, Eq)]
pub struct VoiceKeys {
    pub send: [u8; 16],
    pub receive: [u8; 16],
}

impl std::fmt::Debug for VoiceKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("VoiceKeys(redacted)")
    }
}

#[derive(Clone, Debug)]
pub enum TransportEvent {
    Connected {
        connection: ConnectionId,
        peer: Identity,
        /// The peer's UDP address, for voice datagrams too.
        address: SocketAddr,
        keys: VoiceKeys,
        /// True if this answers a `Connect` of this node.
        is_initiator: bool,
    },
    ConnectFailed {
        peer: Identity,
        reason: String,
    },
    Message {
        connection: ConnectionId,
        message: Bytes,
    },
    /// The peer closed the connection, or it timed out. Detecting a crashed peer can take tens of
    /// seconds, so state machines use their own heartbeats.
    Closed {
        connection: ConnectionId,
    },
}

#[derive(Clone, Debug)]
pub enum TransportCommand {
    /// Yields one `Connected` or `ConnectFailed` within `CONNECT_TIMEOUT`.
    Connect { peer: Identity, address: SocketAddr },
    /// Messages arrive whole and in order, until the connection closes. Ignored once it is closed.
    Send { connection: ConnectionId, message: Bytes },
    /// Like `Send`, for a kind of message that can be large. Such messages keep their order, and
    /// yield to speech. A later `Send` may overtake them; they overtake nothing.
    SendBulk { connection: ConnectionId, message: Bytes },
    /// For a message that fits into one packet, and is part of a long transfer. Such messages keep
    /// their order, and are paced like those of `SendBulk`. Any later message may overtake them.
    SendBackground { connection: ConnectionId, message: Bytes },
    /// Discards unsent messages. No further event follows for `connection`.
    Close { connection: ConnectionId },
}

impl TransportCommand {
    pub fn get_message_class(&self) -> MessageClass {
        match self {
            Self::SendBulk { .. } => MessageClass::Bulk,
            Self::SendBackground { .. } => MessageClass::Background,
            _ => MessageClass::Immediate,
        }
    }
}

/// Ends the reason of a `ConnectFailed` that only new credentials can correct.
pub const ENROLMENT_REMEDY: &str = "issue new credentials";
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the least congestion window in bytes. Wi-Fi loss is not congestion: a view or a delta must
/// never wait for the window to grow again. On a long path it carries 32 Mbit/s, up to 128 KiB.
/// What could fill a slow line is paced by `TransferQueue`.
pub fn compute_min_window(min_round_trip: Duration) -> u64 {
    (4000 * min_round_trip.as_millis() as u64).clamp(32 << 10, 128 << 10)
}
