//! The relay's copy of the routes. A revision is verified, released, written to disk, and then
//! applied.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::distribution::{
    ControlStatus, DeltaLog, Update, VerifiedUpdate, VerifyUpdateError,
};
use quayvox_protocol::signing::{Keyring, RevisionSignature, SignedSnapshot};
use quayvox_protocol::storage::{DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{AppliedBatch, ApplyDeltaError, Delta, Lineage, Revision, Snapshot};

use super::discarded_routes::UnrecordedLosses;
use super::jobs::{JobOutput, Jobs};
use super::recovery::Recovery;
use super::store::Store;
use crate::RevisionSource;

/// A slow or full disk delays a mute by no more than this.
const WRITE_TIMEOUT: Duration = Duration::from_millis(25);

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly all values are the large variant")]
pub(super) enum Routes {
    Verified(SignedSnapshot),
    /// Stored before revisions were signed, or contradicted by a control node. These routes carry
    /// voice until verified ones of any version replace them, and no peer gets them.
    Unverified(Snapshot),
}

impl Routes {
    fn get_verified(&self) -> Option<&SignedSnapshot> {
        match self {
            Self::Verified(signed) => Some(signed),
            Self::Unverified(_) => None,
        }
    }

    pub fn get_signature(&self) -> Option<&RevisionSignature> {
        self.get_verified().map(SignedSnapshot::get_signature)
    }
}

impl std::ops::Deref for Routes {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        match self {
            Self::Verified(signed) => signed,
            Self::Unverified(snapshot) => snapshot,
        }
    }
}

/// What an accepted update did.
pub(super) enum Reception {
    Stale,
    /// The deltas wait for [`Replica::release_deltas`].
    Deferred,
    /// A whole snapshot replaced the routes, and is released.
    Replaced,
}

pub(super) struct ReleasedRevision {
    pub batch: AppliedBatch,
    pub source: RevisionSource,
    is_verified: bool,
    apply_at: LocalTime,
}

pub(super) struct Replica {
    /// The newest received routes.
    head: Option<Routes>,
    log: DeltaLog,
    /// The deltas from `released` to `head`.
    deferred: Vec<(AppliedBatch, Vec<Delta>)>,
    released: Option<Routes>,
    released_at: LocalTime,
    unapplied: VecDeque<ReleasedRevision>,
    applied: Option<Snapshot>,
    /// The verified revision on the disk.
    written_revision: Option<Revision>,
    is_applied_verified: bool,
    newest_known_revision: Revision,
    has_detected_fork: bool,
    /// The lineage in which this relay gave up a forked history.
    forked_lineage: Option<Lineage>,
    pub losses: UnrecordedLosses,
    pub recovery: Recovery,
    pub store: Store,
}

impl Replica {
    pub fn new(now: LocalTime, disk: &DiskState, keyring: &dyn Keyring) -> Self {
        let (store, routes) = Store::load(disk, keyring);
        let is_current = disk.is_current && !store.has_found_damage;
        let mut replica = Self {
            head: None,
            log: DeltaLog::default(),
            deferred: Vec::new(),
            released: None,
            released_at: LocalTime::default(),
            unapplied: VecDeque::new(),
            applied: None,
            written_revision: routes
                .as_ref()
                .and_then(Routes::get_verified)
                .map(|signed| signed.revision),
            is_applied_verified: false,
            newest_known_revision: Revision::default(),
            has_detected_fork: false,
            forked_lineage: None,
            losses: UnrecordedLosses::load(&disk.entries),
            recovery: Recovery::new(now, routes.as_ref().map(|routes| routes.revision), is_current),
            store,
        };
        if let Some(routes) = routes {
            replica.replace_routes(now, routes, RevisionSource::Disk);
            // A control group that recovers from deltas can audit each change.
            let deltas = std::mem::take(&mut replica.store.loaded_deltas);
            deltas.into_iter().for_each(|delta| replica.log.push(delta));
        }
        replica
    }

    pub fn get_head(&self) -> Option<&Snapshot> {
        self.head.as_deref()
    }

    pub fn get_revision(&self) -> Option<Revision> {
        self.head.as_ref().map(|head| head.revision)
    }

    /// Returns the revision from which this relay can take deltas, and which it can pass on.
    pub fn get_verified_revision(&self) -> Option<Revision> {
        Some(self.get_verified_head()?.revision)
    }

    pub fn get_newest_known_revision(&self) -> Revision {
        self.newest_known_revision
    }

    pub fn has_detected_fork(&self) -> bool {
        self.has_detected_fork
    }

    pub fn is_current(&self) -> bool {
        self.recovery.is_current()
    }

    /// Returns whether its only routes came from a node that may lag.
    pub fn may_have_rolled_back(&self) -> bool {
        self.recovery.has_started_empty() && !self.is_current()
    }

    pub fn get_applied(&self) -> Option<&Snapshot> {
        self.applied.as_ref()
    }

    /// Returns the revision that this relay enforces now, and would enforce after a restart.
    pub fn get_stored_revision(&self) -> Revision {
        let applied =
            self.get_applied().filter(|_| self.is_applied_verified && !self.has_detected_fork);
        applied.map(|applied| applied.revision).min(self.written_revision).unwrap_or_default()
    }

    pub fn is_applied_verified(&self) -> bool {
        self.is_applied_verified
    }

    /// Records a revision that another node holds. With `is_sufficient`, reaching it ends recovery.
    pub fn observe_revision(&mut self, revision: Revision, is_sufficient: bool) {
        self.newest_known_revision = self.newest_known_revision.max(revision);
        self.recovery.record_advertisement(revision);
        if is_sufficient && self.recovery.offer_target(revision) {
            self.store.request_write();
        }
    }

    pub fn observe_control_status(&mut self, status: ControlStatus) {
        let revision = status.revision.into();
        let head = self.get_head().filter(|head| status.is_current && head.revision == revision);
        if head.is_some_and(|head| head.hash.get_prefix() != status.hash_prefix) {
            self.report_fork(revision);
        }
        self.observe_revision(revision, false);
    }

    pub fn get_verified_head(&self) -> Option<&SignedSnapshot> {
        self.head.as_ref()?.get_verified()
    }

    pub fn is_stale(&self, update: &Update, is_sender_current: bool) -> bool {
        let revision = update.signature.as_ref().map(|signature| signature.get_revision());
        self.head.as_ref().zip(revision).is_some_and(|(head, revision)| match head {
            Routes::Verified(_) => revision <= head.revision,
            Routes::Unverified(_) => revision < head.revision && !is_sender_current,
        })
    }

    /// `result` is that of applying `update` to [`Self::get_verified_head`].
    pub fn accept_update(
        &mut self,
        now: LocalTime,
        update: &Update,
        result: Result<VerifiedUpdate, VerifyUpdateError>,
    ) -> Result<Reception, VerifyUpdateError> {
        let revision = update.signature.as_ref().ok_or(VerifyUpdateError::Unsigned)?.get_revision();
        if let Err(VerifyUpdateError::Delta(error)) = &result {
            self.observe_revision(revision, false);
            if let ApplyDeltaError::Fork(revision) = error {
                self.report_fork(*revision);
            }
        }
        let VerifiedUpdate { head, steps } = result?;
        // The control group learns of a fork from this relay's status.
        let is_loss_known = self.has_detected_fork;
        // Headsets may keep views of the replaced history, until a new lineage replaces those too.
        self.has_detected_fork &= self.forked_lineage == Some(revision.lineage);
        let Some((deltas, batch)) = steps else {
            self.release_deltas(now);
            if let Some(Routes::Verified(replaced)) = &self.head
                && !is_loss_known
            {
                self.losses.record_replacement((replaced, &self.log), &head, &mut self.store);
            }
            self.store.request_snapshot_write();
            self.replace_routes(now, Routes::Verified(head), RevisionSource::Snapshot);
            return Ok(Reception::Replaced);
        };
        self.observe_revision(revision, false);
        self.head = Some(Routes::Verified(head));
        // Subscribers get each revision at its release, before it applies here.
        self.log.evict_sent(self.get_applied().map(|applied| applied.revision).unwrap_or_default());
        deltas.iter().for_each(|delta| self.log.push(delta.clone()));
        self.deferred.push((batch, deltas));
        Ok(Reception::Deferred)
    }

    /// Called when a control node's deltas do not extend the head, or do not give what it signed.
    pub fn distrust_head(&mut self, now: LocalTime) {
        self.release_deltas(now);
        let revision = self.get_revision().filter(|_| self.has_detected_fork);
        self.forked_lineage = revision.map(|revision| revision.lineage);
        self.head = self.get_head().cloned().map(Routes::Unverified);
    }

    /// Returns an empty update if this relay holds nothing newer than `base`.
    pub fn build_update(&self, base: Option<Revision>) -> Update {
        let head = self.head.as_ref().filter(|head| base < Some(head.revision));
        head.map(|head| self.log.build_update(base, head, head.get_signature())).unwrap_or_default()
    }

    pub fn get_last_deferred_batch(&self) -> Option<&AppliedBatch> {
        self.deferred.last().map(|(batch, _)| batch)
    }

    pub fn get_release_time(&self) -> LocalTime {
        self.released_at
    }

    pub fn release_deltas(&mut self, now: LocalTime) {
        self.released_at = now;
        if !self.deferred.is_empty() {
            self.released = self.head.clone();
        }
        for (batch, deltas) in std::mem::take(&mut self.deferred) {
            deltas.iter().for_each(|delta| self.store.append_delta(delta));
            self.release_batch(now, batch, RevisionSource::Delta);
        }
    }

    /// Returns the next revision that is on disk, or whose write is overdue.
    pub fn poll_applicable(&mut self, now: LocalTime) -> Option<ReleasedRevision> {
        let released = self.unapplied.pop_front_if(|released| released.apply_at <= now)?;
        self.recovery.record_application(released.batch.snapshot.revision);
        (self.applied, self.is_applied_verified) =
            (Some(released.batch.snapshot.clone()), released.is_verified);
        Some(released)
    }

    pub fn get_next_apply_time(&self) -> Option<LocalTime> {
        self.unapplied.front().map(|released| released.apply_at)
    }

    fn report_fork(&mut self, revision: Revision) {
        if !std::mem::replace(&mut self.has_detected_fork, true) {
            tracing::error!(
                "found another history for {revision}; restore a backup to start a new lineage"
            );
        }
    }

    fn replace_routes(&mut self, now: LocalTime, routes: Routes, source: RevisionSource) {
        let snapshot = Snapshot::clone(&routes);
        let mut affected = self.get_head().map(|head| snapshot.diff(head)).unwrap_or_default();
        if self.get_verified_revision().is_none() {
            (affected.topology, self.newest_known_revision) = (true, snapshot.revision);
        }
        (self.head, self.released) = (Some(routes.clone()), Some(routes));
        self.log = DeltaLog::default();
        self.observe_revision(snapshot.revision, false);
        let batch = AppliedBatch { snapshot, affected, intermediate_revisions: Vec::new() };
        self.release_batch(now, batch, source);
    }

    fn release_batch(&mut self, now: LocalTime, batch: AppliedBatch, source: RevisionSource) {
        let awaits_write = source != RevisionSource::Disk && !self.store.has_failed();
        let apply_at = if awaits_write { now + WRITE_TIMEOUT } else { now };
        let is_verified = self.get_verified_revision().is_some();
        self.unapplied.push_back(ReleasedRevision { batch, source, is_verified, apply_at });
    }

    pub fn start_compaction(&mut self, now: LocalTime, jobs: &mut Jobs) {
        if let Some(released) = &self.released
            && let Some(encode) = self.store.start_compaction(now, released, &self.log)
        {
            jobs.start_job(|| JobOutput::Compacted(encode()));
        }
    }

    pub fn poll_write(&mut self) -> Option<WriteBatch> {
        let released = self.released.as_ref()?;
        let is_current = self.recovery.is_current_at(released.revision);
        if self.recovery.has_started_empty() && !is_current {
            // After a restart, these routes would pass for the ones that it had confirmed.
            return None;
        }
        // A failed write of alerts or rejections alone leaves the stored routes current.
        let is_failure_tolerated = self.written_revision != Some(released.revision);
        let operations = self.store.poll_write(released, &self.log)?;
        Some(WriteBatch { operations, is_current, is_failure_tolerated })
    }

    pub fn finish_write(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        let is_synced = result.is_ok();
        let written = self.store.finish_write(now, result);
        if is_synced && self.get_verified_revision() >= written {
            self.written_revision = written.or(self.written_revision);
        }
        for released in self
            .unapplied
            .iter_mut()
            .take_while(|released| Some(released.batch.snapshot.revision) <= written)
        {
            released.apply_at = now;
        }
    }
}
