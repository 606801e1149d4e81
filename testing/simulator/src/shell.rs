//! What replaces sockets and QUIC around one state machine.

use std::net::SocketAddr;

use quayvox_harness::HarnessTime;
use quayvox_harness::time::DriftingClock;
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, MessageEndpoint, Timed};
use quayvox_protocol::transport::{Identity, TransportEvent};

use crate::network::{HostId, Payload};
use crate::transport::{Segment, Transport};

pub struct Shell {
    identity: Identity,
    pub clock: DriftingClock,
    pub transport: Transport,
    /// Payloads to send, with their destinations.
    pub outgoing: Vec<(SocketAddr, Payload)>,
    /// Limits `outgoing` in `collect_datagrams`.
    pub max_datagram_count: usize,
    /// Completed since the server last charged for them.
    pub handshake_count: u32,
}

impl Shell {
    pub fn new(host: HostId, incarnation: u32, identity: Identity, clock: DriftingClock) -> Self {
        Self {
            identity,
            clock,
            transport: Transport::new(host.0, incarnation),
            outgoing: Vec::new(),
            max_datagram_count: usize::MAX,
            handshake_count: 0,
        }
    }

    pub fn handle_segment(&mut self, now: HarnessTime, source: SocketAddr, segment: Segment) {
        self.transport.handle_segment(now, self.identity, source, segment);
    }

    pub fn handle_timeout(&mut self, now: HarnessTime, machine: &mut (impl Timed + ?Sized)) {
        self.transport.handle_timeout(now);
        let local = self.clock.to_local(now);
        if machine.poll_timeout().is_some_and(|deadline| deadline <= local) {
            machine.handle_timeout(local);
        }
    }

    pub fn poll_timeout(&self, machine: &(impl Timed + ?Sized)) -> Option<HarnessTime> {
        let deadline = machine.poll_timeout().map(|deadline| self.clock.to_harness(deadline));
        deadline.into_iter().chain(self.transport.poll_timeout()).min()
    }

    pub fn exchange_messages(
        &mut self,
        now: HarnessTime,
        machine: &mut (impl MessageEndpoint + ?Sized),
    ) {
        loop {
            while let Some(command) = machine.poll_transport() {
                self.transport.handle_command(now, command);
            }
            let Some(event) = self.transport.events.pop_front() else { break };
            self.handshake_count += u32::from(matches!(event, TransportEvent::Connected { .. }));
            machine.handle_transport(self.clock.to_local(now), event);
        }
        self.transport.flush_connections(now);
        let segments = self.transport.outgoing.drain(..);
        self.outgoing.extend(segments.map(|(to, segment)| (to, Payload::Segment(segment.into()))));
    }

    pub fn collect_datagrams(&mut self, now: HarnessTime, machine: &mut impl DatagramEndpoint) {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        while self.outgoing.len() < self.max_datagram_count
            && let Some(transmit) = machine.poll_transmit(self.clock.to_local(now), &mut buffer)
        {
            let (datagram, is_best_effort) =
                (buffer[..transmit.length].into(), machine.is_last_transmit_best_effort());
            self.outgoing.push((transmit.destination, Payload::Voice { datagram, is_best_effort }));
        }
    }
}
