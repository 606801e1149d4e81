//! What a relay reports to its shell.

use std::net::SocketAddr;

use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ChainHash, Revision, Snapshot};

#[derive(Clone, Debug)]
#[non_exhaustive]
#[expect(clippy::large_enum_variant, reason = "most events are the large variant")]
pub enum RelayEvent {
    /// Emitted in order, starting with the revision on disk. Deltas that arrive together produce one
    /// event, with those before the last in `intermediate_revisions`.
    RevisionApplied {
        snapshot: Snapshot,
        intermediate_revisions: Vec<(Revision, ChainHash)>,
        source: RevisionSource,
        is_current: bool,
    },
    /// The relay has stopped recovering.
    BecameCurrent,
    /// After `start_drain`: the process may exit.
    Drained,
    /// A headset's or relay's newest authenticated datagram came from a new address.
    PeerRoamed { connection: ConnectionId, address: SocketAddr },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevisionSource {
    Disk,
    /// The revision directly follows the previous one.
    Delta,
    /// A whole snapshot, which may skip revisions.
    Snapshot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RelayStatus {
    pub revision: Option<Revision>,
    /// The greatest revision that any peer or control node has advertised.
    pub newest_known_revision: Revision,
    pub is_current: bool,
    pub is_draining: bool,
    /// A control node has reported that the relay is no longer in the topology.
    #[serde(default)]
    pub is_removed: bool,
    /// True once a peer has offered another history for a revision that this relay holds.
    pub has_detected_fork: bool,
    /// A write has failed, and waits for its retry.
    #[serde(default)]
    pub is_disk_failing: bool,
    pub session_count: usize,
    /// Not included in `session_count`.
    pub dormant_session_count: usize,
    /// Reachable headsets that use this relay as their primary.
    pub primary_listener_count: usize,
    pub control_connection_count: usize,
    pub trunk_connection_count: usize,
    /// The headsets of this site that went silent together, and have not returned.
    #[serde(default)]
    pub lost_headset_count: u32,
}
