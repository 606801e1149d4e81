//! Passes each input to the part of the node that owns it, and each part's output to the next.

use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::distribution::{ControlToRelay, DeltaLog, RelayToControl};
use quayvox_protocol::machine::{MessageEndpoint, Persistent, Timed};
use quayvox_protocol::storage::{DiskHealth, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand, TransportEvent};
use quayvox_routing::NodeId;

use super::job_output::{AppliedBatch, JobOutput};
use super::leadership::Leadership;
use super::membership::Membership;
use super::recovery::RaftChange;
use super::requests::CommittedState;
use crate::agreement::{Comparison, RevisionHash};
use crate::peers::Received;
use crate::wire::*;
use crate::{Control, Event, JobResult, Refusal};

const TICK_INTERVAL: Duration = Duration::from_millis(50);

impl Timed for Control {
    fn handle_timeout(&mut self, now: LocalTime) {
        self.now = now;
        if now < self.next_tick_at {
            return;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        self.tick_connections();
        self.large_requests.staging.handle_tick(now);
        if let Some(operation) = self.agreement.poll_write() {
            // A replay reaches the signed revision only with the commit index.
            self.consensus.write_metadata();
            self.consensus.queue_write(operation);
        }
        self.consensus.handle_tick(now, self.recovery.get_participation(), &self.peers);
        self.send_polls();
        let refusal = (!self.is_ready())
            .then(|| self.get_readiness().find_refusal().unwrap_or(Refusal::NoMajority));
        self.requests.handle_tick(now, refusal);
        self.tick_leadership();
        self.tick_recovery_data();
        self.process_pending_work();
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        Some(self.next_tick_at)
    }
}

impl Persistent for Control {
    fn poll_write(&mut self) -> Option<WriteBatch> {
        self.consensus.start_write(self.now, !self.is_recovering())
    }

    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        self.now = now;
        self.consensus.finish_write(now, result, &mut self.peers);
        self.process_pending_work();
    }
}

impl MessageEndpoint for Control {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        self.now = now;
        let accepts_offer = |connection| self.peers.is_established(connection);
        let Some(event) = self.large_requests.staging.filter_event(now, event, accepts_offer)
        else {
            return self.process_pending_work();
        };
        let (local, store) = (self.consensus.get_node(), self.consensus.get_store());
        match event {
            TransportEvent::Connected { connection, peer, address, is_initiator, .. } => match peer
            {
                Identity::Control(node) if node != local && !store.is_removed(node) => {
                    self.peers.add_connection(now, node, connection, is_initiator)
                }
                Identity::Relay(node) if !store.is_removed(node) => {
                    let listed = self.addresses.get_topology().nodes.get(&node);
                    let running = listed.zip(self.relays.get_source(now, node));
                    if running
                        .is_some_and(|(listed, source)| listed.is_duplicate_source(source, address))
                    {
                        self.peers.close_connection(connection);
                        self.announcer
                            .events
                            .push_back(Event::DuplicateRelay { relay: node, address });
                    } else {
                        self.relays.add_connection(
                            node,
                            connection,
                            address,
                            self.get_readiness().build_relay_status(),
                        );
                    }
                }
                Identity::Relay(_) => {
                    self.relays.report_removal(now, connection, store.state.snapshot.revision)
                }
                _ => self.peers.close_connection(connection),
            },
            TransportEvent::Message { connection, message }
                if self.relays.has_connection(connection) =>
            {
                if let Some((relay, message)) = self.relays.receive_bytes(now, connection, &message)
                {
                    self.handle_relay_message(relay, message);
                }
            }
            TransportEvent::Message { connection, message } => {
                if let Some(received) = self.peers.receive_bytes(now, connection, &message) {
                    self.handle_peer_message(connection, received);
                }
            }
            TransportEvent::Closed { connection } => self.remove_connection(connection),
            TransportEvent::ConnectFailed { peer, reason } => {
                tracing::debug!(?peer, reason, "connection failed")
            }
        }
        self.process_pending_work();
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        let command = self.peers.commands.pop_front().or_else(|| self.relays.commands.pop_front());
        let staging = &mut self.large_requests.staging;
        command.map(|command| staging.translate_command(command)).or_else(|| staging.poll_command())
    }
}

impl Control {
    /// Runs after each input, until no step produces work for another.
    pub(super) fn process_pending_work(&mut self) {
        while let Some(connection) = self.peers.poll_activation(self.now) {
            self.peers.send_envelope(connection, self.build_heartbeat());
        }
        loop {
            while self.consensus.has_output() {
                self.process_raft_output();
            }
            let (store, end_revision) =
                (self.consensus.get_store(), self.agreement.get_stored_revision());
            self.application.start_jobs(
                self.now,
                store,
                end_revision,
                &mut self.large_requests,
                &mut self.jobs,
            );
            if self.recovery.finish_if_caught_up(&mut self.consensus) {
                let (node, revision) =
                    (self.consensus.get_node(), self.get_state().snapshot.revision);
                tracing::info!(%node, %revision, "recovered");
                self.announcer.events.push_back(Event::Recovered);
                self.peers.broadcast_heartbeat(self.now, self.build_heartbeat());
            }
            self.compare_hashes();
            self.advance_large_requests();
            self.advance_requests();
            self.advance_proposer();
            if !self.jobs.is_offloaded
                && let Some(job) = self.jobs.poll_job()
            {
                self.finish_job(job.run());
            } else if !self.consensus.has_output() {
                break;
            }
        }
        self.consensus.queue_store_writes();
        self.announce_changes();
    }

    /// The wait for relays times out only while no voter has a sign of a rollback. Each stores the
    /// sign, so neither a new leader nor a restart loses it.
    fn time_verification(&mut self) {
        let (is_recovering, store) = (self.is_recovering(), self.consensus.get_store_mut());
        let is_unverified = store.is_unverified();
        let mut heartbeats = self.peers.iter_heartbeats(self.now);
        let has_sign = &mut store.metadata.has_rollback_sign;
        if !is_recovering {
            *has_sign =
                is_unverified && (*has_sign || heartbeats.any(|(_, peer)| peer.has_rollback_sign));
        }
        if is_recovering || !is_unverified || *has_sign {
            self.verification_started_at = self.now;
        }
    }

    fn handle_relay_message(&mut self, relay: NodeId, message: RelayToControl) {
        let verification = self.leadership.as_mut().map(|leadership| &mut leadership.verification);
        let store = self.consensus.get_store();
        self.expulsion.observe_message(
            self.now,
            &message,
            store.state.snapshot.revision.lineage,
            &self.relays,
        );
        match message {
            RelayToControl::Update(update) => {
                let fetch = self.relays.finish_fetch(relay).zip(self.application.get_hashed());
                let Some((fetched_at, base)) = fetch else { return };
                if let Some(verification) = verification.filter(|_| store.is_unverified()) {
                    verification.check_update(
                        (relay, fetched_at),
                        update,
                        base,
                        &self.keyring,
                        store,
                        &mut self.jobs,
                    );
                } else {
                    if let Some(leadership) = &mut self.leadership {
                        leadership.divergence.observe_update(relay, &update, base);
                    }
                    self.revocations.check_update(
                        update,
                        base,
                        &self.keyring,
                        store,
                        &mut self.jobs,
                    );
                }
            }
            RelayToControl::ClosedAlerts(closed) => {
                if let Some(verification) = verification {
                    verification.add_closed_alerts(closed, store);
                }
            }
            RelayToControl::Rejections(rejections) => {
                if let Some(verification) = verification {
                    verification.add_rejections(relay, rejections, store);
                }
            }
            RelayToControl::FetchDuties(()) => {
                let duties =
                    self.relays.evidence.collect_duties(self.now, &store.state.snapshot, relay);
                if !duties.records.is_empty() {
                    self.relays.send_bulk_message(relay, ControlToRelay::Duties(duties));
                }
            }
            RelayToControl::Discarded(routes) => self.handle_discarded_routes(relay, routes),
            RelayToControl::Subscribe(_)
            | RelayToControl::Unsubscribe(())
            | RelayToControl::Removed(_) => {}
            message => self.announcer.events.push_back(Event::RelayMessage { relay, message }),
        }
    }

    fn handle_peer_message(&mut self, connection: ConnectionId, received: Received) {
        let Received { node, mut envelope, is_first } = received;
        if is_first && matches!(envelope.message, Some(PeerMessage::Heartbeat(_))) {
            self.peers.send_envelope(connection, self.build_heartbeat());
        }
        if self.consensus.get_store().metadata.is_expelled(node)
            || (!self.check_fence(node, &mut envelope) && !is_first)
        {
            return;
        }
        let is_superseded = self.is_superseded_by(node);
        if is_superseded && self.consensus.get_store().has_applied_commits() {
            let change = self.recovery.yield_to_added_node(node, &mut self.consensus);
            self.handle_raft_change(change);
        }
        let (now, consensus, peers) = (self.now, &mut self.consensus, &mut self.peers);
        match envelope.message {
            Some(PeerMessage::Heartbeat(heartbeat)) => {
                if is_first {
                    self.handle_reconnection(node);
                }
                let clock =
                    heartbeat.wall_clock_ms.map(|time_ms| Event::PeerClock { node, time_ms });
                self.announcer.events.extend(clock);
                self.consensus.observe_follower(node, heartbeat);
                if self.consensus.can_propose()
                    && !is_superseded
                    && !self.agreement.is_disputed()
                    && let Some((nonce, leadership)) =
                        heartbeat.admission_nonce.zip(self.leadership.as_mut())
                {
                    leadership.propose_admission(node, nonce, &mut self.consensus);
                }
            }
            // The leader waits for the answer to a checkpoint until the next connection.
            Some(PeerMessage::Raft(RaftMessage { checkpoint: Some(_), .. }))
                if !consensus.is_running(now, self.recovery.get_participation()) =>
            {
                peers.close_connection(connection)
            }
            Some(PeerMessage::Raft(message))
                if !self.recovery.is_recovering() && consensus.proves_lost_entries(&message) =>
            {
                let change = self.recovery.handle_lost_entries(consensus);
                self.handle_raft_change(change);
            }
            Some(PeerMessage::Raft(message)) => {
                consensus.handle_message(now, self.recovery.get_participation(), node, message)
            }
            Some(PeerMessage::Forward(forward)) => {
                self.proposer.queue_request(self.now, node, forward)
            }
            Some(PeerMessage::ForwardReply(reply)) => self.requests.handle_reply(reply),
            Some(PeerMessage::Poll(nonce)) => {
                if let Some(reply) = self.recovery.build_poll_reply(nonce, consensus) {
                    consensus.send_after_sync(peers, node, PeerMessage::PollReply(reply));
                }
            }
            Some(PeerMessage::PollReply(reply)) => {
                let change = self.recovery.handle_poll_reply(now, node, reply, consensus, peers);
                self.handle_raft_change(change);
            }
            Some(PeerMessage::Admission(admission)) => {
                let change = self.recovery.install_admission(admission, consensus);
                self.handle_raft_change(change);
            }
            Some(PeerMessage::Hashes(report)) => self.agreement.record_report(node, report),
            Some(PeerMessage::Probe(number)) => {
                self.send_message(node, PeerMessage::ProbeReply(number))
            }
            Some(PeerMessage::ProbeReply(_)) | None => {}
        }
    }

    /// Returns whether this node runs Raft on a log that may be old, and `node` proves that it is.
    fn is_superseded_by(&self, node: NodeId) -> bool {
        let store = self.consensus.get_store();
        store.is_unverified()
            && self.recovery.get_admission_nonce().is_none()
            && !store.voters.is_empty()
            && store.predates_node(node)
            && self.peers.get_heartbeat(self.now, node).is_some_and(|peer| {
                peer.disk_health() != DiskHealth::Damaged
                    && store.state.snapshot.revision < peer.revision.into()
            })
    }

    /// Returns false if `node` was excluded from a forced recovery, and has not learned of it.
    fn check_fence(&mut self, node: NodeId, envelope: &mut PeerEnvelope) -> bool {
        let metadata = &mut self.consensus.get_store_mut().metadata;
        metadata.rollback_epoch = metadata.rollback_epoch.max(envelope.rollback_epoch);
        if envelope.fence < metadata.fence {
            return metadata.fence.as_ref().is_none_or(|fence| !fence.excluded.contains(&node.0));
        }
        if let Some(fence) = envelope.fence.take_if(|fence| Some(fence) != metadata.fence.as_mut())
        {
            let change = self.recovery.adopt_fence(fence, &mut self.consensus);
            self.handle_raft_change(change);
        }
        true
    }

    /// Repeats whatever the previous connection to `node` may have lost.
    fn handle_reconnection(&mut self, node: NodeId) {
        self.send_message(node, PeerMessage::Hashes(self.agreement.build_complete_report()));
        if let Some(leadership) = &mut self.leadership {
            leadership.forget_admission(node);
            self.consensus.report_lost_messages(node);
        }
        if self.get_leader() == Some(node) {
            self.requests.repeat_attempts();
        }
        self.recovery.forget_reply(node);
        self.send_polls();
    }

    fn remove_connection(&mut self, connection: ConnectionId) {
        self.peers.remove_connection(connection);
        if let Some(relay) = self.relays.remove_connection(connection) {
            self.announcer.events.push_back(Event::RelayLost { relay });
        }
    }

    fn tick_connections(&mut self) {
        let store = self.consensus.get_store();
        self.addresses.update_peers(store, &mut self.peers);
        for node in Vec::from_iter(self.peers.iter_nodes().filter(|node| store.is_removed(*node))) {
            self.peers.remove_peer(node);
        }
        let removed = self.relays.iter_connections().filter(|(_, relay)| store.is_removed(*relay));
        for (connection, _) in Vec::from_iter(removed) {
            self.remove_connection(connection);
            self.relays.report_removal(self.now, connection, self.get_state().snapshot.revision);
        }
        self.peers.connect_silent_peers(self.now);
        self.addresses.connect_relays(self.now, &mut self.consensus, &mut self.relays);
        let membership =
            Membership { now: self.now, consensus: &self.consensus, peers: &self.peers };
        self.lag.handle_tick(membership);
        self.expulsion.check_witnesses(membership, self.addresses.get_topology(), &self.relays);
        self.expulsion.dial_relays(self.now, self.addresses.get_topology(), &mut self.relays);
        self.stalls.handle_tick(membership, &self.relays, self.is_ready());
        if self.get_leader().is_some() || !self.collect_partitioned_nodes().is_empty() {
            self.majority_seen_at = self.now;
        }
        self.relays.replenish_budget();
        self.relays.close_removed_connections(self.now);
        if self.announcer.poll_heartbeat(self.now) {
            self.peers.broadcast_heartbeat(self.now, self.build_heartbeat());
        }
    }

    fn tick_recovery_data(&mut self) {
        let (local, store) = (self.consensus.get_node(), self.consensus.get_store());
        if self.get_readiness().has_current_routes() {
            let time_ms = store.state.administration_log.get_max_time_ms();
            self.relays.distribute_administration_time(time_ms);
        }
        self.revocations.drop_superseded_state(&store.state);
        // A lagging node is already receiving the entries, over a slow line.
        let follows_log = self.get_leader().is_some()
            && matches!(self.get_readiness().find_refusal(), None | Some(Refusal::Lagging));
        if !follows_log && !self.is_leader() && !store.voters.is_empty() {
            self.revocations.fetch_routes(self.now, local, store, &mut self.relays);
        }
    }

    fn send_polls(&mut self) {
        let change = self.recovery.send_polls(self.now, &mut self.consensus, &mut self.peers);
        self.handle_raft_change(change);
    }

    pub(super) fn discard_log(&mut self) {
        let change = self.recovery.discard_log(&mut self.consensus);
        self.handle_raft_change(change);
    }

    fn handle_raft_change(&mut self, change: RaftChange) {
        if change == RaftChange::Restarted {
            self.cancel_state_work();
            self.update_leadership();
            self.peers.broadcast_heartbeat(self.now, self.build_heartbeat());
        }
    }

    /// Drops what was derived from a state or a Raft node that has been replaced.
    fn cancel_state_work(&mut self) {
        self.application.reset();
        self.agreement.clear_local_hashes();
        self.jobs.cancel_all();
        self.relays.deltas = DeltaLog::default();
    }

    /// A node whose routes differ from a majority's recovers, even the leader.
    fn compare_hashes(&mut self) {
        self.agreement.set_voting(!self.is_recovering());
        let voters = &self.consensus.get_store().voters;
        if self.agreement.compare_hashes(voters) == Comparison::Outvoted {
            tracing::error!("this node's routes differ from a majority's at the same revision");
            self.recovery.has_found_damage = true;
            self.discard_log();
        }
        if let Some(report) = self.agreement.poll_report() {
            self.broadcast_message(PeerMessage::Hashes(report));
        }
    }

    fn process_raft_output(&mut self) {
        self.update_leadership();
        let output = self.consensus.take_output(&mut self.peers);
        self.commit_times.record_commit_index(self.now, self.consensus.get_store().metadata.commit);
        if output.has_replaced_state {
            self.requests.repeat_attempts();
            self.cancel_state_work();
        }
        for (node, message) in output.checkpoint_messages {
            self.send_checkpoint(node, move |checkpoint| {
                PeerMessage::Raft(RaftMessage { checkpoint: Some(checkpoint), ..message })
            });
        }
        self.application.queue_entries(output.committed_entries);
        for read in output.reads {
            let availability = self.get_membership().get_availability(0);
            self.proposer.finish_round(&read, &availability, &*self.keyring, &mut self.consensus);
        }
    }

    pub(super) fn finish_job(&mut self, result: JobResult) {
        match self.jobs.accept_result(result) {
            Some(JobOutput::Hashed(hashed)) => {
                self.agreement.add_candidate(*hashed.clone(), vec![RevisionHash::new(&hashed)]);
                self.application.finish_application(*hashed, Default::default());
            }
            Some(JobOutput::Applied(batch)) => self.finish_batch(*batch),
            Some(JobOutput::Compacted(checkpoint)) => {
                self.consensus.get_store_mut().compact_log(checkpoint);
                self.application.finish_compaction(self.now);
            }
            Some(JobOutput::Encoded(connection, message)) => {
                self.peers.send_envelope(connection, self.consensus.build_envelope(message))
            }
            Some(JobOutput::RelaySnapshot(revision, message)) => {
                self.relays.set_snapshot_message(revision, message)
            }
            Some(JobOutput::Checked(update)) => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.verification.adopt_update(*update, &mut self.consensus);
                }
            }
            Some(JobOutput::Fetched(applied_index, Some(fetched))) => {
                self.revocations.install_state(applied_index, *fetched)
            }
            Some(JobOutput::Staging(output)) => {
                let (recipients, store) =
                    (self.list_staging_recipients(), self.consensus.get_store());
                self.large_requests.finish_job(
                    self.now,
                    output,
                    &store.state,
                    &recipients,
                    &mut self.jobs,
                );
            }
            Some(JobOutput::Fetched(_, None) | JobOutput::Finished) | None => {}
        }
    }

    fn finish_batch(&mut self, batch: AppliedBatch) {
        if !batch.hashes.is_empty() {
            self.agreement.add_candidate(batch.hashed.clone(), batch.hashes);
        }
        self.commit_times.record_changes(&batch.changes, batch.position.index);
        self.application.finish_application(batch.hashed, batch.remaining);
        let store = self.consensus.get_store_mut();
        (store.state, store.applied) = (batch.state, batch.position);
        let displaced = store.state.audit.take_displaced_segments();
        self.announcer.events.extend(displaced.into_iter().map(Event::AuditSegmentDisplaced));
        if !batch.deltas.is_empty()
            && let Some(compress) = store.state.audit.start_compression()
        {
            self.jobs.run_in_background(compress);
        }
        match batch.node_command {
            Some(LogCommand::Admit(nonce)) => self.send_admission(nonce, batch.position.index),
            Some(LogCommand::AddVoter(node)) => {
                self.consensus.apply_voter_change(NodeId(node), true)
            }
            Some(LogCommand::RemoveVoter(node)) => {
                self.consensus.apply_voter_change(NodeId(node), false)
            }
            Some(LogCommand::Verify(epoch)) => {
                store.verified_epoch = store.verified_epoch.max(epoch)
            }
            _ => {}
        }
        self.consensus.report_applied();
        for delta in batch.deltas {
            match delta {
                Some(delta) => self.relays.deltas.push(delta),
                None => self.relays.deltas = DeltaLog::default(),
            }
        }
        let committed = CommittedState::new(self.consensus.get_store(), &self.agreement);
        for key in &batch.keys {
            self.proposer.finish_key(key);
            self.requests.finish_key(key, committed);
        }
    }

    fn advance_large_requests(&mut self) {
        if self.large_requests.is_idle() {
            return;
        }
        let (recipients, is_ready) = (self.list_staging_recipients(), self.is_ready());
        self.large_requests.advance_staging(self.now, &recipients, &mut self.jobs);
        while let Some((request, origin)) = self.large_requests.poll_request(self.now, is_ready) {
            tracing::debug!(key = request.key, "forwarding a staged request");
            let id = self.add_write_request(request);
            self.large_requests.record_forwarding(id, origin);
        }
    }

    fn advance_requests(&mut self) {
        let (local, term) = (self.consensus.get_node(), self.consensus.get_term());
        self.requests.set_leader(self.get_leader().zip(Some(term)));
        let leader = self.get_leader().filter(|_| self.get_readiness().find_refusal().is_none());
        let committed = CommittedState::new(self.consensus.get_store(), &self.agreement);
        self.requests.finish_waiting_requests(committed);
        let Some(leader) = leader else { return };
        let is_connected = leader == local || self.peers.get_connection(leader).is_some();
        for forward in self.requests.start_attempts(is_connected.then_some(term), committed) {
            if leader == local {
                self.proposer.queue_request(self.now, local, forward);
            } else {
                self.send_message(leader, PeerMessage::Forward(forward));
            }
        }
    }

    fn update_leadership(&mut self) {
        let term = self.is_leader().then_some(self.consensus.get_term());
        if term != self.leadership.as_ref().map(Leadership::get_term) {
            self.leadership = term.map(Leadership::new);
            self.proposer.start_term(term);
            self.commit_times.handle_leadership_change(&self.consensus);
        }
    }

    fn tick_leadership(&mut self) {
        self.update_leadership();
        self.time_verification();
        if !self.consensus.can_propose() {
            return;
        }
        self.send_copy_backlog();
        self.commit_times.propose_times(self.now, &mut self.consensus, &self.peers);
        if let Some(change) = self.get_membership().find_next_change() {
            change.start_change(&mut self.consensus);
        }
        if let Some(leadership) = &mut self.leadership
            && self.consensus.can_propose()
        {
            let Self { now, consensus, relays, revocations, .. } = self;
            leadership.divergence.handle_tick(*now, consensus, relays, revocations);
        }
        if let Some((contact, leadership)) =
            self.build_relay_contact().zip(self.leadership.as_mut())
        {
            leadership.verification.handle_tick(
                self.now,
                self.now - self.verification_started_at,
                contact,
                &mut self.consensus,
                &mut self.peers,
                &mut self.relays,
            );
        }
    }

    fn advance_proposer(&mut self) {
        if let Some(number) = self.proposer.poll_probe() {
            self.broadcast_message(PeerMessage::Probe(number));
        }
        let membership =
            Membership { now: self.now, consensus: &self.consensus, peers: &self.peers };
        self.proposer.finish_probes(membership);
        if self.proposer.has_queued_requests()
            && let Some(Leadership { divergence, .. }) = &mut self.leadership
            && self.consensus.can_propose()
            && !divergence.check_version_reuse(self.now, self.consensus.get_store(), &self.relays)
        {
            self.proposer.start_round(&mut self.consensus);
        }
        while let Some((origin, reply)) = self.proposer.poll_reply() {
            if origin == self.consensus.get_node() {
                self.requests.handle_reply(reply);
            } else {
                self.send_message(origin, PeerMessage::ForwardReply(reply));
            }
        }
    }

    fn send_message(&mut self, node: NodeId, message: PeerMessage) {
        self.consensus.send_message(&mut self.peers, node, message);
    }

    fn broadcast_message(&mut self, message: PeerMessage) {
        for node in Vec::from_iter(self.peers.iter_nodes()) {
            self.send_message(node, message.clone());
        }
    }

    /// Called when the entry with `nonce`, at `index`, applies.
    fn send_admission(&mut self, nonce: u64, index: u64) {
        let node =
            self.leadership.as_ref().and_then(|leadership| leadership.find_admitted_node(index));
        if let Some(node) = node {
            let term = self.consensus.get_term();
            self.consensus.reset_progress(node, index + 1);
            self.send_checkpoint(node, move |checkpoint| {
                PeerMessage::Admission(Admission { nonce, term, checkpoint })
            });
        }
    }

    /// Sends the present state on the present connection, once a job has encoded it.
    fn send_checkpoint(
        &mut self,
        node: NodeId,
        build_message: impl FnOnce(Bytes) -> PeerMessage + Send + 'static,
    ) {
        let Some(connection) = self.peers.get_connection(node) else { return };
        let source = self.consensus.get_store().capture_checkpoint();
        self.jobs.start_job(move || {
            JobOutput::Encoded(connection, build_message(source.encode_for_peer()))
        });
    }

    fn build_heartbeat(&self) -> PeerEnvelope {
        let (rate_per_s, wall_clock_ms) = (self.requests.rate_per_s, self.announcer.wall_clock_ms);
        let heartbeat = self.get_readiness().build_heartbeat(rate_per_s, wall_clock_ms);
        let heartbeat = Heartbeat {
            relay_contact: self.build_relay_contact(),
            is_archive_failing: self.is_archive_failing,
            final_commit: self.commit_times.final_commit,
            ..heartbeat
        };
        self.consensus.build_envelope(PeerMessage::Heartbeat(heartbeat))
    }

    fn announce_changes(&mut self) {
        self.announcer.announce_leader(&self.consensus);
        let status = self.get_readiness().build_relay_status();
        let state = &self.consensus.get_store().state;
        if let Some(routes) = self.agreement.get_published_routes(state) {
            self.announcer.announce_snapshot(
                routes,
                status.is_current,
                &mut self.relays,
                &mut self.large_requests.staging,
                &mut self.jobs,
            );
        }
        if status.is_current {
            self.relays.distribute_rejections(&state.results.rejection_digests);
        }
        if self.announcer.poll_relay_status(self.now, status.is_current) {
            self.relays.broadcast_message(ControlToRelay::Status(status));
        }
    }
}
