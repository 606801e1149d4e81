//! Changes that apply at a set time.

use jiff::Timestamp;
use quayvox_routing::{Operation, PublicOperation, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduleRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// A time with a UTC offset, or a local time such as `2027-03-28 06:00`.
    pub at: String,
    /// The IANA zone of a local time; default: the control node's.
    pub time_zone: Option<String>,
    /// At most 1,024 characters; default: a summary of the operations.
    pub description: Option<String>,
    #[serde(deserialize_with = "PublicOperation::deserialize_list")]
    #[schema(value_type = Vec<PublicOperation>)]
    pub operations: Vec<Operation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ScheduleState {
    Pending,
    /// Its author has lost the rights that it needs. It runs only if someone keeps it.
    Suspended,
    /// Everything but `held_back` and `skipped` was applied.
    Applied,
    /// Nothing was applied.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    pub id: String,
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    pub description: String,
    pub actor: String,
    /// The sites that its author was limited to; empty means all. Anyone else needs them to cancel it.
    #[serde(default)]
    pub sites: Vec<String>,
    pub state: ScheduleState,
    /// When it applied or failed. That is later than `at` after an outage or a suspension.
    #[serde(default)]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ran_at: Option<Timestamp>,
    pub version: Option<Version>,
    /// The operations that needed confirmation, and would still alter something.
    pub held_back: Vec<Operation>,
    /// One line for each of `held_back`.
    pub held_back_descriptions: Vec<String>,
    /// One line for each row or operation that could no longer apply, with the cause.
    #[serde(default)]
    pub skipped: Vec<String>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub id: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmScheduleRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub id: String,
    /// A conflict if a membership that a held-back move names has changed after this version.
    pub base_version: Option<Version>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ScheduleListQuery {
    /// Reads this node's state, which may be old, without asking a majority.
    pub stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ScheduleQuery {
    pub id: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ScheduleDetails {
    #[serde(flatten)]
    pub schedule: Schedule,
    /// One line for each row or operation; after the run, for each operation that applied.
    pub contents: Vec<String>,
}
