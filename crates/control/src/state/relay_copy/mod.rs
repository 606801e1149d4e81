//! Relays hold an encrypted copy of the tables that only control nodes use, so that a rollback of every
//! control disk loses no record, and revives none. See `journal/relay-copy.md`.
//!
//! The copy is a part of the signed snapshot. After each request, the records that differ are encrypted
//! into its version. Versions apply in order, so one that carried megabytes would delay the next mute:
//! a large edit goes into a backlog instead, which the leader sends in small versions.

mod cipher;
mod tables;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use bytes::Bytes;
use imbl::OrdSet;
use prost::Message;
use quayvox_protocol::signing::{CopyKey, Keyring};
use quayvox_routing::{Delta, EncryptedCopy, RecoveryUpdate, Snapshot};

use self::cipher::{ACCESS_BIT, CopyCipher, get_part_id};
use self::tables::{Edit, Tables, collect_edits};
use super::digests::digest_request;
use super::replay::credential_list::build_listing_update;
use crate::*;

/// In bytes: what one version carries of one request's edits, of waiting ones, or of the backlog.
const MAX_BATCH_SIZE: usize = 32 << 10;
/// In bytes. Past it, the copy takes only the records that grant or end access.
const MAX_COPY_SIZE: usize = 32 << 20;
/// In bytes, so that no single record fills the copy.
const MAX_RECORD_SIZE: usize = MAX_COPY_SIZE / 4;
const HEADER_ID: u64 = 0;
/// The actor of the versions that only carry earlier edits.
pub const COPY_ACTOR: &str = "relay copy";

/// The only entry in plain text.
#[derive(Message)]
struct Header {
    #[prost(fixed64, tag = 1)]
    key_id: u64,
    /// Some records that grant no access are missing or old.
    #[prost(bool, tag = 2)]
    is_incomplete: bool,
}

fn decode_header(copy: &EncryptedCopy) -> Option<Header> {
    Header::decode(copy.get_value(HEADER_ID)?.clone()).ok()
}

impl CopyCipher {
    fn matches_copy(&self, copy: &EncryptedCopy) -> bool {
        decode_header(copy).is_some_and(|header| header.key_id == self.compute_key_id())
    }
}

/// Returns what relays store with the version of `request`, besides the copy's entries.
pub(super) fn build_recovery_update(
    state: &State,
    request: &Request,
    is_revocation: bool,
) -> RecoveryUpdate {
    if state.relay_copy.key.is_none() {
        return build_listing_update(state, request, is_revocation);
    }
    let has_list = !state.snapshot.recovery.credential_list.is_empty();
    let (request_digest, credential_list) = (digest_request(request), has_list.then(Bytes::new));
    RecoveryUpdate { request_digest, credential_list, ..RecoveryUpdate::default() }
}

/// What the snapshot's copy does not have yet.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RelayCopy {
    /// `None` until every node implements the copy. Relays then hold `replay::credential_list`.
    pub key: Option<CopyKey>,
    /// For the next version. An empty value removes its entry.
    waiting: EncryptedCopy,
    /// For [`Command::CopyBacklog`].
    backlog: EncryptedCopy,
    /// The ids of the records that exceed a size limit.
    omitted: OrdSet<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct StoredRelayCopy {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    waiting: Bytes,
    #[prost(bytes = "bytes", tag = 3)]
    backlog: Bytes,
    #[prost(fixed64, repeated, tag = 4)]
    omitted: Vec<u64>,
}

impl From<StoredRelayCopy> for RelayCopy {
    fn from(stored: StoredRelayCopy) -> Self {
        Self {
            key: CopyKey::from_slice(&stored.key),
            waiting: EncryptedCopy::decode(&stored.waiting),
            backlog: EncryptedCopy::decode(&stored.backlog),
            omitted: stored.omitted.into(),
        }
    }
}

impl RelayCopy {
    pub(super) fn to_stored(&self) -> Option<StoredRelayCopy> {
        Some(StoredRelayCopy {
            key: Bytes::copy_from_slice(&self.key.as_ref()?.0),
            waiting: self.waiting.encode(),
            backlog: self.backlog.encode(),
            omitted: self.omitted.iter().copied().collect(),
        })
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Queues what makes `copy` reflect `edits`, and returns the ids of those records' entries.
    fn queue_edits(
        &mut self,
        cipher: &CopyCipher,
        edits: Vec<Edit>,
        copy: &EncryptedCopy,
    ) -> Vec<u64> {
        let (mut ids, mut deferrable_ids, mut deferrable_size) = (Vec::new(), Vec::new(), 0);
        for Edit { name, urgency, record } in edits {
            let id = cipher.compute_record_id(&name, urgency.is_access());
            self.omitted.remove(&id);
            let mut old_size = 0;
            for part_id in (0..).map(|index| get_part_id(id, index)) {
                let queued =
                    [self.waiting.remove_entry(part_id), self.backlog.remove_entry(part_id)];
                match copy.get_value(part_id) {
                    Some(value) => old_size += value.len(),
                    None if queued == [None, None] => break,
                    None => continue,
                }
                self.waiting.insert_entry(part_id, Bytes::new());
            }
            let Some(record) = record else { continue };
            let total_size = [copy, &self.waiting, &self.backlog].map(EncryptedCopy::get_size);
            let is_full =
                total_size.iter().sum::<usize>() + record.len() > MAX_COPY_SIZE + old_size;
            if !urgency.is_access() && (is_full || record.len() > MAX_RECORD_SIZE) {
                self.omitted.insert(id);
                continue;
            }
            for (index, value) in (0..).zip(cipher.encrypt_record(id, record)) {
                let part_id = get_part_id(id, index);
                ids.push(part_id);
                self.waiting.remove_entry(part_id);
                if copy.get_value(part_id) != Some(&value) {
                    if !urgency.is_access() {
                        deferrable_ids.push(part_id);
                        deferrable_size += value.len();
                    }
                    self.waiting.insert_entry(part_id, value);
                }
            }
        }
        for id in deferrable_ids.into_iter().filter(|_| deferrable_size > MAX_BATCH_SIZE) {
            self.backlog.insert_entry(id, self.waiting.remove_entry(id).unwrap_or_default());
        }
        ids
    }

    fn release_backlog_batch(&mut self) {
        for (id, value) in self.backlog.clone().iter_entries(..) {
            if self.waiting.get_size() >= MAX_BATCH_SIZE - value.len() {
                break;
            }
            self.waiting.insert_entry(id, value.clone());
            self.backlog.remove_entry(id);
        }
    }

    fn write_waiting_entries(&mut self, cipher: &CopyCipher, copy: &mut EncryptedCopy) {
        for (id, value) in std::mem::take(&mut self.waiting).iter_entries(..) {
            match value.is_empty() {
                true => _ = copy.remove_entry(id),
                false => copy.insert_entry(id, value.clone()),
            }
        }
        let is_incomplete = self.has_backlog() || !self.omitted.is_empty();
        let header = Header { key_id: cipher.compute_key_id(), is_incomplete }.encode_to_vec();
        if copy.get_value(HEADER_ID).is_none_or(|current| *current != header) {
            copy.insert_entry(HEADER_ID, header.into());
        }
    }
}

impl State {
    /// The next version starts to encrypt the copy with `key`.
    pub(crate) fn set_copy_key(&mut self, key: CopyKey) {
        if self.relay_copy.key.as_ref() != Some(&key) {
            self.relay_copy.key = Some(key);
            self.compare_whole_copy();
        }
    }

    /// Returns the key that decrypts the copy of `snapshot`, if that has one.
    pub(crate) fn find_copy_key(
        &self,
        snapshot: &Snapshot,
        keyring: &dyn Keyring,
    ) -> Option<CopyKey> {
        let is_match = |key: &CopyKey| CopyCipher::new(key).matches_copy(&snapshot.recovery.copy);
        let own_key = self.relay_copy.key.clone().filter(is_match);
        own_key.or_else(|| keyring.collect_copy_keys().into_iter().find(is_match))
    }

    /// Queues each difference between the tables and the snapshot's copy.
    pub(super) fn compare_whole_copy(&mut self) {
        let Some(key) = self.relay_copy.key.take() else { return };
        let (cipher, edits) = (CopyCipher::new(&key), collect_edits([&Self::default(), self]));
        self.relay_copy = RelayCopy { key: Some(key), ..RelayCopy::default() };
        // Entries under another key would count against the size limit.
        let (copy, empty) = (&self.snapshot.recovery.copy, EncryptedCopy::default());
        let base = if cipher.matches_copy(copy) { copy } else { &empty };
        let ids = BTreeSet::from_iter(self.relay_copy.queue_edits(&cipher, edits, base));
        for (id, _) in copy.iter_entries(HEADER_ID + 1..).filter(|(id, _)| !ids.contains(id)) {
            self.relay_copy.waiting.insert_entry(id, Bytes::new());
        }
    }

    /// Follows each edit of the state, which was `before` it. Adds a version if the edit needs one and
    /// has none.
    pub(super) fn update_relay_copy(&mut self, before: &Self, request: &Request) {
        let Some(cipher) = before.relay_copy.key.as_ref().map(CopyCipher::new) else { return };
        let edits = collect_edits([before, self]);
        let is_backlog_batch = matches!(request.command, Some(Command::CopyBacklog(())));
        let takes_version = edits.iter().any(|edit| edit.urgency.takes_version());
        // A restore may have replaced both.
        let (mut queues, mut copy) =
            (before.relay_copy.clone(), before.snapshot.recovery.copy.clone());
        queues.queue_edits(&cipher, edits, &copy);
        if is_backlog_batch {
            queues.release_backlog_batch();
        }
        if self.snapshot.revision == before.snapshot.revision
            && (takes_version || is_backlog_batch || queues.waiting.get_size() > MAX_BATCH_SIZE)
        {
            let recovery = build_recovery_update(self, request, false);
            let actor = if takes_version { &request.actor } else { COPY_ACTOR }.into();
            let (key, time_ms) = (request.key.clone(), request.time_ms);
            let origin = Request { actor, key, time_ms, ..Request::default() };
            self.install_change(&origin, self.snapshot.apply_empty_change(recovery));
        }
        if self.snapshot.revision != before.snapshot.revision {
            queues.write_waiting_entries(&cipher, &mut copy);
        }
        (self.relay_copy, self.snapshot.recovery.copy) = (queues, copy);
    }

    /// Returns the delta that relays need after `base`, or `None` if they need the whole snapshot. The
    /// audit log has it without the copy's entries.
    pub(crate) fn build_relay_delta(&self, base: &Snapshot) -> Option<Delta> {
        let delta = &self.audit.last()?.delta;
        let step = (base.revision, self.snapshot.revision);
        ((delta.get_base_revision(), delta.get_revision()) == step).then(|| {
            delta.with_copy_update(self.snapshot.recovery.copy.encode_update(&base.recovery.copy))
        })
    }

    pub(super) fn has_complete_copy(&self) -> bool {
        decode_header(&self.snapshot.recovery.copy).is_some_and(|header| !header.is_incomplete)
    }

    /// Makes this copy of the state authenticate as of the newer `snapshot`. `key` is from
    /// [`Self::find_copy_key`]; without it, no credential is valid.
    pub(crate) fn preview_credentials(&mut self, snapshot: Snapshot, key: Option<CopyKey>) {
        if snapshot.recovery.copy.is_empty() {
            return self.preview_revocations(snapshot);
        }
        let mut tables = Tables::default();
        if let Some(cipher) = key.as_ref().map(CopyCipher::new) {
            let records = cipher.decrypt_records(snapshot.recovery.copy.iter_entries(ACCESS_BIT..));
            records.into_values().for_each(|record| tables.insert_record(record));
        }
        tables.install_credentials(self);
        self.snapshot = snapshot;
    }

    /// Replaces the tables with those in the copy of the adopted snapshot. Where that is incomplete,
    /// the records of this state stay, unless they grant access.
    pub(super) fn adopt_relay_copy(&mut self) {
        let (copy, mut tables) = (self.snapshot.recovery.copy.clone(), Tables::default());
        let key = self.relay_copy.key.clone().unwrap_or_default();
        let (cipher, header) = (CopyCipher::new(&key), decode_header(&copy).unwrap_or_default());
        let records = cipher.decrypt_records(copy.iter_entries(HEADER_ID + 1..));
        let mut losses = Vec::new();
        if !cipher.matches_copy(&copy) {
            losses.push("every account, token and schedule, for which no control node has the key");
        } else if header.is_incomplete {
            losses.push(
                "any part of a large import, upload or schedule that had not reached the relays",
            );
        }
        if !losses.is_empty() {
            for Edit { name, urgency, record } in collect_edits([&Self::default(), self]) {
                if let Some(record) = record.filter(|_| !urgency.is_access())
                    && !records.contains_key(&cipher.compute_record_id(&name, false))
                {
                    tables.insert_record(record);
                }
            }
        }
        records.into_values().for_each(|record| tables.insert_record(record));
        let log = std::mem::take(&mut tables.log);
        if log.keys().next().is_some_and(|first| *first > self.administration_log.get_indexes().end)
        {
            losses.push("the administration records before the newest 4,096");
        }
        self.administration_log.append_missing_records(log.into_values());
        tables.install_tables(self);
        self.rules_version = self.rules_version.max(Rule::RelayCopy.get_first_version());
        if !losses.is_empty() {
            let summary = summarize_loss(&losses.join("; "));
            self.administration_log.append_record(&self.build_recovery_request(), summary);
        }
    }
}
