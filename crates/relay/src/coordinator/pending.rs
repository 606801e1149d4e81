//! Connections that belong to no session or peer: their first message has not arrived, or they close soon.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use quayvox_protocol::access::Attach;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, VoiceKeys};

/// An established connection.
pub(super) struct Handshake {
    pub connection: ConnectionId,
    pub peer: Identity,
    pub address: SocketAddr,
    pub keys: VoiceKeys,
    /// Zero unless `peer` is a relay.
    pub trunk_generation: u8,
    /// Waits for the signed rights of a headset that was enrolled after this relay's revision.
    pub deferred_attach: Option<Attach>,
    /// `deferred_attach` waits for this relay's own routes instead.
    pub is_held: bool,
}

#[derive(Default)]
pub(super) struct PendingConnections {
    handshakes: BTreeMap<ConnectionId, Handshake>,
    close_deadlines: BTreeMap<ConnectionId, LocalTime>,
}

impl PendingConnections {
    /// The connection is overdue unless a message arrives by `deadline`.
    pub fn add_handshake(&mut self, handshake: Handshake, deadline: LocalTime) {
        self.schedule_close(handshake.connection, deadline);
        self.handshakes.insert(handshake.connection, handshake);
    }

    pub fn take_handshake(&mut self, connection: ConnectionId) -> Option<Handshake> {
        let handshake = self.handshakes.remove(&connection)?;
        self.close_deadlines.remove(&connection);
        Some(handshake)
    }

    pub fn take_held_attachments(&mut self) -> Vec<(Handshake, Attach)> {
        let held = self.handshakes.extract_if(.., |_, handshake| handshake.is_held);
        held.filter_map(|(connection, handshake)| {
            self.close_deadlines.remove(&connection);
            handshake.deferred_attach.map(|attach| (handshake, attach))
        })
        .collect()
    }

    pub fn schedule_close(&mut self, connection: ConnectionId, deadline: LocalTime) {
        self.close_deadlines.insert(connection, deadline);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.handshakes.remove(&connection);
        self.close_deadlines.remove(&connection);
    }

    pub fn take_overdue(&mut self, now: LocalTime) -> Vec<ConnectionId> {
        let overdue = self.close_deadlines.extract_if(.., |_, deadline| *deadline <= now);
        overdue.map(|(connection, _)| connection).collect()
    }
}
