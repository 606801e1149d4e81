//! Stores entries in values of at most one page. The database gives a larger value a power of two
//! of contiguous pages, so rewriting a growing one would leave the file ever more fragmented.

use bytes::Bytes;
use quayvox_protocol::storage::{Entries, WriteOperation};
use redb::{
    Database, ReadableDatabase, ReadableTable, TableDefinition, TableError, WriteTransaction,
};

/// In bytes. It leaves room for a key in a page of 4 KiB.
const CHUNK_SIZE: usize = 4000;
/// The first chunk of each value. In format version 1, the whole value.
const ENTRIES: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");
/// The further chunks, by key and index.
const CHUNKS: TableDefinition<(&[u8], u32), &[u8]> = TableDefinition::new("chunks");

pub(super) fn apply_operations(
    transaction: &WriteTransaction,
    operations: &[WriteOperation],
) -> Result<(), redb::Error> {
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut chunks = transaction.open_table(CHUNKS)?;
    for operation in operations {
        match operation {
            WriteOperation::Put { key, value } => {
                let (key, (first, rest)) = (&key[..], value.split_at(value.len().min(CHUNK_SIZE)));
                if entries.insert(key, first)?.is_some_and(|old| old.value().len() == CHUNK_SIZE) {
                    chunks.retain_in((key, 0)..=(key, u32::MAX), |_, _| false)?;
                }
                for (index, chunk) in (0..).zip(rest.chunks(CHUNK_SIZE)) {
                    chunks.insert((key, index), chunk)?;
                }
            }
            WriteOperation::DeleteRange(range) if range.is_empty() => {}
            WriteOperation::DeleteRange(range) => {
                let (start, end) = (&range.start[..], &range.end[..]);
                entries.retain_in(start..end, |_, _| false)?;
                chunks.retain_in((start, 0)..(end, 0), |_, _| false)?;
            }
        }
    }
    Ok(())
}

pub(super) fn read_entries(database: &Database) -> Result<Entries, redb::Error> {
    let transaction = database.begin_read()?;
    let chunks = match transaction.open_table(CHUNKS) {
        Err(TableError::TableDoesNotExist(_)) => None,
        result => Some(result?),
    };
    let mut entries = Entries::new();
    for entry in transaction.open_table(ENTRIES)?.iter()? {
        let (key, value) = entry?;
        let (key, mut value) = (key.value(), value.value().to_vec());
        if let Some(chunks) = &chunks {
            for chunk in chunks.range((key, 0)..=(key, u32::MAX))? {
                value.extend_from_slice(chunk?.1.value());
            }
        }
        entries.insert(key.to_vec(), Bytes::from(value));
    }
    Ok(entries)
}
