//! Calls that a device authenticates with its certificate, from a thread with no Tokio runtime.

use futures_util::StreamExt;
use quayvox_routing::Topology;

use super::{Client, ClientConfig, Request, RequestError};
use crate::types::{CredentialsCheck, CredentialsUpdate};

/// Each concurrent check opens a connection, whose handshake costs more than a check.
const CHECKS_PER_CONNECTION: usize = 8;

/// Returns one result for each of `checks`.
pub fn check_credentials_blocking(
    config: ClientConfig,
    checks: &[CredentialsCheck],
) -> Result<Vec<Result<CredentialsUpdate, RequestError>>, RequestError> {
    run_blocking(config, async |client| {
        let requests = checks.iter().map(|check| {
            client.fetch_json(Request::post_json("/v1/certificates/check", check).mark_read_only())
        });
        Ok(futures_util::stream::iter(requests)
            .buffered(checks.len() / CHECKS_PER_CONNECTION + 1)
            .collect()
            .await)
    })
}

pub fn fetch_topology_blocking(config: ClientConfig) -> Result<Topology, RequestError> {
    run_blocking(config, async |client| {
        let bodies = client.broadcast_request(&Request::get("/v1/topology")).await;
        let topologies = bodies.iter().flatten().flat_map(|body| serde_json::from_slice(body));
        let newest = topologies.max_by_key(|topology: &Topology| topology.revision);
        newest.ok_or_else(|| RequestError::Refused("no control node sent a topology".into()))
    })
}

fn run_blocking<T>(
    config: ClientConfig,
    call: impl AsyncFnOnce(Client) -> Result<T, RequestError>,
) -> Result<T, RequestError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|error| RequestError::Refused(error.to_string()))?;
    let client = Client::new(config).map_err(|error| RequestError::Refused(error.to_string()))?;
    runtime.block_on(call(client))
}
