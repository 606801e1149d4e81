//! Timelines and recordings of channels.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimelineQuery {
    /// Its name then, or now; or `evacuation of SITE`, or `emergency of USER`.
    #[serde(default)]
    pub channel: String,
    /// Replaces `channel`: a timeline's `channel_id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel_id: Option<String>,
    /// Replaces `channel` in a timeline: a person's name then or now, or their employee number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    #[param(value_type = String, format = DateTime)]
    pub from: Timestamp,
    /// At most 2 hours after `from`. A future time means now.
    #[param(value_type = String, format = DateTime)]
    pub until: Timestamp,
    /// For the times within sentences. Default: 0.
    #[serde(default)]
    pub utc_offset_s: i32,
    /// Omits all other events.
    #[serde(default)]
    pub holes_only: bool,
    /// The audit log calls the request a playback, and not an export.
    #[serde(default)]
    pub playback: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    pub channel: String,
    /// Selects the same speech in any part of the interval, whichever channel has the name.
    #[serde(default)]
    pub channel_id: String,
    /// The person of a person's timeline, whose `channel` and `channel_id` are empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    pub from: Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub until: Timestamp,
    /// In the order of `time`, which can precede `from`.
    pub events: Vec<TimelineEvent>,
    /// Recorders that did not answer, relays without records, and data that fails verification.
    pub warnings: Vec<String>,
    /// Stored data was altered, damaged or deleted, and is omitted.
    pub damaged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TimelineEventKind {
    Burst,
    /// Speech is or may be missing. The audio has a marker here.
    Hole,
    RouteChange,
    Emergency,
    Evacuation,
    Alarm,
    LinkDown,
    /// A kind that this client does not know.
    #[serde(other)]
    Other,
}

impl std::fmt::Display for TimelineEventKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TimelineEvent {
    pub kind: TimelineEventKind,
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// Null for an instant, and for a state that has not ended.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub until: Option<Timestamp>,
    /// The talker, the author of a change, or the user of a headset.
    pub user: Option<String>,
    pub text: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burst: Option<BurstDetails>,
    /// The channel of a burst or a hole in a person's timeline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel: Option<String>,
    /// Selects `channel` in another query.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BurstDetails {
    /// The frames of 20 ms that the talker sent.
    pub frame_count: u32,
    /// Those that a relay passed and a recorder holds.
    pub stored_frame_count: u32,
    pub has_audio: bool,
    pub listeners: Vec<ListenerReceipt>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListenerReceipt {
    pub user: String,
    /// Null if there is no receipt.
    pub played_frame_count: Option<u32>,
    pub late_frame_count: u32,
    /// Played while the earpiece was lost, or the volume was 0.
    pub inaudible_frame_count: u32,
    /// Such as "played 148 of 150 frames at 14:03:07".
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecordingRightRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// An account's name, or `token:NAME`.
    pub name: String,
    pub granted: bool,
    /// A conflict unless this is the account's or token's `version`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_version: Option<u64>,
}
