//! One worker's receive path.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use quayvox_node::udp::ReceiveBatch;

use super::xdp::XdpReceiver;

pub struct Receiver {
    socket: Arc<UdpSocket>,
    batch: ReceiveBatch,
    pub(super) xdp: Option<XdpReceiver>,
    /// Datagrams that bypassed the kernel's IP and UDP layers.
    pub bypass_count: u64,
}

impl Receiver {
    /// Several times `SEND_BATCH_SIZE`, so that under overload work waits in the forwarder, which
    /// can merge and prioritize it, and not in the socket. See journal/relay-overload.md.
    pub const BATCH_SIZE: usize = 256;

    pub(super) fn new(socket: Arc<UdpSocket>) -> Self {
        Self { socket, batch: ReceiveBatch::new(Self::BATCH_SIZE), xdp: None, bypass_count: 0 }
    }

    /// Returns the number of queued datagrams, and each with its source, without blocking. If the
    /// number is below `BATCH_SIZE`, no more are queued.
    pub fn receive(
        &mut self,
    ) -> io::Result<(usize, impl Iterator<Item = (SocketAddr, &mut [u8])>)> {
        let xdp_count = self.xdp.as_mut().map_or(0, |xdp| xdp.fill_batch(Self::BATCH_SIZE));
        self.bypass_count += xdp_count as u64;
        // The socket gets all that the XDP program passes, and what arrives on other interfaces.
        let datagrams = self.batch.receive(&*self.socket)?;
        let xdp_datagrams = self.xdp.iter_mut().flat_map(XdpReceiver::iter_datagrams);
        Ok((datagrams.len() + xdp_count, datagrams.chain(xdp_datagrams)))
    }

    /// One of these is readable while a datagram is queued.
    pub fn iter_sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let xdp_sockets = self.xdp.iter().flat_map(XdpReceiver::iter_sockets);
        xdp_sockets.map(|(_, socket)| socket).chain([self.socket.as_fd()])
    }

    /// Returns the number of datagrams that the kernel dropped at a full `AF_XDP` socket.
    pub fn read_drop_count(&self) -> u64 {
        self.xdp.as_ref().map_or(0, XdpReceiver::read_drop_count)
    }
}
