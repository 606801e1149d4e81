//! Accounts, sessions and API tokens.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Each role may do all that the previous one may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccessRole {
    /// Reads routes, presence, the audit log and the cluster's health.
    Viewer,
    /// Changes users, channels and headsets, and acknowledges alerts, at the permitted sites.
    Dispatcher,
    /// Manages sites, nodes, accounts, tokens and backups.
    Admin,
}

impl std::fmt::Display for AccessRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for AccessRole {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StringDeserializer::new(text.to_lowercase()))
    }
}

/// Who created something, and when. Both are null if a release that did not record them did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Origin {
    /// An account's name, or `token:NAME`.
    pub creator: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created_at: Option<Timestamp>,
    /// The creator's account or token no longer exists.
    pub creator_removed: bool,
}

/// An account or an API token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Principal {
    pub name: String,
    pub role: AccessRole,
    /// The sites that a dispatcher may change; empty means all.
    pub sites: Vec<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// It may play and export the recordings of its sites.
    #[serde(default)]
    pub can_play_recordings: bool,
    /// The account signs in through the OpenID provider, whose groups set its role and sites.
    #[serde(default)]
    pub from_provider: bool,
    /// Pass it as `base_version` when updating or removing an account, or setting a recording right.
    #[serde(default)]
    pub version: u64,
    #[serde(flatten)]
    pub origin: Origin,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignInRequest {
    pub name: String,
    pub password: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenIdProvider {
    /// Null if the control node has no provider.
    pub name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenIdAuthorizationRequest {
    /// It must be registered with the provider.
    pub redirect_uri: String,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct OpenIdAuthorization {
    /// The provider's page, which redirects to `redirect_uri` with `code` and `state`.
    pub url: String,
    /// Keep it secret, and pass it to `/v1/openid/session` within 15 minutes.
    pub flow: String,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenIdSessionRequest {
    pub flow: String,
    pub code: String,
    pub state: String,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    /// For the header `Authorization: Bearer TOKEN`. It cannot be read again.
    pub token: String,
    #[serde(flatten)]
    pub principal: Principal,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Session {
    pub id: String,
    pub account: String,
    /// The client's IP address.
    pub address: String,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
}

/// Creates or replaces an account. A new password ends the account's sessions.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub name: String,
    pub role: AccessRole,
    #[serde(default)]
    pub sites: Vec<String>,
    /// 8 to 1,024 characters, and hard to guess. If absent, an existing account keeps its password.
    pub password: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub name: String,
    pub role: AccessRole,
    #[serde(default)]
    pub sites: Vec<String>,
    /// Default: no expiry.
    pub lifetime_s: Option<u64>,
}

/// Revokes the token called `name`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RemovalRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub name: String,
}

/// Absent fields keep their values. A new password ends the account's sessions.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountUpdateRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub name: String,
    pub role: Option<AccessRole>,
    /// Empty means all.
    pub sites: Option<Vec<String>>,
    /// 8 to 1,024 characters, and hard to guess.
    pub password: Option<String>,
    /// A conflict unless this is the account's `version`.
    pub base_version: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountRemovalRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub name: String,
    /// A conflict unless this is the account's `version`.
    pub base_version: Option<u64>,
}

/// Exactly one of `id` and `account` must be set.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SessionRevocationRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub id: Option<String>,
    /// Ends all sessions of this account.
    pub account: Option<String>,
}
