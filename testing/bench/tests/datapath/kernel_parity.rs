//! By default, a datagram arrives by the bypass exactly if it would arrive by the UDP socket.

use std::time::Duration;

use quayvox_bench::servers::ServerKind::Relay;

use crate::support::{Fixture, HOST_ADDRESS, ROUTED_CLIENT, receive_datagram, wait_until};

/// More than a next-hop lookup takes, and less than the cache's refresh interval.
const DATAGRAM_COUNT: usize = 20;
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(50);

/// Sends `DATAGRAM_COUNT` datagrams of `size` bytes, and returns how many arrive.
fn count_arrivals(fixture: &mut Fixture, size: usize) -> usize {
    let client = fixture.bind_client(ROUTED_CLIENT);
    let mut arrival_count = 0;
    for _ in 0..DATAGRAM_COUNT {
        fixture.send_datagram(&client, &vec![1; size]);
        arrival_count += std::iter::from_fn(|| receive_datagram(&client, RECEIVE_TIMEOUT)).count();
    }
    arrival_count
}

fn count_arrivals_after_script(script: &str) -> usize {
    let mut fixture = Fixture::open(&Relay.build_config(), HOST_ADDRESS, "");
    fixture.wait_for_bypass(&fixture.bind_client(ROUTED_CLIENT));
    fixture.run_on_host(script);
    // The resolver handles the notification meanwhile.
    count_arrivals(&mut fixture, 100);
    count_arrivals(&mut fixture, 100)
}

#[test]
fn a_routing_rule_for_a_destination_port_applies() {
    assert_eq!(count_arrivals_after_script("ip rule add ipproto udp dport 9 prohibit"), 0);
}

#[test]
fn a_default_ipsec_policy_applies() {
    assert_eq!(count_arrivals_after_script("ip xfrm policy setdefault out block"), 0);
}

#[test]
fn a_datagram_that_exceeds_the_interface_mtu_arrives() {
    let mut fixture =
        Fixture::open(&Relay.build_config(), HOST_ADDRESS, "ip link set veth0 mtu 1000");
    fixture.network.router.run_script("ip link set host0 mtu 1000").unwrap();
    assert_eq!(count_arrivals(&mut fixture, 1200), DATAGRAM_COUNT);
}

#[test]
fn a_datagram_that_exceeds_the_route_mtu_takes_the_socket() {
    let script = "ip route add 198.19.0.0/16 via 198.18.0.2 mtu 1000";
    let mut fixture = Fixture::open(&Relay.build_config(), HOST_ADDRESS, script);
    let client = fixture.bind_client(ROUTED_CLIENT);
    fixture.wait_for_bypass(&client);
    assert_eq!(
        [972, 973].map(|size| fixture.send_datagram(&client, &vec![1; size])),
        [true, false]
    );
}

#[test]
fn a_replaced_next_hop_object_applies() {
    let script = "sysctl -q net.ipv4.nexthop_compat_mode=0
        ip nexthop add id 1 via 198.18.0.2 dev veth0
        ip route add 198.19.0.0/16 nhid 1";
    let mut fixture = Fixture::open(&Relay.build_config(), HOST_ADDRESS, script);
    let client = fixture.bind_client(ROUTED_CLIENT);
    fixture.wait_for_bypass(&client);
    fixture.run_on_host("ip nexthop replace id 1 blackhole");
    wait_until("the bypass ends with its next hop", || !fixture.send_datagram(&client, b"stale"));
}
