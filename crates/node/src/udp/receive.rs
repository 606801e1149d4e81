//! Receives many datagrams in one system call.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, SystemTime};

use nix::errno::Errno;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

use super::address::MessageHeaders;
use super::reply_address::AddressMessage;

/// A longer datagram is truncated, and then fails authentication.
const SLOT_SIZE: usize = MAX_DATAGRAM_SIZE.next_multiple_of(64);

/// The layout of an `SCM_TIMESTAMPNS` control message, and of the traffic class that may follow it.
#[derive(Clone, Copy)]
#[repr(C)]
struct TimestampMessage {
    header: libc::cmsghdr,
    time: libc::timespec,
    class_header: libc::cmsghdr,
    /// One byte for IPv4, and an integer for IPv6.
    traffic_class: libc::c_int,
}

impl TimestampMessage {
    // SAFETY: all fields consist of integers, for which zero is valid.
    const EMPTY: Self = unsafe { std::mem::zeroed() };

    fn parse_time(&self) -> Option<SystemTime> {
        (self.header.cmsg_type == libc::SCM_TIMESTAMPNS).then(|| {
            SystemTime::UNIX_EPOCH + Duration::new(self.time.tv_sec as _, self.time.tv_nsec as _)
        })
    }

    fn is_best_effort(&self) -> bool {
        self.class_header.cmsg_len != 0 && self.traffic_class == 0
    }
}

type ClassifiedDatagram<'a> = (SocketAddr, Option<SystemTime>, bool, &'a mut [u8]);

/// Reusable buffers for `recvmmsg`. One batch can serve any number of sockets.
pub struct ReceiveBatch {
    messages: MessageHeaders,
    payloads: Vec<u8>,
    /// Empty unless the batch was created by `with_timestamps`.
    timestamps: Vec<TimestampMessage>,
    /// The number of leading headers that the next call must initialize.
    used_count: usize,
}

impl ReceiveBatch {
    pub fn new(capacity: usize) -> Self {
        Self {
            messages: MessageHeaders::new(capacity),
            payloads: vec![0; capacity * SLOT_SIZE],
            timestamps: Vec::new(),
            used_count: capacity,
        }
    }

    pub fn with_timestamps(capacity: usize) -> Self {
        Self { timestamps: vec![TimestampMessage::EMPTY; capacity], ..Self::new(capacity) }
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
        let datagrams = self.receive_classified(socket)?;
        Ok(datagrams.map(|(source, arrival_time, _, payload)| (source, arrival_time, payload)))
    }

    /// Like `receive_timestamped`. If [`super::enable_traffic_classes`] was called on `socket` too,
    /// the third element is true for a best-effort datagram.
    pub fn receive_classified<'a, S: AsRawFd>(
        &'a mut self,
        socket: &S,
    ) -> io::Result<impl ExactSizeIterator<Item = ClassifiedDatagram<'a>> + use<'a, S>> {
        self.fill_slots(socket.as_raw_fd())?;
        let (messages, timestamps) = (&self.messages, &self.timestamps);
        let slots = self.payloads.chunks_exact_mut(SLOT_SIZE).take(self.used_count);
        Ok(slots.enumerate().map(|(index, slot)| {
            let source = messages.addresses[index].to_socket_address();
            if AddressMessage::is_enabled() {
                messages.local_addresses[index].record_address(source);
            }
            let arrival_time = timestamps.get(index).and_then(TimestampMessage::parse_time);
            let is_best_effort =
                timestamps.get(index).is_some_and(TimestampMessage::is_best_effort);
            (
                source,
                arrival_time,
                is_best_effort,
                &mut slot[..messages.headers[index].msg_len as usize],
            )
        }))
    }

    fn fill_slots(&mut self, socket: RawFd) -> io::Result<()> {
        for index in 0..std::mem::take(&mut self.used_count) {
            let payload = self.payloads.as_mut_ptr().wrapping_add(index * SLOT_SIZE);
            self.messages.set_payload(index, payload, SLOT_SIZE);
            if index < self.timestamps.len() {
                self.timestamps[index] = TimestampMessage::EMPTY;
                let header = &mut self.messages.headers[index].msg_hdr;
                header.msg_control = self.timestamps.as_mut_ptr().wrapping_add(index).cast();
                header.msg_controllen = size_of::<TimestampMessage>() as _;
            } else if AddressMessage::is_enabled() {
                let header = &mut self.messages.headers[index].msg_hdr;
                self.messages.local_addresses[index].prepare_receive(header);
            }
        }
        let (headers, capacity) = (self.messages.headers.as_mut_ptr(), self.messages.headers.len());
        // SAFETY: each header points to an address, a payload slot and a timestamp that `self` owns.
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
