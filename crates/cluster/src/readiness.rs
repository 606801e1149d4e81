//! Waits for a starting cluster.

use std::time::{Duration, Instant};

use anyhow::ensure;
use quayvox_api::Client;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Returns once each node in `node_names` is healthy and a linearizable read succeeds. An error of
/// `check_processes`, which is called between polls, ends the wait. A long wait prints its reason.
pub async fn wait_until_ready(
    client: &Client,
    node_names: &[&str],
    timeout: Duration,
    mut check_processes: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + timeout;
    let mut next_progress_at = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let result = check_readiness(client, node_names).await;
        check_processes()?;
        let Err(reason) = result else { return Ok(()) };
        ensure!(Instant::now() < deadline, "the cluster is not ready after {timeout:?}: {reason}");
        if Instant::now() >= next_progress_at {
            next_progress_at += PROGRESS_INTERVAL;
            eprintln!("The cluster is not ready yet: {reason}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn check_readiness(client: &Client, node_names: &[&str]) -> anyhow::Result<()> {
    let status = client.get_status().await?;
    ensure!(status.has_majority, "the control nodes have no majority: {}", status.message);
    for node in status.nodes.iter().filter(|node| node_names.contains(&node.name.as_str())) {
        ensure!(node.health.is_operational(), "node {} is {:?}", node.name, node.health);
    }
    client.get_snapshot().await?;
    Ok(())
}
