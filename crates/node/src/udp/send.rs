//! Sends many datagrams in one system call.

use std::os::fd::AsRawFd;

use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};

use super::address::MessageHeaders;

/// Reusable buffers for `sendmmsg`. One batch can serve any number of sockets.
pub struct SendBatch {
    messages: MessageHeaders,
    payloads: Vec<u8>,
    error_count: u64,
}

impl SendBatch {
    pub fn new(capacity: usize) -> Self {
        let payloads = vec![0; capacity * MAX_DATAGRAM_SIZE];
        Self { messages: MessageHeaders::new(capacity), payloads, error_count: 0 }
    }

    /// Sends the datagrams that `poll_transmit` writes, until it returns `None`.
    pub fn send_all(
        &mut self,
        socket: &impl AsRawFd,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<Transmit>,
    ) {
        while self.send(socket, &mut poll_transmit) == self.messages.headers.len() {}
    }

    /// Sends up to `capacity` datagrams that `poll_transmit` writes, and returns their number.
    /// A datagram that the kernel refuses is dropped and counted, as the network may drop it too.
    pub fn send(
        &mut self,
        socket: &impl AsRawFd,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<Transmit>,
    ) -> usize {
        let (mut count, mut offset) = (0, 0);
        while count < self.messages.headers.len()
            && let Some(transmit) = poll_transmit(&mut self.payloads[offset..][..MAX_DATAGRAM_SIZE])
        {
            assert!(transmit.length <= MAX_DATAGRAM_SIZE);
            self.messages.addresses[count] = transmit.destination.into();
            let payload = self.payloads.as_mut_ptr().wrapping_add(offset);
            self.messages.set_payload(count, payload, transmit.length);
            count += 1;
            offset += transmit.length;
        }
        let mut unsent = &mut self.messages.headers[..count];
        while !unsent.is_empty() {
            // SAFETY: each header points to an address and a payload that `self` owns.
            let result = unsafe {
                libc::sendmmsg(socket.as_raw_fd(), unsent.as_mut_ptr(), unsent.len() as _, 0)
            };
            self.error_count += u64::from(result < 1);
            unsent = &mut unsent[result.max(1) as usize..];
        }
        count
    }

    /// Returns the number of datagrams that the kernel has refused.
    pub fn get_error_count(&self) -> u64 {
        self.error_count
    }
}
