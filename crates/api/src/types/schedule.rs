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
    /// Everything but `held_back` was applied.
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
    pub state: ScheduleState,
    pub version: Option<Version>,
    /// Moves out of safety-critical channels that were in use. Submit them as a confirmed change.
    pub held_back: Vec<Operation>,
    /// One line for each of `held_back` whose user is still in the safety-critical channel.
    pub held_back_descriptions: Vec<String>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub id: String,
}
