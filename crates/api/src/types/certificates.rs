//! Renewal, certificate expiry, and rotation of the certificate authority (CA).

use jiff::Timestamp;
pub use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use quayvox_routing::{HeadsetId, RotationPhase};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is known of one node's or headset's certificate.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceCertificate {
    /// The name of the node, or of the headset's user.
    pub name: String,
    /// Absent for a node.
    pub headset: Option<HeadsetId>,
    /// Absent until the device's key is recorded.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// The id of the issuing CA.
    pub issuer: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RotationStatus {
    /// Of the newest rotation; absent if there has been none.
    pub phase: Option<RotationPhase>,
    /// The id of the newest CA.
    pub authority: String,
    /// The CAs that are trusted, in PEM.
    pub ca_certificate: String,
    /// The devices that the next phase, or the start of a rotation, waits for.
    pub pending_devices: Vec<DeviceCertificate>,
}

impl RotationStatus {
    pub fn is_rotating(&self) -> bool {
        self.phase.is_some_and(|phase| phase != RotationPhase::Finished)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RotationRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// The phase to begin. `adding_trust` creates a CA.
    pub phase: RotationPhase,
    /// Proceeds without the pending headsets, which must then enrol again.
    #[serde(default)]
    pub confirmed: bool,
}
