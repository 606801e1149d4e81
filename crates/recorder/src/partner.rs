//! The connection on which a recorder asks its partners for the records that it lacks.

use quayvox_protocol::recording::ToRecorder;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::{Node, NodeId, Role, Topology};

#[derive(Default)]
pub(crate) struct PartnerLink {
    is_dialling: bool,
    /// Selects the partner, so that an unreachable one blocks no other.
    pub failure_count: usize,
    /// The last dial failed.
    pub is_unreachable: bool,
    connection: Option<(ConnectionId, Identity)>,
}

impl PartnerLink {
    pub fn is_connection(&self, connection: ConnectionId) -> bool {
        self.connection.is_some_and(|(own, _)| own == connection)
    }

    pub fn handle_transport(&mut self, event: &TransportEvent) {
        match *event {
            TransportEvent::Connected { connection, peer, is_initiator: true, .. } => {
                self.is_unreachable = false;
                (self.is_dialling, self.connection) = (false, Some((connection, peer)))
            }
            TransportEvent::ConnectFailed { .. } => {
                (self.is_dialling, self.is_unreachable) = (false, true);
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

pub(crate) fn iter_sending_relays(
    recorder: NodeId,
    topology: &Topology,
) -> impl Iterator<Item = &Node> {
    topology.iter_nodes(Role::Relay).filter(move |relay| {
        topology.select_recorders(relay.id).iter().any(|selected| selected.id == recorder)
    })
}

/// Yields the other recorders of the same site, in the order of their ids. If any relay uses a remote
/// recorder, it yields all: that selection depends on node ids, so each replacement can change it.
pub(crate) fn iter_partners(recorder: NodeId, topology: &Topology) -> impl Iterator<Item = &Node> {
    let site = topology.nodes.get(&recorder).map(|node| node.site);
    let has_remote_selection = topology.iter_nodes(Role::Relay).any(|relay| {
        topology.select_recorders(relay.id).iter().any(|selected| selected.site != relay.site)
    });
    topology.iter_nodes(Role::Recorder).filter(move |other| {
        other.id != recorder && (Some(other.site) == site || has_remote_selection)
    })
}
