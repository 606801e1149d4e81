//! The files of a data directory: `recorder.json`, and `YYYY-MM-DDTHH/MM-RANDOM.qvr` in UTC.
//!
//! A record is in a file of the minute in which it happened, however late it arrives. A query
//! therefore finds its files by name, in a time that does not depend on the store's size.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use quayvox_node::files::{parse_file, write_private_file};
use quayvox_protocol::storage::ClusterId;
use serde::{Deserialize, Serialize};

const MANIFEST_NAME: &str = "recorder.json";
const FORMAT_VERSION: u32 = 3;
pub(super) const MINUTE_MS: i64 = 60_000;

#[derive(Serialize, Deserialize)]
struct Manifest {
    format_version: u32,
    cluster: String,
}

/// Creates `directory` for `cluster`, or checks that it belongs to it.
pub(super) fn claim_directory(directory: &Path, cluster: ClusterId) -> anyhow::Result<()> {
    let (path, cluster) = (directory.join(MANIFEST_NAME), format!("{:016x}", cluster.0));
    if !path.exists() {
        create_private_directory(directory)
            .with_context(|| format!("cannot create data_dir {}", directory.display()))?;
        super::BackfillProgress::Unstarted.write_file(directory)?;
        let manifest = serde_json::to_vec(&Manifest { format_version: FORMAT_VERSION, cluster })?;
        return Ok(write_private_file(&path, &manifest)?);
    }
    let manifest: Manifest = parse_file(&path, "manifest", |text| serde_json::from_str(text))?;
    ensure!(
        manifest.format_version == FORMAT_VERSION,
        "format_version in {} must be {FORMAT_VERSION}, got {}; upgrade quayvox",
        path.display(),
        manifest.format_version
    );
    ensure!(
        manifest.cluster == cluster,
        "data_dir {} belongs to cluster {}, but the credentials to cluster {cluster}",
        directory.display(),
        manifest.cluster
    );
    Ok(())
}

pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    std::os::unix::fs::DirBuilderExt::mode(fs::DirBuilder::new().recursive(true), 0o700)
        .create(path)
}

/// `hour` is a Unix time in hours.
pub(super) fn format_hour(hour: i64) -> String {
    let time = Timestamp::from_second(hour.saturating_mul(3600)).unwrap_or_default();
    time.strftime("%Y-%m-%dT%H").to_string()
}

pub(super) fn create_segment_name(minute: i64) -> String {
    format!("{}/{:02}-{:016x}.qvr", format_hour(minute / 60), minute % 60, rand::random::<u64>())
}

pub(super) fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}

/// Returns the hours that have a directory, oldest first.
pub(super) fn list_hours(directory: &Path) -> io::Result<Vec<i64>> {
    let parse_hour = |name: String| format!("{name}:00Z").parse().map(Timestamp::as_second).ok();
    Ok(list_names(directory)?.into_iter().filter_map(parse_hour).map(|time| time / 3600).collect())
}

/// Returns the minute and name of each segment of `hour`, oldest first.
pub(super) fn list_segments(directory: &Path, hour: i64) -> io::Result<Vec<(i64, String)>> {
    let parent = format_hour(hour);
    let parse_name = |name: String| {
        let minute: u8 = name.strip_suffix(".qvr")?.split_once('-')?.0.parse().ok()?;
        Some((hour * 60 + i64::from(minute), format!("{parent}/{name}")))
    };
    Ok(list_names(&directory.join(&parent))?.into_iter().filter_map(parse_name).collect())
}
