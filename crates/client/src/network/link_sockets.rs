//! The sockets of one link: its first one, and those to which `SilentFlows` has moved a relay.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::sync::Arc;

use quayvox_node::udp::{bind_interface_socket, enable_timestamps};
use quayvox_protocol::datagram::LineProbe;
use quayvox_protocol::time::LocalTime;

use super::silent_flows::{FlowAction, SilentFlows, TRIAL_INTERVAL};

/// Any relay answers it without a session.
const PROBE: LineProbe = LineProbe { is_reply: false, token: u32::from_be_bytes(*b"port") };
/// Random loss seldom takes all probes of a flow that works.
const CONFIRMATION_PROBE_COUNT: usize = 2;

#[derive(Clone, PartialEq, Eq)]
pub struct Binding {
    /// The source addresses, the preferred one first. There is at least one.
    pub addresses: Vec<SocketAddr>,
    pub interface_index: Option<NonZeroU32>,
}

impl Binding {
    fn open_socket(&self, attempt_index: usize) -> io::Result<Arc<UdpSocket>> {
        let address = self.addresses[attempt_index % self.addresses.len()];
        let socket = bind_interface_socket(address, self.interface_index)?;
        enable_timestamps(&socket)?;
        Ok(socket.into())
    }
}

pub struct LinkSockets {
    binding: Binding,
    /// Each open socket once. The first serves each relay that is not in `moved_flows`.
    sockets: Vec<Arc<UdpSocket>>,
    moved_flows: Vec<(SocketAddr, Arc<UdpSocket>)>,
    silent_flows: SilentFlows<Arc<UdpSocket>>,
    /// The trial sockets, and when each opened. All relays share the newest.
    trials: VecDeque<(Arc<UdpSocket>, LocalTime)>,
    trial_count: usize,
}

impl LinkSockets {
    pub fn open(binding: Binding) -> io::Result<Self> {
        Ok(Self {
            sockets: vec![binding.open_socket(0)?],
            binding,
            moved_flows: Vec::new(),
            silent_flows: SilentFlows::default(),
            trials: VecDeque::new(),
            trial_count: 0,
        })
    }

    pub fn get_sockets(&self) -> &[Arc<UdpSocket>] {
        &self.sockets
    }

    fn find_socket(&self, relay: SocketAddr) -> &Arc<UdpSocket> {
        let moved = self.moved_flows.iter().find(|(other, _)| *other == relay);
        moved.map_or(&self.sockets[0], |(_, socket)| socket)
    }

    /// Returns the socket on which to send a datagram to `relay` now.
    pub fn select_socket(&mut self, now: LocalTime, relay: SocketAddr) -> &UdpSocket {
        self.close_unused_sockets(now);
        let key = normalize_address(relay);
        match self.silent_flows.record_transmit(now, key) {
            // A port from the command line stays, because a firewall may depend on it.
            Some(FlowAction::SendTrialProbe) if self.binding.addresses[0].port() == 0 => {
                // A socket that does not open or send is tried again at the next trial.
                let _ = self.send_trial_probe(now, relay);
            }
            Some(FlowAction::MoveTo(socket)) => {
                self.moved_flows.retain(|(other, _)| *other != key);
                self.moved_flows.push((key, socket));
            }
            _ => {}
        }
        self.find_socket(key)
    }

    fn send_trial_probe(&mut self, now: LocalTime, relay: SocketAddr) -> io::Result<usize> {
        if self.trials.back().is_none_or(|(_, opened_at)| now - *opened_at >= TRIAL_INTERVAL) {
            self.trial_count += 1;
            let socket = self.binding.open_socket(self.trial_count)?;
            self.sockets.push(socket.clone());
            self.trials.push_back((socket, now));
        }
        self.trials[self.trials.len() - 1].0.send_to(&PROBE.encode(), relay)
    }

    /// Keeps each trial socket until its last probe has had `TRIAL_INTERVAL` for its answer.
    fn close_unused_sockets(&mut self, now: LocalTime) {
        self.trials.pop_front_if(|(_, opened_at)| now - *opened_at >= TRIAL_INTERVAL * 2);
        self.sockets.extract_if(1.., |socket| Arc::strong_count(socket) == 1).for_each(drop);
    }

    /// Records a datagram on the socket with `socket_index`, and returns whether it is the engine's.
    pub fn record_datagram(
        &mut self,
        now: LocalTime,
        (socket_index, source): (usize, SocketAddr),
        datagram: &[u8],
    ) -> bool {
        let (socket, key) = (&self.sockets[socket_index], normalize_address(source));
        let is_probe_reply =
            LineProbe::parse(datagram) == Some(LineProbe { is_reply: true, ..PROBE });
        if Arc::ptr_eq(socket, self.find_socket(key)) {
            self.silent_flows.record_answer(key);
        } else if is_probe_reply && self.silent_flows.record_trial_answer(now, key, socket.clone())
        {
            for _ in 0..CONFIRMATION_PROBE_COUNT {
                let _ = self.find_socket(key).send_to(&PROBE.encode(), source);
            }
        }
        !is_probe_reply
    }
}

/// An IPv6 socket reports an IPv4 source as a mapped address.
fn normalize_address(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_long_outage_keeps_the_port_and_leaves_no_socket_open() {
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        let addresses = vec![([127, 0, 0, 1], 0).into()];
        let mut link = LinkSockets::open(Binding { addresses, interface_index: None }).unwrap();
        let (address, source) =
            (relay.local_addr().unwrap(), link.sockets[0].local_addr().unwrap());
        for step in 0..140 {
            let now = LocalTime::MIN_START + Duration::from_millis(100) * step;
            assert_eq!(link.select_socket(now, address).local_addr().unwrap(), source);
            assert!(link.sockets.len() <= 3);
            if step >= 100 {
                assert!(link.record_datagram(now, (0, address), b"pong"));
            }
        }
        assert_eq!((link.trial_count, link.sockets.len()), (6, 1));
    }
}
