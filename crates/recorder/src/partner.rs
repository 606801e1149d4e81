//! The connection on which a recorder with a new `data_dir` asks its partner for older records.

use std::collections::BTreeSet;

use quayvox_protocol::recording::ToRecorder;
use quayvox_protocol::transport::{ConnectionId, TransportCommand, TransportEvent};
use quayvox_routing::{Node, NodeId, Role, SiteId, Topology};

#[derive(Default)]
pub(crate) struct PartnerLink {
    is_dialling: bool,
    connection: Option<ConnectionId>,
}

impl PartnerLink {
    pub fn is_connection(&self, connection: ConnectionId) -> bool {
        self.connection == Some(connection)
    }

    pub fn handle_transport(&mut self, event: &TransportEvent) {
        match *event {
            TransportEvent::Connected { connection, is_initiator: true, .. } => {
                *self = Self { is_dialling: false, connection: Some(connection) }
            }
            TransportEvent::ConnectFailed { .. } => self.is_dialling = false,
            _ => {}
        }
    }

    /// Returns the request for the page before `until_ms`, or the command that dials the partner.
    pub fn request_page(
        &mut self,
        (node, topology): (NodeId, &Topology),
        until_ms: i64,
        is_open: impl Fn(&ConnectionId) -> bool,
    ) -> Option<TransportCommand> {
        if let Some(connection) = self.connection.filter(is_open) {
            let message = ToRecorder::BackfillRequest(until_ms).into_bytes();
            return Some(TransportCommand::Send { connection, message });
        }
        let partner = select_partner(node, topology).filter(|_| !self.is_dialling)?;
        self.is_dialling = true;
        Some(TransportCommand::Connect { peer: partner.into(), address: partner.address })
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

/// Returns the oldest other recorder of the same sites.
fn select_partner(recorder: NodeId, topology: &Topology) -> Option<&Node> {
    let sites = collect_recorded_sites(recorder, topology);
    topology.iter_nodes(Role::Recorder).find(|other| {
        other.id != recorder
            && !sites.is_empty()
            && collect_recorded_sites(other.id, topology) == sites
    })
}
