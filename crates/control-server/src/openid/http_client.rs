//! The HTTP client for the provider's endpoints.

use std::path::Path;
use std::pin::Pin;
use std::time::Duration;

use anyhow::ensure;
use openidconnect::http::{Method, StatusCode};
use openidconnect::url::Url;
use openidconnect::{AsyncHttpClient, HttpRequest, HttpResponse};

use crate::outbound_http::{build_client, require_encryption};

const GET_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer, because the response may hold the only valid refresh token.
const POST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RESPONSE_SIZE: usize = 1 << 20;

/// No valid response arrived, so the provider has decided nothing that this node knows of.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct TransportError(anyhow::Error);

pub struct HttpClient(reqwest::Client);

impl HttpClient {
    /// Trusts the PEM certificates in `ca_path`, or else those of the system.
    pub fn new(issuer: &Url, ca_path: Option<&Path>) -> anyhow::Result<Self> {
        build_client(issuer, ca_path).map(Self)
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
