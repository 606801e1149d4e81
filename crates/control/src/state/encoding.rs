//! The stored form of the state, for checkpoints and backups: a header, protobuf, and its SHA-256.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use quayvox_routing::{DecodeError, NodeId, Revision, Snapshot, fold_name};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use super::keys::KeyResult;
use crate::*;

const MAGIC: &[u8] = b"QUAYVOX-STATE";
pub(crate) const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StoredDataError {
    #[error("the data is not a Quayvox backup or checkpoint")]
    UnknownHeader,
    #[error(
        "the data has format version {0}, but this build reads version {FORMAT_VERSION}; upgrade it"
    )]
    FormatVersion(u8),
    #[error("the data is truncated or corrupt: {0}")]
    Corrupt(&'static str),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    #[error(transparent)]
    Routing(#[from] DecodeError),
}

const AUDIT_TAG: u32 = 6;
const RESULTS_TAG: u32 = 9;

#[derive(Message)]
struct StateRecord {
    #[prost(bytes = "bytes", tag = 1)]
    snapshot: Bytes,
    #[prost(message, repeated, tag = 2)]
    accounts: Vec<Account>,
    #[prost(message, repeated, tag = 3)]
    tokens: Vec<Token>,
    #[prost(message, repeated, tag = 11)]
    sessions: Vec<Session>,
    #[prost(message, repeated, tag = 4)]
    enrolment_tokens: Vec<EnrolmentToken>,
    #[prost(message, repeated, tag = 5)]
    schedules: Vec<ScheduledChange>,
    #[prost(message, repeated, tag = 6)]
    audit: Vec<AuditRecord>,
    #[prost(bytes = "bytes", repeated, tag = 7)]
    audit_bases: Vec<Bytes>,
    #[prost(message, repeated, tag = 8)]
    administration_log: Vec<AdministrationRecord>,
    #[prost(message, repeated, tag = 9)]
    results: Vec<KeyRecord>,
    #[prost(uint32, repeated, tag = 10)]
    removed_nodes: Vec<u32>,
}

#[derive(Message)]
struct KeyRecord {
    #[prost(fixed64, tag = 1)]
    digest_high: u64,
    #[prost(fixed64, tag = 2)]
    digest_low: u64,
    #[prost(fixed64, tag = 3)]
    fingerprint: u64,
    #[prost(uint32, tag = 4)]
    lineage: u32,
    #[prost(uint64, tag = 5)]
    version: u64,
    #[prost(message, optional, tag = 6)]
    rejection: Option<Rejection>,
}

fn clone_records<'a, T: Clone + 'a>(records: impl IntoIterator<Item = &'a Arc<T>>) -> Vec<T> {
    records.into_iter().map(|record| T::clone(record)).collect()
}

impl State {
    /// Returns a backup.
    pub fn encode(&self) -> Vec<u8> {
        let results = self.results.iter().map(|(digest, stored)| {
            let revision = stored.result.as_ref().copied().unwrap_or_default();
            KeyRecord {
                digest_high: (digest >> 64) as u64,
                digest_low: digest as u64,
                fingerprint: stored.fingerprint,
                lineage: revision.lineage.0,
                version: revision.version.0,
                rejection: stored.result.clone().err(),
            }
        });
        let record = StateRecord {
            snapshot: self.snapshot.encode().into(),
            accounts: clone_records(self.accounts.values()),
            tokens: clone_records(self.tokens.values()),
            sessions: clone_records(self.sessions.values()),
            enrolment_tokens: clone_records(self.enrolment_tokens.values()),
            schedules: clone_records(self.schedules.values()),
            audit: Vec::new(),
            audit_bases: self.audit_bases.values().map(|base| base.encode().into()).collect(),
            administration_log: clone_records(&self.administration_log),
            results: Vec::new(),
            removed_nodes: self.removed_nodes.iter().map(|node| node.0).collect(),
        };
        let mut bytes = [MAGIC, &[FORMAT_VERSION]].concat();
        record.encode(&mut bytes).expect("a Vec grows as needed");
        // These two fields are most of the state, so they are encoded without a copy.
        for record in &self.audit {
            prost::encoding::message::encode(AUDIT_TAG, record.as_ref(), &mut bytes);
        }
        results
            .for_each(|record| prost::encoding::message::encode(RESULTS_TAG, &record, &mut bytes));
        bytes.extend_from_slice(digest(&SHA256, &bytes).as_ref());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, StoredDataError> {
        let record = StateRecord::decode(verify_container(bytes)?)?;
        let mut state = Self {
            snapshot: Snapshot::decode(&record.snapshot)?,
            accounts: record
                .accounts
                .into_iter()
                .map(|account| (fold_name(&account.name), account))
                .collect(),
            tokens: record.tokens.into_iter().map(|token| (token.hash.clone(), token)).collect(),
            sessions: record.sessions.into_iter().map(|item| (item.id.clone(), item)).collect(),
            enrolment_tokens: record
                .enrolment_tokens
                .into_iter()
                .map(|token| (token.hash.clone(), token))
                .collect(),
            schedules: record
                .schedules
                .into_iter()
                .map(|schedule| (schedule.id.clone(), schedule))
                .collect(),
            audit_size: record.audit.iter().map(Message::encoded_len).sum(),
            audit: record.audit.into_iter().map(Arc::new).collect(),
            administration_log: record.administration_log.into_iter().map(Arc::new).collect(),
            removed_nodes: record.removed_nodes.into_iter().map(NodeId).collect(),
            ..Self::default()
        };
        for base in record.audit_bases {
            let base = Snapshot::decode(&base)?;
            state.audit_bases.insert(base.revision, base);
        }
        for key in record.results {
            let digest = u128::from(key.digest_high) << 64 | u128::from(key.digest_low);
            let result = key.rejection.map_or(Ok(Revision::new(key.lineage, key.version)), Err);
            state.results.insert(digest, KeyResult { fingerprint: key.fingerprint, result });
        }
        Ok(state)
    }
}

/// Returns the protobuf between the header and the checksum.
fn verify_container(bytes: &[u8]) -> Result<&[u8], StoredDataError> {
    let content = match bytes.strip_prefix(MAGIC) {
        Some([FORMAT_VERSION, content @ ..]) => content,
        Some([version, ..]) => return Err(StoredDataError::FormatVersion(*version)),
        _ => return Err(StoredDataError::UnknownHeader),
    };
    let parts = content.split_last_chunk::<SHA256_OUTPUT_LEN>().filter(|(_, checksum)| {
        digest(&SHA256, &bytes[..bytes.len() - SHA256_OUTPUT_LEN]).as_ref() == *checksum
    });
    Ok(parts.ok_or(StoredDataError::Corrupt("its checksum does not match"))?.0)
}
