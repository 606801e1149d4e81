//! The HTTP client for servers outside the cluster. It follows no redirect.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use openidconnect::url::{Host, Position, Url};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

pub fn require_encryption(url: &Url) -> anyhow::Result<()> {
    let is_allowed = url.scheme() == "https" || url.scheme() == "http" && is_loopback(url);
    // The other parts may hold a credential.
    let (scheme, host) = (url.scheme(), &url[Position::BeforeHost..Position::AfterPort]);
    ensure!(is_allowed, "{scheme}://{host} must use https; http is allowed only for loopback");
    Ok(())
}

/// Returns a client for the server of `url`. It trusts the PEM certificates in `ca_path`, or else
/// those of the system.
pub fn build_client(url: &Url, ca_path: Option<&Path>) -> anyhow::Result<reqwest::Client> {
    let certificates = match ca_path {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read ca_certificate {}", path.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    ensure!(
        !roots.is_empty() || url.scheme() == "http",
        "no CA certificate was found in {}",
        if ca_path.is_some() {
            "ca_certificate"
        } else {
            "the system's store; install ca-certificates"
        }
    );
    #[allow(deprecated, reason = "the post-quantum provider needs a C toolchain with cmake")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let builder = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .redirect(reqwest::redirect::Policy::none());
    Ok(if is_loopback(url) { builder.no_proxy() } else { builder }.build()?)
}
