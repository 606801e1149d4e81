//! Restores from a backup, which is the encoded replicated state.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use quayvox_control::{MAX_REQUEST_SIZE, State, create_genesis_from_backup};
use quayvox_node::{Credentials, NodeConfig};
use quayvox_routing::{Node, NodeId, Role, Topology};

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

/// Validates `backup`. If it exceeds one log entry, audit records are dropped, the oldest first.
pub fn fit_into_request(mut backup: Bytes) -> anyhow::Result<Bytes> {
    let mut state = decode_backup(&backup)?;
    let max_size = MAX_REQUEST_SIZE - REQUEST_OVERHEAD;
    if backup.len() > max_size {
        state.trim_audit(MAX_REQUEST_SIZE / 2);
        backup = state.encode().into();
    }
    if backup.len() > max_size {
        // The log also holds the snapshot from which it replays.
        state.audit = Default::default();
        backup = state.encode().into();
    }
    Ok(backup)
}

fn resolve_new_addresses(
    topology: &Topology,
    new_addresses: &[(String, SocketAddr)],
) -> anyhow::Result<Vec<(NodeId, SocketAddr)>> {
    let (mut moved, mut resolved) = (topology.clone(), Vec::new());
    for &(ref name, address) in new_addresses {
        let node = topology.find_node(name).filter(|node| node.role == Role::Control);
        let node = node.with_context(|| format!("the backup lists no control node {name:?}"))?;
        ensure!(
            !address.ip().is_unspecified() && address.port() != 0,
            "the new address of {name:?} must be one that its peers can reach, got {address}"
        );
        moved.nodes.insert(node.id, Node { address, api_address: Some(address), ..node.clone() });
        resolved.push((node.id, address));
    }
    moved.check_new_addresses(topology)?;
    Ok(resolved)
}

/// Writes a backup to a stopped control node's empty or damaged `data_dir`, for a cluster that has
/// lost every control disk. The node then starts as recovering. `new_addresses` are by node name.
pub fn restore_disk(
    config: &NodeConfig,
    backup_path: &Path,
    new_addresses: &[(String, SocketAddr)],
) -> anyhow::Result<()> {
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
    let new_addresses = resolve_new_addresses(&state.snapshot.topology, new_addresses)?;
    let (mut disk, contents) = crate::open_disk(config, &credentials)?;
    ensure!(
        contents.is_damaged || quayvox_control::read_stored_topology(&contents.entries).is_none(),
        "data_dir {:?} is not empty; use `quayvox ctl restore`",
        config.data_dir
    );
    Ok(disk.write(&create_genesis_from_backup(state, &new_addresses))?)
}
