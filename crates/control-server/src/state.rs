//! Everything that a control node knows at one instant.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use quayvox_api::types::{Health, Problem};
use quayvox_control::{Evidence, Refusal, State, Status};
use quayvox_node::quic::Statistics;
use quayvox_protocol::recording::RecorderHealth;
use quayvox_routing::{NodeId, SiteId, Topology};

use crate::archive_status::{ArchiveStatus, OVERDUE_MESSAGE, SegmentQueue};
use crate::snapshot_cache::SnapshotCache;
use crate::soft_state::SoftState;

/// Cloned in constant time.
#[derive(Clone, Default)]
pub struct NodeState {
    pub replicated: State,
    /// See [`quayvox_control::Control::get_revocation_preview`].
    pub revocation_preview: Option<State>,
    pub status: Status,
    pub soft: SoftState,
    /// The last report of each reachable recorder. Clones share it.
    pub recorders: Arc<ArcSwap<BTreeMap<NodeId, RecorderHealth>>>,
    pub bridges: Arc<crate::bridges::Bridges>,
    pub provider_sessions: crate::openid::ProviderSessions,
    /// The failing webhooks. Clones share it.
    pub webhook_problems: Arc<ArcSwap<Vec<Problem>>>,
    pub evidence: Evidence,
    pub clock: crate::cluster_clock::ClusterClock,
    pub unlogged_alerts: quayvox_control::UnloggedAlerts,
    /// See [`quayvox_control::EvacuationRecorder::get_known`].
    pub known_evacuations: quayvox_control::EvacuationLog,
    pub snapshot_cache: SnapshotCache,
    pub topic_index: std::sync::Arc<crate::analysis::topic_index::TopicIndex>,
    pub transport: Statistics,
    /// From the credentials file; it names the nodes while the disk is empty.
    pub seed_topology: Arc<Topology>,
    pub archive_status: ArchiveStatus,
    pub displaced_segments: SegmentQueue,
    pub accepts_requests: bool,
    pub is_shutting_down: bool,
}

impl std::ops::Deref for NodeState {
    type Target = State;

    fn deref(&self) -> &State {
        &self.replicated
    }
}

impl NodeState {
    pub fn get_topology(&self) -> &Topology {
        let topology = &self.snapshot.topology;
        if topology.nodes.is_empty() { &self.seed_topology } else { topology }
    }

    pub fn get_node_name(&self, id: NodeId) -> String {
        let node = self.get_topology().nodes.get(&id);
        node.map_or_else(|| format!("node {id}"), |node| node.name.to_string())
    }

    pub fn get_site_name(&self, id: SiteId) -> String {
        let site = self.get_topology().sites.get(&id);
        site.map_or_else(|| format!("site {id}"), |site| site.name.to_string())
    }

    pub fn get_health(&self) -> Health {
        let Status { is_recovering, awaited_nodes, awaited_sites, disk_error, .. } = &self.status;
        let nodes = awaited_nodes.iter().map(|node| self.get_node_name(*node));
        let awaited: Vec<_> =
            nodes.chain(awaited_sites.iter().map(|site| self.get_site_name(*site))).collect();
        let is_archive_overdue = self.archive_status == ArchiveStatus::Overdue;
        let mut message = if self.is_shutting_down {
            "this control node is shutting down".into()
        } else if is_archive_overdue {
            OVERDUE_MESSAGE.into()
        } else if self.accepts_requests {
            "ready".into()
        } else if disk_error.is_some() {
            Refusal::DiskFailure.to_string()
        } else if self.status.is_expelled {
            "the control group was rebuilt without this node; stop it".into()
        } else if self.status.needs_backup {
            "no control node has a usable state; run `quayvox control --restore-disk` on each"
                .into()
        } else if self.status.needs_confirmation {
            "a majority of control disks is empty or damaged, so acknowledged changes may be lost; \
             `quayvox ctl recover --confirm` continues from what remains"
                .into()
        } else if *is_recovering {
            Refusal::Recovering.to_string()
        } else if let Some(revision) = self.status.removed_at {
            format!(
                "relays hold {revision}, in which this control node is removed or replaced, so they \
                 refuse it; restore a newer backup, or stop every relay, run `quayvox ctl recover \
                 --confirm`, and replace each relay"
            )
        } else if !self.status.unpolled_nodes.is_empty() {
            format!(
                "the control disks are older than the addition or replacement of {}; start those \
                 nodes, or make sure that they stay down and run `quayvox ctl recover --confirm`",
                self.status.unpolled_nodes.join(", ")
            )
        } else if !awaited_sites.is_empty() {
            Refusal::AwaitingRelays.to_string()
        } else {
            self.status.refusal.unwrap_or(Refusal::NoMajority).to_string()
        };
        let partitioned =
            self.status.partitioned_nodes.iter().map(|node| self.get_node_name(*node));
        if partitioned.len() > 0 {
            message += &format!("; relays still hear {}", Vec::from_iter(partitioned).join(", "));
        }
        if !awaited.is_empty() {
            message += &format!("; waiting for {}", awaited.join(", "));
        }
        let is_serving = self.accepts_requests && !self.is_shutting_down;
        let (ready, read_only) =
            (is_serving && !is_archive_overdue, is_serving && is_archive_overdue);
        Health { ready, read_only, recovering: *is_recovering, message }
    }
}
