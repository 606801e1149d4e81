//! Enrolment by one-time token, for a device that does not know the cluster's CA yet.

use std::net::SocketAddr;

use futures_util::future::select_ok;
use serde::de::DeserializeOwned;

use super::connection::build_crypto_provider;
use super::{Client, ClientConfig, Request, RequestError};
use crate::types::{EnrolledNode, EnrolmentRequest, IssuedCredentials};
use crate::{EnrolmentToken, compute_ca_fingerprint};

const MAX_CA_CERTIFICATE_SIZE: u64 = 16 * 1024;

/// Redeems a user's token. `certificate_request` is PEM. The result has one headset.
pub async fn enrol_headset(
    token: &EnrolmentToken,
    certificate_request: &str,
) -> Result<IssuedCredentials, RequestError> {
    enrol_labelled_headset(token, certificate_request, None).await
}

/// Like `enrol_headset`. A rack's token needs `label`, and other tokens ignore it.
pub async fn enrol_labelled_headset(
    token: &EnrolmentToken,
    certificate_request: &str,
    label: Option<&str>,
) -> Result<IssuedCredentials, RequestError> {
    redeem_token("/v1/enrol/headset", token, certificate_request, label).await
}

/// Redeems a node's token. `certificate_request` is PEM.
pub async fn enrol_node(
    token: &EnrolmentToken,
    certificate_request: &str,
) -> Result<EnrolledNode, RequestError> {
    redeem_token("/v1/enrol/node", token, certificate_request, None).await
}

async fn redeem_token<T: DeserializeOwned>(
    path: &str,
    token: &EnrolmentToken,
    certificate_request: &str,
    label: Option<&str>,
) -> Result<T, RequestError> {
    let downloads =
        token.addresses.iter().map(|&address| Box::pin(fetch_ca_certificate(address, token)));
    let (ca_certificate, _) = select_ok(downloads).await.map_err(RequestError::Refused)?;
    let client = Client::new(ClientConfig::new(token.addresses.clone(), ca_certificate, None))
        .map_err(|error| RequestError::Refused(error.to_string()))?;
    let certificate_request = certificate_request.into();
    let body = EnrolmentRequest {
        token: token.to_string(),
        certificate_request,
        label: label.map(Into::into),
    };
    client.fetch_json(Request::post_json(path, &body)).await
}

/// The connection is unauthenticated and carries no secret; the token's fingerprint authenticates
/// the result.
async fn fetch_ca_certificate(
    address: SocketAddr,
    token: &EnrolmentToken,
) -> Result<String, String> {
    // Fails only if a provider is installed already.
    let _ = build_crypto_provider().install_default();
    let download = async {
        let builder = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        let http = builder.timeout(ClientConfig::DEFAULT_TIMEOUT).build()?;
        let response = http.get(format!("https://{address}/ca.pem")).send().await?;
        match response.content_length() {
            Some(..=MAX_CA_CERTIFICATE_SIZE) => response.text().await,
            _ => Ok(String::new()),
        }
    };
    match download.await {
        Ok(pem) if compute_ca_fingerprint(&pem) == token.ca_fingerprint => Ok(pem),
        Ok(_) => Err(format!("{address} is not a control node of the token's cluster")),
        Err(_) => Err(format!("cannot reach control node {address}; check the network")),
    }
}
