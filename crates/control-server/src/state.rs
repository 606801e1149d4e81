//! Everything that a control node knows at one instant, and its summary as a status.

mod alert_places;
mod certificate_problems;
mod emergency_problems;
mod problems;
mod room_problems;
#[cfg(test)]
mod tests;
mod unreached_relays;

use std::sync::Arc;

use quayvox_api::types::{Alert, ClusterStatus, Health, NodeHealth, NodeLoad, NodeStatus};
use quayvox_control::{Evidence, Refusal, State, Status};
use quayvox_node::quic::Statistics;
use quayvox_protocol::access::SoftwareVersion;
use quayvox_routing::{Node, NodeId, Revision, Role, SiteId, Topology};

use self::problems::{collect_problems, is_node_degraded};
use crate::audit_archive::{ArchiveStatus, OVERDUE_MESSAGE};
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
    pub recorders: crate::recordings::health::RecorderReports,
    pub bridges: Arc<crate::bridges::Bridges>,
    pub provider_sessions: crate::openid::ProviderSessions,
    pub webhook_problems: crate::webhooks::WebhookProblems,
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
    pub displaced_segments: crate::audit_archive::SegmentQueue,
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

    /// Returns the open and the recently acknowledged alerts, oldest first.
    pub fn list_alerts(&self) -> Vec<Alert> {
        crate::routes::alerts::collect_alerts(self, None)
    }

    pub fn build_status(&self) -> ClusterStatus {
        let Revision { lineage, version } = self.snapshot.revision;
        let topology = self.get_topology();
        let spares = topology.sites.keys().flat_map(|site| topology.partition_relays(*site).1);
        let spares = std::collections::BTreeSet::from_iter(spares.map(|node| node.id));
        let nodes =
            topology.nodes.values().map(|node| self.describe_node(node, spares.contains(&node.id)));
        let nodes: Vec<_> = nodes.collect();
        ClusterStatus {
            node: self.get_node_name(self.status.node),
            leader: self.status.leader.map(|leader| self.get_node_name(leader)),
            term: self.status.term,
            has_majority: self.accepts_requests,
            message: self.get_health().message,
            lineage,
            version,
            user_count: self
                .snapshot
                .iter_routed_users()
                .filter(|user| !self.soft.is_unlisted(user))
                .count(),
            online_user_count: self.soft.collect_presence().len(),
            channel_count: self.snapshot.iter_channels().count(),
            problems: collect_problems(self, &nodes),
            nodes,
        }
    }

    fn describe_node(&self, node: &Node, spare: bool) -> NodeStatus {
        let report = self.soft.get_relay_report(node.id);
        let peer = self.status.peers.iter().find(|peer| peer.node == node.id && peer.is_reachable);
        let bridge = self.bridges.get_report(node.id);
        let (is_recovering, revision) = match (report, peer) {
            _ if node.id == self.status.node => {
                (Some(self.status.is_recovering), Some(self.snapshot.revision))
            }
            (Some(report), _) => (Some(!report.is_current), report.revision.map(Revision::from)),
            (_, Some(peer)) => (Some(peer.is_recovering), peer.revision),
            _ if bridge.is_some() => (Some(false), None),
            (None, None) => (self.recorders.load().get(&node.id).map(|_| false), None),
        };
        let is_draining = node.draining || report.is_some_and(|report| report.is_draining);
        let current = self.snapshot.revision;
        let relay_load = report.map(|report| NodeLoad {
            headset_count: report.session_count,
            listener_count: report.primary_listener_count,
            sent_datagrams_per_s: report.sent_datagrams_per_s.into(),
            requests_per_s: 0,
        });
        let bridge_load = bridge.as_ref().map(|report| {
            let count = (report.calls.len() + report.radios.len()) as u32;
            NodeLoad { headset_count: count, listener_count: count, ..NodeLoad::default() }
        });
        let own_rate = (node.id == self.status.node).then_some(self.status.requests_per_s);
        let requests_per_s = own_rate.or(peer.map(|peer| peer.requests_per_s));
        let software_version = match node.role {
            _ if node.id == self.status.node => Some(SoftwareVersion::CURRENT),
            Role::Control => peer.and_then(|peer| peer.software_version),
            Role::Relay => report
                .and(self.soft.relay_health.get(&node.id))
                .and_then(|health| health.software_version),
            _ => self.recorders.load().get(&node.id).and_then(|health| health.software_version),
        };
        NodeStatus {
            software_version: (software_version.map(|version| version.to_string()))
                .or(bridge.map(|report| report.software_version.clone())),
            spare,
            id: node.id,
            name: node.name.to_string(),
            role: node.role,
            site: self.get_site_name(node.site),
            address: node.address.to_string(),
            api_address: node.api_address.map(|address| address.to_string()),
            host: node.host.as_deref().map(Into::into),
            room: node.room.as_deref().map(Into::into),
            health: match is_recovering {
                None => NodeHealth::Unreachable,
                _ if report.is_some_and(|report| report.has_detected_fork) => NodeHealth::Forked,
                Some(true) => NodeHealth::Recovering,
                Some(false) if is_draining && node.role != Role::Control => NodeHealth::Draining,
                Some(false) if is_node_degraded(self, node.id) => NodeHealth::Degraded,
                Some(false) => NodeHealth::Healthy,
            },
            leader: self.status.leader == Some(node.id),
            applied_version: revision.map(|revision| revision.version),
            version_lag: revision
                .filter(|revision| revision.lineage == current.lineage)
                .map(|revision| current.version.0.saturating_sub(revision.version.0)),
            load: relay_load.or(bridge_load).or(requests_per_s
                .map(|requests_per_s| NodeLoad { requests_per_s, ..NodeLoad::default() })),
        }
    }
}
