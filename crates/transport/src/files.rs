//! Reading and atomic replacement of small files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path} is not a valid {kind}: {reason}")]
    Invalid { path: PathBuf, kind: &'static str, reason: String },
}

/// Reads `path` and passes its text to `parse`. `kind` names the file type in errors.
pub fn parse_file<T, E: ToString>(
    path: &Path,
    kind: &'static str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, FileError> {
    let text =
        fs::read_to_string(path).map_err(|cause| FileError::Read { path: path.into(), cause })?;
    parse(&text).map_err(|error| FileError::Invalid {
        path: path.into(),
        kind,
        reason: error.to_string(),
    })
}

/// Replaces `path` atomically and durably with a file of mode 0600.
pub fn write_private_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    let write = || {
        let directory = get_parent_directory(path);
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|cause| FileError::Write { path: path.into(), cause })
}

pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
