//! Creates a headset's credentials file from an enrolment token.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
pub use quayvox_api::{EnrolmentToken, RequestError};
use quayvox_routing::Role;
use quayvox_transport::Credentials;
use quayvox_transport::files::write_private_file;
use quayvox_transport::pki::{SigningRequest, TlsCredentials};

use crate::check_writable;

/// Redeems `token` for a certificate of a new private key, and writes both to `path`. A rack's token
/// needs `label`. After any failure, even a crash, a call with the same arguments is safe.
pub fn enrol_headset(
    token: &EnrolmentToken,
    label: Option<&str>,
    path: &Path,
) -> anyhow::Result<Credentials> {
    // The token works once for this device, so an unwritable directory must fail first.
    check_writable(path)?;
    let pending_path = path.with_added_extension("enrolling");
    let SigningRequest { private_key, request } = load_signing_request(&pending_path)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(quayvox_api::enrol_labelled_headset(token, &request, label));
    if matches!(result, Err(RequestError::Invalid(_))) {
        // The control group would repeat a logged rejection for the same key.
        fs::remove_file(&pending_path)?;
    }
    let mut issued = result?;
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
    fs::remove_file(pending_path)?;
    Ok(credentials)
}

/// Returns the request in the file at `path`, which it creates if that is missing or damaged. Only
/// the same request gets the result of an attempt whose reply was lost.
fn load_signing_request(path: &Path) -> anyhow::Result<SigningRequest> {
    let stored = fs::read(path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    if let Some((private_key, request)) = stored {
        return Ok(SigningRequest { private_key, request });
    }
    let generated = SigningRequest::generate()?;
    write_private_file(path, &serde_json::to_vec(&(&generated.private_key, &generated.request))?)?;
    Ok(generated)
}
