//! One browser's connection: the HTTP/3 handshake, and then datagrams.

use std::time::Instant;

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use quayvox_transport::quic::tunnel::{TUNNEL_PATH, TunnelCodec};
use quinn_proto::{Connection, Dir, Event, ReadError, StreamId};
use web_transport_proto::http::StatusCode;
use web_transport_proto::{ConnectError, ConnectRequest, ConnectResponse, Settings};

use crate::allowance::Allowance;

const MAX_REQUEST_SIZE: usize = 8 << 10;
/// Starts each HTTP/3 datagram: a quarter of the id of the only request stream.
const QUARTER_STREAM_ID: u8 = 0;
const H3_NO_ERROR: u32 = 0x100;

pub(crate) struct Tunnel {
    pub quic: Connection,
    pub allowance: Allowance,
    /// This tunnel's entry in the gateway's timers.
    pub scheduled_deadline: Option<Instant>,
    request_stream: Option<StreamId>,
    /// The received part of the CONNECT request; `None` once that is accepted.
    request: Option<Vec<u8>>,
    codec: TunnelCodec,
}

impl Tunnel {
    pub fn new(quic: Connection, now: Instant) -> Self {
        Self {
            quic,
            allowance: Allowance::new(now),
            scheduled_deadline: None,
            request_stream: None,
            request: Some(Vec::new()),
            codec: TunnelCodec::default(),
        }
    }

    /// Advances the HTTP/3 handshake. Any error, or the session's end, closes the connection.
    pub fn process_events(&mut self, now: Instant) {
        if !self.quic.is_closed()
            && let Err(error) = self.advance_session(now)
        {
            tracing::debug!(address = %self.quic.remote_address(), %error, "tunnel closed");
            self.quic.close(now, H3_NO_ERROR.into(), Bytes::new());
        }
    }

    fn advance_session(&mut self, now: Instant) -> Result<()> {
        ensure!(now < self.allowance.expires_at, "the tunnel carries no authenticated headset");
        let mut output = Vec::new();
        while let Some(event) = self.quic.poll() {
            if matches!(event, Event::Connected) {
                let mut settings = Settings::default();
                settings.enable_webtransport(1);
                settings.encode(&mut output);
                let stream = self.quic.streams().open(Dir::Uni).context("no stream credit")?;
                self.quic.send_stream(stream).write(&std::mem::take(&mut output))?;
            }
        }
        self.request_stream = self.request_stream.or_else(|| self.quic.streams().accept(Dir::Bi));
        let Some(stream) = self.request_stream else { return Ok(()) };
        self.read_request_stream(stream)?;
        let Some(mut bytes) = self.request.as_deref() else { return Ok(()) };
        let request = match ConnectRequest::decode(&mut bytes) {
            Err(ConnectError::UnexpectedEnd) => return Ok(()),
            result => result?,
        };
        let path = request.url.path();
        ensure!(path == TUNNEL_PATH, "the path must be {TUNNEL_PATH}, got {path:?}");
        ConnectResponse::new(StatusCode::OK).encode(&mut output)?;
        self.quic.send_stream(stream).write(&output)?;
        self.request = None;
        Ok(())
    }

    /// Discards what follows the request. Fails once the browser has ended the stream.
    fn read_request_stream(&mut self, stream: StreamId) -> Result<()> {
        let mut receiver = self.quic.recv_stream(stream);
        let mut chunks = receiver.read(true)?;
        loop {
            match (chunks.next(MAX_REQUEST_SIZE), &mut self.request) {
                (Ok(Some(chunk)), Some(request)) => {
                    request.extend(chunk.bytes);
                    ensure!(request.len() <= MAX_REQUEST_SIZE, "the request is too large");
                }
                (Ok(Some(_)), None) => {}
                (Err(ReadError::Blocked), _) => return Ok(()),
                _ => bail!("the browser has ended the session"),
            }
        }
    }

    /// Returns the next datagram for the relay.
    pub fn poll_datagram(&mut self) -> Option<Vec<u8>> {
        loop {
            if let [QUARTER_STREAM_ID, fragment @ ..] = &*self.quic.datagrams().recv()?
                && self.request.is_none()
                && let Some(datagram) = self.codec.decode_fragment(fragment)
            {
                return Some(datagram);
            }
        }
    }

    pub fn send_datagram(&mut self, now: Instant, datagram: &[u8]) {
        self.allowance.record_relay_datagram(now, datagram);
        for mut fragment in self.codec.encode_datagram(datagram) {
            fragment.insert(0, QUARTER_STREAM_ID);
            // It fails only if the peer takes no such datagram, which equals loss.
            let _ = self.quic.datagrams().send(fragment.into(), true);
        }
    }

    pub fn poll_timeout(&mut self) -> Option<Instant> {
        let expiry = (!self.quic.is_closed()).then_some(self.allowance.expires_at);
        self.quic.poll_timeout().into_iter().chain(expiry).min()
    }
}
