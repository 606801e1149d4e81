//! Carries datagrams and reliable messages between the hosts of a testbed.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_protocol::access::{HeadsetMessage, RelayMessage};
use quayvox_protocol::datagram::LineProbe;
use quayvox_protocol::distribution::ControlToRelay;
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::*;
use quayvox_routing::{NodeId, SiteId};
use quayvox_virtual_network::{Endpoint, derive_keys};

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

trait Machine: Timed + MessageEndpoint {}
impl<T: Timed + MessageEndpoint> Machine for T {}

impl Testbed {
    pub(super) fn disconnect_host(&mut self, host: Host) {
        self.handshakes.retain(|(initiator, ..)| *initiator != host);
        self.network.disconnect_host(host);
    }

    /// Ends the client as an exit does whose close reaches only the relay at `relay_index`.
    pub fn close_one_session(&mut self, client_index: usize, relay_index: usize) {
        let hosts = [Host::Client(client_index), Host::Relay(relay_index)];
        let connection = self.network.find_connection(hosts).unwrap();
        self.execute_command(hosts[0], TransportCommand::Close { connection });
        self.advance_millis(5);
        self.set_link_state(client_index, LinkState::Down);
    }

    /// Sends `message` to the client's primary, bypassing its engine.
    pub fn inject_headset_message(&mut self, client_index: usize, message: HeadsetMessage) {
        let hosts = [Host::Client(client_index), Host::Relay(self.get_primary_index(client_index))];
        self.inject_message(hosts, message.into_bytes());
    }

    pub fn inject_control_message(&mut self, relay_index: usize, message: ControlToRelay) {
        self.inject_message([Host::Control, Host::Relay(relay_index)], message.into_bytes());
    }

    fn inject_message(&mut self, hosts: [Host; 2], message: prost::bytes::Bytes) {
        let connection = [hosts, [hosts[1], hosts[0]]]
            .into_iter()
            .find_map(|ends| self.network.find_connection(ends))
            .expect("the hosts are connected");
        self.execute_command(hosts[0], TransportCommand::Send { connection, message });
    }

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

    /// Returns `None` unless the first of `hosts` is a client with a mutator, and `datagram` is no probe.
    fn mutate_datagram(&mut self, hosts: [Host; 2], datagram: &mut [u8]) -> Option<Vec<u8>> {
        let Host::Client(index) = hosts[0] else { return None };
        let mutator = self.clients[index]
            .mutator
            .as_mut()
            .filter(|_| LineProbe::parse(datagram).is_none())?;
        let keys = derive_keys(self.network.find_connection(hosts)?, true);
        Some(mutator.mutate_datagram(keys.send, datagram))
    }

    fn execute_command(&mut self, source: Host, mut command: TransportCommand) {
        if let (Host::Client(index), TransportCommand::Send { message, .. }) =
            (source, &mut command)
            && self.clients[index].is_released
            && let Ok(mut decoded) = HeadsetMessage::decode(message)
        {
            match &mut decoded {
                HeadsetMessage::Attach(attach) => attach.accepts_member_list = false,
                HeadsetMessage::DeviceDetails(details) => details.duty = None,
                _ => {}
            }
            *message = decoded.into_bytes();
        }
        if let (Host::Client(index), TransportCommand::Send { message, .. }) = (source, &command) {
            if let Some(messages) = &mut self.clients[index].sent_messages {
                messages.push(message.to_vec());
            }
            match HeadsetMessage::decode(message) {
                Ok(HeadsetMessage::Statistics(_)) => {
                    self.clients[index].statistics_report_count += 1
                }
                Ok(HeadsetMessage::Probe(())) => self.clients[index].probe_count += 1,
                _ => {}
            }
        }
        if let (Host::Client(index), TransportCommand::Send { message, .. }) = (source, &command)
            && self.clients[index].drops_requests
            && let Ok(HeadsetMessage::Request(_)) = HeadsetMessage::decode(message)
        {
            return;
        }
        if let Some((_, address)) = self.network.execute_command(self.now, source, command) {
            self.handshakes.push((source, Host::from_address(address), self.now));
        }
    }

    fn send_datagram(&mut self, source: Host, destination: Host, datagram: &[u8]) {
        let Some(wired_delay) = self.get_wired_delay(source, destination) else { return };
        let mut sent_at = self.now + wired_delay;
        let ((Host::Client(index), _) | (_, Host::Client(index))) = (source, destination) else {
            return self.network.send_datagram(sent_at, (source, destination), datagram.to_vec());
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
            LinkState::StalledUntil(time) => sent_at = sent_at.max(time),
        }
        for arrival in link.transmit_packet(HarnessTime(sent_at.as_micros()), &client.profile) {
            let arrival = LocalTime::from_micros(arrival.0);
            self.network.send_datagram(arrival, (source, destination), datagram.to_vec());
        }
    }

    pub(super) fn deliver_due_input(&mut self) {
        let now = self.now;
        self.complete_handshakes();
        for (source, destination) in self.network.collect_busy_paths() {
            while let Some(delay) = self.get_message_delay(source, destination)
                && let Some(event) = self
                    .network
                    .pop_event_if((source, destination), |sent_at, _| sent_at + delay <= now)
            {
                if let (Host::Client(index), TransportEvent::Message { message, .. }) =
                    (destination, &event)
                    && self.clients[index].drops_replies
                    && let Ok(RelayMessage::Reply(_)) = RelayMessage::decode(message)
                {
                    continue;
                }
                self.get_machine(destination).unwrap().handle_transport(now, event);
            }
        }
        while let Some(((source, destination), mut datagram)) = self.network.pop_due_datagram(now) {
            if self.is_paused(destination) {
                let retry_at = now + Duration::from_micros(1);
                self.network.send_datagram(retry_at, (source, destination), datagram);
            } else if let Some(endpoint) = self.get_datagram_endpoint(destination) {
                endpoint.handle_datagram(now, source.get_address(), &mut datagram);
            }
        }
    }

    fn complete_handshakes(&mut self) {
        let now = self.now;
        for (initiator, acceptor, started_at) in std::mem::take(&mut self.handshakes) {
            let delay = self
                .get_message_delay(initiator, acceptor)
                .and(self.get_message_delay(acceptor, initiator))
                .filter(|_| {
                    !matches!(initiator, Host::Client(_))
                        || self.black_hole_relay.map(Host::Relay) != Some(acceptor)
                });
            if delay.is_some_and(|delay| started_at + 2 * delay <= now) {
                self.open_connection(initiator, acceptor);
            } else if started_at + CONNECT_TIMEOUT <= now {
                let event = TransportEvent::ConnectFailed {
                    peer: self.get_identity(acceptor),
                    reason: "timeout".into(),
                };
                self.get_machine(initiator).unwrap().handle_transport(now, event);
            } else {
                self.handshakes.push((initiator, acceptor, started_at));
            }
        }
    }

    fn open_connection(&mut self, initiator: Host, acceptor: Host) {
        let build_endpoint = |host| Endpoint {
            host,
            identity: self.get_identity(host),
            address: host.get_address(),
        };
        let (now, endpoints) = (self.now, [initiator, acceptor].map(build_endpoint));
        for ((_, host), event) in self.network.open_connection(endpoints).1 {
            self.get_machine(host).unwrap().handle_transport(now, event);
        }
    }
}
