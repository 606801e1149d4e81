//! Keeps each headset's enrolment, channels, view and topology in step with the snapshot.

use std::time::Duration;

use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::signing::SignedRights;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;

use super::Coordinator;
use super::alert_routes::update_alert_channels;

/// A reachable headset that has not applied an update after this long gets a whole view.
const VIEW_TIMEOUT: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) fn synchronize_session(&mut self, now: LocalTime, connection: ConnectionId) {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        if let Err(reason) =
            self.check_enrolment(session.subject, session.headset, session.state.applied)
        {
            return self.refuse_headset(now, connection, reason);
        }
        let Some(snapshot) = &self.snapshot else { return };
        let (previous_user, user) = (session.user, snapshot.get_acting_user(session.subject));
        if user != previous_user {
            self.sessions.set_user(connection, user, &mut self.outbox);
            self.set_session_channels(connection, &[]);
            self.update_local_presence(now, previous_user);
            self.update_local_presence(now, user);
            self.alerts.invalidate_connection(connection);
        }
        let Some(snapshot) = &self.snapshot else { return };
        let Some(user) = snapshot.users.get(&user) else { return };
        if self.replica.recovery.may_forward() {
            self.set_session_channels(connection, &snapshot.collect_heard_channels(user));
        }
        // A view shows one revision exactly, without stated rights.
        let Some(snapshot) = self.replica.get_applied() else { return };
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        // A view that is ahead of the headset's own relay would stop the speech of its site.
        if session.is_discovery && session.state.applied.is_some() {
            return;
        }
        let recovery = &self.replica.recovery;
        if session.state.applied.is_none() && !recovery.is_current() && !recovery.accepts_minority()
        {
            // These routes are known to be old, so a starting headset exchanges only alerts.
            self.sessions.view_deadlines.insert(connection, now + VIEW_TIMEOUT);
            return;
        }
        let Some(view) = snapshot.build_view(session.subject) else { return };
        if session
            .sent_view
            .as_ref()
            .is_some_and(|sent| sent.user.holding_changed_at != view.user.holding_changed_at)
        {
            self.alerts.invalidate_connection(connection);
        }
        if let Some(message) = self.snapshot.as_ref().and_then(|routes| {
            let current = routes.collect_alert_channels(routes.users.get(&session.user)?);
            update_alert_channels(&mut session.sent_alert_channels, current, view.revision)
        }) {
            self.outbox.send_message(connection, message.into_bytes());
        }
        let rights_revision = Some(view.get_rights_revision());
        if session.sent_rights < rights_revision && self.replica.is_applied_verified() {
            session.sent_rights = rights_revision;
            let signed =
                SignedRights::sign(&snapshot.extract_rights(&view.user), &*self.config.keyring);
            self.outbox.send_message(connection, RelayMessage::Rights(signed).into_bytes());
        }

        let is_attaching = session.sent_view.is_none();
        let is_sent = session.sent_view.as_ref().is_some_and(|sent| sent.revision == view.revision);
        if Some(view.revision) == session.state.applied {
            session.sent_view = Some(view);
        } else if (self.lifecycle.is_current() || self.replica.is_applied_verified())
            && !is_sent
            && Some(view.revision) > session.state.applied
        {
            let update = RelayMessage::View(view.diff(session.sent_view.as_ref()));
            self.outbox.send_message(connection, update.into_bytes());
            session.sent_view = Some(view);
            self.sessions.view_deadlines.entry(connection).or_insert(now + VIEW_TIMEOUT);
        }
        if session.sent_topology < snapshot.topology.revision {
            let previous =
                std::mem::replace(&mut session.sent_topology, snapshot.topology.revision);
            let own_site = self.peers.own_site.unwrap_or_default();
            let slice = self.topology_slices.get_slice(&snapshot.topology, session.site, own_site);
            // Another relay may have sent a change that this one applied together with its reversal.
            if is_attaching || previous < slice.changed_at {
                self.outbox.send_message(connection, slice.message.clone());
            }
        }
    }

    pub(super) fn synchronize_all_sessions(&mut self, now: LocalTime) {
        for connection in self.sessions.collect_connections() {
            self.synchronize_session(now, connection);
        }
    }

    pub(super) fn send_whole_view(&mut self, now: LocalTime, connection: ConnectionId) {
        if let Some(session) = self.sessions.by_connection.get_mut(&connection) {
            session.sent_view = None;
            self.synchronize_session(now, connection);
        }
    }

    pub(super) fn repeat_unapplied_views(&mut self, now: LocalTime) {
        let sessions = &mut self.sessions;
        let overdue = sessions.view_deadlines.extract_if(.., |connection, deadline| {
            *deadline <= now && sessions.by_connection[connection].state.is_reachable
        });
        for (connection, _) in overdue.collect::<Vec<_>>() {
            self.send_whole_view(now, connection);
        }
    }
}
