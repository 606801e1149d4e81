//! QUIC transport parameters; see journal/quic-transport.md for their measured effects.

use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig,
};
use ring::hmac;

use super::congestion::CongestionControl;
use super::tls::TlsConfigs;
use crate::pki::{PkiError, TlsCredentials};

/// A lost handshake packet is sent again after three times this value.
pub(super) const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(40);
/// Part of each probe timeout; QUIC's default is 25 ms.
const MAX_ACK_DELAY: Duration = Duration::from_millis(5);
const STREAM_WINDOW: u32 = 2 << 20;
/// Bounds the out-of-order data that a headset can make a relay buffer.
const INITIAL_RECEIVE_WINDOW: u32 = 128 << 10;
/// Replaces `INITIAL_RECEIVE_WINDOW` once the peer is known to be a node.
pub(super) const NODE_RECEIVE_WINDOW: u32 = STREAM_WINDOW;

pub(super) fn create_endpoint_config(credentials: &TlsCredentials) -> Arc<EndpointConfig> {
    // With a key that survives a restart, the new process resets its predecessor's connections.
    let secret = hmac::Key::new(hmac::HMAC_SHA256, credentials.private_key.as_bytes());
    let reset_key = hmac::sign(&secret, b"quayvox stateless reset");
    let mut config =
        EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_key.as_ref())));
    config
        .grease_quic_bit(false)
        .min_reset_interval(Duration::from_micros(50))
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(super::CONNECTION_ID_LENGTH)))
        .max_udp_payload_size(MAX_DATAGRAM_SIZE as u16)
        .expect("MAX_DATAGRAM_SIZE is QUIC's minimum payload size");
    Arc::new(config)
}

pub(super) fn create_connection_configs(
    credentials: &TlsCredentials,
    protocol_versions: &[u32],
    congestion: Arc<CongestionControl>,
) -> Result<(ClientConfig, Option<Arc<ServerConfig>>), PkiError> {
    let tls = TlsConfigs::new(credentials, protocol_versions)?;
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency.max_ack_delay(Some(MAX_ACK_DELAY));
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(1u32.into())
        .stream_receive_window(STREAM_WINDOW.into())
        .receive_window(INITIAL_RECEIVE_WINDOW.into())
        .send_window(STREAM_WINDOW.into())
        .datagram_receive_buffer_size(None)
        .mtu_discovery_config(None)
        // `Liveness` replaces the idle timer, so any timer of quinn means work in progress.
        .max_idle_timeout(None)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(congestion);
    let transport = Arc::new(transport);

    let mut client = ClientConfig::new(tls.client);
    client.transport_config(transport.clone());
    let server = tls.server.map(|crypto| {
        let mut server = ServerConfig::with_crypto(crypto);
        // A queued client retransmits its first flight; one more datagram suffices.
        server.transport_config(transport).incoming_buffer_size(MAX_DATAGRAM_SIZE as u64);
        Arc::new(server)
    });
    Ok((client, server))
}
