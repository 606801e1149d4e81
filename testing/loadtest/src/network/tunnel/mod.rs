//! Carries datagrams between a headset and a relay on different workers, several in each packet.
//!
//! The network between workers may carry far fewer packets than a site's Wi-Fi does. The relay's
//! worker has an address for each such headset, so the relay still receives and sends each datagram by
//! itself. Time in the tunnel counts towards the link model's delay, so a datagram takes the longer of
//! the two. See `journal/load-generator.md`.

mod gateway;
mod packet;
mod socket;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use quayvox_harness::HarnessTime;
use quayvox_harness::history::TimerStats;

use self::gateway::Gateway;
use self::packet::{SocketId, TunnelDatagram};
use self::socket::TunnelSocket;
use super::{AddressTable, Environment, TunnelLayout};
use crate::clock::HarnessClock;

/// The gateways of one worker, which its headset shards divide among themselves.
pub const TUNNEL_ADDRESS_COUNT: usize = 4;

/// One headset shard's part: the traffic of its own headsets, and its share of the gateways.
pub struct Tunnel {
    clock: HarnessClock,
    layout: Arc<TunnelLayout>,
    addresses: Arc<AddressTable>,
    shard_index: usize,
    socket: TunnelSocket,
    /// Indexed by device.
    generations: Vec<u8>,
    gateways: Vec<Gateway>,
}

impl Tunnel {
    pub fn bind(
        environment: &Environment,
        layout: Arc<TunnelLayout>,
        shard_index: usize,
        shard_count: usize,
    ) -> io::Result<Self> {
        let own_addresses = &layout.addresses[layout.worker_index];
        let gateways = own_addresses.iter().skip(shard_index).step_by(shard_count);
        let gateways =
            gateways.map(|&address| Gateway::bind(environment.addresses.clone(), &layout, address));
        Ok(Self {
            clock: environment.clock.clone(),
            addresses: environment.addresses.clone(),
            shard_index,
            socket: TunnelSocket::bind((own_addresses[0].ip(), 0).into())?,
            generations: Vec::new(),
            gateways: gateways.collect::<io::Result<_>>()?,
            layout,
        })
    }

    /// Gives the device a new address at each remote relay. Datagrams to the old one are lost.
    pub fn rebind_device(&mut self, device_index: usize) {
        self.generations.resize(self.generations.len().max(device_index + 1), 0);
        self.generations[device_index] = self.generations[device_index].wrapping_add(1);
    }

    /// Delivers `payload` no earlier than `relay_time`. Returns false, and sends nothing, unless
    /// `destination` is a node of another worker.
    pub fn try_send_uplink(
        &mut self,
        relay_time: HarnessTime,
        device_index: usize,
        destination: SocketAddr,
        payload: &[u8],
    ) -> bool {
        let Some(node_index) = self.addresses.find_index(destination) else { return false };
        let worker_index = self.layout.node_workers[node_index];
        if worker_index == self.layout.worker_index {
            return false;
        }
        let gateway = self.layout.addresses[worker_index][self.shard_index % TUNNEL_ADDRESS_COUNT];
        let socket = SocketId { device_index, generation: self.generations[device_index] };
        let datagram = TunnelDatagram {
            socket,
            node_index,
            relay_time,
            is_best_effort: false,
            payload: payload.into(),
        };
        self.socket.queue_datagram(self.clock.get_time(), gateway, &datagram);
        true
    }

    /// Sends what is due, runs the gateways, and passes each downlink datagram to `handle_datagram`,
    /// after its device's index, its send time, its source and whether it is best effort. It does
    /// not block.
    pub fn exchange_packets(
        &mut self,
        timers: &mut TimerStats,
        mut handle_datagram: impl FnMut(usize, HarnessTime, SocketAddr, bool, &[u8]),
    ) -> io::Result<()> {
        self.socket.send_due_packets(self.clock.get_time());
        self.gateways
            .iter_mut()
            .try_for_each(|gateway| gateway.forward_datagrams(&self.clock, timers))?;
        let datagrams = self.socket.receive_datagrams();
        let now = self.clock.get_time();
        for (_, TunnelDatagram { socket, node_index, relay_time, is_best_effort, payload }) in
            datagrams
        {
            if self.generations.get(socket.device_index) == Some(&socket.generation)
                && let Some(node) = self.addresses.nodes.get(node_index)
            {
                timers.record_timer(relay_time, now);
                handle_datagram(
                    socket.device_index,
                    relay_time,
                    node.bound,
                    is_best_effort,
                    &payload,
                );
            }
        }
        Ok(())
    }
}
