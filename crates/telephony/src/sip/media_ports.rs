//! The RTP and RTCP sockets of a call.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use quayvox_node::udp::bind_client_socket;

use super::SipConfig;
use crate::RtpSocket;

/// Half of the ports that the kernel selects are odd.
const KERNEL_ATTEMPT_COUNT: usize = 64;

pub(super) struct MediaPorts {
    pub rtp: RtpSocket,
    /// Reports are not parsed. They only show that a peer that suppresses silence is alive.
    rtcp: UdpSocket,
    pub rtp_port: u16,
}

impl MediaPorts {
    /// Binds an even port and the one after it.
    pub fn bind(config: &SipConfig) -> io::Result<Self> {
        let mut ports = match config.rtp_ports {
            Some([first, last]) => (first..last).filter(|port| port % 2 == 0).collect(),
            None => vec![0; KERNEL_ATTEMPT_COUNT],
        };
        // A random port makes it unlikely that the packets of an ended call reach a new one.
        let start_index = rand::random_range(0..ports.len());
        ports.rotate_left(start_index);
        for port in ports {
            match Self::bind_pair(SocketAddr::new(config.listen.ip(), port)) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result,
            }
        }
        Err(io::Error::new(io::ErrorKind::AddrInUse, "no pair of RTP ports is free"))
    }

    fn bind_pair(address: SocketAddr) -> io::Result<Self> {
        let rtp = RtpSocket::bind(address)?;
        let rtp_port = rtp.get_local_address()?.port();
        if rtp_port % 2 == 1 {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let rtcp = bind_client_socket(SocketAddr::new(address.ip(), rtp_port + 1))?;
        Ok(Self { rtp, rtcp, rtp_port })
    }

    /// Reads the queued reports, and returns whether one came from `source`.
    pub fn receive_reports(&self, source: IpAddr) -> bool {
        let sources = std::iter::from_fn(|| self.rtcp.recv_from(&mut [0]).ok());
        sources.take(32).filter(|(_, address)| address.ip() == source).count() > 0
    }
}
