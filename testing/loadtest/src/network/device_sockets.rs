//! The sockets of one shard's headsets.
//!
//! Beside their relays, the headsets share one socket, and each has a loopback address. That saves
//! a system call, and a socket that no cache holds, for each datagram. See `journal/load-generator.md`.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use quayvox_harness::HarnessTime;
use quayvox_node::udp::{MultiAddressSocket, bind_client_socket};

use super::{Environment, SocketPoller};
use crate::clock::HarnessClock;

/// A shared socket must hold about 200 ms of each headset's datagrams.
const MIN_BUFFER_SIZE_PER_HEADSET: usize = 16 << 10;
/// The second byte of an address changes with each new socket. The tunnel's gateways use lower ones.
const GENERATIONS: std::ops::Range<u8> = 16..255;

pub enum DeviceSockets {
    Shared { socket: MultiAddressSocket, addresses: Vec<Ipv4Addr>, clock: HarnessClock },
    Separate { poller: SocketPoller, ip: IpAddr },
}

impl DeviceSockets {
    pub fn new(environment: &Environment, headset_count: usize) -> io::Result<Self> {
        let (ip, clock) = (environment.addresses.get_client_ip(), environment.clock.clone());
        // The tunnel carries whatever is for another machine.
        if ip.is_ipv4() && (ip.is_loopback() || environment.tunnel_layout.is_some()) {
            let socket = MultiAddressSocket::bind()?;
            if socket.get_buffer_size()? >= MIN_BUFFER_SIZE_PER_HEADSET * headset_count {
                return Ok(Self::Shared { socket, addresses: Vec::new(), clock });
            }
        }
        Ok(Self::Separate { poller: SocketPoller::new(clock)?, ip })
    }

    /// Gives socket `index` a new address. Datagrams to the old one are lost.
    pub fn rebind_socket(&mut self, index: usize) -> io::Result<()> {
        match self {
            Self::Shared { addresses, .. } => {
                addresses.resize(addresses.len().max(index + 1), Ipv4Addr::UNSPECIFIED);
                let next = Some(addresses[index].octets()[1] + 1);
                let generation = next.filter(|next| GENERATIONS.contains(next));
                let [high, low] = u16::try_from(index).map_err(io::Error::other)?.to_be_bytes();
                addresses[index] = [127, generation.unwrap_or(GENERATIONS.start), high, low].into();
                Ok(())
            }
            Self::Separate { poller, ip } => {
                poller.insert_socket(index, bind_client_socket((*ip, 0).into())?.into())
            }
        }
    }

    /// A full socket buffer or a missing route is packet loss, as on a real network.
    pub fn send_datagram(&self, index: usize, destination: SocketAddr, payload: &[u8]) {
        match self {
            Self::Shared { socket, addresses, .. } => {
                socket.send_datagram(addresses[index], destination, payload)
            }
            Self::Separate { poller, .. } => {
                let _ = poller.get_socket(index).map(|socket| socket.send_to(payload, destination));
            }
        }
    }

    /// See [`SocketPoller::receive_datagrams`].
    pub fn receive_datagrams(
        &mut self,
        mut handle_datagram: impl FnMut(usize, HarnessTime, SocketAddr, bool, &[u8]),
    ) -> io::Result<()> {
        let (socket, addresses, clock) = match self {
            Self::Shared { socket, addresses, clock } => (socket, addresses, clock),
            Self::Separate { poller, .. } => return poller.receive_datagrams(handle_datagram),
        };
        loop {
            let arrivals = socket.receive_batch()?;
            for arrival in &arrivals {
                let index = usize::from(arrival.destination.to_bits() as u16);
                if addresses.get(index) == Some(&arrival.destination) {
                    let time = clock.convert_wall_time(arrival.time);
                    let (source, payload) = (arrival.source, &arrival.payload);
                    handle_datagram(index, time, source, arrival.is_best_effort, payload);
                }
            }
            if arrivals.len() < MultiAddressSocket::BATCH_SIZE {
                return Ok(());
            }
        }
    }
}
