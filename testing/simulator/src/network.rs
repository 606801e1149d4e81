//! One site's part of the network: addresses, impaired links, and the queue of pending events.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use quayvox_harness::network::{Direction, Endpoint, WiredNetwork, WirelessNetwork};
use quayvox_harness::scheduler::{
    ChangeOutcome, ChangeRequest, EvacuationOrder, HeadsetCommand, NodeCommand,
};
use quayvox_harness::{HarnessTime, TimerQueue};

use crate::transport::Segment;

/// The one-way delay of a wired link within a site, the receiver's wake-up included.
pub const LAN_DELAY: Duration = Duration::from_micros(100);

/// An index over all hosts: servers in the population's order, then headsets, then API clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostId(pub usize);

impl HostId {
    /// The host's first address; a roaming headset changes the port.
    pub fn to_address(self) -> SocketAddr {
        SocketAddr::new(Ipv4Addr::from_bits(0x7f00_0000 + self.0 as u32).into(), 1)
    }

    pub fn from_address(address: SocketAddr) -> Self {
        match address.ip() {
            IpAddr::V4(ip) => Self(ip.to_bits() as usize & 0xff_ffff),
            IpAddr::V6(_) => unreachable!("simulated hosts have IPv4 addresses"),
        }
    }
}

#[derive(Clone)]
pub enum ApiPacket {
    Probe,
    Ready,
    Request { call_id: u64, request: Arc<ChangeRequest> },
    Response { call_id: u64, outcome: ChangeOutcome },
    Evacuation(EvacuationOrder),
}

impl ApiPacket {
    pub fn send(self, now: HarnessTime, from: HostId, to: HostId, network: &mut Network) {
        let (source, destination) = (from.to_address(), to.to_address());
        network.send_packet(
            now,
            Box::new(Packet { source, destination, payload: Payload::Api(self.into()) }),
        );
    }
}

#[derive(Clone)]
pub enum Payload {
    Voice { datagram: Box<[u8]>, is_best_effort: bool },
    Segment(Box<Segment>),
    Api(Box<ApiPacket>),
}

impl Payload {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Voice { datagram, .. } => datagram.len(),
            Self::Segment(segment) => segment.count_bytes(),
            Self::Api(_) => 0,
        }
    }

    /// Returns whether it is marked DSCP 0 instead of EF, if it crosses a headset's link.
    pub fn is_best_effort(&self) -> bool {
        match self {
            Self::Voice { is_best_effort, .. } => *is_best_effort,
            Self::Segment(segment) => segment.is_best_effort,
            Self::Api(_) => true,
        }
    }
}

#[derive(Clone)]
pub struct Packet {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub payload: Payload,
}

pub enum HostEvent {
    /// A packet at the end of the wired network.
    Packet(Box<Packet>),
    /// A packet that has also crossed a headset's downlink.
    Downlink(Box<Packet>),
    /// A headset's packet that reaches the WAN's queue. `Network` handles it.
    WanUplink(Box<Packet>),
    Timer,
    WriteCompleted {
        incarnation: u32,
    },
    Headset(Box<HeadsetCommand>),
    Node(NodeCommand),
    Submit(Arc<ChangeRequest>),
    OrderEvacuation(Box<EvacuationOrder>),
}

pub struct Network {
    pub events: TimerQueue<(HostId, HostEvent)>,
    /// Packets to other sites, which are handed over at the end of the time step.
    pub outbox: Vec<(HarnessTime, Box<Packet>)>,
    pub wired: WiredNetwork,
    /// Its stations are the site's headsets.
    pub wireless: WirelessNetwork<Box<Packet>>,
    endpoints: Arc<[Endpoint]>,
}

impl Network {
    pub fn new(
        wired: WiredNetwork,
        wireless: WirelessNetwork<Box<Packet>>,
        endpoints: Arc<[Endpoint]>,
    ) -> Self {
        Self { events: TimerQueue::new(), outbox: Vec::new(), wired, wireless, endpoints }
    }

    /// Returns the next event of a host, up to and including `end`.
    pub fn poll_event(&mut self, end: HarnessTime) -> Option<(HarnessTime, (HostId, HostEvent))> {
        loop {
            let until = self.events.peek_deadline().map_or(end, |deadline| deadline.min(end));
            if let Some((time, datagram)) = self.wireless.poll_arrival(until) {
                self.forward_arrival(time, datagram.direction, datagram.payload);
                continue;
            }
            match self.events.pop_due(end)? {
                (now, (_, HostEvent::WanUplink(packet))) => self.send_packet(now, packet),
                event => return Some(event),
            }
        }
    }

    /// Sends a packet that enters the wired network at `time`.
    pub fn send_packet(&mut self, time: HarnessTime, packet: Box<Packet>) {
        let [from, to] = self.get_endpoints(&packet);
        let mut arrivals = self.wired.transmit_packet(time, from, to, packet.payload.count_bytes());
        // API packets stand for TCP, which removes duplicates.
        if matches!(packet.payload, Payload::Api(_)) {
            arrivals.remove_duplicate();
        }
        if from.site != to.site {
            tracing::trace!(
                time_us = time.0,
                from = HostId::from_address(packet.source).0,
                to = HostId::from_address(packet.destination).0,
                is_voice = matches!(packet.payload, Payload::Voice { .. }),
                size = packet.payload.count_bytes(),
                delay_us = arrivals.clone().next().map(|arrival| arrival.micros_since(time)),
            );
            self.outbox.extend(arrivals.pair_with_copies(packet));
        } else if let Some(time) = arrivals.next() {
            let host = HostId::from_address(packet.destination);
            self.events.push(time + LAN_DELAY, (host, HostEvent::Packet(packet)));
        }
    }

    fn forward_arrival(&mut self, time: HarnessTime, direction: Direction, packet: Box<Packet>) {
        let ([from, to], host) =
            (self.get_endpoints(&packet), HostId::from_address(packet.destination));
        match direction {
            Direction::Downlink => self.events.push(time, (host, HostEvent::Downlink(packet))),
            Direction::Uplink if from.site == to.site => self.send_packet(time, packet),
            Direction::Uplink => self.events.push(time, (host, HostEvent::WanUplink(packet))),
        }
    }

    fn get_endpoints(&self, packet: &Packet) -> [Endpoint; 2] {
        [packet.source, packet.destination]
            .map(|address| self.endpoints[HostId::from_address(address).0])
    }
}

/// A host's one timer. A deadline that moves later leaves its queue entry, which then fires early.
#[derive(Default)]
pub struct Timer(Option<HarnessTime>);

impl Timer {
    pub fn set_deadline(
        &mut self,
        deadline: Option<HarnessTime>,
        now: HarnessTime,
        host: HostId,
        network: &mut Network,
    ) {
        let Some(deadline) = deadline.map(|deadline| deadline.max(now)) else { return };
        if self.0.is_none_or(|queued| deadline < queued) {
            self.0 = Some(deadline);
            network.events.push(deadline, (host, HostEvent::Timer));
        }
    }

    /// Returns false for a queue entry that an earlier deadline superseded.
    pub fn take_if_due(&mut self, now: HarnessTime) -> bool {
        self.0.take_if(|queued| *queued == now).is_some()
    }
}
