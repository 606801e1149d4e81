//! A node's data directory: one redb database, and the runtime record that proves it current.

mod contents;
#[cfg(test)]
mod damage_tests;
mod directory;
#[cfg(test)]
mod faulty_storage;
mod file_identity;
mod image;
mod owner;
mod runtime_record;
mod tables;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use contents::{Contents, read_contents};
use directory::{DataDirectory, DatabaseFiles};
pub use directory::{build_damage_metric, count_damaged_files, set_file_aside};
pub use image::read_stored_records;
pub use owner::{DiskOwner, ReadTopology, is_same_cluster};
use quayvox_protocol::storage::{
    DiskState, Entries, Manifest, WriteBatch, WriteCounter, WriteError, WriteOperation, build_puts,
    write_records,
};
use redb::{CompactionMode, Database};
use runtime_record::RuntimeRecord;
use tables::{Tables, reset_tables};
pub(crate) use writer::DiskWriter;

pub const FORMAT_VERSION: u64 = 3;
pub const DATABASE_FILE_NAME: &str = "state.redb";
/// State machines keep their state in memory, so only the B-tree's upper pages are read again.
const CACHE_SIZE: usize = 4 << 20;
/// In bytes. A batch that replaces a record by a larger value starts with a compaction.
const LARGE_VALUE_SIZE: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum OpenDiskError {
    #[error("cannot use {field} {path}: {cause}")]
    Directory { field: &'static str, path: PathBuf, cause: io::Error },
    #[error("data_dir {0} is in use by another process")]
    InUse(PathBuf),
    #[error(
        "cannot open {DATABASE_FILE_NAME} in data_dir: {0}; if the device is failing, start the \
         node on an empty data_dir, and it recovers from its peers"
    )]
    Database(redb::Error),
    #[error("data_dir format version must be 1 to {FORMAT_VERSION}, got {0}; upgrade quayvox")]
    UnsupportedVersion(u64),
    #[error(
        "data_dir belongs to another cluster than this node's credentials, and was not changed; \
         set data_dir to this node's own directory, or to an empty one"
    )]
    OtherCluster,
    #[error(
        "data_dir belongs to a node of the other role, and was not changed; set data_dir to this \
         node's own directory, or to an empty one"
    )]
    OtherRole,
}

pub struct Disk {
    /// `None` after a failed write: redb refuses all transactions until it is opened again.
    database: Option<Database>,
    /// Holds the directory's lock, so it is dropped after `database`.
    files: Box<dyn DatabaseFiles>,
    manifest: Manifest,
    /// Migrated or salvaged entries, which replace all records in the next commit.
    replacement: Option<Vec<WriteOperation>>,
    record: RuntimeRecord,
    is_compaction_enabled: bool,
    /// The data directory, while `DiskState::is_copy` holds.
    copied_directory: Option<PathBuf>,
}

impl Disk {
    /// Creates missing directories, locks `data_directory`, and verifies and reads all entries. It
    /// migrates an earlier format. It sets a damaged database aside, and keeps its intact records.
    pub fn open(
        data_directory: &Path,
        runtime_directory: &Path,
        owner: &DiskOwner,
    ) -> Result<(Self, DiskState), OpenDiskError> {
        let files = Box::new(DataDirectory::lock(data_directory)?);
        let (mut disk, state) = Self::open_with(files, runtime_directory, owner)?;
        let is_copy = !file_identity::is_original(data_directory);
        disk.copied_directory = is_copy.then(|| data_directory.into());
        let has_damaged_files = count_damaged_files(data_directory) > 0;
        Ok((disk, DiskState { has_damaged_files, is_copy, ..state }))
    }

    fn open_with(
        files: Box<dyn DatabaseFiles>,
        runtime_directory: &Path,
        owner: &DiskOwner,
    ) -> Result<(Self, DiskState), OpenDiskError> {
        let convert_error = |cause| OpenDiskError::Directory {
            field: "runtime_dir",
            path: runtime_directory.into(),
            cause,
        };
        let contents = read_contents(files.as_ref(), owner)?;
        let mut disk = Self {
            files,
            database: None,
            manifest: Manifest::new(owner.cluster),
            replacement: None,
            record: RuntimeRecord::open(runtime_directory).map_err(convert_error)?,
            is_compaction_enabled: true,
            copied_directory: None,
        };
        let mut is_current = false;
        if let Contents::Intact { manifest, .. } = contents {
            disk.manifest = manifest;
            is_current = WriteCounter::is_current(Some(manifest.get_counter()), disk.record.read());
        }
        if is_current {
            // The node may act on a batch that was synced just before a crash and never recorded.
            disk.record.write(disk.manifest.get_counter()).map_err(convert_error)?;
        } else {
            disk.record.delete().map_err(convert_error)?;
            disk.manifest.write_epoch = rand::random();
        }
        let entries = disk.adopt_contents(contents).map_err(OpenDiskError::Database)?;
        let is_damaged = disk.manifest.is_damaged;
        Ok((disk, DiskState { entries, is_current, is_damaged, ..DiskState::default() }))
    }

    fn adopt_contents(&mut self, contents: Contents) -> Result<Entries, redb::Error> {
        let entries = match contents {
            Contents::Intact { entries, needs_migration: false, .. } => {
                self.database = ignore_full_disk(self.files.open_database())?;
                return Ok(entries);
            }
            Contents::Intact { entries, .. } => entries,
            Contents::Damaged { file, cause, entries } => {
                let path = self.files.set_database_aside()?;
                tracing::error!(
                    "{DATABASE_FILE_NAME} is damaged, and was moved to {path:?}: {cause}"
                );
                // The mark comes first, in case the salvage ends the process.
                self.manifest.is_damaged = true;
                self.replace_entries(&Entries::new())?;
                entries.unwrap_or_else(|| image::salvage_entries(self.manifest.get_cluster(), file))
            }
        };
        self.replace_entries(&entries)?;
        Ok(entries)
    }

    fn replace_entries(&mut self, entries: &Entries) -> Result<(), redb::Error> {
        self.replacement = Some(build_puts(entries));
        ignore_full_disk(self.commit_batch(&WriteBatch::default())).map(drop)
    }

    /// Compaction keeps the file near the size of its contents plus the largest value, but adds
    /// several syncs to the write of that value. Without it, the file levels off at up to twice
    /// that size. See `journal/storage-growth.md`.
    pub fn disable_compaction(&mut self) {
        self.is_compaction_enabled = false;
    }

    /// Applies `batch` atomically, syncs it, and then updates the runtime record.
    pub fn write(&mut self, batch: &WriteBatch) -> Result<(), WriteError> {
        self.manifest.is_damaged &= !batch.is_current;
        let commit_result = self.commit_batch(batch);
        let record_result = match commit_result {
            Ok(()) if batch.is_current => self.record.write(self.manifest.get_counter()),
            Err(_) if !batch.is_failure_tolerated => Ok(()),
            _ => self.record.delete(),
        };
        commit_result.map_err(|error| WriteError(format!("data_dir: {error}")))?;
        self.copied_directory
            .take_if(|path| batch.is_current && file_identity::record_as_original(path).is_ok());
        record_result.map_err(|error| WriteError(format!("runtime_dir: {error}")))
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> Result<(), redb::Error> {
        // Writes to a deleted file succeed, but no restart would find them.
        if self.replacement.is_none() && !self.files.has_database() {
            let message = format!("{DATABASE_FILE_NAME} was deleted or moved; restart the node");
            return Err(io::Error::other(message).into());
        }
        self.manifest.write_count += 1;
        let mut database = self.database.take().map_or_else(|| self.files.open_database(), Ok)?;
        // redb prefers its smallest free block, even in a hole of the sparse file. A compaction
        // releases the free blocks, so the value occupies only as many pages as it needs.
        if self.is_compaction_enabled && replaces_large_value(&database, batch) {
            database.compact(CompactionMode::Balanced)?;
        }
        let transaction = database.begin_write()?;
        if self.replacement.is_some() {
            reset_tables(&transaction)?;
        }
        let operations = self.replacement.iter().flatten().chain(&batch.operations);
        write_records(&mut Tables::open(&transaction)?, self.manifest, operations)?;
        transaction.commit()?;
        (self.database, self.replacement) = (Some(database), None);
        // An old copy only detects less.
        let _ = self.files.write_manifest_copy(self.manifest);
        Ok(())
    }
}

/// A node starts on a full disk, and each of its writes tries again.
fn ignore_full_disk<T>(result: Result<T, redb::Error>) -> Result<Option<T>, redb::Error> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match result {
        Err(redb::Error::Io(error)) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// A large delta has a new key, and later changes wait for its write.
fn replaces_large_value(database: &Database, batch: &WriteBatch) -> bool {
    batch.operations.iter().any(|operation| match operation {
        WriteOperation::Put { key, value } => {
            value.len() > LARGE_VALUE_SIZE && tables::has_record(database, key).unwrap_or(false)
        }
        WriteOperation::DeleteRange(_) => false,
    })
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}
