//! A node's data directory: one redb database, and the runtime record that proves it current.

#[cfg(test)]
mod faulty_storage;
mod runtime_record;
mod tables;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use quayvox_protocol::storage::{
    DiskState, Entries, WriteBatch, WriteCounter, WriteError, WriteOperation,
};
use redb::{
    CompactionMode, Database, ReadableDatabase, ReadableTable, TableDefinition, TableError,
};
use runtime_record::RuntimeRecord;
use tables::{apply_operations, read_entries};
pub(crate) use writer::DiskWriter;

pub const FORMAT_VERSION: u64 = 2;
pub const DATABASE_FILE_NAME: &str = "state.redb";
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
/// State machines keep their state in memory, so only the B-tree's upper pages are read again.
const CACHE_SIZE: usize = 4 << 20;
/// In bytes. A batch with a larger value starts with a compaction.
const LARGE_VALUE_SIZE: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum OpenDiskError {
    #[error("cannot use {field} {path}: {cause}")]
    Directory { field: &'static str, path: PathBuf, cause: io::Error },
    #[error("data_dir {0} is in use by another process")]
    InUse(PathBuf),
    #[error(
        "cannot read {DATABASE_FILE_NAME} in data_dir: {0}; if the file is corrupt, move it away, \
         and the node recovers from its peers"
    )]
    Database(redb::Error),
    #[error("data_dir format version must be 1 to {FORMAT_VERSION}, got {0}; upgrade quayvox")]
    UnsupportedVersion(u64),
}

type OpenDatabase = Box<dyn Fn() -> Result<Database, redb::Error> + Send>;

pub struct Disk {
    open_database: OpenDatabase,
    /// `None` after a failed write: redb refuses all transactions until it is opened again.
    database: Option<Database>,
    counter: WriteCounter,
    record: RuntimeRecord,
    is_compaction_enabled: bool,
}

impl Disk {
    /// Creates missing directories, locks `data_directory` and reads all entries.
    pub fn open(
        data_directory: &Path,
        runtime_directory: &Path,
    ) -> Result<(Self, DiskState), OpenDiskError> {
        let path = data_directory.to_path_buf();
        let directory =
            create_private_directory(&path).and_then(|()| File::open(&path)).map_err(|cause| {
                OpenDiskError::Directory { field: "data_dir", path: path.clone(), cause }
            })?;
        directory.try_lock().map_err(|_| OpenDiskError::InUse(path.clone()))?;
        Self::open_with(Box::new(move || open_file(&path, &directory)), runtime_directory)
    }

    fn open_with(
        open_database: OpenDatabase,
        runtime_directory: &Path,
    ) -> Result<(Self, DiskState), OpenDiskError> {
        let convert_error = |cause| OpenDiskError::Directory {
            field: "runtime_dir",
            path: runtime_directory.into(),
            cause,
        };
        let record = RuntimeRecord::open(runtime_directory).map_err(convert_error)?;
        let database = open_database().map_err(OpenDiskError::Database)?;
        let (stored_counter, entries) =
            match read_metadata(&database).map_err(OpenDiskError::Database)? {
                None => (None, Entries::new()),
                Some((1..=FORMAT_VERSION, counter)) => {
                    (Some(counter), read_entries(&database).map_err(OpenDiskError::Database)?)
                }
                Some((version, _)) => return Err(OpenDiskError::UnsupportedVersion(version)),
            };
        let is_current = WriteCounter::is_current(stored_counter, record.read());
        let counter = match stored_counter {
            // The node may act on a batch that was synced just before a crash and never recorded.
            Some(counter) if is_current => record.write(counter).map(|()| counter),
            _ => record.delete().map(|()| WriteCounter { epoch: rand::random(), count: 0 }),
        }
        .map_err(convert_error)?;
        let disk = Self {
            open_database,
            database: Some(database),
            counter,
            record,
            is_compaction_enabled: true,
        };
        Ok((disk, DiskState { entries, is_current }))
    }

    /// Compaction keeps the file near the size of its contents plus the largest value, but adds
    /// several syncs to the write of that value. Without it, the file levels off at up to twice
    /// that size. See `journal/storage-growth.md`.
    pub fn disable_compaction(&mut self) {
        self.is_compaction_enabled = false;
    }

    /// Applies `batch` atomically, syncs it, and then updates the runtime record.
    pub fn write(&mut self, batch: &WriteBatch) -> Result<(), WriteError> {
        self.counter.count += 1;
        let commit_result = self.commit_batch(batch);
        let record_result = match commit_result {
            Ok(()) if batch.is_current => self.record.write(self.counter),
            Err(_) if !batch.is_failure_tolerated => Ok(()),
            _ => self.record.delete(),
        };
        commit_result.map_err(|error| WriteError(format!("data_dir: {error}")))?;
        record_result.map_err(|error| WriteError(format!("runtime_dir: {error}")))
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> Result<(), redb::Error> {
        let mut database = self.database.take().map_or_else(&self.open_database, Ok)?;
        // redb prefers its smallest free block, even in a hole of the sparse file. A compaction
        // releases the free blocks, so the value occupies only as many pages as it needs.
        if self.is_compaction_enabled && has_large_value(batch) {
            database.compact(CompactionMode::Balanced)?;
        }
        let transaction = database.begin_write()?;
        apply_operations(&transaction, &batch.operations)?;
        {
            let mut metadata = transaction.open_table(METADATA)?;
            metadata.insert("format_version", FORMAT_VERSION)?;
            metadata.insert("epoch", self.counter.epoch)?;
            metadata.insert("count", self.counter.count)?;
        }
        transaction.commit()?;
        self.database = Some(database);
        Ok(())
    }
}

fn has_large_value(batch: &WriteBatch) -> bool {
    batch.operations.iter().any(|operation| match operation {
        WriteOperation::Put { value, .. } => value.len() > LARGE_VALUE_SIZE,
        WriteOperation::DeleteRange(_) => false,
    })
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// A new database gets its name only when complete, so a crash cannot leave an unreadable file.
fn open_file(data_directory: &Path, directory: &File) -> Result<Database, redb::Error> {
    let path = data_directory.join(DATABASE_FILE_NAME);
    if !path.try_exists()? {
        let temporary_path = path.with_extension("new");
        File::create(&temporary_path)?;
        drop(Database::create(&temporary_path)?);
        std::fs::rename(&temporary_path, &path)?;
        directory.sync_all()?;
    }
    // A process that died in mid-commit leaves pages that are readable but not yet durable.
    let file = File::open(&path)?;
    file.sync_data()?;
    // After a failed sync, Linux keeps the pages that it could not write, and marks them clean.
    posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).map_err(io::Error::from)?;
    Ok(Database::builder().set_cache_size(CACHE_SIZE).create(path)?)
}

/// Returns the format version and write counter, or `None` if no batch was ever written.
fn read_metadata(database: &Database) -> Result<Option<(u64, WriteCounter)>, redb::Error> {
    let table = match database.begin_read()?.open_table(METADATA) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(None),
        result => result?,
    };
    let read = |key| table.get(key).map(|value| value.map_or(0, |value| value.value()));
    let counter = WriteCounter { epoch: read("epoch")?, count: read("count")? };
    Ok(Some((read("format_version")?, counter)))
}
