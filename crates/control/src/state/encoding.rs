//! The stored form of the state, for checkpoints and backups: a header, protobuf, and its SHA-256.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, Vector};
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{DecodeError, HeadsetId, NodeId, Revision, Snapshot, UserId, fold_name};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use super::administration_log::DroppedRecords;
use super::badges::StoredBadges;
use super::cancellations::CancellationsRecord;
use super::displaced_headsets::DisplacedHeadsets;
use super::keys::{KeyColumns, KeyResult};
use super::lineage_restores::LineageRestore;
use crate::*;

const MAGIC: &[u8] = b"QUAYVOX-STATE";
pub(crate) const FORMAT_VERSION: u8 = 3;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StoredDataError {
    #[error("the data is not a Quayvox backup or checkpoint")]
    UnknownHeader,
    #[error(
        "the data has format version {0}, but this build reads versions 1 to {FORMAT_VERSION}; upgrade it"
    )]
    FormatVersion(u8),
    #[error("the data is truncated or corrupt: {0}")]
    Corrupt(&'static str),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    #[error(transparent)]
    Routing(#[from] DecodeError),
}

/// Segments are most of the state, so they are encoded without a copy.
const AUDIT_SEGMENTS_TAG: u32 = 20;

#[derive(Message)]
struct StateRecord {
    #[prost(bytes = "bytes", tag = 1)]
    snapshot: Bytes,
    #[prost(message, repeated, tag = 2)]
    accounts: Vec<Account>,
    #[prost(message, repeated, tag = 3)]
    tokens: Vec<Token>,
    #[prost(message, repeated, tag = 11)]
    sessions: Vec<SignInSession>,
    #[prost(message, repeated, tag = 4)]
    enrolment_tokens: Vec<EnrolmentToken>,
    #[prost(message, repeated, tag = 5)]
    schedules: Vec<ScheduledChange>,
    #[prost(message, repeated, tag = 6)]
    audit_tail: Vec<AuditRecord>,
    #[prost(bytes = "bytes", repeated, tag = 7)]
    audit_bases: Vec<Bytes>,
    #[prost(message, repeated, tag = 8)]
    administration_log: Vec<AdministrationRecord>,
    /// Only in format version 1.
    #[prost(message, repeated, tag = 9)]
    results: Vec<KeyRecord>,
    #[prost(uint32, repeated, tag = 10)]
    removed_nodes: Vec<u32>,
    #[prost(message, repeated, tag = 40)]
    alerts: Vec<AlertRecord>,
    #[prost(message, repeated, tag = 20)]
    audit_segments: Vec<AuditSegment>,
    #[prost(message, required, tag = 21)]
    keys: KeyColumns,
    #[prost(message, repeated, tag = 50)]
    headsets: Vec<HeadsetRecord>,
    #[prost(uint64, tag = 51)]
    enrolment_revocation_count: u64,
    #[prost(btree_map = "string, message", tag = 52)]
    session_cutoffs: BTreeMap<String, WireRevision>,
    #[prost(message, repeated, tag = 70)]
    certificates: Vec<CertificateRecord>,
    #[prost(message, optional, tag = 80)]
    badges: Option<StoredBadges>,
    #[prost(message, repeated, tag = 81)]
    voices: Vec<VoiceRecord>,
    #[prost(btree_map = "string, int64", tag = 90)]
    displaced_schedules: BTreeMap<String, i64>,
    #[prost(uint32, tag = 91)]
    rules_version: u32,
    #[prost(uint32, repeated, tag = 92)]
    upgraded_nodes: Vec<u32>,
    #[prost(message, optional, tag = 93)]
    dropped_administration_records: Option<DroppedRecords>,
    #[prost(uint32, repeated, tag = 94)]
    unenrolled_nodes: Vec<u32>,
    #[prost(bytes = "bytes", repeated, tag = 99)]
    displaced_headsets: Vec<Bytes>,
    #[prost(btree_map = "int64, bytes", tag = 110)]
    displaced_logs: BTreeMap<i64, Bytes>,
    #[prost(message, optional, tag = 120)]
    cancellations: Option<CancellationsRecord>,
    /// In the order of `displaced_headsets`.
    #[prost(message, repeated, tag = 121)]
    displaced_badges: Vec<StoredBadges>,
    /// In the same order.
    #[prost(bool, repeated, tag = 122)]
    repair_flags: Vec<bool>,
    #[prost(message, repeated, tag = 400)]
    lineage_restores: Vec<LineageRestore>,
    #[prost(message, repeated, tag = 170)]
    provisioned_users: Vec<ProvisionedUser>,
    #[prost(message, repeated, tag = 130)]
    places: Vec<Place>,
    #[prost(message, repeated, tag = 240)]
    webhooks: Vec<Webhook>,
    #[prost(message, repeated, tag = 220)]
    evacuations: Vec<EvacuationUpdate>,
    #[prost(message, repeated, tag = 221)]
    site_assets: Vec<SiteAssetRecord>,
    #[prost(message, optional, tag = 420)]
    relay_copy: Option<super::relay_copy::StoredRelayCopy>,
}

/// One more protobuf field of a backup's `StateRecord`, from format 3 on.
#[derive(Message)]
struct BackupTrailer {
    #[prost(string, optional, tag = 101)]
    ca_certificate: Option<String>,
}

#[derive(Message)]
struct KeyRecord {
    #[prost(fixed64, tag = 1)]
    digest: u64,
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

fn index_records<K: Ord + Clone, T>(records: Vec<T>, get_key: fn(&T) -> K) -> OrdMap<K, Arc<T>> {
    records.into_iter().map(|record| (get_key(&record), Arc::new(record))).collect()
}

impl State {
    /// Like `encode`, and includes `ca_certificate`, which names the cluster.
    pub fn encode_backup(&self, ca_certificate: String) -> Vec<u8> {
        let mut bytes = Self { displaced_logs: OrdMap::new(), ..self.clone() }.encode();
        bytes.truncate(bytes.len() - SHA256_OUTPUT_LEN);
        bytes.extend(BackupTrailer { ca_certificate: Some(ca_certificate) }.encode_to_vec());
        append_checksum(bytes)
    }

    /// Returns `None` for a backup of format 1 or 2.
    pub fn read_backup_ca_certificate(backup: &[u8]) -> Result<Option<String>, StoredDataError> {
        Ok(BackupTrailer::decode(verify_container(backup)?)?.ca_certificate)
    }

    pub fn encode(&self) -> Vec<u8> {
        self.encode_with_segments(self.audit.get_segments())
    }

    pub(crate) fn encode_with_segments(&self, segments: &Vector<Arc<AuditSegment>>) -> Vec<u8> {
        let record = StateRecord {
            snapshot: self.snapshot.encode().into(),
            accounts: clone_records(self.principals.accounts.values()),
            tokens: clone_records(self.principals.tokens.values()),
            sessions: clone_records(self.sessions.records.values()),
            session_cutoffs: self
                .sessions
                .cutoffs
                .iter()
                .map(|(name, revision)| (name.clone(), (*revision).into()))
                .collect(),
            enrolment_tokens: clone_records(self.enrolments.tokens.values()),
            headsets: clone_records(self.enrolments.headsets.values()),
            enrolment_revocation_count: self.enrolments.revocation_count,
            certificates: clone_records(self.certificates.records.values()),
            badges: self.badges.to_stored(),
            provisioned_users: clone_records(self.provisioned_users.records.values()),
            places: self.places.iter_places().cloned().collect(),
            webhooks: clone_records(self.webhooks.iter_webhooks()),
            evacuations: self.evacuations.iter_updates().collect(),
            site_assets: self.site_assets.iter_records().cloned().collect(),
            voices: self.voices.iter_records().cloned().collect(),
            schedules: clone_records(self.schedules.records.values()),
            displaced_schedules: self.displaced_schedules.clone().into_iter().collect(),
            displaced_headsets: self
                .displaced_headsets
                .iter()
                .map(|displaced| displaced.routes.encode().into())
                .collect(),
            displaced_badges: (self.displaced_headsets.iter())
                .map(|displaced| displaced.badges.to_stored().unwrap_or_default())
                .collect(),
            repair_flags: self
                .displaced_headsets
                .iter()
                .map(|displaced| displaced.has_later_restore)
                .collect(),
            displaced_logs: self.displaced_logs.clone().into_iter().collect(),
            cancellations: Some(CancellationsRecord::from(&self.cancellations))
                .filter(|cancellations| *cancellations != CancellationsRecord::default()),
            lineage_restores: self.lineage_restores.values().cloned().collect(),
            rules_version: self.rules_version,
            relay_copy: self.relay_copy.to_stored(),
            audit_tail: clone_records(&self.audit.tail),
            audit_segments: Vec::new(),
            keys: (&self.results).into(),
            audit_bases: self.audit.iter_bases().map(|base| base.encode().into()).collect(),
            administration_log: clone_records(self.administration_log.iter()),
            dropped_administration_records: Some(self.administration_log.dropped.clone())
                .filter(|dropped| *dropped != DroppedRecords::default()),
            unenrolled_nodes: self.unenrolled_nodes.iter().map(|node| node.0).collect(),
            results: Vec::new(),
            alerts: self.alerts.iter_records().cloned().collect(),
            upgraded_nodes: self.upgraded_nodes.iter().map(|node| node.0).collect(),
            removed_nodes: self.removed_nodes.iter().map(|node| node.0).collect(),
        };
        let mut bytes = [MAGIC, &[FORMAT_VERSION]].concat();
        record.encode(&mut bytes).expect("a Vec grows as needed");
        for segment in segments {
            prost::encoding::message::encode(AUDIT_SEGMENTS_TAG, segment.as_ref(), &mut bytes);
        }
        append_checksum(bytes)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, StoredDataError> {
        Self::decode_with_segments(bytes, Vec::new())
    }

    pub(crate) fn decode_with_segments(
        bytes: &[u8],
        mut segments: Vec<AuditSegment>,
    ) -> Result<Self, StoredDataError> {
        let record = StateRecord::decode(verify_container(bytes)?)?;
        let (intact, damaged): (Vec<_>, _) =
            record.audit_segments.into_iter().partition(AuditSegment::is_intact);
        segments.extend(intact);
        let mut displaced_badges = record.displaced_badges.into_iter();
        let mut repair_flags = record.repair_flags.into_iter();
        let displaced = record.displaced_headsets.iter().map(|bytes| {
            let badges = displaced_badges.next().unwrap_or_default().into();
            let has_later_restore = repair_flags.next().unwrap_or(true);
            Snapshot::decode(bytes)
                .map(|routes| Arc::new(DisplacedHeadsets { routes, badges, has_later_restore }))
        });
        let mut state = Self {
            snapshot: Snapshot::decode(&record.snapshot)?,
            principals: Principals {
                accounts: index_records(record.accounts, |account| fold_name(&account.name)),
                tokens: index_records(record.tokens, |token| token.hash.clone()),
            },
            sessions: SignInSessions {
                records: index_records(record.sessions, |session| session.id.clone()),
                cutoffs: record.session_cutoffs.into_iter().collect(),
            },
            enrolments: Enrolments {
                tokens: index_records(record.enrolment_tokens, |token| token.hash.clone()),
                headsets: index_records(record.headsets, |record| {
                    (UserId(record.user), HeadsetId(record.headset))
                }),
                revocation_count: record.enrolment_revocation_count,
            },
            certificates: Certificates {
                records: index_records(record.certificates, |record| record.device),
            },
            badges: record.badges.unwrap_or_default().into(),
            places: record.places.into_iter().collect(),
            webhooks: record.webhooks.into_iter().collect(),
            provisioned_users: record.provisioned_users.into_iter().collect(),
            evacuations: record.evacuations.into_iter().collect(),
            site_assets: record.site_assets.into_iter().collect(),
            voices: record.voices.into_iter().collect(),
            schedules: Schedules {
                records: index_records(record.schedules, |schedule| schedule.id.clone()),
            },
            displaced_schedules: record.displaced_schedules.into_iter().collect(),
            displaced_headsets: displaced.collect::<Result<_, _>>()?,
            displaced_logs: record.displaced_logs.into_iter().collect(),
            cancellations: record.cancellations.unwrap_or_default().into(),
            lineage_restores: OrdMap::new(),
            rules_version: record.rules_version,
            relay_copy: record.relay_copy.unwrap_or_default().into(),
            audit: AuditLog::new(segments, record.audit_tail),
            results: record.keys.into(),
            usage: Default::default(),
            administration_log: AdministrationLog::new(
                record.administration_log,
                record.dropped_administration_records.unwrap_or_default(),
            ),
            unenrolled_nodes: record.unenrolled_nodes.into_iter().map(NodeId).collect(),
            alerts: record.alerts.iter().collect(),
            upgraded_nodes: record.upgraded_nodes.into_iter().map(NodeId).collect(),
            removed_nodes: record.removed_nodes.into_iter().map(NodeId).collect(),
        };
        state.load_lineage_restores(record.lineage_restores);
        for base in record.audit_bases {
            let base = Snapshot::decode(&base)?;
            state.audit.bases.insert(base.revision, base.into());
        }
        for segment in damaged {
            let (base, last) = (segment.get_base_revision(), segment.get_last_revision());
            state.record_audit_loss(&format!("after {base}, up to {last}"));
        }
        for key in record.results {
            let result = key.rejection.map_or(Ok(Revision::new(key.lineage, key.version)), Err);
            state
                .results
                .insert(key.digest, KeyResult { fingerprint: key.fingerprint as u32, result });
        }
        Ok(state)
    }
}

fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend_from_slice(digest(&SHA256, &bytes).as_ref());
    bytes
}

/// Returns the protobuf between the header and the checksum.
fn verify_container(bytes: &[u8]) -> Result<&[u8], StoredDataError> {
    let content = match bytes.strip_prefix(MAGIC) {
        Some([1..=FORMAT_VERSION, content @ ..]) => content,
        Some([version, ..]) => return Err(StoredDataError::FormatVersion(*version)),
        _ => return Err(StoredDataError::UnknownHeader),
    };
    let parts = content.split_last_chunk::<SHA256_OUTPUT_LEN>().filter(|(_, checksum)| {
        digest(&SHA256, &bytes[..bytes.len() - SHA256_OUTPUT_LEN]).as_ref() == *checksum
    });
    Ok(parts.ok_or(StoredDataError::Corrupt("its checksum does not match"))?.0)
}
