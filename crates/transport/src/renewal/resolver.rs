//! Resolves a node's DNS name after a failed connection, on a thread that nothing waits for.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

use quayvox_routing::{Node, NodeId, Topology};

use super::Output;
use crate::QuicTransport;

const MAX_QUEUED_LOOKUP_COUNT: usize = 64;
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lookup {
    /// Finds the address for the next connection to the node.
    Redirect,
    /// Asks whichever relays now have the name for their topology.
    Discover,
}

/// Returns the addresses of the DNS name of `node` that have its IP version; none if the lookup fails.
pub fn resolve_host(node: &Node) -> Vec<SocketAddr> {
    let addresses =
        node.host.iter().flat_map(|host| (&**host, node.address.port()).to_socket_addrs());
    addresses.flatten().filter(|address| address.is_ipv4() == node.address.is_ipv4()).collect()
}

/// With `uses_dns`, it blocks, and adds the addresses of the control nodes' names.
pub fn collect_api_addresses(topology: &Topology, uses_dns: bool) -> Vec<SocketAddr> {
    let mut addresses = Vec::new();
    for node in topology.nodes.values() {
        let Some(listed) = node.api_address else { continue };
        let resolved = uses_dns.then(|| resolve_host(node)).into_iter().flatten();
        let resolved = resolved.map(|address| SocketAddr::new(address.ip(), listed.port()));
        addresses.extend(resolved.filter(|address| *address != listed).chain([listed]));
    }
    addresses
}

/// Follows nodes' DNS names for a transport that has no `Renewal`.
pub struct NodeResolver {
    lookups: SyncSender<(Lookup, Node)>,
    outputs: Receiver<Output>,
}

impl NodeResolver {
    pub fn spawn() -> io::Result<Self> {
        let (sender, outputs) = channel();
        Ok(Self { lookups: spawn_resolver(sender)?, outputs })
    }

    /// Never blocks.
    pub fn update_addresses(&self, topology: &Topology, transport: &mut QuicTransport) {
        request_redirects(&self.lookups, topology, transport);
        while let Ok(Output::Redirect { node, listed, next }) = self.outputs.try_recv() {
            transport.replace_address(node, listed, next);
        }
    }
}

pub(super) fn request_redirects(
    lookups: &SyncSender<(Lookup, Node)>,
    topology: &Topology,
    transport: &mut QuicTransport,
) {
    while let Some(id) = transport.poll_unreachable_node() {
        if let Some(node) = topology.nodes.get(&id).filter(|node| node.host.is_some()) {
            let _ = lookups.try_send((Lookup::Redirect, node.clone()));
        }
    }
}

/// The thread exits when the returned sender is dropped.
pub(super) fn spawn_resolver(outputs: Sender<Output>) -> io::Result<SyncSender<(Lookup, Node)>> {
    let (sender, lookups) = sync_channel::<(Lookup, Node)>(MAX_QUEUED_LOOKUP_COUNT);
    std::thread::Builder::new().name("resolver".into()).spawn(move || {
        let mut candidates = BTreeMap::<NodeId, Candidates>::new();
        while let Ok(first) = lookups.recv() {
            let batch = std::iter::once(first).chain(lookups.try_iter());
            let batch = BTreeMap::from_iter(batch.map(|(lookup, node)| ((lookup, node.id), node)));
            for ((lookup, id), node) in batch {
                let resolved = resolve_host(&node);
                let _ = outputs.send(match lookup {
                    Lookup::Discover => Output::QueryRelays(resolved),
                    Lookup::Redirect => {
                        let next =
                            candidates.entry(id).or_default().select_next(node.address, resolved);
                        Output::Redirect { node: id, listed: node.address, next }
                    }
                });
            }
            std::thread::sleep(MIN_LOOKUP_INTERVAL);
        }
    })?;
    Ok(sender)
}

#[derive(Default)]
struct Candidates {
    /// The last answer that was not empty.
    resolved: Vec<SocketAddr>,
    failure_count: usize,
}

impl Candidates {
    /// Cycles through the resolved addresses and `listed`, because DNS may be wrong too.
    fn select_next(&mut self, listed: SocketAddr, mut resolved: Vec<SocketAddr>) -> SocketAddr {
        resolved.sort();
        if !resolved.is_empty() && resolved != self.resolved {
            *self = Self { resolved, failure_count: 0 };
        }
        let index = self.failure_count % (self.resolved.len() + 1);
        self.failure_count += 1;
        self.resolved.get(index).copied().unwrap_or(listed)
    }
}

#[test]
fn keeps_the_last_answer_and_the_listed_address_through_a_dns_outage() {
    let [listed, first, second] = [1, 2, 3].map(|host| SocketAddr::from(([192, 0, 2, host], 7400)));
    let mut candidates = Candidates::default();
    let answers = [vec![], vec![first], vec![], vec![], vec![second]];
    let selected = answers.map(|resolved| candidates.select_next(listed, resolved));
    assert_eq!(selected, [listed, first, listed, first, second]);
}
