//! Mutual TLS from a shared secret. The connection carries private keys.

use std::sync::Arc;

use anyhow::{Context, ensure};
use quayvox_node::pki::create_crypto_provider;
use ring::digest::{SHA256, digest};
use tokio_rustls::rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub const SECRET_VARIABLE: &str = "QUAYVOX_LOADTEST_SECRET";
pub const SERVER_NAME: &str = "loadtest.quayvox.internal";
const MIN_SECRET_LENGTH: usize = 20;
/// The message format is not stable, so the handshake fails between different versions.
const PROTOCOL: &str = concat!("quayvox-loadtest/", env!("CARGO_PKG_VERSION"));
/// The bytes of an Ed25519 PKCS #8 document that precede the key (RFC 8410, section 10.3).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Both ends derive the same key and self-signed certificate, and trust only that certificate.
pub fn create_endpoints() -> anyhow::Result<(TlsAcceptor, TlsConnector)> {
    let secret = std::env::var(SECRET_VARIABLE).with_context(|| {
        format!("set {SECRET_VARIABLE} to the same random text on each machine")
    })?;
    ensure!(
        secret.len() >= MIN_SECRET_LENGTH,
        "{SECRET_VARIABLE} must have at least {MIN_SECRET_LENGTH} random characters, got {}",
        secret.len()
    );
    let document = [PKCS8_PREFIX, digest(&SHA256, secret.as_bytes()).as_ref()].concat();
    let key = PrivateKeyDer::from(PrivatePkcs8KeyDer::from(document));
    let parameters = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?;
    let certificate = parameters.self_signed(&rcgen::KeyPair::try_from(&key)?)?.der().clone();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    let (roots, provider) = (Arc::new(roots), Arc::new(create_crypto_provider()));

    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(vec![certificate.clone()], key.clone_key())?;
    server.alpn_protocols = vec![PROTOCOL.into()];
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key)?;
    client.alpn_protocols = vec![PROTOCOL.into()];
    Ok((Arc::new(server).into(), Arc::new(client).into()))
}
