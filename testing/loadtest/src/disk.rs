//! In-memory copies of directories, and damage to a database.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use quayvox_node::disk::{DATABASE_FILE_NAME, read_stored_records};
use rand::seq::IteratorRandom;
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

/// Flips a bit of a random record, or cuts the database file off within that record.
pub fn corrupt_record(data_directory: &Path) -> anyhow::Result<()> {
    /// The database stores at least this much of a record contiguously.
    const MAX_PREFIX_SIZE: usize = 4000;
    let path = data_directory.join(DATABASE_FILE_NAME);
    if !path.try_exists()? {
        return Ok(());
    }
    let mut file = fs::read(&path)?;
    // The node may have been killed before it set earlier damage aside.
    let records = read_stored_records(&file).unwrap_or_default();
    let Some(record) = records.values().choose(&mut rand::rng()) else { return Ok(()) };
    let prefix = &record[..record.len().min(MAX_PREFIX_SIZE)];
    let (byte_index, mask) = (rand::random_range(0..prefix.len()), 1 << rand::random_range(0..8));
    // Free pages hold further copies.
    let starts = Vec::from_iter((0..file.len()).filter(|&start| file[start..].starts_with(prefix)));
    let first_start = starts.first().context("the record is not in the database file")?;
    if rand::random_ratio(1, 4) {
        file.truncate(first_start + byte_index);
    } else {
        starts.iter().for_each(|start| file[start + byte_index] ^= mask);
    }
    Ok(fs::write(path, file)?)
}
