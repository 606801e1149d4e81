//! By default, no datagram skips a firewall rule, NAT, IPsec or traffic shaping.

use quayvox_bench::servers::ServerKind::{Relay, RelayAfXdp, RelayXdpReceive};
use quayvox_node::config::Backend;

use crate::support::{Fixture, HOST_ADDRESS, ROUTED_CLIENT, TIMEOUT, receive_datagram, wait_until};

fn format_chain(family: &str, definition: &str, rule: &str) -> String {
    format!("echo 'table {family} t {{\nchain c {{\n{definition}\n{rule}\n}}\n}}' | nft -f -")
}

/// Returns scripts that change nothing for the test's datagrams, each with a part of the reason.
fn list_policies() -> Vec<(String, &'static str)> {
    let rule = "udp dport 1 drop";
    let mut policies = Vec::from_iter(
        [
            ("inet", "type filter hook output priority 0;", rule),
            ("ip6", "type filter hook postrouting priority 0;", rule),
            ("ip", "type route hook output priority 0;", "udp dport 1 meta mark set 1"),
            ("ip", "type nat hook postrouting priority 0;", "udp dport 1 masquerade"),
            ("ip", "type nat hook prerouting priority 0;", "udp dport 1 dnat to 198.18.0.1:2"),
            ("netdev", "type filter hook egress device veth0 priority 0;", rule),
            ("ip6", "type filter hook output priority 0; policy drop;", ""),
        ]
        .map(|(family, definition, rule)| (format_chain(family, definition, rule), "firewall")),
    );
    policies.extend(
        [
            ("iptables-legacy -A OUTPUT -p udp --dport 1 -j DROP", "iptables-legacy"),
            ("ip6tables-legacy -A OUTPUT -p udp --dport 1 -j DROP", "iptables-legacy"),
            ("ip xfrm policy add dst 192.0.2.1 dir out tmpl proto esp mode transport", "IPsec"),
            ("ip rule add ipproto udp dport 1 prohibit", "routing rule"),
            ("tc qdisc add dev veth0 root tbf rate 1gbit burst 1m latency 1s", "shaping"),
            ("tc qdisc add dev veth0 clsact", "shaping"),
        ]
        .map(|(script, reason)| (script.into(), reason)),
    );
    policies
}

fn assert_uses_sockets(fixture: &mut Fixture, expected_reason: &str) {
    let (status, client) = (fixture.state.get_status(), fixture.bind_client("198.19.0.8:9"));
    assert_eq!((status.send, status.receive), (Backend::Socket, Backend::Socket));
    assert!(status.reason.as_ref().unwrap().contains(expected_reason), "{status:?}");
    assert!(!fixture.send_datagram(&client, b"socket"));
    assert_eq!(receive_datagram(&client, TIMEOUT).unwrap().1, b"socket");
}

#[test]
fn each_policy_at_the_start_selects_sockets() {
    for (script, expected_reason) in list_policies() {
        println!("{script}");
        let mut fixture = Fixture::open(&RelayXdpReceive.build_config(), HOST_ADDRESS, &script);
        assert_uses_sockets(&mut fixture, expected_reason);
    }
}

#[test]
fn each_later_policy_moves_both_directions_to_sockets() {
    for (script, expected_reason) in list_policies() {
        println!("{script}");
        let mut fixture = Fixture::open(&RelayXdpReceive.build_config(), HOST_ADDRESS, "");
        let client = fixture.bind_client(ROUTED_CLIENT);
        fixture.wait_for_bypass(&client);
        fixture.run_on_host(&script);
        wait_until("the relay falls back", || fixture.state.get_status().reason.is_some());
        assert!(!fixture.send_datagram(&client, b"socket"));
        assert_uses_sockets(&mut fixture, expected_reason);
        wait_until("the XDP program is detached", || {
            !fixture.run_on_host("ip link show veth0").contains("xdp")
        });
        assert!(!fixture.receive_datagram(&client, HOST_ADDRESS, b"\x01\x00voice"));
    }
}

#[test]
fn an_inbound_firewall_and_its_reload_keep_the_bypass_until_a_rule_is_outbound() {
    let script = [
        "nft flush ruleset".into(),
        format_chain(
            "inet",
            "type filter hook input priority 0; policy drop;",
            "udp dport 7000 accept",
        ),
        format_chain("ip", "type filter hook output priority 0;", ""),
        format_chain("ip6", "type filter hook forward priority 0; policy drop;", "counter"),
    ]
    .join("\n");
    let mut fixture = Fixture::open(&Relay.build_config(), HOST_ADDRESS, &script);
    fixture.run_on_host(&script);
    fixture.wait_for_bypass(&fixture.bind_client(ROUTED_CLIENT));
    assert_eq!(fixture.state.get_status().reason, None);

    fixture.run_on_host("nft add rule ip t c udp dport 1 drop");
    wait_until("the relay falls back", || fixture.state.get_status().reason.is_some());
    assert_uses_sockets(&mut fixture, "chain \"c\" of table \"t\"");
}

#[test]
fn an_explicit_backend_ignores_the_host() {
    let script = format_chain("ip", "type filter hook output priority 0;", "udp dport 1 drop");
    let mut fixture = Fixture::open(&RelayAfXdp.build_config(), HOST_ADDRESS, &script);
    fixture.wait_for_bypass(&fixture.bind_client(ROUTED_CLIENT));
}

#[test]
fn a_blocking_default_ipsec_policy_at_the_start_selects_sockets() {
    let script = "ip xfrm policy setdefault out block";
    let status = Fixture::open(&Relay.build_config(), HOST_ADDRESS, script).state.get_status();
    assert_eq!(status.reason.as_deref(), Some("the host has an IPsec policy"));
}
