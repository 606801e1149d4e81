//! Impairs the wireless links of one shard's headsets.
//!
//! An engine sees each relay's advertised address, but its datagrams go straight to the relay's own
//! socket. So the WAN, partitions and isolations are applied here too, in place of the proxy.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use quayvox_harness::network::{
    Direction, Endpoint, EndpointKind, Interface, WiredNetwork, WirelessDatagram, WirelessNetwork,
};
use quayvox_harness::{AgentConfig, HarnessTime, TimerQueue};

use crate::network::{AddressTable, Environment, NodeAddresses};

#[derive(Clone)]
pub struct Datagram {
    pub device_index: usize,
    pub interface: Interface,
    pub relay_address: SocketAddr,
    pub is_best_effort: bool,
    pub payload: Box<[u8]>,
}

/// A datagram that waits to enter a shared queue, which takes its inputs in time order.
enum Transit {
    ToAccessPoint(WirelessDatagram<Datagram>),
    ToWan(Datagram),
}

pub struct Radio {
    pub wired: WiredNetwork,
    pub wireless: WirelessNetwork<Datagram>,
    /// Datagrams for relays, each with the time at which its link delay ends.
    pub uplinks: VecDeque<(HarnessTime, Datagram)>,
    downlinks: VecDeque<(HarnessTime, Datagram)>,
    transits: TimerQueue<Transit>,
    addresses: Arc<AddressTable>,
    /// Indexed by device.
    endpoints: Vec<Endpoint>,
}

impl Radio {
    pub fn new<'a>(
        environment: &Environment,
        agents: impl Iterator<Item = &'a AgentConfig> + Clone,
    ) -> Self {
        let Environment { clock, addresses, conditions, seed, .. } = environment;
        let stations = agents.clone().map(|agent| agent.station);
        let get_endpoint = |agent: &AgentConfig| Endpoint {
            site: agent.site,
            kind: EndpointKind::Headset { user_index: agent.user_index },
        };
        Self {
            wired: environment.create_wired_network(),
            wireless: WirelessNetwork::new(clock.get_time(), conditions.clone(), *seed, stations),
            uplinks: VecDeque::new(),
            downlinks: VecDeque::new(),
            transits: TimerQueue::new(),
            addresses: addresses.clone(),
            endpoints: agents.map(get_endpoint).collect(),
        }
    }

    pub fn impair_uplink(
        &mut self,
        (device_index, interface): (usize, Interface),
        sent_at: HarnessTime,
        relay_address: SocketAddr,
        is_best_effort: bool,
        payload: &[u8],
    ) {
        let datagram = Datagram {
            device_index,
            interface,
            relay_address,
            is_best_effort,
            payload: payload.into(),
        };
        self.send_wireless(sent_at, Direction::Uplink, datagram);
    }

    pub fn impair_downlink(
        &mut self,
        (device_index, interface): (usize, Interface),
        sent_at: HarnessTime,
        source: SocketAddr,
        is_best_effort: bool,
        payload: &[u8],
    ) {
        let (relay, headset) =
            (self.find_relay(device_index, source), self.endpoints[device_index]);
        for time in self.wired.transmit_packet(sent_at, relay.endpoint, headset, payload.len()) {
            let datagram = Datagram {
                device_index,
                interface,
                relay_address: relay.advertised,
                is_best_effort,
                payload: payload.into(),
            };
            self.send_wireless(time, Direction::Downlink, datagram);
        }
    }

    /// Advances until a datagram has crossed a downlink, or else to `until`. Returns the datagram with
    /// its arrival time, which may be after `until`.
    pub fn poll_downlink(&mut self, until: HarnessTime) -> Option<(HarnessTime, Datagram)> {
        while self.downlinks.is_empty() {
            let step_end = self.transits.peek_deadline().map_or(until, |time| time.min(until));
            if !self.try_forward_arrival(step_end) {
                match self.transits.pop_due(until)? {
                    (time, Transit::ToAccessPoint(datagram)) => {
                        self.wireless.send_datagram(time, datagram)
                    }
                    (time, Transit::ToWan(datagram)) => self.send_wired(time, datagram),
                }
            }
        }
        self.downlinks.pop_front()
    }

    fn send_wireless(&mut self, time: HarnessTime, direction: Direction, datagram: Datagram) {
        let datagram = WirelessDatagram {
            station_index: datagram.device_index,
            interface: datagram.interface,
            direction,
            is_best_effort: datagram.is_best_effort,
            byte_count: datagram.payload.len(),
            payload: datagram,
        };
        if self.wireless.has_access_points() {
            return self.transits.push(time, Transit::ToAccessPoint(datagram));
        }
        self.wireless.send_datagram(time, datagram);
        while self.try_forward_arrival(time) {}
    }

    fn try_forward_arrival(&mut self, until: HarnessTime) -> bool {
        let Some((time, arrival)) = self.wireless.poll_arrival(until) else { return false };
        let datagram @ Datagram { device_index, relay_address, .. } = arrival.payload;
        if arrival.direction == Direction::Downlink {
            self.downlinks.push_back((time, datagram));
        } else if self.find_relay(device_index, relay_address).endpoint.site
            == self.endpoints[device_index].site
        {
            self.send_wired(time, datagram);
        } else {
            self.transits.push(time, Transit::ToWan(datagram));
        }
        true
    }

    fn send_wired(&mut self, time: HarnessTime, datagram: Datagram) {
        let relay = self.find_relay(datagram.device_index, datagram.relay_address);
        let (headset, byte_count) = (self.endpoints[datagram.device_index], datagram.payload.len());
        let arrivals = self.wired.transmit_packet(time, headset, relay.endpoint, byte_count);
        for (time, datagram) in
            arrivals.pair_with_copies(Datagram { relay_address: relay.bound, ..datagram })
        {
            self.uplinks.push_back((time, datagram));
        }
    }

    /// A relay that joined an existing cluster during the run counts as one of the headset's site.
    fn find_relay(&self, device_index: usize, address: SocketAddr) -> NodeAddresses {
        let endpoint = self.endpoints[device_index];
        let unknown = NodeAddresses { endpoint, advertised: address, bound: address };
        self.addresses.find_index(address).map_or(unknown, |index| self.addresses.nodes[index])
    }
}
