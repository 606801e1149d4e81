//! The `af_packet` and `af_xdp` send paths over veth, received by the kernel's own UDP stack.

use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use quayvox_bench::network::{INTERFACE, Network};
use quayvox_node::config::Backend;
use quayvox_node::udp::{VOICE_TRAFFIC_CLASS, bind_server_socket};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_relay_server::sender::{Sender, create_senders};

const TIMEOUT: Duration = Duration::from_secs(10);
const ROUTED_CLIENT: &str = "198.19.0.7:9";

struct Fixture {
    network: Network,
    socket: UdpSocket,
    sender: Sender,
    start_time: Instant,
}

/// Calls `test` for each back end, with a relay socket that is bound to `address`.
fn test_backends(address: &str, test: impl Fn(&mut Fixture)) {
    for backend in [Backend::AfPacket, Backend::AfXdp] {
        println!("{backend:?}");
        let network = Network::create(1).unwrap();
        network.server.run_script("ip address add 2001:db8::1/64 dev veth0 nodad").unwrap();
        network.client.run_script("ip address add 2001:db8::2/64 dev veth0 nodad").unwrap();
        let open_sender = || {
            let sockets = [bind_server_socket(address.parse()?)?];
            Ok((create_senders(backend, Some(INTERFACE), &sockets)?.remove(0), sockets))
        };
        let (sender, [socket]) = network.server.run_inside(open_sender).unwrap();
        test(&mut Fixture { network, socket, sender, start_time: Instant::now() });
    }
}

impl Fixture {
    fn bind_client(&self, address: &str) -> UdpSocket {
        self.network.client.run_inside(|| Ok(bind_receiver(address))).unwrap()
    }

    /// Returns whether the datagram bypassed the UDP socket.
    fn send_datagram(&mut self, receiver: &UdpSocket, payload: &[u8]) -> bool {
        let previous_count = self.sender.get_counters().bypass_count;
        let mut destination = receiver.local_addr().ok();
        self.sender.send(
            &self.socket,
            LocalTime::MIN_START + self.start_time.elapsed(),
            |buffer| {
                buffer[..payload.len()].copy_from_slice(payload);
                Some(Transmit { destination: destination.take()?, length: payload.len() })
            },
        );
        self.sender.get_counters().bypass_count > previous_count
    }

    /// Sends datagrams until one arrives by the bypass, and returns its source. `TIMEOUT` is below
    /// the cache's refresh interval, so only a notification can replace a stale next hop.
    fn wait_for_bypass(&mut self, receiver: &UdpSocket) -> SocketAddr {
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            let payload: [u8; 16] = rand::random();
            let is_bypassed = self.send_datagram(receiver, &payload);
            while let Some((source, received)) =
                receive_datagram(receiver, Duration::from_millis(20))
            {
                if is_bypassed && received == payload {
                    return source;
                }
            }
        }
        panic!("no datagram arrived by the bypass within {TIMEOUT:?}");
    }
}

fn bind_receiver(address: &str) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    match socket.local_addr().unwrap() {
        SocketAddr::V4(_) => setsockopt(&socket, sockopt::IpRecvTos, &true).unwrap(),
        SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvTClass, &true).unwrap(),
    }
    socket
}

/// Also asserts that the datagram is marked DSCP EF.
fn receive_datagram(socket: &UdpSocket, timeout: Duration) -> Option<(SocketAddr, Vec<u8>)> {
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

#[test]
#[ignore = "needs root"]
fn delivers_each_size_on_link_and_through_gateway() {
    for (bound, client, expected_source) in [
        ("198.18.0.1:7000", "198.18.0.2:9", "198.18.0.1:7000"),
        ("0.0.0.0:7000", ROUTED_CLIENT, "198.18.0.1:7000"),
        ("[::]:7000", ROUTED_CLIENT, "198.18.0.1:7000"),
        ("[::]:7000", "[2001:db8::2]:9", "[2001:db8::1]:7000"),
        ("[2001:db8::1]:7000", "[2001:db8::2]:9", "[2001:db8::1]:7000"),
    ] {
        test_backends(bound, |fixture| {
            let receiver = fixture.bind_client(client);
            assert!(!fixture.send_datagram(&receiver, b"unresolved"));
            assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, b"unresolved");
            assert_eq!(fixture.wait_for_bypass(&receiver).to_string(), expected_source);
            for size in 1..=MAX_DATAGRAM_SIZE {
                let payload: Vec<u8> = rand::random_iter().take(size).collect();
                assert!(fixture.send_datagram(&receiver, &payload));
                assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, payload);
            }
        });
    }
}

#[test]
#[ignore = "needs root"]
fn follows_client_to_new_address() {
    test_backends("0.0.0.0:7000", |fixture| {
        for address in [ROUTED_CLIENT, "198.19.0.7:10", "198.19.3.4:9", "198.18.0.2:9"] {
            let receiver = fixture.bind_client(address);
            fixture.send_datagram(&receiver, b"first");
            assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, b"first");
            fixture.wait_for_bypass(&receiver);
        }
    });
}

#[test]
#[ignore = "needs root"]
fn follows_gateway_to_new_mac_address() {
    test_backends("0.0.0.0:7000", |fixture| {
        let receiver = fixture.bind_client(ROUTED_CLIENT);
        fixture.wait_for_bypass(&receiver);
        let script = "echo 1 >/proc/sys/net/ipv4/conf/veth0/arp_notify
            ip link set veth0 address 02:00:00:00:00:09";
        fixture.network.client.run_script(script).unwrap();
        fixture.wait_for_bypass(&receiver);
    });
}

#[test]
#[ignore = "needs root"]
fn follows_route_changes_and_link_restart() {
    test_backends("0.0.0.0:7000", |fixture| {
        let receiver = fixture.bind_client(ROUTED_CLIENT);
        for fault in ["ip route replace blackhole 198.19.0.0/16", "ip link set veth0 down"] {
            fixture.wait_for_bypass(&receiver);
            fixture.network.server.run_script(fault).unwrap();
            let deadline = Instant::now() + TIMEOUT;
            while fixture.send_datagram(&receiver, b"stale") {
                assert!(Instant::now() < deadline, "the bypass outlived its route");
                std::thread::sleep(Duration::from_millis(1));
            }
            let repair = "ip link set veth0 up; ip route replace 198.19.0.0/16 via 198.18.0.2";
            fixture.network.server.run_script(repair).unwrap();
        }
        fixture.wait_for_bypass(&receiver);
    });
}

#[test]
#[ignore = "needs root"]
fn uses_udp_socket_for_other_interfaces() {
    test_backends("0.0.0.0:7000", |fixture| {
        let receiver =
            fixture.network.server.run_inside(|| Ok(bind_receiver("198.18.0.1:9"))).unwrap();
        for _ in 0..10 {
            assert!(!fixture.send_datagram(&receiver, b"local"));
            assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, b"local");
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}
