//! One socket that represents many clients of a load generator, each by its own local IPv4 address.
//! A socket per client is cold at each use. See `journal/relay-benchmark.md`.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use nix::errno::Errno;
use nix::libc::{in_addr, in_pktinfo, timespec};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, SockaddrStorage,
    recvmmsg, sendmsg, setsockopt, sockopt,
};
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use smallvec::SmallVec;

const BATCH_SIZE: usize = 32;

pub struct Arrival {
    pub source: SocketAddr,
    pub destination: Ipv4Addr,
    /// When the kernel received the datagram.
    pub time: SystemTime,
    pub is_best_effort: bool,
    pub payload: SmallVec<[u8; 256]>,
}

pub struct MultiAddressSocket {
    socket: UdpSocket,
    pub port: u16,
    buffers: Box<[[u8; MAX_DATAGRAM_SIZE]; BATCH_SIZE]>,
}

impl MultiAddressSocket {
    pub const BATCH_SIZE: usize = BATCH_SIZE;

    pub fn bind() -> io::Result<Self> {
        let socket = super::bind_server_socket((Ipv4Addr::UNSPECIFIED, 0).into())?;
        super::enable_timestamps(&socket)?;
        super::enable_traffic_classes(&socket)?;
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        let buffers = Box::new([[0; MAX_DATAGRAM_SIZE]; BATCH_SIZE]);
        Ok(Self { port: socket.local_addr()?.port(), socket, buffers })
    }

    /// A datagram that the kernel refuses is lost, as on a network.
    pub fn send_datagram(&self, source: Ipv4Addr, destination: SocketAddr, payload: &[u8]) {
        let source = in_addr { s_addr: source.to_bits().to_be() };
        let information = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: source, ipi_addr: source };
        let _ = sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(payload)],
            &[ControlMessage::Ipv4PacketInfo(&information)],
            MsgFlags::empty(),
            Some(&SockaddrStorage::from(destination)),
        );
    }

    /// Returns up to `BATCH_SIZE` queued datagrams. It does not block.
    pub fn receive_batch(&mut self) -> io::Result<Vec<Arrival>> {
        let control_buffer = Some(nix::cmsg_space!(timespec, in_pktinfo, u8));
        let mut headers = MultiHeaders::<SockaddrIn>::preallocate(BATCH_SIZE, control_buffer);
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let descriptor = self.socket.as_raw_fd();
        let messages =
            match recvmmsg(descriptor, &mut headers, &mut slices, MsgFlags::empty(), None) {
                Err(Errno::EAGAIN | Errno::EINTR) => return Ok(Vec::new()),
                result => result?,
            };
        let mut arrivals = Vec::with_capacity(BATCH_SIZE);
        for message in messages {
            let (mut destination, mut time, mut is_best_effort) = (None, None, false);
            for control_message in message.cmsgs()? {
                match control_message {
                    ControlMessageOwned::Ipv4PacketInfo(information) => {
                        destination = Some(u32::from_be(information.ipi_addr.s_addr).into())
                    }
                    ControlMessageOwned::ScmTimestampns(value) => {
                        time = Some(SystemTime::UNIX_EPOCH + Duration::from(value))
                    }
                    ControlMessageOwned::Ipv4Tos(class) => is_best_effort = class == 0,
                    _ => {}
                }
            }
            if let (Some(source), Some(destination), Some(time), Some(payload)) =
                (message.address, destination, time, message.iovs().next())
            {
                arrivals.push(Arrival {
                    source: source.into(),
                    destination,
                    time,
                    is_best_effort,
                    payload: SmallVec::from_slice(payload),
                });
            }
        }
        Ok(arrivals)
    }
}
