//! The thread that answers workers' next-hop requests and watches the kernel's tables for changes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use netlink_packet_route::RouteNetlinkMessage;
use quayvox_node::Waker;
use rustc_hash::FxHashMap;

use super::frame::{MacAddress, NextHop};
use super::netlink::{RouteSocket, parse_neighbour};
use super::next_hops::{NextHopCache, Request, Update};

/// Workers do not wake the resolver, because their datagrams flow while a request waits.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_NEIGHBOUR_COUNT: usize = 1 << 17;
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

struct Resolver {
    interface_index: u32,
    interface_mac: Option<MacAddress>,
    local_address: SocketAddr,
    queries: RouteSocket,
    notifications: RouteSocket,
    /// The link-layer addresses that workers may hold.
    reported_neighbours: FxHashMap<IpAddr, MacAddress>,
    workers: Vec<Sender<Update>>,
}

/// Returns one cache for each worker. The thread exits when all of them are dropped.
pub(super) fn spawn_resolver(
    interface_index: u32,
    local_address: SocketAddr,
    worker_count: usize,
) -> io::Result<Vec<NextHopCache>> {
    let notifications = RouteSocket::open(&NOTIFICATION_GROUPS)?;
    let mut queries = RouteSocket::open(&[])?;
    let interface_mac = queries.find_interface_mac(interface_index);
    interface_mac.ok_or_else(|| io::Error::other("it is not an Ethernet interface"))?;
    let (request_sender, requests) = mpsc::channel();
    let create_cache = |worker_index| {
        let (update_sender, updates) = mpsc::channel();
        (update_sender, NextHopCache::new(worker_index, request_sender.clone(), updates))
    };
    let (workers, caches) = (0..worker_count).map(create_cache).unzip();
    let resolver = Resolver {
        interface_index,
        interface_mac,
        local_address,
        queries,
        notifications,
        reported_neighbours: FxHashMap::default(),
        workers,
    };
    let waker = Waker::new()?;
    std::thread::Builder::new()
        .name("resolver".into())
        .spawn(move || resolver.run(&requests, &waker))?;
    Ok(caches)
}

impl Resolver {
    fn run(mut self, requests: &Receiver<Request>, waker: &Waker) {
        loop {
            match requests.try_recv() {
                Ok(Request { worker_index, destination }) => {
                    let next_hop = self.resolve_next_hop(destination);
                    let _ =
                        self.workers[worker_index].send(Update::Resolved(destination, next_hop));
                }
                Err(TryRecvError::Empty) => {
                    let _ = waker.wait(Some(self.notifications.socket.as_fd()), POLL_INTERVAL);
                    self.process_notifications();
                }
                Err(TryRecvError::Disconnected) => return,
            }
        }
    }

    fn resolve_next_hop(&mut self, destination: IpAddr) -> Option<NextHop> {
        let route = (self.queries.find_route(self.local_address.ip(), destination))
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
        })
    }

    fn process_notifications(&mut self) {
        loop {
            match self.notifications.receive_message() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Ok(RouteNetlinkMessage::NewNeighbour(message)) => {
                    if message.header.ifindex == self.interface_index
                        && let Some((neighbour, mac)) = parse_neighbour(message)
                    {
                        self.check_neighbour(neighbour, mac);
                    }
                }
                // The kernel evicts idle neighbours; a worker's next refresh restores the entry.
                Ok(RouteNetlinkMessage::DelNeighbour(_)) => {}
                // An error means that notifications were lost.
                Ok(_) | Err(_) => self.invalidate_caches(),
            }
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
        self.interface_mac = self.queries.find_interface_mac(self.interface_index);
        for worker in &self.workers {
            let _ = worker.send(Update::Invalidated);
        }
    }
}
