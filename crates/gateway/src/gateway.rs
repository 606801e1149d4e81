//! Admits browsers, and passes datagrams between their tunnels and the relay. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Instant, SystemTime};

use quayvox_protocol::confinement::confine_panic;
use quayvox_protocol::time::LocalTime;
use quayvox_relay::rate_limit::RateLimiter;
use quayvox_transport::quic::TimeBase;
use quinn_proto::{DatagramEvent, Endpoint, EndpointEvent, Incoming};
use rustc_hash::FxHashMap;

use crate::CertificateSchedule;
use crate::settings::{create_endpoint_config, create_server_config};
use crate::tunnel::Tunnel;

pub(crate) const MAX_TUNNEL_COUNT: usize = 2048;
const MAX_UNAUTHENTICATED_COUNT: usize = 256;
const MAX_UNAUTHENTICATED_COUNT_PER_IP: usize = 32;
/// With these rates, handshakes take about a tenth of a core, and delay speech by at most 5 ms.
const MAX_HANDSHAKE_DATAGRAMS_PER_SECOND: u64 = 5000;
const MAX_HANDSHAKE_DATAGRAM_BURST_COUNT: u64 = 250;
pub(crate) const MAX_HANDSHAKES_PER_SECOND: u64 = 200;
pub(crate) const MAX_HANDSHAKE_BURST_COUNT: u64 = 16;
const LONG_HEADER_BIT: u8 = 0x80;

/// An id is used again after `Output::Closed`.
pub type TunnelId = quinn_proto::ConnectionHandle;

#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    ToBrowser(SocketAddr, Vec<u8>),
    ToRelay(TunnelId, Vec<u8>),
    Closed(TunnelId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DropReason {
    /// Malformed, or for no open connection.
    Stray,
    HandshakeRate,
    TunnelLimit,
    TunnelRate,
}

impl DropReason {
    pub const ALL: [Self; 4] =
        [Self::Stray, Self::HandshakeRate, Self::TunnelLimit, Self::TunnelRate];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Stray => "gateway_stray",
            Self::HandshakeRate => "gateway_handshake_rate",
            Self::TunnelLimit => "gateway_tunnel_limit",
            Self::TunnelRate => "gateway_tunnel_rate",
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub tunnel_count: usize,
    drop_counts: [u64; DropReason::ALL.len()],
}

impl Statistics {
    pub(crate) fn add_counts(mut self, other: Self) -> Self {
        self.tunnel_count += other.tunnel_count;
        self.drop_counts.iter_mut().zip(other.drop_counts).for_each(|(sum, count)| *sum += count);
        self
    }

    pub(crate) fn count_drop(&mut self, reason: DropReason) {
        self.drop_counts[reason as usize] += 1;
    }

    pub fn get_drop_count(&self, reason: DropReason) -> u64 {
        self.drop_counts[reason as usize]
    }

    pub fn iter_drop_counts(self) -> impl Iterator<Item = (&'static str, u64)> {
        DropReason::ALL.map(DropReason::get_name).into_iter().zip(self.drop_counts)
    }
}

/// After each input, call `poll_output` until it returns `None`.
pub struct Gateway {
    endpoint: Endpoint,
    tunnels: FxHashMap<TunnelId, Box<Tunnel>>,
    /// The address from which each unauthenticated tunnel was opened.
    unauthenticated: BTreeMap<TunnelId, IpAddr>,
    timers: BTreeSet<(Instant, TunnelId)>,
    time_base: TimeBase,
    handshake_datagram_limiter:
        RateLimiter<MAX_HANDSHAKE_DATAGRAMS_PER_SECOND, MAX_HANDSHAKE_DATAGRAM_BURST_COUNT>,
    handshake_limiter: RateLimiter<MAX_HANDSHAKES_PER_SECOND, MAX_HANDSHAKE_BURST_COUNT>,
    outputs: VecDeque<Output>,
    statistics: Statistics,
}

impl Gateway {
    /// It accepts no connection before `select_certificate`.
    pub fn new(certificates: &CertificateSchedule) -> Self {
        Self {
            endpoint: Endpoint::new(create_endpoint_config(certificates), None, false, None),
            tunnels: FxHashMap::default(),
            unauthenticated: BTreeMap::new(),
            timers: BTreeSet::new(),
            time_base: TimeBase::new(LocalTime::MIN_START),
            handshake_datagram_limiter: RateLimiter::default(),
            handshake_limiter: RateLimiter::default(),
            outputs: VecDeque::new(),
            statistics: Statistics::default(),
        }
    }

    /// Serves the certificate of `time` to new connections. Open tunnels are not affected.
    pub fn select_certificate(
        &mut self,
        certificates: &CertificateSchedule,
        time: SystemTime,
    ) -> anyhow::Result<()> {
        self.endpoint.set_server_config(Some(create_server_config(certificates, time)?));
        Ok(())
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics { tunnel_count: self.tunnels.len(), ..self.statistics }
    }

    pub fn handle_browser_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) {
        let local_time = self.time_base.to_local_time(now);
        if datagram.first().is_some_and(|byte| byte & LONG_HEADER_BIT != 0)
            && !self.handshake_datagram_limiter.try_acquire(local_time)
        {
            return self.statistics.count_drop(DropReason::HandshakeRate);
        }
        let mut response = Vec::new();
        let parse_datagram =
            || self.endpoint.handle(now, source, None, None, datagram.into(), &mut response);
        match confine_panic(parse_datagram).flatten() {
            Some(DatagramEvent::ConnectionEvent(id, event)) => {
                if self
                    .tunnels
                    .get_mut(&id)
                    .is_some_and(|tunnel| tunnel.allowance.admit_datagram(local_time))
                {
                    self.update_tunnel(now, id, |tunnel| tunnel.quic.handle_event(event));
                } else {
                    self.statistics.count_drop(DropReason::TunnelRate);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                confine_panic(|| self.admit_connection(now, incoming, &mut response));
            }
            Some(DatagramEvent::Response(_)) | None => {
                self.statistics.count_drop(DropReason::Stray)
            }
        }
        // The source may be forged, so a response must not amplify.
        if (1..=datagram.len()).contains(&response.len()) {
            self.outputs.push_back(Output::ToBrowser(source, response));
        }
    }

    pub fn handle_relay_datagram(&mut self, now: Instant, id: TunnelId, datagram: &[u8]) {
        self.update_tunnel(now, id, |tunnel| tunnel.send_datagram(now, datagram));
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let due_timers = self.timers.iter().take_while(|(deadline, _)| *deadline <= now);
        for (_, id) in due_timers.copied().collect::<Vec<_>>() {
            self.update_tunnel(now, id, |tunnel| tunnel.quic.handle_timeout(now));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|(deadline, _)| *deadline)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Keeps no state for a client until it has shown that it receives at its address.
    fn admit_connection(&mut self, now: Instant, incoming: Incoming, response: &mut Vec<u8>) {
        if !incoming.remote_address_validated() {
            if let Err(error) = self.endpoint.retry(incoming, response) {
                self.endpoint.ignore(error.into_incoming());
            }
            return;
        }
        let ip = incoming.remote_address().ip();
        if let Err(reason) = self.check_limits(now, ip) {
            self.statistics.count_drop(reason);
            // Unlike a refusal, this makes the browser retransmit.
            return self.endpoint.ignore(incoming);
        }
        match self.endpoint.accept(incoming, now, response, None) {
            Ok((id, quic)) => {
                self.tunnels.insert(id, Box::new(Tunnel::new(quic, now)));
                self.unauthenticated.insert(id, ip);
                self.update_tunnel(now, id, |_| {});
            }
            Err(_) => self.statistics.count_drop(DropReason::Stray),
        }
    }

    fn check_limits(&mut self, now: Instant, ip: IpAddr) -> Result<(), DropReason> {
        let count_at_ip = self.unauthenticated.values().filter(|other| **other == ip).count();
        if self.tunnels.len() >= MAX_TUNNEL_COUNT
            || self.unauthenticated.len() >= MAX_UNAUTHENTICATED_COUNT
            || count_at_ip >= MAX_UNAUTHENTICATED_COUNT_PER_IP
        {
            return Err(DropReason::TunnelLimit);
        }
        self.handshake_limiter
            .try_acquire(self.time_base.to_local_time(now))
            .then_some(())
            .ok_or(DropReason::HandshakeRate)
    }

    /// Calls `update`, and then collects the tunnel's outputs. A panic costs only this tunnel.
    fn update_tunnel(&mut self, now: Instant, id: TunnelId, update: impl FnOnce(&mut Tunnel)) {
        let Some(tunnel) = self.tunnels.get_mut(&id) else { return };
        if let Some(deadline) = tunnel.scheduled_deadline.take() {
            self.timers.remove(&(deadline, id));
        }
        let result = confine_panic(|| {
            update(tunnel);
            tunnel.process_events(now);
            while let Some(event) = tunnel.quic.poll_endpoint_events() {
                if let Some(reply) = self.endpoint.handle_event(id, event) {
                    tunnel.quic.handle_event(reply);
                }
            }
            // A packet can hold hundreds of datagrams, and was admitted as one.
            for index in 0.. {
                let Some(datagram) = tunnel.poll_datagram() else { break };
                if index == 0 || tunnel.allowance.admit_datagram(self.time_base.to_local_time(now))
                {
                    self.outputs.push_back(Output::ToRelay(id, datagram));
                } else {
                    self.statistics.count_drop(DropReason::TunnelRate);
                }
            }
            let mut buffer = Vec::new();
            while let Some(transmit) = tunnel.quic.poll_transmit(now, 1, &mut buffer) {
                let datagram = std::mem::take(&mut buffer);
                self.outputs.push_back(Output::ToBrowser(transmit.destination, datagram));
            }
            tunnel.scheduled_deadline = tunnel.poll_timeout();
        });
        if result.is_none() {
            self.endpoint.handle_event(id, EndpointEvent::drained());
        }
        let has_ended = result.is_none() || tunnel.quic.is_drained();
        if has_ended || tunnel.allowance.is_authenticated {
            self.unauthenticated.remove(&id);
        }
        if has_ended {
            self.tunnels.remove(&id);
            self.outputs.push_back(Output::Closed(id));
        } else {
            self.timers.extend(tunnel.scheduled_deadline.map(|deadline| (deadline, id)));
        }
    }
}
