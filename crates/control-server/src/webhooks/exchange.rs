//! Copies the other control nodes' outboxes, so that any node can continue a delivery.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quayvox_api::{Client, Request};
use quayvox_control::Status;
use quayvox_node::{Credentials, build_client_config};
use quayvox_routing::{NodeId, Role};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::outbox::Record;
use crate::Server;

const FETCH_INTERVAL: Duration = Duration::from_millis(250);
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PAGE_LENGTH: usize = 1000;
/// Nodes that start, or get their first webhook, together must find each other, or each would post.
const MIN_STARTUP_DURATION: Duration = Duration::from_secs(1);

/// How much of a node's outbox another has.
#[derive(Clone, Copy, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OutboxCursor {
    /// Drawn at each start of the node, which renumbers its records.
    run: u64,
    index: u64,
}

#[derive(Serialize, Deserialize)]
pub struct OutboxPage {
    records: Vec<Record>,
    next: OutboxCursor,
    report: PeerReport,
}

/// The least one posts first: the leader, and then the nodes of lower ids.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Precedence {
    is_follower: bool,
    is_recovering: bool,
    node: NodeId,
}

impl Precedence {
    pub fn from_status(status: &Status) -> Self {
        Self {
            is_follower: !status.is_leader(),
            is_recovering: status.is_recovering,
            node: status.node,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct PeerReport {
    /// `None` if the node knows no webhook.
    pub precedence: Option<Precedence>,
    /// Why the node's own attempts fail, by the webhook's id.
    pub errors: BTreeMap<String, String>,
}

impl super::Webhooks {
    pub fn read_page(&self, status: &Status, cursor: OutboxCursor) -> OutboxPage {
        let outbox = &self.lock_state().outbox;
        let mut index = if cursor.run == self.run { cursor.index } else { 0 };
        let records = outbox.iter_records(index).take(MAX_PAGE_LENGTH).map(|(record, next)| {
            index = next;
            record.clone()
        });
        let errors = (outbox.receivers.iter())
            .filter_map(|(id, receiver)| Some((id.clone(), receiver.queue.get_error()?.into())));
        let precedence = (!outbox.receivers.is_empty()).then(|| Precedence::from_status(status));
        let (records, report) =
            (records.collect(), PeerReport { precedence, errors: errors.collect() });
        OutboxPage { records, next: OutboxCursor { run: self.run, index }, report }
    }
}

struct Peer {
    node: NodeId,
    /// `None` after a failure, which a renewal of this node's credentials may have caused.
    client: Option<Client>,
    cursor: OutboxCursor,
}

impl Peer {
    async fn fetch_records(
        &mut self,
        server: &Server,
        address: SocketAddr,
        credentials_path: &Path,
    ) -> anyhow::Result<()> {
        let create_client = || {
            let credentials = Credentials::load(credentials_path)?;
            let client = Client::new(build_client_config(&[address], &credentials.tls))?;
            anyhow::Ok(client.with_timeout(FETCH_TIMEOUT))
        };
        let client = self.client.take().map_or_else(|| block_in_place(create_client), Ok)?;
        loop {
            let request = Request::get("/v1/webhooks/outbox").with_query(&self.cursor);
            let body = client.broadcast_request(&request).await.remove(0)?;
            let page: OutboxPage = serde_json::from_slice(&body)?;
            let (now, time_ms) = (Instant::now(), server.control.get_time().as_millisecond());
            let is_last = page.records.len() < MAX_PAGE_LENGTH;
            let mut state = server.webhooks.lock_state();
            page.records
                .into_iter()
                .for_each(|record| state.outbox.merge_record(now, time_ms, record));
            state.peer_reports.insert(self.node, page.report);
            self.cursor = page.next;
            if is_last {
                self.client = Some(client);
                return Ok(());
            }
        }
    }
}

pub(super) async fn fetch_periodically(server: Arc<Server>, credentials_path: PathBuf) {
    let mut peers = BTreeMap::<SocketAddr, Peer>::new();
    let mut started_at = Instant::now();
    loop {
        tokio::time::sleep(FETCH_INTERVAL).await;
        let state = server.control.get_state();
        if state.webhooks.is_empty() {
            started_at = Instant::now();
            server.webhooks.lock_state().has_asked_peers = false;
            continue;
        }
        let nodes = state.get_topology().iter_nodes(Role::Control);
        let nodes = nodes.filter(|node| node.id != state.status.node);
        let addresses = nodes.map(|node| (node.api_address.unwrap_or(node.address), node.id));
        peers = BTreeMap::from_iter(addresses.map(|(address, node)| {
            let known = peers.remove(&address).filter(|peer| peer.node == node);
            (address, known.unwrap_or(Peer { node, client: None, cursor: OutboxCursor::default() }))
        }));
        drop(state);
        let (server, credentials_path) = (&*server, &*credentials_path);
        join_all(peers.iter_mut().map(|(address, peer)| async move {
            if let Err(error) = peer.fetch_records(server, *address, credentials_path).await {
                tracing::debug!(%address, "cannot fetch the outbox of webhooks: {error:#}");
                server.webhooks.lock_state().peer_reports.remove(&peer.node);
            }
        }))
        .await;
        let mut state = server.webhooks.lock_state();
        state.peer_reports.retain(|node, _| peers.values().any(|peer| peer.node == *node));
        state.has_asked_peers = started_at.elapsed() >= MIN_STARTUP_DURATION;
    }
}
