//! Browser voice.

use quayvox_routing::{HeadsetId, SiteId, Topology, UserId};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VoiceRequest {
    /// PKCS #10 in PEM, for a P-256 key.
    pub certificate_request: String,
}

/// What a browser's headset needs to connect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BrowserCredentials {
    pub user: UserId,
    pub user_name: String,
    pub headset: HeadsetId,
    /// The site whose relays are tried first.
    pub site: SiteId,
    /// PEM. A console's expires with its session.
    pub certificate: String,
    /// PEM.
    pub ca_certificate: String,
    /// A page's has only relays.
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "deserialize_topology")]
    pub topology: Topology,
}

/// `#[serde(flatten)]` buffers a map's integer keys as strings, which only `serde_json` converts.
fn deserialize_topology<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Topology, D::Error> {
    serde_json::from_value(serde_json::Value::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// What the headset of a session needs to connect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VoiceGrant {
    #[serde(flatten)]
    pub credentials: BrowserCredentials,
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
