//! Browser voice.

use quayvox_routing::{HeadsetId, SiteId, Topology, UserId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VoiceRequest {
    /// PKCS #10 in PEM, for a P-256 key.
    pub certificate_request: String,
}

/// What the headset of a session needs to connect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VoiceGrant {
    pub user: UserId,
    pub user_name: String,
    pub headset: HeadsetId,
    /// The site whose relays are tried first.
    pub site: SiteId,
    /// PEM. It expires with the session.
    pub certificate: String,
    /// PEM.
    pub ca_certificate: String,
    #[schema(value_type = Object)]
    pub topology: Topology,
    pub relays: Vec<VoiceRelay>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VoiceRelay {
    /// The relay's UDP address, at which it also serves WebTransport.
    pub address: String,
    pub is_reachable: bool,
    /// For `serverCertificateHashes`: SHA-256, in Base64. An unreachable relay has its last ones.
    pub certificate_hashes: Vec<String>,
}
