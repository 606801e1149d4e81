//! Fetches the files of the route archive that a new or long absent control node lacks.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quayvox_api::{Client, Request};
use quayvox_node::{Credentials, build_client_config};
use quayvox_protocol::transport::Identity;
use quayvox_routing::Role;
use tokio::task::block_in_place;

use crate::{Server, route_archive};

const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_hours(1);
/// A file of 64 MiB takes 270 s on a line of 2 Mbit/s.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_mins(15);

pub async fn backfill_periodically(server: Arc<Server>, credentials_path: PathBuf) {
    let mut retry_interval = MIN_INTERVAL;
    loop {
        let interval = match backfill_from_peers(&server, &credentials_path).await {
            Ok(()) => MAX_INTERVAL,
            Err(error) => {
                // Other nodes may only be starting.
                if retry_interval > Duration::from_mins(1) {
                    tracing::warn!("data_dir/route-archive may be incomplete: {error:#}");
                }
                retry_interval = (retry_interval * 2).min(MAX_INTERVAL);
                retry_interval / 2
            }
        };
        tokio::time::sleep(interval).await;
    }
}

async fn backfill_from_peers(server: &Server, credentials_path: &Path) -> anyhow::Result<()> {
    let credentials = block_in_place(|| Credentials::load(credentials_path))?;
    let identity = credentials.parse_identity()?;
    let mut peers = Vec::from_iter(
        server.control.get_state().get_topology().iter_nodes(Role::Control).cloned(),
    );
    let own = peers.extract_if(.., |node| Identity::Control(node.id) == identity).next();
    // Speech needs the lines between sites.
    peers.sort_by_key(|peer| own.as_ref().is_none_or(|own| own.site != peer.site));
    let mut result = Ok(());
    for peer in &peers {
        let address = peer.api_address.unwrap_or(peer.address);
        let copied = fetch_needed_files(&server.data_directory, address, &credentials).await;
        result = copied.with_context(|| format!("cannot copy from {}", peer.name)).and(result);
    }
    result.and_then(|()| block_in_place(|| route_archive::mark_complete(&server.data_directory)))
}

async fn fetch_needed_files(
    data_directory: &Path,
    address: SocketAddr,
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let client = Client::new(build_client_config(&[address], &credentials.tls))?;
    let names: Vec<String> = client.fetch_json(Request::get("/v1/route-archive")).await?;
    let mut result = Ok(());
    for name in names {
        if block_in_place(|| route_archive::is_file_needed(data_directory, &name))? {
            let request = Request::get("/v1/route-archive/file").with_query(&[("name", &name)]);
            let content = client.with_timeout(DOWNLOAD_TIMEOUT).send_request(request).await?;
            let added = block_in_place(|| route_archive::add_file(data_directory, &name, &content));
            result = added.with_context(|| format!("cannot store {name:?}")).and(result);
        }
    }
    result
}
