//! A headset: the real engine and its wearer.

use std::net::SocketAddr;

use quayvox_harness::network::{Direction, Interface, WirelessDatagram};
use quayvox_harness::scheduler::HeadsetCommand;
use quayvox_harness::{Agent, AgentConfig, HarnessTime};
use quayvox_headset::{Headset, HeadsetConfig};
use quayvox_protocol::machine::DatagramEndpoint;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{SiteId, Snapshot};

use crate::network::{HostEvent, HostId, Network, Packet, Payload, Timer};
use crate::shell::Shell;

/// A Wi-Fi address has an odd port, and a cellular one an even port.
fn get_interface(address: SocketAddr) -> Interface {
    Interface::ALL[usize::from(address.port().is_multiple_of(2))]
}

pub struct HeadsetHost {
    id: HostId,
    /// Among the site's headsets.
    station_index: usize,
    /// Indexed by `Interface`.
    addresses: [SocketAddr; 2],
    config: HeadsetConfig,
    incarnation: u32,
    /// `None` while switched off.
    process: Option<(Headset, Shell)>,
    /// When a roam's dead time ends.
    reconnects_at: Option<HarnessTime>,
    timer: Timer,
    pub agent: Agent,
}

impl HeadsetHost {
    pub fn new(id: HostId, station_index: usize, config: AgentConfig, snapshot: &Snapshot) -> Self {
        Self {
            id,
            station_index,
            addresses: [1, 2].map(|port| SocketAddr::new(id.to_address().ip(), port)),
            config: config
                .build_headset_config(SiteId(config.site as u32), snapshot.topology.clone()),
            incarnation: 0,
            process: None,
            reconnects_at: None,
            timer: Timer::default(),
            agent: Agent::new(config),
        }
    }

    pub fn get_engine(&self) -> Option<&Headset> {
        self.process.as_ref().map(|(engine, _)| engine)
    }

    pub fn handle_event(&mut self, now: HarnessTime, event: HostEvent, network: &mut Network) {
        match event {
            HostEvent::Packet(packet) => {
                return network.wireless.send_datagram(
                    now,
                    wrap_packet(self.station_index, Direction::Downlink, packet),
                );
            }
            HostEvent::Downlink(packet) if self.addresses.contains(&packet.destination) => {
                self.receive_packet(now, *packet)
            }
            HostEvent::Timer if self.timer.take_if_due(now) => self.handle_timeout(now),
            HostEvent::Headset(command) => self.handle_command(now, *command, network),
            _ => return,
        }
        self.flush_output(now, network);
    }

    fn receive_packet(&mut self, now: HarnessTime, packet: Packet) {
        let Some((engine, shell)) = &mut self.process else { return };
        match packet.payload {
            Payload::Voice { mut datagram, .. } => {
                engine.handle_datagram(shell.clock.to_local(now), packet.source, &mut datagram);
            }
            Payload::Segment(segment) => shell.handle_segment(now, packet.source, *segment),
            Payload::Api(_) => {}
        }
    }

    fn handle_timeout(&mut self, now: HarnessTime) {
        let has_roamed = self.reconnects_at.take_if(|time| *time <= now).is_some();
        let Some((engine, shell)) = &mut self.process else { return };
        if has_roamed {
            shell.transport.ping_peers(now);
        }
        self.agent.handle_timeout(now, engine);
        shell.handle_timeout(now, engine);
    }

    fn handle_command(&mut self, now: HarnessTime, command: HeadsetCommand, network: &mut Network) {
        self.agent.handle_command(now, command);
        match command {
            HeadsetCommand::StartBurst { .. }
            | HeadsetCommand::CancelBurst
            | HeadsetCommand::RaiseEmergency
            | HeadsetCommand::OrderEvacuation { .. }
            | HeadsetCommand::AnswerEmergencies { .. }
            | HeadsetCommand::FailDevice { .. } => {}
            HeadsetCommand::PowerOff => self.process = None,
            HeadsetCommand::PowerOn => {
                self.incarnation += 1;
                Interface::ALL.into_iter().for_each(|interface| self.change_address(interface));
                let clock = self.agent.get_clock();
                let identity =
                    Identity::Headset { user: self.config.user, headset: self.config.headset };
                let engine = self.agent.create_engine(now, self.config.clone());
                self.process =
                    Some((engine, Shell::new(self.id, self.incarnation, identity, clock)));
            }
            HeadsetCommand::Roam { until } => {
                network.wireless.start_roam(self.station_index, until);
                self.reconnects_at = Some(until);
                self.change_address(Interface::Wifi);
            }
        }
    }

    fn change_address(&mut self, interface: Interface) {
        let address = &mut self.addresses[interface as usize];
        address.set_port(address.port().wrapping_add(2));
    }

    fn flush_output(&mut self, now: HarnessTime, network: &mut Network) {
        let Some((engine, shell)) = &mut self.process else { return };
        shell.exchange_messages(now, engine);
        while self.agent.try_store_state(now, engine) {
            shell.exchange_messages(now, engine);
        }
        shell.collect_datagrams(now, engine);
        self.agent.observe_engine(now, engine);
        for (destination, payload) in shell.outgoing.drain(..) {
            // An empty datagram is no voice, so it stands for the transport's.
            let datagram: &[u8] =
                if let Payload::Voice { datagram, .. } = &payload { datagram } else { &[] };
            let links = engine.select_links(shell.clock.to_local(now), datagram);
            for (link, payload) in links.iter().zip(std::iter::repeat_n(payload, links.len())) {
                let packet = Box::new(Packet {
                    source: self.addresses[*link as usize],
                    destination,
                    payload,
                });
                network
                    .wireless
                    .send_datagram(now, wrap_packet(self.station_index, Direction::Uplink, packet));
            }
        }
        let deadlines = [shell.poll_timeout(engine), self.agent.poll_timeout(), self.reconnects_at];
        self.timer.set_deadline(deadlines.into_iter().flatten().min(), now, self.id, network);
    }
}

fn wrap_packet(
    station_index: usize,
    direction: Direction,
    packet: Box<Packet>,
) -> WirelessDatagram<Box<Packet>> {
    let byte_count = packet.payload.count_bytes();
    WirelessDatagram {
        station_index,
        interface: get_interface(if direction == Direction::Uplink {
            packet.source
        } else {
            packet.destination
        }),
        direction,
        byte_count,
        is_best_effort: packet.payload.is_best_effort(),
        payload: packet,
    }
}
