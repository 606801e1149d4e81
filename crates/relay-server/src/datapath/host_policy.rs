//! Detects the host's firewall rules, NAT, IPsec and traffic shaping, all of which `AF_XDP` skips.
//!
//! Reading them needs privileges, but a subscription and an open file outlast those. So the monitor
//! reads everything once, and then follows notifications. An error means that the bypass is unsafe.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use anyhow::{Context, bail, ensure};
use aya::programs::{ProgramError, SchedClassifier, TcAttachType};
use netlink_packet_core::{DefaultMessage, NlasIterator};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::rule::RuleAttribute;
use netlink_packet_route::tc::{TcAttribute, TcMessage};

use super::netlink::{Interface, NetlinkSocket};

// From linux/netfilter/nf_tables.h and linux/xfrm.h.
const NFTABLES_SUBSYSTEM: u16 = (libc::NFNL_SUBSYS_NFTABLES as u16) << 8;
const NEW_CHAIN: u16 = NFTABLES_SUBSYSTEM | libc::NFT_MSG_NEWCHAIN as u16;
const GET_CHAIN: u16 = NFTABLES_SUBSYSTEM | libc::NFT_MSG_GETCHAIN as u16;
const NEW_RULE: u16 = NFTABLES_SUBSYSTEM | libc::NFT_MSG_NEWRULE as u16;
const GET_RULE: u16 = NFTABLES_SUBSYSTEM | libc::NFT_MSG_GETRULE as u16;
/// The size of `struct nfgenmsg`, whose first byte is the family.
const NFTABLES_HEADER_SIZE: usize = 4;
/// For both a chain and a rule.
const NFTA_TABLE: u16 = 1;
const NFTA_RULE_CHAIN: u16 = 2;
const NFTA_CHAIN_NAME: u16 = 3;
const NFTA_CHAIN_HOOK: u16 = 4;
const NFTA_CHAIN_POLICY: u16 = 5;
const NFTA_CHAIN_TYPE: u16 = 7;
const NFTA_HOOK_HOOKNUM: u16 = 1;
const NF_NETDEV_EGRESS: i32 = 1;
const XFRM_MSG_NEWPOLICY: u16 = 0x13;
const XFRM_MSG_GETPOLICY: u16 = 0x15;
const XFRM_MSG_UPDPOLICY: u16 = 0x19;
const XFRM_MSG_GETDEFAULT: u16 = 0x28;
const XFRM_USERPOLICY_BLOCK: u8 = 1;
const XFRMNLGRP_POLICY: u32 = 4;

/// Each lists the tables of `iptables-legacy`, which sends no notifications.
const LEGACY_TABLE_LISTS: [&str; 2] =
    ["/proc/thread-self/net/ip_tables_names", "/proc/thread-self/net/ip6_tables_names"];

pub(super) struct HostPolicyMonitor {
    firewall: NetlinkSocket,
    ipsec: NetlinkSocket,
    /// Queueing disciplines and routing rules.
    routing: NetlinkSocket,
    /// `None` for a list that did not exist, because its kernel module was not loaded.
    legacy_table_lists: Vec<(&'static str, Option<File>)>,
    /// The family, table and name of each chain whose rules apply to outgoing datagrams.
    outbound_chains: BTreeSet<(u8, String, String)>,
}

impl HostPolicyMonitor {
    /// Fails if the host has a policy that `AF_XDP` would skip, or if that cannot be determined.
    pub fn open(interface: &Interface) -> anyhow::Result<Self> {
        let open_list = |path| match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok((path, None)),
            result => result
                .map(|file| (path, Some(file)))
                .with_context(|| format!("cannot read {path}; that needs CAP_DAC_READ_SEARCH")),
        };
        // Subscribing first leaves no interval in which a change is missed.
        let mut monitor = Self {
            firewall: NetlinkSocket::open(libc::NETLINK_NETFILTER, &[libc::NFNLGRP_NFTABLES as _])
                .context("cannot watch the firewall; that needs CAP_NET_ADMIN")?,
            ipsec: NetlinkSocket::open(libc::NETLINK_XFRM, &[XFRMNLGRP_POLICY])
                .context("cannot watch IPsec policies")?,
            routing: NetlinkSocket::open(
                libc::NETLINK_ROUTE,
                &[libc::RTNLGRP_TC, libc::RTNLGRP_IPV4_RULE, libc::RTNLGRP_IPV6_RULE],
            )
            .context("cannot watch queueing disciplines and routing rules")?,
            legacy_table_lists: LEGACY_TABLE_LISTS
                .map(open_list)
                .into_iter()
                .collect::<Result<_, _>>()?,
            outbound_chains: BTreeSet::new(),
        };
        for kind in [GET_CHAIN, GET_RULE] {
            let request = DefaultMessage::new(kind, vec![0; NFTABLES_HEADER_SIZE]);
            let messages = NetlinkSocket::dump_table(libc::NETLINK_NETFILTER, request);
            for message in messages.context("cannot read the firewall")? {
                monitor.check_firewall_message(&message)?;
            }
        }
        let request = DefaultMessage::new(XFRM_MSG_GETPOLICY, Vec::new());
        let policies = NetlinkSocket::dump_table(libc::NETLINK_XFRM, request);
        policies.context("cannot read IPsec policies")?.iter().try_for_each(check_ipsec_message)?;
        let request = DefaultMessage::new(XFRM_MSG_GETDEFAULT, vec![0; 4]);
        match NetlinkSocket::open(libc::NETLINK_XFRM, &[])?.send_request(request, 0) {
            // Before Linux 5.16, the default cannot be changed.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {}
            reply => reply
                .context("cannot read IPsec policies")?
                .iter()
                .try_for_each(check_ipsec_message)?,
        }
        for request in [
            RouteNetlinkMessage::GetQdisc(TcMessage::default()),
            RouteNetlinkMessage::GetRule(Default::default()),
        ] {
            let messages = NetlinkSocket::dump_table(libc::NETLINK_ROUTE, request);
            let messages =
                messages.context("cannot read queueing disciplines and routing rules")?;
            messages.iter().try_for_each(check_routing_message)?;
        }
        check_egress_programs(&interface.name)?;
        monitor.check_changes()?;
        Ok(monitor)
    }

    /// These become readable at a change, except one of `iptables-legacy`.
    pub fn get_sockets(&self) -> [BorrowedFd<'_>; 3] {
        [&self.firewall, &self.ipsec, &self.routing].map(|socket| socket.socket.as_fd())
    }

    /// Fails if a policy has appeared, or if a notification was lost.
    pub fn check_changes(&mut self) -> anyhow::Result<()> {
        for message in self.firewall.receive_all().context("cannot follow the firewall")? {
            self.check_firewall_message(&message)?;
        }
        let policies = self.ipsec.receive_all().context("cannot follow IPsec policies")?;
        policies.iter().try_for_each(check_ipsec_message)?;
        let messages = self
            .routing
            .receive_all()
            .context("cannot follow queueing disciplines and routing rules")?;
        messages.iter().try_for_each(check_routing_message)?;
        for (path, file) in &self.legacy_table_lists {
            let may_have_tables = match file {
                Some(file) => !matches!(file.read_at(&mut [0], 0), Ok(0)),
                None => !matches!(std::fs::exists(path), Ok(false)),
            };
            ensure!(
                !may_have_tables,
                "the host uses iptables-legacy, whose rules cannot be followed"
            );
        }
        Ok(())
    }

    fn check_firewall_message(&mut self, message: &DefaultMessage) -> anyhow::Result<()> {
        let name_kind = match message.message_type() {
            NEW_CHAIN => NFTA_CHAIN_NAME,
            NEW_RULE => NFTA_RULE_CHAIN,
            _ => return Ok(()),
        };
        let ([family, ..], attributes) = (message.payload())
            .split_first_chunk::<NFTABLES_HEADER_SIZE>()
            .context("a firewall message has no header")?;
        let read_text = |kind| {
            let bytes = find_attribute(attributes, kind).unwrap_or_default();
            String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned()
        };
        let chain = (*family, read_text(NFTA_TABLE), read_text(name_kind));
        let description = format!("chain {:?} of table {:?}", chain.2, chain.1);
        if message.message_type() == NEW_RULE {
            ensure!(
                !self.outbound_chains.contains(&chain),
                "the host has outbound firewall rules or NAT, in {description}"
            );
            return Ok(());
        }
        let hook = find_attribute(attributes, NFTA_CHAIN_HOOK)
            .and_then(|hook| find_number(hook, NFTA_HOOK_HOOKNUM));
        // Replies to a connection that was translated on arrival are translated too.
        let is_outbound = read_text(NFTA_CHAIN_TYPE) == "nat"
            || match i32::from(*family) {
                libc::NFPROTO_ARP => false,
                libc::NFPROTO_NETDEV => hook == Some(NF_NETDEV_EGRESS),
                _ => matches!(hook, Some(libc::NF_INET_LOCAL_OUT | libc::NF_INET_POST_ROUTING)),
            };
        if is_outbound {
            ensure!(
                find_number(attributes, NFTA_CHAIN_POLICY) != Some(libc::NF_DROP),
                "the host has outbound firewall rules: {description} drops by default"
            );
            self.outbound_chains.insert(chain);
        }
        Ok(())
    }
}

fn find_attribute(attributes: &[u8], kind: u16) -> Option<&[u8]> {
    let mut attributes = NlasIterator::new(attributes).ok()?;
    attributes.find(|attribute| attribute.kind_bare() == kind).map(|attribute| attribute.value())
}

fn find_number(attributes: &[u8], kind: u16) -> Option<i32> {
    Some(i32::from_be_bytes(find_attribute(attributes, kind)?.try_into().ok()?))
}

fn check_ipsec_message(message: &DefaultMessage) -> anyhow::Result<()> {
    let is_policy = match message.message_type() {
        XFRM_MSG_NEWPOLICY | XFRM_MSG_UPDPOLICY => true,
        // The defaults for input, forwarding and output.
        XFRM_MSG_GETDEFAULT => {
            message.payload().iter().take(3).any(|default| *default == XFRM_USERPOLICY_BLOCK)
        }
        _ => false,
    };
    ensure!(!is_policy, "the host has an IPsec policy");
    Ok(())
}

fn check_routing_message(message: &RouteNetlinkMessage) -> anyhow::Result<()> {
    match message {
        RouteNetlinkMessage::NewQdisc(discipline) => check_discipline(discipline),
        // Next hops are cached by IP address, so they follow each other kind of rule.
        RouteNetlinkMessage::NewRule(rule) => {
            let is_port_range =
                |attribute: &_| matches!(attribute, RuleAttribute::DestinationPortRange(_));
            ensure!(
                !rule.attributes.iter().any(is_port_range),
                "the host has a routing rule for a destination port"
            );
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Any interface counts, because a VLAN, bond or bridge sends through another one.
fn check_discipline(TcMessage { header, attributes, .. }: &TcMessage) -> anyhow::Result<()> {
    let kind = attributes.iter().find_map(|attribute| match attribute {
        TcAttribute::Kind(kind) => Some(kind.as_str()),
        _ => None,
    });
    // The kernel's defaults have handle 0, and the listed kinds cannot shape or filter output.
    ensure!(
        header.handle.major == 0
            || matches!(kind, Some("mq" | "ingress" | "pfifo_fast" | "noqueue")),
        "the host has traffic shaping: queueing discipline {} on interface {}",
        kind.unwrap_or_default(),
        header.index
    );
    Ok(())
}

fn check_egress_programs(interface_name: &str) -> anyhow::Result<()> {
    match SchedClassifier::query_tcx(interface_name, TcAttachType::Egress) {
        Ok((_, programs)) if programs.is_empty() => Ok(()),
        Ok(_) => bail!("the host has outbound firewall rules: a BPF program on {interface_name}"),
        // Before Linux 6.6, each such program has a queueing discipline.
        Err(ProgramError::SyscallError(error))
            if error.io_error.raw_os_error() == Some(libc::EINVAL) =>
        {
            Ok(())
        }
        Err(error) => Err(error)
            .with_context(|| format!("cannot rule out a BPF egress program on {interface_name}")),
    }
}
