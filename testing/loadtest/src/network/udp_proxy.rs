//! Carries QUIC and trunk datagrams between servers.
//!
//! The proxy has one socket for each node of the cluster, and a local node advertises its proxy
//! socket. A datagram from node A to B's proxy socket is impaired, and then sent from A's proxy
//! socket to node B, so B's reply takes the same path back. A client from outside the run, such
//! as a real headset, gets a socket of its own, and counts as being at the node that it sends to.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use quayvox_harness::history::{TimerStats, Traffic};
use quayvox_harness::network::{Endpoint, EndpointKind, WiredNetwork};
use quayvox_harness::{HarnessTime, TimerQueue};
use quayvox_node::udp::bind_server_socket;

use super::{AddressTable, Environment, NodeAddresses, RunEvent, SocketPoller};
use crate::clock::HarnessClock;
use crate::record::{PeerTraffic, WorkerRecord};
use crate::threads::{CommandThread, count_cores};

const COMMAND_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each thread draws a link's outages separately, so a cluster of the port's size gets only one.
const LOCAL_NODES_PER_THREAD: usize = 18;
/// A busy relay sends to each other relay of its site at each tick, or 1,300 times a second.
const MESH_LINKS_PER_THREAD: usize = 24;
const MIN_CORES_PER_THREAD: usize = 4;
/// After a datagram, the thread sleeps this long instead of waking for the next one, which would cost
/// its sender too. It adds about as much delay as a switched LAN. See `journal/load-generator.md`.
const BUSY_POLL_INTERVAL: Duration = Duration::from_micros(200);
const MAX_CLIENT_COUNT: usize = 256;
/// An overloaded thread drops datagrams past this limit or `MAX_LATENESS`, as a router would. Each
/// counts as a late timer, so the run is reported as invalid.
const MAX_DELAYED_BYTE_COUNT: usize = 32 << 20;
const MAX_LATENESS: Duration = Duration::from_millis(500);

enum ProxyCommand {
    Event(RunEvent),
    SetAffinity(Vec<usize>),
}

pub struct UdpProxy {
    threads: Vec<CommandThread<ProxyCommand>>,
    busy_ns: Arc<AtomicU64>,
}

impl UdpProxy {
    /// Binds `addresses[index]` as the proxy socket of the node at `index`.
    pub fn start(
        environment: &Environment,
        addresses: &[SocketAddr],
        local_node_indexes: &[usize],
    ) -> anyhow::Result<Self> {
        let sockets = addresses.iter().map(|&address| bind_server_socket(address).map(Arc::new));
        let sockets: Vec<_> = sockets.collect::<Result<_, _>>()?;
        let endpoints =
            Vec::from_iter(environment.addresses.nodes.iter().map(|node| node.endpoint));
        let thread_count = count_threads(&endpoints, local_node_indexes)
            .min(count_cores().div_ceil(MIN_CORES_PER_THREAD));
        let busy_ns = Arc::<AtomicU64>::default();
        let start_thread = |thread_index| {
            let mut poller = SocketPoller::new(environment.clock.clone())?;
            for index in (thread_index..sockets.len()).step_by(thread_count) {
                poller.insert_socket(index, sockets[index].clone())?;
            }
            let forwarder = Forwarder {
                clock: environment.clock.clone(),
                addresses: environment.addresses.clone(),
                paths: environment.create_wired_network(),
                sockets: sockets.clone(),
                clients: Vec::new(),
                delayed: TimerQueue::new(),
                delayed_byte_count: 0,
                traffic: PeerTraffic::default(),
                timers: TimerStats::default(),
                busy_ns: busy_ns.clone(),
            };
            CommandThread::spawn("proxy", move |commands| forwarder.run_loop(poller, &commands))
        };
        Ok(Self {
            threads: (0..thread_count).map(start_thread).collect::<Result<_, _>>()?,
            busy_ns,
        })
    }

    pub fn send_event(&self, event: &RunEvent) {
        self.threads
            .iter()
            .for_each(|thread| thread.send_command(ProxyCommand::Event(event.clone())));
    }

    pub fn set_affinity(&self, cpus: &[usize]) {
        self.threads
            .iter()
            .for_each(|thread| thread.send_command(ProxyCommand::SetAffinity(cpus.into())));
    }

    /// Returns the time for which the threads have forwarded since the previous call.
    pub fn take_busy_time(&self) -> Duration {
        Duration::from_nanos(self.busy_ns.swap(0, Relaxed))
    }

    pub fn finish_run(self) -> WorkerRecord {
        self.threads.into_iter().map(CommandThread::finish_run).sum()
    }
}

fn count_threads(endpoints: &[Endpoint], local_node_indexes: &[usize]) -> usize {
    let is_relay = |endpoint: &&Endpoint| matches!(endpoint.kind, EndpointKind::Relay { .. });
    let count_mesh_peers = |relay: &Endpoint| {
        endpoints.iter().filter(is_relay).filter(|other| other.site == relay.site).count() - 1
    };
    let local_relays = local_node_indexes.iter().map(|index| &endpoints[*index]).filter(is_relay);
    let link_count: usize = local_relays.map(count_mesh_peers).sum();
    local_node_indexes
        .len()
        .div_ceil(LOCAL_NODES_PER_THREAD)
        .max(link_count.div_ceil(MESH_LINKS_PER_THREAD))
}

struct Datagram {
    source_index: usize,
    destination_index: usize,
    payload: Box<[u8]>,
}

struct Forwarder {
    clock: HarnessClock,
    addresses: Arc<AddressTable>,
    paths: WiredNetwork,
    sockets: Vec<Arc<UdpSocket>>,
    /// Indexed after the nodes. `advertised` is the node that the client sends to.
    clients: Vec<NodeAddresses>,
    delayed: TimerQueue<Datagram>,
    delayed_byte_count: usize,
    traffic: PeerTraffic,
    timers: TimerStats,
    busy_ns: Arc<AtomicU64>,
}

impl Forwarder {
    fn run_loop(
        mut self,
        mut poller: SocketPoller,
        commands: &Receiver<ProxyCommand>,
    ) -> anyhow::Result<WorkerRecord> {
        let mut record = WorkerRecord::default();
        loop {
            match commands.try_recv() {
                Ok(ProxyCommand::SetAffinity(cpus)) => quayvox_node::process::set_affinity(&cpus)?,
                Ok(ProxyCommand::Event(RunEvent::SetNetwork(conditions))) => {
                    self.paths.conditions = conditions
                }
                Ok(ProxyCommand::Event(RunEvent::BeginMeasurement)) => {
                    (self.traffic, self.timers) = Default::default()
                }
                Ok(ProxyCommand::Event(RunEvent::EndMeasurement)) => {
                    (record.peer_traffic, record.load.timers) = (self.traffic.clone(), self.timers);
                }
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(record),
            }
            let (started_at, mut is_busy) = (Instant::now(), false);
            let socket_count = self.sockets.len();
            poller.receive_datagrams(|index, arrived_at, source, _, payload| {
                is_busy = true;
                self.delay_datagram(index, arrived_at, source, payload);
            })?;
            for index in socket_count..self.sockets.len() {
                poller.insert_socket(index, self.sockets[index].clone())?;
            }
            self.send_due_datagrams();
            self.busy_ns.fetch_add(started_at.elapsed().as_nanos() as u64, Relaxed);
            if is_busy {
                std::thread::sleep(BUSY_POLL_INTERVAL);
                continue;
            }
            let deadline = self.delayed.peek_deadline().unwrap_or(HarnessTime::NEVER);
            let timeout = deadline - self.clock.get_time();
            poller.wait_until_readable(timeout.min(COMMAND_POLL_INTERVAL))?;
        }
    }

    fn get_addresses(&self, index: usize) -> &NodeAddresses {
        let nodes = &self.addresses.nodes;
        nodes.get(index).unwrap_or_else(|| &self.clients[index - nodes.len()])
    }

    fn find_or_add_client(&mut self, address: SocketAddr, node_index: usize) -> Option<usize> {
        let node = *self.addresses.nodes.get(node_index)?;
        let mut clients = self.clients.iter().map(|client| (client.bound, client.advertised));
        if let Some(index) = clients.position(|client| client == (address, node.advertised)) {
            return Some(self.addresses.nodes.len() + index);
        }
        if self.clients.len() == MAX_CLIENT_COUNT {
            return None;
        }
        self.sockets.push(bind_server_socket((node.advertised.ip(), 0).into()).ok()?.into());
        self.clients.push(NodeAddresses { bound: address, ..node });
        Some(self.sockets.len() - 1)
    }

    fn delay_datagram(
        &mut self,
        destination_index: usize,
        sent_at: HarnessTime,
        source: SocketAddr,
        payload: &[u8],
    ) {
        let node_index = self.addresses.find_index(source);
        let Some(source_index) =
            node_index.or_else(|| self.find_or_add_client(source, destination_index))
        else {
            return;
        };
        if source_index.max(destination_index) < self.addresses.nodes.len() {
            *self.traffic.entry((source_index, destination_index)).or_default() +=
                Traffic { datagram_count: 1, byte_count: payload.len() as u64 };
        }
        let [source, destination] =
            [source_index, destination_index].map(|index| self.get_addresses(index).endpoint);
        for arrival in self.paths.transmit_packet(sent_at, source, destination, payload.len()) {
            if self.delayed_byte_count > MAX_DELAYED_BYTE_COUNT {
                self.timers += TimerStats { timer_count: 1, late_count: 1, max_lateness_us: 0 };
                return;
            }
            self.delayed_byte_count += payload.len();
            let datagram = Datagram { source_index, destination_index, payload: payload.into() };
            self.delayed.push(arrival, datagram);
        }
    }

    fn send_due_datagrams(&mut self) {
        let now = self.clock.get_time();
        while let Some((deadline, datagram)) = self.delayed.pop_due(now) {
            self.timers.record_timer(deadline, self.clock.get_time());
            self.delayed_byte_count -= datagram.payload.len();
            if now - deadline > MAX_LATENESS {
                continue;
            }
            let destination = self.get_addresses(datagram.destination_index).bound;
            // A full socket buffer is packet loss, as on a real network.
            let _ = self.sockets[datagram.source_index].send_to(&datagram.payload, destination);
        }
    }
}

#[test]
fn a_large_mesh_gets_more_threads_than_as_many_relays_at_several_sites() {
    for (site_count, relay_count, expected_count) in [(4, 12, 1), (1, 5, 1), (1, 8, 3)] {
        let create_endpoint = |node_index| Endpoint {
            site: node_index % site_count,
            kind: EndpointKind::Relay { node_index },
        };
        let (endpoints, indexes) =
            (Vec::from_iter((0..relay_count).map(create_endpoint)), Vec::from_iter(0..relay_count));
        assert_eq!(count_threads(&endpoints, &indexes), expected_count);
    }
}
