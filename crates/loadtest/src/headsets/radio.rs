//! Impairs the Wi-Fi links of one thread's headsets.
//!
//! An engine sees each relay's advertised address, but its datagrams go straight to the relay's own
//! socket. So the WAN, partitions and isolations are applied here too, in place of the proxy.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use quayvox_harness::history::Traffic;
use quayvox_harness::network::{Endpoint, EndpointKind, WifiLink};
use quayvox_harness::{AgentConfig, HarnessTime, TimerQueue};

use crate::network::{AddressTable, NodeAddresses, WiredPaths};
use crate::worker::Environment;

pub struct Uplink {
    pub device_index: usize,
    pub destination: SocketAddr,
    pub payload: Box<[u8]>,
}

pub struct Radio {
    pub local_ip: IpAddr,
    pub paths: WiredPaths,
    /// Datagrams that wait for their link delay to pass.
    pub uplinks: TimerQueue<Uplink>,
    addresses: Arc<AddressTable>,
    /// Indexed by device.
    links: Vec<(Endpoint, WifiLink)>,
}

impl Radio {
    pub fn new<'a>(
        environment: &Environment,
        agents: impl Iterator<Item = &'a AgentConfig>,
    ) -> Self {
        let create_link = |agent: &AgentConfig| {
            let endpoint = Endpoint {
                site: agent.site,
                kind: EndpointKind::Headset { user_index: agent.user_index },
            };
            (endpoint, WifiLink::new(environment.seed, agent.user_index))
        };
        Self {
            local_ip: environment.addresses.get_client_ip(),
            paths: WiredPaths::new(environment.conditions.clone(), environment.seed),
            uplinks: TimerQueue::new(),
            addresses: environment.addresses.clone(),
            links: agents.map(create_link).collect(),
        }
    }

    pub fn impair_uplink(
        &mut self,
        device_index: usize,
        sent_at: HarnessTime,
        destination: SocketAddr,
        payload: &[u8],
    ) {
        let relay = self.find_relay(device_index, destination);
        let (headset, link) = &mut self.links[device_index];
        let profile = self.paths.conditions.get_wifi_profile(headset.site);
        let length = payload.len();
        for time in link.uplink.transmit_packet(sent_at, profile, length) {
            for arrival in self.paths.transmit_packet(time, *headset, relay.endpoint, length) {
                let (destination, payload) = (relay.bound, payload.into());
                self.uplinks.push(arrival, Uplink { device_index, destination, payload });
            }
        }
    }

    /// Calls `deliver_datagram` with each arrival time, and the source that the engine expects.
    pub fn impair_downlink(
        &mut self,
        device_index: usize,
        sent_at: HarnessTime,
        source: SocketAddr,
        length: usize,
        mut deliver_datagram: impl FnMut(HarnessTime, SocketAddr),
    ) {
        let relay = self.find_relay(device_index, source);
        let (headset, link) = &mut self.links[device_index];
        for time in self.paths.transmit_packet(sent_at, relay.endpoint, *headset, length) {
            let profile = self.paths.conditions.get_wifi_profile(headset.site);
            for arrival in link.downlink.transmit_packet(time, profile, length) {
                deliver_datagram(arrival, relay.advertised);
            }
        }
    }

    /// Returns the traffic of all links since the previous call.
    pub fn take_traffic(&mut self) -> Traffic {
        let mut total = Traffic::default();
        self.links.iter_mut().for_each(|(_, link)| total += link.take_traffic());
        total
    }

    /// A relay that joined an existing cluster during the run counts as one of the headset's site.
    fn find_relay(&self, device_index: usize, address: SocketAddr) -> NodeAddresses {
        let endpoint = self.links[device_index].0;
        let unknown = NodeAddresses { endpoint, advertised: address, bound: address };
        self.addresses.find_index(address).map_or(unknown, |index| self.addresses.nodes[index])
    }
}
