//! Mutual TLS, protocol version negotiation and the derivation of voice keys.

use std::sync::Arc;

use quayvox_protocol::transport::{ENROLMENT_REMEDY, Identity, VoiceKeys};
use quinn_proto::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn_proto::{ConnectionError, TransportErrorCode};
use rustls::AlertDescription;
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::CertificateDer;
use rustls::server::WebPkiClientVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::server_verifier::NodeVerifier;
use crate::external_key::ExternalKey;
use crate::pki::{
    PkiError, Subject, TlsCredentials, create_crypto_provider, decode_certificate,
    decode_private_key,
};
use crate::trust::TrustBundle;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-quayvox-voice-keys";

pub(super) struct TlsConfigs {
    pub client: Arc<QuicClientConfig>,
    /// `None` for a headset, which accepts no connections.
    pub server: Option<Arc<QuicServerConfig>>,
}

impl TlsConfigs {
    /// Offers each of `protocol_versions` as the ALPN name `quayvox/VERSION`.
    pub fn new(credentials: &TlsCredentials, protocol_versions: &[u32]) -> Result<Self, PkiError> {
        let mut provider = create_crypto_provider();
        provider.cipher_suites = vec![rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let roots =
            Arc::new(TrustBundle::from_pem(&credentials.ca_certificate)?.build_root_store()?);
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = NodeVerifier(verifier.build().map_err(PkiError::from_cause)?);
        let key = match credentials.private_key.as_str() {
            "" => ExternalKey::get_installed()?.attach_certificate(&credentials.certificate)?,
            private_key => {
                let chain = vec![decode_certificate(&credentials.certificate)?];
                CertifiedKey::from_der(chain, decode_private_key(private_key)?, &provider)?
            }
        };
        let key = Arc::new(SingleCertAndKey::from(key));
        let protocols: Vec<Vec<u8>> =
            protocol_versions.iter().map(|version| format!("quayvox/{version}").into()).collect();

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(key.clone());
        client.alpn_protocols = protocols.clone();
        // A resumed session would skip the check of the certificate's expiry.
        client.resumption = rustls::client::Resumption::disabled();
        let client = Arc::new(client.try_into().map_err(PkiError::from_cause)?);
        if matches!(credentials.parse_subject()?.identity, Identity::Headset { .. }) {
            return Ok(Self { client, server: None });
        }

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.map_err(PkiError::from_cause)?)
            .with_cert_resolver(key);
        server.alpn_protocols = protocols;
        server.send_tls13_tickets = 0;
        Ok(Self {
            client,
            server: Some(Arc::new(server.try_into().map_err(PkiError::from_cause)?)),
        })
    }
}

impl From<rustls::Error> for PkiError {
    fn from(error: rustls::Error) -> Self {
        Self::from_cause(error)
    }
}

/// Returns the verified peer and the voice keys of a connection whose handshake is complete.
pub(super) fn export_session(
    connection: &quinn_proto::Connection,
) -> Option<(Identity, VoiceKeys)> {
    let session = connection.crypto_session();
    let chain = session.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    let peer = Subject::from_der(chain.first()?).ok()?.identity;
    let mut keys = [[0; 16]; 2];
    session.export_keying_material(keys.as_flattened_mut(), EXPORTER_LABEL, &[]).ok()?;
    if connection.side().is_server() {
        keys.reverse();
    }
    Some((peer, VoiceKeys { send: keys[0], receive: keys[1] }))
}

/// Returns whether the negotiated protocol version has fragments.
pub(super) fn supports_fragments(connection: &quinn_proto::Connection) -> bool {
    let data = connection.crypto_session().handshake_data();
    let protocol = data.and_then(|data| data.downcast::<HandshakeData>().ok()?.protocol);
    protocol.is_some_and(|name| name != b"quayvox/1")
}

/// Describes `error`, with the remedy if it is a TLS alert about the version or a certificate.
pub(super) fn describe_error(error: &ConnectionError) -> String {
    let (code, holder) = match error {
        ConnectionError::TransportError(error) => (error.code, "the peer's"),
        ConnectionError::ConnectionClosed(close) => (close.error_code, "the local"),
        _ => return error.to_string(),
    };
    let is_alert = |alert: AlertDescription| code == TransportErrorCode::crypto(alert.into());
    if is_alert(AlertDescription::NoApplicationProtocol) {
        format!(
            "no common protocol version: this build supports {:?}; upgrade the older end",
            super::PROTOCOL_VERSIONS
        )
    } else if is_alert(AlertDescription::CertificateExpired) {
        format!("{holder} certificate has expired; check both clocks, or {ENROLMENT_REMEDY}")
    } else if is_alert(AlertDescription::DecryptError) {
        format!(
            "{holder} certificate is from another CA of this cluster; one end has missed a rotation, so {ENROLMENT_REMEDY}"
        )
    } else if is_alert(AlertDescription::UnknownCA) {
        format!("{holder} certificate is from another cluster; use credentials of one cluster")
    } else {
        error.to_string()
    }
}
