//! Receives many datagrams in one system call.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

use super::address::MessageHeaders;

/// A longer datagram is truncated, and then fails authentication.
const SLOT_SIZE: usize = MAX_DATAGRAM_SIZE.next_multiple_of(64);

/// Reusable buffers for `recvmmsg`. One batch can serve any number of sockets.
pub struct ReceiveBatch {
    messages: MessageHeaders,
    payloads: Vec<u8>,
    /// The number of leading headers that the next call must initialize.
    used_count: usize,
}

impl ReceiveBatch {
    pub fn new(capacity: usize) -> Self {
        let payloads = vec![0; capacity * SLOT_SIZE];
        Self { messages: MessageHeaders::new(capacity), payloads, used_count: capacity }
    }

    /// Returns up to `capacity` queued datagrams of `socket` with their sources, without blocking.
    pub fn receive<'a, S: AsRawFd>(
        &'a mut self,
        socket: &S,
    ) -> io::Result<impl ExactSizeIterator<Item = (SocketAddr, &'a mut [u8])> + use<'a, S>> {
        for index in 0..std::mem::take(&mut self.used_count) {
            let payload = self.payloads.as_mut_ptr().wrapping_add(index * SLOT_SIZE);
            self.messages.set_payload(index, payload, SLOT_SIZE);
        }
        let headers = &mut self.messages.headers;
        // SAFETY: each header points to an address and a payload slot that `self` owns.
        let result = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                headers.as_mut_ptr(),
                headers.len() as _,
                libc::MSG_DONTWAIT as _,
                std::ptr::null_mut(),
            )
        };
        use nix::errno::Errno;
        self.used_count = match Errno::result(result) {
            Ok(count) => count as usize,
            Err(Errno::EAGAIN | Errno::EINTR | Errno::ECONNREFUSED) => 0,
            Err(error) => return Err(error.into()),
        };
        let messages = headers[..self.used_count].iter().zip(&self.messages.addresses);
        Ok(messages.zip(self.payloads.chunks_exact_mut(SLOT_SIZE)).map(
            |((header, source), slot)| {
                (source.to_socket_address(), &mut slot[..header.msg_len as usize])
            },
        ))
    }
}
