//! Passes the changes of the alert channels to the forwarders and the sessions.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{AlertSlices, ChannelId, Snapshot};

use super::Coordinator;
use super::views::Pace;
use crate::worker::Instruction;

impl Coordinator {
    /// Rebuilds the outdated alert channels of `routes`, and adds the sessions that they concern to
    /// `paces`. Returns the channels that have changed.
    pub(super) fn rebuild_alert_channels(
        &mut self,
        now: LocalTime,
        routes: &mut Snapshot,
        paces: &mut BTreeMap<ConnectionId, Pace>,
    ) -> impl Iterator<Item = ChannelId> + use<> {
        let changes = self.alert_routes.rebuild_channels(routes);
        changes.channels.iter().for_each(|id| self.channels.mark_outdated(*id, true));
        for connection in changes.users.iter().flat_map(|id| self.sessions.iter_connections(*id)) {
            // A new or ended alert channel leaves at once at any pace.
            paces.entry(connection).or_insert(Pace::Paced);
        }
        changes.channels.into_iter().chain(self.rebuild_evacuation_channels(now, routes))
    }

    /// Applies the audiences that have changed, within the applied revision.
    pub(super) fn publish_alert_channels(&mut self, now: LocalTime) {
        let Some(mut routes) = self.snapshot.take() else { return };
        while let Some((sender, audience)) = self.alerts.poll_audience(now) {
            self.alert_routes.set_audience(sender, audience);
        }
        let mut paces = BTreeMap::new();
        let mut channels = self.rebuild_alert_channels(now, &mut routes, &mut paces).peekable();
        if channels.peek().is_some() {
            let channels = Arc::new(channels.collect());
            self.outbox.instruct_all_workers(|| {
                Instruction::SetSnapshot(Box::new(routes.clone()), Arc::clone(&channels))
            });
        }
        self.snapshot = Some(routes);
        for (connection, pace) in paces {
            self.synchronize_session_at(now, connection, pace);
        }
    }

    /// Like `set_session_channels`, for the alert channels.
    pub(super) fn set_session_alert_channels(
        &mut self,
        connection: ConnectionId,
        slices: AlertSlices,
    ) {
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        let previous = std::mem::replace(&mut session.alert_channels, slices);
        for (channel, slice) in session.alert_channels.iter_changes(&previous) {
            let (index, is_listening) = (session.address.index, slice.is_some());
            if previous.get_slice(channel).is_some() == is_listening {
                continue;
            }
            let listeners = &mut self.channels.tracked.entry(channel).or_default().listeners;
            if is_listening {
                listeners.insert(connection, Default::default());
            } else {
                listeners.remove(&connection);
            }
            self.channels.mark_dirty(channel, true);
            let instruction = Instruction::SetSessionAlertChannel { index, channel, is_listening };
            self.outbox.instruct_worker(session.address.worker.into(), instruction);
        }
    }
}
