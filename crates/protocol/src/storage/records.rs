//! The stored form of a node's entries. A record is a checksum of its key and value, and then the
//! value. A manifest record holds the XOR of all other checksums, so a missing record shows too.

use std::convert::Infallible;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use ring::digest::{Context, SHA256};

use super::{ClusterId, Entries, WriteCounter, WriteOperation};

/// No state machine may use it.
pub const MANIFEST_KEY: &[u8] = b"\xffmanifest";
const CHECKSUM_SIZE: usize = size_of::<u128>();

/// Rewritten with each batch.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Manifest {
    #[prost(fixed64, required, tag = 1)]
    cluster: u64,
    #[prost(fixed64, required, tag = 2)]
    pub write_epoch: u64,
    #[prost(fixed64, required, tag = 3)]
    pub write_count: u64,
    /// Records were lost, and the node has not been current since.
    #[prost(bool, required, tag = 4)]
    pub is_damaged: bool,
    /// The XOR of the other records' [`get_checksum_prefix`].
    #[prost(fixed64, required, tag = 5)]
    combined_checksum: u64,
}

impl Manifest {
    pub fn new(cluster: ClusterId) -> Self {
        Self { cluster: cluster.0, ..Self::default() }
    }

    pub fn get_cluster(&self) -> ClusterId {
        ClusterId(self.cluster)
    }

    pub fn get_counter(&self) -> WriteCounter {
        WriteCounter { epoch: self.write_epoch, count: self.write_count }
    }

    /// The length is constant. The checksum covers no cluster id, so that any node can read it.
    pub fn to_record(self) -> Vec<u8> {
        encode_record(ClusterId::default(), MANIFEST_KEY, &self.encode_to_vec())
    }

    /// Returns `None` if `record` is damaged.
    pub fn from_record(record: &Bytes) -> Option<Self> {
        Self::decode(decode_record(ClusterId::default(), MANIFEST_KEY, record)?).ok()
    }
}

fn compute_checksum(cluster: ClusterId, key: &[u8], value: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let mut context = Context::new(&SHA256);
    for part in [&cluster.0.to_be_bytes(), &(key.len() as u64).to_be_bytes(), key, value] {
        context.update(part);
    }
    *context.finish().as_ref().first_chunk().expect("SHA-256 yields 32 bytes")
}

fn encode_record(cluster: ClusterId, key: &[u8], value: &[u8]) -> Vec<u8> {
    [&compute_checksum(cluster, key, value), value].concat()
}

fn decode_record(cluster: ClusterId, key: &[u8], record: &Bytes) -> Option<Bytes> {
    let (checksum, value) = record.split_first_chunk()?;
    (*checksum == compute_checksum(cluster, key, value)).then(|| record.slice(CHECKSUM_SIZE..))
}

/// Needs only the start of `record`.
pub fn get_checksum_prefix(record: &[u8]) -> u64 {
    record.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

/// One transaction on an ordered map of records. Each method that replaces or deletes records
/// returns the XOR of their [`get_checksum_prefix`].
pub trait RecordTable {
    type Error;

    fn get_manifest_record(&self) -> Result<Option<Bytes>, Self::Error>;
    fn put_record(&mut self, key: &[u8], record: Vec<u8>) -> Result<u64, Self::Error>;
    fn delete_records(&mut self, range: &Range<Vec<u8>>) -> Result<u64, Self::Error>;
}

impl RecordTable for Entries {
    type Error = Infallible;

    fn get_manifest_record(&self) -> Result<Option<Bytes>, Infallible> {
        Ok(self.get(MANIFEST_KEY).cloned())
    }

    fn put_record(&mut self, key: &[u8], record: Vec<u8>) -> Result<u64, Infallible> {
        Ok(self.insert(key.to_vec(), record.into()).map_or(0, |old| get_checksum_prefix(&old)))
    }

    fn delete_records(&mut self, range: &Range<Vec<u8>>) -> Result<u64, Infallible> {
        let deleted = self.extract_if(range.clone(), |_, _| true);
        Ok(deleted.fold(0, |combined, (_, record)| combined ^ get_checksum_prefix(&record)))
    }
}

/// Applies `operations` to `table`, and stores `manifest` with the resulting combined checksum.
pub fn write_records<'a, Table: RecordTable>(
    table: &mut Table,
    mut manifest: Manifest,
    operations: impl IntoIterator<Item = &'a WriteOperation>,
) -> Result<(), Table::Error> {
    let previous = table.get_manifest_record()?.as_ref().and_then(Manifest::from_record);
    manifest.combined_checksum = previous.map_or(0, |previous| previous.combined_checksum);
    for operation in operations {
        manifest.combined_checksum ^= match operation {
            WriteOperation::Put { key, value } => {
                let record = encode_record(manifest.get_cluster(), key, value);
                get_checksum_prefix(&record) ^ table.put_record(key, record)?
            }
            WriteOperation::DeleteRange(range) if range.is_empty() => 0,
            WriteOperation::DeleteRange(range) => table.delete_records(range)?,
        };
    }
    table.put_record(MANIFEST_KEY, manifest.to_record()).map(drop)
}

#[derive(Debug, Default)]
pub struct VerifiedRecords {
    /// The values of the intact records.
    pub entries: Entries,
    /// `None` if it is missing or damaged.
    pub manifest: Option<Manifest>,
    /// Whether a record is altered, missing or surplus.
    pub has_damage: bool,
}

/// A record that another cluster wrote counts as damaged.
pub fn verify_records(cluster: ClusterId, mut records: Entries) -> VerifiedRecords {
    if records.is_empty() {
        return VerifiedRecords::default();
    }
    let manifest = records.remove(MANIFEST_KEY).as_ref().and_then(Manifest::from_record);
    let (record_count, mut combined_checksum) = (records.len(), 0);
    let entries = Entries::from_iter(records.into_iter().filter_map(|(key, record)| {
        combined_checksum ^= get_checksum_prefix(&record);
        decode_record(cluster, &key, &record).map(|value| (key, value))
    }));
    let has_damage = entries.len() < record_count
        || manifest.is_none_or(|manifest| manifest.combined_checksum != combined_checksum);
    VerifiedRecords { entries, manifest, has_damage }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    fn build_put(key: &str, value: &'static str) -> WriteOperation {
        WriteOperation::Put { key: key.into(), value: value.into() }
    }

    fn build_records() -> Entries {
        let mut records = Entries::new();
        let first = ["a", "b", "c", "d"].map(|key| build_put(key, "old"));
        let second = [build_put("a", "new"), WriteOperation::DeleteRange("b".into().."d".into())];
        for operations in [&first[..], &second] {
            let Ok(()) = write_records(&mut records, Manifest::new(CLUSTER), operations);
        }
        records
    }

    #[track_caller]
    fn assert_damage_is_detected(records: Entries) {
        let expected = verify_records(CLUSTER, build_records()).entries;
        let verified = verify_records(CLUSTER, records);
        assert!(verified.has_damage && verified.entries.len() + 1 >= expected.len());
        assert!(verified.entries.iter().all(|(key, value)| expected.get(key) == Some(value)));
    }

    #[test]
    fn returns_the_values_of_intact_records() {
        let verified = verify_records(CLUSTER, build_records());
        assert!(!verified.has_damage);
        assert_eq!(
            verified.entries,
            [("a".into(), "new".into()), ("d".into(), "old".into())].into()
        );
    }

    #[test]
    fn detects_each_bit_flip_truncation_and_deletion() {
        for (key, record) in build_records() {
            let mut others = build_records();
            others.remove(&key);
            let check_replacement = |key: &[u8], record: &[u8]| {
                let mut records = others.clone();
                records.insert(key.to_vec(), record.to_vec().into());
                assert_damage_is_detected(records);
            };
            for bit_index in 0..8 * (key.len() + record.len()) {
                let mut bytes = [&key[..], &record].concat();
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
                check_replacement(&bytes[..key.len()], &bytes[key.len()..]);
            }
            (0..record.len()).for_each(|length| check_replacement(&key, &record[..length]));
            assert_damage_is_detected(others);
        }
    }

    #[test]
    fn detects_an_earlier_or_deleted_record() {
        for key in ["a", "b"] {
            let mut records = build_records();
            records.insert(key.into(), encode_record(CLUSTER, key.as_bytes(), b"old").into());
            assert!(verify_records(CLUSTER, records).has_damage);
        }
    }

    #[test]
    fn returns_no_value_of_another_cluster() {
        let verified = verify_records(ClusterId(8), build_records());
        assert!(verified.entries.is_empty());
        assert_eq!(verified.manifest.unwrap().get_cluster(), CLUSTER);
    }
}
