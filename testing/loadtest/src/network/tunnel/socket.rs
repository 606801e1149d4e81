//! A socket that packs the datagrams for each peer into packets.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_node::udp::bind_server_socket;
use rustc_hash::FxHashMap;

use super::packet::{MAX_PACKET_SIZE, TunnelDatagram, append_datagram, iter_datagrams};

/// How long a datagram waits for its packet to fill.
const BATCH_DELAY: Duration = Duration::from_micros(600);

pub struct TunnelSocket {
    socket: UdpSocket,
    /// Each unsent packet has its deadline.
    packets: FxHashMap<SocketAddr, (HarnessTime, Vec<u8>)>,
}

impl TunnelSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self { socket: bind_server_socket(address)?, packets: FxHashMap::default() })
    }

    pub fn queue_datagram(
        &mut self,
        now: HarnessTime,
        peer: SocketAddr,
        datagram: &TunnelDatagram,
    ) {
        let create_packet = || (now + BATCH_DELAY, Vec::with_capacity(MAX_PACKET_SIZE));
        let (deadline, packet) = self.packets.entry(peer).or_insert_with(create_packet);
        append_datagram(packet, datagram, |full_packet| {
            *deadline = now + BATCH_DELAY;
            send_or_drop(&self.socket, full_packet, peer);
        });
    }

    pub fn send_due_packets(&mut self, now: HarnessTime) {
        for (peer, (_, packet)) in self.packets.extract_if(|_, (deadline, _)| *deadline <= now) {
            send_or_drop(&self.socket, &packet, peer);
        }
    }

    /// Returns each queued datagram with its packet's source. It does not block.
    pub fn receive_datagrams(&self) -> Vec<(SocketAddr, TunnelDatagram)> {
        let (mut datagrams, mut packet) = (Vec::new(), [0; MAX_PACKET_SIZE]);
        while let Ok((length, peer)) = self.socket.recv_from(&mut packet) {
            datagrams.extend(iter_datagrams(&packet[..length]).map(|datagram| (peer, datagram)));
        }
        datagrams
    }
}

/// A full socket buffer is packet loss, as on a real network.
pub fn send_or_drop(socket: &UdpSocket, payload: &[u8], destination: SocketAddr) {
    let _ = socket.send_to(payload, destination);
}
