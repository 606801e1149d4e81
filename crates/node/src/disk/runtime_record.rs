//! The copy of the disk's write counter in the runtime directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quayvox_protocol::storage::WriteCounter;

const FILE_NAME: &str = "write-counter";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// One fixed-length line: epoch, count and boot id. The boot id invalidates a record that
/// outlived a reboot because `runtime_dir` is not memory-backed.
pub(super) struct RuntimeRecord {
    path: PathBuf,
    boot_id: String,
}

impl RuntimeRecord {
    pub fn open(runtime_directory: &Path) -> io::Result<Self> {
        super::create_private_directory(runtime_directory)?;
        let boot_id = fs::read_to_string(BOOT_ID_PATH).unwrap_or_default();
        Ok(Self { path: runtime_directory.join(FILE_NAME), boot_id })
    }

    /// Returns `None` if the record is missing, malformed or from an earlier boot.
    pub fn read(&self) -> Option<WriteCounter> {
        let text = fs::read_to_string(&self.path).ok()?;
        let (epoch, count) = text.strip_suffix(&self.boot_id)?.trim_end().split_once(' ')?;
        Some(WriteCounter { epoch: epoch.parse().ok()?, count: count.parse().ok()? })
    }

    /// One `pwrite` within a page is atomic with respect to the death of the process.
    pub fn write(&self, counter: WriteCounter) -> io::Result<()> {
        let text = format!("{:020} {:020} {}", counter.epoch, counter.count, self.boot_id);
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(text.as_bytes(), 0)
    }

    pub fn delete(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}
