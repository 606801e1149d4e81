//! Tells a restored copy of a data directory from the original, by the database's inode. It cannot
//! detect a snapshot of a block device, or a file that was overwritten in place.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use super::DATABASE_FILE_NAME;

const FILE_NAME: &str = "database-inode";

/// The time of creation tells a reused inode number from its previous file.
fn describe_database(directory: &Path) -> io::Result<String> {
    let metadata = fs::metadata(directory.join(DATABASE_FILE_NAME))?;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}\n", metadata.ino(), created.unwrap_or_default().as_nanos()))
}

pub(super) fn is_original(directory: &Path) -> bool {
    let recorded = fs::read_to_string(directory.join(FILE_NAME));
    recorded.is_ok_and(|recorded| describe_database(directory).is_ok_and(|found| found == recorded))
}

pub(super) fn record_as_original(directory: &Path) -> io::Result<()> {
    fs::write(directory.join(FILE_NAME), describe_database(directory)?)
}
