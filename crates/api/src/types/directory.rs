//! Users and channels.

use jiff::Timestamp;
use quayvox_routing::{ChannelId, HeadsetId, Profile, UserId, Version};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Names are query parameters, because a URL path cannot carry a name such as `..`.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NameQuery {
    pub name: String,
    /// Reads this node's state, which may be old, without asking a majority.
    #[serde(default)]
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// Text in the name or the employee number, in any letter case.
    pub search: Option<String>,
    pub site: Option<String>,
    /// Reads this node's state, which may be old, without asking a majority.
    pub stale: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UserListQuery {
    /// Text in the name or the employee number, in any letter case.
    pub search: Option<String>,
    pub site: Option<String>,
    /// Only users who are online.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub online: bool,
    /// Reads this node's state, which may be old, without asking a majority.
    pub stale: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UserDetails {
    pub id: UserId,
    /// Unique: a name that several people share ends with the number, as in `Jan Berg (1001)`.
    pub name: String,
    /// The employee number.
    pub number: Option<String>,
    #[serde(default)]
    pub has_badge: bool,
    /// The label of the pooled device that the user is signed in on.
    pub device: Option<String>,
    /// The other party of the user's private call.
    pub call_with: Option<String>,
    /// The voice of a console account.
    #[serde(default)]
    pub browser: bool,
    /// `standard` for staff; otherwise `guest`, `line` or `announcement`.
    #[serde(default)]
    pub profile: Profile,
    pub site: Option<String>,
    pub dispatcher: bool,
    pub muted: bool,
    /// Every channel that the user hears.
    pub channels: Vec<String>,
    /// Those of `channels` in which the user may not speak.
    pub listen_only_channels: Vec<String>,
    pub headsets: Vec<HeadsetId>,
    pub online: bool,
    /// The channel on which the user is talking.
    pub talking_on: Option<String>,
    pub poor_link: bool,
    /// A headset with two links works on its second one.
    #[serde(default)]
    pub first_link_lost: bool,
    #[serde(default)]
    pub second_link_lost: bool,
    /// A headset's Wi-Fi radio dozes, so its relay spends airtime to keep it awake.
    #[serde(default)]
    pub power_save: bool,
    pub microphone_lost: bool,
    pub earpiece_lost: bool,
    /// The version of the user's last change.
    pub changed_at: Version,
    /// The version that was read.
    pub version: Version,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChannelDetails {
    pub id: ChannelId,
    pub name: String,
    pub site: Option<String>,
    pub priority: bool,
    pub safety_critical: bool,
    #[serde(default)]
    pub evacuation: bool,
    #[serde(default)]
    pub recorded: bool,
    /// Workers' pages may speak here although it is safety-critical.
    #[serde(default)]
    pub allows_pages: bool,
    /// The other channels of its patch.
    #[serde(default)]
    pub patched_with: Vec<String>,
    pub members: Vec<Member>,
    /// The version that was read.
    pub version: Version,
}

/// Channels whose members hear each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Patch {
    pub channels: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub name: String,
    pub listen_only: bool,
    pub muted: bool,
    pub online: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExplainQuery {
    pub talker: String,
    pub listener: String,
    /// Default: now.
    #[param(value_type = Option<String>, format = DateTime)]
    pub at: Option<Timestamp>,
    /// For the times within sentences. Default: 0.
    #[serde(default)]
    pub utc_offset_s: i32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The version at the requested time.
    pub version: Version,
    /// The routes let the listener hear the talker.
    pub routed: bool,
    /// The channels that carry the talker to the listener.
    pub channels: Vec<String>,
    /// Sentences, the conclusion first.
    pub reasons: Vec<String>,
    /// Newest first: the last five changes to either user and, of the last 100, the latest for each
    /// membership, mute, sign-in and patch that decides the route.
    pub changes: Vec<super::AuditRecord>,
    /// The audit log has further changes to either user.
    #[serde(default)]
    pub has_omitted_changes: bool,
}
