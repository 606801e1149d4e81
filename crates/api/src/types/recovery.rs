//! Restore and forced recovery.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::ClusterStatus;

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RestoreQuery {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// Gives users who were removed after the backup their headsets back.
    #[serde(default)]
    pub revive_removed_users: bool,
    /// Allows ending someone's speech or hearing in a safety-critical channel that is in use.
    #[serde(default)]
    pub confirmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecoveryStatus {
    /// The node waits for control nodes or for sites; `status.message` names them.
    pub blocked: bool,
    /// Includes the version that each reachable relay holds.
    pub status: ClusterStatus,
}
