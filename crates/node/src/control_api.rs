//! Makes renewal's calls to control nodes with the API client.

use std::net::SocketAddr;

use quayvox_api::{ClientConfig, check_credentials_blocking, fetch_topology_blocking};
use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use quayvox_routing::Topology;

use crate::pki::TlsCredentials;
use crate::renewal::{ControlApi, Error};

pub struct HttpsControlApi;

impl ControlApi for HttpsControlApi {
    fn check_credentials(
        &self,
        addresses: &[SocketAddr],
        tls: &TlsCredentials,
        checks: &[CredentialsCheck],
    ) -> Result<Vec<Result<CredentialsUpdate, Error>>, Error> {
        let results = check_credentials_blocking(build_client_config(addresses, tls), checks)?;
        Ok(results.into_iter().map(|result| result.map_err(Error::from)).collect())
    }

    fn fetch_topology(
        &self,
        addresses: &[SocketAddr],
        tls: &TlsCredentials,
    ) -> Result<Topology, Error> {
        Ok(fetch_topology_blocking(build_client_config(addresses, tls))?)
    }
}

/// The client authenticates with the certificate of `tls`.
pub fn build_client_config(addresses: &[SocketAddr], tls: &TlsCredentials) -> ClientConfig {
    let TlsCredentials { ca_certificate, certificate, private_key } = tls.clone();
    let identity = Some((certificate, private_key));
    ClientConfig { identity, ..ClientConfig::new(addresses.into(), ca_certificate, None) }
}
