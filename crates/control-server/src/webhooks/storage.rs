//! The outbox on disk, as one JSON line for each record. The loss of the file's end only causes
//! duplicates, so a line that does not parse is skipped.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::outbox::Record;
use crate::Server;

/// Holds the format's version.
const FILE_NAME: &str = "webhooks.v1.jsonl";
const SAVE_INTERVAL: Duration = Duration::from_millis(200);
/// The file is rewritten once it has this many expired records, and more of them than others.
const MIN_EXPIRED_COUNT: usize = 1000;

pub(super) fn load_records(data_directory: &Path) -> Vec<Record> {
    let bytes = fs::read(data_directory.join(FILE_NAME)).unwrap_or_default();
    bytes
        .split(|byte| *byte == b'\n')
        .filter_map(|line| serde_json::from_slice(line).ok())
        .collect()
}

fn write_records(path: &Path, records: &[Record], is_append: bool) -> io::Result<()> {
    let mut bytes = Vec::new();
    for record in records {
        serde_json::to_writer(&mut bytes, record)?;
        bytes.push(b'\n');
    }
    let target: PathBuf = if is_append { path.into() } else { path.with_extension("partial") };
    let mut options = OpenOptions::new();
    options.create(true).write(true).append(is_append).truncate(!is_append).mode(0o600);
    let mut file = options.open(&target)?;
    file.write_all(&bytes)?;
    file.sync_data()?;
    if is_append { Ok(()) } else { fs::rename(target, path) }
}

pub(super) async fn save_periodically(server: Arc<Server>) {
    let path = server.data_directory.join(FILE_NAME);
    // `None` until the file is known to end with a whole line.
    let (mut line_count, mut saved_index) = (None, 0);
    let mut has_failed = false;
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let (records, end_index, kept_count) = {
            let outbox = &server.webhooks.lock_state().outbox;
            if outbox.get_end_index() == saved_index {
                continue;
            }
            let max_count = 2 * outbox.count_records() + MIN_EXPIRED_COUNT;
            let kept_count = line_count.filter(|count| *count <= max_count);
            let records = outbox.iter_records(kept_count.map_or(0, |_| saved_index));
            let records = Vec::from_iter(records.map(|(record, _)| record.clone()));
            (records, outbox.get_end_index(), kept_count)
        };
        match tokio::task::block_in_place(|| write_records(&path, &records, kept_count.is_some())) {
            Ok(()) => {
                line_count = Some(kept_count.unwrap_or(0) + records.len());
                (saved_index, has_failed) = (end_index, false);
            }
            Err(error) => {
                line_count = None;
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!(%error, "cannot save {FILE_NAME}");
                }
            }
        }
    }
}
