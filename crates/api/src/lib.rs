//! Types and client of the control nodes' HTTPS API.

mod client;
mod cluster_file;
mod enrolment_token;
mod time;
pub mod types;

pub use client::{
    Client, ClientConfig, ConfigError, Request, RequestError, check_credentials_blocking,
    enrol_headset, enrol_labelled_headset, enrol_node, fetch_topology_blocking, generate_key,
};
pub use cluster_file::{ClusterFile, ClusterFileError, ClusterNode};
pub use enrolment_token::{EnrolmentToken, ParseEnrolmentTokenError, compute_ca_fingerprint};
pub use futures_util::StreamExt;
pub use jiff;
pub use time::{ParseTimeError, parse_end_time, parse_time, parse_time_zone};

/// The DNS name in every control node's HTTPS certificate. Clients verify this name instead of the
/// address, so that they work through proxies and address changes.
pub const API_SERVER_NAME: &str = "api.quayvox.internal";

/// Returns the console's address. The token is in the fragment, which a browser never sends.
pub fn format_console_url(api_address: std::net::SocketAddr, token: &str) -> String {
    format!("https://{api_address}/#token={token}")
}
