//! Copies the hours that another control node has covered better, so that a restart, a partition or
//! a replacement leaves no gap.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use quayvox_api::{Client, Request};
use quayvox_node::{Credentials, build_client_config};
use quayvox_routing::{Node, Role};
use tokio::task::block_in_place;

use super::HOUR_S;
use crate::Server;

/// The interval starts short, for a node that has just started, and doubles after each fetch.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FETCH_INTERVAL: Duration = Duration::from_secs(300);
/// Healthy nodes differ by a sample or two, which is not worth a copy.
const MIN_GAIN_DIVISOR: u64 = 1000;

pub async fn fetch_periodically(server: Arc<Server>, credentials_path: PathBuf) {
    let mut interval = MIN_FETCH_INTERVAL;
    loop {
        tokio::time::sleep(interval).await;
        interval = MAX_FETCH_INTERVAL.min(2 * interval);
        let (topology, own_id) = {
            let state = server.control.get_state();
            (state.snapshot.topology.clone(), state.status.node)
        };
        for peer in topology.iter_nodes(Role::Control).filter(|node| node.id != own_id) {
            // The status reports an unreachable node, and one of 0.2.1 has no history.
            if let Err(error) = fetch_hours(&server, peer, &credentials_path).await {
                tracing::debug!(peer = &*peer.name, "cannot copy the history: {error:#}");
            }
        }
    }
}

async fn fetch_hours(server: &Server, peer: &Node, credentials_path: &Path) -> anyhow::Result<()> {
    // A renewal replaces the file.
    let credentials = block_in_place(|| Credentials::load(credentials_path))?;
    let address = peer.api_address.unwrap_or(peer.address);
    let client = Client::new(build_client_config(&[address], &credentials.tls))?;
    let offered: BTreeMap<i64, u64> = client.fetch_json(Request::get("/v1/history/hours")).await?;
    let own = server.history.list_hours();
    let now_s = server.control.get_time().as_second();
    for (&start, &coverage) in offered.range(..=now_s - HOUR_S).rev() {
        if server.history.find_oldest_retained() > Some(start) {
            break;
        }
        if own.get(&start).is_none_or(|own| coverage > own + own / MIN_GAIN_DIVISOR) {
            let bytes =
                client.send_request(Request::get(&format!("/v1/history/hours/{start}"))).await?;
            // One damaged file must not hold back the older ones.
            if let Err(error) = block_in_place(|| server.history.import_file(start, &bytes)) {
                tracing::warn!(peer = &*peer.name, start, %error, "cannot copy an hour of history");
            }
        }
    }
    Ok(())
}
