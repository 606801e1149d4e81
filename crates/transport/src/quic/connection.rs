//! The life cycle of one QUIC connection, from handshake to close.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::access::decode_service_message;
use quayvox_protocol::best_effort::BestEffortWindow;
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transfer::MessageClass;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, ConnectionId, Identity, TransportEvent};
use quayvox_routing::NodeId;
use quinn_proto::Event;

use super::congestion::{CongestionControl, PacketOutcome, drain_outcomes};
use super::liveness::{Liveness, Verdict};
use super::statistics::Statistics;
use super::streams::MessageStreams;
use super::time_base::TimeBase;
use super::{settings, tls};

/// Caps QUIC's exponential backoff, so that messages flow soon after an outage of any length.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// An `UnconfirmedFlight` is repeated after one and a half round trips, and this.
const CONFIRMATION_MARGIN: Duration = Duration::from_millis(20);
/// Nodes decrypt at most this many QUIC datagrams of one headset per second.
const MAX_HEADSET_DATAGRAM_RATE: u32 = 1000;
/// A relay drops a headset's service message that follows another within this time.
const MIN_SERVICE_INTERVAL: Duration = Duration::from_millis(400);

/// The state that all connections of a transport share.
pub(super) struct Context {
    pub identity: Identity,
    pub time_base: TimeBase,
    pub congestion: Arc<CongestionControl>,
    pub events: VecDeque<TransportEvent>,
    pub service_messages: VecDeque<(ConnectionId, Bytes)>,
    /// The nodes to which a handshake has failed.
    pub unreachable_nodes: BTreeSet<NodeId>,
    /// The latest relay to verify this headset's certificate has accepted it.
    pub is_certificate_accepted: bool,
    pub statistics: Statistics,
    pub datagram: Vec<u8>,
}

enum State {
    /// `expected_peer` is `None` for an accepted connection.
    Handshaking {
        expected_peer: Option<Identity>,
        deadline: LocalTime,
    },
    Open {
        peer: Identity,
        streams: MessageStreams,
        liveness: Liveness,
    },
    /// The state machine gets no more events; quinn may still send a close frame.
    Closed,
}

/// The datagram with a client's certificate and first message, until the server confirms it. After
/// its loss, QUIC repeats the two in turn, which takes up to eight round trips.
struct UnconfirmedFlight {
    datagram: Vec<u8>,
    /// `None` once it has been repeated.
    repeat_at: Option<LocalTime>,
}

pub(super) struct Connection {
    pub id: ConnectionId,
    pub quic: quinn_proto::Connection,
    /// The deadline under which the transport's timer set holds this connection.
    pub scheduled_deadline: Option<LocalTime>,
    pub is_in_transmit_queue: bool,
    /// The peer has authenticated as a headset.
    pub is_headset: bool,
    /// Replaces the first address with the second as a destination, until quinn migrates.
    pub redirect: Option<(SocketAddr, SocketAddr)>,
    /// The only message of a connection that the state machine never sees. The reply closes it.
    pub query: Option<Bytes>,
    /// The state machine has received a message.
    pub has_answered: bool,
    pub best_effort: BestEffortWindow,
    /// The peer's address at the latest `process_events`.
    remote_address: SocketAddr,
    next_service_message_at: LocalTime,
    state: State,
    unconfirmed_flight: Option<UnconfirmedFlight>,
    probe_deadline: Option<LocalTime>,
    is_probe_pending: bool,
    rate_window_end: LocalTime,
    rate_window_count: u32,
}

impl Connection {
    pub fn new(
        id: ConnectionId,
        quic: quinn_proto::Connection,
        expected_peer: Option<Identity>,
        now: LocalTime,
    ) -> Self {
        Self {
            id,
            remote_address: quic.remote_address(),
            quic,
            scheduled_deadline: None,
            is_in_transmit_queue: false,
            is_headset: false,
            redirect: None,
            query: None,
            has_answered: false,
            best_effort: BestEffortWindow::new(now),
            next_service_message_at: now,
            state: State::Handshaking { expected_peer, deadline: now + CONNECT_TIMEOUT },
            unconfirmed_flight: None,
            probe_deadline: None,
            is_probe_pending: false,
            rate_window_end: now,
            rate_window_count: 0,
        }
    }

    /// Returns whether a client is connecting, so that the state machine knows nothing of it yet.
    pub fn is_accepting(&self) -> bool {
        matches!(self.state, State::Handshaking { expected_peer: None, .. })
    }

    pub fn get_peer(&self) -> Option<Identity> {
        if let State::Open { peer, .. } = self.state { Some(peer) } else { None }
    }

    /// Only signalling between a relay and a headset takes the network's priority for voice; Raft
    /// and snapshots must not. A client that is connecting to a relay may be a headset.
    pub fn is_best_effort(&self, now: LocalTime, context: &Context) -> bool {
        let is_between_nodes = match context.identity {
            Identity::Control(_) | Identity::Recorder(_) | Identity::Bridge(_) => true,
            Identity::Relay(_) => !self.is_headset && !self.is_accepting(),
            Identity::Headset { .. } => false,
        };
        is_between_nodes || self.best_effort.contains(now)
    }

    /// Counts one datagram, and returns whether it is within the peer's rate limit.
    pub fn admit_datagram(&mut self, now: LocalTime) -> bool {
        if !self.is_headset {
            return true;
        }
        if now >= self.rate_window_end {
            (self.rate_window_end, self.rate_window_count) = (now + Duration::from_secs(1), 0);
        }
        self.rate_window_count += 1;
        self.rate_window_count <= MAX_HEADSET_DATAGRAM_RATE
    }

    pub fn send_message(
        &mut self,
        now: LocalTime,
        message: Bytes,
        class: MessageClass,
        context: &mut Context,
    ) {
        if self.quic.side().is_client() {
            self.best_effort.record_sent_message();
        }
        if let State::Open { streams, .. } = &mut self.state
            && let Err(error) = streams.queue_message(message, class)
        {
            tracing::warn!(address = %self.quic.remote_address(), %error, "cannot send a message");
            self.fail(now, error.to_string(), context);
        }
    }

    /// Turns quinn's events and stream data into transport events.
    pub fn process_events(&mut self, now: LocalTime, context: &mut Context) {
        self.record_packet_outcomes(now, &context.time_base);
        let address = self.quic.remote_address();
        if std::mem::replace(&mut self.remote_address, address) != address {
            self.best_effort.record_migration(now);
        }
        let mut loss_reason = None;
        while let Some(event) = self.quic.poll() {
            if let Event::ConnectionLost { reason } = event {
                loss_reason = Some(tls::describe_error(&reason));
            }
        }
        if let State::Handshaking { expected_peer, .. } = self.state
            && (self.is_handshake_confirmed()
                || context.is_certificate_accepted && self.is_handshake_complete())
        {
            self.open(now, expected_peer, context);
        } else if self.unconfirmed_flight.is_some() && self.is_handshake_confirmed() {
            self.confirm_handshake(now, context);
        }
        if let State::Open { streams, .. } = &mut self.state {
            let connection = self.id;
            let has_service = !matches!(context.identity, Identity::Control(_));
            let deliver = |message: Bytes| {
                loss_reason = loss_reason.take().or(self.query.as_ref().map(|_| "answered".into()));
                match decode_service_message(&message).filter(|_| has_service) {
                    Some(_) if self.is_headset && now < self.next_service_message_at => {}
                    Some(payload) => {
                        self.next_service_message_at = now + MIN_SERVICE_INTERVAL;
                        context.service_messages.push_back((connection, payload));
                    }
                    None if self.query.is_some() => {}
                    None => {
                        context.is_certificate_accepted |= !self.has_answered
                            && matches!(context.identity, Identity::Headset { .. });
                        self.has_answered = true;
                        self.best_effort.record_received_message();
                        context.events.push_back(TransportEvent::Message { connection, message });
                    }
                }
            };
            let result = streams
                .read_messages(&mut self.quic, deliver)
                .and_then(|()| streams.write_backlog(now, &mut self.quic));
            loss_reason = loss_reason.or(result.err().map(|error| error.to_string()));
        }
        if let Some(reason) = loss_reason {
            self.fail(now, reason, context);
        }
    }

    fn record_packet_outcomes(&mut self, now: LocalTime, time_base: &TimeBase) {
        drain_outcomes(|outcome| {
            let State::Open { streams: MessageStreams { transfers: Some(transfers), .. }, .. } =
                &mut self.state
            else {
                return;
            };
            match outcome {
                PacketOutcome::Acknowledged { sent_at, size } => {
                    transfers.record_acknowledgement(now, time_base.to_local_time(sent_at), size)
                }
                PacketOutcome::Lost { sent_at, size } => {
                    let packet_count = size.div_ceil(MAX_DATAGRAM_SIZE) as u32;
                    transfers.record_loss(now, time_base.to_local_time(sent_at), packet_count);
                }
            }
        });
    }

    fn is_handshake_complete(&self) -> bool {
        !self.quic.is_handshaking() && !self.quic.is_closed()
    }

    /// A TLS 1.3 client finishes before the server has verified its certificate. Waiting for the
    /// server's confirmation turns a refusal into `ConnectFailed`, with its reason. That costs a
    /// failover one round trip, so a headset waits only until a relay has accepted it.
    fn is_handshake_confirmed(&self) -> bool {
        if !self.is_handshake_complete() {
            return false;
        }
        let frames = self.quic.stats().frame_rx;
        self.quic.side().is_server() || frames.handshake_done > 0 || frames.stream > 0
    }

    fn confirm_handshake(&mut self, now: LocalTime, context: &Context) {
        self.unconfirmed_flight = None;
        // The first sample includes the wait in the server's accept queue, and would slow each
        // retransmission of a mostly idle connection for minutes.
        if self.quic.rtt() > settings::INITIAL_ROUND_TRIP {
            self.quic.path_changed(context.time_base.to_instant(now));
        }
    }

    fn open(&mut self, now: LocalTime, expected_peer: Option<Identity>, context: &mut Context) {
        let session = tls::export_session(&self.quic)
            .filter(|(peer, _)| expected_peer.is_none_or(|expected| expected == *peer))
            .filter(|(peer, _)| self.query.is_none() || matches!(peer, Identity::Relay(_)));
        let Some((peer, keys)) = session else {
            return self.fail(now, "the peer's certificate has the wrong subject".into(), context);
        };
        self.is_headset = matches!(peer, Identity::Headset { .. });
        if !self.is_headset {
            self.quic.set_receive_window(settings::NODE_RECEIVE_WINDOW.into());
        }
        if self.is_handshake_confirmed() {
            self.confirm_handshake(now, context);
        } else {
            let repeat_at = Some(now + self.quic.rtt() * 3 / 2 + CONFIRMATION_MARGIN);
            self.unconfirmed_flight = Some(UnconfirmedFlight { datagram: Vec::new(), repeat_at });
        }
        let streams =
            MessageStreams::new(context.identity, peer, tls::supports_fragments(&self.quic));
        self.state = State::Open { peer, streams, liveness: Liveness::new(now) };
        context.statistics.completed_handshakes += 1;
        if let Some(query) = self.query.clone() {
            return self.send_message(now, query, MessageClass::Immediate, context);
        }
        context.events.push_back(TransportEvent::Connected {
            connection: self.id,
            peer,
            address: self.quic.remote_address(),
            keys,
            is_initiator: expected_peer.is_some(),
        });
    }

    /// Closes the connection, and reports that to the state machine.
    pub fn fail(&mut self, now: LocalTime, reason: String, context: &mut Context) {
        self.report_failure(now, &reason, context);
        self.close(now, reason.into(), context);
    }

    pub fn report_failure(&mut self, now: LocalTime, reason: &str, context: &mut Context) {
        let address = self.quic.remote_address();
        match self.state {
            _ if self.query.is_some() => {}
            State::Handshaking { expected_peer, .. } => {
                if let Some(node) = expected_peer.and_then(Identity::get_node) {
                    context.unreachable_nodes.insert(node);
                }
                context.statistics.record_failed_handshake(now, address, reason);
                let create_event =
                    |peer| TransportEvent::ConnectFailed { peer, reason: reason.into() };
                context.events.extend(expected_peer.map(create_event));
            }
            State::Open { peer, .. } => {
                // If this was a refusal, the next attempt reports its reason.
                context.is_certificate_accepted &= self.has_answered;
                tracing::debug!(?peer, %address, reason, "connection closed");
                context.events.push_back(TransportEvent::Closed { connection: self.id });
            }
            State::Closed => {}
        }
    }

    /// Closes the connection with no event.
    pub fn close(&mut self, now: LocalTime, reason: Bytes, context: &Context) {
        (self.state, self.unconfirmed_flight) = (State::Closed, None);
        self.quic.close(context.time_base.to_instant(now), 0u32.into(), reason);
    }

    pub fn handle_timeout(&mut self, now: LocalTime, context: &mut Context) {
        self.quic.handle_timeout(context.time_base.to_instant(now));
        if self.probe_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.best_effort.record_probe();
            self.send_probe();
        }
        match &mut self.state {
            State::Handshaking { deadline, .. } if *deadline <= now => {
                self.fail(now, format!("no handshake within {CONNECT_TIMEOUT:?}"), context);
            }
            State::Open { liveness, .. } if liveness.deadline <= now => {
                let frames = self.quic.stats().frame_rx;
                match liveness.check_progress(now, frames.acks + frames.ping + frames.stream) {
                    Verdict::Alive => {}
                    Verdict::Idle => self.send_probe(),
                    Verdict::Dead => self.fail(now, "idle timeout".into(), context),
                }
            }
            _ => {}
        }
    }

    /// Sends an ack-eliciting packet even if the congestion window is full.
    pub fn send_probe(&mut self) {
        self.quic.ping();
        self.is_probe_pending = true;
    }

    /// Returns the next deadline. Call it after `poll_transmit` has returned `None`.
    pub fn update_deadline(&mut self, now: LocalTime, context: &Context) -> Option<LocalTime> {
        // Rounding up to the microsecond guarantees that quinn's timer has expired at the deadline.
        let quic_deadline = (self.quic.poll_timeout())
            .map(|instant| context.time_base.to_local_time(instant + Duration::from_nanos(999)));
        let (state_deadline, is_probed) = match &self.state {
            // A server that returns acknowledges a probe, and quinn then repeats its first flight.
            State::Handshaking { expected_peer, deadline } => (
                Some(*deadline),
                expected_peer.is_some() && self.quic.stats().udp_rx.datagrams == 0,
            ),
            State::Open { liveness, streams, .. } => {
                let pacing_deadline =
                    streams.transfers.as_ref().and_then(|transfers| transfers.poll_timeout());
                (pacing_deadline.into_iter().chain([liveness.deadline]).min(), true)
            }
            State::Closed => (None, false),
        };
        // A probe must be acknowledged before the next is due, or probing never ends.
        let interval = PROBE_INTERVAL.max(4 * self.quic.rtt());
        let probe_deadline = self.probe_deadline.unwrap_or(now + interval);
        // The timer is kept while quinn's earliest timer is a short one, such as the
        // acknowledgement delay, because that can hide a backed-off probe timeout.
        let needs_probe = |deadline| deadline > probe_deadline || self.probe_deadline.is_some();
        self.probe_deadline =
            (is_probed && quic_deadline.is_some_and(needs_probe)).then_some(probe_deadline);
        let repeat_at = self.unconfirmed_flight.as_ref().and_then(|flight| flight.repeat_at);
        [quic_deadline, state_deadline, self.probe_deadline, repeat_at].into_iter().flatten().min()
    }

    /// Writes the next datagram to `buffer`.
    pub fn poll_transmit(
        &mut self,
        now: LocalTime,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if let Some(UnconfirmedFlight { datagram, repeat_at }) = &mut self.unconfirmed_flight
            && repeat_at.take_if(|time| *time <= now).is_some()
            && !datagram.is_empty()
        {
            let (destination, length) = (self.quic.remote_address(), datagram.len());
            buffer[..length].copy_from_slice(datagram);
            return Some(Transmit { destination, length });
        }
        context.datagram.clear();
        let instant = context.time_base.to_instant(now);
        let mut poll = || self.quic.poll_transmit(instant, 1, &mut context.datagram);
        let transmit = if std::mem::take(&mut self.is_probe_pending) {
            context.congestion.suspend_during(poll)
        } else {
            poll()
        }?;
        buffer[..transmit.size].copy_from_slice(&context.datagram[..transmit.size]);
        if let Some(UnconfirmedFlight { datagram, .. }) = &mut self.unconfirmed_flight
            && datagram.is_empty()
        {
            datagram.extend_from_slice(&buffer[..transmit.size]);
        }
        self.redirect.take_if(|(stale, _)| *stale != self.quic.remote_address());
        let destination = self.redirect.map_or(transmit.destination, |(_, current)| current);
        Some(Transmit { destination, length: transmit.size })
    }
}
