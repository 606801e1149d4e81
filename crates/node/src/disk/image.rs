//! Verifies and reads a copy of the database in memory. redb writes to each file that it opens, and
//! neither another cluster's file nor a damaged one may change.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use quayvox_protocol::storage::{ClusterId, Entries, WriteCounter, verify_records};
use redb::backends::InMemoryBackend;
use redb::{BackendError, ConcurrencyMode, Database, ReadableDatabase, StorageBackend};

use super::tables::{KeyOrder, read_metadata, read_records};
use super::{CACHE_SIZE, FORMAT_VERSION};

/// A salvage may read this many times the file's size, which ends a cycle of damaged pages.
const MAX_READ_AMPLIFICATION: usize = 16;
/// In redb's file format. A file with this flag opens only through a repair, which would fail.
const RECOVERY_REQUIRED_FLAG: u8 = 2;
const HEADER_FLAGS_OFFSET: usize = 9;

#[derive(Default)]
pub(super) struct Image {
    /// 0 if no batch was ever written.
    pub format_version: u64,
    /// Before format 3, plain values.
    pub records: Entries,
    /// Only before format 3, which keeps it in the manifest.
    pub counter: WriteCounter,
}

/// Fails unless each page of the last commit matches its checksum. A plain open checks none after
/// a clean shutdown, and may panic.
pub(super) fn read_image(file: &[u8]) -> Result<Image, redb::Error> {
    if file.is_empty() {
        return Err(redb::Error::Corrupted("the file is empty".into()));
    }
    let backend = InMemoryBackend::new();
    backend.set_len(file.len() as u64).map_err(io::Error::other)?;
    backend.write(0, file).map_err(io::Error::other)?;
    let database = Database::builder()
        .set_cache_size(CACHE_SIZE)
        .set_check_integrity_on_open(true)
        .create_with_backend(backend)?;
    let transaction = database.begin_read()?;
    let [format_version, epoch, count] =
        ["format_version", "epoch", "count"].map(|key| read_metadata(&transaction, key));
    let counter = WriteCounter { epoch: epoch?, count: count? };
    let mut image = Image { format_version: format_version?, counter, ..Image::default() };
    if (1..=FORMAT_VERSION).contains(&image.format_version) {
        read_records(&transaction, KeyOrder::Ascending, &mut image.records)?;
    }
    Ok(image)
}

/// Returns the records in the bytes of a database file, each with its checksum.
pub fn read_stored_records(file: &[u8]) -> Result<Entries, redb::Error> {
    Ok(read_image(file)?.records)
}

/// Returns the intact records on either side of the damaged pages of `file`.
pub(super) fn salvage_entries(cluster: ClusterId, mut file: Vec<u8>) -> Entries {
    if let Some(flags) = file.get_mut(HEADER_FLAGS_OFFSET) {
        *flags &= !RECOVERY_REQUIRED_FLAG;
    }
    let (file, mut records) = (bytes::Bytes::from(file), Entries::new());
    for order in [KeyOrder::Ascending, KeyOrder::Descending] {
        let read_budget = AtomicUsize::new(MAX_READ_AMPLIFICATION * file.len());
        let backend = SalvageBackend { file: file.clone(), read_budget };
        let _ = catch_unwind(AssertUnwindSafe(|| {
            // A reader in this mode needs no allocator state, which a crash leaves unwritten.
            let database = Database::builder()
                .set_cache_size(0)
                .set_concurrency_mode(ConcurrencyMode::SingleWriter)
                .open_read_only_with_backend(backend)?;
            read_records(&database.begin_read()?, order, &mut records)
        }));
    }
    verify_records(cluster, records).entries
}

#[derive(Debug)]
struct SalvageBackend {
    file: bytes::Bytes,
    /// In bytes.
    read_budget: AtomicUsize,
}

type Bound = std::ops::Bound<u64>;

impl StorageBackend for SalvageBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        let subtract_size = |budget: usize| budget.checked_sub(output.len());
        let budget =
            self.read_budget.try_update(Ordering::Relaxed, Ordering::Relaxed, subtract_size);
        budget.map_err(|_| io::Error::from(io::ErrorKind::QuotaExceeded))?;
        let mut bytes = self.file.get(offset as usize..).unwrap_or_default();
        Ok(io::Read::read_exact(&mut bytes, output)?)
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        Err(BackendError::Unsupported)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), BackendError> {
        Err(BackendError::Unsupported)
    }

    fn try_lock_shared_range(&self, _: Bound, _: Bound) -> Result<bool, BackendError> {
        Ok(true)
    }

    fn lock_shared_range(&self, _: Bound, _: Bound) -> Result<(), BackendError> {
        Ok(())
    }

    fn unlock_range(&self, _: Bound, _: Bound) -> Result<(), BackendError> {
        Ok(())
    }

    fn query_lock_range(&self, _: Bound, _: Bound) -> Result<bool, BackendError> {
        Ok(false)
    }
}
