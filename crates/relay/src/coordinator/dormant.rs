//! Dormant sessions: a headset holds their keys for a failover, and uses them for nothing else. They
//! are not in `Sessions::by_connection`, so presence, views, alerts and reports never see them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::access::{HeadsetMessage, RefusalReason, RelayMessage};
use quayvox_protocol::datagram::SessionMode;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{HeadsetId, UserId};

use super::Coordinator;
use super::sessions::AttachedSession;
use crate::worker::SessionState;

/// Only a handshake checks a certificate's expiry, so a session that is dormant this long after its
/// own ends. The headset then makes another.
const LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct DormantSessions {
    by_age: BTreeSet<(LocalTime, ConnectionId)>,
    sessions: BTreeMap<ConnectionId, Box<AttachedSession>>,
    by_subject: BTreeMap<(UserId, HeadsetId), ConnectionId>,
}

impl DormantSessions {
    pub fn get_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn get_session(&mut self, connection: ConnectionId) -> Option<&mut AttachedSession> {
        self.sessions.get_mut(&connection).map(Box::as_mut)
    }

    pub fn find_connection(&self, subject: UserId, headset: HeadsetId) -> Option<ConnectionId> {
        self.by_subject.get(&(subject, headset)).copied()
    }

    pub fn iter_connections(&self, subject: UserId) -> impl Iterator<Item = ConnectionId> {
        let range = (subject, HeadsetId(0))..=(subject, HeadsetId(u32::MAX));
        self.by_subject.range(range).map(|(_, connection)| *connection)
    }

    pub fn collect_connections(&self) -> Vec<ConnectionId> {
        self.sessions.keys().copied().collect()
    }

    pub fn insert_session(&mut self, connection: ConnectionId, session: AttachedSession) {
        self.by_subject.insert((session.subject, session.headset), connection);
        self.by_age.insert((session.attached_at, connection));
        self.sessions.insert(connection, session.into());
    }

    pub fn take_session(&mut self, connection: ConnectionId) -> Option<AttachedSession> {
        let session = self.sessions.remove(&connection)?;
        self.by_subject.remove(&(session.subject, session.headset));
        self.by_age.remove(&(session.attached_at, connection));
        Some(*session)
    }
}

impl Coordinator {
    /// Makes the session on `connection` dormant or active, as its newest ping asks.
    pub(super) fn apply_session_mode(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        state: SessionState,
    ) {
        if state.mode != SessionMode::Dormant {
            self.activate_session(now, connection, state);
        } else if let Some(mut session) = self.deactivate_session(now, connection) {
            session.clear_deliveries();
            self.send_to_headset(connection, RelayMessage::Dormant(()));
            self.sessions.dormant.insert_session(connection, session);
        }
    }

    /// Does nothing unless the session is dormant. It passes the checks of an attachment again.
    fn activate_session(&mut self, now: LocalTime, connection: ConnectionId, state: SessionState) {
        let Some(session) = self.sessions.dormant.get_session(connection) else { return };
        session.state = SessionState { applied: state.applied.max(session.state.applied), ..state };
        session.is_discovery = state.mode != SessionMode::Active;
        let (subject, headset, applied) = (session.subject, session.headset, session.state.applied);
        self.replica.recovery.record_view(applied);
        if let Err(reason) = self.check_admission((subject, headset), applied) {
            return self.refuse_headset(now, connection, reason);
        }
        if let Some(session) = self.sessions.dormant.take_session(connection) {
            self.start_session(now, connection, session);
        }
    }

    pub(super) fn close_old_dormant_sessions(&mut self, now: LocalTime) {
        // A few in each maintenance interval, so that the sessions of a shift's start end over minutes.
        for _ in 0..2 + self.sessions.dormant.get_count() / 1000 {
            if let Some(&(attached_at, connection)) = self.sessions.dormant.by_age.first()
                && now - attached_at >= LIFETIME
            {
                self.close_connection(now, connection);
            }
        }
    }

    /// Ends the sessions among `connections` whose headsets are no longer enrolled.
    pub(super) fn check_dormant_sessions(
        &mut self,
        now: LocalTime,
        connections: Vec<ConnectionId>,
    ) {
        for connection in connections {
            let Some(session) = self.sessions.dormant.get_session(connection) else { continue };
            let (subject, headset) = (session.subject, session.headset);
            if self.check_enrolment(subject, headset, None).is_err() {
                // The headset's own relays tell it why. This one may be behind them.
                self.refuse_headset(now, connection, RefusalReason::Unavailable);
            }
        }
    }

    /// A dormant session keeps what its headset states. Any other message may have overtaken the
    /// ping that activates the session, so it activates it.
    pub(super) fn handle_dormant_message(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        message: &[u8],
    ) {
        let Some(session) = self.sessions.dormant.get_session(connection) else { return };
        match HeadsetMessage::decode(message) {
            Ok(HeadsetMessage::DeviceFaults(faults)) => session.device_faults = faults,
            Ok(HeadsetMessage::DeviceDetails(details)) => session.device_details = Some(details),
            Ok(HeadsetMessage::RightsStored(revision)) => {
                session.stored_rights = Some(revision.into())
            }
            Ok(HeadsetMessage::Instance(instance)) => {
                if let Some(replaced) = session.replaced_connection.take() {
                    self.send_to_headset(replaced, RelayMessage::Replaced(instance));
                }
            }
            Ok(HeadsetMessage::Statistics(_) | HeadsetMessage::Rights(_)) => {}
            _ => {
                let state = SessionState { mode: SessionMode::Discovery, ..session.state };
                self.activate_session(now, connection, state);
                self.handle_headset_message(now, connection, message);
            }
        }
    }
}
