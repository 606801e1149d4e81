//! The gateway's QUIC and TLS parameters.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use quayvox_transport::pki::create_crypto_provider;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{EndpointConfig, ServerConfig, TransportConfig};
use ring::hmac;

use crate::CertificateSchedule;
use crate::steering::PrefixedIdGenerator;

/// Bounds each buffer of a tunnel: received stream data, and datagrams in each direction.
const BUFFER_SIZE: u32 = 32 << 10;
/// About a second of 16 talkers.
const CONGESTION_WINDOW: u64 = 128 << 10;

pub(crate) fn create_endpoint_config(certificates: &CertificateSchedule) -> Arc<EndpointConfig> {
    // With a key that survives a restart, the new process resets its predecessor's connections.
    let secret = hmac::Key::new(hmac::HMAC_SHA256, certificates.get_private_key().secret_der());
    let reset_key = hmac::sign(&secret, b"quayvox gateway stateless reset");
    let mut config =
        EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_key.as_ref())));
    config
        // Steering needs the fixed bit.
        .grease_quic_bit(false)
        .min_reset_interval(Duration::from_millis(1))
        .cid_generator(|| Box::new(PrefixedIdGenerator));
    Arc::new(config)
}

pub(crate) fn create_server_config(
    certificates: &CertificateSchedule,
    time: SystemTime,
) -> anyhow::Result<Arc<ServerConfig>> {
    let chain = vec![certificates.derive_certificate(time)];
    let mut tls = rustls::ServerConfig::builder_with_provider(create_crypto_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, certificates.get_private_key())?;
    tls.alpn_protocols = vec![b"h3".into()];
    tls.send_tls13_tickets = 0;
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(1u32.into())
        // HTTP/3 has three, and browsers add reserved ones.
        .max_concurrent_uni_streams(8u32.into())
        .stream_receive_window(BUFFER_SIZE.into())
        .receive_window(BUFFER_SIZE.into())
        .datagram_receive_buffer_size(Some(BUFFER_SIZE as usize))
        .datagram_send_buffer_size(BUFFER_SIZE as usize)
        .mtu_discovery_config(None)
        .initial_rtt(Duration::from_millis(40))
        .congestion_controller_factory(Arc::new(FixedWindow));
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    config.transport_config(Arc::new(transport));
    Ok(Arc::new(config))
}

/// The headset and the relay control the tunnelled traffic's rate. A second controller would read
/// radio loss as congestion, and queue speech.
#[derive(Clone, Copy)]
struct FixedWindow;

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _now: Instant, _current_mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _is_persistent: bool, _size: u64) {}

    fn on_mtu_update(&mut self, _new_mtu: u16) {}

    fn window(&self) -> u64 {
        CONGESTION_WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn initial_window(&self) -> u64 {
        CONGESTION_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn std::any::Any> {
        self
    }
}
