//! The hash-chained step from one snapshot to the next.

use bytes::Bytes;

use crate::*;

/// One change, bound to the exact snapshot that it applies to. Cloned in constant time.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Delta {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(uint64, tag = 2)]
    base_version: u64,
    #[prost(bytes = "bytes", tag = 3)]
    base_hash: Bytes,
    /// Kept encoded, because the hash chain covers these exact bytes.
    #[prost(bytes = "bytes", tag = 4)]
    change: Bytes,
    #[prost(message, optional, tag = 5)]
    recovery: Option<RecoveryUpdate>,
    /// False for a change that was committed before rights had ids. Nodes replay such changes from
    /// different snapshots, and must still compute the same ids.
    #[prost(bool, tag = 6)]
    assigns_right_ids: bool,
    /// Like `assigns_right_ids`, for the automatic number of active relays.
    #[prost(bool, tag = 7)]
    sizes_sites: bool,
}

impl Delta {
    pub(crate) fn from_encoded_change(change: Bytes) -> Self {
        Self { change, ..Self::default() }
    }

    pub fn get_base_revision(&self) -> Revision {
        Revision::new(self.lineage, self.base_version)
    }

    pub fn get_base_hash(&self) -> Result<ChainHash, DecodeError> {
        ChainHash::from_slice(&self.base_hash)
    }

    /// Returns the revision that the delta produces.
    pub fn get_revision(&self) -> Revision {
        Revision::new(self.lineage, self.base_version.saturating_add(1))
    }

    /// Removes what follows from the previous delta, for compact storage.
    pub fn clear_base(&mut self) {
        (self.lineage, self.base_version, self.base_hash) = Default::default();
    }

    /// Reverses [`Self::clear_base`], and returns the hash after the change.
    pub fn restore_base(&mut self, revision: Revision, hash: ChainHash) -> ChainHash {
        (self.lineage, self.base_version) = (revision.lineage.0, revision.version.0);
        self.base_hash = Bytes::copy_from_slice(&hash.0);
        hash.extend_with(&self.change)
    }

    pub fn get_recovery(&self) -> Option<&RecoveryUpdate> {
        self.recovery.as_ref()
    }

    /// Replaces [`RecoveryUpdate::copy_update`].
    pub fn with_copy_update(&self, copy_update: Bytes) -> Self {
        let recovery = self.recovery.clone().map(|update| RecoveryUpdate { copy_update, ..update });
        Self { recovery, ..self.clone() }
    }

    pub fn get_encoded_change(&self) -> &Bytes {
        &self.change
    }

    pub fn decode_change(&self) -> Result<Change, DecodeError> {
        Change::decode(&self.change)
    }
}

#[derive(Clone, Debug)]
pub struct Applied {
    pub snapshot: Snapshot,
    pub delta: Delta,
    pub affected: Affected,
}

/// The result of consecutive deltas. The snapshots between them are never built.
#[derive(Clone, Debug)]
pub struct AppliedBatch {
    pub snapshot: Snapshot,
    pub affected: Affected,
    /// The result of each delta but the last.
    pub intermediate_revisions: Vec<(Revision, ChainHash)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyDeltaError {
    #[error("delta for {received} is not newer than the applied {current}")]
    Stale { current: Revision, received: Revision },
    #[error("delta needs {base}, but the applied one is {current}")]
    Gap { current: Revision, base: Revision },
    #[error("delta extends a different history at {0}: the hash chain has forked")]
    Fork(Revision),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Change(#[from] ApplyChangeError),
}

impl Snapshot {
    /// Returns the next version. A valid change that alters nothing still gets a version.
    pub fn apply_change(&self, change: &Change) -> Result<Applied, ApplyChangeError> {
        self.apply_requested_change(change, None)
    }

    /// Like [`Self::apply_change`], and the delta also carries `recovery`.
    pub fn apply_requested_change(
        &self,
        change: &Change,
        recovery: Option<RecoveryUpdate>,
    ) -> Result<Applied, ApplyChangeError> {
        self.apply_flagged_change(change, recovery, true)
    }

    /// Only for a log entry from before rights had ids and sites had spare relays.
    pub fn replay_change_without_right_ids(
        &self,
        change: &Change,
        recovery: Option<RecoveryUpdate>,
    ) -> Result<Applied, ApplyChangeError> {
        self.apply_flagged_change(change, recovery, false)
    }

    fn apply_flagged_change(
        &self,
        change: &Change,
        recovery: Option<RecoveryUpdate>,
        assigns_right_ids: bool,
    ) -> Result<Applied, ApplyChangeError> {
        if change.operations.is_empty() {
            return Err(ApplyChangeError::OperationCount(0));
        }
        let delta = Delta {
            assigns_right_ids,
            sizes_sites: assigns_right_ids,
            ..self.build_delta(change, recovery)
        };
        Ok(self.clear_unused_flags(self.advance_version(change, delta)?))
    }

    fn clear_unused_flags(&self, mut applied: Applied) -> Applied {
        // A change that edits no right has one encoding, whatever `assigns_right_ids` is.
        applied.delta.assigns_right_ids &= !applied.affected.slices.is_empty();
        let has_spares = |snapshot: &Snapshot| {
            snapshot.topology.sites.values().any(|site| site.active_relay_count.is_some())
        };
        applied.delta.sizes_sites &=
            applied.affected.topology && (has_spares(self) || has_spares(&applied.snapshot));
        applied
    }

    /// Returns the effect of `retained`, which is a part of `remainder`, and may be empty. Returns
    /// `None` if the change must apply unprepared.
    pub fn apply_remainder(
        &self,
        prepared: &PreparedChange,
        (remainder, retained): (&Remainder, &Change),
        recovery: Option<RecoveryUpdate>,
    ) -> Option<Applied> {
        let delta = Delta { assigns_right_ids: true, ..self.build_delta(retained, recovery) };
        let mut snapshot = self.clone();
        snapshot.begin_version(&delta);
        prepared.apply_retained(&mut snapshot, (remainder, retained), true)?;
        Some(Applied { affected: snapshot.diff(self), snapshot, delta })
    }

    /// Returns what [`Self::apply_requested_change`] does for the whole change, without the
    /// operations of `remainder` that `partial`, a result of [`Self::apply_remainder`], omits. It
    /// updates `usage`, which is that of the prepared routes. Returns `None` if the change must
    /// apply unprepared, as when it may exceed a limit.
    pub fn complete_change(
        &self,
        prepared: PreparedChange,
        remainder: &Remainder,
        partial: &Applied,
        usage: &mut Usage,
    ) -> Option<Applied> {
        let retained = partial.delta.decode_change().ok()?;
        let change = prepared.encode_retained(remainder, &retained);
        let delta = Delta { change, sizes_sites: true, ..partial.delta.clone() };
        let (snapshot, affected) = self.merge_prepared(
            prepared,
            (remainder, &retained),
            &partial.snapshot,
            &delta,
            Some(usage),
        )?;
        Some(self.clear_unused_flags(Applied { affected, snapshot, delta }))
    }

    fn merge_prepared(
        &self,
        prepared: PreparedChange,
        (remainder, retained): (&Remainder, &Change),
        partial: &Self,
        delta: &Delta,
        usage: Option<&mut Usage>,
    ) -> Option<(Self, Affected)> {
        let operation_count = records::split_operations(&delta.change).count();
        let has_site_edit = prepared.has_site_edit(remainder)
            || retained.operations.iter().any(Operation::affects_site_sizes);
        (operation_count > 0).then_some(())?;
        let (mut snapshot, mut affected) =
            prepared.merge_results(remainder, [self, partial], |before, after| {
                usage.is_none_or(|usage| usage.try_advance(before, after))
            })?;
        snapshot.hash = self.hash.extend_with(&delta.change);
        if delta.sizes_sites {
            snapshot.size_sites(operation_count, has_site_edit, self.users.len());
        }
        affected.topology = snapshot.topology != self.topology;
        Some((snapshot, affected))
    }

    /// Takes the item of `prepared` that `delta` commits, if any, and returns the next snapshot.
    fn try_prepared(
        &self,
        delta: &Delta,
        prepared: &mut Vec<PreparedChange>,
    ) -> Option<(Self, Affected)> {
        let (index, remainder) = prepared.iter().enumerate().find_map(|(index, prepared)| {
            Some((index, prepared.select_committed_remainder(self, &delta.change)?))
        })?;
        let prepared = prepared.remove(index);
        // Without the flag, the change either edits no right, or predates their ids.
        (delta.assigns_right_ids || !prepared.edits_rights()).then_some(())?;
        let mut partial = self.clone();
        partial.begin_version(&Delta { change: Bytes::new(), ..delta.clone() });
        prepared.apply_retained(
            &mut partial,
            (&remainder, &remainder.change),
            delta.assigns_right_ids,
        )?;
        self.merge_prepared(prepared, (&remainder, &remainder.change), &partial, delta, None)
    }

    /// Returns the next version with the same routes, whose delta carries only `recovery`.
    pub fn apply_empty_change(&self, recovery: RecoveryUpdate) -> Applied {
        let change = Change { operations: Vec::new() };
        let applied = self.advance_version(&change, self.build_delta(&change, Some(recovery)));
        applied.expect("only an operation can fail")
    }

    fn build_delta(&self, change: &Change, recovery: Option<RecoveryUpdate>) -> Delta {
        Delta {
            lineage: self.revision.lineage.0,
            base_version: self.revision.version.0,
            base_hash: Bytes::copy_from_slice(&self.hash.0),
            change: change.encode().into(),
            recovery,
            assigns_right_ids: false,
            sizes_sites: false,
        }
    }

    pub fn apply_delta(&self, delta: &Delta) -> Result<Applied, ApplyDeltaError> {
        self.check_base(delta)?;
        Ok(self.advance_version(&delta.decode_change()?, delta.clone())?)
    }

    /// Applies all of `deltas` or none, and copies each shared part once.
    pub fn apply_deltas(&self, deltas: &[Delta]) -> Result<AppliedBatch, ApplyDeltaError> {
        self.apply_prepared_deltas(deltas, &mut Vec::new())
    }

    /// Has the result of [`Self::apply_deltas`]. It uses up the items of `prepared` that it commits.
    pub fn apply_prepared_deltas(
        &self,
        deltas: &[Delta],
        prepared: &mut Vec<PreparedChange>,
    ) -> Result<AppliedBatch, ApplyDeltaError> {
        let (mut snapshot, mut intermediate_revisions) = (self.clone(), Vec::new());
        for delta in deltas {
            snapshot.check_base(delta)?;
            match snapshot.try_prepared(delta, prepared) {
                Some((snapshot, affected)) if deltas.len() == 1 => {
                    return Ok(AppliedBatch { snapshot, affected, intermediate_revisions });
                }
                Some((next, _)) => snapshot = next,
                None => snapshot.advance_in_place(&delta.decode_change()?, delta)?,
            }
            intermediate_revisions.push((snapshot.revision, snapshot.hash));
        }
        intermediate_revisions.pop();
        Ok(AppliedBatch { affected: snapshot.diff(self), snapshot, intermediate_revisions })
    }

    fn check_base(&self, delta: &Delta) -> Result<(), ApplyDeltaError> {
        let (current, base) = (self.revision, delta.get_base_revision());
        if base < current {
            return Err(ApplyDeltaError::Stale { current, received: delta.get_revision() });
        }
        if base > current {
            return Err(ApplyDeltaError::Gap { current, base });
        }
        if delta.get_base_hash()? != self.hash {
            return Err(ApplyDeltaError::Fork(current));
        }
        Ok(())
    }

    fn advance_version(&self, change: &Change, delta: Delta) -> Result<Applied, ApplyChangeError> {
        let mut snapshot = self.clone();
        snapshot.advance_in_place(change, &delta)?;
        Ok(Applied { affected: snapshot.diff(self), snapshot, delta })
    }

    fn begin_version(&mut self, delta: &Delta) {
        self.revision = delta.get_revision();
        self.hash = self.hash.extend_with(&delta.change);
        self.recovery.apply_update(delta.recovery.as_ref());
    }

    /// An error leaves the change partly applied.
    fn advance_in_place(&mut self, change: &Change, delta: &Delta) -> Result<(), ApplyChangeError> {
        self.begin_version(delta);
        if !change.operations.is_empty() {
            let user_count = self.users.len();
            self.apply_operations(&change.operations, delta.assigns_right_ids)?;
            if delta.sizes_sites {
                let has_site_edit = change.operations.iter().any(Operation::affects_site_sizes);
                self.size_sites(change.operations.len(), has_site_edit, user_count);
            }
        }
        Ok(())
    }
}
