//! Passes revisions from the control nodes and peers to the replica, and from the replica to the
//! forwarders and headsets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::distribution::{
    CatchUpRequest, ControlToRelay, RelayToControl, Update, VerifyUpdateError,
};
use quayvox_protocol::signing::{SignedRights, VerifyRevisionError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::TrunkMessage;
use quayvox_routing::{AppliedBatch, ApplyDeltaError, NodeId, UserId};

use super::Coordinator;
use super::catch_up::get_lag_tolerance;
use super::controls::RelayPosition;
use super::evacuation::EvacuationSource;
use super::peers::Scope;
use super::replica::Reception;
use super::stated_rights::is_recipient;
use super::timers::Timer;
use super::updates::UpdateSource;
use crate::RelayEvent;
use crate::worker::{Instruction, TrunkState};

/// The longest wait of deltas that concern only other sites. Each release costs a disk sync, a
/// message to each subscriber and a new snapshot in each forwarder; see `journal/relay-scale.md`.
/// Counted from the previous release, so a change after a quiet period never waits.
pub(super) const MAX_DEFERRAL: Duration = Duration::from_millis(250);
/// Statements arrive with each headset after a restart, and each application costs time for all.
const STATEMENT_BATCH_DELAY: Duration = Duration::from_millis(20);

impl Coordinator {
    pub(super) fn maintain_controls(&mut self, now: LocalTime) {
        self.controls.connect_silent_nodes(now, self.get_position(now), &mut self.outbox);
        if self.replica.recovery.check_timeout(now) {
            self.synchronize_all_sessions(now);
        }
        self.advance_recovery(now);
        self.send_periodic_status(now);
        self.send_new_holders();
        self.update_stated_rights(now);
        self.request_newer_rights(now);
        self.release_newer_sessions(now);
    }

    /// Without a control majority, asks the headsets that have a newer view from their other relay.
    fn request_newer_rights(&mut self, now: LocalTime) {
        let revision = self.replica.get_revision().filter(|_| self.stated_rights.is_enabled());
        let Some(revision) = revision else { return };
        let mut connections = Vec::new();
        for (connection, session) in &mut self.sessions.by_connection {
            if session.state.applied > session.requested_rights.max(Some(revision)) {
                session.requested_rights = session.state.applied;
                self.outbox.send_message(*connection, RelayMessage::RequestRights(()).into_bytes());
                connections.push(*connection);
            }
        }
        self.stated_rights.newer_sessions.extend(&connections);
        self.refresh_session_reports(now, connections);
    }

    /// Forgets the sessions that have ended, or whose revision the routes have reached.
    fn release_newer_sessions(&mut self, now: LocalTime) {
        let revision = self.snapshot.as_ref().map(|snapshot| snapshot.revision);
        let released = self.stated_rights.newer_sessions.extract_if(.., |connection| {
            let session = self.sessions.by_connection.get(connection);
            session.is_none_or(|session| session.requested_rights <= revision)
        });
        let connections = released.collect();
        self.refresh_session_reports(now, connections);
    }

    /// Recomputes what depends on whether `connections` are ahead of this relay.
    fn refresh_session_reports(&mut self, now: LocalTime, connections: Vec<ConnectionId>) {
        for connection in connections {
            if let Some(session) = self.sessions.by_connection.get(&connection) {
                session.iter_channels().for_each(|id| self.channels.mark_dirty(id, false));
                self.update_local_presence(now, session.user);
            }
        }
    }

    /// Takes a statement from a headset, if `source` is `None`, or else from a peer.
    pub(super) fn accept_rights(
        &mut self,
        now: LocalTime,
        signed: &SignedRights,
        source: Option<Scope>,
    ) {
        let snapshot = self.replica.get_applied();
        if snapshot
            .is_some_and(|snapshot| self.stated_rights.add_statement(now, signed, source, snapshot))
        {
            self.send_to_peers(TrunkMessage::Rights(signed.clone()), |peer| {
                is_recipient(source, peer.scope)
            });
            self.update_stated_rights(now);
        }
    }

    fn update_stated_rights(&mut self, now: LocalTime) {
        self.stated_rights
            .set_enabled(now, !self.lifecycle.is_current() || !self.controls.has_majority(now));
        if self.stated_rights.has_changed() {
            self.timers.schedule(Timer::Publish, now + STATEMENT_BATCH_DELAY);
        }
    }

    pub(super) fn renew_subscriptions(&mut self, now: LocalTime) {
        let position = self.get_position(now);
        self.controls.update_subscriptions(now, position, &mut self.outbox);
        self.catch_up.renew_subscriptions(now, position.revision, &self.peers, &mut self.outbox);
    }

    fn get_position(&self, now: LocalTime) -> RelayPosition {
        RelayPosition {
            node: self.config.node,
            site: self.peers.own_site,
            site_size: self.peers.get_own_ranking().len(),
            relay_count: self.peers.relay_count,
            is_distributor: self.catch_up.is_distributor(now, &self.peers),
            revision: self.replica.get_verified_revision(),
        }
    }

    pub(super) fn update_control_addresses(&mut self) {
        // Old or unverified routes may list only control nodes that no longer exist.
        let needs_seeds = !self.replica.is_current() || !self.replica.is_applied_verified();
        let seeds = if needs_seeds { &self.config.seed_controls[..] } else { &[] };
        let topology = self.snapshot.as_ref().map(|snapshot| &*snapshot.topology);
        self.controls.set_addresses(topology, seeds, &mut self.outbox);
    }

    pub(super) fn handle_control_message(
        &mut self,
        now: LocalTime,
        id: ConnectionId,
        message: &[u8],
    ) {
        let revision = self.replica.get_verified_revision();
        let Some(message) = self.controls.receive_bytes(now, id, message, revision) else { return };
        match message {
            ControlToRelay::Status(status) => {
                if status.is_current {
                    self.lifecycle.observe_control_revision(status.revision.into());
                }
                self.replica.observe_control_status(status);
                self.advance_recovery(now);
                self.controls.update_subscriptions(now, self.get_position(now), &mut self.outbox);
            }
            ControlToRelay::Removed(revision) => {
                self.lifecycle.record_removal(revision.into());
                self.update_readiness(now);
            }
            ControlToRelay::Update(update) => {
                self.queue_update(now, UpdateSource::Control(id), update)
            }
            ControlToRelay::Fetch(request) => {
                let update = self.replica.build_update(request.revision.map(Into::into));
                self.outbox.send_bulk_message(id, RelayToControl::Update(update).into_bytes());
            }
            ControlToRelay::Rejections(rejections) => self.replica.store.add_rejections(rejections),
            ControlToRelay::FetchRejections(()) => {
                let alerts = self.alerts.collect_closed_alerts(now);
                self.outbox.send_message(id, RelayToControl::ClosedAlerts(alerts).into_bytes());
                let rejections = self.replica.store.get_rejections().clone();
                self.outbox.send_message(id, RelayToControl::Rejections(rejections).into_bytes());
            }
            ControlToRelay::LossRecorded(revision) => {
                self.replica.losses.remove_recorded(revision.into(), &mut self.replica.store)
            }
            ControlToRelay::Alert(alert) => self.merge_node_alert(now, None, alert),
            ControlToRelay::Evacuations(copies) => {
                self.merge_node_evacuations(now, EvacuationSource::Control(id), copies)
            }
            ControlToRelay::RollCall(roll_call) => self.merge_roll_call(roll_call),
            ControlToRelay::EvacuationMessage(message) => {
                self.store_evacuation_message(now, message)
            }
            ControlToRelay::Duties(duties) => self.adopt_control_duties(now, &duties.records),
            ControlToRelay::Reply(reply) => {
                super::headset_requests::forward_reply(reply, &self.sessions, &mut self.outbox)
            }
        }
    }

    pub(super) fn is_source_current(&self, now: LocalTime, source: UpdateSource) -> bool {
        match source {
            UpdateSource::Control(id) => self.controls.is_node_current(now, id),
            UpdateSource::Peer(node) => {
                self.peers.by_node.get(&node).is_some_and(|peer| peer.state.readiness.is_current)
            }
        }
    }

    pub(super) fn handle_reception(
        &mut self,
        now: LocalTime,
        source: UpdateSource,
        update: &Update,
        result: Result<Reception, VerifyUpdateError>,
    ) {
        if let UpdateSource::Peer(node) = source {
            return self.handle_peer_reception(now, node, result);
        }
        let is_node_current = self.is_source_current(now, source);
        match result {
            Ok(reception) => self.schedule_release(now, reception),
            Err(
                error @ (VerifyUpdateError::Revision(VerifyRevisionError::Content(_))
                | VerifyUpdateError::Delta(ApplyDeltaError::Fork(_))),
            ) if update.snapshot.is_none() && is_node_current => {
                tracing::error!(%error, "requesting a whole snapshot");
                self.replica.distrust_head(now);
                self.controls.restart_subscriptions(&mut self.outbox);
                self.renew_subscriptions(now);
            }
            Err(error) => tracing::error!(%error, "refusing a control node's update"),
        }
    }

    fn handle_peer_reception(
        &mut self,
        now: LocalTime,
        node: NodeId,
        result: Result<Reception, VerifyUpdateError>,
    ) {
        let has_changed = self.catch_up.set_peer_refused(node, result.is_err());
        match result {
            Ok(reception) => self.schedule_release(now, reception),
            Err(error) if has_changed => {
                tracing::warn!(%node, %error, "refusing a relay's update; using other sources");
                self.renew_subscriptions(now);
            }
            Err(_) => {}
        }
    }

    pub(super) fn serve_catch_up(
        &mut self,
        now: LocalTime,
        node: NodeId,
        request: CatchUpRequest,
        is_batched: bool,
    ) {
        self.catch_up.add_subscriber(now, node, request, is_batched);
        self.update_subscribers(now);
    }

    fn update_subscribers(&mut self, now: LocalTime) {
        if let Some(deadline) =
            self.catch_up.update_subscribers(now, &self.replica, &self.peers, &mut self.outbox)
        {
            self.timers.schedule(Timer::Release, deadline);
        }
    }

    pub(super) fn observe_peer_revision(&mut self, now: LocalTime, state: TrunkState) {
        let Some(revision) = state.revision else { return };
        self.replica.observe_revision(revision, state.readiness.is_current);
        self.advance_recovery(now);
        if self.catch_up.await_revision(revision, self.replica.get_verified_revision()) {
            if self.lifecycle.is_current() {
                self.timers.schedule(Timer::CatchUp, now + get_lag_tolerance(&self.peers));
            } else {
                self.request_missing_revisions(now);
            }
        }
    }

    fn advance_recovery(&mut self, now: LocalTime) {
        if self.lifecycle.is_current() {
            return;
        }
        let target =
            self.controls.find_recovery_target(now, self.replica.recovery.accepts_minority());
        if let Some(target) = target.filter(|_| !self.replica.has_detected_fork()) {
            self.replica.observe_revision(target, true);
        }
        if self.replica.is_current() {
            self.update_readiness(now);
        }
    }

    pub(super) fn request_missing_revisions(&mut self, now: LocalTime) {
        let revision = self.replica.get_verified_revision();
        if let Some(deadline) =
            self.catch_up.request_missing_revisions(now, revision, &self.peers, &mut self.outbox)
        {
            self.timers.schedule(Timer::CatchUp, deadline);
        }
    }

    fn schedule_release(&mut self, now: LocalTime, reception: Reception) {
        let release_at = self.replica.get_release_time() + MAX_DEFERRAL;
        let may_wait =
            |batch| now < release_at && self.lifecycle.is_current() && !self.concerns_site(batch);
        match reception {
            Reception::Stale => {}
            Reception::Deferred if self.replica.get_last_deferred_batch().is_some_and(may_wait) => {
                self.timers.schedule(Timer::Release, release_at)
            }
            Reception::Deferred | Reception::Replaced => self.release_deltas(now),
        }
    }

    /// Called when a user's presence at this site changes, which a deferred delta may concern.
    pub(super) fn expedite_release(&mut self, now: LocalTime) {
        if self.replica.get_last_deferred_batch().is_some() {
            self.timers.schedule(Timer::Release, now);
        }
    }

    /// Passes the deferred deltas to the disk, the subscribers and then the forwarders.
    pub(super) fn release_deltas(&mut self, now: LocalTime) {
        self.timers.cancel(Timer::Release);
        self.replica.release_deltas(now);
        self.update_subscribers(now);
        self.publish_revisions(now);
    }

    fn concerns_site(&self, AppliedBatch { snapshot, affected, .. }: &AppliedBatch) -> bool {
        if self.peers.is_idle_spare {
            return affected.topology;
        }
        let is_tracked = |channel| self.channels.is_tracked(channel);
        let concerns_user = |id: &UserId| {
            self.compute_presence(*id, Scope::Remote).is_some()
                || snapshot.users.get(id).is_some_and(|user| {
                    user.site == self.peers.own_site
                        || user.channels.iter().copied().any(is_tracked)
                })
        };
        affected.topology
            || affected.channels.iter().copied().any(is_tracked)
            || affected.users.iter().any(concerns_user)
    }

    /// Applies the revisions that are on disk, or whose write is overdue.
    pub(super) fn publish_revisions(&mut self, now: LocalTime) {
        let (mut changes, mut change_counts) = (Vec::new(), Vec::new());
        while let Some(released) = self.replica.poll_applicable(now) {
            let AppliedBatch { snapshot, affected, intermediate_revisions } = released.batch;
            changes.push(affected);
            change_counts.push(intermediate_revisions.len() + 1);
            self.summaries = Default::default();
            self.outbox.events.push_back(RelayEvent::RevisionApplied {
                snapshot,
                intermediate_revisions,
                source: released.source,
                is_current: self.replica.is_current(),
            });
        }
        if let Some(apply_at) = self.replica.get_next_apply_time() {
            self.timers.schedule(Timer::Publish, apply_at);
        }
        let has_new_revision = !changes.is_empty();
        let has_changed = has_new_revision || self.stated_rights.has_changed();
        let Some(applied) = self.replica.get_applied().filter(|_| has_changed) else { return };
        let (mut snapshot, overridden) =
            self.stated_rights.apply_statements(applied, self.snapshot.as_ref());
        if let Some(previous) = &self.snapshot {
            for affected in &changes {
                self.alerts.invalidate_routes(affected, [previous, &snapshot]);
            }
            let changes = changes.iter().chain(&overridden);
            self.alert_routes.extend_snapshot(&mut snapshot, previous, changes);
        }
        let (mut connections, mut channels, mut has_new_topology) =
            (BTreeMap::new(), BTreeSet::new(), false);
        let change_counts = change_counts.into_iter().chain([1]);
        for (affected, change_count) in changes.iter().chain(&overridden).zip(change_counts) {
            self.choose_paces(now, (&snapshot, affected), change_count, &mut connections);
            channels.extend(affected.channels.iter().copied());
            has_new_topology |= affected.topology;
            self.mark_affected_channels(&snapshot, affected);
        }
        channels.extend(self.rebuild_alert_channels(now, &mut snapshot, &mut connections));
        let channels = Arc::new(channels);
        self.outbox.instruct_all_workers(|| {
            Instruction::SetSnapshot(Box::new(snapshot.clone()), channels.clone())
        });
        self.snapshot = Some(snapshot);

        if has_new_topology {
            self.update_peers_from_topology(now);
            self.update_control_addresses();
            self.maintain_peers(now);
            self.synchronize_all_sessions(now);
        }
        for (connection, pace) in connections {
            self.synchronize_session_at(now, connection, pace);
        }
        let users = changes.iter().flat_map(|affected| &affected.users);
        let dormant = users.flat_map(|user| self.sessions.dormant.iter_connections(*user));
        self.check_dormant_sessions(now, dormant.collect());
        self.release_newer_sessions(now);
        if has_new_revision && self.alerts.has_pending_alerts() {
            self.timers.schedule(Timer::Maintenance, now);
        }
        if has_new_topology || !self.lifecycle.is_current() {
            self.update_readiness(now);
        }
    }
}
