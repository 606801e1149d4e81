//! Over the headset limit, a member alarm depends on relays: each that heard the member must time it out,
//! and each primary must report that. From the first sign of a loss, they are therefore monitored,
//! so that one which stops does not delay the alarm. See `journal/lift-duty.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_protocol::access::PRESENCE_TIMEOUT;
use quayvox_protocol::datagram::MAX_SUPERVISED_HEADSETS;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Channel, UserId};

use super::Coordinator;
use super::peers::Scope;
use super::presence::PAUSE_TIMEOUT;
use crate::worker::{Instruction, TRUNK_WORKER};

/// By then, each other relay has timed the headset out, has heard it again, or counts as failed.
const DISPUTE_DURATION: Duration = PRESENCE_TIMEOUT.saturating_add(PAUSE_TIMEOUT);

impl Coordinator {
    /// Call it when a relay no longer hears a headset of `user`, who is still attached there.
    pub(super) fn record_loss(&mut self, now: LocalTime, user: UserId) {
        let Some(snapshot) = &self.snapshot else { return };
        let channels = snapshot.users.get(&user).map(|user| snapshot.iter_user_channels(user));
        if channels.into_iter().flatten().any(|channel| {
            channel.safety_critical && channel.listeners.len() > MAX_SUPERVISED_HEADSETS
        }) {
            self.presence.disputed_users.insert(user, now + DISPUTE_DURATION);
            self.monitor_peers([user]);
        }
    }

    /// Renews the monitoring. Call it more often than a trunk's lease lasts.
    pub(super) fn monitor_disputing_peers(&mut self, now: LocalTime) {
        self.presence.disputed_users.retain(|_, deadline| now < *deadline);
        if !self.presence.disputed_users.is_empty() {
            self.monitor_peers(Vec::from_iter(self.presence.disputed_users.keys().copied()));
        }
    }

    /// Monitors the relays of this site, and those of other sites that still hear one of `users`.
    fn monitor_peers(&mut self, users: impl IntoIterator<Item = UserId>) {
        let attachments = users.into_iter().flat_map(|user| self.presence.get_attachments(user));
        let hearing = attachments.filter(|entry| entry.availability.can_hear());
        let mesh = self.peers.by_node.iter().filter(|(_, peer)| peer.scope == Some(Scope::Mesh));
        let nodes = hearing.map(|entry| entry.node).chain(mesh.map(|(node, _)| *node));
        for node in BTreeSet::from_iter(nodes) {
            self.outbox.instruct_worker(TRUNK_WORKER, Instruction::MonitorTrunk(node));
        }
    }

    /// Returns whether a relay of this site has just failed, while a member of `lift` was being lost.
    pub(super) fn has_failure_during_loss(&self, now: LocalTime, lift: &Channel) -> bool {
        self.presence.disputed_users.keys().any(|user| lift.listeners.contains(user))
            && self.peers.by_node.values().any(|peer| {
                peer.scope == Some(Scope::Mesh)
                    && !peer.state.is_up
                    && now - peer.state_since < DISPUTE_DURATION
            })
    }
}
