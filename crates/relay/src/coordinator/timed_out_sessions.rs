//! The headsets that fell silent without ending their sessions. They may still run with old views,
//! which a control node that starts later must know when it judges whether a change is in effect.

use std::collections::BTreeMap;

use quayvox_protocol::access::get_device_tag;
use quayvox_protocol::distribution::{RelayToControl, SessionReport, SessionReports};
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::UserId;

use super::Coordinator;

/// By the acting user and the device tag, with which presence shows a headset's return.
pub(super) type TimedOutSessions = BTreeMap<(UserId, u8), SessionReport>;

impl Coordinator {
    pub(super) fn record_session_timeout(&mut self, connection: ConnectionId) {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        let user = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&session.user));
        let Some(user) = user else { return };
        let device_tag = get_device_tag(user, (session.subject, session.headset));
        if !self.get_headset_availability((user.id, device_tag)).can_hear() {
            let report = SessionReport {
                user: session.subject.0,
                headset: session.headset.0,
                is_attached: true,
                site: session.site.0,
                stored: session.stored_rights.map(Into::into),
                ..SessionReport::default()
            };
            self.sessions.timed_out.insert((user.id, device_tag), report);
        }
    }

    /// Reports each as an unreachable session to the control node on `connection`.
    pub(super) fn send_timed_out_sessions(&mut self, connection: ConnectionId) {
        if !self.sessions.timed_out.is_empty() {
            let message = RelayToControl::Sessions(SessionReports {
                is_complete: false,
                sessions: self.sessions.timed_out.values().copied().collect(),
                stored: Some(self.replica.get_stored_revision().into()),
            });
            self.outbox.send_bulk_message(connection, message.into_bytes());
        }
    }
}
