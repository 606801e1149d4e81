//! Two transports joined by a lossy link.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    CONNECT_TIMEOUT, ConnectionId, Identity, TransportCommand, TransportEvent, VoiceKeys,
};
use quayvox_routing::{HeadsetId, NodeId, UserId};
use quayvox_transport::QuicTransport;
use quayvox_transport::pki::{CertificateAuthority, Subject, TlsCredentials};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub const RELAY: Identity = Identity::Relay(NodeId(1));
pub const CONTROL: Identity = Identity::Control(NodeId(2));
pub const HEADSET: Identity = Identity::Headset { user: UserId(7), headset: HeadsetId(9) };

pub struct End {
    pub transport: QuicTransport,
    pub credentials: TlsCredentials,
    pub address: SocketAddr,
    pub session: Option<(ConnectionId, Identity, VoiceKeys)>,
    pub failure: Option<String>,
    pub messages: Vec<Vec<u8>>,
    /// Sent at the next `Connected` event, as a headset sends `Attach`.
    pub first_message: Option<Vec<u8>>,
}

impl End {
    pub fn new(credentials: TlsCredentials, port: u16, now: LocalTime) -> Self {
        Self {
            transport: QuicTransport::new(&credentials, now).unwrap(),
            credentials,
            address: ([192, 0, 2, 1], port).into(),
            session: None,
            failure: None,
            messages: Vec::new(),
            first_message: None,
        }
    }

    pub fn get_connection(&self) -> ConnectionId {
        self.session.as_ref().expect("the connection is open").0
    }

    pub fn send_message(&mut self, now: LocalTime, message: Vec<u8>) {
        let (connection, message) = (self.get_connection(), message.into());
        self.transport.handle_command(now, TransportCommand::Send { connection, message });
    }

    pub fn collect_events(&mut self) {
        while let Some(event) = self.transport.poll_event() {
            match event {
                TransportEvent::Connected { connection, peer, keys, .. } => {
                    self.session = Some((connection, peer, keys));
                }
                TransportEvent::ConnectFailed { reason, .. } => self.failure = Some(reason),
                TransportEvent::Message { message, .. } => self.messages.push(message.into()),
                TransportEvent::Closed { .. } => self.session = None,
            }
        }
    }
}

pub struct Link {
    pub client: End,
    pub server: End,
    pub now: LocalTime,
    pub loss_probability: f64,
    /// The datagram that follows this many further ones is lost.
    pub datagrams_until_loss: Option<u32>,
    pub queueing_delay: Duration,
    /// The time that a byte from the server takes of the line, and when that line's queue is empty.
    pub byte_duration: Duration,
    pub drained_at: LocalTime,
    /// Adds [`draw_wifi_delay`], which reorders datagrams.
    pub has_jitter: bool,
    random: SmallRng,
    /// Source, destination and payload, by arrival time and a random tie-breaker.
    in_flight: BTreeMap<(LocalTime, u64), (SocketAddr, SocketAddr, Vec<u8>)>,
}

pub fn issue_credentials(authority: &CertificateAuthority, identity: Identity) -> TlsCredentials {
    authority.issue_credentials(&Subject::new(identity)).unwrap()
}

impl Link {
    pub fn new(client: TlsCredentials, server: TlsCredentials) -> Self {
        let now = LocalTime::MIN_START;
        Self {
            client: End::new(client, 1000, now),
            server: End::new(server, 2000, now),
            now,
            loss_probability: 0.0,
            datagrams_until_loss: None,
            queueing_delay: Duration::ZERO,
            byte_duration: Duration::ZERO,
            drained_at: now,
            has_jitter: true,
            random: SmallRng::seed_from_u64(1),
            in_flight: BTreeMap::new(),
        }
    }

    /// Creates a client with `identity` and a relay, both of one cluster.
    pub fn with_client(identity: Identity) -> Self {
        let authority = CertificateAuthority::generate().unwrap();
        Self::new(issue_credentials(&authority, identity), issue_credentials(&authority, RELAY))
    }

    pub fn with_connected_client(identity: Identity) -> Self {
        let mut link = Self::with_client(identity);
        link.connect(RELAY).unwrap();
        link.run_for(Duration::from_secs(1));
        link
    }

    pub fn connect(&mut self, peer: Identity) -> Result<Duration, String> {
        let command = TransportCommand::Connect { peer, address: self.server.address };
        self.client.transport.handle_command(self.now, command);
        self.client.session = None;
        let elapsed = self.run_until(CONNECT_TIMEOUT, |link| {
            link.client.session.is_some() || link.client.failure.is_some()
        });
        let elapsed = elapsed.expect("Connect is answered within CONNECT_TIMEOUT");
        self.client.failure.take().map_or(Ok(elapsed), Err)
    }

    /// Sends `size` bytes to the client, and returns the time until they arrive.
    pub fn measure_downlink(&mut self, size: usize) -> Duration {
        self.client.messages.clear();
        self.server.send_message(self.now, vec![1; size]);
        self.run_until(Duration::from_secs(5), |link| !link.client.messages.is_empty())
            .expect("the message arrives")
    }

    pub fn count_datagrams(&self) -> u64 {
        [&self.client, &self.server]
            .iter()
            .map(|end| end.transport.get_statistics().sent_datagrams)
            .sum()
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns the time until `condition` holds, or `None` after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Option<Duration> {
        let start_time = self.now;
        loop {
            self.transmit_datagrams();
            if condition(self) {
                return Some(self.now - start_time);
            } else if self.now >= start_time + timeout {
                return None;
            }
            let deadlines = [
                self.client.transport.poll_timeout(),
                self.server.transport.poll_timeout(),
                self.in_flight.first_key_value().map(|((arrival, _), _)| *arrival),
            ];
            self.now =
                deadlines.into_iter().flatten().fold(start_time + timeout, Ord::min).max(self.now);
            let due = self.in_flight.extract_if(..=(self.now, u64::MAX), |_, _| true);
            for (_, (source, destination, mut payload)) in due {
                let mut ends = [&mut self.client, &mut self.server].into_iter();
                if let Some(end) = ends.find(|end| end.address == destination) {
                    end.transport.handle_datagram(self.now, source, &mut payload);
                }
            }
            self.client.transport.handle_timeout(self.now);
            self.server.transport.handle_timeout(self.now);
        }
    }

    fn transmit_datagrams(&mut self) {
        let (mut buffer, server_address) = ([0; MAX_DATAGRAM_SIZE], self.server.address);
        for end in [&mut self.client, &mut self.server] {
            end.collect_events();
            if let Some(message) = end.first_message.take_if(|_| end.session.is_some()) {
                end.send_message(self.now, message);
            }
            while let Some(transmit) = end.transport.poll_transmit(self.now, &mut buffer) {
                assert!(buffer[0] >= 0x40, "a QUIC datagram must not look like voice");
                let is_lost = self.datagrams_until_loss == Some(0);
                self.datagrams_until_loss =
                    self.datagrams_until_loss.and_then(|count| count.checked_sub(1));
                if !self.random.random_bool(self.loss_probability) && !is_lost {
                    let jitter = draw_wifi_delay(&mut self.random) * u32::from(self.has_jitter);
                    let mut delay = self.queueing_delay + jitter;
                    if end.address == server_address {
                        self.drained_at = self.drained_at.max(self.now)
                            + self.byte_duration * transmit.length as u32;
                        delay += self.drained_at - self.now;
                    }
                    let key = (self.now + delay, self.random.random());
                    let payload = buffer[..transmit.length].to_vec();
                    self.in_flight.insert(key, (end.address, transmit.destination, payload));
                }
            }
        }
    }
}

/// The reference Wi-Fi link: log-normal with median 2 ms and p99 8 ms, and 1% late by 20-60 ms.
fn draw_wifi_delay(random: &mut SmallRng) -> Duration {
    let standard_normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
    let late_ms = if random.random_bool(0.01) { random.random_range(20.0..60.0) } else { 0.0 };
    Duration::from_secs_f64((2.0 * 4f64.powf(standard_normal / 2.326) + late_ms) / 1e3)
}
