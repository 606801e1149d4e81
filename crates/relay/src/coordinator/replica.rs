//! The relay's copy of the routes. A revision is received, released, written to disk, and then
//! applied.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::storage::{DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Affected, AppliedBatch, ApplyDeltaError, Delta, Revision, Snapshot};

use super::Coordinator;
use super::store::Store;
use super::timers::Timer;
use crate::worker::Instruction;
use crate::{RelayEvent, RevisionSource};

/// A slow or full disk delays a mute by no more than this.
const WRITE_TIMEOUT: Duration = Duration::from_millis(25);

struct ReceivedRevision {
    batch: AppliedBatch,
    source: RevisionSource,
    apply_at: LocalTime,
}

#[derive(Default)]
pub(super) struct Replica {
    /// The newest received snapshot.
    pub head: Option<Snapshot>,
    /// The deltas from `released` to `head`.
    pub deferred: Vec<(AppliedBatch, Vec<Delta>)>,
    pub released_at: LocalTime,
    released: Option<Snapshot>,
    pub store: Store,
    pub newest_known_revision: Revision,
    pub has_detected_fork: bool,
    unapplied: VecDeque<ReceivedRevision>,
    applied_revision: Option<Revision>,
    /// The least revision that a current node has advertised since this process started.
    current_at: Option<Revision>,
}

impl Replica {
    pub fn new(now: LocalTime, disk: &DiskState) -> Self {
        let (store, snapshot) = Store::load(disk);
        let is_current = disk.is_current && !store.has_found_damage;
        let mut replica = Self { store, ..Self::default() };
        if let Some(snapshot) = snapshot {
            replica.current_at = is_current.then_some(snapshot.revision);
            replica.release_snapshot(now, snapshot, Affected::default(), RevisionSource::Disk);
        }
        replica
    }

    pub fn get_revision(&self) -> Option<Revision> {
        self.head.as_ref().map(|head| head.revision)
    }

    pub fn is_current(&self) -> bool {
        self.current_at.is_some() && self.current_at <= self.applied_revision
    }

    /// Records the revision that another node holds.
    pub fn observe_revision(&mut self, revision: Revision, is_node_current: bool) {
        self.newest_known_revision = self.newest_known_revision.max(revision);
        if is_node_current
            && !self.is_current()
            && self.current_at.is_none_or(|other| revision < other)
        {
            self.current_at = Some(revision);
            self.store.request_write();
        }
    }

    /// Returns those of `deltas` that advanced the head.
    pub fn receive_deltas(&mut self, deltas: &[Delta]) -> Vec<Delta> {
        let revision = self.get_revision();
        let is_stale = |delta: &&Delta| Some(delta.get_base_revision()) < revision;
        let deltas = &deltas[deltas.iter().take_while(is_stale).count()..];
        let Some(last) = deltas.last() else { return Vec::new() };
        self.observe_revision(last.get_revision(), false);
        match self.head.as_ref().map(|head| head.apply_deltas(deltas)) {
            Some(Ok(batch)) => {
                self.head = Some(batch.snapshot.clone());
                self.deferred.push((batch, deltas.to_vec()));
                return deltas.to_vec();
            }
            // The deltas before the invalid one still apply.
            Some(Err(_)) if deltas.len() > 1 => {
                return deltas.chunks(1).flat_map(|delta| self.receive_deltas(delta)).collect();
            }
            None | Some(Err(ApplyDeltaError::Stale { .. } | ApplyDeltaError::Gap { .. })) => {}
            Some(Err(ApplyDeltaError::Fork(revision))) => self.report_fork(revision),
            Some(Err(error)) => tracing::error!(%error, "refusing a delta"),
        }
        Vec::new()
    }

    pub fn release_deltas(&mut self, now: LocalTime) {
        self.released_at = now;
        for (batch, deltas) in std::mem::take(&mut self.deferred) {
            deltas.iter().for_each(|delta| self.store.append_delta(delta));
            self.release_batch(now, batch, RevisionSource::Delta);
        }
    }

    /// Returns whether the snapshot replaced the head.
    pub fn receive_snapshot(&mut self, now: LocalTime, encoded: &[u8]) -> bool {
        let snapshot = Snapshot::decode(encoded)
            .inspect_err(|error| tracing::error!(%error, "refusing a snapshot"));
        let Some(snapshot) =
            snapshot.ok().filter(|snapshot| Some(snapshot.revision) > self.get_revision())
        else {
            return false;
        };
        let affected = self.head.as_ref().map(|head| snapshot.diff(head)).unwrap_or_default();
        self.has_detected_fork &= self
            .get_revision()
            .is_some_and(|revision| revision.lineage == snapshot.revision.lineage);
        self.release_deltas(now);
        self.store.request_snapshot_write();
        self.release_snapshot(now, snapshot, affected, RevisionSource::Snapshot);
        true
    }

    pub fn report_fork(&mut self, revision: Revision) {
        if !std::mem::replace(&mut self.has_detected_fork, true) {
            tracing::error!(
                "refusing another history for {revision}; restore a backup to start a new lineage"
            );
        }
    }

    fn release_snapshot(
        &mut self,
        now: LocalTime,
        snapshot: Snapshot,
        affected: Affected,
        source: RevisionSource,
    ) {
        self.head = Some(snapshot.clone());
        let batch = AppliedBatch { snapshot, affected, intermediate_revisions: Vec::new() };
        self.release_batch(now, batch, source);
    }

    fn release_batch(&mut self, now: LocalTime, mut batch: AppliedBatch, source: RevisionSource) {
        self.observe_revision(batch.snapshot.revision, false);
        batch.affected.topology |= self.released.replace(batch.snapshot.clone()).is_none();
        let awaits_write = source != RevisionSource::Disk && !self.store.has_failed();
        let apply_at = if awaits_write { now + WRITE_TIMEOUT } else { now };
        self.unapplied.push_back(ReceivedRevision { batch, source, apply_at });
    }

    pub fn poll_write(&mut self) -> Option<WriteBatch> {
        let released = self.released.as_ref()?;
        let is_current = self.current_at.is_some_and(|revision| revision <= released.revision);
        self.store.poll_write(released, is_current)
    }

    pub fn finish_write(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        let written = self.store.finish_write(now, result);
        for received in self
            .unapplied
            .iter_mut()
            .take_while(|received| Some(received.batch.snapshot.revision) <= written)
        {
            received.apply_at = now;
        }
    }
}

impl Coordinator {
    /// Applies the revisions that are on disk, or whose write is overdue.
    pub(super) fn publish_revisions(&mut self, now: LocalTime) {
        let (mut connections, mut has_new_topology) = (BTreeSet::new(), false);
        let (mut newest, mut channels) = (None, BTreeSet::new());
        while let Some(received) =
            self.replica.unapplied.pop_front_if(|received| received.apply_at <= now)
        {
            let AppliedBatch { snapshot, affected, intermediate_revisions } = received.batch;
            connections
                .extend(affected.users.iter().flat_map(|id| self.sessions.iter_connections(*id)));
            connections
                .extend(affected.slices.iter().flat_map(|id| self.channels.iter_listeners(*id)));
            channels.extend(affected.channels.iter().copied());
            has_new_topology |= affected.topology;
            self.mark_affected_channels(&snapshot, &affected);
            self.replica.applied_revision = Some(snapshot.revision);
            newest = Some(snapshot.clone());
            let is_current = self.replica.is_current();
            self.outbox.events.push_back(RelayEvent::RevisionApplied {
                snapshot,
                intermediate_revisions,
                source: received.source,
                is_current,
            });
        }
        if let Some(received) = self.replica.unapplied.front() {
            self.timers.schedule(Timer::Publish, received.apply_at);
        }
        let Some(snapshot) = newest else { return };
        let channels = Arc::new(channels);
        self.outbox.instruct_all_workers(|| {
            Instruction::SetSnapshot(Box::new(snapshot.clone()), channels.clone())
        });
        self.snapshot = Some(snapshot);

        if has_new_topology {
            self.topology_message = None;
            self.update_peers_from_topology(now);
            self.update_control_addresses();
            self.maintain_peers(now);
            self.synchronize_all_sessions(now);
        }
        for connection in connections {
            self.synchronize_session(now, connection);
        }
        if has_new_topology || !self.readiness.is_current {
            self.update_readiness(now);
        }
    }
}
