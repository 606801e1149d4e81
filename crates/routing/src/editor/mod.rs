//! Applies operations to a private copy of a snapshot that already has its new revision.

mod browser_users;
mod calls;
mod channels;
mod devices;
mod lines;
mod nodes;
mod patches;
mod prepared;
mod profiles;
mod rights;
mod user_names;
mod users;

use std::sync::Arc;

use crate::name_index::NameIndex;
use crate::*;
pub use prepared::{PreparedChange, Remainder};
use rights::RightEdits;

pub const MAX_OPERATION_COUNT: usize = 500_000;
pub const MAX_CHANNELS_PER_USER: usize = 256;
const MAX_HEADSETS_PER_USER: usize = 256;
/// In channels.
pub const MAX_PATCH_SIZE: usize = 32;
/// The most people with one name.
const MAX_NAMESAKE_COUNT: usize = 256;
/// It leaves room for the ids that follow, below those of calls and implicit channels.
const MAX_REQUESTED_ID: u32 = 1 << 28;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyChangeError {
    #[error("operations must have 1 to {MAX_OPERATION_COUNT} entries, got {0}")]
    OperationCount(usize),
    #[error("operations[{index}]: {error}")]
    Operation { index: usize, error: OperationError },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    #[error(
        "{kind} name must have 1 to {MAX_NAME_LENGTH} characters and no control character, got {name:?}"
    )]
    InvalidName { kind: EntityKind, name: String },
    #[error("{kind} {name:?} already exists; names are unique without regard to case")]
    DuplicateName { kind: EntityKind, name: String },
    #[error("{kind} {name:?} does not exist; check the spelling, or add it first")]
    UnknownName { kind: EntityKind, name: String },
    #[error("the {kind} id {id} is in use, or outside 1..={MAX_REQUESTED_ID}")]
    UnavailableId { kind: EntityKind, id: u32 },
    #[error("user {user:?} is not a member of channel {channel:?}")]
    NotMember { user: String, channel: String },
    #[error("from and to must differ, got {0:?} for both")]
    SameChannel(String),
    #[error("user {0:?} is at the limit of {MAX_CHANNELS_PER_USER} channels; leave one first")]
    TooManyChannels(String),
    #[error("user {0:?} is at the limit of {MAX_HEADSETS_PER_USER} headsets; revoke one first")]
    TooManyHeadsets(String),
    #[error("user {user:?} has no headset {headset}")]
    UnknownHeadset { user: String, headset: HeadsetId },
    #[error("user {user:?} already has headset {headset}")]
    DuplicateHeadset { user: String, headset: HeadsetId },
    #[error("{field} must be an IP address and a port, such as 192.0.2.1:7400, got {value:?}")]
    InvalidAddress { field: &'static str, value: String },
    #[error("site {0:?} still has nodes, users or channels; move or remove them first")]
    SiteInUse(String),
    #[error("host must be a DNS name of at most 253 characters, got {0:?}")]
    InvalidHost(String),
    #[error("room must have 1 to {MAX_NAME_LENGTH} visible characters, got {0:?}")]
    InvalidRoom(String),
    #[error("only a relay has a room; node {node:?} has the role {role}")]
    UnexpectedRoom { node: String, role: crate::Role },
    #[error("timeout_s must be in 1..={max}, got {0}", max = crate::MAX_ESCALATION_TIMEOUT_S)]
    InvalidEscalationTimeout(u32),
    #[error("phase {0:?} does not follow the present phase of the CA's rotation")]
    UnexpectedPhase(crate::RotationPhase),
    #[error(
        "number must have 1 to {MAX_NUMBER_LENGTH} letters, digits, '-', '_' or '/', one of them a digit, got {0:?}"
    )]
    InvalidNumber(String),
    #[error("number {number:?} belongs to user {user:?}; case and leading zeros are ignored")]
    DuplicateNumber { number: String, user: String },
    #[error(
        "user {0:?} already exists; people can share a name only if each has an employee number"
    )]
    SharedName(String),
    #[error(
        "{name:?} cannot be both a name or label, and the employee number of {user:?}; give the name or label a prefix"
    )]
    NameIsNumber { name: String, user: String },
    #[error(
        "{0:?} ends with \"(guest)\", which marks a guest; choose another name, or add a guest"
    )]
    GuestSuffix(String),
    #[error("the name {0:?} is at the limit of {MAX_NAMESAKE_COUNT} people")]
    TooManyNamesakes(String),
    #[error("{name:?} is ambiguous: {count} people have that name; use one of {candidates}")]
    AmbiguousName { name: String, count: usize, candidates: String },
    #[error("{name:?} is a {kind}")]
    WrongKind { name: String, kind: UserKind },
    #[error("this does not apply to the {profile} {name:?}")]
    UnexpectedProfile { name: String, profile: Profile },
    #[error("the {profile} {user:?} {limit}")]
    Confined { user: String, profile: Profile, limit: &'static str },
    #[error(
        "the {profile} {user:?} would be in the safety-critical channel {channel:?}, or in one that is patched to it; it cannot be supervised, so remove it or use another channel"
    )]
    UnsupervisedMember { user: String, profile: Profile, channel: String },
    #[error("{target:?} is outside the sites of browser user {user:?}")]
    OutsideSites { user: String, target: String },
    #[error("{0}")]
    InvalidLine(String),
    #[error("user {0:?} is in another call")]
    Busy(String),
    #[error("user {0:?} has no such call")]
    NoCall(String),
    #[error("caller and callee must differ, got {0:?} for both")]
    SameUser(String),
    #[error("a patch must have 2 to {MAX_PATCH_SIZE} different channels, got {0}")]
    PatchSize(usize),
    #[error("channel {0:?} is in no patch")]
    NotPatched(String),
    #[error("channel {channel:?} is not patched with {companion:?}")]
    NotPatchedWith { channel: String, companion: String },
}

type EditResult<T = ()> = Result<T, OperationError>;

impl Snapshot {
    pub(crate) fn apply_operations(
        &mut self,
        operations: &[Operation],
        assigns_right_ids: bool,
    ) -> Result<(), ApplyChangeError> {
        if !(1..=MAX_OPERATION_COUNT).contains(&operations.len()) {
            return Err(ApplyChangeError::OperationCount(operations.len()));
        }
        let mut edits = RightEdits::default();
        operations.iter().enumerate().try_for_each(|(index, operation)| {
            self.apply_operation(operation, &mut edits)
                .map_err(|error| ApplyChangeError::Operation { index, error })
        })?;
        if let Some(index) = operations.iter().rposition(Operation::affects_line_slots) {
            self.check_line_addresses()
                .map_err(|error| ApplyChangeError::Operation { index, error })?;
            self.update_line_slots();
        }
        if assigns_right_ids {
            edits.assign_ids(self);
        }
        Ok(())
    }

    fn apply_operation(&mut self, operation: &Operation, edits: &mut RightEdits) -> EditResult {
        match operation {
            Operation::AddSite(operation) => self.add_site(&operation.name),
            Operation::UpdateSite(operation) => self.update_site(operation),
            Operation::SetEscalationTimeout(operation) => self.set_escalation_timeout(operation),
            Operation::SizeSite(operation) => self.size_site(operation),
            Operation::RemoveSite(operation) => self.remove_site(&operation.site),
            Operation::AddNode(operation) => self.add_node(operation),
            Operation::UpdateNode(operation) => self.update_node(operation),
            Operation::SetNodeHost(operation) => self.set_node_host(operation),
            Operation::SetNodeRoom(operation) => self.set_node_room(operation),
            Operation::RotateAuthority(operation) => self.rotate_authority(operation),
            Operation::RemoveNode(operation) => self.remove_node(&operation.node),
            Operation::AddUser(operation) => self.add_user(operation),
            Operation::UpdateUser(operation) => self.update_user(operation, edits),
            Operation::RemoveUser(operation) => self.remove_user(&operation.user, edits),
            Operation::AddChannel(operation) => self.add_channel(operation),
            Operation::UpdateChannel(operation) => self.update_channel(operation, edits),
            Operation::RemoveChannel(operation) => self.remove_channel(&operation.channel, edits),
            Operation::Join(operation) => self.join_channel(operation, edits),
            Operation::Leave(operation) => self.leave_channel(operation, edits),
            Operation::Move(operation) => self.move_user(operation, edits),
            Operation::Mute(operation) => self.set_muted(&operation.user, true),
            Operation::Unmute(operation) => self.set_muted(&operation.user, false),
            Operation::AddHeadset(operation) => self.add_headset(operation),
            Operation::RevokeHeadset(operation) => self.revoke_headset(operation),
            Operation::AddDevice(operation) => self.add_device(operation),
            Operation::AddExternalUser(operation) => self.add_external_user(operation),
            Operation::SetHeadsetProfile(operation) => self.set_headset_profile(operation),
            Operation::AllowPages(operation) => self.allow_pages(operation),
            Operation::ChangeBadge(operation) => self.change_badge(&operation.user),
            Operation::SignIn(operation) => self.sign_in_user(operation),
            Operation::SignOut(operation) => self.sign_out_device(&operation.device),
            Operation::AddPatch(operation) => self.add_patch(&operation.channels),
            Operation::RemovePatch(operation) => self.remove_patch(operation),
            Operation::StartCall(operation) => self.start_call(operation),
            Operation::SetLine(operation) => self.set_line(operation),
            Operation::SetLineCall(operation) => self.set_line_call(operation),
            Operation::AnswerCall(operation) => self.answer_call(&operation.user),
            Operation::EndCall(operation) => self.end_named_call(&operation.user),
            Operation::PutBrowserUser(operation) => self.put_browser_user(operation, edits),
        }
    }
}

/// Returns `requested`, or else the next id. `created_count` is the greatest id so far.
fn allocate_id(
    kind: EntityKind,
    created_count: &mut u32,
    requested: Option<u32>,
    is_used: impl FnOnce(u32) -> bool,
) -> EditResult<u32> {
    let id = match requested {
        Some(id) if !(1..=MAX_REQUESTED_ID).contains(&id) || is_used(id) => {
            return Err(OperationError::UnavailableId { kind, id });
        }
        Some(id) => id,
        None => *created_count + 1,
    };
    *created_count = id.max(*created_count);
    Ok(id)
}

fn require_entity<T>(entity: Option<T>, kind: EntityKind, name: &str) -> EditResult<T> {
    entity.ok_or_else(|| OperationError::UnknownName {
        kind,
        name: name.chars().take(MAX_NAME_LENGTH).collect(),
    })
}

fn require_unused_name(is_used: bool, kind: EntityKind, name: &str) -> EditResult<Arc<str>> {
    let name = normalize_name(kind, name)?;
    if is_used {
        return Err(OperationError::DuplicateName { kind, name: name.to_string() });
    }
    Ok(name)
}

/// Adds `name` to a name index, and returns its stored form.
fn insert_name<Id: Copy>(
    index: &mut NameIndex<Id>,
    kind: EntityKind,
    name: &str,
    id: Id,
) -> EditResult<Arc<str>> {
    require_unused_name(index.insert(&fold_name(name), id).is_some(), kind, name)
}
