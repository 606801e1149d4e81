//! Reads and writes a history directory.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::History;

pub const FORMAT_VERSION: u32 = 1;
const MANIFEST_FILE: &str = "manifest.json";
const RUN_FILE: &str = "run.json";
const HEADSETS_FILE: &str = "headsets.jsonl";

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot write history file {path}")]
    Write { path: PathBuf, source: io::Error },
    #[error("cannot read history file {path}")]
    Read { path: PathBuf, source: io::Error },
    #[error(
        "history format_version must be {FORMAT_VERSION}, got {0}; use the release that wrote it"
    )]
    UnsupportedVersion(u32),
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    format_version: u32,
}

impl History {
    /// Creates `directory` if needed, and replaces the history files in it.
    pub fn write_directory(&self, directory: &Path) -> Result<(), HistoryError> {
        write_lines(directory, MANIFEST_FILE, [Manifest { format_version: FORMAT_VERSION }])?;
        write_lines(directory, RUN_FILE, [self])?;
        write_lines(directory, HEADSETS_FILE, &self.headsets)
    }

    pub fn read_directory(directory: &Path) -> Result<Self, HistoryError> {
        let manifest: Manifest = read_file(directory, MANIFEST_FILE, serde_json::from_reader)?;
        if manifest.format_version != FORMAT_VERSION {
            return Err(HistoryError::UnsupportedVersion(manifest.format_version));
        }
        let headsets = read_file(directory, HEADSETS_FILE, |reader| {
            serde_json::Deserializer::from_reader(reader).into_iter().collect()
        })?;
        Ok(Self { headsets, ..read_file(directory, RUN_FILE, serde_json::from_reader)? })
    }
}

fn write_lines(
    directory: &Path,
    file_name: &str,
    values: impl IntoIterator<Item: Serialize>,
) -> Result<(), HistoryError> {
    let path = directory.join(file_name);
    let write_values = || {
        fs::create_dir_all(directory)?;
        let mut writer = BufWriter::new(File::create(&path)?);
        for value in values {
            serde_json::to_writer(&mut writer, &value)?;
            writeln!(writer)?;
        }
        writer.flush()
    };
    write_values().map_err(|source| HistoryError::Write { path, source })
}

fn read_file<T: DeserializeOwned>(
    directory: &Path,
    file_name: &str,
    parse: impl FnOnce(BufReader<File>) -> serde_json::Result<T>,
) -> Result<T, HistoryError> {
    let path = directory.join(file_name);
    File::open(&path)
        .and_then(|file| Ok(parse(BufReader::new(file))?))
        .map_err(|source| HistoryError::Read { path, source })
}
