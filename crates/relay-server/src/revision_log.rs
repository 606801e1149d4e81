//! An append-only record of applied revisions, from which a checker can verify their order.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Context;
use quayvox_relay::RevisionSource;
use quayvox_routing::Snapshot;

pub(crate) struct RevisionLog {
    file: File,
}

impl RevisionLog {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = (File::options().append(true).create(true).open(path))
            .with_context(|| format!("cannot open relay.revision_log {}", path.display()))?;
        Ok(Self { file })
    }

    /// Writes one line with one system call, so that SIGKILL leaves no partial line.
    pub fn append_revision(
        &mut self,
        snapshot: &Snapshot,
        source: RevisionSource,
        is_current: bool,
    ) {
        let record = serde_json::json!({
            "unix_micros": SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            "pid": std::process::id(),
            "lineage": snapshot.revision.lineage,
            "version": snapshot.revision.version,
            "hash": snapshot.hash.get_prefix(),
            "source": format!("{source:?}").to_lowercase(),
            "is_current": is_current,
        });
        if let Err(error) = self.file.write_all(format!("{record}\n").as_bytes()) {
            tracing::warn!(%error, "cannot append to relay.revision_log");
        }
    }
}
