//! The gateway's thread. Each tunnel has a local socket that is connected to the relay's own port,
//! so the relay sees an ordinary headset, and a browser can reach nothing else.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

use crate::{CertificateHash, CertificateSchedule, Gateway, Output, Statistics, TunnelId};

const BROWSER_TOKEN: Token = Token(usize::MAX);
/// A flooded socket yields to the others after this many datagrams.
const RECEIVE_BATCH_SIZE: usize = 64;
const CERTIFICATE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const RECEIVE_BUFFER_SIZE: usize = 1500;

#[derive(Clone, Default)]
pub struct SharedStatistics {
    udp: Arc<Mutex<Statistics>>,
    tcp: Arc<Mutex<Statistics>>,
}

impl SharedStatistics {
    pub fn get_statistics(&self) -> Statistics {
        let udp = *self.udp.lock().unwrap_or_else(PoisonError::into_inner);
        udp.add_counts(*self.lock_tcp_statistics())
    }

    pub(crate) fn lock_tcp_statistics(&self) -> MutexGuard<'_, Statistics> {
        self.tcp.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns a non-blocking socket that is connected to the relay that has bound `relay_address`.
pub(crate) fn connect_to_relay(mut relay_address: SocketAddr) -> io::Result<std::net::UdpSocket> {
    match relay_address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => relay_address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => relay_address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    let mut local_address = relay_address;
    local_address.set_port(0);
    let socket = std::net::UdpSocket::bind(local_address)?;
    socket.connect(relay_address)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Serves browsers on the non-blocking `socket`, which shares the relay's address. It calls
/// `publish_hashes` at once, and whenever the certificates change.
pub fn spawn_gateway(
    socket: std::net::UdpSocket,
    private_key: &str,
    publish_hashes: impl Fn(Vec<CertificateHash>) + Send + 'static,
) -> anyhow::Result<SharedStatistics> {
    let certificates = CertificateSchedule::new(private_key)?;
    let relay_address = socket.local_addr()?;
    let (poll, mut socket) = (Poll::new()?, UdpSocket::from_std(socket));
    poll.registry().register(&mut socket, BROWSER_TOKEN, Interest::READABLE)?;
    let mut server = GatewayServer {
        gateway: Gateway::new(&certificates),
        certificates,
        hashes: Vec::new(),
        publish_hashes: Box::new(publish_hashes),
        next_certificate_check_at: Instant::now(),
        poll,
        events: Events::with_capacity(256),
        readable_tokens: BTreeSet::new(),
        socket,
        relay_address,
        relay_sockets: FxHashMap::default(),
    };
    server.renew_certificate()?;
    let statistics = SharedStatistics::default();
    let shared = statistics.udp.clone();
    std::thread::Builder::new().name("gateway".into()).spawn(move || {
        loop {
            if let Err(error) = server.run_iteration() {
                tracing::warn!(%error, "the gateway for browsers failed, and continues in 1 s");
                std::thread::sleep(Duration::from_secs(1));
            }
            if let Ok(mut shared) = shared.try_lock() {
                *shared = server.gateway.get_statistics();
            }
        }
    })?;
    Ok(statistics)
}

struct GatewayServer {
    gateway: Gateway,
    certificates: CertificateSchedule,
    hashes: Vec<CertificateHash>,
    publish_hashes: Box<dyn Fn(Vec<CertificateHash>) + Send>,
    next_certificate_check_at: Instant,
    poll: Poll,
    events: Events,
    /// Readiness is edge-triggered, so a socket stays here until it is empty.
    readable_tokens: BTreeSet<Token>,
    socket: UdpSocket,
    relay_address: SocketAddr,
    relay_sockets: FxHashMap<TunnelId, UdpSocket>,
}

impl GatewayServer {
    fn renew_certificate(&mut self) -> anyhow::Result<()> {
        self.next_certificate_check_at = Instant::now() + CERTIFICATE_CHECK_INTERVAL;
        let time = SystemTime::now();
        let hashes = self.certificates.compute_hashes(time);
        if hashes != self.hashes {
            self.gateway.select_certificate(&self.certificates, time)?;
            (self.publish_hashes)(hashes.clone());
            self.hashes = hashes;
        }
        Ok(())
    }

    fn run_iteration(&mut self) -> anyhow::Result<()> {
        let check_at = self.next_certificate_check_at;
        let deadline = self.gateway.poll_timeout().map_or(check_at, |time| time.min(check_at));
        let timeout = match self.readable_tokens.is_empty() {
            true => deadline.saturating_duration_since(Instant::now()),
            false => Duration::ZERO,
        };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        self.readable_tokens.extend(self.events.iter().map(|event| event.token()));
        for token in std::mem::take(&mut self.readable_tokens) {
            if (0..RECEIVE_BATCH_SIZE).all(|_| self.receive_datagram(token)) {
                self.readable_tokens.insert(token);
            }
        }
        self.gateway.handle_timeout(Instant::now());
        self.send_outputs();
        if Instant::now() >= check_at {
            self.renew_certificate()?;
        }
        Ok(())
    }

    /// Returns false once the socket of `token` is empty or closed.
    fn receive_datagram(&mut self, token: Token) -> bool {
        let (mut buffer, now) = ([0; RECEIVE_BUFFER_SIZE], Instant::now());
        let result = if token == BROWSER_TOKEN {
            self.socket.recv_from(&mut buffer).map(|(length, source)| {
                self.gateway.handle_browser_datagram(now, source, &buffer[..length]);
            })
        } else {
            let id = quinn_proto::ConnectionHandle(token.0);
            let Some(socket) = self.relay_sockets.get(&id) else { return false };
            let length = socket.recv(&mut buffer);
            length.map(|length| self.gateway.handle_relay_datagram(now, id, &buffer[..length]))
        };
        self.send_outputs();
        !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    /// A datagram that the kernel refuses is lost, as it may be in the network.
    fn send_outputs(&mut self) {
        while let Some(output) = self.gateway.poll_output() {
            let result = match output {
                Output::ToBrowser(address, datagram) => self.socket.send_to(&datagram, address),
                Output::ToRelay(id, datagram) => {
                    self.open_relay_socket(id).and_then(|socket| socket.send(&datagram))
                }
                Output::Closed(id) => {
                    self.relay_sockets.remove(&id);
                    continue;
                }
            };
            if let Err(error) = result {
                tracing::debug!(%error, "the gateway cannot send a datagram");
            }
        }
    }

    fn open_relay_socket(&mut self, id: TunnelId) -> io::Result<&UdpSocket> {
        if !self.relay_sockets.contains_key(&id) {
            let mut socket = UdpSocket::from_std(connect_to_relay(self.relay_address)?);
            self.poll.registry().register(&mut socket, Token(id.0), Interest::READABLE)?;
            self.relay_sockets.insert(id, socket);
        }
        Ok(&self.relay_sockets[&id])
    }
}
