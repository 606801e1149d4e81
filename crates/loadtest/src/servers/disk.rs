//! In-memory copies of directories.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

/// The relative path and the contents of each file.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectoryImage(Vec<(PathBuf, Vec<u8>)>);

impl DirectoryImage {
    /// A node may be writing to `directory`, so this reads it until two copies are equal.
    pub fn read_directory(directory: &Path) -> io::Result<Self> {
        let read_file = |path: PathBuf| {
            let relative_path = path.strip_prefix(directory).map_err(io::Error::other)?;
            Ok((relative_path.to_owned(), fs::read(&path)?))
        };
        let mut previous = None;
        loop {
            let image = Self(iter_files(directory).map(read_file).collect::<io::Result<_>>()?);
            if previous.as_ref() == Some(&image) {
                return Ok(image);
            }
            previous = Some(image);
        }
    }

    /// Replaces `directory` and all that it holds.
    pub fn write_directory(&self, directory: &Path) -> io::Result<()> {
        if directory.exists() {
            fs::remove_dir_all(directory)?;
        }
        fs::create_dir_all(directory)?;
        self.0.iter().try_for_each(|(relative_path, contents)| {
            let path = directory.join(relative_path);
            fs::create_dir_all(path.parent().unwrap_or(directory))?;
            fs::write(path, contents)
        })
    }
}

pub fn iter_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path)
}
