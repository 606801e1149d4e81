//! What lets a bridge restart with no control node: its lines, and their certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use quayvox_api::types::LineDirectory;
use quayvox_node::files::write_private_file;
use quayvox_node::pki::TlsCredentials;
use quayvox_routing::{NodeId, Revision, UserId};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "lines.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct SlotCredentials {
    /// Names the bridge's own certificate and the CA's rotation at the time of issue. When either
    /// changes, the slot gets a new key and certificate.
    pub epoch: String,
    pub tls: TlsCredentials,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoredLines {
    pub node: NodeId,
    pub revision: Revision,
    /// Without its calls.
    pub directory: LineDirectory,
    pub credentials: BTreeMap<UserId, SlotCredentials>,
    pub informed_bridges: BTreeSet<NodeId>,
}

pub struct Store {
    path: PathBuf,
    /// The last contents that were written, without their revision.
    written: Vec<u8>,
}

impl Store {
    /// Control nodes supply everything again, so an unreadable file counts as absent.
    pub fn open(data_dir: &Path, node: NodeId) -> std::io::Result<(Self, Option<StoredLines>)> {
        std::fs::create_dir_all(data_dir)?;
        let path = data_dir.join(FILE_NAME);
        let stored = std::fs::read(&path).ok().and_then(|bytes| {
            let stored = serde_json::from_slice::<StoredLines>(&bytes);
            stored.inspect_err(|error| tracing::warn!(%error, ?path, "ignoring the file")).ok()
        });
        Ok((Self { path, written: Vec::new() }, stored.filter(|stored| stored.node == node)))
    }

    /// Writes nothing if only calls or the revision have changed.
    pub fn save_lines(&mut self, mut lines: StoredLines) -> anyhow::Result<()> {
        lines.directory.digest = 0;
        for slot in lines.directory.lines.iter_mut().flat_map(|line| &mut line.slots) {
            (slot.call, slot.callee) = (None, None);
        }
        let revision = std::mem::take(&mut lines.revision);
        let contents = serde_json::to_vec(&lines)?;
        if contents != self.written {
            write_private_file(
                &self.path,
                &serde_json::to_vec(&StoredLines { revision, ..lines })?,
            )?;
            self.written = contents;
        }
        Ok(())
    }
}
