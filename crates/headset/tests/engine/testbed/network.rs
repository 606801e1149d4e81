//! Carries datagrams and reliable messages between the hosts of a testbed.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quayvox_harness::{HarnessTime, TimerQueue};
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::*;
use quayvox_routing::{NodeId, SiteId};

use super::{LinkState, Testbed};

const MESSAGE_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Host {
    Control,
    Relay(usize),
    Client(usize),
}

impl Host {
    pub fn get_address(self) -> SocketAddr {
        let (kind, index) = match self {
            Self::Control => (1, 0),
            Self::Relay(index) => (2, index),
            Self::Client(index) => (3, index),
        };
        SocketAddr::from(([192, 0, 2, kind], 1 + index as u16))
    }

    fn from_address(address: SocketAddr) -> Self {
        let (IpAddr::V4(ip), index) = (address.ip(), usize::from(address.port()) - 1) else {
            unreachable!()
        };
        [Self::Control, Self::Relay(index), Self::Client(index)][usize::from(ip.octets()[3]) - 1]
    }
}

fn derive_send_key(connection: ConnectionId, is_initiator: bool) -> [u8; 16] {
    (u128::from(connection.0) << 1 | u128::from(is_initiator)).to_be_bytes()
}

trait Machine: Timed + MessageEndpoint {}
impl<T: Timed + MessageEndpoint> Machine for T {}

#[derive(Default)]
pub(super) struct Network {
    datagrams: TimerQueue<(Host, Host, Vec<u8>)>,
    /// The initiator, the acceptor and the start time of each handshake.
    handshakes: Vec<(Host, Host, LocalTime)>,
    connections: BTreeMap<ConnectionId, [Host; 2]>,
    connection_count: u64,
    /// The events in flight from one host to another, with their send times.
    streams: BTreeMap<(Host, Host), VecDeque<(LocalTime, TransportEvent)>>,
}

impl Network {
    /// Drops the connections of a crashed `host`, without telling its peers.
    pub fn disconnect_host(&mut self, host: Host) {
        self.handshakes.retain(|(initiator, ..)| *initiator != host);
        self.connections.retain(|_, hosts| !hosts.contains(&host));
        self.streams.retain(|(_, destination), _| *destination != host);
    }
}

impl Testbed {
    fn get_identity(&self, host: Host) -> Identity {
        match host {
            Host::Control => Identity::Control(NodeId(1)),
            Host::Relay(index) => Identity::Relay(NodeId(index as u32 + 2)),
            Host::Client(index) => self.clients[index].identity,
        }
    }

    fn get_machine(&mut self, host: Host) -> Option<&mut dyn Machine> {
        Some(match host {
            Host::Control => &mut self.control,
            Host::Relay(index) => self.relays[index].as_mut()?,
            Host::Client(index) => &mut self.clients[index].engine,
        })
    }

    fn get_datagram_endpoint(&mut self, host: Host) -> Option<&mut dyn DatagramEndpoint> {
        Some(match host {
            Host::Control => return None,
            Host::Relay(index) => self.relays[index].as_mut()?,
            Host::Client(index) => &mut self.clients[index].engine,
        })
    }

    /// Returns the delay of the wired path, or `None` if it is partitioned.
    fn get_wired_delay(&self, source: Host, destination: Host) -> Option<Duration> {
        let [source, destination] = [source, destination].map(|host| match host {
            Host::Control => SiteId(0),
            Host::Relay(index) => SiteId((index / self.relays_per_site) as u32),
            Host::Client(index) => self.clients[index].site,
        });
        if source == destination {
            Some(Duration::ZERO)
        } else {
            (!self.is_partitioned).then_some(self.wan_delay)
        }
    }

    /// Returns the delay of a message, or `None` while it cannot be delivered.
    fn get_message_delay(&self, source: Host, destination: Host) -> Option<Duration> {
        let is_up = |host| match host {
            Host::Control => self.is_control_up,
            Host::Relay(index) => self.relays[index].is_some(),
            Host::Client(index) => {
                let client = &self.clients[index];
                match if host == source { client.uplink } else { client.downlink } {
                    LinkState::StalledUntil(time) => time <= self.now,
                    state => state == LinkState::Up,
                }
            }
        };
        let delay = self.get_wired_delay(source, destination)? + MESSAGE_DELAY;
        let is_blocked = match (source, destination) {
            (_, Host::Client(index)) => !self.clients[index].receives_messages,
            (Host::Client(_), _) => self.is_paused(destination),
            _ => {
                self.is_paused(destination)
                    || self.lagging_relay.map(Host::Relay) == Some(destination)
            }
        };
        (is_up(source) && is_up(destination) && !is_blocked).then_some(delay)
    }

    fn is_paused(&self, host: Host) -> bool {
        self.paused_relay.map(Host::Relay) == Some(host)
    }

    /// Runs the timers of `host`, and sends its output.
    pub(super) fn serve_host(&mut self, host: Host) {
        if self.is_paused(host) {
            return;
        }
        let now = self.now;
        let Some(machine) = self.get_machine(host) else { return };
        if machine.poll_timeout().is_some_and(|time| time <= now) {
            machine.handle_timeout(now);
            assert!(
                machine.poll_timeout().is_none_or(|time| time > now),
                "{host:?} has an expired timer"
            );
        }
        while let Some(command) =
            self.get_machine(host).and_then(|machine| machine.poll_transport())
        {
            self.execute_command(host, command);
        }
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        while let Some(transmit) = self
            .get_datagram_endpoint(host)
            .and_then(|endpoint| endpoint.poll_transmit(now, &mut buffer))
        {
            let destination = Host::from_address(transmit.destination);
            let datagram = &mut buffer[..transmit.length];
            let mutated = self.mutate_datagram([host, destination], datagram);
            self.send_datagram(host, destination, mutated.as_deref().unwrap_or(datagram));
        }
    }

    /// Returns `None` unless the first of `hosts` is a client with a mutator.
    fn mutate_datagram(&mut self, hosts: [Host; 2], datagram: &mut [u8]) -> Option<Vec<u8>> {
        let Host::Client(index) = hosts[0] else { return None };
        let mutator = self.clients[index].mutator.as_mut()?;
        let (connection, _) = self.network.connections.iter().rfind(|(_, pair)| **pair == hosts)?;
        Some(mutator.mutate_datagram(derive_send_key(*connection, true), datagram))
    }

    fn execute_command(&mut self, source: Host, command: TransportCommand) {
        if let (Host::Client(index), TransportCommand::Send { message, .. }) = (source, &command)
            && let Ok(HeadsetMessage::Statistics(_)) = HeadsetMessage::decode(message)
        {
            self.clients[index].statistics_report_count += 1;
        }
        let connections = &mut self.network.connections;
        let (hosts, event) = match command {
            TransportCommand::Connect { address, .. } => {
                return self.network.handshakes.push((
                    source,
                    Host::from_address(address),
                    self.now,
                ));
            }
            TransportCommand::Send { connection, message }
            | TransportCommand::SendBulk { connection, message } => (
                connections.get(&connection).copied(),
                TransportEvent::Message { connection, message },
            ),
            TransportCommand::Close { connection } => {
                (connections.remove(&connection), TransportEvent::Closed { connection })
            }
        };
        if let Some(destination) = hosts.into_iter().flatten().find(|host| *host != source) {
            self.network
                .streams
                .entry((source, destination))
                .or_default()
                .push_back((self.now, event));
        }
    }

    fn send_datagram(&mut self, source: Host, destination: Host, datagram: &[u8]) {
        let Some(wired_delay) = self.get_wired_delay(source, destination) else { return };
        let mut sent_at = HarnessTime(self.now.as_micros()) + wired_delay;
        let ((Host::Client(index), _) | (_, Host::Client(index))) = (source, destination) else {
            return self.network.datagrams.push(sent_at, (source, destination, datagram.to_vec()));
        };
        self.datagram_count += 1;
        let client = &mut self.clients[index];
        if datagram.len() > client.max_datagram_size {
            return;
        }
        let (link, state) = if source == Host::Client(index) {
            (&mut client.wifi.uplink, client.uplink)
        } else {
            (&mut client.wifi.downlink, client.downlink)
        };
        match state {
            LinkState::Up => {}
            LinkState::Down => return,
            LinkState::StalledUntil(time) => sent_at = sent_at.max(HarnessTime(time.as_micros())),
        }
        for arrival in link.transmit_packet(sent_at, &client.profile) {
            self.network.datagrams.push(arrival, (source, destination, datagram.to_vec()));
        }
    }

    pub(super) fn deliver_due_input(&mut self) {
        let now = self.now;
        self.complete_handshakes();
        for ((source, destination), mut events) in std::mem::take(&mut self.network.streams) {
            while let Some(delay) = self.get_message_delay(source, destination)
                && let Some((_, event)) =
                    events.pop_front_if(|(sent_at, _)| *sent_at + delay <= now)
            {
                self.get_machine(destination).unwrap().handle_transport(now, event);
            }
            if !events.is_empty() {
                self.network.streams.insert((source, destination), events);
            }
        }
        while let Some((_, (source, destination, mut datagram))) =
            self.network.datagrams.pop_due(HarnessTime(now.as_micros()))
        {
            if self.is_paused(destination) {
                let retry_at = HarnessTime(now.as_micros() + 1);
                self.network.datagrams.push(retry_at, (source, destination, datagram));
            } else if let Some(endpoint) = self.get_datagram_endpoint(destination) {
                endpoint.handle_datagram(now, source.get_address(), &mut datagram);
            }
        }
    }

    fn complete_handshakes(&mut self) {
        let now = self.now;
        for (initiator, acceptor, started_at) in std::mem::take(&mut self.network.handshakes) {
            let delay = self
                .get_message_delay(initiator, acceptor)
                .and(self.get_message_delay(acceptor, initiator));
            if delay.is_some_and(|delay| started_at + 2 * delay <= now) {
                self.open_connection(initiator, acceptor);
            } else if started_at + CONNECT_TIMEOUT <= now {
                let event = TransportEvent::ConnectFailed {
                    peer: self.get_identity(acceptor),
                    reason: "timeout".into(),
                };
                self.get_machine(initiator).unwrap().handle_transport(now, event);
            } else {
                self.network.handshakes.push((initiator, acceptor, started_at));
            }
        }
    }

    fn open_connection(&mut self, initiator: Host, acceptor: Host) {
        self.network.connection_count += 1;
        let (now, connection) = (self.now, ConnectionId(self.network.connection_count));
        self.network.connections.insert(connection, [initiator, acceptor]);
        let derive_key = |sender| derive_send_key(connection, sender == initiator);
        for (host, peer) in [(initiator, acceptor), (acceptor, initiator)] {
            let event = TransportEvent::Connected {
                connection,
                peer: self.get_identity(peer),
                address: peer.get_address(),
                keys: VoiceKeys { send: derive_key(host), receive: derive_key(peer) },
                is_initiator: host == initiator,
            };
            self.get_machine(host).unwrap().handle_transport(now, event);
        }
    }
}
