//! One worker's port on a host, and the kernel's own UDP stack as its peer.

use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use quayvox_bench::network::{Namespace, Network};
use quayvox_node::config::RelaySection;
use quayvox_node::udp::{VOICE_TRAFFIC_CLASS, bind_server_socket};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_relay_server::datapath::{Datapath, DatapathState, Port};

pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const HOST_ADDRESS: &str = "198.18.0.1:7000";
pub const ROUTED_CLIENT: &str = "198.19.0.7:9";

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "expected within {TIMEOUT:?}: {description}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub struct Fixture {
    pub network: Network,
    pub port: Port,
    pub state: Arc<DatapathState>,
    start_time: Instant,
}

impl Fixture {
    /// Runs `script` on the host before it opens the port at `address`.
    pub fn open(config: &RelaySection, address: &str, script: &str) -> Self {
        let network = Network::create(1, 1).unwrap();
        network.hosts[0].run_script(script).unwrap();
        let open_port =
            || Ok(Datapath::open(config, vec![bind_server_socket(address.parse()?)?])?.start()?);
        let (mut ports, state) = network.hosts[0].run_inside(open_port).unwrap();
        Self { network, port: ports.remove(0), state, start_time: Instant::now() }
    }

    pub fn run_on_host(&self, script: &str) -> String {
        self.network.hosts[0].run_script(script).unwrap()
    }

    pub fn bind_client(&self, address: &str) -> UdpSocket {
        bind_peer(&self.network.router, address)
    }

    /// Returns whether the datagram bypassed the UDP socket.
    pub fn send_datagram(&mut self, receiver: &UdpSocket, payload: &[u8]) -> bool {
        let (sender, now) =
            (&mut self.port.sender, LocalTime::MIN_START + self.start_time.elapsed());
        let previous_count = sender.get_counters().bypass_count;
        let mut destination = receiver.local_addr().ok();
        sender.send(now, |buffer| {
            buffer[..payload.len()].copy_from_slice(payload);
            Some(Transmit { destination: destination.take()?, length: payload.len() })
        });
        sender.get_counters().bypass_count > previous_count
    }

    /// Sends datagrams until one arrives by the bypass, and returns its source. `TIMEOUT` is below
    /// the cache's refresh interval, so only a notification can replace a stale next hop.
    pub fn wait_for_bypass(&mut self, receiver: &UdpSocket) -> SocketAddr {
        let mut result = None;
        wait_until("a datagram arrives by the bypass", || {
            let payload: [u8; 16] = rand::random();
            let is_bypassed = self.send_datagram(receiver, &payload);
            let mut datagrams =
                std::iter::from_fn(|| receive_datagram(receiver, Duration::from_millis(20)));
            result = datagrams.find(|(_, received)| is_bypassed && *received == payload);
            result.is_some()
        });
        result.unwrap().0
    }

    /// Sends `payload` from `client` to the port. Returns whether it bypassed the UDP socket.
    pub fn receive_datagram(
        &mut self,
        client: &UdpSocket,
        destination: &str,
        payload: &[u8],
    ) -> bool {
        let receiver = &mut self.port.receiver;
        let (previous_count, mut received) = (receiver.bypass_count, Vec::new());
        client.send_to(payload, destination).unwrap();
        wait_until("the port receives a datagram", || {
            received.extend(
                receiver.receive().unwrap().1.map(|(source, bytes)| (source, bytes.to_vec())),
            );
            !received.is_empty()
        });
        assert_eq!(received, [(client.local_addr().unwrap(), payload.to_vec())]);
        receiver.bypass_count > previous_count
    }
}

pub fn bind_peer(namespace: &Namespace, address: &str) -> UdpSocket {
    let socket = namespace.run_inside(|| Ok(UdpSocket::bind(address)?)).unwrap();
    match socket.local_addr().unwrap() {
        SocketAddr::V4(_) => setsockopt(&socket, sockopt::IpRecvTos, &true).unwrap(),
        SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvTClass, &true).unwrap(),
    }
    socket
}

/// Also asserts that the datagram is marked DSCP EF.
pub fn receive_datagram(socket: &UdpSocket, timeout: Duration) -> Option<(SocketAddr, Vec<u8>)> {
    let (mut payload, mut control) = ([0; 2048], nix::cmsg_space!(i32));
    socket.set_read_timeout(Some(timeout)).unwrap();
    let (length, source) = socket.peek_from(&mut payload).ok()?;
    let mut buffers = [IoSliceMut::new(&mut payload)];
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty())
            .unwrap();
    let traffic_class = match message.cmsgs().unwrap().next() {
        Some(ControlMessageOwned::Ipv4Tos(class)) => class,
        Some(ControlMessageOwned::Ipv6TClass(class)) => class as u8,
        other => panic!("expected a traffic class, got {other:?}"),
    };
    assert_eq!(traffic_class, VOICE_TRAFFIC_CLASS);
    Some((source, payload[..length].to_vec()))
}
