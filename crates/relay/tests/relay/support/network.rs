//! Moves datagrams, messages and disk writes, one millisecond at a time.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use quayvox_protocol::access::{HeadsetMessage, RelayMessage};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::machine::*;
use quayvox_protocol::storage::WriteError;
use quayvox_protocol::transport::*;
use quayvox_relay::Relay;
use quayvox_routing::NodeId;
use quayvox_virtual_network::{Endpoint, Path, derive_keys};

use super::{Cluster, DiskMode};

/// Relays use their node id as the port, and headset `i` uses this plus `i`.
pub const FIRST_HEADSET_PORT: u16 = 10_000;
const STEP_DURATION: Duration = Duration::from_millis(1);

pub fn get_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

impl Cluster {
    pub fn run_for_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += STEP_DURATION;
            self.deliver_datagrams();
            self.deliver_events();
            for (port, headset) in (FIRST_HEADSET_PORT..).zip(&mut self.headsets) {
                if self.now.as_micros().is_multiple_of(50_000) {
                    headset.send_pings(self.now);
                }
                for (relay, datagram) in headset.outbox.drain(..) {
                    self.network.send_datagram(self.now, (port, relay.0 as u16), datagram);
                }
            }
            self.deliver_datagrams();
            for port in self.hosts.keys().copied().collect::<Vec<_>>() {
                self.run_relay(port);
            }
        }
    }

    fn get_delay(&self, path: Path<u16>) -> Duration {
        STEP_DURATION + if path == (1, 2) { self.one_way_delay } else { Duration::ZERO }
    }

    fn is_paused(&self, port: u16) -> bool {
        self.hosts.get(&port).is_some_and(|host| host.is_paused && host.relay.is_some())
    }

    fn find_relay(&mut self, port: u16) -> Option<&mut Relay> {
        self.hosts.get_mut(&port)?.relay.as_mut()
    }

    fn deliver_datagrams(&mut self) {
        let now = self.now;
        while let Some(((source, destination), mut datagram)) = self.network.pop_due_datagram(now) {
            if (self.is_blocked)(source, destination) {
                continue;
            }
            self.delivered_count += 1;
            if let Some(index) = destination.checked_sub(FIRST_HEADSET_PORT) {
                let (headset, relay) =
                    (&mut self.headsets[usize::from(index)], NodeId(source.into()));
                headset.handle_datagram(now, relay, self.delivered_count, &mut datagram);
            } else if self.is_paused(destination) {
                self.network.send_datagram(now + STEP_DURATION, (source, destination), datagram);
            } else if let Some(relay) = self.find_relay(destination) {
                relay.handle_datagram(now, get_address(source), &mut datagram);
            }
        }
    }

    fn deliver_events(&mut self) {
        for path @ (source, destination) in self.network.collect_busy_paths() {
            if (self.is_blocked)(source, destination) || self.is_paused(destination) {
                continue;
            }
            let (now, delay) = (self.now, self.get_delay(path));
            while let Some(event) =
                self.network.pop_event_if(path, |sent_at, _| sent_at + delay <= now)
            {
                if let (super::CONTROL_PORT, TransportEvent::Message { message, .. }) =
                    (destination, &event)
                {
                    self.control_messages.push(RelayToControl::decode(message).unwrap());
                } else if destination >= FIRST_HEADSET_PORT {
                    self.deliver_headset_event(path, event);
                } else if let Some(relay) = self.find_relay(destination) {
                    relay.handle_transport(now, event);
                }
            }
        }
    }

    fn deliver_headset_event(&mut self, (source, destination): Path<u16>, event: TransportEvent) {
        let TransportEvent::Message { connection, message } = event else { return };
        let headset = &mut self.headsets[usize::from(destination - FIRST_HEADSET_PORT)];
        headset.handle_message(NodeId(source.into()), &derive_keys(connection, true), &message);
        if matches!(RelayMessage::decode(&message), Ok(RelayMessage::RequestRights(()))) {
            let message =
                HeadsetMessage::Rights(headset.rights.clone().unwrap_or_default()).into_bytes();
            self.execute_command(destination, TransportCommand::Send { connection, message });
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
        let transmits = Vec::from_iter(std::iter::from_fn(|| {
            let Transmit { destination, length } = relay.poll_transmit(self.now, &mut buffer)?;
            Some(((port, destination.port()), buffer[..length].to_vec()))
        }));
        host.events.extend(std::iter::from_fn(|| relay.poll_event()));
        for command in std::iter::from_fn(|| relay.poll_transport()).collect::<Vec<_>>() {
            self.execute_command(port, command);
        }
        for (path, datagram) in transmits {
            self.network.send_datagram(self.now + self.get_delay(path), path, datagram);
        }
    }

    pub fn execute_command(&mut self, port: u16, command: TransportCommand) {
        if let TransportCommand::Send { connection, .. }
        | TransportCommand::SendBulk { connection, .. } = command
            && let Some(ports) = self.network.get_hosts(connection)
        {
            self.message_count += u64::from(ports.iter().all(|port| *port < FIRST_HEADSET_PORT));
        }
        let Some((peer, address)) = self.network.execute_command(self.now, port, command) else {
            return;
        };
        let other = address.port();
        if self.find_relay(other).is_some()
            && !(self.is_blocked)(port, other)
            && !(self.is_blocked)(other, port)
        {
            self.open_connection([(port, Identity::Relay(NodeId(port.into()))), (other, peer)]);
        } else {
            let event = TransportEvent::ConnectFailed { peer, reason: "unreachable".into() };
            self.network.send_event(self.now, (port, port), event);
        }
    }

    /// `ends` has the port and identity of the initiator, then those of the acceptor.
    pub fn open_connection(&mut self, ends: [(u16, Identity); 2]) -> ConnectionId {
        let endpoints =
            ends.map(|(host, identity)| Endpoint { host, identity, address: get_address(host) });
        self.network.connect_endpoints(self.now, endpoints)
    }
}
