//! The JSON messages that renew a certificate, through the API or through a relay.

use serde::{Deserialize, Serialize};

/// A device's question whether its credentials need an update. It is signed, so a relay can forward it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CredentialsCheck {
    /// The CAs that the device trusts, in PEM.
    pub ca_certificate: String,
    /// PEM.
    pub certificate: String,
    /// A PKCS #10 signing request for a new key, in PEM.
    pub certificate_request: String,
    /// The public key with which the device enrolled.
    pub device_key: Vec<u8>,
    /// Of the fields above, by the certificate's key.
    pub signature: Vec<u8>,
    /// Of the same fields, by `device_key`.
    pub device_signature: Vec<u8>,
    /// The address to which a node has followed its DNS name. It is not signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub moved_address: Option<std::net::SocketAddr>,
}

/// The answer to a [`CredentialsCheck`].
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CredentialsUpdate {
    /// The CAs to trust, in PEM.
    pub ca_certificate: String,
    /// A certificate for the request's key, in PEM; absent unless one is due.
    pub certificate: Option<String>,
    /// The keys of `ca_certificate`, in PEM; only for a control node that lacks one.
    pub ca_private_key: Option<String>,
    /// Of the request and both certificate fields, by the CA of the device's present certificate.
    pub signature: Vec<u8>,
}
