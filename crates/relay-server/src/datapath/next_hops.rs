//! One worker's cache of next hops, which the resolver thread fills.

use std::net::IpAddr;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use rustc_hash::FxHashMap;

use super::frame::NextHop;
use crate::mailbox::Mailbox;

/// One datagram per interval takes the UDP socket, which makes the kernel verify the neighbour.
const REFRESH_INTERVAL: Duration = Duration::from_secs(15);
/// The first lookup can precede the neighbour's ARP reply.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const EVICTION_INTERVAL: Duration = Duration::from_secs(600);

pub(super) struct Request {
    pub worker_index: usize,
    pub destination: IpAddr,
}

pub(super) enum Update {
    /// The next hop is `None` if the destination needs the UDP socket.
    Resolved(IpAddr, Option<NextHop>),
    /// A route, address, link or neighbour has changed.
    Invalidated,
}

struct Entry {
    next_hop: Option<NextHop>,
    request_time: LocalTime,
    is_first_request: bool,
}

pub(super) struct NextHopCache {
    worker_index: usize,
    entries: FxHashMap<IpAddr, Entry>,
    requests: Mailbox<Request>,
    updates: Mailbox<Update>,
    eviction_time: LocalTime,
}

impl NextHopCache {
    pub fn new(worker_index: usize, requests: Mailbox<Request>, updates: Mailbox<Update>) -> Self {
        let (entries, eviction_time) = Default::default();
        Self { worker_index, entries, requests, updates, eviction_time }
    }

    pub fn apply_updates(&mut self) {
        while let Some(update) = self.updates.try_pop_input() {
            match update {
                Update::Resolved(destination, next_hop) => {
                    self.entries.entry(destination).and_modify(|entry| entry.next_hop = next_hop);
                }
                Update::Invalidated => self.entries.clear(),
            }
        }
    }

    /// Returns `None` if this datagram must take the UDP socket. Never waits for a lookup.
    pub fn find_next_hop(&mut self, now: LocalTime, destination: IpAddr) -> Option<NextHop> {
        let previous = self.entries.get(&destination);
        if let Some(entry) = previous {
            let needs_retry = entry.is_first_request && entry.next_hop.is_none();
            let interval = if needs_retry { FIRST_RETRY_INTERVAL } else { REFRESH_INTERVAL };
            if now < entry.request_time + interval {
                return entry.next_hop;
            }
        }
        let next_hop = previous.and_then(|entry| entry.next_hop);
        let entry = Entry { next_hop, request_time: now, is_first_request: previous.is_none() };
        self.entries.insert(destination, entry);
        self.requests.send_without_waking(Request { worker_index: self.worker_index, destination });
        if now >= self.eviction_time {
            self.eviction_time = now + EVICTION_INTERVAL;
            self.entries.retain(|_, entry| now < entry.request_time + EVICTION_INTERVAL);
        }
        None
    }
}
