//! One worker's reception from all queues of a device.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use socket2::Socket;

use super::ring::Ring;
use super::{Queue, XdpTransmitter};
use crate::datapath::frame::parse_frame;
use crate::datapath::packet::{bind_raw_socket, get_option, open_raw_socket, set_option};

// From asm-generic/socket.h.
const SO_INCOMING_NAPI_ID: i32 = 56;
const SO_PREFER_BUSY_POLL: i32 = 69;
const SO_BUSY_POLL_BUDGET: i32 = 70;
const POLL_BUDGET: i32 = 256;

struct QueueSocket {
    queue: Arc<Queue>,
    socket: Socket,
    receive_ring: Ring<libc::xdp_desc>,
    /// Whether this worker runs the queue's driver, so that the device need not interrupt.
    is_polled: bool,
    has_received: bool,
    /// The frames of the current batch. Their chunks belong to this value.
    batch: Vec<libc::xdp_desc>,
    /// Offsets that wait for the fill ring's lock.
    released_chunks: Vec<u64>,
}

pub(crate) struct XdpReceiver(Vec<QueueSocket>);

impl XdpReceiver {
    /// Opens a socket on the queue of each of `transmitters`, and polls one in `worker_count`.
    pub fn open(
        transmitters: &[XdpTransmitter],
        worker_index: usize,
        worker_count: usize,
    ) -> io::Result<Self> {
        let open_socket = |(index, transmitter): (usize, &XdpTransmitter)| {
            QueueSocket::open(transmitter.queue.clone(), index % worker_count == worker_index)
        };
        transmitters.iter().enumerate().map(open_socket).collect::<Result<_, _>>().map(Self)
    }

    /// Replaces the batch by up to `max_count` frames, and returns their number.
    pub fn fill_batch(&mut self, max_count: usize) -> usize {
        // Each queue comes first in turn, so that a flood on one does not starve the others.
        self.0.rotate_left(1);
        self.0.iter_mut().fold(0, |count, socket| count + socket.fill_batch(max_count - count))
    }

    /// Yields the source and the payload of each UDP datagram in the batch.
    pub fn iter_datagrams(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        self.0.iter_mut().flat_map(|QueueSocket { queue, batch, .. }| {
            batch.iter().filter_map(|descriptor| {
                let pointer = queue.chunks.as_mut_ptr().wrapping_add(descriptor.addr as usize);
                // SAFETY: the kernel has passed this chunk to us alone, until `fill_batch`.
                let frame = unsafe { std::slice::from_raw_parts_mut(pointer, descriptor.len as _) };
                parse_frame(frame, queue.address.sxdp_ifindex)
            })
        })
    }

    /// Yields each socket with the index of its queue.
    pub fn iter_sockets(&self) -> impl Iterator<Item = (u32, BorrowedFd<'_>)> {
        self.0.iter().map(|entry| (entry.queue.address.sxdp_queue_id, entry.socket.as_fd()))
    }

    pub fn read_drop_count(&self) -> u64 {
        let read_statistics = |entry: &QueueSocket| -> io::Result<libc::xdp_statistics> {
            // SAFETY: the type consists of integers.
            unsafe { get_option(&entry.socket, libc::SOL_XDP, libc::XDP_STATISTICS) }
        };
        let statistics = self.0.iter().flat_map(read_statistics);
        statistics.map(|statistics| statistics.rx_dropped + statistics.rx_ring_full).sum()
    }
}

impl QueueSocket {
    fn open(queue: Arc<Queue>, is_polled: bool) -> io::Result<Self> {
        let socket = open_raw_socket(libc::AF_XDP)?;
        let receive_ring = Ring::create_receive_ring(&socket, queue.receive_chunk_count)?;
        let address = libc::sockaddr_xdp {
            sxdp_flags: libc::XDP_SHARED_UMEM,
            sxdp_shared_umem_fd: queue.socket.as_raw_fd() as u32,
            ..queue.address
        };
        bind_raw_socket(&socket, &address)?;
        // If the kernel refuses, interrupts still deliver each frame.
        let is_polled = is_polled
            && [
                (SO_PREFER_BUSY_POLL, 1),
                (SO_BUSY_POLL_BUDGET, POLL_BUDGET),
                (libc::SO_BUSY_POLL, 1),
            ]
            .iter()
            .all(|(option, value)| set_option(&socket, libc::SOL_SOCKET, *option, value).is_ok());
        let (batch, released_chunks) = Default::default();
        Ok(Self {
            queue,
            socket,
            receive_ring,
            is_polled,
            has_received: false,
            batch,
            released_chunks,
        })
    }

    fn fill_batch(&mut self, max_count: usize) -> usize {
        self.released_chunks.extend(self.batch.drain(..).map(|descriptor| descriptor.addr));
        if !self.released_chunks.is_empty()
            && let Ok(mut fill_ring) = self.queue.fill_ring.try_lock()
        {
            // The ring has an entry for each chunk, but the kernel may not have freed them yet.
            fill_ring.push_entries(std::iter::from_fn(|| self.released_chunks.pop()));
        }
        if self.is_polled {
            // This call only runs the driver, and receives nothing itself.
            let _ = self.socket.recv_with_flags(&mut [], libc::MSG_DONTWAIT);
        }
        self.receive_ring.pop_entries(max_count, |descriptor| self.batch.push(descriptor));
        if !self.batch.is_empty() && !std::mem::replace(&mut self.has_received, true) {
            // By the first frame, a driver that can be polled has given the socket its id.
            // SAFETY: any bytes are a valid integer.
            let id =
                unsafe { get_option::<u32>(&self.socket, libc::SOL_SOCKET, SO_INCOMING_NAPI_ID) };
            self.is_polled &= id.is_ok_and(|id| id != 0);
        }
        self.batch.len()
    }
}
