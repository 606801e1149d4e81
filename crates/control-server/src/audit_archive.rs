//! Copies audit records to files in `data_dir`, long before the replicated state drops them.

use std::collections::HashSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use flate2::Compression;
use flate2::write::GzEncoder;
use quayvox_control::{AuditSegment, MAX_AUDIT_SIZE};
use quayvox_node::files::write_private_file;
use quayvox_routing::Revision;

use crate::Server;
use crate::routes::{describe_record, write_csv};

const DIRECTORY_NAME: &str = "audit-archive";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub async fn archive_old_records(server: Arc<Server>, data_directory: PathBuf) {
    let directory = data_directory.join(DIRECTORY_NAME);
    let mut archived_digests = HashSet::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let audit = server.control.get_state().audit.clone();
        let iter_due = || audit.iter_segments_beyond(MAX_AUDIT_SIZE / 2);
        let result =
            iter_due().filter(|segment| !archived_digests.contains(&segment.digest)).try_for_each(
                |segment| tokio::task::block_in_place(|| write_segment(&directory, segment)),
            );
        match result {
            Ok(()) => archived_digests = iter_due().map(|segment| segment.digest).collect(),
            Err(error) => {
                tracing::error!("cannot archive audit records in {directory:?}: {error:#}");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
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
