//! A UDP socket that is read once for each audio block.

use std::cell::RefCell;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::SystemTime;

use quayvox_node::udp::{ReceiveBatch, bind_client_socket, enable_timestamps};
use quayvox_protocol::time::LocalTime;

use crate::RtpReceiver;

/// A flood of one socket costs its thread at most this many datagrams for each block.
const BATCH_SIZE: usize = 32;

thread_local! {
    static BATCH: RefCell<ReceiveBatch> = RefCell::new(ReceiveBatch::with_timestamps(BATCH_SIZE));
}

/// The kernel records arrival times, so no thread has to wake for a packet.
#[derive(Debug)]
pub struct RtpSocket(UdpSocket);

impl RtpSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::from_socket(bind_client_socket(address)?)
    }

    /// Takes a bound socket, such as one that has joined a multicast group.
    pub fn from_socket(socket: UdpSocket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        enable_timestamps(&socket)?;
        Ok(Self(socket))
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Passes the queued datagrams to `receiver`, which counts those that it drops. `now` is the
    /// current time.
    pub fn receive_packets(&self, now: LocalTime, receiver: &mut RtpReceiver) {
        let system_time = SystemTime::now();
        BATCH.with_borrow_mut(|batch| {
            for (source, arrival, bytes) in batch.receive_timestamped(&self.0).into_iter().flatten()
            {
                let age = arrival.and_then(|arrival| system_time.duration_since(arrival).ok());
                let _ = receiver.handle_datagram(now - age.unwrap_or_default(), source, bytes);
            }
        });
    }

    pub fn send_packet(&self, destination: SocketAddr, packet: &[u8]) -> io::Result<()> {
        self.0.send_to(packet, destination).map(drop)
    }
}
