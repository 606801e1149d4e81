//! The thread that answers workers' next-hop requests and watches the kernel's tables for changes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use netlink_packet_route::RouteNetlinkMessage;
use quayvox_node::Waker;
use rustc_hash::FxHashMap;

use super::DatapathState;
use super::frame::{MacAddress, NextHop};
use super::host_policy::HostPolicyMonitor;
use super::netlink::{Interface, NetlinkSocket, parse_neighbour};
use super::next_hops::{NextHopCache, Request, Update};
use super::xdp::RedirectProgram;
use crate::mailbox::Mailbox;

/// Workers do not wake the resolver, because their datagrams flow while a request waits.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REQUEST_COUNT: usize = 64;
const MAX_NEIGHBOUR_COUNT: usize = 1 << 17;
const RTNLGRP_NEXTHOP: u32 = 32;
const NOTIFICATION_GROUPS: [u32; 8] = [
    libc::RTNLGRP_LINK,
    libc::RTNLGRP_NEIGH,
    libc::RTNLGRP_IPV4_IFADDR,
    libc::RTNLGRP_IPV4_ROUTE,
    libc::RTNLGRP_IPV4_RULE,
    libc::RTNLGRP_IPV6_IFADDR,
    libc::RTNLGRP_IPV6_ROUTE,
    libc::RTNLGRP_IPV6_RULE,
];

pub(super) struct Resolver {
    interface_index: u32,
    interface_mac: Option<MacAddress>,
    interface_mtu: u32,
    local_address: SocketAddr,
    queries: NetlinkSocket,
    notifications: NetlinkSocket,
    /// The link-layer addresses that workers may hold.
    reported_neighbours: FxHashMap<IpAddr, MacAddress>,
    requests: Mailbox<Request>,
    workers: Vec<Mailbox<Update>>,
    policy: Option<HostPolicyMonitor>,
    state: Arc<DatapathState>,
    /// Stays attached until the thread exits.
    pub program: Option<RedirectProgram>,
}

impl Resolver {
    pub fn new(
        interface: &Interface,
        local_address: SocketAddr,
        policy: Option<HostPolicyMonitor>,
        state: Arc<DatapathState>,
    ) -> io::Result<Self> {
        let notifications = NetlinkSocket::open(libc::NETLINK_ROUTE, &NOTIFICATION_GROUPS)?;
        // A kernel that refuses this has no next-hop objects.
        let _ = notifications.socket.add_membership(RTNLGRP_NEXTHOP);
        Ok(Self {
            interface_index: interface.index,
            interface_mac: interface.mac,
            interface_mtu: interface.mtu,
            local_address,
            queries: NetlinkSocket::open(libc::NETLINK_ROUTE, &[])?,
            notifications,
            reported_neighbours: FxHashMap::default(),
            requests: Mailbox::new(Waker::new()?),
            workers: Vec::new(),
            policy,
            state,
            program: None,
        })
    }

    pub fn add_worker(&mut self) -> NextHopCache {
        // Nothing wakes a worker for an update.
        let updates = Mailbox::new(self.requests.waker.clone());
        self.workers.push(updates.clone());
        NextHopCache::new(self.workers.len() - 1, self.requests.clone(), updates)
    }

    /// The thread exits at a fallback, or when nothing else refers to the state.
    pub fn spawn(mut self) -> io::Result<()> {
        let run = move || {
            while Arc::strong_count(&self.state) > 1 && !self.state.has_fallen_back() {
                self.run_once();
            }
        };
        std::thread::Builder::new().name("resolver".into()).spawn(run).map(drop)
    }

    fn run_once(&mut self) {
        // Requests are bounded, so that they cannot hide a change of the host.
        let mut request_count = 0;
        while request_count < MAX_REQUEST_COUNT
            && let Some(Request { worker_index, destination }) = self.requests.pop_input()
        {
            let next_hop = self.resolve_next_hop(destination);
            self.workers[worker_index].send_without_waking(Update::Resolved(destination, next_hop));
            request_count += 1;
        }
        if request_count < MAX_REQUEST_COUNT {
            let sockets = self.policy.iter().flat_map(HostPolicyMonitor::get_sockets);
            let sockets = sockets.chain([self.notifications.socket.as_fd()]);
            // After an error, the checks below merely run early.
            let _ = Waker::wait_for_any([&self.requests.waker].into_iter(), sockets, POLL_INTERVAL);
        }
        if let Some(Err(error)) = self.policy.as_mut().map(HostPolicyMonitor::check_changes) {
            self.state.fall_back(format!("{error:#}"));
        }
        self.process_notifications();
    }

    fn resolve_next_hop(&mut self, destination: IpAddr) -> Option<NextHop> {
        let route = (self.queries.find_route(self.local_address, destination))
            .filter(|route| route.interface_index == self.interface_index)?;
        let destination_mac =
            self.queries.find_neighbour_mac(self.interface_index, route.neighbour)?;
        self.check_neighbour(route.neighbour, destination_mac);
        self.reported_neighbours.insert(route.neighbour, destination_mac);
        Some(NextHop {
            source_mac: self.interface_mac?,
            destination_mac,
            source_ip: route.source,
            source_port: self.local_address.port(),
            mtu: route.mtu.min(self.interface_mtu).try_into().unwrap_or(u16::MAX),
        })
    }

    fn process_notifications(&mut self) {
        // An error means that notifications were lost.
        let Ok(messages) = self.notifications.receive_all() else {
            return self.invalidate_caches();
        };
        let mut is_stale = false;
        for message in messages {
            match message {
                RouteNetlinkMessage::NewNeighbour(message) => {
                    if message.header.ifindex == self.interface_index
                        && let Some((neighbour, mac)) = parse_neighbour(message)
                    {
                        self.check_neighbour(neighbour, mac);
                    }
                }
                // The kernel evicts idle neighbours; a worker's next refresh restores the entry.
                RouteNetlinkMessage::DelNeighbour(_) => {}
                _ => is_stale = true,
            }
        }
        if is_stale {
            self.invalidate_caches();
        }
    }

    fn check_neighbour(&mut self, neighbour: IpAddr, mac: MacAddress) {
        if self.reported_neighbours.get(&neighbour).is_some_and(|reported| *reported != mac)
            || self.reported_neighbours.len() >= MAX_NEIGHBOUR_COUNT
        {
            self.invalidate_caches();
        }
    }

    fn invalidate_caches(&mut self) {
        self.reported_neighbours.clear();
        match self.queries.find_interface(self.interface_index) {
            Some(interface) => {
                (self.interface_mac, self.interface_mtu) = (interface.mac, interface.mtu)
            }
            None => self.state.fall_back("the interface has been removed".into()),
        }
        for worker in &self.workers {
            worker.send_without_waking(Update::Invalidated);
        }
    }
}
