//! What a control node reports about itself.

use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::storage::DiskHealth;
use quayvox_routing::{ChainHash, NodeId, Revision, SiteId};

use crate::Refusal;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    pub node: NodeId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub revision: Revision,
    pub is_recovering: bool,
    /// Relays may hold acknowledged changes that the control disks have lost.
    pub is_unverified: bool,
    /// Another voter's routes differ at the same revision, and neither side has a majority.
    pub has_disputed_routes: bool,
    /// The voters whose answer a recovering node needs, if no leader admits it. Afterwards, the
    /// relays whose version the leader needs, outside `awaited_sites`.
    pub awaited_nodes: Vec<NodeId>,
    /// The names of the control nodes that relays list, and that the leader's old log predates.
    pub unpolled_nodes: Vec<String>,
    /// The newer revision of a relay that refuses this unverified node as removed.
    pub removed_at: Option<Revision>,
    /// The reachable relays and control nodes that have stopped applying changes.
    pub stalled_nodes: Vec<NodeId>,
    /// The sites from which the leader needs a relay's version before it accepts changes.
    pub awaited_sites: Vec<SiteId>,
    /// While there is no leader, the control nodes that a relay hears and this node does not.
    pub partitioned_nodes: Vec<NodeId>,
    /// The group was rebuilt without this node.
    pub is_expelled: bool,
    pub voters: Vec<NodeId>,
    /// Writes and linearizable reads that the node received in the last second.
    pub requests_per_s: u32,
    /// The other control nodes.
    pub peers: Vec<PeerStatus>,
    /// The last write's error, while the disk fails.
    pub disk_error: Option<String>,
    pub disk_health: DiskHealth,
    /// A majority of the disks is empty or damaged, so only a forced recovery continues.
    pub needs_confirmation: bool,
    /// No control node has a usable state.
    pub needs_backup: bool,
    /// See [`crate::Control::is_upgrade_complete`].
    pub is_upgrade_complete: bool,
    /// Why the node serves no request, whether or not there is a leader.
    pub refusal: Option<Refusal>,
}

impl Status {
    /// Returns whether the state may hold credentials that were revoked long ago.
    pub fn may_be_rolled_back(&self) -> bool {
        self.is_recovering || self.is_unverified
    }

    pub fn is_leader(&self) -> bool {
        self.leader == Some(self.node)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PeerStatus {
    pub node: NodeId,
    pub is_reachable: bool,
    pub requests_per_s: u32,
    pub is_recovering: bool,
    /// The last one that the peer reported.
    pub revision: Option<Revision>,
    pub disk_health: DiskHealth,
    pub is_archive_failing: bool,
    pub software_version: Option<quayvox_protocol::access::SoftwareVersion>,
}

#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum Event {
    /// The node's state reached this revision.
    Applied {
        revision: Revision,
        hash: ChainHash,
    },
    LeaderChanged {
        leader: Option<NodeId>,
        term: u64,
    },
    Recovered,
    /// The segment has left the audit log.
    AuditSegmentDisplaced(std::sync::Arc<crate::AuditSegment>),
    /// The Unix time in a heartbeat of `node`.
    PeerClock {
        node: NodeId,
        time_ms: i64,
    },
    /// A relay's status, sessions or alert. This soft state is not replicated.
    RelayMessage {
        relay: NodeId,
        message: RelayToControl,
    },
    /// A second process with a running relay's credentials was refused.
    DuplicateRelay {
        relay: NodeId,
        address: std::net::SocketAddr,
    },
    /// The relay's connection has closed.
    RelayLost {
        relay: NodeId,
    },
}
