//! The records of the replicated state. Times are Unix times.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::{Enumeration, Message};
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{Delta, Revision};

/// The actor of what a node adopts from a relay.
pub const RECOVERY_ACTOR: &str = "recovery";
/// The `intent` of an undo is this prefix and the undone version.
pub const UNDO_INTENT_PREFIX: &str = "undo ";

/// Returns the SHA-256 hash under which the token `text` is stored.
pub fn hash_token(text: &str) -> Bytes {
    Bytes::copy_from_slice(ring::digest::digest(&ring::digest::SHA256, text.as_bytes()).as_ref())
}

pub(super) fn retain_records<K: Ord + Clone, V>(
    records: &mut OrdMap<K, Arc<V>>,
    is_retained: impl Fn(&V) -> bool,
) {
    *records =
        std::mem::take(records).into_iter().filter(|(_, value)| is_retained(value)).collect();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enumeration)]
#[repr(i32)]
pub enum AccessRole {
    Viewer = 0,
    Dispatcher = 1,
    Admin = 2,
}

/// Who created a record, and when. Records from formats 1 and 2 have none.
#[derive(Clone, PartialEq, Message)]
pub struct Origin {
    #[prost(string, tag = 1)]
    pub actor: String,
    #[prost(int64, tag = 2)]
    pub time_ms: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct HeadsetRecord {
    #[prost(uint32, tag = 1)]
    pub user: u32,
    #[prost(uint32, tag = 2)]
    pub headset: u32,
    #[prost(message, required, tag = 3)]
    pub origin: Origin,
}

#[derive(Clone, PartialEq, Message)]
pub struct Account {
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(enumeration = "AccessRole", tag = 2)]
    pub role: i32,
    /// Site ids; empty means all.
    #[prost(uint32, repeated, tag = 3)]
    pub sites: Vec<u32>,
    #[prost(string, tag = 4)]
    pub password_hash: String,
    #[prost(message, optional, tag = 5)]
    pub origin: Option<Origin>,
    #[prost(bool, tag = 20)]
    pub can_play_recordings: bool,
    /// The routing version at the account's last change.
    #[prost(uint64, tag = 6)]
    pub version: u64,
    /// The issuer and subject of an account from an OpenID provider, which has no password.
    #[prost(string, optional, tag = 7)]
    pub provider_identity: Option<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct SignInSession {
    #[prost(string, tag = 1)]
    pub id: String,
    #[prost(string, tag = 2)]
    pub account: String,
    #[prost(int64, tag = 3)]
    pub expires_at_ms: i64,
    /// The IP address that signed in.
    #[prost(string, tag = 4)]
    pub address: String,
    #[prost(bool, tag = 5)]
    pub is_revoked: bool,
    /// The revision of the node that issued the token, which the token also holds.
    #[prost(message, optional, tag = 6)]
    pub start_revision: Option<WireRevision>,
    /// The OpenID provider's refresh token, under a key that no backup holds. Empty for a password.
    #[prost(bytes = "bytes", tag = 7)]
    pub encrypted_grant: Bytes,
    /// Counts the changes of the grant and of its rights.
    #[prost(uint64, tag = 8)]
    pub grant_generation: u64,
}

/// An API token.
#[derive(Clone, PartialEq, Message)]
pub struct Token {
    /// From [`hash_token`].
    #[prost(bytes = "bytes", tag = 1)]
    pub hash: Bytes,
    #[prost(bool, tag = 20)]
    pub can_play_recordings: bool,
    /// Unique without regard to case.
    #[prost(string, tag = 2)]
    pub name: String,
    #[prost(enumeration = "AccessRole", tag = 3)]
    pub role: i32,
    /// Site ids; empty means all.
    #[prost(uint32, repeated, tag = 4)]
    pub sites: Vec<u32>,
    #[prost(int64, optional, tag = 5)]
    pub expires_at_ms: Option<i64>,
    #[prost(message, optional, tag = 6)]
    pub origin: Option<Origin>,
}

/// Exactly one of `user`, `node` and `rack` is set.
#[derive(Clone, PartialEq, Message)]
pub struct EnrolmentToken {
    #[prost(bytes = "bytes", tag = 1)]
    pub hash: Bytes,
    #[prost(uint32, optional, tag = 2)]
    pub user: Option<u32>,
    #[prost(uint32, optional, tag = 3)]
    pub node: Option<u32>,
    #[prost(int64, tag = 4)]
    pub expires_at_ms: i64,
    /// A redeemed token stays until it expires, so that a retry can find its subject.
    #[prost(bool, tag = 5)]
    pub is_redeemed: bool,
    /// It enrols a page, through a relay. From rules version 4.
    #[prost(bool, tag = 280)]
    pub is_for_page: bool,
    #[prost(message, optional, tag = 300)]
    pub rack: Option<super::Rack>,
    #[prost(message, optional, tag = 6)]
    pub origin: Option<Origin>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ScheduledChange {
    #[prost(string, tag = 1)]
    pub id: String,
    #[prost(int64, tag = 2)]
    pub due_at_ms: i64,
    #[prost(string, tag = 3)]
    pub description: String,
    /// Opaque to the state machine: the server derives a `ScheduledRun` from it when it is due.
    #[prost(bytes = "bytes", tag = 4)]
    pub payload: Bytes,
    /// Copied from the request.
    #[prost(string, tag = 5)]
    pub actor: String,
    /// Copied from the request.
    #[prost(uint32, repeated, tag = 6)]
    pub sites: Vec<u32>,
    /// `None` while pending.
    #[prost(message, optional, tag = 7)]
    pub result: Option<ScheduleResult>,
    /// The change edits sites or nodes.
    #[prost(bool, tag = 8)]
    pub needs_admin: bool,
    /// `actor` lost the rights that the change needs. It stays set if they return.
    #[prost(bool, tag = 9)]
    pub has_lost_rights: bool,
    /// Opaque to the state machine: the ids that the names in `payload` had at its submission.
    #[prost(bytes = "bytes", tag = 10)]
    pub name_ids: Bytes,
    /// Orders schedules with equal `due_at_ms`. The state assigns it; 0 below rules version 3.
    #[prost(uint64, tag = 11)]
    pub sequence_number: u64,
    /// `payload` is a roster with an option that a leader below rules version 4 would ignore.
    #[prost(bool, tag = 12)]
    pub has_roster_options: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct ScheduleResult {
    #[prost(int64, tag = 1)]
    pub time_ms: i64,
    /// `None` if nothing was applied.
    #[prost(uint64, optional, tag = 2)]
    pub version: Option<u64>,
    /// An encoded `Change`.
    #[prost(bytes = "bytes", optional, tag = 3)]
    pub held_back: Option<Bytes>,
    #[prost(string, optional, tag = 4)]
    pub error: Option<String>,
    /// Opaque to the state machine: the server's details of the run.
    #[prost(bytes = "bytes", tag = 5)]
    pub report: Bytes,
    /// Opaque too: what each later request has superseded of `held_back`.
    #[prost(bytes = "bytes", repeated, tag = 6)]
    pub report_additions: Vec<Bytes>,
}

/// One routing change.
#[derive(Clone, PartialEq, Message)]
pub struct AuditRecord {
    #[prost(message, required, tag = 1)]
    pub delta: Delta,
    /// The chain hash after the change.
    #[prost(bytes = "bytes", tag = 2)]
    pub hash: Bytes,
    #[prost(string, tag = 3)]
    pub key: String,
    #[prost(string, tag = 4)]
    pub actor: String,
    #[prost(int64, tag = 5)]
    pub time_ms: i64,
    /// The encoded `Change` that undoes it; submit it with `base_version` set to this record's
    /// version. `None` if it altered no user or channel, or altered a site, node or headset.
    #[prost(bytes = "bytes", optional, tag = 6)]
    pub inverse: Option<Bytes>,
    /// The version that this change undoes. It is always `None` below rules version 3.
    #[prost(uint64, optional, tag = 7)]
    pub undone_version: Option<u64>,
    /// Set if the change is a roster. It is always `None` below rules version 3.
    #[prost(message, optional, tag = 12)]
    pub roster_scope: Option<RosterScope>,
    /// Set if the commit is known to be long after `time_ms`, which is the time of the request.
    #[prost(int64, optional, tag = 13)]
    pub commit_time_ms: Option<i64>,
    /// The revision of the backup, if the change is a restore.
    #[prost(message, optional, tag = 400)]
    pub restored_backup: Option<quayvox_protocol::access::WireRevision>,
}

/// The memberships that a roster states in full for each of its users, also where they stay as they are.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct RosterScope {
    #[prost(bool, tag = 1)]
    pub sets_talk_channels: bool,
    #[prost(bool, tag = 2)]
    pub sets_listen_channels: bool,
}

impl AuditRecord {
    /// Returns whether the change came back from a relay, so that `time_ms` is only a lower bound.
    pub fn is_recovered(&self) -> bool {
        self.key.is_empty() && self.actor == RECOVERY_ACTOR
    }

    pub fn get_commit_time_ms(&self) -> i64 {
        self.commit_time_ms.unwrap_or(self.time_ms)
    }

    pub fn get_revision(&self) -> Revision {
        self.delta.get_revision()
    }
}

/// One change to accounts, tokens or schedules, or a restore. These have no version.
#[derive(Clone, PartialEq, Message)]
pub struct AdministrationRecord {
    #[prost(string, tag = 1)]
    pub actor: String,
    #[prost(int64, tag = 2)]
    pub time_ms: i64,
    #[prost(string, tag = 3)]
    pub summary: String,
    /// `time_ms` is only a lower bound.
    #[prost(bool, tag = 4)]
    pub is_time_unknown: bool,
}
