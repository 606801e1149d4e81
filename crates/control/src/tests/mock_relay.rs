//! A relay that holds fixed routes, reports them, and answers fetches.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_protocol::distribution::*;
use quayvox_protocol::signing::{SignedSnapshot, Signer, SimulatedKeyring};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{HashedSnapshot, NodeId};

use super::cluster::Cluster;

pub struct MockRelay {
    pub routes: SignedSnapshot,
    /// The control nodes that it reaches.
    pub controls: BTreeSet<u32>,
    pub connections: BTreeMap<u32, ConnectionId>,
    pub administration_time_ms: Option<i64>,
    pub next_status_at: LocalTime,
}

impl MockRelay {
    pub fn build_answer(&self, request: CatchUpRequest) -> Update {
        if request.revision.map(Into::into) >= Some(self.routes.revision) {
            return Update::default();
        }
        DeltaLog::default().build_update(None, &self.routes, Some(self.routes.get_signature()))
    }

    fn build_reports(&self, control: u32) -> Vec<RelayToControl> {
        let revision = self.routes.revision.into();
        if self.routes.has_removed_node(NodeId(control)) {
            return vec![RelayToControl::Removed(revision)];
        }
        let report = RelayReport {
            revision: Some(revision),
            hash_prefix: self.routes.hash.get_prefix(),
            is_current: true,
            administration_time_ms: self.administration_time_ms,
            rules_version: crate::RULES_VERSION,
            ..RelayReport::default()
        };
        let heard = self.controls.iter().filter(|node| self.connections.contains_key(node));
        let health =
            RelayHealth { heard_control_nodes: heard.copied().collect(), ..RelayHealth::default() };
        vec![RelayToControl::Status(report), RelayToControl::Health(health.into())]
    }
}

impl Cluster {
    /// Gives relay `id` the present routes of node `source`. A new relay reaches every control node.
    pub fn update_mock_relay(&mut self, id: u32, source: u32) {
        let snapshot = HashedSnapshot::new(self.get_node(source).get_state().snapshot.clone());
        let routes = SignedSnapshot::sign(snapshot, &*SimulatedKeyring::new(Signer::Authority));
        let relay = self.mock_relays.entry(id).or_insert_with(|| MockRelay {
            routes: routes.clone(),
            controls: (1..16).collect(),
            connections: BTreeMap::new(),
            administration_time_ms: None,
            next_status_at: self.now,
        });
        relay.routes = routes;
    }

    pub(super) fn deliver_to_mock_relay(
        &mut self,
        control: u32,
        connection: ConnectionId,
        bytes: &[u8],
    ) {
        let mut relays =
            self.mock_relays.values_mut().filter(|relay| relay.controls.contains(&control));
        if let Some(relay) =
            relays.find(|relay| relay.connections.get(&control) == Some(&connection))
            && let Ok(ControlToRelay::Rejections(rejections)) = ControlToRelay::decode(bytes)
        {
            relay.administration_time_ms =
                relay.administration_time_ms.max(rejections.administration_time_ms);
        }
    }

    pub fn set_reachable_controls(&mut self, relay: u32, controls: &[u32]) {
        let relay = self.mock_relays.get_mut(&relay).unwrap();
        // It reconnects after an outage.
        relay.connections.retain(|control, _| relay.controls.contains(control));
        relay.controls = controls.iter().copied().collect();
    }

    pub(super) fn send_mock_reports(&mut self) {
        for id in Vec::from_iter(self.mock_relays.keys().copied()) {
            let relay = self.mock_relays.get_mut(&id).unwrap();
            if self.now < relay.next_status_at {
                continue;
            }
            relay.next_status_at = self.now + STATUS_INTERVAL;
            for control in relay.controls.clone() {
                if self.hosts.get(&control).is_none_or(|host| host.control.is_none()) {
                    continue;
                }
                let connection = self.mock_relays[&id].connections.get(&control).copied();
                let connection = connection.unwrap_or_else(|| self.connect_relay(id, control));
                self.mock_relays.get_mut(&id).unwrap().connections.insert(control, connection);
                for message in self.mock_relays[&id].build_reports(control) {
                    self.deliver_relay_message(control, connection, message);
                }
            }
        }
    }
}
