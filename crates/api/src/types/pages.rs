//! The enrolment of workers' pages, and guests.

use jiff::Timestamp;
use quayvox_routing::{Profile, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::BrowserCredentials;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PageLinkRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// A person, or a pooled device's label.
    pub user: String,
    /// Default one day, at most 30 days.
    pub lifetime_s: Option<u64>,
}

/// Enrols the one browser that opens it first.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct PageLink {
    /// The user or pooled device.
    pub name: String,
    /// A relay's page, with the token in the fragment. Any other relay accepts the same fragment.
    pub url: String,
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    /// The rows of the QR code of `url`, with no margin: `1` is a dark module, and `0` a light one.
    pub qr_code: Vec<String>,
}

/// What an enrolled page needs to connect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PageGrant {
    #[serde(flatten)]
    pub credentials: BrowserCredentials,
    pub profile: Profile,
    pub is_pooled: bool,
    /// When a guest's access ends.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GuestRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// The user's name is this with ` (guest)` appended.
    pub name: String,
    pub channel: String,
    /// The time from now until the access and its link end; at most 30 days.
    pub lifetime_s: u64,
    /// Default: the channel's site, or else the caller's only one.
    pub site: Option<String>,
    #[serde(default)]
    pub listen_only: bool,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct AddedGuest {
    #[serde(flatten)]
    pub link: PageLink,
    pub version: Version,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GuestRemoval {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// With or without ` (guest)`.
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GuestDetails {
    /// Ends with ` (guest)`.
    pub name: String,
    pub channel: Option<String>,
    pub site: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    /// A device has used the link.
    pub enrolled: bool,
    pub online: bool,
}
