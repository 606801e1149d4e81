//! Pooled devices and badges.

use jiff::Timestamp;
use quayvox_routing::{UserId, Version};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeviceListQuery {
    /// Text in the label, the site, or the holder's name or number, in any letter case.
    pub search: Option<String>,
    pub site: Option<String>,
    /// Reads this node's state, which may be old, without asking a majority.
    pub stale: bool,
    /// Only the devices that need attention.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub attention: bool,
    /// Lists personal headsets instead: one entry for each employee who has any, with the latest report.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub personal: bool,
}

/// Why a device needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeviceProblem {
    /// Its holder hears nothing.
    OfflineWithHolder,
    Locked,
    MicrophoneLost,
    EarpieceLost,
    /// Below 20%, while it is online or has a holder.
    LowBattery,
    PoorLink,
    NotEnrolled,
    /// An enrolled pooled device that has been offline for 7 days.
    Missing,
    /// Older than the control node's.
    OutdatedSoftware,
}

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
    /// Why it needs attention, the most urgent first.
    #[serde(default)]
    pub attention: Vec<DeviceProblem>,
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
