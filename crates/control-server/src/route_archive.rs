//! Copies of the audit log in `data_dir`. They give the routes of recordings that are older than the
//! log of the replicated state.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use flate2::read::GzDecoder;
use quayvox_control::AuditLog;
use quayvox_evidence::{Interval, merge_intervals, subtract_intervals};
use quayvox_node::files::write_private_file;
use quayvox_routing::Revision;

use crate::compressed_file::write_compressed_file;
use crate::recordings::route_history::find_dated_revision;
use crate::state::NodeState;

const DIRECTORY_NAME: &str = "route-archive";
const COMPLETION_MARK_NAME: &str = "route-archive.complete";

/// The file `LINEAGE_VERSION_FROM_UNTIL.gz`.
struct LogCopy {
    path: PathBuf,
    last_revision: Revision,
    /// The times of its records.
    interval: Interval,
}

impl LogCopy {
    fn from_path(path: PathBuf) -> Option<Self> {
        let mut fields = path.file_name()?.to_str()?.strip_suffix(".gz")?.split('_');
        let last_revision =
            Revision::new(fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let interval = fields.next()?.parse().ok()?..fields.next()?.parse().ok()?;
        Some(Self { path, last_revision, interval })
    }

    fn prepend_to_log(&self, audit: &mut AuditLog) -> anyhow::Result<()> {
        let mut read_segments = || {
            let mut encoded = Vec::new();
            GzDecoder::new(File::open(&self.path)?).read_to_end(&mut encoded)?;
            anyhow::Ok(audit.prepend_segments(&encoded)?)
        };
        read_segments().with_context(|| {
            format!("cannot read {:?}; remove it, and add another control node's files", self.path)
        })
    }
}

/// Returns the copies, oldest first.
fn list_copies(data_directory: &Path) -> io::Result<Vec<LogCopy>> {
    let entries = match data_directory.join(DIRECTORY_NAME).read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let mut copies =
        Vec::from_iter(entries.iter().filter_map(|entry| LogCopy::from_path(entry.path())));
    copies.sort_by_key(|copy| copy.last_revision);
    Ok(copies)
}

pub fn list_file_names(data_directory: &Path) -> io::Result<Vec<String>> {
    let copies = list_copies(data_directory)?;
    Ok(copies.iter().filter_map(|copy| Some(copy.path.file_name()?.to_str()?.into())).collect())
}

/// Returns `None` unless `name` is that of a copy.
fn parse_file_name(data_directory: &Path, name: &str) -> Option<LogCopy> {
    let path = data_directory.join(DIRECTORY_NAME).join(name);
    LogCopy::from_path(path).filter(|copy| copy.path.file_name() == Some(name.as_ref()))
}

pub fn read_file(data_directory: &Path, name: &str) -> io::Result<Vec<u8>> {
    std::fs::read(parse_file_name(data_directory, name).ok_or(io::ErrorKind::NotFound)?.path)
}

/// Returns whether another node's file `name` has times that this node lacks. Once the archive was
/// complete, it lacks older ones only because an operator has removed them.
pub fn is_file_needed(data_directory: &Path, name: &str) -> io::Result<bool> {
    let Some(offered) = parse_file_name(data_directory, name) else { return Ok(false) };
    let own = merge_intervals(list_copies(data_directory)?.into_iter().map(|copy| copy.interval));
    let was_complete = data_directory.join(COMPLETION_MARK_NAME).exists();
    let start_ms = own.first().filter(|_| was_complete).map_or(i64::MIN, |first| first.start);
    let interval = offered.interval;
    Ok(interval.start >= start_ms && !subtract_intervals(&interval, &own).is_empty())
}

/// Stores another node's file, unless it is damaged.
pub fn add_file(data_directory: &Path, name: &str, content: &[u8]) -> anyhow::Result<()> {
    let copy = parse_file_name(data_directory, name).context("invalid file name")?;
    io::copy(&mut GzDecoder::new(content), &mut io::sink()).context("the file is damaged")?;
    std::fs::create_dir_all(data_directory.join(DIRECTORY_NAME))?;
    Ok(write_private_file(&copy.path, content)?)
}

/// Call it when no other control node has a needed file.
pub fn mark_complete(data_directory: &Path) -> anyhow::Result<()> {
    let path = data_directory.join(COMPLETION_MARK_NAME);
    if !(path.exists() || list_copies(data_directory)?.is_empty()) {
        write_private_file(&path, b"")?;
    }
    Ok(())
}

/// Copies all segments of `audit`, if one before its newest `threshold` bytes is in no copy. So
/// consecutive copies overlap by half.
pub fn write_due_copy(
    data_directory: &Path,
    audit: &AuditLog,
    threshold: usize,
) -> anyhow::Result<()> {
    let segments = audit.get_segments();
    let (Some(due), Some(first), Some(last)) =
        (audit.iter_segments_beyond(threshold).last(), segments.front(), segments.last())
    else {
        return Ok(());
    };
    let copied_revision = list_copies(data_directory)?.last().map(|copy| copy.last_revision);
    if copied_revision >= Some(due.get_last_revision()) {
        return Ok(());
    }
    let Revision { lineage, version } = last.get_last_revision();
    let (from_ms, until_ms) = (first.min_time_ms, last.max_time_ms);
    let name = format!("{:010}_{:012}_{from_ms}_{until_ms}.gz", lineage.0, version.0);
    write_compressed_file(&data_directory.join(DIRECTORY_NAME).join(name), &audit.encode_segments())
}

/// Returns `state`, with the copied records of `interval` if its audit log has dropped them.
pub fn add_archived_routes(
    data_directory: &Path,
    state: Arc<NodeState>,
    interval: &Interval,
) -> anyhow::Result<Arc<NodeState>> {
    if find_dated_revision(&state, interval.start).is_some() {
        return Ok(state);
    }
    // Another cluster's backup replaces the log, and gives the ids other meanings.
    let restores = state.snapshot.recovery.replaced_revisions.keys().copied();
    let foreign = restores.filter(|revision| state.is_foreign_restore(*revision)).max();
    let copies = list_copies(data_directory)
        .with_context(|| format!("cannot list data_dir/{DIRECTORY_NAME}"))?;
    let is_usable = |copy: &&LogCopy| {
        Some(copy.last_revision) >= foreign
            && copy.interval.start <= interval.end
            && interval.start <= copy.interval.end
    };
    let (mut extended, mut result) = (NodeState::clone(&state), Ok(()));
    for copy in copies.iter().rev().filter(is_usable) {
        result = copy.prepend_to_log(&mut extended.replicated.audit).and(result);
        if find_dated_revision(&extended, interval.start).is_some() {
            return Ok(extended.into());
        }
    }
    // Another control node may have an intact copy, and the log alone can give another channel.
    result.map(|()| extended.into())
}

#[test]
fn a_file_is_needed_if_it_fills_a_gap_or_precedes_an_archive_that_was_never_complete() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    for name in ["1_20_100_200.gz", "1_40_300_400.gz"] {
        write_compressed_file(&directory.join(DIRECTORY_NAME).join(name), b"").unwrap();
    }
    let names =
        ["1_10_50_150.gz", "1_19_110_190.gz", "1_30_150_350.gz", "../1_30_150_350.gz", "notes"];
    let find_needed = || names.map(|name| is_file_needed(directory, name).unwrap());
    assert_eq!(find_needed(), [true, false, true, false, false]);
    mark_complete(directory).unwrap();
    assert_eq!(find_needed(), [false, false, true, false, false]);
    assert!(add_file(directory, names[2], b"damaged").is_err());
    assert_eq!(list_file_names(directory).unwrap().len(), 2);
}
