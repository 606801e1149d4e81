//! A cluster for tests. Relays are numbered from 1, site by site; users and headsets from 0.

mod headset;
mod network;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::access::{Attach, HeadsetMessage};
use quayvox_protocol::datagram::{FrameId, Record, Stamp};
use quayvox_protocol::distribution::{ControlStatus, ControlToRelay, RelayToControl, Update};
use quayvox_protocol::signing::{SignedSnapshot, Signer, SimulatedKeyring};
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, Identity, TransportCommand};
use quayvox_relay::{Counter, DropReason, Relay, RelayConfig, RelayEvent};
use quayvox_routing::operation::{AddHeadset, AddNode, AddUser, UpdateSite};
use quayvox_routing::*;
use quayvox_virtual_network::VirtualNetwork;

use self::headset::MockHeadset;
pub use self::network::{FIRST_HEADSET_PORT, get_address};

const CONTROL_PORT: u16 = 9_999;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum DiskMode {
    #[default]
    Working,
    Stalled,
    Full,
}

#[derive(Default)]
pub struct Host {
    pub relay: Option<Relay>,
    pub disk: DiskState,
    pub disk_mode: DiskMode,
    pub is_paused: bool,
    pub events: Vec<RelayEvent>,
}

pub struct Cluster {
    pub now: LocalTime,
    pub snapshot: Snapshot,
    pub headsets: Vec<MockHeadset>,
    /// Takes the source and destination ports.
    pub is_blocked: fn(u16, u16) -> bool,
    /// Added to the packets from relay 1 to relay 2.
    pub one_way_delay: Duration,
    /// The reliable messages between nodes.
    pub message_count: u64,
    pub control_messages: Vec<RelayToControl>,
    hosts: BTreeMap<u16, Host>,
    network: VirtualNetwork<u16>,
    delivered_count: u64,
}

impl Cluster {
    /// `users` has each user's channel and relays, the primary first. User `i` is named `user{i}`.
    pub fn start(site_count: u16, relays_per_site: u16, users: &[(&str, &[u16])]) -> Self {
        let mut operations = list_setup_operations(site_count, relays_per_site, users);
        operations.extend((0..site_count).map(|index| {
            UpdateSite { site: format!("site{index}"), active_relays: relays_per_site.into() }
                .into()
        }));
        Self::start_from_operations(operations, users)
    }

    /// Like `start`, in which all relays are active.
    pub fn start_with_spares(
        site_count: u16,
        relays_per_site: u16,
        users: &[(&str, &[u16])],
    ) -> Self {
        Self::start_from_operations(
            list_setup_operations(site_count, relays_per_site, users),
            users,
        )
    }

    fn start_from_operations(operations: Vec<Operation>, users: &[(&str, &[u16])]) -> Self {
        let snapshot =
            Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap().snapshot;
        let ports = 1..=snapshot.topology.iter_nodes(Role::Relay).count() as u16;
        let mut cluster = Self {
            now: LocalTime::MIN_START,
            snapshot,
            headsets: Vec::new(),
            is_blocked: |_, _| false,
            hosts: ports.clone().map(|port| (port, Host::default())).collect(),
            one_way_delay: Duration::ZERO,
            network: VirtualNetwork::default(),
            delivered_count: 0,
            message_count: 0,
            control_messages: Vec::new(),
        };
        for port in ports {
            cluster.restart_relay(port);
            cluster.push_snapshot(port);
        }
        cluster.run_for_ms(10);
        for (index, (_, ports)) in users.iter().enumerate() {
            cluster.headsets.push(MockHeadset {
                user: UserId(index as u32 + 1),
                relays: ports.iter().map(|port| NodeId((*port).into())).collect(),
                // Every test crosses the wrap of the sequence.
                next_sequence: u32::MAX - 2,
                ..MockHeadset::default()
            });
            ports.iter().for_each(|port| cluster.attach_headset(index, *port));
        }
        cluster.run_for_ms(1500);
        cluster
    }

    /// Returns the ports of the active relays of `site`, and then those of its spares.
    pub fn list_ranked_ports(&self, site: u32) -> Vec<u16> {
        let relays = self.snapshot.topology.rank_site_relays(SiteId(site));
        relays.iter().map(|node| node.id.0 as u16).collect()
    }

    pub fn get_host(&mut self, port: u16) -> &mut Host {
        self.hosts.get_mut(&port).unwrap()
    }

    pub fn get_relay(&mut self, port: u16) -> &mut Relay {
        self.get_host(port).relay.as_mut().unwrap()
    }

    pub fn get_drop_count(&mut self, port: u16, reason: DropReason) -> u64 {
        self.get_relay(port).get_counters().get_drop_count(reason)
    }

    pub fn get_count(&mut self, port: u16, counter: Counter) -> u64 {
        self.get_relay(port).get_counters().get_count(counter)
    }

    pub fn restart_relay(&mut self, port: u16) {
        let node = NodeId(port.into());
        let mut config = RelayConfig::new(node, SimulatedKeyring::new(Signer::Relay(node)));
        let topology = &self.snapshot.topology;
        config.set_seeds(topology, topology.nodes[&node].site);
        config.worker_count = if port % 2 == 1 { 3 } else { 1 };
        let (now, host) = (self.now, self.get_host(port));
        host.events.clear();
        let relay = host.relay.insert(Relay::new(
            config,
            host.disk.clone(),
            now.as_micros() << 16 | u64::from(port),
            now,
        ));
        relay.set_wall_clock(now, (now.as_micros() / 1000) as i64);
    }

    pub fn attach_headset(&mut self, index: usize, port: u16) {
        let (relay, headset_port) = (NodeId(port.into()), FIRST_HEADSET_PORT + index as u16);
        let identity = Identity::Headset { user: self.headsets[index].user, headset: HeadsetId(1) };
        let connection =
            self.open_connection([(headset_port, identity), (port, Identity::Relay(relay))]);
        self.headsets[index].connections.insert(relay, connection);
        let applied = self.headsets[index].view.as_ref().map(|view| view.revision.into());
        let site = self.snapshot.topology.nodes[&relay].site.0;
        let message =
            HeadsetMessage::Attach(Attach { applied, site, ..Attach::default() }).into_bytes();
        self.execute_command(headset_port, TransportCommand::Send { connection, message });
    }

    pub fn send_message(&mut self, index: usize, message: HeadsetMessage) {
        for connection in self.headsets[index].connections.clone().into_values() {
            let command =
                TransportCommand::Send { connection, message: message.clone().into_bytes() };
            self.execute_command(FIRST_HEADSET_PORT + index as u16, command);
        }
    }

    pub fn push_snapshot(&mut self, port: u16) {
        self.push_update(port, sign_update(&self.snapshot, Vec::new()));
    }

    /// Commits `operation`, and sends its delta to the relays at `ports` only.
    pub fn commit_to(&mut self, ports: &[u16], operation: impl Into<Operation>) {
        let applied = self.snapshot.apply_change(&operation.into().into()).unwrap();
        self.snapshot = applied.snapshot;
        for port in ports {
            self.push_update(*port, sign_update(&self.snapshot, vec![applied.delta.clone()]));
        }
    }

    pub fn commit_operation(&mut self, operation: impl Into<Operation>) {
        self.commit_to(&self.hosts.keys().copied().collect::<Vec<_>>(), operation);
        self.run_for_ms(5);
    }

    pub fn push_update(&mut self, port: u16, update: Update) {
        self.push_control_message(port, ControlToRelay::Update(update));
    }

    pub fn connect_control(&mut self, port: u16) -> ConnectionId {
        let control = (CONTROL_PORT, Identity::Control(NodeId(self.hosts.len() as u32 + 1)));
        self.open_connection([(port, Identity::Relay(NodeId(port.into()))), control])
    }

    pub fn push_control_message(&mut self, port: u16, message: ControlToRelay) {
        let connection = self.connect_control(port);
        let status = ControlStatus {
            revision: self.snapshot.revision.into(),
            hash_prefix: self.snapshot.hash.get_prefix(),
            is_current: true,
            has_majority: true,
        };
        for message in [ControlToRelay::Status(status), message] {
            self.execute_command(
                CONTROL_PORT,
                TransportCommand::Send { connection, message: message.into_bytes() },
            );
        }
        self.execute_command(CONTROL_PORT, TransportCommand::Close { connection });
    }

    pub fn send_frame(&mut self, index: usize, stamp: Stamp) {
        self.headsets[index].send_frame(self.now, stamp);
        self.run_for_ms(20);
    }

    pub fn send_frames(&mut self, index: usize, frame_count: usize) -> Vec<Stamp> {
        let stamps: Vec<_> =
            (0..frame_count).map(|_| self.headsets[index].create_stamp()).collect();
        stamps.iter().for_each(|stamp| self.send_frame(index, *stamp));
        stamps
    }

    pub fn send_nack(&mut self, index: usize, port: u16, id: FrameId) {
        self.headsets[index].send_records(self.now, NodeId(port.into()), &[Record::Nack(id)]);
        self.run_for_ms(3);
    }

    /// Returns how many distinct frames each headset has received since the last call.
    pub fn take_frame_counts(&mut self) -> Vec<usize> {
        let count_frames = |headset: &mut MockHeadset| {
            BTreeSet::from_iter(headset.frames.drain(..).map(|frame| frame.stamp.get_id())).len()
        };
        self.headsets.iter_mut().map(count_frames).collect()
    }
}

/// Returns the control group's update to `head`: `deltas`, or a snapshot if there are none.
pub fn sign_update(head: &Snapshot, deltas: Vec<Delta>) -> Update {
    sign_update_as(&SimulatedKeyring::new(Signer::Authority), head, deltas)
}

pub fn sign_update_as(keyring: &SimulatedKeyring, head: &Snapshot, deltas: Vec<Delta>) -> Update {
    let signed = SignedSnapshot::sign(HashedSnapshot::new(head.clone()), keyring);
    let snapshot = deltas.is_empty().then(|| head.encode().into());
    Update { snapshot, deltas, signature: Some(signed.get_signature().clone().into()) }
}

fn list_setup_operations(
    site_count: u16,
    relays_per_site: u16,
    users: &[(&str, &[u16])],
) -> Vec<Operation> {
    let get_site = |port: u16| format!("site{}", (port - 1) / relays_per_site);
    let add_node = |port: u16, role: Role, site| {
        let (name, address) = (format!("node{port}"), get_address(port).to_string());
        Operation::from(AddNode { name, role: role.into(), site, address, api_address: None })
    };
    let mut operations: Vec<_> =
        (0..site_count).map(|index| Operation::add_site(&format!("site{index}"))).collect();
    operations.extend(
        (1..=site_count * relays_per_site).map(|port| add_node(port, Role::Relay, get_site(port))),
    );
    operations.push(add_node(CONTROL_PORT, Role::Control, get_site(1)));
    let channels = BTreeSet::from_iter(users.iter().map(|(channel, _)| *channel));
    operations.extend(channels.into_iter().map(Operation::add_channel));
    for (index, (channel, ports)) in users.iter().enumerate() {
        let name = format!("user{index}");
        operations.push(
            AddUser { name: name.clone(), site: Some(get_site(ports[0])), ..Default::default() }
                .into(),
        );
        operations.push(Operation::join_channel(&name, channel, false));
        operations.push(AddHeadset { user: name, headset: 1 }.into());
    }
    operations
}
