//! Runs agents and real engines against one mock relay, which has no gate and no loss repair.

use std::sync::Arc;

use quayvox_headset::Headset;
use quayvox_protocol::access::{Attached, HeadsetMessage, RelayMessage};
use quayvox_protocol::datagram::{
    DatagramWriter, Frame, LineProbe, Link, Pong, Record, SessionAddress,
};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, TransportCommand, TransportEvent, VoiceKeys};
use quayvox_routing::operation::AddNode;
use quayvox_routing::{Change, Role, SiteId, Snapshot};

use crate::network::{LinkProfile, WifiLink};
use crate::population::tests::build_snapshot;
use crate::scheduler::ChangeOutcome;
use crate::scheduler::tests::FixedStatus;
use crate::{
    Action, Agent, HarnessTime, History, Population, RunArgs, Scenario, ScenarioScheduler,
    TimerQueue,
};

const KEYS: VoiceKeys = VoiceKeys { send: [1; 16], receive: [1; 16] };
const CONNECTION: ConnectionId = ConnectionId(1);
const RELAY_ADDRESS: &str = "192.0.2.1:7000";

struct Client {
    agent: Agent,
    headset: Headset,
    wifi: WifiLink,
    session: Option<Link>,
}

enum Packet {
    Uplink(Vec<u8>),
    Downlink(Vec<u8>),
    Message(RelayMessage),
}

struct MockCluster {
    now: HarnessTime,
    snapshot: Snapshot,
    clients: Vec<Client>,
    profile: LinkProfile,
    packets: TimerQueue<(usize, Packet)>,
}

/// `scenario` must have one site, and only moves and mutes as events.
pub fn run_scenario(scenario: &Scenario, args: &RunArgs) -> History {
    let population = Arc::new(Population::new(scenario));
    let mut cluster = MockCluster::new(scenario, &population, args);
    let mut scheduler = ScenarioScheduler::new(scenario, population, HarnessTime(2_000_000));
    while let Some(director_deadline) = scheduler.poll_timeout() {
        let deadlines = (0..cluster.clients.len()).filter_map(|index| cluster.run_client(index));
        let deadline = deadlines.fold(director_deadline, Ord::min);
        cluster.now =
            cluster.now.max(deadline.min(cluster.packets.peek_deadline().unwrap_or(deadline)));
        while let Some((_, (index, packet))) = cluster.packets.pop_due(cluster.now) {
            cluster.deliver_packet(index, packet);
        }
        while let Some(action) = scheduler.poll_action(cluster.now, &FixedStatus) {
            if let Action::Headset { headset_index: user_index, command } = action {
                cluster.clients[user_index].agent.handle_command(cluster.now, command);
            } else if let Action::SubmitChange(request) = action {
                cluster.snapshot = cluster.snapshot.apply_change(&request.change).unwrap().snapshot;
                (0..cluster.clients.len()).for_each(|index| cluster.send_view(index));
                let outcome = ChangeOutcome::Acknowledged(cluster.snapshot.revision);
                scheduler.handle_change_result(cluster.now, request.change_index, outcome);
            }
        }
    }
    let headsets = cluster.clients.into_iter().map(|client| client.agent.into_record()).collect();
    History { headsets, ..scheduler.into_history() }
}

impl MockCluster {
    fn new(scenario: &Scenario, population: &Population, args: &RunArgs) -> Self {
        let add_relay = Change::from_iter([AddNode {
            name: "relay".into(),
            role: Role::Relay.into(),
            site: population.site_names[0].clone(),
            address: RELAY_ADDRESS.into(),
            ..AddNode::default()
        }]);
        let snapshot = build_snapshot(population).apply_change(&add_relay).unwrap().snapshot;
        let mut clients = Vec::new();
        for config in args.build_agent_configs(scenario, population, 50.0).unwrap() {
            let mut agent = Agent::new(config);
            let headset_config = config.build_headset_config(SiteId(0), snapshot.topology.clone());
            let headset = Headset::new(
                headset_config,
                agent.draw_engine_seed(),
                agent.get_local_time(HarnessTime(0)),
            );
            clients.push(Client {
                agent,
                headset,
                wifi: WifiLink::new(scenario.seed, config.user_index),
                session: None,
            });
        }
        let profile = LinkProfile::new(scenario.network.wifi);
        Self { now: HarnessTime(0), snapshot, clients, profile, packets: TimerQueue::new() }
    }

    /// Runs the client's timers, drains its output, and returns its next deadline.
    fn run_client(&mut self, index: usize) -> Option<HarnessTime> {
        while let Some(command) = self.clients[index].headset.poll_transport() {
            self.handle_command(index, command);
        }
        let Client { agent, headset, wifi, .. } = &mut self.clients[index];
        let (local_time, mut buffer) = (agent.get_local_time(self.now), [0; MAX_DATAGRAM_SIZE]);
        agent.handle_timeout(self.now, headset);
        if headset.poll_timeout().is_some_and(|deadline| deadline <= local_time) {
            headset.handle_timeout(local_time);
        }
        agent.observe_engine(self.now, headset);
        while let Some(transmit) = headset.poll_transmit(local_time, &mut buffer) {
            for arrival in wifi.uplink.transmit_packet(self.now, &self.profile) {
                self.packets
                    .push(arrival, (index, Packet::Uplink(buffer[..transmit.length].into())));
            }
        }
        let engine_deadline = headset.poll_timeout().map(|time| agent.get_clock().to_harness(time));
        engine_deadline.into_iter().chain(agent.poll_timeout()).min()
    }

    fn handle_command(&mut self, index: usize, command: TransportCommand) {
        let client = &mut self.clients[index];
        if let TransportCommand::Connect { peer, address } = command {
            let event = TransportEvent::Connected {
                connection: CONNECTION,
                peer,
                address,
                keys: KEYS,
                is_initiator: true,
            };
            client.headset.handle_transport(client.agent.get_local_time(self.now), event);
        } else if let TransportCommand::Send { message, .. } = command
            && let Ok(HeadsetMessage::Attach(attach)) = HeadsetMessage::decode(&message)
        {
            client.session = Some(Link::new(&KEYS, SessionAddress::from_bits(attach.session)));
            self.packets.push(
                self.now,
                (index, Packet::Message(RelayMessage::Attached(Attached::default()))),
            );
            self.send_view(index);
        }
    }

    /// Each client gets its view 10 ms after the previous client, so that versions differ.
    fn send_view(&mut self, index: usize) {
        let view = self.snapshot.build_view(self.clients[index].agent.get_config().user).unwrap();
        let packet = Packet::Message(RelayMessage::View(view.diff(None)));
        self.packets.push(self.now.add_seconds(0.01 * index as f64), (index, packet));
    }

    fn deliver_packet(&mut self, index: usize, packet: Packet) {
        let Client { agent, headset, .. } = &mut self.clients[index];
        let local_time = agent.get_local_time(self.now);
        match packet {
            Packet::Uplink(mut datagram) => self.forward_datagram(index, &mut datagram),
            Packet::Downlink(mut datagram) => {
                headset.handle_datagram(local_time, RELAY_ADDRESS.parse().unwrap(), &mut datagram)
            }
            Packet::Message(message) => headset.handle_transport(
                local_time,
                TransportEvent::Message { connection: CONNECTION, message: message.into_bytes() },
            ),
        }
    }

    fn forward_datagram(&mut self, index: usize, datagram: &mut [u8]) {
        if let Some(probe) = LineProbe::parse(datagram) {
            let reply = LineProbe { is_reply: true, ..probe }.encode();
            return self.packets.push(self.now, (index, Packet::Downlink(reply[..].into())));
        }
        let now = self.get_relay_time();
        let Ok(opened) = self.clients[index].session.as_mut().unwrap().open(now, datagram) else {
            return;
        };
        for record in opened.records {
            let clock = &mut self.clients[index].session.as_mut().unwrap().clock;
            match record.unwrap() {
                Record::Clock(echo) => clock.handle_echo(now, opened.sent_at, echo),
                Record::Ping(_) => {
                    let mut records = Vec::from_iter(clock.take_echo().map(Record::Clock));
                    records.push(Record::Pong(Pong {
                        ping_sent_at_micros: opened.sent_at.0,
                        received_count: 0,
                        expected_count: 0,
                        is_isolated: false,
                        defers_standby: false,
                        follows_stall: false,
                        has_limited_line: false,
                        routed_frame_count: 0,
                        session_count: 1,
                    }));
                    self.send_records(index, &records);
                }
                Record::Frame(frame) => {
                    let age = clock
                        .estimate_capture_time(now, opened.sent_at, frame.age)
                        .unwrap()
                        .get_age(now);
                    for listener in (0..self.clients.len()).filter(|&listener| listener != index) {
                        self.send_records(listener, &[Record::Frame(Frame { age, ..frame })]);
                    }
                }
                _ => {}
            }
        }
    }

    fn send_records(&mut self, index: usize, records: &[Record]) {
        let (now, mut buffer) = (self.get_relay_time(), [0; MAX_DATAGRAM_SIZE]);
        let mut writer = DatagramWriter::new(&mut buffer);
        assert!(records.iter().all(|record| writer.push(record)));
        let client = &mut self.clients[index];
        let length = client.session.as_mut().unwrap().seal(now, writer);
        for arrival in client.wifi.downlink.transmit_packet(self.now, &self.profile) {
            self.packets.push(arrival, (index, Packet::Downlink(buffer[..length].into())));
        }
    }

    fn get_relay_time(&self) -> LocalTime {
        LocalTime::MIN_START + (self.now - HarnessTime(0))
    }
}
