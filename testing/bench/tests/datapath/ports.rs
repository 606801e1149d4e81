//! Each bypass delivers what the UDP socket would, and follows the kernel's tables.

use std::time::Duration;

use quayvox_bench::network::{INTERFACE, Network};
use quayvox_bench::servers::ServerKind::{self, Relay, RelayAfPacket, RelayAfXdp, RelayXdpReceive};
use quayvox_node::config::{Backend, RelaySection};
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_relay_server::datapath::Datapath;

use crate::support::{
    Fixture, HOST_ADDRESS, ROUTED_CLIENT, TIMEOUT, bind_peer, receive_datagram, wait_until,
};

const HOST_IPV6_ADDRESS: &str = "[2001:db8::1]:7000";
const IPV6_CLIENT: &str = "[2001:db8::2]:9";
/// The first byte marks a voice datagram, and the second is its worker.
const VOICE: &[u8] = b"\x01\x00voice";

fn test_each_bypass(test: impl Fn(&mut Fixture)) {
    for kind in [Relay, RelayXdpReceive, RelayAfPacket] {
        println!("{kind}");
        test(&mut Fixture::open(&kind.build_config(), HOST_ADDRESS, ""));
    }
}

#[test]
fn sends_each_size_on_link_and_through_gateway() {
    let (named, wildcard): (&[ServerKind], &[_]) =
        (&[Relay, RelayXdpReceive, RelayAfPacket], &[RelayAfXdp, RelayAfPacket]);
    for (kinds, bound, client, expected_source) in [
        (named, HOST_ADDRESS, "198.18.0.2:9", HOST_ADDRESS),
        (named, HOST_IPV6_ADDRESS, IPV6_CLIENT, HOST_IPV6_ADDRESS),
        (wildcard, "0.0.0.0:7000", ROUTED_CLIENT, HOST_ADDRESS),
        (wildcard, "[::]:7000", ROUTED_CLIENT, HOST_ADDRESS),
        (wildcard, "[::]:7000", IPV6_CLIENT, HOST_IPV6_ADDRESS),
    ] {
        for kind in kinds {
            println!("{kind} at {bound}");
            let mut fixture = Fixture::open(&kind.build_config(), bound, "");
            let receiver = fixture.bind_client(client);
            assert!(!fixture.send_datagram(&receiver, b"unresolved"));
            assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, b"unresolved");
            assert_eq!(fixture.wait_for_bypass(&receiver).to_string(), expected_source);
            let mut bypass_count = 0;
            for size in 1..=MAX_DATAGRAM_SIZE {
                let payload: Vec<u8> = rand::random_iter().take(size).collect();
                bypass_count += usize::from(fixture.send_datagram(&receiver, &payload));
                assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, payload);
            }
            assert_eq!(bypass_count, MAX_DATAGRAM_SIZE);
        }
    }
}

#[test]
fn receives_each_size_of_voice_and_leaves_the_rest_to_the_kernel() {
    for (address, client) in [(HOST_ADDRESS, ROUTED_CLIENT), (HOST_IPV6_ADDRESS, IPV6_CLIENT)] {
        let mut fixture = Fixture::open(&RelayXdpReceive.build_config(), address, "");
        assert_eq!(fixture.state.get_status().reason, None);
        let client = fixture.bind_client(client);
        // More datagrams than chunks, so each chunk is reused.
        for size in (2..=MAX_DATAGRAM_SIZE).cycle().take(5000) {
            let payload = Vec::from_iter([1].into_iter().chain(rand::random_iter()).take(size));
            assert!(fixture.receive_datagram(&client, address, &payload));
        }
        for payload in [&b"\x40quic"[..], b"\xc0quic", b"\x01"] {
            assert!(!fixture.receive_datagram(&client, address, payload));
        }
        let other_address = address.replace(":7000", ":7001");
        let other_socket = bind_peer(&fixture.network.hosts[0], &other_address);
        client.send_to(VOICE, other_address).unwrap();
        other_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(other_socket.recv(&mut [0; 16]).unwrap(), VOICE.len());
    }
}

#[test]
fn the_kernel_reassembles_fragments() {
    let mut fixture = Fixture::open(&RelayXdpReceive.build_config(), HOST_ADDRESS, "");
    fixture.network.router.run_script("ip route add 198.18.0.1 dev host0 mtu lock 600").unwrap();
    let client = fixture.bind_client(ROUTED_CLIENT);
    assert!(!fixture.receive_datagram(&client, HOST_ADDRESS, &[1; 1000]));
}

#[test]
fn each_worker_receives_its_datagrams_from_each_queue() {
    const WORKER_COUNT: usize = 3;
    let network = Network::create(1, 4).unwrap();
    let open_ports = || {
        let socket = quayvox_node::udp::bind_server_socket(HOST_ADDRESS.parse()?)?;
        let sockets = (0..WORKER_COUNT).map(|_| socket.try_clone()).collect::<Result<_, _>>()?;
        Ok(Datapath::open(&RelayXdpReceive.build_config(), sockets)?.start()?)
    };
    let (mut ports, _state) = network.hosts[0].run_inside(open_ports).unwrap();
    // The router selects a queue by a hash of the addresses.
    for index in 0..60 {
        let client = bind_peer(&network.router, &format!("198.19.0.{}:9", index + 1));
        client.send_to(&[1, index as u8], HOST_ADDRESS).unwrap();
        let receiver = &mut ports[index % WORKER_COUNT].receiver;
        wait_until("the worker receives its datagram", || receiver.receive().unwrap().0 > 0);
    }
    assert!(ports.iter().all(|port| port.receiver.bypass_count == 20));
}

#[test]
fn follows_client_to_new_address() {
    test_each_bypass(|fixture| {
        for address in [ROUTED_CLIENT, "198.19.0.7:10", "198.19.3.4:9", "198.18.0.2:9"] {
            let receiver = fixture.bind_client(address);
            fixture.send_datagram(&receiver, b"first");
            assert_eq!(receive_datagram(&receiver, TIMEOUT).unwrap().1, b"first");
            fixture.wait_for_bypass(&receiver);
        }
    });
}

#[test]
fn follows_gateway_to_new_mac_address() {
    test_each_bypass(|fixture| {
        let receiver = fixture.bind_client(ROUTED_CLIENT);
        fixture.wait_for_bypass(&receiver);
        let script = "echo 1 >/proc/sys/net/ipv4/conf/host0/arp_notify
            ip link set host0 address 02:00:00:00:00:09";
        fixture.network.router.run_script(script).unwrap();
        fixture.wait_for_bypass(&receiver);
    });
}

#[test]
fn follows_route_changes_and_link_restart() {
    test_each_bypass(|fixture| {
        let receiver = fixture.bind_client(ROUTED_CLIENT);
        for (fault, repair) in [
            ("ip route add blackhole 198.19.0.0/16", "ip route delete 198.19.0.0/16"),
            ("ip rule add ipproto udp sport 7000 blackhole", "ip rule delete sport 7000"),
            ("ip link set veth0 down", "ip link set veth0 up; ip route add default via 198.18.0.2"),
        ] {
            fixture.wait_for_bypass(&receiver);
            fixture.run_on_host(fault);
            wait_until("the bypass ends with its route", || {
                !fixture.send_datagram(&receiver, b"stale")
            });
            fixture.run_on_host(repair);
        }
        fixture.wait_for_bypass(&receiver);
        let expects_bypass = fixture.state.get_status().receive == Backend::AfXdp;
        assert_eq!(fixture.receive_datagram(&receiver, HOST_ADDRESS, VOICE), expects_bypass);
    });
}

#[test]
fn uses_udp_socket_for_other_interfaces() {
    test_each_bypass(|fixture| {
        let peer = bind_peer(&fixture.network.hosts[0], "198.18.0.1:9");
        for _ in 0..10 {
            assert!(!fixture.send_datagram(&peer, b"local"));
            assert_eq!(receive_datagram(&peer, TIMEOUT).unwrap().1, b"local");
            std::thread::sleep(Duration::from_millis(30));
        }
        assert!(!fixture.receive_datagram(&peer, HOST_ADDRESS, VOICE));
    });
}

/// A VLAN is tested only if the kernel has 802.1Q. The other two are stacked interfaces as well.
#[test]
fn works_on_a_stacked_interface_until_it_is_removed() {
    const ADDRESS: &str = "198.20.0.1:7000";
    let create_vlan = |parent| format!("ip link add upper link {parent} type vlan id 7");
    let mut cases = vec![
        (
            "ip link add upper link veth0 type macvlan".into(),
            "ip link add upper link host0 type macvlan".into(),
        ),
        (
            "ip link add upper type bridge; ip link set veth0 master upper".into(),
            "ip link add upper link host0 type macvlan".into(),
        ),
    ];
    if Network::create(1, 1).unwrap().hosts[0].run_script(&create_vlan(INTERFACE)).is_ok() {
        cases.push((create_vlan(INTERFACE), create_vlan("host0")));
    }
    for (host_script, router_script) in cases {
        println!("{host_script}");
        let add_address = |script, index| {
            format!("{script}; ip link set upper up; ip address add 198.20.0.{index}/24 dev upper")
        };
        let mut fixture =
            Fixture::open(&RelayXdpReceive.build_config(), ADDRESS, &add_address(host_script, 1));
        fixture.network.router.run_script(&add_address(router_script, 2)).unwrap();
        let client = fixture.bind_client("198.20.0.2:9");
        assert_eq!(fixture.wait_for_bypass(&client).to_string(), ADDRESS);
        assert!(fixture.receive_datagram(&client, ADDRESS, VOICE));

        fixture.run_on_host("ip link delete upper");
        wait_until("the relay falls back", || fixture.state.get_status().send == Backend::Socket);
        assert_eq!(fixture.state.get_status().reason.unwrap(), "the interface has been removed");
    }
}

#[test]
fn an_unsuitable_address_or_a_busy_queue_selects_sockets() {
    let fixture = Fixture::open(&RelaySection::default(), HOST_ADDRESS, "");
    assert_eq!(fixture.state.get_status().send, Backend::AfXdp);
    for (address, expected_reason) in [
        ("127.0.0.1:7001", "lo is not an Ethernet interface"),
        ("0.0.0.0:7001", "wildcard address"),
        ("198.18.0.1:7001", "free queues of veth0, got 0"),
    ] {
        let open_datapath = || {
            let sockets = vec![quayvox_node::udp::bind_server_socket(address.parse()?)?];
            Ok(Datapath::open(&RelaySection::default(), sockets)?.start()?.1.get_status())
        };
        let status = fixture.network.hosts[0].run_inside(open_datapath).unwrap();
        assert_eq!(status.send, Backend::Socket);
        assert!(status.reason.as_ref().unwrap().contains(expected_reason), "{status:?}");
    }
}
