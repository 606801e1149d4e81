//! The connection to one control node, and the classification of one attempt on it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::{ClientConfig, Request, RequestError};
use crate::API_SERVER_NAME;
use crate::types::{ApiError, ErrorCode};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("no control node has an api_address")]
    NoAddresses,
    #[error("token must consist of visible ASCII characters")]
    InvalidToken,
    #[error("{0} is not valid PEM: {1}")]
    Pem(&'static str, rustls::pki_types::pem::Error),
    #[error("invalid certificate or private key: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot create the HTTP client: {0}")]
    Http(#[from] reqwest::Error),
}

pub(super) struct Connection {
    pub address: SocketAddr,
    token: Option<String>,
    http: reqwest::Client,
}

pub(super) fn build_connections(config: &ClientConfig) -> Result<Vec<Connection>, ConfigError> {
    if config.addresses.is_empty() {
        return Err(ConfigError::NoAddresses);
    }
    let token = config.token.as_deref().map(str::trim);
    if token.is_some_and(|token| !token.bytes().all(|byte| byte.is_ascii_graphic())) {
        return Err(ConfigError::InvalidToken);
    }
    let tls = build_tls_config(config)?;
    let build_connection = |&address| {
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls.clone())
            .no_proxy()
            .resolve(API_SERVER_NAME, address)
            .connect_timeout(config.timeout / 3)
            .pool_idle_timeout(None)
            .http2_prior_knowledge()
            .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
            // A ping waits behind an upload, which may take the whole timeout.
            .http2_keep_alive_timeout(KEEP_ALIVE_INTERVAL.max(config.timeout))
            .http2_keep_alive_while_idle(true)
            .build()?;
        Ok(Connection { address, token: token.map(String::from), http })
    };
    config.addresses.iter().map(build_connection).collect()
}

#[allow(deprecated, reason = "the post-quantum provider needs a C toolchain with cmake")]
pub(super) fn build_crypto_provider() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn parse_pem<T: PemObject>(field: &'static str, pem: &str) -> Result<T, ConfigError> {
    T::from_pem_slice(pem.as_bytes()).map_err(|error| ConfigError::Pem(field, error))
}

fn build_tls_config(config: &ClientConfig) -> Result<rustls::ClientConfig, ConfigError> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(parse_pem("ca_certificate", &config.ca_certificate)?)?;
    // A second CA is trusted during a rotation.
    for certificate in CertificateDer::pem_slice_iter(config.ca_certificate.as_bytes()).skip(1) {
        roots.add(certificate.map_err(|error| ConfigError::Pem("ca_certificate", error))?)?;
    }
    let provider = Arc::new(build_crypto_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let mut tls = match &config.identity {
        Some((certificate, private_key)) => builder.with_client_auth_cert(
            vec![parse_pem::<CertificateDer>("certificate", certificate)?],
            parse_pem::<PrivateKeyDer>("private_key", private_key)?,
        )?,
        None => builder.with_no_client_auth(),
    };
    tls.alpn_protocols = vec![b"h2".to_vec()];
    Ok(tls)
}

impl Connection {
    /// Sends `request` once, and returns the whole body.
    pub async fn send_request(&self, request: &Request) -> Result<Bytes, RequestError> {
        self.read_body(self.open_response(request).await?, || {}).await
    }

    /// Calls `record_progress` at the start, and after each chunk.
    pub async fn read_body(
        &self,
        mut response: reqwest::Response,
        record_progress: impl Fn(),
    ) -> Result<Bytes, RequestError> {
        let mut body = Vec::new();
        record_progress();
        while let Some(chunk) =
            response.chunk().await.map_err(|error| self.classify_error(&error))?
        {
            record_progress();
            body.extend_from_slice(&chunk);
        }
        Ok(body.into())
    }

    /// Sends `request` once. `Refused` means that this attempt never applies.
    pub async fn open_response(
        &self,
        request: &Request,
    ) -> Result<reqwest::Response, RequestError> {
        let url = format!("https://{API_SERVER_NAME}:{}{}", self.address.port(), request.path);
        let mut builder = match &request.body {
            Some((content_type, body)) => {
                self.http.post(url).header("content-type", *content_type).body(body.clone())
            }
            None => self.http.get(url),
        };
        if let Some(token) = &self.token {
            builder = builder.bearer_auth(token);
        }
        let response = builder.send().await.map_err(|error| self.classify_error(&error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = self.read_body(response, || {}).await?;
        Err(match serde_json::from_slice::<ApiError>(&body) {
            Ok(error) if error.code == ErrorCode::Refused => RequestError::Refused(error.message),
            Ok(error) if error.code == ErrorCode::Unknown => RequestError::Unknown(error.message),
            Ok(error) => RequestError::Invalid(error),
            Err(_) => RequestError::Unknown(format!("{} answered {status}", self.address)),
        })
    }

    fn classify_error(&self, error: &reqwest::Error) -> RequestError {
        let mut cause: &dyn std::error::Error = error;
        while let Some(source) = cause.source() {
            cause = source;
        }
        let address = self.address;
        if error.is_connect() {
            RequestError::Refused(format!("cannot connect to control node {address}: {cause}"))
        } else {
            RequestError::Unknown(format!("no response from control node {address}: {cause}"))
        }
    }
}
