//! Sends many datagrams in one system call.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};

use super::address::MessageHeaders;

/// A datagram with Ethernet, IPv6 and UDP headers.
const MAX_FRAME_SIZE: usize = 14 + 40 + 8 + MAX_DATAGRAM_SIZE;

/// Reusable buffers for `sendmmsg`. One batch can serve any number of sockets.
pub struct SendBatch {
    messages: MessageHeaders,
    payloads: Vec<u8>,
    error_count: u64,
}

impl SendBatch {
    pub fn new(capacity: usize) -> Self {
        let payloads = vec![0; capacity * MAX_FRAME_SIZE];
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

    /// Like `send_all`. A datagram for which `poll_transmit` returns true is not marked as voice.
    pub fn send_all_classified(
        &mut self,
        socket: &impl AsRawFd,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<(Transmit, bool)>,
    ) {
        let mut write_message = |buffer: &mut [u8]| {
            let (transmit, is_best_effort) = poll_transmit(&mut buffer[..MAX_DATAGRAM_SIZE])?;
            Some((Some((transmit.destination, is_best_effort)), transmit.length))
        };
        while self.send_messages(socket, &mut write_message) == self.messages.headers.len() {}
    }

    /// Sends up to `capacity` datagrams that `poll_transmit` writes, and returns their number.
    /// A datagram that the kernel refuses is dropped and counted, as the network may drop it too.
    pub fn send(
        &mut self,
        socket: &impl AsRawFd,
        mut poll_transmit: impl FnMut(&mut [u8]) -> Option<Transmit>,
    ) -> usize {
        self.send_messages(socket, |buffer| {
            let transmit = poll_transmit(&mut buffer[..MAX_DATAGRAM_SIZE])?;
            Some((Some((transmit.destination, false)), transmit.length))
        })
    }

    /// Like `send`, for a bound link-layer `socket`. `write_frame` returns each frame's length.
    pub fn send_frames(
        &mut self,
        socket: &impl AsRawFd,
        mut write_frame: impl FnMut(&mut [u8]) -> Option<usize>,
    ) -> usize {
        self.send_messages(socket, |buffer| Some((None, write_frame(buffer)?)))
    }

    fn send_messages(
        &mut self,
        socket: &impl AsRawFd,
        mut write_message: impl FnMut(&mut [u8]) -> Option<(Option<(SocketAddr, bool)>, usize)>,
    ) -> usize {
        let (mut count, mut offset) = (0, 0);
        while count < self.messages.headers.len()
            && let Some((destination, length)) =
                write_message(&mut self.payloads[offset..][..MAX_FRAME_SIZE])
        {
            assert!(length <= MAX_FRAME_SIZE);
            let payload = self.payloads.as_mut_ptr().wrapping_add(offset);
            self.messages.set_payload(count, payload, length);
            match destination {
                Some((address, is_best_effort)) => {
                    self.messages.set_destination(count, address, is_best_effort)
                }
                None => self.messages.headers[count].msg_hdr.msg_name = std::ptr::null_mut(),
            }
            count += 1;
            offset += length;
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
