//! Keeps each hour in `data_dir/history/START.COVERAGE.v1.pb.gz`. Nothing is synced: a file whose gzip
//! checksum fails is deleted, and another control node's copy replaces it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use jiff::Timestamp;
use prost::Message;

use super::hour::{Hour, Merge};
use super::{HOUR_S, RETENTION_S};

const FILE_SUFFIX: &str = ".v1.pb.gz";
/// The oldest files are deleted past either limit. No clock decides, so a wrong one deletes nothing.
const MAX_FILE_COUNT: usize = (RETENTION_S / HOUR_S) as usize + 24;
const MAX_TOTAL_SIZE: u64 = 512 << 20;

#[derive(Clone, Copy)]
struct StoredFile {
    coverage: u64,
    size: u64,
}

pub struct HistoryStore {
    directory: PathBuf,
    max_total_size: u64,
    /// By start in Unix seconds.
    files: Mutex<BTreeMap<i64, StoredFile>>,
    /// The start and the counts of the hour of the last sample.
    current: Mutex<Option<(i64, Hour)>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic while locked")
}

fn decode_hour(bytes: &[u8]) -> io::Result<Hour> {
    let mut encoded = Vec::new();
    GzDecoder::new(bytes).read_to_end(&mut encoded)?;
    Ok(Hour::decode(&encoded[..])?)
}

impl HistoryStore {
    pub fn open(data_directory: &Path) -> Self {
        let directory = data_directory.join("history");
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let mut entries = Vec::from_iter(entries.filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let (start, coverage) = name.strip_suffix(FILE_SUFFIX)?.split_once('.')?;
            let file =
                StoredFile { coverage: coverage.parse().ok()?, size: entry.metadata().ok()?.len() };
            Some((start.parse::<i64>().ok()?, file))
        }));
        entries.sort_by_key(|(_, file)| file.coverage);
        let (files, current) = Default::default();
        let store = Self { directory, max_total_size: MAX_TOTAL_SIZE, files, current };
        // A crash can leave two files of one hour.
        entries
            .into_iter()
            .for_each(|(start, file)| store.index_file(&mut lock(&store.files), start, file));
        store
    }

    #[cfg(test)]
    pub fn with_size_limit(self, max_total_size: u64) -> Self {
        Self { max_total_size, ..self }
    }

    fn get_path(&self, start: i64, coverage: u64) -> PathBuf {
        self.directory.join(format!("{start}.{coverage}{FILE_SUFFIX}"))
    }

    fn index_file(&self, files: &mut BTreeMap<i64, StoredFile>, start: i64, file: StoredFile) {
        if let Some(old) = files.insert(start, file).filter(|old| old.coverage != file.coverage) {
            let _ = fs::remove_file(self.get_path(start, old.coverage));
        }
    }

    /// Returns each stored hour's start and coverage.
    pub fn list_hours(&self) -> BTreeMap<i64, u64> {
        lock(&self.files).iter().map(|(start, file)| (*start, file.coverage)).collect()
    }

    /// Returns the start before which a stored hour would be deleted at once.
    pub fn find_oldest_retained(&self) -> Option<i64> {
        let files = lock(&self.files);
        let total_size: u64 = files.values().map(|file| file.size).sum();
        let is_full = files.len() >= MAX_FILE_COUNT || total_size > self.max_total_size / 10 * 9;
        files.keys().next().copied().filter(|_| is_full)
    }

    pub fn read_file(&self, start: i64) -> Option<Vec<u8>> {
        let files = lock(&self.files);
        fs::read(self.get_path(start, files.get(&start)?.coverage)).ok()
    }

    fn load_hour(&self, start: i64) -> Option<Hour> {
        let coverage = lock(&self.files).get(&start)?.coverage;
        let result = decode_hour(&self.read_file(start).unwrap_or_default());
        result
            .inspect_err(|error| {
                tracing::warn!(%error, start, "deleting a damaged history file");
                let mut files = lock(&self.files);
                if files.get(&start).is_some_and(|file| file.coverage == coverage) {
                    files.remove(&start);
                    let _ = fs::remove_file(self.get_path(start, coverage));
                }
            })
            .ok()
    }

    /// Yields the start and the counts of each known hour in `starts`, whose ends are whole hours.
    pub fn iter_hours(&self, starts: Range<i64>) -> impl Iterator<Item = (i64, Hour)> {
        starts.step_by(HOUR_S as usize).filter_map(|start| {
            let current =
                lock(&self.current).as_ref().filter(|current| current.0 == start).cloned();
            current.or_else(|| Some((start, self.load_hour(start)?)))
        })
    }

    /// Keeps `sample` even if the previous hour cannot be saved.
    pub fn add_sample(&self, time: Timestamp, sample: &Hour) -> io::Result<()> {
        let start = time.as_second() / HOUR_S * HOUR_S;
        let mut current = lock(&self.current);
        let ended = current.take_if(|current| current.0 != start);
        let result = ended.map_or(Ok(()), |(start, hour)| self.save_hour(start, &hour));
        let load_current = || (start, self.load_hour(start).unwrap_or_default());
        current.get_or_insert_with(load_current).1.merge_counts(sample);
        result
    }

    pub fn save_current_hour(&self) -> io::Result<()> {
        let current = lock(&self.current).clone();
        current.map_or(Ok(()), |(start, hour)| self.save_hour(start, &hour))
    }

    pub fn save_hour(&self, start: i64, hour: &Hour) -> io::Result<()> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(&hour.encode_to_vec())?;
        self.write_file(start, hour.compute_coverage(), &encoder.finish()?)
    }

    /// Stores another control node's file, unless this node's covers at least as much.
    pub fn import_file(&self, start: i64, bytes: &[u8]) -> io::Result<()> {
        self.write_file(start, decode_hour(bytes)?.compute_coverage(), bytes)
    }

    fn write_file(&self, start: i64, coverage: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = lock(&self.files);
        if files.get(&start).is_some_and(|file| file.coverage >= coverage) {
            return Ok(());
        }
        fs::create_dir_all(&self.directory)?;
        let temporary_path = self.directory.join("partial");
        fs::write(&temporary_path, bytes)?;
        fs::rename(temporary_path, self.get_path(start, coverage))?;
        self.index_file(&mut files, start, StoredFile { coverage, size: bytes.len() as u64 });
        let mut total_size: u64 = files.values().map(|file| file.size).sum();
        while (files.len() > MAX_FILE_COUNT || total_size > self.max_total_size)
            && let Some((start, file)) = files.pop_first()
        {
            total_size -= file.size;
            fs::remove_file(self.get_path(start, file.coverage))?;
        }
        Ok(())
    }
}
