//! The calls that renewal makes to control nodes. The process supplies the HTTP client.

use std::net::SocketAddr;

use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use quayvox_routing::Topology;

use super::Error;
use crate::pki::TlsCredentials;

/// Each call blocks, and authenticates with `tls` to the API at `addresses`.
pub trait ControlApi: Sync {
    /// Returns one result for each of `checks`.
    fn check_credentials(
        &self,
        addresses: &[SocketAddr],
        tls: &TlsCredentials,
        checks: &[CredentialsCheck],
    ) -> Result<Vec<Result<CredentialsUpdate, Error>>, Error>;

    fn fetch_topology(
        &self,
        addresses: &[SocketAddr],
        tls: &TlsCredentials,
    ) -> Result<Topology, Error>;
}
