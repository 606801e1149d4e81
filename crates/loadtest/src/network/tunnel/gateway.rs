//! The tunnel's end beside the relays, where a local socket represents each remote headset.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use quayvox_harness::history::TimerStats;
use quayvox_node::udp::bind_client_socket;
use rustc_hash::{FxHashMap, FxHashSet};

use super::TunnelLayout;
use super::packet::{SocketId, TunnelDatagram};
use super::socket::{TunnelSocket, send_or_drop};
use crate::clock::HarnessClock;
use crate::network::{AddressTable, SocketPoller};
use crate::worker::Environment;

pub struct Gateway {
    clock: HarnessClock,
    addresses: Arc<AddressTable>,
    worker_ips: FxHashSet<IpAddr>,
    socket: TunnelSocket,
    poller: SocketPoller,
    /// The tunnel peer and the headset socket that each of the poller's sockets represents.
    headsets: Vec<(SocketAddr, SocketId)>,
    /// Keyed by tunnel peer and device index.
    headset_indexes: FxHashMap<(SocketAddr, usize), usize>,
}

impl Gateway {
    pub fn bind(
        environment: &Environment,
        layout: &TunnelLayout,
        address: SocketAddr,
    ) -> io::Result<Self> {
        Ok(Self {
            clock: environment.clock.clone(),
            addresses: environment.addresses.clone(),
            worker_ips: layout.addresses.iter().flatten().map(SocketAddr::ip).collect(),
            socket: TunnelSocket::bind(address)?,
            poller: SocketPoller::new(environment.clock.clone())?,
            headsets: Vec::new(),
            headset_indexes: FxHashMap::default(),
        })
    }

    pub fn forward_datagrams(&mut self, timers: &mut TimerStats) -> io::Result<()> {
        for (peer, datagram) in self.socket.receive_datagrams() {
            self.send_uplink(peer, &datagram)?;
        }
        self.poller.receive_datagrams(|index, sent_at, source, payload| {
            let Some(node_index) = self.addresses.find_index(source) else { return };
            let (peer, socket) = self.headsets[index];
            let datagram = TunnelDatagram { socket, node_index, payload: payload.into() };
            timers.record_timer(sent_at, self.clock.get_time());
            self.socket.queue_datagram(sent_at, peer, &datagram);
        })?;
        self.socket.send_due_packets(self.clock.get_time());
        Ok(())
    }

    fn send_uplink(&mut self, peer: SocketAddr, datagram: &TunnelDatagram) -> io::Result<()> {
        let node = self.addresses.nodes.get(datagram.node_index);
        let Some(node) = node.filter(|_| self.worker_ips.contains(&peer.ip())) else {
            return Ok(());
        };
        let (key, headset) = ((peer, datagram.socket.device_index), (peer, datagram.socket));
        let index = *self.headset_indexes.entry(key).or_insert(self.headsets.len());
        if self.headsets.get(index) != Some(&headset) {
            let socket = bind_client_socket((node.bound.ip(), 0).into())?;
            self.poller.insert_socket(index, socket.into())?;
            self.headsets.resize(self.headset_indexes.len(), headset);
            self.headsets[index] = headset;
        }
        if let Some(socket) = self.poller.get_socket(index) {
            send_or_drop(socket, &datagram.payload, node.bound);
        }
        Ok(())
    }
}
