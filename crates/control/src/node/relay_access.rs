//! What the recorder of evacuations needs from the node. None of it needs a majority.

use quayvox_protocol::distribution::ControlToRelay;
use quayvox_protocol::signing::Keyring;
use quayvox_routing::NodeId;

use super::Control;

impl Control {
    pub(crate) fn get_keyring(&self) -> &dyn Keyring {
        &*self.keyring
    }

    pub(crate) fn send_to_relay(&mut self, relay: NodeId, message: ControlToRelay) {
        self.relays.send_message(relay, message);
    }

    pub(crate) fn send_bulk_to_relay(&mut self, relay: NodeId, message: ControlToRelay) {
        self.relays.send_bulk_message(relay, message);
    }

    pub(crate) fn broadcast_to_relays(&mut self, message: ControlToRelay) {
        self.relays.broadcast_message(message);
    }
}
