//! The HTTPS server's certificates, and verification of optional client certificates.

mod client_verifier;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use jiff::{SignedDuration, Timestamp};
use quayvox_api::API_SERVER_NAME;
use quayvox_node::NodeConfig;
use quayvox_node::https_certificate::{OperatorCertificate, covers_host, decode_certified_key};
use quayvox_node::pki::create_crypto_provider;
use rustls::ServerConfig;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use self::client_verifier::ClientVerifier;
use crate::Server;

/// A certificate is issued again once the clock is this far from its issue, in either direction.
const MAX_CERTIFICATE_AGE: SignedDuration = SignedDuration::from_hours(180 * 24);

pub(crate) fn build_acceptor(
    server: Arc<Server>,
    config: &NodeConfig,
) -> anyhow::Result<TlsAcceptor> {
    let paths = [&config.control.api_certificate, &config.control.api_key];
    let operator_certificate =
        OperatorCertificate::load("control.api_certificate and control.api_key", paths)?;
    let provider = Arc::new(create_crypto_provider());
    let verifier = Arc::new(ClientVerifier::new(server.authorities.clone()));
    let resolver = CertificateResolver { server, operator_certificate, issued: Mutex::default() };
    resolver.issue_certificate(resolver.server.api_hosts.clone()).context("invalid --api-host")?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

/// Each DNS name gets its own certificate, because one name outside the trusted root's constraints
/// invalidates a whole certificate.
struct CertificateResolver {
    server: Arc<Server>,
    operator_certificate: Option<OperatorCertificate>,
    /// By hosts. The keys exist only in memory.
    issued: Mutex<HashMap<Vec<String>, IssuedCertificate>>,
}

struct IssuedCertificate {
    issued_at: Timestamp,
    ca_certificate: String,
    key: Arc<CertifiedKey>,
}

impl CertificateResolver {
    /// Returns the configured hosts that a client with `server_name` may have addressed.
    fn select_hosts(&self, server_name: Option<&str>) -> Vec<String> {
        let wildcard = server_name.and_then(|name| Some(format!("*.{}", name.split_once('.')?.1)));
        let hosts = self.server.api_hosts.iter().filter(|host| match server_name {
            Some(name) => host.eq_ignore_ascii_case(name) || Some(*host) == wildcard.as_ref(),
            None => host.parse::<IpAddr>().is_ok(),
        });
        hosts.cloned().collect()
    }

    fn issue_certificate(&self, mut hosts: Vec<String>) -> anyhow::Result<Arc<CertifiedKey>> {
        hosts.extend([API_SERVER_NAME, "localhost"].map(String::from));
        let now = self.server.control.get_time().max(Timestamp::now());
        let issuer = &self.server.authorities.get_local().issuer;
        let mut issued = self.issued.lock().expect("no panic while locked");
        issued.retain(|_, certificate| {
            now.duration_since(certificate.issued_at).abs() < MAX_CERTIFICATE_AGE
                && certificate.ca_certificate == issuer.get_certificate()
        });
        if let Some(certificate) = issued.get(&hosts) {
            return Ok(certificate.key.clone());
        }
        let tls = issuer.issue_https_credentials(hosts.clone(), now.into())?;
        let key = decode_certified_key(&tls.certificate, &tls.private_key)?;
        issued.insert(
            hosts,
            IssuedCertificate {
                issued_at: now,
                ca_certificate: tls.ca_certificate,
                key: key.clone(),
            },
        );
        Ok(key)
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let hosts = self.select_hosts(hello.server_name());
        // Quayvox's own clients trust only the cluster's CA.
        if let Some(certificate) = &self.operator_certificate
            && hello.server_name() != Some(API_SERVER_NAME)
        {
            let key = certificate.reload_if_modified();
            let mut names = hosts.iter().map(String::as_str).chain(hello.server_name());
            if names.any(|name| covers_host(&key, name)) {
                return Some(key);
            }
        }
        let key = self.issue_certificate(hosts);
        key.inspect_err(|error| tracing::error!(%error, "cannot issue an HTTPS certificate")).ok()
    }
}

impl std::fmt::Debug for CertificateResolver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CertificateResolver")
    }
}
