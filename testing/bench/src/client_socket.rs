//! One socket for all clients of a thread, each with its own IP address. A socket per client is cold
//! at each use, which made the load generator the limit. See journal/relay-benchmark.md.

use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use nix::errno::Errno;
use nix::libc::{in_pktinfo, timespec};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt};
use quayvox_node::udp::{bind_server_socket, send_from_address};

use crate::network::{get_client_index, get_client_ip};

pub struct Arrival {
    pub client_index: usize,
    pub source: SocketAddr,
    /// When the kernel received the datagram.
    pub time: SystemTime,
    pub length: usize,
}

pub struct ClientSocket {
    socket: UdpSocket,
    pub port: u16,
    control_buffer: Vec<u8>,
}

impl ClientSocket {
    pub fn bind() -> anyhow::Result<Self> {
        let socket = bind_server_socket((Ipv4Addr::UNSPECIFIED, 0).into())?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        let control_buffer = nix::cmsg_space!(timespec, in_pktinfo);
        Ok(Self { port: socket.local_addr()?.port(), socket, control_buffer })
    }

    /// Returns `None` if no datagram is queued.
    pub fn receive_datagram(&mut self, buffer: &mut [u8]) -> anyhow::Result<Option<Arrival>> {
        let (mut buffers, control) = ([IoSliceMut::new(buffer)], &mut self.control_buffer[..]);
        let descriptor = self.socket.as_raw_fd();
        let message =
            match recvmsg::<SockaddrIn>(descriptor, &mut buffers, Some(control), MsgFlags::empty())
            {
                Err(Errno::EAGAIN) => return Ok(None),
                result => result?,
            };
        let (mut destination, mut time) = (None, None);
        for control_message in message.cmsgs()? {
            match control_message {
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    destination = Some(Ipv4Addr::from(info.ipi_addr.s_addr.to_ne_bytes()));
                }
                ControlMessageOwned::ScmTimestampns(value) => time = Some(Duration::from(value)),
                _ => {}
            }
        }
        Ok(Some(Arrival {
            client_index: get_client_index(destination.context("IP_PKTINFO is missing")?),
            source: message.address.context("the source address is missing")?.into(),
            time: SystemTime::UNIX_EPOCH + time.context("SCM_TIMESTAMPNS is missing")?,
            length: message.bytes,
        }))
    }

    /// A datagram that the kernel refuses is lost, as on a network.
    pub fn send_datagram(&self, client_index: usize, destination: SocketAddr, datagram: &[u8]) {
        let _ = send_from_address(&self.socket, get_client_ip(client_index), destination, datagram);
    }
}
