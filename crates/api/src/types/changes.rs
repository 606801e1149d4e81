//! Routing changes, their effect, and the audit log.

use std::collections::BTreeSet;

use jiff::Timestamp;
use quayvox_routing::{Change, HeadsetId, Lineage, Operation, PublicOperation, Version};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    /// The idempotency key: a repeated request gets the first one's result. Random by default.
    #[serde(default = "crate::generate_key")]
    pub key: String,
    /// Applied in order and atomically.
    #[serde(default, deserialize_with = "PublicOperation::deserialize_list")]
    #[schema(value_type = Vec<PublicOperation>)]
    pub operations: Vec<Operation>,
    /// Assigned in the same version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub badges: Vec<super::BadgeAssignment>,
    /// The change is a conflict unless this is the current version.
    pub expected_version: Option<Version>,
    /// The change is a conflict if a user that it names, or a channel that it edits, has changed
    /// after this version.
    pub base_version: Option<Version>,
    /// Allows ending someone's speech or hearing in a safety-critical channel that is in use.
    #[serde(default)]
    pub confirmed: bool,
}

impl ChangeRequest {
    /// Returns a request with a random key and no precondition.
    pub fn new(change: impl Into<Change>) -> Self {
        Self {
            key: crate::generate_key(),
            operations: change.into().operations,
            badges: Vec::new(),
            expected_version: None,
            base_version: None,
            confirmed: false,
        }
    }
}

/// The change is on the disks of a majority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    pub version: Version,
    pub lineage: Lineage,
    pub key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RosterAcknowledgement {
    #[serde(flatten)]
    pub acknowledgement: Acknowledgement,
    /// The roster altered nothing, so `version` is that of an earlier change.
    pub is_empty: bool,
    /// With `is_empty`, an earlier change to a listed user that is not yet in effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lagging_version: Option<Version>,
    /// The users who keep a newer change instead of their row. Null in the answer to a retry
    /// that lacks `base_version` or `skip_conflicts`, or whose base the node no longer caches.
    pub skipped_users: Option<BTreeSet<String>>,
    /// The held-back moves that the roster has cancelled. Omitted in the answer to a retry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancelled_moves: Vec<String>,
    /// With `replace`: the people who have no row, but stay because the caller may not change them.
    /// Omitted in the answer to a retry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_users: Vec<String>,
    /// How many of the applied rows are hidden or filtered out in the file.
    #[serde(default)]
    pub hidden_row_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SyncAcknowledgement {
    #[serde(flatten)]
    pub acknowledgement: Acknowledgement,
    /// The file altered nothing, so `version` is that of an earlier change.
    pub is_empty: bool,
    /// Such as `2 new, 1 renamed`. Null in the answer to a retry.
    pub summary: Option<String>,
    /// The leavers who stay until a dispatcher confirms their removal, or a later sync finds them in
    /// no emergency, and in no safety-critical channel that is in use.
    pub held_back_users: Vec<String>,
    /// The rows that are valid, but did not apply.
    pub warnings: Vec<String>,
    pub ignored_columns: Vec<String>,
    /// The headers of hidden columns, which are ignored.
    pub hidden_columns: Vec<String>,
    /// How many of the applied rows are hidden or filtered out in the file.
    pub hidden_row_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndoRequest {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    #[serde(default)]
    pub confirmed: bool,
}

/// What an undo would do.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UndoPreview {
    pub users: BTreeSet<String>,
    /// One line for each operation.
    pub descriptions: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EffectQuery {
    /// Waits up to this long, at most 30,000, for the change to be in effect.
    pub wait_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Effect {
    pub version: Version,
    /// No headset can still play or send under the old routes.
    pub in_effect: bool,
    pub lagging_headset_count: usize,
    /// The first 100 headsets that lag.
    pub lagging_headsets: Vec<LaggingHeadset>,
    /// The first 100 relays that have not confirmed the change.
    #[serde(default)]
    pub lagging_relays: Vec<String>,
    /// Sites with no reachable relay. Each affected headset that may be there counts as lagging.
    pub unreachable_sites: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaggingHeadset {
    pub user: String,
    pub headset: HeadsetId,
    /// Null if no relay has reported the headset since the answering node started.
    pub last_seen: Option<LastSeen>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastSeen {
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    pub site: String,
    /// Null if the relay was removed.
    pub relay: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// Only greater versions.
    pub after: Option<Version>,
    /// Only lesser versions.
    pub before: Option<Version>,
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// Includes the whole second, or the whole minute if it has no seconds.
    #[serde(deserialize_with = "crate::time::deserialize_end_time")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub until: Option<Timestamp>,
    /// Text in the actor or in an operation, in any letter case or spelling. A match also finds the
    /// other names of its user or channel. Other operations are omitted.
    pub search: Option<String>,
    /// Only changes with this idempotency key.
    pub key: Option<String>,
    /// 1 to 10,000; default 100.
    pub limit: Option<usize>,
    pub newest_first: bool,
    /// Truncates each record's `operations`.
    pub max_operation_count: Option<usize>,
    /// For the CSV export: an IANA zone. The file then has local times and semicolons.
    pub time_zone: Option<String>,
    /// Reads this node's state, which may be old, without asking a majority.
    pub stale: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditRecord {
    pub version: Version,
    pub lineage: Lineage,
    /// The snapshot's chain hash after the change, in hexadecimal.
    pub hash: String,
    pub key: String,
    /// The account or token that requested the change.
    pub actor: String,
    /// The id of the scheduled change whose run this is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// The true time was lost with the control nodes' disks; it is after `time`.
    #[serde(default)]
    pub time_unknown: bool,
    /// The operations in one line of text.
    pub summary: String,
    pub undoable: bool,
    /// Includes the operations that a search or a limit omits.
    pub operation_count: usize,
    pub operations: Vec<Operation>,
    /// One line for each of `operations`.
    #[serde(default)]
    pub descriptions: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    pub records: Vec<AuditRecord>,
    /// If true, continue from the last record's version with `after` or `before`.
    pub has_more: bool,
    /// Those between `after` and `before`, oldest first. Any change in them may match the search.
    #[serde(default)]
    pub gaps: Vec<AuditGap>,
}

/// Consecutive versions whose records the cluster does not hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditGap {
    pub first_version: Version,
    pub last_version: Version,
    /// Of `last_version`.
    pub lineage: Lineage,
    pub summary: String,
}

/// A change to accounts, tokens or schedules, or a restore. It has no version.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AdministrationRecord {
    pub actor: String,
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// The true time was lost with the control nodes' disks; it is after `time`.
    #[serde(default)]
    pub time_unknown: bool,
    pub summary: String,
}
