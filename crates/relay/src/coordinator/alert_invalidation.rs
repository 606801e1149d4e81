//! Which alerts may have new recipients, after a change of the routes or of the sessions.

use std::collections::BTreeSet;

use quayvox_protocol::access::Alert;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{Affected, ChannelId, Snapshot, UserId};

/// What has changed since the previous `AlertTable::run_maintenance`.
#[derive(Default)]
pub(super) struct Invalidation {
    /// Those whose headsets hold no received alert.
    pub connections: BTreeSet<ConnectionId>,
    users: BTreeSet<UserId>,
    channels: BTreeSet<ChannelId>,
    /// A dispatcher can receive any alert, and affects the choice of a crew.
    has_dispatcher: bool,
}

fn is_dispatcher(routes: &Snapshot, user: &UserId) -> bool {
    routes.users.get(user).is_some_and(|user| user.dispatcher)
}

impl Invalidation {
    pub fn add_session(&mut self, connection: ConnectionId, user: UserId, routes: &Snapshot) {
        self.connections.insert(connection);
        let device = routes.users.get(&user).and_then(|holder| holder.device);
        self.users.extend([user].into_iter().chain(device));
        self.has_dispatcher |= is_dispatcher(routes, &user);
    }

    /// `routes` are those before and after the change.
    pub fn add_change(&mut self, affected: &Affected, routes: [&Snapshot; 2]) {
        self.has_dispatcher = self.has_dispatcher
            || (affected.users.iter())
                .any(|user| routes.iter().any(|routes| is_dispatcher(routes, user)));
        if !self.has_dispatcher {
            self.users.extend(&affected.users);
            self.channels.extend(&affected.channels);
        }
    }

    /// `recipients` includes the sender of `alert`.
    pub fn concerns_alert(
        &self,
        alert: &Alert,
        recipients: &BTreeSet<UserId>,
        routes: &Snapshot,
    ) -> bool {
        let has_changed_channel = || match routes.users.get(&UserId(alert.id.user)) {
            Some(sender) => sender.channels.iter().any(|id| self.channels.contains(id)),
            None => alert.sender_channels.iter().any(|id| self.channels.contains(&ChannelId(*id))),
        };
        self.has_dispatcher
            || !self.users.is_disjoint(recipients)
            || !self.channels.is_empty() && has_changed_channel()
    }
}
