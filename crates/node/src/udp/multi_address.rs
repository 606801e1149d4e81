//! One socket that represents many clients of a load generator, each by its own local IPv4 address.
//! A socket per client is cold at each use. See `journal/relay-benchmark.md`.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg, setsockopt, sockopt};
use smallvec::SmallVec;

use super::ReceiveBatch;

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
    batch: ReceiveBatch,
}

impl MultiAddressSocket {
    pub const BATCH_SIZE: usize = BATCH_SIZE;

    pub fn bind() -> io::Result<Self> {
        let socket = super::bind_server_socket((Ipv4Addr::UNSPECIFIED, 0).into())?;
        super::enable_timestamps(&socket)?;
        super::enable_traffic_classes(&socket)?;
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        let batch = ReceiveBatch::with_timestamps(BATCH_SIZE);
        Ok(Self { port: socket.local_addr()?.port(), socket, batch })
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

    /// Returns how many bytes the kernel queues, its own overhead included.
    pub fn get_buffer_size(&self) -> io::Result<usize> {
        socket2::SockRef::from(&self.socket).recv_buffer_size()
    }

    /// Returns up to `BATCH_SIZE` queued datagrams. It does not block.
    pub fn receive_batch(&mut self) -> io::Result<Vec<Arrival>> {
        let datagrams = self.batch.receive_with_metadata(&self.socket)?;
        let mut arrivals = Vec::with_capacity(datagrams.len());
        arrivals.extend(datagrams.filter_map(|(source, metadata, payload)| {
            Some(Arrival {
                source,
                destination: metadata.destination?,
                time: metadata.arrival_time?,
                is_best_effort: metadata.is_best_effort,
                payload: SmallVec::from_slice(payload),
            })
        }));
        Ok(arrivals)
    }
}
