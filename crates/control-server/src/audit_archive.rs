//! Copies audit records to files in `data_dir`, long before the replicated state drops them.

use std::collections::HashSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use flate2::Compression;
use flate2::write::GzEncoder;
use quayvox_control::{AuditLog, AuditSegment, MAX_AUDIT_SIZE};
use quayvox_node::files::write_private_file;
use quayvox_routing::Revision;

use crate::Server;
use crate::routes::{describe_record, write_csv};

const DIRECTORY_NAME: &str = "audit-archive";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub fn archive_old_records(server: Arc<Server>, data_directory: PathBuf) {
    let directory = data_directory.join(DIRECTORY_NAME);
    let mut archived_digests = HashSet::new();
    loop {
        sleep(POLL_INTERVAL);
        let audit = server.control.get_state().audit.clone();
        let result =
            archive_segments(&directory, &audit, MAX_AUDIT_SIZE / 2, &mut archived_digests);
        if let Err(error) = result {
            tracing::error!("cannot archive audit records in {directory:?}: {error:#}");
            sleep(RETRY_INTERVAL);
        }
    }
}

/// Archives the segments that a log of `recent_size` bytes would drop.
fn archive_segments(
    directory: &Path,
    audit: &AuditLog,
    recent_size: usize,
    archived_digests: &mut HashSet<u64>,
) -> anyhow::Result<()> {
    let iter_due = || audit.iter_segments_beyond(recent_size);
    for segment in iter_due().filter(|segment| !archived_digests.contains(&segment.digest)) {
        write_segment(directory, segment)?;
    }
    *archived_digests = iter_due().map(|segment| segment.digest).collect();
    Ok(())
}

fn write_segment(directory: &Path, segment: &AuditSegment) -> anyhow::Result<()> {
    let Revision { lineage, version } = segment.get_last_revision();
    let name = format!("{:010}-{:012}-{:08x}.csv.gz", lineage.0, version.0, segment.digest as u32);
    let path = directory.join(name);
    if path.try_exists()? {
        return Ok(());
    }
    let records = segment.decode_records();
    let csv = write_csv(records.iter().filter_map(|record| describe_record(record, |_| true)))?;
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(&csv)?;
    std::fs::create_dir_all(directory)?;
    Ok(write_private_file(&path, &encoder.finish()?)?)
}

#[test]
fn each_change_is_in_the_archive_or_in_the_trimmed_state() {
    let (directory, change_count) = (tempfile::tempdir().unwrap(), 5000);
    let mut state = quayvox_control::State::default();
    for index in 0..change_count {
        let operation = quayvox_routing::Operation::add_user(&format!("user{index}"));
        let change = quayvox_routing::Change::from(operation);
        state.apply_request(&quayvox_control::Request::new(index.to_string(), &change)).unwrap();
    }
    let recent_size = state.audit.get_size() / 2;
    archive_segments(directory.path(), &state.audit, recent_size, &mut HashSet::new()).unwrap();
    state.trim_audit(recent_size);

    let texts = directory.path().read_dir().unwrap().map(|entry| {
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        std::io::read_to_string(flate2::read::GzDecoder::new(file)).unwrap()
    });
    let archived_count = String::from_iter(texts).matches(",add user user").count();
    assert!(archived_count > 0);
    assert_eq!(archived_count + state.audit.iter().count(), change_count);
}
