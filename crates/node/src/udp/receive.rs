//! Receives many datagrams in one system call.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::SystemTime;

use nix::errno::Errno;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

use super::address::MessageHeaders;
use super::metadata::{ControlBuffer, Metadata};
use super::reply_address::AddressMessage;

/// A longer datagram is truncated, and then fails authentication.
const SLOT_SIZE: usize = MAX_DATAGRAM_SIZE.next_multiple_of(64);

/// Reusable buffers for `recvmmsg`. One batch can serve any number of sockets.
pub struct ReceiveBatch {
    messages: MessageHeaders,
    payloads: Vec<u8>,
    /// Empty unless the batch was created by `with_timestamps`.
    control_buffers: Vec<ControlBuffer>,
    /// The number of leading headers that the next call must initialize.
    used_count: usize,
}

impl ReceiveBatch {
    pub fn new(capacity: usize) -> Self {
        Self {
            messages: MessageHeaders::new(capacity),
            payloads: vec![0; capacity * SLOT_SIZE],
            control_buffers: Vec::new(),
            used_count: capacity,
        }
    }

    pub fn with_timestamps(capacity: usize) -> Self {
        // SAFETY: the headers consist of integers, for which zero is valid.
        let buffer: ControlBuffer = unsafe { std::mem::zeroed() };
        Self { control_buffers: vec![buffer; capacity], ..Self::new(capacity) }
    }

    /// Returns up to `capacity` queued datagrams of `socket` with their sources, without blocking.
    pub fn receive<'a, S: AsRawFd>(
        &'a mut self,
        socket: &S,
    ) -> io::Result<impl ExactSizeIterator<Item = (SocketAddr, &'a mut [u8])> + use<'a, S>> {
        Ok(self.receive_timestamped(socket)?.map(|(source, _, payload)| (source, payload)))
    }

    /// Like `receive`, with arrival times if [`super::enable_timestamps`] was called on `socket`.
    pub fn receive_timestamped<'a, S: AsRawFd>(
        &'a mut self,
        socket: &S,
    ) -> io::Result<
        impl ExactSizeIterator<Item = (SocketAddr, Option<SystemTime>, &'a mut [u8])> + use<'a, S>,
    > {
        let datagrams = self.receive_with_metadata(socket)?;
        Ok(datagrams.map(|(source, metadata, payload)| (source, metadata.arrival_time, payload)))
    }

    /// Like `receive`. The metadata is empty unless the batch was created by `with_timestamps`.
    pub fn receive_with_metadata<'a, S: AsRawFd>(
        &'a mut self,
        socket: &S,
    ) -> io::Result<impl ExactSizeIterator<Item = (SocketAddr, Metadata, &'a mut [u8])> + use<'a, S>>
    {
        self.fill_slots(socket.as_raw_fd())?;
        let (messages, has_metadata) = (&self.messages, !self.control_buffers.is_empty());
        let slots = self.payloads.chunks_exact_mut(SLOT_SIZE).take(self.used_count);
        Ok(slots.enumerate().map(move |(index, slot)| {
            let (source, header) =
                (messages.addresses[index].to_socket_address(), &messages.headers[index]);
            if AddressMessage::is_enabled() {
                messages.local_addresses[index].record_address(source);
            }
            // SAFETY: `fill_slots` has received `used_count` datagrams.
            let metadata = has_metadata.then(|| unsafe { Metadata::parse(&header.msg_hdr) });
            (source, metadata.unwrap_or_default(), &mut slot[..header.msg_len as usize])
        }))
    }

    fn fill_slots(&mut self, socket: RawFd) -> io::Result<()> {
        for index in 0..std::mem::take(&mut self.used_count) {
            let payload = self.payloads.as_mut_ptr().wrapping_add(index * SLOT_SIZE);
            self.messages.set_payload(index, payload, SLOT_SIZE);
            if index < self.control_buffers.len() {
                let header = &mut self.messages.headers[index].msg_hdr;
                header.msg_control = self.control_buffers.as_mut_ptr().wrapping_add(index).cast();
                header.msg_controllen = size_of::<ControlBuffer>() as _;
            } else if AddressMessage::is_enabled() {
                let header = &mut self.messages.headers[index].msg_hdr;
                self.messages.local_addresses[index].prepare_receive(header);
            }
        }
        let (headers, capacity) = (self.messages.headers.as_mut_ptr(), self.messages.headers.len());
        // SAFETY: each header points to an address, a payload slot and a control buffer that `self` owns.
        let result = unsafe {
            libc::recvmmsg(
                socket,
                headers,
                capacity as _,
                libc::MSG_DONTWAIT as _,
                std::ptr::null_mut(),
            )
        };
        self.used_count = match Errno::result(result) {
            Ok(count) => count as usize,
            Err(Errno::EAGAIN | Errno::EINTR | Errno::ECONNREFUSED) => 0,
            Err(error) => return Err(error.into()),
        };
        Ok(())
    }
}
