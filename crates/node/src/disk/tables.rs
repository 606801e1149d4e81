//! Stores records in values of at most one page. The database gives a larger value a power of two
//! of contiguous pages, so rewriting a growing one would leave the file ever more fragmented.

use std::ops::Range;

use bytes::Bytes;
use quayvox_protocol::storage::{Entries, MANIFEST_KEY, RecordTable, get_checksum_prefix};
use redb::{
    Database, ReadTransaction, ReadableDatabase, ReadableTable, Table, TableDefinition, TableError,
    WriteTransaction,
};

use super::FORMAT_VERSION;

/// In bytes. It leaves room for a key in a page of 4 KiB.
const CHUNK_SIZE: usize = 4000;
/// The first chunk of each record. In format version 1, the whole value.
const ENTRIES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");
/// The further chunks, by key and index.
const CHUNKS: TableDefinition<(&[u8], u32), &[u8]> = TableDefinition::new("chunks");
/// `format_version`. Formats 1 and 2 also keep the write counter here.
pub(super) const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");

pub(super) struct Tables<'a> {
    entries: Table<'a, &'static [u8], &'static [u8]>,
    chunks: Table<'a, (&'static [u8], u32), &'static [u8]>,
}

impl<'a> Tables<'a> {
    pub fn open(transaction: &'a WriteTransaction) -> Result<Self, redb::Error> {
        let (entries, chunks) = (transaction.open_table(ENTRIES)?, transaction.open_table(CHUNKS)?);
        Ok(Self { entries, chunks })
    }
}

/// Leaves a database of the current format with no records.
pub(super) fn reset_tables(transaction: &WriteTransaction) -> Result<(), redb::Error> {
    transaction.delete_table(ENTRIES)?;
    transaction.delete_table(CHUNKS)?;
    transaction.delete_table(METADATA)?;
    transaction.open_table(METADATA)?.insert("format_version", FORMAT_VERSION)?;
    Ok(())
}

impl RecordTable for Tables<'_> {
    type Error = redb::Error;

    fn get_manifest_record(&self) -> Result<Option<Bytes>, redb::Error> {
        Ok(self.entries.get(MANIFEST_KEY)?.map(|record| Bytes::copy_from_slice(record.value())))
    }

    fn put_record(&mut self, key: &[u8], record: Vec<u8>) -> Result<u64, redb::Error> {
        let (first, rest) = record.split_at(record.len().min(CHUNK_SIZE));
        let old = self.entries.insert(key, first)?;
        let old = old.as_ref().map_or(&[][..], |old| old.value());
        if old.len() == CHUNK_SIZE {
            self.chunks.retain_in((key, 0)..=(key, u32::MAX), |_, _| false)?;
        }
        for (index, chunk) in (0..).zip(rest.chunks(CHUNK_SIZE)) {
            self.chunks.insert((key, index), chunk)?;
        }
        Ok(get_checksum_prefix(old))
    }

    fn delete_records(&mut self, range: &Range<Vec<u8>>) -> Result<u64, redb::Error> {
        let (start, end, mut combined_checksum) = (&range.start[..], &range.end[..], 0);
        for deleted in self.entries.extract_if(start..end, |_, _| true)? {
            combined_checksum ^= get_checksum_prefix(deleted?.1.value());
        }
        self.chunks.retain_in((start, 0)..(end, 0), |_, _| false)?;
        Ok(combined_checksum)
    }
}

pub(super) fn has_record(database: &Database, key: &[u8]) -> Result<bool, redb::Error> {
    Ok(database.begin_read()?.open_table(ENTRIES)?.get(key)?.is_some())
}

/// Returns 0 for a missing `key`, or if no batch was ever written.
pub(super) fn read_metadata(transaction: &ReadTransaction, key: &str) -> Result<u64, redb::Error> {
    match transaction.open_table(METADATA) {
        Err(TableError::TableDoesNotExist(_)) => Ok(0),
        table => Ok(table?.get(key)?.map_or(0, |value| value.value())),
    }
}

#[derive(Clone, Copy)]
pub(super) enum KeyOrder {
    Ascending,
    Descending,
}

/// Adds each record to `records`, up to the first error.
pub(super) fn read_records(
    transaction: &ReadTransaction,
    order: KeyOrder,
    records: &mut Entries,
) -> Result<(), redb::Error> {
    let chunks = match transaction.open_table(CHUNKS) {
        Err(TableError::TableDoesNotExist(_)) => None,
        result => Some(result?),
    };
    let table = transaction.open_table(ENTRIES)?;
    let mut entries = table.iter()?;
    while let Some(entry) = match order {
        KeyOrder::Ascending => entries.next(),
        KeyOrder::Descending => entries.next_back(),
    } {
        let (key, value) = entry?;
        let (key, mut record) = (key.value(), value.value().to_vec());
        if let Some(chunks) = chunks.as_ref().filter(|_| record.len() == CHUNK_SIZE) {
            for chunk in chunks.range((key, 0)..=(key, u32::MAX))? {
                record.extend_from_slice(chunk?.1.value());
            }
        }
        records.insert(key.to_vec(), record.into());
    }
    Ok(())
}
