//! One socket that sends from, and receives at, any address of 127.0.0.0/8, in batches.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::libc::in_pktinfo;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, setsockopt, sockopt,
};
use quayvox_harness::HarnessTime;
use quayvox_node::udp::{bind_server_socket, send_from_address};
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

use crate::clock::HarnessClock;

const BATCH_SIZE: usize = 32;

pub struct LoopbackSocket {
    socket: UdpSocket,
    buffers: Box<[[u8; MAX_DATAGRAM_SIZE]; BATCH_SIZE]>,
}

impl LoopbackSocket {
    pub fn bind() -> io::Result<Self> {
        let socket = bind_server_socket((Ipv4Addr::UNSPECIFIED, 0).into())?;
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        Ok(Self { socket, buffers: Box::new([[0; MAX_DATAGRAM_SIZE]; BATCH_SIZE]) })
    }

    pub fn send_datagram(&self, source: Ipv4Addr, destination: SocketAddr, payload: &[u8]) {
        // A full socket buffer is packet loss, as on a real network.
        let _ = send_from_address(&self.socket, source, destination, payload);
    }

    /// Passes each queued datagram to `handle_datagram`, after the time at which it was read, its
    /// source and its destination. It does not block.
    pub fn receive_datagrams(
        &mut self,
        clock: &HarnessClock,
        mut handle_datagram: impl FnMut(HarnessTime, SocketAddr, Ipv4Addr, &[u8]),
    ) -> io::Result<()> {
        let mut count = BATCH_SIZE;
        while std::mem::take(&mut count) == BATCH_SIZE {
            let mut headers = MultiHeaders::<SockaddrIn>::preallocate(
                BATCH_SIZE,
                Some(nix::cmsg_space!(in_pktinfo)),
            );
            let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
            let descriptor = self.socket.as_raw_fd();
            let messages =
                match recvmmsg(descriptor, &mut headers, &mut slices, MsgFlags::empty(), None) {
                    Err(Errno::EAGAIN | Errno::EINTR) => break,
                    result => result?,
                };
            let now = clock.get_time();
            for message in messages {
                count += 1;
                if let Some((source, payload)) = message.address.zip(message.iovs().next())
                    && let Some(ControlMessageOwned::Ipv4PacketInfo(information)) =
                        message.cmsgs()?.next()
                {
                    let destination = u32::from_be(information.ipi_addr.s_addr).into();
                    handle_datagram(now, source.into(), destination, payload);
                }
            }
        }
        Ok(())
    }
}
