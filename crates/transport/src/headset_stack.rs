//! A headset engine and its QUIC transport behind one datagram interface.

use std::net::SocketAddr;

use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Timed, Transmit};
use quayvox_protocol::time::LocalTime;

use crate::QuicTransport;
use crate::pki::{PkiError, TlsCredentials};
use crate::quic::is_quic_datagram;

/// Has no socket or clock. After any call on the stack or on `engine`, call `poll_transmit` until
/// it returns `None`, and then `poll_timeout`.
///
/// `Engine` is a parameter so that this crate, and so the servers, do not depend on the codec.
pub struct HeadsetStack<Engine> {
    pub engine: Engine,
    pub transport: QuicTransport,
    is_last_transmit_best_effort: bool,
}

impl<Engine> HeadsetStack<Engine> {
    pub fn new(
        engine: Engine,
        credentials: &TlsCredentials,
        now: LocalTime,
    ) -> Result<Self, PkiError> {
        Ok(Self {
            engine,
            transport: QuicTransport::new(credentials, now)?,
            is_last_transmit_best_effort: false,
        })
    }
}

impl<Engine: DatagramEndpoint + MessageEndpoint> DatagramEndpoint for HeadsetStack<Engine> {
    fn handle_datagram(&mut self, now: LocalTime, source: SocketAddr, datagram: &mut [u8]) {
        if is_quic_datagram(datagram) {
            self.transport.handle_datagram(now, source, datagram);
            self.transport.exchange_messages(now, &mut self.engine);
        } else {
            self.engine.handle_datagram(now, source, datagram);
        }
    }

    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        self.transport.exchange_messages(now, &mut self.engine);
        let endpoints: [&mut dyn DatagramEndpoint; 2] = [&mut self.engine, &mut self.transport];
        endpoints.into_iter().find_map(|endpoint| {
            let transmit = endpoint.poll_transmit(now, buffer)?;
            self.is_last_transmit_best_effort = endpoint.is_last_transmit_best_effort();
            Some(transmit)
        })
    }

    fn is_last_transmit_best_effort(&self) -> bool {
        self.is_last_transmit_best_effort
    }
}

impl<Engine: Timed> Timed for HeadsetStack<Engine> {
    fn handle_timeout(&mut self, now: LocalTime) {
        self.transport.handle_timeout(now);
        self.engine.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        [self.engine.poll_timeout(), self.transport.poll_timeout()].into_iter().flatten().min()
    }
}
