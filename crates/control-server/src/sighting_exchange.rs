//! Fetches the other control nodes' last reports of pooled devices. Relays report only current
//! sessions, so a node that was down or cut off has missed a device that was used meanwhile.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use quayvox_api::{Client, Request};
use quayvox_node::{Credentials, build_client_config};
use quayvox_routing::{Lineage, Role, UserId, UserKind};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::Server;
use crate::handle::Input;
use crate::soft_state::sightings::Sighting;
use crate::state::NodeState;

/// The interval starts short, for a node that has just started, and doubles after each fetch.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(500);
const MAX_FETCH_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct SharedSightings {
    /// A restore can reassign the ids.
    lineage: Lineage,
    sightings: Vec<(UserId, Sighting)>,
}

impl SharedSightings {
    pub fn from_state(state: &NodeState) -> Self {
        let devices = state.snapshot.iter_users(UserKind::Device);
        let sightings = devices.filter_map(|device| {
            Some((device.id, state.soft.sightings.find_sighting(device.id)?.clone()))
        });
        Self { lineage: state.snapshot.revision.lineage, sightings: sightings.collect() }
    }
}

pub(crate) async fn fetch_periodically(server: Arc<Server>, credentials_path: PathBuf) {
    let mut interval = MIN_FETCH_INTERVAL;
    loop {
        tokio::time::sleep(interval).await;
        interval = MAX_FETCH_INTERVAL.min(2 * interval);
        if let Err(error) = fetch_sightings(&server, &credentials_path).await {
            tracing::warn!("cannot fetch the devices' last contacts: {error:#}");
        }
    }
}

async fn fetch_sightings(server: &Server, credentials_path: &Path) -> anyhow::Result<()> {
    let state = server.control.get_state();
    let peers = state.get_topology().iter_nodes(Role::Control);
    let peers = peers.filter(|node| node.id != state.status.node);
    let addresses = Vec::from_iter(peers.map(|node| node.api_address.unwrap_or(node.address)));
    if addresses.is_empty() || state.snapshot.iter_users(UserKind::Device).next().is_none() {
        return Ok(());
    }
    // A renewal replaces the file.
    let credentials = block_in_place(|| Credentials::load(credentials_path))?;
    let client = Client::new(build_client_config(&addresses, &credentials.tls))?;
    for body in client.broadcast_request(&Request::get("/v1/sightings")).await.iter().flatten() {
        let shared: SharedSightings = block_in_place(|| serde_json::from_slice(body))?;
        if shared.lineage == state.snapshot.revision.lineage {
            server.control.send_input(Input::MergeSightings(shared.sightings));
        }
    }
    Ok(())
}
