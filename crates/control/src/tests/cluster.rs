//! Real control nodes on a scripted network and scripted disks, in steps of 1 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::distribution::{ControlToRelay, RelayToControl, Update};
use quayvox_protocol::machine::{MessageEndpoint, Persistent, Timed};
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::storage::{DiskState, Entries, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::*;
use quayvox_routing::operation::AddNode;
use quayvox_routing::*;
use quayvox_virtual_network::{Endpoint, VirtualNetwork};

use super::mock_relay::MockRelay;
use crate::wire::PeerMessage;
use crate::*;

pub fn build_add_node(id: u32, role: Role) -> Operation {
    let (name, address) = (format!("node{id}"), format!("192.0.2.{id}:7400"));
    AddNode { name, role: role.into(), site: "north".into(), address, api_address: None }.into()
}

pub fn build_snapshot(control_count: u32) -> Snapshot {
    let nodes = (1..=control_count).map(|id| build_add_node(id, Role::Control));
    let change = ["north", "south"].map(Operation::add_site).into_iter().chain(nodes).collect();
    Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot
}

/// Adds the user `name`, with `name` as the key.
pub fn build_request(name: &str) -> Request {
    Request::new(name, &Change::from(Operation::add_user(name)))
}

#[derive(Default)]
pub struct Host {
    pub control: Option<Control>,
    pub disk: DiskState,
    /// If set, connections to any other address fail.
    pub address: Option<SocketAddr>,
    /// Its heartbeats state the previous release's `rules_version`.
    pub has_old_rules: bool,
    pub is_paused: bool,
    pub is_disk_stalled: bool,
    pub is_disk_full: bool,
    pub sync_duration: Duration,
    pub job_duration: Duration,
    jobs: Vec<(Job, LocalTime)>,
    write: Option<(WriteBatch, LocalTime)>,
}

/// Takes the sender, the receiver and the message.
type MessageFilter = Box<dyn Fn(u32, u32, &PeerMessage) -> bool>;

#[derive(Default)]
pub struct Cluster {
    pub now: LocalTime,
    pub hosts: BTreeMap<u32, Host>,
    pub topology: Arc<Topology>,
    /// These nodes reach only each other.
    pub isolated: BTreeSet<u32>,
    /// A held message blocks those behind it.
    pub hold: Option<MessageFilter>,
    pub discard: Option<MessageFilter>,
    pub outcomes: BTreeMap<RequestId, Outcome>,
    /// Each revision that a node has applied. A second hash for one fails the test.
    pub hashes: BTreeMap<Revision, ChainHash>,
    /// What was sent on connections that [`Cluster::connect_relay`] opened.
    pub relay_messages: Vec<Bytes>,
    pub mock_relays: BTreeMap<u32, MockRelay>,
    /// The revision in the last report on each connection of a relay.
    reported_revisions: BTreeMap<ConnectionId, Option<Revision>>,
    relay_connections: BTreeSet<ConnectionId>,
    network: VirtualNetwork<u32>,
    /// With the connection count, it gives each start of a node its own seed.
    seed: u64,
}

impl Cluster {
    /// Returns a ready group with node ids from 1.
    pub fn start(control_count: u32, seed: u64) -> Self {
        let snapshot = build_snapshot(control_count);
        let (now, topology) = (LocalTime::MIN_START, snapshot.topology.clone());
        let mut cluster = Self { now, topology, seed: seed << 32, ..Self::default() };
        for id in 1..=control_count {
            create_genesis(&snapshot, "secret").apply_to(&mut cluster.get_host(id).disk.entries);
            cluster.start_node(id);
        }
        cluster.wait_until_converged();
        cluster
    }

    pub fn get_host(&mut self, id: u32) -> &mut Host {
        self.hosts.entry(id).or_default()
    }

    pub fn get_node(&mut self, id: u32) -> &mut Control {
        self.get_host(id).control.as_mut().expect("the node is running")
    }

    pub fn start_node(&mut self, id: u32) {
        self.crash_node(id);
        self.seed += 1;
        let seed = self.seed + self.network.get_connection_count();
        let config = Config {
            compaction_entry_count: 20,
            min_compaction_interval: Duration::ZERO,
            ..Config::new(
                NodeId(id),
                self.topology.clone(),
                SimulatedKeyring::new(Signer::Authority),
            )
        };
        let control = Control::new(config, self.get_host(id).disk.clone(), seed, self.now);
        self.get_host(id).control.insert(control.unwrap()).offload_jobs();
    }

    /// Messages that the node has sent still arrive.
    pub fn crash_node(&mut self, id: u32) {
        let host = self.get_host(id);
        (host.control, host.write, host.is_paused) = (None, None, false);
        host.jobs.clear();
        self.network.disconnect_host(id);
        self.mock_relays.values_mut().for_each(|relay| _ = relay.connections.remove(&id));
    }

    /// Starts the node on `entries`, with no runtime record.
    pub fn replace_disk(&mut self, id: u32, entries: Entries) {
        self.get_host(id).disk = DiskState { entries, ..DiskState::default() };
        self.start_node(id);
    }

    pub fn drop_messages(&mut self, from: u32, to: u32) {
        self.network.drop_events((from, to));
    }

    pub fn copy_disk(&self, id: u32) -> Entries {
        self.hosts[&id].disk.entries.clone()
    }

    pub fn reboot_node(&mut self, id: u32) {
        self.get_host(id).disk.is_current = false;
        self.start_node(id);
    }

    /// Restarts the node without the record `key`, as the shell does if that fails its checksum.
    pub fn damage_record(&mut self, id: u32, key: &[u8]) {
        let disk = &mut self.get_host(id).disk;
        disk.entries.remove(key);
        disk.is_damaged = true;
        self.reboot_node(id);
    }

    pub fn force_recovery(&mut self) {
        let nodes = self.hosts.values_mut().filter_map(|host| host.control.as_mut());
        nodes.for_each(|node| node.force_recovery(self.now, 0));
    }

    pub fn connect_relay(&mut self, relay: u32, control: u32) -> ConnectionId {
        let relay = Endpoint { identity: Identity::Relay(NodeId(relay)), ..build_endpoint(relay) };
        let (connection, [_, (_, event)]) =
            self.network.open_connection([relay, build_endpoint(control)]);
        self.relay_connections.insert(connection);
        let now = self.now;
        self.get_node(control).handle_transport(now, event);
        connection
    }

    pub fn deliver_relay_message(
        &mut self,
        control: u32,
        connection: ConnectionId,
        message: RelayToControl,
    ) {
        if let RelayToControl::Status(report) = &message {
            self.reported_revisions.insert(connection, report.revision.map(Into::into));
        }
        let (now, message) = (self.now, message.into_bytes());
        self.get_node(control)
            .handle_transport(now, TransportEvent::Message { connection, message });
    }

    /// Returns the answer to a fetch, unless the relay is ahead and its test supplies the routes.
    fn find_fetch_answer(
        &self,
        control: u32,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> Option<Update> {
        let Ok(ControlToRelay::Fetch(request)) = ControlToRelay::decode(bytes) else { return None };
        let mut relays = self.mock_relays.values();
        match relays.find(|relay| relay.connections.get(&control) == Some(&connection)) {
            Some(relay) => relay.controls.contains(&control).then(|| relay.build_answer(request)),
            None => (self.reported_revisions[&connection] <= request.revision.map(Into::into))
                .then(Update::default),
        }
    }

    pub fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            self.deliver_events();
            self.send_mock_reports();
            for id in Vec::from_iter(self.hosts.keys().copied()) {
                self.run_node(id).into_iter().for_each(|command| self.execute_command(id, command));
            }
        }
    }

    fn deliver_events(&mut self) {
        for (from, to) in self.network.collect_busy_paths() {
            let host = self.hosts.get_mut(&to).unwrap();
            let is_blocked =
                host.is_paused || self.isolated.contains(&from) != self.isolated.contains(&to);
            let Some(control) = host.control.as_mut().filter(|_| !is_blocked) else { continue };
            let is_selected =
                |event: &TransportEvent, filter: &Option<MessageFilter>| match (event, filter) {
                    (TransportEvent::Message { message, .. }, Some(filter)) => {
                        // A staging message is of no kind that the envelope knows.
                        let message = PeerEnvelope::from_bytes(message).unwrap().message;
                        message.is_some_and(|message| filter(from, to, &message))
                    }
                    _ => false,
                };
            while let Some(event) =
                self.network.pop_event_if((from, to), |_, event| !is_selected(event, &self.hold))
            {
                if !is_selected(&event, &self.discard) {
                    control.handle_transport(self.now, event);
                }
            }
        }
    }

    fn run_node(&mut self, id: u32) -> Vec<TransportCommand> {
        let host = self.hosts.get_mut(&id).unwrap();
        let Some(control) = host.control.as_mut().filter(|_| !host.is_paused) else {
            return Vec::new();
        };
        match host.write.take_if(|(_, due_at)| !host.is_disk_stalled && self.now >= *due_at) {
            Some(_) if host.is_disk_full => {
                control.handle_write_result(self.now, Err(WriteError("full".into())))
            }
            Some((batch, _)) => {
                batch.apply_to(&mut host.disk.entries);
                host.disk.is_current |= batch.is_current;
                host.disk.is_damaged &= !batch.is_current;
                control.handle_write_result(self.now, Ok(()));
            }
            None => {}
        }
        let jobs = std::iter::from_fn(|| control.poll_job());
        host.jobs.extend(jobs.map(|job| (job, self.now + host.job_duration)));
        for (job, _) in host.jobs.extract_if(.., |(_, due_at)| self.now >= *due_at) {
            control.handle_job_result(self.now, job.run());
        }
        control.handle_timeout(self.now);
        host.write = host
            .write
            .take()
            .or_else(|| control.poll_write().zip(Some(self.now + host.sync_duration)));
        while let Some(Response { id, outcome }) = control.poll_response() {
            assert_eq!(self.outcomes.insert(id, outcome), None, "a request got two responses");
        }
        while let Some(event) = control.poll_event() {
            if let Event::Applied { revision, hash } = event {
                assert_eq!(
                    *self.hashes.entry(revision).or_insert(hash),
                    hash,
                    "fork at {revision}"
                );
            }
        }
        std::iter::from_fn(|| control.poll_transport()).collect()
    }

    fn execute_command(&mut self, from: u32, mut command: TransportCommand) {
        if self.hosts[&from].has_old_rules
            && let TransportCommand::Send { message, .. } = &mut command
            && let Ok(mut envelope) = PeerEnvelope::from_bytes(message)
            && let Some(PeerMessage::Heartbeat(heartbeat)) = &mut envelope.message
        {
            heartbeat.rules_version = RULES_VERSION - 1;
            *message = envelope.into_bytes();
        }
        match command {
            TransportCommand::Send { connection, message }
            | TransportCommand::SendBulk { connection, message }
            | TransportCommand::SendBackground { connection, message }
                if self.relay_connections.contains(&connection) =>
            {
                self.deliver_to_mock_relay(from, connection, &message);
                match self.find_fetch_answer(from, connection, &message) {
                    Some(update) => {
                        self.deliver_relay_message(from, connection, RelayToControl::Update(update))
                    }
                    None => self.relay_messages.push(message),
                }
            }
            TransportCommand::Close { connection }
                if self.relay_connections.contains(&connection) => {}
            command => {
                if let Some((peer, address)) = self.network.execute_command(self.now, from, command)
                {
                    self.connect_nodes(from, peer, address);
                }
            }
        }
    }

    fn connect_nodes(&mut self, from: u32, peer: Identity, address: SocketAddr) {
        // A test connects its own relays.
        let Identity::Control(NodeId(to)) = peer else { return };
        let is_running = self.hosts.get(&to).is_some_and(|host| {
            host.control.is_some()
                && !host.is_paused
                && host.address.is_none_or(|own| own == address)
        });
        if !is_running || self.isolated.contains(&from) != self.isolated.contains(&to) {
            return;
        }
        self.network.connect_endpoints(self.now, [from, to].map(build_endpoint));
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + Duration::from_secs(15);
        while !condition(self) {
            let statuses = self.iter_running().map(Control::get_status);
            assert!(self.now < deadline, "timeout: {:#?}", Vec::from_iter(statuses));
            drop(statuses);
            self.advance_ms(1);
        }
    }

    /// Omits paused and isolated nodes.
    fn iter_running(&self) -> impl Iterator<Item = &Control> {
        let hosts =
            self.hosts.iter().filter(|(id, host)| !host.is_paused && !self.isolated.contains(id));
        hosts.filter_map(|(_, host)| host.control.as_ref())
    }

    /// Returns the ids of the running nodes, the leader first, once they are ready and agree.
    #[track_caller]
    pub fn wait_until_converged(&mut self) -> Vec<u32> {
        let mut stable_ms = 0;
        self.wait_until(|cluster| {
            let state =
                cluster.iter_running().find(|node| node.is_leader()).map(Control::get_state);
            let is_converged = cluster
                .iter_running()
                .all(|node| node.is_ready() && Some(node.get_state()) == state);
            stable_ms = if is_converged { stable_ms + 1 } else { 0 };
            stable_ms > 100
        });
        let mut nodes: Vec<_> = self.iter_running().collect();
        nodes.sort_by_key(|node| !node.is_leader());
        nodes.iter().map(|node| node.get_status().node.0).collect()
    }

    #[track_caller]
    pub fn get_roles<const N: usize>(&mut self) -> [u32; N] {
        self.wait_until_converged().try_into().unwrap()
    }

    pub fn submit_request(&mut self, node: u32, request: Request) -> RequestId {
        let now = self.now;
        self.get_node(node).submit(now, request)
    }

    #[track_caller]
    pub fn wait_for_outcome(&mut self, id: RequestId) -> Outcome {
        self.wait_until(|cluster| cluster.outcomes.contains_key(&id));
        self.outcomes[&id].clone()
    }

    #[track_caller]
    pub fn execute_request(&mut self, node: u32, request: Request) -> Outcome {
        let id = self.submit_request(node, request);
        self.wait_for_outcome(id)
    }

    #[track_caller]
    pub fn commit_operation(&mut self, node: u32, operation: impl Into<Operation>) {
        let request = Request::new(format!("{:?}", self.now), &Change::from(operation.into()));
        let outcome = self.execute_request(node, request);
        assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}");
    }

    #[track_caller]
    pub fn add_user(&mut self, node: u32, name: &str) {
        self.commit_operation(node, Operation::add_user(name));
    }

    pub fn has_user(&mut self, node: u32, name: &str) -> bool {
        self.get_node(node).get_state().snapshot.find_user(name).is_some()
    }
}

fn build_endpoint(host: u32) -> Endpoint<u32> {
    Endpoint {
        host,
        identity: Identity::Control(NodeId(host)),
        address: ([192, 0, 2, 1], 7400).into(),
    }
}
