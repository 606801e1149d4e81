//! The live board: routes and soft state as a stream of JSON lines. Rows are arrays, because a
//! snapshot can hold 90,000 of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;
use quayvox_routing::{ChannelId, SiteId, UserId, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ClusterStatus;

/// `[id, name, home site, flags, channels, listen-only channels, details]`; see
/// [`BoardMessage::users`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserRow(
    pub UserId,
    pub Arc<str>,
    pub Option<SiteId>,
    pub u8,
    pub Vec<ChannelId>,
    pub Vec<ChannelId>,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub Option<UserRowDetails>,
);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserRowDetails {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub number: Option<Arc<str>>,
    /// The label of the pooled device that the user is signed in on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device: Option<Arc<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub call_with: Option<UserId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<LineRole>,
}

/// What a user of a bridge's line stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineRole {
    Telephone,
    Caller,
    Radio,
}

/// `[id, name, site, flags, patched channels]`; see [`BoardMessage::channels`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelRow(
    pub ChannelId,
    pub Arc<str>,
    pub Option<SiteId>,
    pub u8,
    #[serde(default, skip_serializing_if = "Vec::is_empty")] pub Vec<ChannelId>,
);

/// An online user: `[id, current site, flags, channel being talked on]`. Flags: 1 poor link,
/// 2 microphone lost, 4 earpiece lost, 16 first link lost, 32 second link lost, 64 power save.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresenceRow(pub UserId, pub SiteId, pub u8, pub Option<ChannelId>);

/// The first message holds everything, and each later one what has changed since the previous one.
/// A row replaces the row with the same id. Empty and unchanged fields are omitted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct BoardMessage {
    /// Pass it as a change's `base_version`.
    pub version: Version,
    /// All sites' names, by id.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub sites: Option<BTreeMap<SiteId, Arc<str>>>,
    /// `[id, name, site, flags]`; flags: 1 priority, 2 safety-critical, 4 recorded, 8 evacuation,
    /// 16 allows pages.
    /// A patched channel has one more element: the ids of the other channels of its patch.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<Value>>)]
    pub channels: Vec<ChannelRow>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removed_channels: Vec<ChannelId>,
    /// `[id, name, site, flags, channels, listen-only channels]`; flags: 1 muted, 2 dispatcher,
    /// 4 has an enrolled headset or a pooled device, 8 browser user, 16 has a worker's page.
    /// One more element follows if it has any field: `{"number", "device": label, "call_with": user id,
    /// "line": "telephone", "caller" or "radio"}`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<Value>>)]
    pub users: Vec<UserRow>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removed_users: Vec<UserId>,
    /// `[user, site, flags, channel being talked on]`; flags: 1 poor link, 2 microphone lost,
    /// 4 earpiece lost, 16 first link lost, 32 second link lost, 64 power save.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<Value>>)]
    pub presence: Vec<PresenceRow>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub offline_users: Vec<UserId>,
    /// In the first message: `[user, milliseconds since a relay heard them]`, for the offline members
    /// of safety-critical channels that this control node has seen online.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<u64>>)]
    pub offline_durations: Vec<(UserId, u64)>,
    /// Sent with `status`: the offline members of safety-critical channels whose headset fell silent
    /// without an orderly power-off.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_users: Option<Vec<UserId>>,
    /// All browser users' last known talk channels: `[user, channel]`, where channel 0 is none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Vec<u32>>>)]
    pub browser_channels: Option<Vec<(UserId, ChannelId)>>,
    /// All current alerts. With `alert_changes=true`, only the first message has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alerts: Option<Vec<Alert>>,
    /// With `alert_changes=true`: the new and the changed alerts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changed_alerts: Vec<Alert>,
    /// With `alert_changes=true`: the ids of the alerts that are no longer current.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub removed_alerts: Vec<String>,
    /// All active evacuations, newest first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evacuations: Option<Vec<super::Evacuation>>,
    /// Sent once a second, so it is also the stream's heartbeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<ClusterStatus>,
}

/// WGS 84 coordinates, in degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub latitude: f64,
    pub longitude: f64,
    /// The radius of the horizontal error, if the device knows it.
    pub accuracy_m: Option<u32>,
    /// The time from the fix until this message was built.
    pub age_ms: u64,
}

impl From<quayvox_protocol::access::Position> for Position {
    fn from(position: quayvox_protocol::access::Position) -> Self {
        let (latitude, longitude) = (position.get_latitude(), position.get_longitude());
        Self { latitude, longitude, accuracy_m: position.accuracy_m, age_ms: position.age_ms }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    pub id: String,
    pub user: UserId,
    pub user_name: String,
    /// Where the headset is.
    pub site: String,
    /// The most exact known location: the site, and the access point that the headset reported last
    /// before the acknowledgement. Alerts with equal values form a group.
    #[serde(default)]
    pub place: String,
    /// When the headset last reported `place` or `position`.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub located_at: Option<Timestamp>,
    /// The headset's last fix before the acknowledgement.
    #[serde(default)]
    pub position: Option<Position>,
    /// When that fix was taken. The board does not repeat an alert only because `position.age_ms` grows.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub position_at: Option<Timestamp>,
    /// No one acknowledged it within its site's escalation timeout, so all dispatchers have got it.
    #[serde(default)]
    pub escalated: bool,
    /// The sender's channels at the press. An alert that release 0.2.0 logged has the current ones
    /// while it is open, and then none.
    pub channels: Vec<String>,
    /// When the button was pressed.
    #[schema(value_type = String, format = DateTime)]
    pub raised_at: Timestamp,
    pub acknowledged_by: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub acknowledged_at: Option<Timestamp>,
    /// The audit log has this state. That needs a control majority.
    pub logged: bool,
    /// `raised_at` and `acknowledged_at` may still move earlier, because the alert may have waited out
    /// an outage. It is false from 30 s after the logged acknowledgement; only the return of a sender or
    /// a relay that is cut off then corrects them.
    #[serde(default)]
    pub provisional: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EscalationTimeout {
    pub site: String,
    pub timeout_s: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AlertQuery {
    /// Lists the alerts acknowledged after this time, and all open ones. The default is 10 minutes ago.
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BoardQuery {
    /// Sends only the alerts that change, instead of all of them whenever one does.
    #[serde(default)]
    pub alert_changes: bool,
    /// Uses `Content-Encoding: gzip`, with a flush after each line.
    #[serde(default)]
    pub gzip: bool,
}

/// It has either `id` or `ids`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AlertRequest {
    /// The response has all current alerts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// A group, of which none is acknowledged if one is unknown or forbidden. The response has only
    /// its alerts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
}
