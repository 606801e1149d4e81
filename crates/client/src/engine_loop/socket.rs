//! The client's UDP socket. Kernel timestamps keep arrival times exact, however late it is read.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use quayvox_node::Clock;
use quayvox_node::udp::{ReceiveBatch, SendBatch, bind_client_socket, enable_timestamps};
use quayvox_protocol::machine::DatagramEndpoint;
use quayvox_protocol::time::LocalTime;

use super::wake_plan::MAX_RECEIVE_DELAY;

pub const BATCH_CAPACITY: usize = 32;

pub struct ClientSocket {
    socket: UdpSocket,
    clock: Clock,
    receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    /// The latest time passed to the endpoint, whose time must not decrease.
    sent_at: LocalTime,
}

impl ClientSocket {
    pub fn bind(address: SocketAddr, clock: Clock) -> io::Result<Self> {
        let socket = bind_client_socket(address)?;
        enable_timestamps(&socket)?;
        Ok(Self {
            socket,
            clock,
            receive_batch: ReceiveBatch::with_timestamps(BATCH_CAPACITY),
            send_batch: SendBatch::new(BATCH_CAPACITY),
            sent_at: clock.now(),
        })
    }

    /// Returns the arrival time, source and payload of up to `BATCH_CAPACITY` datagrams.
    pub fn receive_datagrams(
        &mut self,
    ) -> io::Result<impl ExactSizeIterator<Item = (LocalTime, SocketAddr, &mut [u8])>> {
        let datagrams = self.receive_batch.receive_timestamped(&self.socket)?;
        // In this order, a preemption between the readings makes no arrival time too early.
        let (wall_time, now, sent_at) = (SystemTime::now(), self.clock.now(), self.sent_at);
        Ok(datagrams.map(move |(source, timestamp, payload)| {
            let age = timestamp.and_then(|timestamp| wall_time.duration_since(timestamp).ok());
            // The limit bounds the error from a step of the wall clock.
            let age = age.map_or(Duration::ZERO, |age| age.min(MAX_RECEIVE_DELAY));
            ((now - age).max(sent_at), source, payload)
        }))
    }

    pub fn send_datagrams(&mut self, endpoint: &mut impl DatagramEndpoint) {
        let now = self.clock.now();
        self.sent_at = now;
        self.send_batch.send_all(&self.socket, |buffer| endpoint.poll_transmit(now, buffer));
    }
}

impl AsFd for ClientSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
