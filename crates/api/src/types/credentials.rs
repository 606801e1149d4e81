//! Certificates for headsets and nodes.

use jiff::Timestamp;
use quayvox_routing::{HeadsetId, NodeId, SiteId, Topology, UserId, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most users in one [`CredentialsRequest`].
pub const MAX_CREDENTIALS_COUNT: usize = 5000;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CredentialsRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// One headset is enrolled for each entry.
    pub users: Vec<String>,
}

/// Revokes all headsets and unused enrolment tokens of `user`. The other fields are those of a change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevocationRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub user: String,
    pub expected_version: Option<Version>,
    pub base_version: Option<Version>,
    #[serde(default)]
    pub confirmed: bool,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedHeadset {
    pub user: UserId,
    pub user_name: String,
    pub headset: HeadsetId,
    /// The user's home site.
    pub site: Option<SiteId>,
    /// PEM.
    pub certificate: String,
    /// PEM; empty if the certificate was issued for a signing request.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub private_key: String,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedCredentials {
    pub version: Version,
    /// PEM.
    pub ca_certificate: String,
    #[schema(value_type = Object)]
    pub topology: Topology,
    /// In the order of the request.
    pub headsets: Vec<IssuedHeadset>,
}

/// Exactly one of `user` and `node` must be set.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentTokenRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub user: Option<String>,
    pub node: Option<String>,
    /// Default one day, at most 30 days.
    pub lifetime_s: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedEnrolmentToken {
    /// Valid once, or for a rack's count. It also holds the control nodes' addresses and the CA's fingerprint.
    pub token: String,
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
}

/// Asks for one token that enrols many pooled devices, each under the label that it gives.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RackTokenRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// The site of each device.
    pub site: Option<String>,
    /// How many devices it enrols, from 1 to 100,000.
    pub count: u32,
    /// Default one day, at most 30 days.
    pub lifetime_s: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingRack {
    pub site: Option<String>,
    pub remaining_count: u32,
}

/// An enrolment token that can still be redeemed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingEnrolment {
    pub id: String,
    pub user: Option<String>,
    pub node: Option<String>,
    pub rack: Option<PendingRack>,
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    #[serde(flatten)]
    pub origin: super::Origin,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrolledHeadset {
    pub user: String,
    pub headset: HeadsetId,
    #[serde(default)]
    pub profile: quayvox_routing::Profile,
    /// The creator issued the headset's credentials or its enrolment token.
    #[serde(flatten)]
    pub origin: super::Origin,
}

/// Repeating a request with the same public key is safe.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentRequest {
    pub token: String,
    /// A PKCS #10 signing request, in PEM. Only its public key is used.
    pub certificate_request: String,
    /// The pooled device's label, which a rack's token needs. Other tokens ignore it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct EnrolledNode {
    pub node: NodeId,
    /// PEM.
    pub certificate: String,
    /// PEM.
    pub ca_certificate: String,
    /// PEM; only for a control node, which issues certificates itself.
    pub ca_private_key: Option<String>,
    #[schema(value_type = Object)]
    pub topology: Topology,
}

/// Authenticated by the TLS client certificate that is being renewed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RenewalRequest {
    /// A PKCS #10 signing request, in PEM. Only its public key is used.
    pub certificate_request: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RenewedCertificate {
    /// PEM.
    pub certificate: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ConsoleCaQuery {
    /// Further DNS names and IP addresses, separated by commas.
    pub hosts: String,
}
