//! The summary of a node's state as the cluster's status.

mod certificate_problems;
mod emergency_problems;
mod problems;
mod room_problems;
#[cfg(test)]
mod tests;
mod unreached_relays;

use quayvox_api::types::{ClusterStatus, NodeHealth, NodeLoad, NodeStatus};
use quayvox_protocol::access::SoftwareVersion;
use quayvox_routing::{Node, Revision, Role};

use self::problems::{collect_problems, is_node_degraded};
use crate::state::NodeState;

impl NodeState {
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
