//! Connects the `AlertTable` to headsets, other relays and control nodes.

use quayvox_protocol::access::{Alert, AlertId, RelayMessage};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{
    MAX_CHANNELS_PER_USER, MAX_NAME_LENGTH, NodeId, Revision, SiteId, User, UserId, UserKind,
};

use super::Coordinator;
use super::alert_table::OfferCause;

/// A relay that is not a distributor passes alerts to this many relays of its site.
const FORWARDING_PEER_COUNT: usize = 2;

/// Returns whether `sender`, who is `None` once removed, may be a previous holder of `device`.
fn may_have_held(device: &User, sender: Option<&User>) -> bool {
    device.kind == UserKind::Device && sender.is_none_or(|user| user.holding_changed_at.0 > 0)
}

impl Coordinator {
    /// Adopts an unknown alert that a headset holds, and answers with the alert's current state.
    pub(super) fn accept_offered_alert(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        offer: Alert,
    ) {
        let session = self.sessions.by_connection.get_mut(&connection);
        let Some((session, snapshot)) = session.zip(self.snapshot.as_ref()) else { return };
        // A device that has signed out locally raises its alerts without its holder.
        let (id, subject) = (offer.id, session.subject);
        let holder = if id.user == subject.0 { subject } else { session.user };
        let is_sender = id.user == holder.0;
        let user = snapshot.users.get(&holder);
        // A guest holds no other alert. An offer would raise one, and return its sender's name.
        if !is_sender && user.is_some_and(|user| !user.get_capabilities().is_staff) {
            return;
        }
        let is_dispatcher = user.is_some_and(|user| user.dispatcher);
        let location = offer.location.filter(|location| {
            is_sender && location.position.is_none_or(|position| position.is_valid())
        });
        if is_sender {
            self.alerts.merge_age(now, &offer);
            let sites = offer.later_sites.iter().copied().map(SiteId).chain([session.site]);
            let sites = sites.filter(|site| snapshot.topology.sites.contains_key(site));
            self.alerts.merge_sites(id, sites, OfferCause::Originated);
        }
        if self.alerts.get_alert(now, id).is_none()
            && (offer.is_open() || is_sender || is_dispatcher)
            && self.alerts.has_capacity(now, id.user)
            && session.alert_limiter.try_acquire(now)
        {
            let truncate_name = |name: &str| name.chars().take(MAX_NAME_LENGTH).collect();
            // A pooled device's label stands for a holder who was removed before the alert arrived.
            let device = snapshot.users.get(&subject).filter(|_| offer.user_name.is_empty());
            let sender = snapshot.users.get(&UserId(id.user)).or(device);
            let has_site = snapshot.topology.sites.contains_key(&SiteId(offer.site));
            let mut user_name: String =
                truncate_name(sender.map_or(&offer.user_name, |user| &user.name));
            // Only this headset vouches for the alert. To refuse it could lose a real one.
            if let Some(reporter) = snapshot.users.get(&subject)
                && !is_sender
                && !may_have_held(
                    reporter,
                    snapshot.users.get(&UserId(id.user)).map(|user| &**user),
                )
            {
                user_name += &format!(" (reported by {})", reporter.name);
            }
            let alert = Alert {
                user_name,
                acknowledged_by: offer.acknowledged_by.as_deref().map(truncate_name),
                site: if has_site { offer.site } else { session.site.0 },
                user_number: None,
                later_sites: Vec::new(),
                sender_channels: offer
                    .sender_channels
                    .iter()
                    .copied()
                    .take(MAX_CHANNELS_PER_USER)
                    .collect(),
                is_logged: false,
                raised_at_ms: None,
                location,
                ..offer
            };
            self.alerts.merge_alert(now, alert, OfferCause::Originated);
        }
        if let Some(location) = location {
            self.alerts.merge_location(now, id, location);
        }
        if let Some(alert) = self.alerts.add_holder(now, id, holder, connection) {
            self.deliver_alert(connection, alert);
        }
        self.send_pending_alerts(now);
    }

    fn deliver_alert(&mut self, connection: ConnectionId, mut alert: Alert) {
        alert.location = None;
        let get_user = |id| self.snapshot.as_ref()?.users.get(&id);
        let session = self.sessions.by_connection.get(&connection);
        if session.and_then(|session| get_user(session.user)).is_some_and(|user| user.dispatcher) {
            let sender = get_user(UserId(alert.id.user));
            alert.user_number = sender.and_then(|user| user.number.as_deref()).map(Into::into);
        }
        self.send_to_headset(connection, RelayMessage::Alert(alert));
    }

    pub(super) fn acknowledge_alert_as(&mut self, now: LocalTime, user: UserId, id: AlertId) {
        let user = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user));
        if let Some(user) = user.filter(|user| user.dispatcher)
            && let Some(alert) = self.alerts.get_alert(now, id)
        {
            self.alerts.merge_alert(
                now,
                alert.into_acknowledged(&user.name),
                OfferCause::Originated,
            );
            self.send_pending_alerts(now);
        }
    }

    /// `peer` is `None` for a control node.
    pub(super) fn merge_node_alert(&mut self, now: LocalTime, peer: Option<NodeId>, alert: Alert) {
        if peer.is_none()
            && let Some(held) = self.alerts.get_alert(now, alert.id)
            && held.corrects_times(&alert)
        {
            self.send_to_controls(RelayToControl::Alert(held));
        }
        let answer = self.alerts.merge_alert(now, alert, OfferCause::Forwarded);
        match (answer, peer) {
            (Some(alert), Some(peer)) => self.send_to_peer(peer, TrunkMessage::Alert(alert)),
            (Some(alert), None) => self.send_to_controls(RelayToControl::Alert(alert)),
            (None, _) => self.send_pending_alerts(now),
        }
    }

    pub(super) fn maintain_alerts(&mut self, now: LocalTime) {
        self.alerts.run_maintenance(now, self.snapshot.as_ref());
        self.send_pending_alerts(now);
        for alert in self.alerts.take_location_reports(now) {
            self.send_to_controls(RelayToControl::Alert(alert));
        }
    }

    /// Returns `RelayHealth::heard_alert_senders`.
    pub(super) fn list_heard_alert_senders(&self) -> Vec<u32> {
        let Some(snapshot) = &self.snapshot else { return Vec::new() };
        let can_hear = |sender: UserId, connection: ConnectionId| {
            let session = &self.sessions.by_connection[&connection];
            ![session.user, session.subject].contains(&sender)
                && session.state.is_reachable
                && !session.device_faults.is_earpiece_lost
                && !session.device_details.is_some_and(|details| details.is_locked)
                && snapshot
                    .users
                    .get(&session.user)
                    .is_some_and(|user| user.kind != UserKind::Device)
        };
        let heard = self.alert_routes.iter_recipients().filter(|(sender, recipients)| {
            let mut connections =
                recipients.iter().flat_map(|user| self.sessions.iter_connections(*user));
            connections.any(|connection| can_hear(*sender, connection))
        });
        heard.map(|(sender, _)| sender.0).collect()
    }

    /// A peer that has just restarted may have connected before the holder's first offer.
    pub(super) fn send_new_holders(&mut self) {
        for recipients in self.alerts.take_changed_recipients() {
            self.send_to_peers(TrunkMessage::AlertRecipients(recipients), |_| true);
        }
    }

    pub(super) fn send_all_alerts(&mut self, now: LocalTime, peer: NodeId) {
        for alert in Vec::from_iter(self.alerts.iter_alerts(now)) {
            self.send_to_peer(peer, TrunkMessage::Alert(alert));
        }
        for recipients in Vec::from_iter(self.alerts.iter_recipients(now)) {
            self.send_to_peer(peer, TrunkMessage::AlertRecipients(recipients));
        }
    }

    /// Returns the revision up to which this site's changes are `applied`, and a newer one that a
    /// peer or a headset has shown and that can still arrive.
    fn find_lag(&self, applied: Revision) -> (Revision, Option<Revision>) {
        let verified = self.replica.get_verified_revision().unwrap_or(applied);
        let peers = self.peers.by_node.values().filter(|peer| peer.connection.is_some());
        let has_newer_session = self.sessions.newest_applied > Some(verified);
        let sessions = (self.sessions.by_connection.values())
            .take_while(|_| has_newer_session)
            .filter(|session| session.state.applied > session.requested_rights);
        let newest = (peers.filter_map(|peer| peer.state.revision))
            .chain(sessions.filter_map(|session| session.state.applied))
            .chain([verified])
            .max();
        // Deferred deltas do not concern this site.
        let complete =
            if self.replica.get_next_apply_time().is_some() { applied } else { verified };
        (complete, newest.filter(|revision| *revision > complete))
    }

    pub(super) fn send_pending_alerts(&mut self, now: LocalTime) {
        if let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.alerts.has_pending_alerts())
        {
            let revisions = self.find_lag(snapshot.revision);
            let get_connections = |user| self.sessions.iter_connections(user);
            let dispatchers = (self.alert_routes.iter_dispatchers(snapshot))
                .filter(|user| get_connections(user.id).next().is_some());
            let dispatchers = Vec::from_iter(dispatchers);
            let output =
                self.alerts.poll_output(now, snapshot, revisions, &dispatchers, get_connections);
            for (connection, alert) in output.deliveries {
                self.deliver_alert(connection, alert);
            }
            for (cause, alert) in output.offers {
                self.offer_alert(now, cause, alert);
            }
        }
        self.publish_alert_channels(now);
    }

    /// Only the origin and each site's distributors send to all of their peers.
    fn offer_alert(&mut self, now: LocalTime, cause: OfferCause, alert: Alert) {
        let is_flooding =
            cause == OfferCause::Originated || self.catch_up.is_distributor(now, &self.peers);
        if is_flooding || (cause == OfferCause::Repeated && !alert.is_logged) {
            self.send_to_controls(RelayToControl::Alert(alert.clone()));
        }
        if is_flooding {
            return self.send_to_peers(TrunkMessage::Alert(alert), |_| true);
        }
        let ranking = self.peers.get_own_ranking().iter();
        let is_up =
            |node: &NodeId| self.peers.by_node.get(node).is_some_and(|peer| peer.state.is_up);
        for node in Vec::from_iter(ranking.copied().filter(is_up).take(FORWARDING_PEER_COUNT)) {
            self.send_to_peer(node, TrunkMessage::Alert(alert.clone()));
        }
    }
}
