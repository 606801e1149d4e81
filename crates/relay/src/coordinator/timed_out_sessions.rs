//! The headsets that fell silent without ending their sessions. They may still run with old views,
//! which a control node that starts later must know when it judges whether a change is in effect.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::access::get_device_tag;
use quayvox_protocol::distribution::{RelayToControl, SessionReport, SessionReports};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{NodeId, UserId};

use super::Coordinator;
use super::peers::Scope;

/// By the acting user and the device tag, with which presence shows a headset's return.
pub(super) type TimedOutSessions = BTreeMap<(UserId, u8), SessionReport>;

/// After this long without contact, a user more likely has ended the shift without a power-off.
const LOST_CONTACT_LIFETIME: Duration = Duration::from_secs(300);
/// A session becomes unreachable within this time after its headset has announced a power-off.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(5);
/// A session becomes unreachable within this time after its last datagram.
pub(super) const SILENCE_WINDOW: Duration = Duration::from_secs(3);
/// A longer outage ends the connection between two relays, and its queued messages.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(60);

impl Coordinator {
    /// The silence that follows is planned, even if the close of the session is lost.
    pub(super) fn record_departure(&mut self, now: LocalTime, user: UserId, device_tag: u8) {
        let Some(user) = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user))
        else {
            return;
        };
        self.sessions.contact_loss_times.remove(&user.id);
        for connection in Vec::from_iter(self.sessions.iter_connections(user.id)) {
            if let Some(session) = self.sessions.by_connection.get_mut(&connection)
                && get_device_tag(user, (session.subject, session.headset)) == device_tag
            {
                session.departed_at = Some(now);
            }
        }
    }

    /// Takes the new `availability` of `user` at one relay, which is `None` after a detachment.
    pub(super) fn update_contact(
        &mut self,
        now: LocalTime,
        user: UserId,
        was_present: bool,
        availability: Option<Availability>,
        is_on_site: bool,
    ) {
        match availability {
            None | Some(Availability::Unreachable) if !was_present => {}
            None => {
                self.sessions.close_times.insert(user, now);
            }
            // A relay of version 0.2.0 reports no loss, so this one's own silence stands for it.
            Some(Availability::Unreachable) => {
                if self
                    .sessions
                    .silence_times
                    .get(&user)
                    .is_some_and(|time| now - *time < SILENCE_WINDOW)
                {
                    self.record_contact_loss(now, user, is_on_site);
                }
            }
            Some(_) => {
                self.sessions.contact_loss_times.remove(&user);
                if !was_present {
                    self.sessions.close_times.remove(&user);
                }
            }
        }
    }

    /// Call it after `update_local_presence`.
    pub(super) fn record_session_silence(&mut self, now: LocalTime, connection: ConnectionId) {
        let session = &self.sessions.by_connection[&connection];
        let is_planned = session.departed_at.is_some_and(|time| now - time < DEPARTURE_TIMEOUT);
        if !is_planned && !self.may_be_newly_isolated(now) {
            self.presence.announce_loss(session.user, Scope::Mesh);
            self.sessions.silence_times.insert(session.user, now);
            self.record_contact_loss(now, session.user, true);
        }
    }

    /// A relay that has lost its network sees each headset fall silent, and misses their power-offs.
    fn may_be_newly_isolated(&self, now: LocalTime) -> bool {
        let has_no_peer = self.peers.by_node.values().all(|peer| !peer.state.is_up);
        self.peers.by_node.values().any(|peer| {
            (has_no_peer || peer.scope == Some(Scope::Mesh))
                && !peer.state.is_up
                && now - peer.state_since < SILENCE_WINDOW
        })
    }

    /// Returns whether `user` has closed a session during an outage of `node`, which has delayed
    /// that relay's report of the silence.
    pub(super) fn is_loss_outdated(&self, now: LocalTime, user: UserId, node: NodeId) -> bool {
        let peer = &self.peers.by_node[&node];
        // Queued reports arrive just after the outage; a later one is of a new silence.
        let has_just_returned = now - peer.state_since < SILENCE_WINDOW;
        self.sessions.close_times.get(&user).is_some_and(|time| {
            now - *time < MAX_REPORT_DELAY
                && *time + SILENCE_WINDOW > peer.outage_started_at
                && (!peer.state.is_up || (*time < peer.state_since && has_just_returned))
        })
    }

    /// Takes the silence of `user` at one relay, which is a loss unless another one has contact,
    /// or has just got the close that this one missed.
    pub(super) fn record_contact_loss(&mut self, now: LocalTime, user: UserId, is_on_site: bool) {
        let closed_at = self.sessions.close_times.get(&user);
        if !self.is_reachable_anywhere(user)
            && closed_at.is_none_or(|time| now - *time >= SILENCE_WINDOW)
        {
            self.sessions.contact_loss_times.insert(user, now);
            if is_on_site {
                self.presence.announce_loss(user, Scope::Remote);
            }
        }
    }

    /// Returns whether `user` has lately become unreachable without ending a session.
    pub(super) fn has_lost_contact(&self, now: LocalTime, user: UserId) -> bool {
        let lost_at = self.sessions.contact_loss_times.get(&user);
        lost_at.is_some_and(|time| now - *time < LOST_CONTACT_LIFETIME)
    }

    pub(super) fn collect_loss_ages(&self, now: LocalTime) -> BTreeMap<u32, u32> {
        let losses = self.sessions.contact_loss_times.iter();
        losses
            .filter(|(user, _)| self.has_lost_contact(now, **user))
            .map(|(user, time)| (user.0, (now - *time).as_millis() as u32))
            .collect()
    }

    /// Takes a partner's losses from before this relay's start, unless the user has had a session since.
    pub(super) fn adopt_earlier_losses(&mut self, now: LocalTime, ages_ms: &BTreeMap<u32, u32>) {
        for (user, age_ms) in ages_ms {
            let (user, lost_at) = (UserId(*user), now - Duration::from_millis((*age_ms).into()));
            if lost_at < self.replica.recovery.started_at
                && !self.is_reachable_anywhere(user)
                && !self.sessions.close_times.contains_key(&user)
            {
                self.sessions.contact_loss_times.entry(user).or_insert(lost_at);
            }
        }
    }

    pub(super) fn record_session_timeout(&mut self, connection: ConnectionId) {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        let user = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&session.user));
        let Some(user) = user else { return };
        let device_tag = get_device_tag(user, (session.subject, session.headset));
        if self.find_headset_availability(user.id, device_tag) == Some(Availability::Unreachable) {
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
