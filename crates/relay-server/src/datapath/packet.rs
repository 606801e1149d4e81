//! A transmit-only `AF_PACKET` socket, and system calls for raw sockets.

use std::io;
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use quayvox_node::udp::{SendBatch, enlarge_send_buffer};
use socket2::{Domain, Socket, Type};

use super::sender::{FrameSocket, SEND_BATCH_SIZE};

pub(super) struct PacketSocket {
    socket: Socket,
    batch: SendBatch,
}

impl PacketSocket {
    /// Frames still pass the interface's queueing discipline, which may prioritize DSCP EF.
    pub fn open(interface_index: u32) -> io::Result<Self> {
        let socket = open_raw_socket(libc::AF_PACKET)?;
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            // Protocol 0 receives nothing.
            sll_protocol: 0,
            sll_ifindex: interface_index as i32,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        bind_raw_socket(&socket, &address)?;
        Ok(Self { socket, batch: SendBatch::new(SEND_BATCH_SIZE) })
    }
}

impl FrameSocket for PacketSocket {
    fn send_frames(&mut self, write_frame: &mut dyn FnMut(&mut [u8]) -> Option<usize>) {
        self.batch.send_frames(&self.socket, write_frame);
    }

    fn get_socket(&self) -> &Socket {
        &self.socket
    }

    fn get_error_count(&self) -> u64 {
        self.batch.get_error_count()
    }
}

pub(super) fn open_raw_socket(family: i32) -> io::Result<Socket> {
    let socket = Socket::new(Domain::from(family), Type::RAW.nonblocking(), None)?;
    enlarge_send_buffer(&socket)?;
    Ok(socket)
}

pub(super) fn bind_raw_socket<Address>(socket: &Socket, address: &Address) -> io::Result<()> {
    let pointer = std::ptr::from_ref(address).cast();
    // SAFETY: the kernel reads `size_of::<Address>()` bytes at `pointer`, and validates them.
    Errno::result(unsafe { libc::bind(socket.as_raw_fd(), pointer, size_of::<Address>() as _) })?;
    Ok(())
}

pub(super) fn set_option<Value>(
    socket: &Socket,
    level: i32,
    option: i32,
    value: &Value,
) -> io::Result<()> {
    let (pointer, size) = (std::ptr::from_ref(value).cast(), size_of::<Value>() as _);
    // SAFETY: the kernel reads `size` bytes at `pointer`, and validates them.
    Errno::result(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, size) })?;
    Ok(())
}

/// # Safety
///
/// Any bytes must be a valid `Value`.
pub(super) unsafe fn get_option<Value>(
    socket: &Socket,
    level: i32,
    option: i32,
) -> io::Result<Value> {
    // SAFETY: the caller guarantees that zero is valid.
    let mut value: Value = unsafe { std::mem::zeroed() };
    let (mut size, pointer) = (size_of::<Value>() as _, (&raw mut value).cast());
    // SAFETY: the kernel writes at most `size` bytes at `pointer`.
    Errno::result(unsafe {
        libc::getsockopt(socket.as_raw_fd(), level, option, pointer, &mut size)
    })?;
    Ok(value)
}
