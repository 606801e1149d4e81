//! Connections to the control nodes.
#![allow(unused)]
use super::*;
#[derive(Default)]
pub(super) struct Controls;
impl Controls {
    pub fn count_connections(&self) -> usize {
        0
    }
    pub fn remove_connection(&mut self, connection: ConnectionId) {}
    pub fn expedite_reconnection(&mut self, now: LocalTime) {}
}
impl Coordinator {
    pub(super) fn update_control_addresses(&mut self) {}
    pub(super) fn maintain_controls(&mut self, now: LocalTime) {}
    pub(super) fn accept_control(
        &mut self,
        now: LocalTime,
        node: quayvox_routing::NodeId,
        connection: ConnectionId,
    ) {
    }
    pub(super) fn handle_control_message(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        message: Bytes,
    ) {
        if let Ok(TrunkMessage::Update(u)) = TrunkMessage::decode(&message) {
            self.apply_update(now, &u);
            let r = self.replica.get_revision().unwrap();
            self.observe_revision(now, r, true);
        }
    }
}
