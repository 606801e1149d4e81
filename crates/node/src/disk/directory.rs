//! The files of a data directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use quayvox_protocol::storage::Manifest;
use redb::Database;

use super::{CACHE_SIZE, DATABASE_FILE_NAME, OpenDiskError, create_private_directory};
use crate::monitoring::Metric;

/// A copy of the last committed manifest. It is never synced, so it may be old or missing.
const MANIFEST_FILE_NAME: &str = "manifest";
/// In a file name, between the original name and a number.
const DAMAGED_FILE_INFIX: &str = ".damaged-";

/// Where a [`super::Disk`] keeps its database.
pub(super) trait DatabaseFiles: Send {
    /// Returns `None` if there is no database.
    fn read_database(&self) -> io::Result<Option<Vec<u8>>>;
    fn has_database(&self) -> bool;
    /// Creates the database if there is none.
    fn open_database(&self) -> Result<Database, redb::Error>;
    /// Renames the database, and returns its new path.
    fn set_database_aside(&self) -> io::Result<PathBuf>;
    fn read_manifest_copy(&self) -> Option<Manifest>;
    fn write_manifest_copy(&self, manifest: Manifest) -> io::Result<()>;
}

pub(super) struct DataDirectory {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
}

impl DataDirectory {
    pub fn lock(path: &Path) -> Result<Self, OpenDiskError> {
        let handle =
            create_private_directory(path).and_then(|()| File::open(path)).map_err(|cause| {
                OpenDiskError::Directory { field: "data_dir", path: path.into(), cause }
            })?;
        handle.try_lock().map_err(|_| OpenDiskError::InUse(path.into()))?;
        Ok(Self { path: path.into(), handle })
    }

    /// Makes the page cache hold only what is durable.
    fn synchronize_page_cache(path: &Path) -> io::Result<()> {
        // A process that died in mid-commit leaves pages that are readable but not yet durable.
        let file = File::open(path)?;
        file.sync_data()?;
        // After a failed sync, Linux keeps the pages that it could not write, and marks them clean.
        Ok(posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
    }
}

impl DatabaseFiles for DataDirectory {
    fn read_database(&self) -> io::Result<Option<Vec<u8>>> {
        let path = self.path.join(DATABASE_FILE_NAME);
        if !path.try_exists()? {
            return Ok(None);
        }
        Self::synchronize_page_cache(&path)?;
        fs::read(path).map(Some)
    }

    fn has_database(&self) -> bool {
        self.path.join(DATABASE_FILE_NAME).exists()
    }

    /// A new database gets its name only when complete, so a crash cannot leave an unreadable file.
    fn open_database(&self) -> Result<Database, redb::Error> {
        let path = self.path.join(DATABASE_FILE_NAME);
        if !path.try_exists()? {
            let temporary_path = path.with_extension("new");
            File::create(&temporary_path)?;
            drop(Database::create(&temporary_path)?);
            fs::rename(&temporary_path, &path)?;
            self.handle.sync_all()?;
        }
        Self::synchronize_page_cache(&path)?;
        let mut builder = Database::builder();
        Ok(builder.set_cache_size(CACHE_SIZE).set_check_integrity_on_open(true).open(path)?)
    }

    fn set_database_aside(&self) -> io::Result<PathBuf> {
        set_file_aside(&self.path.join(DATABASE_FILE_NAME), &self.path)
    }

    fn read_manifest_copy(&self) -> Option<Manifest> {
        Manifest::from_record(&fs::read(self.path.join(MANIFEST_FILE_NAME)).ok()?.into())
    }

    fn write_manifest_copy(&self, manifest: Manifest) -> io::Result<()> {
        let path = self.path.join(MANIFEST_FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(&manifest.to_record(), 0)
    }
}

/// Moves the damaged file at `path` to an unused name in `data_directory`, and returns its new path.
pub fn set_file_aside(path: &Path, data_directory: &Path) -> io::Result<PathBuf> {
    let name = path.file_name().unwrap_or_default().display();
    let mut paths =
        (1u64..).map(|number| data_directory.join(format!("{name}{DAMAGED_FILE_INFIX}{number}")));
    let new_path = paths.find(|path| !path.exists()).expect("the range has no end");
    fs::rename(path, &new_path)?;
    File::open(data_directory)?.sync_all()?;
    Ok(new_path)
}

/// Returns how many files were set aside in `data_directory`, and are still there.
pub fn count_damaged_files(data_directory: &Path) -> usize {
    let entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().contains(DAMAGED_FILE_INFIX)).count()
}

pub fn build_damage_metric(data_directory: &Path) -> Metric {
    let file_count = count_damaged_files(data_directory) as f64;
    Metric::new_gauge("damaged_files", "Damaged files that were set aside in data_dir", file_count)
}
