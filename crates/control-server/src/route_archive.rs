//! Copies of the audit log in `data_dir`. They give the routes of recordings that are older than the
//! log of the replicated state.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use flate2::read::GzDecoder;
use quayvox_control::AuditLog;
use quayvox_evidence::Interval;
use quayvox_routing::Revision;

use crate::audit_archive::write_compressed_file;
use crate::recordings::route_history::find_dated_revision;
use crate::state::NodeState;

const DIRECTORY_NAME: &str = "route-archive";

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
