//! Moves datagrams, messages and disk writes, one millisecond at a time.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use quayvox_protocol::access::{HeadsetMessage, RelayMessage};
use quayvox_protocol::machine::*;
use quayvox_protocol::storage::WriteError;
use quayvox_protocol::transport::*;
use quayvox_routing::NodeId;

use super::{Cluster, DiskMode};

/// Relays use their node id as the port, and headset `i` uses this plus `i`.
pub const FIRST_HEADSET_PORT: u16 = 10_000;

pub enum Packet {
    Datagram(Vec<u8>),
    Reliable(TransportEvent),
}

pub fn get_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Returns the keys of the end at `port`.
pub fn derive_keys(connection: ConnectionId, port: u16, peer_port: u16) -> VoiceKeys {
    let derive_key = |port| (u128::from(connection.0) << 16 | u128::from(port)).to_be_bytes();
    VoiceKeys { send: derive_key(port), receive: derive_key(peer_port) }
}

impl Cluster {
    pub fn run_for_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            for (port, headset) in (FIRST_HEADSET_PORT..).zip(&mut self.headsets) {
                if self.now.as_micros().is_multiple_of(50_000) {
                    headset.send_pings(self.now);
                }
                let packets = headset
                    .outbox
                    .drain(..)
                    .map(|(relay, bytes)| (port, relay.0 as u16, Packet::Datagram(bytes)));
                self.packets.extend(packets);
            }
            for (source, destination, packet) in std::mem::take(&mut self.packets) {
                if (source, destination) == (1, 2) && !self.one_way_delay.is_zero() {
                    self.delayed_packets.push_back((self.now + self.one_way_delay, packet));
                } else if !(self.is_blocked)(source, destination) {
                    self.deliver_packet(source, destination, packet);
                } else if matches!(packet, Packet::Reliable(_)) {
                    self.packets.push((source, destination, packet));
                }
            }
            while let Some((_, packet)) =
                self.delayed_packets.pop_front_if(|(due_at, _)| *due_at <= self.now)
            {
                self.deliver_packet(1, 2, packet);
            }
            for port in self.hosts.keys().copied().collect::<Vec<_>>() {
                self.run_relay(port);
            }
        }
    }

    fn deliver_packet(&mut self, source: u16, destination: u16, packet: Packet) {
        self.delivered_count += 1;
        if let Some(index) = destination.checked_sub(FIRST_HEADSET_PORT) {
            let (headset, relay) = (&mut self.headsets[usize::from(index)], NodeId(source.into()));
            match packet {
                Packet::Datagram(mut bytes) => {
                    headset.handle_datagram(self.now, relay, self.delivered_count, &mut bytes)
                }
                Packet::Reliable(TransportEvent::Message { connection, message }) => {
                    headset.handle_message(
                        relay,
                        &derive_keys(connection, destination, source),
                        &message,
                    );
                    if matches!(RelayMessage::decode(&message), Ok(RelayMessage::RequestRights(())))
                    {
                        let message =
                            HeadsetMessage::Rights(headset.rights.clone().unwrap_or_default())
                                .into_bytes();
                        self.execute_command(
                            destination,
                            TransportCommand::Send { connection, message },
                        );
                    }
                }
                Packet::Reliable(_) => {}
            }
        } else if let Some(host) = self.hosts.get_mut(&destination)
            && let Some(relay) = &mut host.relay
        {
            match packet {
                _ if host.is_paused => self.packets.push((source, destination, packet)),
                Packet::Datagram(mut bytes) => {
                    relay.handle_datagram(self.now, get_address(source), &mut bytes)
                }
                Packet::Reliable(event) => relay.handle_transport(self.now, event),
            }
        }
    }

    fn run_relay(&mut self, port: u16) {
        let host = self.hosts.get_mut(&port).unwrap();
        let Some(relay) = host.relay.as_mut().filter(|_| !host.is_paused) else { return };
        relay.handle_timeout(self.now);
        assert!(relay.poll_timeout() > Some(self.now));
        while host.disk_mode != DiskMode::Stalled
            && let Some(batch) = relay.poll_write()
        {
            if host.disk_mode == DiskMode::Full {
                host.disk.is_current &= !batch.is_failure_tolerated;
                relay.handle_write_result(self.now, Err(WriteError("no space".into())));
                continue;
            }
            batch.apply_to(&mut host.disk.entries);
            host.disk.is_current = batch.is_current;
            relay.handle_write_result(self.now, Ok(()));
        }
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        while let Some(Transmit { destination, length }) =
            relay.poll_transmit(self.now, &mut buffer)
        {
            self.packets.push((
                port,
                destination.port(),
                Packet::Datagram(buffer[..length].to_vec()),
            ));
        }
        host.events.extend(std::iter::from_fn(|| relay.poll_event()));
        for command in std::iter::from_fn(|| relay.poll_transport()).collect::<Vec<_>>() {
            self.execute_command(port, command);
        }
    }

    pub fn execute_command(&mut self, port: u16, command: TransportCommand) {
        let (connection, event) = match command {
            TransportCommand::Connect { peer, address } => {
                let other = address.port();
                let is_running = self.hosts.get(&other).is_some_and(|host| host.relay.is_some());
                if is_running && !(self.is_blocked)(port, other) && !(self.is_blocked)(other, port)
                {
                    self.open_connection([
                        (port, Identity::Relay(NodeId(port.into()))),
                        (other, peer),
                    ]);
                } else {
                    let event =
                        TransportEvent::ConnectFailed { peer, reason: "unreachable".into() };
                    self.packets.push((port, port, Packet::Reliable(event)));
                }
                return;
            }
            TransportCommand::Send { connection, message }
            | TransportCommand::SendBulk { connection, message } => {
                (connection, TransportEvent::Message { connection, message })
            }
            TransportCommand::Close { connection } => {
                (connection, TransportEvent::Closed { connection })
            }
        };
        let other = self.connections[connection.0 as usize]
            .into_iter()
            .find(|other| *other != port)
            .unwrap();
        let is_message = matches!(event, TransportEvent::Message { .. });
        self.message_count += u64::from(is_message && port.max(other) < FIRST_HEADSET_PORT);
        self.packets.push((port, other, Packet::Reliable(event)));
    }

    pub fn open_connection(
        &mut self,
        [initiator, responder]: [(u16, Identity); 2],
    ) -> ConnectionId {
        let connection = ConnectionId(self.connections.len() as u64);
        self.connections.push([initiator.0, responder.0]);
        for ((port, _), (peer_port, peer), is_initiator) in
            [(initiator, responder, true), (responder, initiator, false)]
        {
            let (address, keys) =
                (get_address(peer_port), derive_keys(connection, port, peer_port));
            let event = TransportEvent::Connected { connection, peer, address, keys, is_initiator };
            self.packets.push((peer_port, port, Packet::Reliable(event)));
        }
        connection
    }
}
