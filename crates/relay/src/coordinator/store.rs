//! The relay's disk: one snapshot, the deltas around it, and the digests of rejected requests.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_protocol::distribution::{DeltaLog, RejectionDigests, Update};
use quayvox_protocol::signing::{Keyring, RevisionSignature, VerifyRevisionError};
use quayvox_protocol::storage::{DiskState, Entries, WriteError, WriteOperation};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ApplyDeltaError, DecodeError, Delta, HashedSnapshot, Revision, Snapshot};

use crate::stored_topology::SNAPSHOT_KEY;

use super::replica::Routes;

const FORMAT_VERSION: u8 = 1;
const FORMAT_KEY: &[u8] = b"format";
const REJECTIONS_KEY: &[u8] = b"rejections";
/// Empty once a restore has brought the relay back.
const REMOVAL_KEY: &[u8] = b"removal";
/// An `Update` with the last `MIN_COMPACTION_SIZE` bytes of the deltas that led to the snapshot.
const COMPACTED_DELTAS_KEY: &[u8] = b"compacted";
/// Followed by the delta's big-endian version.
const DELTA_KEY_PREFIX: &[u8] = b"delta/";
const DELTA_KEY_END: &[u8] = b"delta0";
/// The snapshot is rewritten once the deltas after it exceed both this, and half of the snapshot's
/// size above `SMALL_SNAPSHOT_SIZE`.
const MIN_COMPACTION_SIZE: usize = 64 * 1024;
const SMALL_SNAPSHOT_SIZE: usize = 1 << 20;
/// The changes that have waited for a large one are written first.
const LARGE_COMPACTION_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub(super) enum LoadError {
    #[error("data directory has format {0:?}, expected [{FORMAT_VERSION}]")]
    UnsupportedFormat(Vec<u8>),
    #[error("stored snapshot is invalid: {0}")]
    Snapshot(#[from] DecodeError),
    #[error("stored entry is invalid: {0}")]
    Entry(#[from] prost::DecodeError),
    #[error("the stored delta after {0} is missing")]
    MissingDelta(Revision),
    #[error("stored delta does not apply: {0}")]
    Apply(#[from] ApplyDeltaError),
    #[error(transparent)]
    Signature(#[from] VerifyRevisionError),
}

/// One more protobuf field of the stored snapshot, and of the last delta of each batch.
#[derive(Message)]
struct SignatureTrailer {
    #[prost(message, optional, tag = 100)]
    signature: Option<RevisionSignature>,
}

/// The values that replace the stored deltas up to `revision`.
pub(super) struct Compaction {
    revision: Revision,
    snapshot: Vec<u8>,
    deltas: Vec<u8>,
}

impl Compaction {
    fn new(head: &Routes, deltas: Vec<Delta>) -> Self {
        let mut snapshot = head.encode();
        snapshot.extend(encode_trailer(head));
        let deltas = Update { deltas, ..Update::default() }.encode_to_vec();
        Self { revision: head.revision, snapshot, deltas }
    }
}

fn encode_trailer(head: &Routes) -> Vec<u8> {
    SignatureTrailer { signature: head.get_signature().cloned() }.encode_to_vec()
}

fn build_delta_key(version: u64) -> Vec<u8> {
    [DELTA_KEY_PREFIX, &version.to_be_bytes()].concat()
}

fn create_put(key: &[u8], value: Vec<u8>) -> WriteOperation {
    WriteOperation::Put { key: key.to_vec(), value: Bytes::from(value) }
}

#[derive(Default)]
pub(super) struct Store {
    pub has_found_damage: bool,
    pub has_damaged_files: bool,
    /// The stored deltas that lead to the loaded routes.
    pub loaded_deltas: Vec<Delta>,
    unwritten_deltas: Vec<Delta>,
    rejections: RejectionDigests,
    has_unwritten_rejections: bool,
    removed_at: Option<Revision>,
    has_unwritten_removal: bool,
    /// The encoded emergency alerts and duties, by key.
    unwritten_entries: BTreeMap<Vec<u8>, Vec<u8>>,
    writing_entries: BTreeMap<Vec<u8>, Vec<u8>>,
    needs_snapshot: bool,
    compact_at: Option<LocalTime>,
    /// The revision that a job is encoding.
    compacting_revision: Option<Revision>,
    unwritten_compaction: Option<Compaction>,
    needs_write: bool,
    snapshot_size: usize,
    delta_size: usize,
    /// The revision that the outstanding batch makes durable.
    writing_revision: Option<Revision>,
    /// Set after a failed write.
    retry_at: Option<LocalTime>,
}

impl Store {
    /// A damaged disk yields no routes: what remains may be older than a revision that this relay
    /// has confirmed, and would restore a lost right.
    pub fn load(disk: &DiskState, keyring: &dyn Keyring) -> (Self, Option<Routes>) {
        let mut store = Self { has_damaged_files: disk.has_damaged_files, ..Self::default() };
        let result = store.read_entries(&disk.entries, keyring);
        if let Err(error) = &result {
            tracing::error!(%error, "ignoring stored routes; a current node will supply them");
        }
        store.has_found_damage = disk.is_damaged || result.is_err();
        (store.needs_snapshot, store.has_unwritten_rejections) =
            (store.has_found_damage, store.has_found_damage);
        (store, result.ok().flatten().filter(|_| !disk.is_damaged))
    }

    fn read_entries(
        &mut self,
        entries: &Entries,
        keyring: &dyn Keyring,
    ) -> Result<Option<Routes>, LoadError> {
        if let Some(format) = entries.get(FORMAT_KEY).filter(|format| ***format != [FORMAT_VERSION])
        {
            return Err(LoadError::UnsupportedFormat(format.to_vec()));
        }
        let Some(encoded) = entries.get(SNAPSHOT_KEY) else { return Ok(None) };
        self.snapshot_size = encoded.len();
        let base = Snapshot::decode(encoded)?;
        // With the number of deltas that it covers.
        let mut signature = SignatureTrailer::decode(&**encoded)?.signature.zip(Some(0));
        let mut deltas = Vec::<Delta>::new();
        for (_, encoded) in entries.range(DELTA_KEY_PREFIX.to_vec()..DELTA_KEY_END.to_vec()) {
            self.delta_size += encoded.len();
            let delta = Delta::decode(encoded.clone())?;
            let expected = deltas.last().map_or(base.revision, Delta::get_revision);
            if delta.get_base_revision() != expected {
                return Err(LoadError::MissingDelta(expected));
            }
            deltas.push(delta);
            if let Some(newer) = SignatureTrailer::decode(&**encoded)?.signature {
                signature = Some((newer, deltas.len()));
            }
        }
        let routes = match signature {
            Some((signature, count)) => {
                Routes::Verified(signature.verify_snapshot::<LoadError>(keyring, || {
                    Ok(HashedSnapshot::new(base.apply_deltas(&deltas[..count])?.snapshot))
                })?)
            }
            None => Routes::Unverified(base.apply_deltas(&deltas)?.snapshot),
        };
        self.rejections =
            RejectionDigests::decode(entries.get(REJECTIONS_KEY).cloned().unwrap_or_default())?;
        let removal = entries.get(REMOVAL_KEY).filter(|bytes| !bytes.is_empty()).cloned();
        self.removed_at = removal.map(WireRevision::decode).transpose()?.map(Into::into);
        deltas.retain(|delta| delta.get_revision() <= routes.revision);
        let compacted =
            entries.get(COMPACTED_DELTAS_KEY).and_then(|bytes| Update::decode(bytes.clone()).ok());
        // Release 0.2.0 replaces the snapshot, but not this entry.
        let compacted = compacted
            .filter(|update| update.deltas.last().map(Delta::get_revision) == Some(base.revision));
        self.loaded_deltas = [compacted.unwrap_or_default().deltas, deltas].concat();
        Ok(Some(routes))
    }

    pub fn append_delta(&mut self, delta: &Delta) {
        self.delta_size += delta.encoded_len();
        if !self.needs_snapshot {
            self.unwritten_deltas.push(delta.clone());
        }
        self.request_write();
    }

    /// Returns the work that encodes `head`, if that should replace the stored deltas.
    pub fn start_compaction(
        &mut self,
        now: LocalTime,
        head: &Routes,
        log: &DeltaLog,
    ) -> Option<impl FnOnce() -> Compaction + use<>> {
        let compaction_size = self.snapshot_size.saturating_sub(SMALL_SNAPSHOT_SIZE) / 2;
        if self.needs_snapshot || self.delta_size <= compaction_size.max(MIN_COMPACTION_SIZE) {
            self.compact_at = None;
            return None;
        }
        let delay = if self.delta_size > SMALL_SNAPSHOT_SIZE {
            LARGE_COMPACTION_DELAY
        } else {
            Duration::ZERO
        };
        if self.compacting_revision.is_some() || now < *self.compact_at.get_or_insert(now + delay) {
            return None;
        }
        (self.compacting_revision, self.delta_size) = (Some(head.revision), 0);
        let (head, deltas) = (head.clone(), log.collect_newest(head.revision, MIN_COMPACTION_SIZE));
        Some(move || Compaction::new(&head, deltas))
    }

    pub fn finish_compaction(&mut self, compaction: Compaction) {
        if self.compacting_revision.take_if(|revision| *revision == compaction.revision).is_some() {
            self.unwritten_compaction = Some(compaction);
            self.request_write();
        }
    }

    pub fn get_rejections(&self) -> &RejectionDigests {
        &self.rejections
    }

    pub fn add_rejections(&mut self, rejections: RejectionDigests) {
        let known_time_ms = self.rejections.administration_time_ms;
        self.rejections.administration_time_ms =
            known_time_ms.max(rejections.administration_time_ms);
        if self.rejections.merge_digests(rejections.digests)
            || rejections.administration_time_ms > known_time_ms
        {
            self.has_unwritten_rejections = true;
            self.request_write();
        }
    }

    pub fn get_removal(&self) -> Option<Revision> {
        self.removed_at
    }

    pub fn set_removal(&mut self, removed_at: Option<Revision>) {
        if std::mem::replace(&mut self.removed_at, removed_at) != removed_at {
            self.has_unwritten_removal = true;
            self.request_write();
        }
    }

    /// An empty `value` deletes the entry.
    pub fn set_entry(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.unwritten_entries.insert(key, value);
        self.request_write();
    }

    pub fn request_snapshot_write(&mut self) {
        self.unwritten_deltas.clear();
        (self.compacting_revision, self.unwritten_compaction) = (None, None);
        self.needs_snapshot = true;
        self.request_write();
    }

    /// Requests a batch even if it is empty, which updates the runtime record.
    pub fn request_write(&mut self) {
        self.needs_write = true;
    }

    pub fn has_failed(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn retry_failed_write(&mut self, now: LocalTime) {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
    }

    /// Returns the batch that brings the disk to `head`. `log` has the deltas that led to it.
    pub fn poll_write(&mut self, head: &Routes, log: &DeltaLog) -> Option<Vec<WriteOperation>> {
        if self.writing_revision.is_some()
            || self.has_failed()
            || !std::mem::take(&mut self.needs_write)
        {
            return None;
        }
        self.writing_revision = Some(head.revision);
        let mut operations = Vec::from_iter(self.unwritten_deltas.drain(..).map(|delta| {
            let mut encoded = delta.encode_to_vec();
            if delta.get_revision() == head.revision {
                encoded.extend(encode_trailer(head));
            }
            create_put(&build_delta_key(delta.get_revision().version.0), encoded)
        }));
        let mut end_key = None;
        if std::mem::take(&mut self.needs_snapshot) {
            let deltas = log.collect_newest(head.revision, MIN_COMPACTION_SIZE);
            (self.unwritten_compaction, self.delta_size) = (Some(Compaction::new(head, deltas)), 0);
            // A replaced history may have later versions.
            end_key = Some(DELTA_KEY_END.to_vec());
        }
        if let Some(Compaction { revision, snapshot, deltas }) = self.unwritten_compaction.take() {
            self.snapshot_size = snapshot.len();
            let end_key = end_key.unwrap_or_else(|| build_delta_key(revision.version.0 + 1));
            operations.extend([
                create_put(COMPACTED_DELTAS_KEY, deltas),
                create_put(FORMAT_KEY, vec![FORMAT_VERSION]),
                create_put(SNAPSHOT_KEY, snapshot),
                WriteOperation::DeleteRange(DELTA_KEY_PREFIX.to_vec()..end_key),
            ]);
        }
        if std::mem::take(&mut self.has_unwritten_rejections) {
            operations.push(create_put(REJECTIONS_KEY, self.rejections.encode_to_vec()));
        }
        if std::mem::take(&mut self.has_unwritten_removal) {
            let encoded =
                self.removed_at.map(|revision| WireRevision::from(revision).encode_to_vec());
            operations.push(create_put(REMOVAL_KEY, encoded.unwrap_or_default()));
        }
        self.writing_entries = std::mem::take(&mut self.unwritten_entries);
        operations.extend(self.writing_entries.iter().map(|(key, value)| match value.is_empty() {
            true => WriteOperation::DeleteRange(key.clone()..[key, &[0][..]].concat()),
            false => create_put(key, value.clone()),
        }));
        Some(operations)
    }

    /// Returns the revision that the batch held.
    pub fn finish_write(
        &mut self,
        now: LocalTime,
        result: Result<(), WriteError>,
    ) -> Option<Revision> {
        if let Err(error) = result {
            tracing::error!(%error, "routes continue to apply in memory; retrying in {RETRY_DELAY:?}");
            self.retry_at = Some(now + RETRY_DELAY);
            for (key, value) in std::mem::take(&mut self.writing_entries) {
                self.unwritten_entries.entry(key).or_insert(value);
            }
            (self.has_unwritten_rejections, self.has_unwritten_removal) = (true, true);
            self.request_snapshot_write();
        }
        self.writing_revision.take()
    }
}
