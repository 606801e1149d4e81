//! Limits a CA certificate to a cluster's own hosts, so that a browser can trust it safely.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use rcgen::{CidrSubnet, GeneralSubtree, NameConstraints};

/// Permits the DNS names and IP addresses in `hosts`, the cluster's internal names, and loopback.
pub(crate) fn build_name_constraints(hosts: &[String]) -> NameConstraints {
    let build_subnet =
        |address, prefix| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, prefix));
    // A kind of name with no permitted subtree would be unconstrained.
    let mut permitted_subtrees = vec![
        GeneralSubtree::DnsName("quayvox.internal".into()),
        GeneralSubtree::DnsName("localhost".into()),
        GeneralSubtree::Rfc822Name("quayvox.internal".into()),
        build_subnet(Ipv4Addr::new(127, 0, 0, 0).into(), 8),
        build_subnet(Ipv6Addr::LOCALHOST.into(), 128),
    ];
    permitted_subtrees.extend(hosts.iter().map(|host| match host.parse::<IpAddr>() {
        Ok(address) => build_subnet(address, if address.is_ipv4() { 32 } else { 128 }),
        Err(_) => GeneralSubtree::DnsName(host.trim_start_matches("*.").into()),
    }));
    NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() }
}
