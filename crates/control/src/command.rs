//! Requests and their outcomes. A request is stored in the Raft log as it is.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::{Enumeration, Message, Oneof};
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{Change, Revision};

use crate::state::{RULES_VERSION, Rule};
use crate::{Account, AlertRecords, EnrolmentToken, Origin, ScheduledChange, SignInSession, Token};

/// In bytes.
pub const MAX_KEY_LENGTH: usize = 256;
/// In bytes, encoded.
pub const MAX_REQUEST_SIZE: usize = 60 << 20;

#[derive(Clone, PartialEq, Message)]
pub struct Request {
    /// The idempotency key: a repeated request gets the first one's committed result.
    #[prost(string, tag = 1)]
    pub key: String,
    /// The account or token, for the audit log.
    #[prost(string, tag = 2)]
    pub actor: String,
    /// Unix time, for the audit log and for expiry.
    #[prost(int64, tag = 3)]
    pub time_ms: i64,
    /// The ids of the sites that the actor may change; empty means all.
    #[prost(uint32, repeated, tag = 4)]
    pub sites: Vec<u32>,
    /// What authenticated the actor, on a node whose state may have been old.
    #[prost(oneof = "Credential", tags = "5, 6")]
    pub credential: Option<Credential>,
    /// An entry replays under the rules of the build that wrote it; see `state::replay`.
    #[prost(uint32, tag = 7)]
    pub rules_version: u32,
    /// The actor's sign-in session. The request is forbidden if that is revoked when it applies.
    #[prost(string, optional, tag = 31)]
    pub session_id: Option<String>,
    /// See [`SignInSession::start_revision`].
    #[prost(message, optional, tag = 32)]
    pub session_start: Option<WireRevision>,
    /// Like [`ScheduledRun::superseded_reports`], for a roster that applies at once.
    #[prost(btree_map = "string, bytes", tag = 33)]
    pub superseded_reports: BTreeMap<String, Vec<u8>>,
    /// Set by the leader when it proposes the request.
    #[prost(message, optional, tag = 9)]
    pub availability: Option<Availability>,
    #[prost(
        oneof = "Command",
        tags = "10, 11, 12, 13, 14, 16, 17, 18, 19, 20, 21, 30, 50, 51, 52, 53, 54, 55, 56, 57, 58, 40, 70, 80, 81, 82, 83, 110, 120, 121, 220, 221, 240, 241, 280, 420"
    )]
    pub command: Option<Command>,
}

/// A request is forbidden unless this record is still in the state, unchanged, when it applies.
#[derive(Clone, PartialEq, Oneof)]
pub enum Credential {
    #[prost(message, tag = 5)]
    Token(Box<Token>),
    #[prost(message, tag = 6)]
    Account(Box<Account>),
}

/// The control nodes that a leader could count on, by id.
#[derive(Clone, PartialEq, Message)]
pub struct Availability {
    #[prost(uint32, repeated, tag = 1)]
    pub available_nodes: Vec<u32>,
    #[prost(uint32, repeated, tag = 2)]
    pub unavailable_voters: Vec<u32>,
}

impl Request {
    /// Returns a request with no actor, time or site limit.
    pub fn new(key: impl Into<String>, command: impl Into<Command>) -> Self {
        let command = Some(command.into());
        Self { key: key.into(), command, rules_version: RULES_VERSION, ..Self::default() }
    }

    pub(crate) fn build_origin(&self) -> Option<Origin> {
        self.has_rule(Rule::Origins)
            .then(|| Origin { actor: self.actor.clone(), time_ms: self.time_ms })
    }
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Command {
    /// Adding or removing a control node also changes Raft's voters.
    #[prost(message, tag = 10)]
    Change(ChangeCommand),
    /// An empty `password_hash` keeps the old one.
    #[prost(message, tag = 11)]
    PutAccount(Account),
    /// Only in the logs of formats 1 and 2.
    #[prost(string, tag = 12)]
    RemoveAccountByName(String),
    #[prost(message, tag = 13)]
    AddToken(Token),
    /// Revokes the API token with this name.
    #[prost(string, tag = 14)]
    RevokeToken(String),
    #[prost(message, tag = 16)]
    AddEnrolmentToken(EnrolmentToken),
    #[prost(message, tag = 17)]
    RedeemEnrolmentToken(Redemption),
    #[prost(message, tag = 18)]
    Schedule(ScheduledChange),
    /// Removes the scheduled change with this id, unless it has applied.
    #[prost(string, tag = 19)]
    CancelScheduled(String),
    #[prost(message, tag = 20)]
    RunScheduled(ScheduledRun),
    /// Only in the logs of releases up to 0.2.1; see [`ChangeCommand::restore`].
    #[prost(message, tag = 21)]
    Restore(Restore),
    /// Records or revokes a sign-in session. A revocation is final.
    #[prost(message, tag = 30)]
    PutSession(SignInSession),
    /// A conflict if the name is in use.
    #[prost(message, tag = 50)]
    CreateAccount(Account),
    #[prost(message, tag = 51)]
    UpdateAccount(AccountUpdate),
    #[prost(message, tag = 52)]
    RemoveAccount(AccountTarget),
    #[prost(message, tag = 53)]
    RevokeSessions(SessionRevocation),
    /// Revokes the unused enrolment token whose hash has this prefix.
    #[prost(bytes = "bytes", tag = 54)]
    RevokeEnrolmentToken(Bytes),
    /// Removes the finished scheduled change with this id.
    #[prost(string, tag = 55)]
    DismissScheduled(String),
    /// Makes the actor the author of the pending scheduled change with this id.
    #[prost(string, tag = 56)]
    KeepScheduled(String),
    /// Adds this summary to the administration log.
    #[prost(string, tag = 57)]
    LogAdministration(String),
    #[prost(message, tag = 58)]
    SetRecordingRight(crate::RecordingRight),
    /// Merges emergency alerts into the log.
    #[prost(message, tag = 40)]
    RecordAlerts(AlertRecords),
    #[prost(message, tag = 70)]
    RecordCertificates(crate::CertificateRecords),
    /// From [`crate::State::build_headset_request`].
    #[prost(message, tag = 80)]
    Headset(crate::HeadsetCommand),
    /// Gives the request's sign-in session a headset of its account's browser user.
    #[prost(message, tag = 81)]
    StartVoice(StartVoice),
    /// From rules version 4.
    #[prost(message, tag = 280)]
    AddGuest(Box<crate::AddGuest>),
    /// Applies [`crate::State::derive_voice_endings`].
    #[prost(message, tag = 82)]
    EndVoices(()),
    /// Suspends the pending scheduled change with this id, after an adoption. From rules version 3.
    #[prost(string, tag = 83)]
    SuspendScheduled(String),
    /// An identity provider's edit through SCIM. From rules version 4.
    #[prost(message, tag = 110)]
    Provision(Box<crate::Provision>),
    /// Records or updates a session from an OpenID provider. From rules version 4.
    #[prost(message, tag = 120)]
    PutProviderSession(Box<crate::ProviderSession>),
    /// Names access points. From rules version 4.
    #[prost(message, tag = 121)]
    ImportPlaces(crate::PlaceImport),
    /// From rules version 4.
    #[prost(message, tag = 240)]
    AddWebhook(crate::Webhook),
    /// Removes the webhook with this id or URL. From rules version 4.
    #[prost(string, tag = 241)]
    RemoveWebhook(String),
    /// Merges evacuations and their roll calls into the log. From rules version 4.
    #[prost(message, tag = 220)]
    RecordEvacuations(crate::EvacuationUpdates),
    /// Changes a site's evacuation message or plan. From rules version 4.
    #[prost(message, tag = 221)]
    EditSiteAssets(crate::SiteAssetCommand),
    /// Adds a version with the next entries that the relays' copy lacks. From rules version 4.
    #[prost(message, tag = 420)]
    CopyBacklog(()),
}

#[derive(Clone, PartialEq, Message)]
pub struct StartVoice {
    /// Replaces the session's previous headset, if that differs.
    #[prost(uint32, tag = 1)]
    pub headset: u32,
    /// The expiry of the session.
    #[prost(int64, tag = 2)]
    pub expires_at_ms: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct AccountTarget {
    #[prost(string, tag = 1)]
    pub name: String,
    /// A conflict unless this is [`Account::version`].
    #[prost(uint64, optional, tag = 2)]
    pub base_version: Option<u64>,
}

/// Absent fields keep their values.
#[derive(Clone, PartialEq, Message)]
pub struct AccountUpdate {
    #[prost(message, required, tag = 1)]
    pub target: AccountTarget,
    #[prost(enumeration = "crate::AccessRole", optional, tag = 2)]
    pub role: Option<i32>,
    #[prost(message, optional, tag = 3)]
    pub sites: Option<SiteList>,
    #[prost(string, optional, tag = 4)]
    pub password_hash: Option<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct SiteList {
    /// Empty means all.
    #[prost(uint32, repeated, tag = 1)]
    pub ids: Vec<u32>,
}

/// Also ends the sessions of `account` that have no record, which an admin cannot see.
#[derive(Clone, PartialEq, Message)]
pub struct SessionRevocation {
    #[prost(string, tag = 1)]
    pub account: String,
    /// `None` means every session of `account`.
    #[prost(string, optional, tag = 2)]
    pub id: Option<String>,
    /// With no `id`, the version's digest identifies `account`. Older entries replay without that.
    #[prost(bool, tag = 3)]
    pub has_account_digest: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct ChangeCommand {
    /// From `Change::encode`.
    #[prost(bytes = "bytes", tag = 1)]
    pub change: Bytes,
    /// A conflict unless this is the current version.
    #[prost(uint64, optional, tag = 2)]
    pub expected_version: Option<u64>,
    /// A conflict if a user that `change` names, or a channel that it edits, has changed after this version.
    #[prost(uint64, optional, tag = 3)]
    pub base_version: Option<u64>,
    #[prost(enumeration = "ConflictRule", tag = 10)]
    pub conflict_rule: i32,
    /// What the client asked for, if `change` was derived from the state. A retry derives other
    /// operations, or none, so this identifies it instead.
    #[prost(string, optional, tag = 11)]
    pub intent: Option<String>,
    /// `change` before its names were resolved, if that differs. It identifies a retry.
    #[prost(bytes = "bytes", optional, tag = 12)]
    pub unresolved_change: Option<Bytes>,
    /// Also revokes this user's unused enrolment tokens. `change` may then be empty.
    #[prost(uint32, optional, tag = 13)]
    pub revoked_user: Option<u32>,
    /// The id of the scheduled change whose held-back operations this applies.
    #[prost(string, optional, tag = 14)]
    pub confirmed_schedule: Option<String>,
    #[prost(message, optional, boxed, tag = 15)]
    pub badges: Option<Box<crate::BadgeHashes>>,
    /// A conflict if `change` causes a loss in a safety-critical channel outside `idle_channels`.
    #[prost(bool, tag = 16)]
    pub is_unconfirmed: bool,
    /// The ids of the channels with a loss that were not in use when `change` was checked.
    #[prost(uint32, repeated, tag = 17)]
    pub idle_channels: Vec<u32>,
    #[prost(message, optional, tag = 18)]
    pub roster_scope: Option<crate::RosterScope>,
    /// Set if `change`, which may then be empty, restores a backup. From rules version 4.
    #[prost(message, optional, boxed, tag = 400)]
    pub restore: Option<Box<crate::RestoredRecords>>,
}

/// Which changes to a named user, after `base_version`, are conflicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
#[repr(i32)]
pub enum ConflictRule {
    AnyChange = 0,
    /// A join, leave or move conflicts only with a change to the memberships that it names.
    SameMembership = 1,
    /// Like `SameMembership`, but a leave or move is omitted if its user has already left.
    SkipSuperseded = 2,
}

impl ChangeCommand {
    pub fn new(change: &Change) -> Self {
        Self { change: change.encode().into(), ..Self::default() }
    }
}

impl From<ChangeCommand> for Command {
    fn from(command: ChangeCommand) -> Self {
        Self::Change(command)
    }
}

impl From<&Change> for Command {
    fn from(change: &Change) -> Self {
        ChangeCommand::new(change).into()
    }
}

/// Consumes an enrolment token and, for a user's token, adds the headset in the same step.
#[derive(Clone, PartialEq, Message)]
pub struct Redemption {
    #[prost(bytes = "bytes", tag = 1)]
    pub hash: Bytes,
    #[prost(uint32, tag = 2)]
    pub headset: u32,
    /// Of the pooled device, for a rack's token.
    #[prost(string, optional, tag = 300)]
    pub label: Option<String>,
}

/// Finishes a scheduled change. Only the first run of `id` applies, whichever node submits it.
#[derive(Clone, PartialEq, Message)]
pub struct ScheduledRun {
    #[prost(string, tag = 1)]
    pub id: String,
    /// Applied as the actor who scheduled it. After a conflict the schedule stays pending; any
    /// other rejection finishes it with that error.
    #[prost(message, optional, tag = 2)]
    pub change: Option<ChangeCommand>,
    /// The encoded `Change` that needs a dispatcher's confirmation.
    #[prost(bytes = "bytes", optional, tag = 3)]
    pub held_back: Option<Bytes>,
    /// Why no change could be derived from the payload.
    #[prost(string, optional, tag = 4)]
    pub error: Option<String>,
    /// Becomes [`crate::ScheduleResult::report`].
    #[prost(bytes = "bytes", tag = 5)]
    pub report: Bytes,
    /// By id, an addition to the report of each schedule with held-back operations that this run
    /// supersedes.
    #[prost(btree_map = "string, bytes", tag = 7)]
    pub superseded_reports: BTreeMap<String, Vec<u8>>,
    /// Only in stored logs: like `superseded_reports`, but each is a whole report.
    #[prost(btree_map = "string, bytes", tag = 6)]
    pub replacement_reports: BTreeMap<String, Vec<u8>>,
}

/// Replaces users, channels, access and the audit log with a backup's, in a new lineage. The
/// running cluster keeps its nodes.
#[derive(Clone, PartialEq, Message)]
pub struct Restore {
    /// From `State::encode`.
    #[prost(bytes = "bytes", tag = 1)]
    pub backup: Bytes,
    /// The new lineage is at least this.
    #[prost(uint32, tag = 2)]
    pub min_lineage: u32,
    /// Gives users who were removed after the backup their headsets back.
    #[prost(bool, tag = 3)]
    pub restores_removed_users: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

#[derive(Clone, Debug, PartialEq)]
pub struct Response {
    pub id: RequestId,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// Committed, and applied on this node. For a read barrier: the state is up to date.
    Acknowledged(Revision),
    /// The committed result of the key is an error, so no attempt with that key ever applies.
    Rejected(Rejection),
    /// This attempt never applies.
    Refused(Refusal),
    /// The attempt may have applied, or may apply later. Retry with the same key.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
#[repr(i32)]
pub enum RejectionKind {
    Invalid = 0,
    Conflict = 1,
    Forbidden = 2,
    NotFound = 3,
}

/// Why a headset's request was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
#[repr(i32)]
pub enum RejectionCause {
    Other = 0,
    UnknownBadge = 1,
    UnknownUser = 2,
    AmbiguousUser = 3,
    Busy = 4,
    /// The device or the badge's user has signed in or out since the request was made.
    Conflict = 5,
    NotPooled = 6,
    NoHolder = 7,
    NoCall = 8,
    NotEnrolled = 9,
}

#[derive(Clone, PartialEq, Eq, Message, thiserror::Error)]
#[error("{message}")]
pub struct Rejection {
    #[prost(enumeration = "RejectionKind", tag = 1)]
    pub kind: i32,
    #[prost(string, tag = 2)]
    pub message: String,
    #[prost(enumeration = "RejectionCause", tag = 3)]
    pub cause: i32,
}

impl RejectionKind {
    pub(crate) fn with_message(self, message: impl ToString) -> Rejection {
        Rejection { kind: self.into(), message: message.to_string(), ..Rejection::default() }
    }
}

impl RejectionCause {
    pub(crate) fn with_message(self, message: impl ToString) -> Rejection {
        Rejection { cause: self.into(), ..RejectionKind::Invalid.with_message(message) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration, thiserror::Error)]
#[repr(i32)]
pub enum Refusal {
    #[error("no majority of control nodes is reachable; existing routes keep carrying voice")]
    NoMajority = 0,
    #[error(
        "this control node is recovering from an old or empty disk; if that lasts, see `quayvox ctl recover --help`"
    )]
    Recovering = 1,
    #[error(
        "a majority of control nodes rebooted, and a relay has not yet reported its version; if that lasts, see `quayvox ctl recover --help`"
    )]
    AwaitingRelays = 2,
    #[error("the control node cannot write to its disk; free some space")]
    DiskFailure = 3,
    #[error("too many requests are pending; retry later")]
    Overloaded = 4,
    #[error(
        "key must have 1 to {MAX_KEY_LENGTH} bytes, and the request at most {MAX_REQUEST_SIZE}"
    )]
    InvalidSize = 5,
    #[error("this control node's disk is slow; the other control nodes serve requests")]
    SlowDisk = 10,
    #[error("this control node's UDP datagrams do not reach the leader; check its firewall")]
    SendFailure = 11,
    #[error(
        "this control node reaches no relay and not every control node, so the group may have been rebuilt without it; start a relay, or see `quayvox ctl recover --help`"
    )]
    Isolated = 12,
    #[error("this control node lags behind the leader; the other control nodes serve requests")]
    Lagging = 13,
    #[error(
        "this request needs every control node and relay to run 0.3.0 or later; upgrade, start or remove each one for which `quayvox ctl status` shows no version"
    )]
    UpgradeIncomplete = 14,
}
