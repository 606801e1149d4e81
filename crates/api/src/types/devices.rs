//! Pooled devices and badges.

use jiff::Timestamp;
use quayvox_routing::{UserId, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceDetails {
    pub id: UserId,
    /// Stands for the user in requests for credentials, enrolment tokens and revocations.
    pub label: String,
    pub site: Option<String>,
    /// It has a certificate that is not revoked.
    pub enrolled: bool,
    /// The name of the user who is signed in.
    pub holder: Option<String>,
    pub online: bool,
    /// After a sign-out or another badge, it no longer acts as `holder`, who is still signed in.
    pub locked: bool,
    /// This and the next three fields are from the device's last report.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub last_seen: Option<Timestamp>,
    pub last_site: Option<String>,
    pub battery_percent: Option<u32>,
    pub software_version: Option<String>,
    /// The version that was read.
    pub version: Version,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BadgeAssignment {
    /// The user's name before the change, or the name of a user that the change adds.
    pub user: String,
    /// What the reader types. Only its hash is stored. An empty one removes the user's badge.
    pub badge: String,
}

impl std::fmt::Debug for BadgeAssignment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BadgeAssignment").field("user", &self.user).finish_non_exhaustive()
    }
}
