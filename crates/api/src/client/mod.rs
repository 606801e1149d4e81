//! The HTTPS client. It needs a Tokio runtime with I/O and timers.

mod calls;
mod connection;
mod enrolment;
mod renewal;
mod request;
mod retry;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use connection::ConfigError;
use connection::Connection;
pub use enrolment::{enrol_headset, enrol_labelled_headset, enrol_node};
pub use renewal::{check_credentials_blocking, fetch_topology_blocking};
pub use request::Request;

use crate::types::ApiError;

#[derive(Clone)]
pub struct ClientConfig {
    /// The control nodes' HTTPS addresses, or those of TCP proxies in front of them.
    pub addresses: Vec<SocketAddr>,
    /// The cluster CA's certificate, in PEM.
    pub ca_certificate: String,
    pub token: Option<String>,
    /// A client certificate and its private key, both in PEM; needed only to renew a certificate.
    pub identity: Option<(String, String)>,
    /// The limit for one call, all retries included.
    pub timeout: Duration,
}

impl ClientConfig {
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_millis(4500);

    pub fn new(addresses: Vec<SocketAddr>, ca_certificate: String, token: Option<String>) -> Self {
        Self { addresses, ca_certificate, token, identity: None, timeout: Self::DEFAULT_TIMEOUT }
    }
}

/// Why a request was not acknowledged.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    /// The request is invalid or not permitted, and changed nothing.
    #[error("{}", .0.message)]
    Invalid(ApiError),
    /// No majority was available. The request never applies.
    #[error("refused, nothing was changed: {0}")]
    Refused(String),
    /// The request may have applied, or may apply later. Retry with the same key.
    #[error("outcome unknown: {0}")]
    Unknown(String),
}

/// Clones share one HTTP/2 connection per control node.
#[derive(Clone)]
pub struct Client {
    connections: Arc<[Connection]>,
    /// The index of the connection that answered last.
    preferred_index: Arc<Mutex<Option<usize>>>,
    timeout: Duration,
}

impl Client {
    /// Opens no connection; the first call does.
    pub fn new(config: ClientConfig) -> Result<Self, ConfigError> {
        Ok(Self {
            connections: connection::build_connections(&config)?.into(),
            preferred_index: Arc::default(),
            timeout: config.timeout,
        })
    }

    /// Returns a client on the same connections with another limit for one call.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }
}

/// Returns a random idempotency key.
pub fn generate_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}
