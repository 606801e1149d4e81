//! The HTTPS server's certificate, and verification of optional client certificates.

use std::sync::Arc;

use quayvox_node::pki::{
    CertificateAuthority, create_crypto_provider, decode_certificate, decode_private_key,
};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

pub struct TlsSource {
    pub authority: Arc<CertificateAuthority>,
    /// The DNS names and IP addresses to certify.
    pub hosts: Vec<String>,
}

impl TlsSource {
    /// Issues a new server certificate, whose key exists only in memory.
    pub fn build_acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let tls = self.authority.issue_https_credentials(self.hosts.clone())?;
        let provider = Arc::new(create_crypto_provider());
        let mut roots = RootCertStore::empty();
        roots.add(decode_certificate(&tls.ca_certificate)?)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let chain = vec![decode_certificate(&tls.certificate)?];
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.allow_unauthenticated().build()?)
            .with_single_cert(chain, decode_private_key(&tls.private_key)?)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config).into())
    }
}
