//! Restores from a backup, which is the encoded replicated state.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use quayvox_control::{MAX_REQUEST_SIZE, State, create_genesis_from_backup};
use quayvox_node::{Credentials, NodeConfig};

/// The bytes that a restore request needs besides the backup.
const REQUEST_OVERHEAD: usize = 64 * 1024;

fn decode_backup(backup: &[u8]) -> anyhow::Result<State> {
    State::decode(backup)
        .context("the file is not a usable backup; `quayvox ctl backup` writes one")
}

/// Returns the Unix time, which exceeds the lineage of any earlier restore or forced recovery.
pub fn get_min_lineage() -> u32 {
    jiff::Timestamp::now().as_second().try_into().unwrap_or_default()
}

/// Validates `backup`. If it exceeds one log entry, its oldest audit records are dropped.
pub fn fit_into_request(backup: Bytes) -> anyhow::Result<Bytes> {
    let mut state = decode_backup(&backup)?;
    if backup.len() + REQUEST_OVERHEAD <= MAX_REQUEST_SIZE {
        return Ok(backup);
    }
    state.trim_audit(MAX_REQUEST_SIZE / 2);
    Ok(state.encode().into())
}

/// Writes a backup to a stopped control node's empty or damaged `data_dir`, for a cluster that has
/// lost every control disk. The node then starts as recovering.
pub fn restore_disk(config: &NodeConfig, backup_path: &Path) -> anyhow::Result<()> {
    let backup =
        std::fs::read(backup_path).with_context(|| format!("cannot read {backup_path:?}"))?;
    let state = decode_backup(&backup)?;
    let credentials = Credentials::load(&config.credentials)?;
    let (node, _) = crate::find_own_node(&credentials)?;
    ensure!(
        state.snapshot.topology.nodes.get(&node.id).is_some_and(|listed| listed.name == node.name),
        "the backup does not list control node {:?}; restore it on a node that existed then",
        node.name
    );
    let (mut disk, contents) = crate::open_disk(config, &credentials)?;
    ensure!(
        contents.is_damaged || quayvox_control::read_stored_topology(&contents.entries).is_none(),
        "data_dir {:?} is not empty; use `quayvox ctl restore`",
        config.data_dir
    );
    Ok(disk.write(&create_genesis_from_backup(state))?)
}
