//! The connection on which a recorder asks its partners for the records that it lacks.

use std::collections::BTreeSet;

use quayvox_protocol::recording::ToRecorder;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{Node, NodeId, Role, SiteId, Topology};

#[derive(Default)]
pub(crate) struct PartnerLink {
    is_dialling: bool,
    /// Selects the partner, so that an unreachable one blocks no other.
    pub failure_count: usize,
    connection: Option<(ConnectionId, Identity)>,
}

impl PartnerLink {
    pub fn is_connection(&self, connection: ConnectionId) -> bool {
        self.connection.is_some_and(|(own, _)| own == connection)
    }

    pub fn handle_transport(&mut self, event: &TransportEvent) {
        match *event {
            TransportEvent::Connected { connection, peer, is_initiator: true, .. } => {
                (self.is_dialling, self.connection) = (false, Some((connection, peer)))
            }
            TransportEvent::ConnectFailed { .. } => {
                self.is_dialling = false;
                self.failure_count += 1;
            }
            _ => {}
        }
    }

    /// Returns the command that sends `request`, or the one that dials the partner.
    pub fn request_page(
        &mut self,
        partner: &Node,
        request: ToRecorder,
        is_open: impl Fn(&ConnectionId) -> bool,
    ) -> Option<TransportCommand> {
        if let Some((connection, peer)) = self.connection.filter(|(own, _)| is_open(own)) {
            if peer != partner.into() {
                self.connection = None;
                return Some(TransportCommand::Close { connection });
            }
            let message = request.into_bytes();
            return Some(TransportCommand::Send { connection, message });
        }
        let command = TransportCommand::Connect { peer: partner.into(), address: partner.address };
        (!std::mem::replace(&mut self.is_dialling, true)).then_some(command)
    }
}

/// Returns the sites whose relays send to `recorder`.
fn collect_recorded_sites(recorder: NodeId, topology: &Topology) -> BTreeSet<SiteId> {
    iter_sending_relays(recorder, topology).map(|relay| relay.site).collect()
}

pub(crate) fn iter_sending_relays(
    recorder: NodeId,
    topology: &Topology,
) -> impl Iterator<Item = &Node> {
    topology.iter_nodes(Role::Relay).filter(move |relay| {
        topology.select_recorders(relay.id).iter().any(|selected| selected.id == recorder)
    })
}

/// Yields the other recorders that are at the same site or record a same site, in the order of their ids.
pub(crate) fn iter_partners(recorder: NodeId, topology: &Topology) -> impl Iterator<Item = &Node> {
    let site = topology.nodes.get(&recorder).map(|node| node.site);
    let sites = collect_recorded_sites(recorder, topology);
    topology.iter_nodes(Role::Recorder).filter(move |other| {
        other.id != recorder
            && (Some(other.site) == site
                || !collect_recorded_sites(other.id, topology).is_disjoint(&sites))
    })
}
