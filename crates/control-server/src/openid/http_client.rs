//! The HTTP client for the provider's endpoints.

use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use openidconnect::http::{Method, StatusCode};
use openidconnect::url::{Host, Url};
use openidconnect::{AsyncHttpClient, HttpRequest, HttpResponse};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

const GET_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer, because the response may hold the only valid refresh token.
const POST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RESPONSE_SIZE: usize = 1 << 20;

/// No valid response arrived, so the provider has decided nothing that this node knows of.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct TransportError(anyhow::Error);

pub struct HttpClient(reqwest::Client);

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

pub fn require_encryption(url: &Url) -> anyhow::Result<()> {
    let is_allowed = url.scheme() == "https" || url.scheme() == "http" && is_loopback(url);
    ensure!(is_allowed, "{url} must use https; http is allowed only for loopback");
    Ok(())
}

impl HttpClient {
    /// Trusts the PEM certificates in `ca_path`, or else those of the system.
    pub fn new(issuer: &Url, ca_path: Option<&Path>) -> anyhow::Result<Self> {
        let certificates = match ca_path {
            Some(path) => CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect)
                .with_context(|| format!("cannot read ca_certificate {}", path.display()))?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        ensure!(
            !roots.is_empty() || issuer.scheme() == "http",
            "no CA certificate was found; set ca_certificate, or install the system's certificates"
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
        Ok(Self(if is_loopback(issuer) { builder.no_proxy() } else { builder }.build()?))
    }

    async fn send_request(&self, request: HttpRequest) -> anyhow::Result<HttpResponse> {
        let timeout = if request.method() == Method::GET { GET_TIMEOUT } else { POST_TIMEOUT };
        let mut request = reqwest::Request::try_from(request)?;
        let url = request.url().clone();
        require_encryption(&url)?;
        *request.timeout_mut() = Some(timeout);
        let mut response = self.0.execute(request).await?;
        let status = response.status();
        let is_overloaded = status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS;
        ensure!(!is_overloaded, "{url} answered {status}");
        let mut result = HttpResponse::new(Vec::new());
        (*result.status_mut(), *result.headers_mut()) = (status, response.headers().clone());
        while let Some(chunk) = response.chunk().await? {
            result.body_mut().extend_from_slice(&chunk);
            let size = result.body().len();
            ensure!(size <= MAX_RESPONSE_SIZE, "{url} sent over {MAX_RESPONSE_SIZE} bytes");
        }
        Ok(result)
    }
}

impl<'a> AsyncHttpClient<'a> for HttpClient {
    type Error = TransportError;
    type Future = Pin<Box<dyn Future<Output = Result<HttpResponse, TransportError>> + Send + 'a>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(async move { self.send_request(request).await.map_err(TransportError) })
    }
}
