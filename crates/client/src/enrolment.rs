//! Creates a headset's credentials file from a one-time token.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use quayvox_api::EnrolmentToken;
use quayvox_client_core::check_writable;
use quayvox_node::Credentials;
use quayvox_node::pki::{SigningRequest, TlsCredentials};
use quayvox_routing::Role;

/// Redeems `token` for a certificate of a new private key, and writes both to `path`.
pub fn enrol_headset(token: &str, path: &Path, overwrites: bool) -> anyhow::Result<Credentials> {
    let token: EnrolmentToken = token.parse()?;
    ensure!(overwrites || !path.exists(), "{} exists; add --force to replace it", path.display());
    // The token works once, so an unwritable directory must fail first.
    check_writable(path)?;

    let SigningRequest { private_key, request } = SigningRequest::generate()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut issued = runtime.block_on(quayvox_api::enrol_headset(&token, &request))?;
    let headset = issued.headsets.pop().context("the control node returned no certificate")?;
    let relay_site = issued.topology.iter_nodes(Role::Relay).next().map(|relay| relay.site);
    let site = headset.site.or(relay_site).context("the cluster has no relay; add one")?;
    let tls = TlsCredentials {
        ca_certificate: issued.ca_certificate,
        certificate: headset.certificate,
        private_key,
    };
    let credentials = Credentials::new(&headset.user_name, site, Arc::new(issued.topology), tls);
    credentials.save(path)?;
    Ok(credentials)
}
