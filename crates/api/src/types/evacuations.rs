//! Evacuations, their roll calls, and site plans.

use std::collections::BTreeMap;

use jiff::Timestamp;
use quayvox_routing::UserId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evacuation {
    pub id: String,
    pub site: String,
    pub drill: bool,
    pub started_by: String,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    pub ended_by: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
    /// The audit log has this state. That needs a control majority.
    pub logged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RollCallState {
    /// The device has not reported the evacuation.
    NotReached,
    /// The device has the evacuation, but has not sounded it.
    Reached,
    Played,
    Confirmed,
    MarkedSafe,
}

impl RollCallState {
    pub fn is_safe(self) -> bool {
        self >= Self::Confirmed
    }

    pub fn get_label(self) -> &'static str {
        match self {
            Self::NotReached => "not reached",
            Self::Reached => "reached, not played",
            Self::Played => "played",
            Self::Confirmed => "confirmed",
            Self::MarkedSafe => "marked safe",
        }
    }
}

/// A person, with all of their devices, or a pooled device on which nobody is signed in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RollCallEntry {
    pub user: UserId,
    /// A user's name, or a vacant device's label.
    pub name: String,
    pub number: Option<String>,
    pub vacant: bool,
    pub guest: bool,
    /// The label of a pooled device.
    pub device: Option<String>,
    pub state: RollCallState,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub state_at: Option<Timestamp>,
    pub marked_by: Option<String>,
    /// A relay hears the device now. False once the evacuation has ended.
    pub online: bool,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub last_seen: Option<Timestamp>,
    /// The name of the last known access point, or `access point BSSID`.
    pub place: Option<String>,
    /// The device's last coordinates during the evacuation.
    pub position: Option<super::Position>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub position_at: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EvacuationStatus {
    pub site: String,
    pub active: bool,
    /// This control node hears a relay of the site. Otherwise the roll call is not current.
    pub site_reachable: bool,
    /// Only in the answer to an all-clear: whether it, or an earlier attempt with its key, ended anything.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_ended: Option<bool>,
    /// The requested one, or else the active one, or else the last.
    pub evacuation: Option<Evacuation>,
    /// By their wearer or by a dispatcher; sorted by name.
    pub confirmed: Vec<RollCallEntry>,
    /// Sorted by state, and then by name.
    pub unconfirmed: Vec<RollCallEntry>,
}

/// The first message has each entry, and a later one those that have changed. An entry that is online
/// has no `last_seen`, and each `age_ms` is 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RollCallMessage {
    pub evacuation: Option<Evacuation>,
    pub site_reachable: bool,
    pub entries: Vec<RollCallEntry>,
    pub removed_users: Vec<UserId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EvacuationQuery {
    pub site: String,
    /// The default is the site's active evacuation, or else its last.
    pub id: Option<String>,
    /// Only for the CSV file: gives it semicolons and local times, for a spreadsheet.
    pub time_zone: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EvacuationStart {
    pub site: String,
    #[serde(default)]
    pub drill: bool,
    /// A repetition with the same key starts nothing. After the all-clear, it is a conflict.
    pub key: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EvacuationEnd {
    pub site: String,
    /// A conflict if this is a drill and a real evacuation is active, and no effect if it has ended.
    pub id: Option<String>,
    /// A repetition with the same key ends no later evacuation.
    pub key: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SafeMarks {
    pub site: String,
    /// The default is the site's active evacuation.
    pub id: Option<String>,
    /// Names as the roll call has them, or else of any user.
    #[serde(default)]
    pub names: Vec<String>,
    /// `RollCallEntry::user` of further entries.
    #[serde(default)]
    pub users: Vec<UserId>,
    /// Withdraws their marks instead. A wearer's own confirmation stays.
    #[serde(default)]
    pub undo: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SiteQuery {
    pub site: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SiteUploadQuery {
    pub site: String,
    pub key: String,
    /// Removes the stored file, and ignores the body.
    #[serde(default)]
    pub remove: bool,
}

/// `[x, y]` or `[x, y, latitude, longitude]`. `x` and `y` are fractions of the image's width and height,
/// from its top left corner.
pub type PlanPoint = Vec<f64>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteAssets {
    pub site: String,
    /// Of the stored evacuation message. With none, devices sound a tone.
    pub message_duration_ms: Option<u64>,
    /// How many of the site's relays have the current message.
    pub updated_relay_count: usize,
    /// How many have a later one, which a rebuild of the control group has lost. Devices play that.
    pub ahead_relay_count: usize,
    pub relay_count: usize,
    /// Changes with each upload; absent if the site has no plan.
    pub image_version: Option<u64>,
    /// Each place of the site, with its position on the plan if it has one.
    #[schema(value_type = Object)]
    pub places: BTreeMap<String, Option<PlanPoint>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlanMarkers {
    pub site: String,
    pub key: String,
    /// By the name of the place: `[x, y]`, each in 0..=1, or `[x, y, latitude, longitude]`. Null removes the
    /// position. Other places keep theirs.
    #[schema(value_type = Object)]
    pub places: BTreeMap<String, Option<PlanPoint>>,
}
