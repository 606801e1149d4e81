//! A run of consecutive audit records, compressed and immutable.

use std::io::{Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{ChainHash, Revision};

use super::digests::digest_bytes;
use crate::{AuditRecord, MAX_REQUEST_SIZE};

/// In bytes: the largest change, and its inverse.
const MAX_PLAIN_SIZE: u64 = 4 * MAX_REQUEST_SIZE as u64;

#[derive(Clone, PartialEq, Message)]
pub struct AuditSegment {
    /// The revision before the first record.
    #[prost(message, required, tag = 1)]
    base: WireRevision,
    #[prost(bytes = "vec", tag = 2)]
    base_hash: Vec<u8>,
    #[prost(uint64, tag = 3)]
    pub record_count: u64,
    #[prost(int64, tag = 4)]
    pub min_time_ms: i64,
    #[prost(int64, tag = 5)]
    pub max_time_ms: i64,
    /// The bytes before compression.
    #[prost(uint32, tag = 6)]
    pub plain_size: u32,
    /// Identifies the content.
    #[prost(fixed64, tag = 7)]
    pub digest: u64,
    /// A deflated [`RecordList`].
    #[prost(bytes = "vec", tag = 8)]
    data: Vec<u8>,
}

/// Omits revisions and hashes, which follow from the base. Times are relative to `min_time_ms`.
#[derive(Message)]
struct RecordList {
    #[prost(message, repeated, tag = 1)]
    records: Vec<AuditRecord>,
}

fn compute_digest(base_hash: &[u8], data: &[u8]) -> u64 {
    digest_bytes(base_hash) ^ digest_bytes(data)
}

impl AuditSegment {
    /// `records` must be consecutive, and at least one.
    pub(super) fn new(mut records: Vec<AuditRecord>) -> Self {
        let (base, base_hash) =
            (records[0].delta.get_base_revision(), records[0].delta.get_base_hash());
        let base_hash = base_hash.unwrap_or_default().0.to_vec();
        let times = records.iter().flat_map(|record| [record.time_ms, record.get_commit_time_ms()]);
        let [min_time_ms, max_time_ms] =
            [times.clone().min(), times.max()].map(Option::unwrap_or_default);
        for record in &mut records {
            record.delta.clear_base();
            (record.hash, record.time_ms) =
                (Bytes::new(), record.time_ms.wrapping_sub(min_time_ms));
        }
        let (record_count, plain) = (records.len() as u64, RecordList { records }.encode_to_vec());
        let mut encoder = DeflateEncoder::new(Vec::new(), Compression::default());
        let data = encoder.write_all(&plain).and_then(|()| encoder.finish());
        let mut data = data.expect("a Vec grows as needed");
        data.shrink_to_fit();
        let (plain_size, digest) = (plain.len() as u32, compute_digest(&base_hash, &data));
        Self {
            base: base.into(),
            base_hash,
            record_count,
            min_time_ms,
            max_time_ms,
            plain_size,
            digest,
            data,
        }
    }

    /// Format 2 stored segments with no checksum, and passed damaged ones on to peers and backups.
    pub fn is_intact(&self) -> bool {
        self.digest == compute_digest(&self.base_hash, &self.data)
    }

    pub fn get_base_revision(&self) -> Revision {
        self.base.into()
    }

    pub fn get_last_revision(&self) -> Revision {
        let base = self.get_base_revision();
        Revision::new(base.lineage.0, base.version.0.saturating_add(self.record_count))
    }

    /// Checksums cover each stored segment, so only a forged one is malformed. It has no records.
    pub fn decode_records(&self) -> Vec<Arc<AuditRecord>> {
        let mut plain = Vec::new();
        let result =
            DeflateDecoder::new(&self.data[..]).take(MAX_PLAIN_SIZE).read_to_end(&mut plain);
        let list = result.ok().and_then(|_| RecordList::decode(&plain[..]).ok());
        let mut revision = self.get_base_revision();
        let mut hash = ChainHash::from_slice(&self.base_hash).unwrap_or_default();
        let records = list.unwrap_or_default().records.into_iter().map(|mut record| {
            hash = record.delta.restore_base(revision, hash);
            revision = record.get_revision();
            record.hash = Bytes::copy_from_slice(&hash.0);
            record.time_ms = record.time_ms.wrapping_add(self.min_time_ms);
            Arc::new(record)
        });
        records.collect()
    }
}
