//! The replacement of the cluster's certificate authority (CA). See `journal/ca-rotation.md`.

use serde::{Deserialize, Serialize};

/// Each phase begins once every device has completed the previous one.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, prost::Enumeration,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[repr(i32)]
pub enum RotationPhase {
    /// Nodes add the new CA to those that they trust, and control nodes fetch its key.
    AddingTrust = 0,
    /// The overlap: headsets get certificates of the new CA, and those without one still connect.
    RenewingHeadsets = 1,
    /// Nodes get certificates of the new CA, and control nodes sign with its key.
    RenewingNodes = 2,
    /// Only the new CA is trusted.
    Finished = 3,
}

impl RotationPhase {
    pub fn get_next(self) -> Option<Self> {
        Self::try_from(self as i32 + 1).ok()
    }
}
