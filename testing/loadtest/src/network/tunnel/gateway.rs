//! The tunnel's end beside the relays, where a loopback address represents each remote headset.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use quayvox_harness::TimerQueue;
use quayvox_harness::history::TimerStats;
use quayvox_node::udp::{Arrival, MultiAddressSocket};
use rustc_hash::{FxHashMap, FxHashSet};

use super::TunnelLayout;
use super::packet::{SocketId, TunnelDatagram};
use super::socket::TunnelSocket;
use crate::clock::HarnessClock;
use crate::network::AddressTable;

const FIRST_HEADSET_IP: u32 = Ipv4Addr::new(127, 1, 0, 0).to_bits();

pub struct Gateway {
    addresses: Arc<AddressTable>,
    worker_ips: FxHashSet<IpAddr>,
    socket: TunnelSocket,
    loopback: MultiAddressSocket,
    /// Datagrams that wait for the rest of their link delay, each with its tunnel peer.
    uplinks: TimerQueue<(SocketAddr, TunnelDatagram)>,
    /// The tunnel peer and the headset socket of each address from `FIRST_HEADSET_IP` on.
    headsets: Vec<(SocketAddr, SocketId)>,
    headset_ips: FxHashMap<(SocketAddr, SocketId), Ipv4Addr>,
}

impl Gateway {
    pub fn bind(
        addresses: Arc<AddressTable>,
        layout: &TunnelLayout,
        address: SocketAddr,
    ) -> io::Result<Self> {
        Ok(Self {
            addresses,
            worker_ips: layout.addresses.iter().flatten().map(SocketAddr::ip).collect(),
            socket: TunnelSocket::bind(address)?,
            loopback: MultiAddressSocket::bind()?,
            uplinks: TimerQueue::new(),
            headsets: Vec::new(),
            headset_ips: FxHashMap::default(),
        })
    }

    pub fn forward_datagrams(
        &mut self,
        clock: &HarnessClock,
        timers: &mut TimerStats,
    ) -> io::Result<()> {
        for (peer, datagram) in self.socket.receive_datagrams() {
            if self.worker_ips.contains(&peer.ip()) {
                self.uplinks.push(datagram.relay_time, (peer, datagram));
            }
        }
        while let Some((deadline, (peer, datagram))) = self.uplinks.pop_due(clock.get_time()) {
            timers.record_timer(deadline, clock.get_time());
            self.send_uplink(peer, &datagram);
        }
        let mut is_drained = false;
        while !is_drained {
            let arrivals = self.loopback.receive_batch()?;
            is_drained = arrivals.len() < MultiAddressSocket::BATCH_SIZE;
            arrivals.iter().for_each(|arrival| self.queue_downlink(clock, arrival));
        }
        self.socket.send_due_packets(clock.get_time());
        Ok(())
    }

    fn queue_downlink(&mut self, clock: &HarnessClock, arrival: &Arrival) {
        let index = arrival.destination.to_bits().wrapping_sub(FIRST_HEADSET_IP) as usize;
        if let Some(node_index) = self.addresses.find_index(arrival.source)
            && let Some(&(peer, socket)) = self.headsets.get(index)
        {
            let payload = arrival.payload[..].into();
            let datagram = TunnelDatagram {
                socket,
                node_index,
                relay_time: clock.convert_wall_time(arrival.time),
                is_best_effort: arrival.is_best_effort,
                payload,
            };
            self.socket.queue_datagram(clock.get_time(), peer, &datagram);
        }
    }

    fn send_uplink(&mut self, peer: SocketAddr, datagram: &TunnelDatagram) {
        let Some(node) = self.addresses.nodes.get(datagram.node_index) else { return };
        let source =
            self.headset_ips.entry((peer, datagram.socket)).or_insert_with_key(|headset| {
                let ip = FIRST_HEADSET_IP + self.headsets.len() as u32;
                self.headsets.push(*headset);
                ip.into()
            });
        self.loopback.send_datagram(*source, node.bound, &datagram.payload);
    }
}
