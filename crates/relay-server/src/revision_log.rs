//! An append-only record of applied revisions, from which a checker can verify their order.

use std::fs::File;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Context;
use quayvox_node::side_output::SideOutput;
use quayvox_relay::RevisionSource;
use quayvox_routing::{ChainHash, Revision};

pub(crate) struct RevisionLog {
    output: SideOutput,
    reported_lost_count: u64,
}

impl RevisionLog {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        // Opening a named pipe only for writing blocks until it has a reader.
        let is_pipe = path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo());
        let file = (File::options().read(is_pipe).append(true).create(true).open(path))
            .with_context(|| format!("cannot open relay.revision_log {}", path.display()))?;
        Ok(Self { output: SideOutput::spawn("revision-log", file)?, reported_lost_count: 0 })
    }

    /// Writes a line for each revision with one system call, so that SIGKILL leaves no partial line.
    pub fn append_revisions(
        &mut self,
        revisions: impl Iterator<Item = (Revision, ChainHash)>,
        source: RevisionSource,
        is_current: bool,
    ) {
        let mut record = serde_json::json!({
            "unix_micros": SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            "pid": std::process::id(),
            "source": format!("{source:?}").to_lowercase(),
            "is_current": is_current,
        });
        let lines = revisions.map(|(revision, hash)| {
            record["lineage"] = revision.lineage.0.into();
            record["version"] = revision.version.0.into();
            record["hash"] = hash.get_prefix().into();
            format!("{record}\n")
        });
        self.output.queue_record(lines.collect::<String>().into());
        let lost_count = self.output.get_lost_count();
        if std::mem::replace(&mut self.reported_lost_count, lost_count) != lost_count {
            tracing::warn!(lost_count, "cannot append to relay.revision_log");
        }
    }
}

#[test]
fn opens_a_named_pipe_that_has_no_reader() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("pipe");
    // A child process would briefly hold the other tests' sockets, and so their ports.
    nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let (sender, result) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(RevisionLog::open(&path).is_ok()));
    assert_eq!(result.recv_timeout(std::time::Duration::from_secs(30)), Ok(true));
}
