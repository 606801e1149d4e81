//! Authorizes what headsets request: sign-ins, sign-outs and calls.

use bytes::Bytes;
use prost::{Message, Oneof};
use quayvox_protocol::access::BadgeOwner;
use quayvox_routing::operation::{AnswerCall, EndCall, SignIn, SignOut, StartCall};
use quayvox_routing::*;

use super::changes::calls::follow_continuations;
use super::{Badges, State};
use crate::{Command, Rejection, RejectionCause as Cause, Request};

/// Precedes the name of a headset's user or device where the headset is an actor.
pub(super) const ACTOR_PREFIX: &str = "headset:";
/// A record that is this much later than a request was written under a wrong clock.
const MAX_REQUEST_AGE_MS: i64 = 60_000;

#[derive(Clone, PartialEq, Eq)]
pub enum HeadsetAction {
    SignIn {
        badge: String,
    },
    SignOut,
    ResumeHolding(BadgeOwner),
    /// `callee` is a name, an employee number or a held device's label.
    StartCall {
        callee: String,
    },
    /// Calls the first of `candidates` who is free.
    CallDispatch {
        candidates: Vec<UserId>,
    },
    AnswerCall(ChannelId),
    EndCall(ChannelId),
}

#[derive(Clone)]
pub struct HeadsetRequest {
    /// From the headset's certificate, as is `headset`.
    pub user: UserId,
    pub headset: HeadsetId,
    /// A repeated request gets the first one's result.
    pub nonce: u64,
    /// [`User::holding_changed_at`] in the headset's view, when its user made the request.
    pub holding_version: Version,
    /// The relay's version when the request reached it, or the version that prepared the request.
    pub base_version: Version,
    /// When the user made the request.
    pub created_at_ms: i64,
    pub action: HeadsetAction,
}

/// The form of a [`HeadsetRequest`] in the log.
#[derive(Clone, PartialEq, Message)]
pub struct HeadsetCommand {
    #[prost(uint32, tag = 1)]
    user: u32,
    #[prost(uint32, tag = 2)]
    headset: u32,
    #[prost(uint64, tag = 3)]
    holding_version: u64,
    /// A sign-in conflicts if its user has signed in or out after this version.
    #[prost(uint64, tag = 4)]
    base_version: u64,
    /// The request conflicts if its headset's user or device has changed after this version. A rename
    /// changes the scope of its key, so the key alone does not stop a late copy. From rules version 3.
    #[prost(uint64, optional, tag = 5)]
    pub(super) prepared_version: Option<u64>,
    #[prost(oneof = "LoggedAction", tags = "10, 11, 12, 13, 14, 300")]
    action: Option<LoggedAction>,
}

#[derive(Clone, PartialEq, Oneof)]
enum LoggedAction {
    /// The badge's hash.
    #[prost(bytes = "bytes", tag = 10)]
    SignIn(Bytes),
    #[prost(message, tag = 11)]
    SignOut(()),
    #[prost(string, tag = 12)]
    StartCall(String),
    #[prost(uint32, tag = 13)]
    AnswerCall(u32),
    #[prost(uint32, tag = 14)]
    EndCall(u32),
    /// From rules version 4.
    #[prost(message, tag = 300)]
    CallDispatch(CallCandidates),
}

#[derive(Clone, PartialEq, Message)]
struct CallCandidates {
    #[prost(uint32, repeated, tag = 1)]
    users: Vec<u32>,
}

impl HeadsetRequest {
    /// With `is_prepared`, only the log rejects the operation, so that no other copy applies later.
    pub(crate) fn build_checked_request(
        &self,
        state: &State,
        is_prepared: bool,
    ) -> Result<Request, Rejection> {
        let prepared_version = is_prepared.then_some(self.base_version.0);
        let command = HeadsetCommand { prepared_version, ..HeadsetCommand::new(state, self) };
        let sender = command.require_sender(&state.snapshot)?;
        let actor = format!("{ACTOR_PREFIX}{}", sender.name);
        let key = format!("{:x}-{:x}", self.headset.0, self.nonce);
        if !is_prepared && !state.has_key(&actor, &key) {
            command.derive_operation(&state.snapshot, &state.badges)?;
        }
        Ok(Request { actor, ..Request::new(key, Command::Headset(command)) })
    }

    /// Returns the version of a sign-out that preceded this sign-in's badge, if nothing is wrong with
    /// the request except that its device had not seen that version.
    pub(crate) fn find_unseen_sign_out(&self, state: &State) -> Option<Version> {
        let device = state.snapshot.users.get(&self.user).filter(|user| user.holder.is_none())?;
        let version = device.holding_changed_at;
        let revision = Revision { version, ..state.snapshot.revision };
        let command =
            HeadsetCommand { holding_version: version.0, ..HeadsetCommand::new(state, self) };
        (matches!(self.action, HeadsetAction::SignIn { .. })
            && version > self.holding_version
            && state.audit.find_time_after(revision, self.created_at_ms).is_none()
            && command.derive_operation(&state.snapshot, &state.badges).is_ok())
        .then_some(version)
    }
}

impl HeadsetCommand {
    fn new(state: &State, request: &HeadsetRequest) -> Self {
        let mut base_version = request.base_version.0;
        let action = match &request.action {
            HeadsetAction::SignIn { badge } => {
                let hash = state.badges.hash_badge(badge);
                // The request may have waited on a headset that was out of reach.
                if let Some(owner) = state.badges.find_owner(&hash, &state.snapshot)
                    && let revision =
                        (Revision { version: owner.holding_changed_at, ..state.snapshot.revision })
                    && let Some(time_ms) =
                        state.audit.find_time_after(revision, request.created_at_ms)
                    && time_ms - request.created_at_ms < MAX_REQUEST_AGE_MS
                {
                    base_version = base_version.min(owner.holding_changed_at.0.saturating_sub(1));
                }
                LoggedAction::SignIn(hash)
            }
            HeadsetAction::ResumeHolding(owner) => {
                LoggedAction::SignIn(find_resumed_hash(state, request, *owner).unwrap_or_default())
            }
            HeadsetAction::SignOut => LoggedAction::SignOut(()),
            HeadsetAction::StartCall { callee } => {
                LoggedAction::StartCall(callee.chars().take(2 * MAX_NAME_LENGTH).collect())
            }
            HeadsetAction::CallDispatch { candidates } => {
                let users = candidates.iter().map(|user| user.0).collect();
                LoggedAction::CallDispatch(CallCandidates { users })
            }
            HeadsetAction::AnswerCall(channel) => LoggedAction::AnswerCall(channel.0),
            HeadsetAction::EndCall(channel) => {
                let user = state.snapshot.users.get(&state.snapshot.get_acting_user(request.user));
                LoggedAction::EndCall(
                    user.map_or(*channel, |user| follow_continuations(state, user, *channel)).0,
                )
            }
        };
        Self {
            user: request.user.0,
            headset: request.headset.0,
            holding_version: request.holding_version.0,
            // The headset's own view proves that the badge was read after that version.
            base_version: base_version.max(request.holding_version.0),
            prepared_version: None,
            action: Some(action),
        }
    }

    pub(crate) fn is_dispatch_call(&self) -> bool {
        matches!(self.action, Some(LoggedAction::CallDispatch(_)))
    }

    fn require_sender<'a>(&self, snapshot: &'a Snapshot) -> Result<&'a User, Rejection> {
        match snapshot.is_enrolled(UserId(self.user), HeadsetId(self.headset)) {
            true => Ok(&snapshot.users[&UserId(self.user)]),
            false => Err(Cause::NotEnrolled.with_message("the headset is not enrolled")),
        }
    }

    /// Returns an operation that applies to `snapshot`.
    pub(super) fn derive_operation(
        &self,
        snapshot: &Snapshot,
        badges: &Badges,
    ) -> Result<Operation, Rejection> {
        let sender = self.require_sender(snapshot)?;
        let acting = &snapshot.users[&snapshot.get_acting_user(sender.id)];
        let (device, user) = (sender.name.to_string(), acting.name.to_string());
        let is_pooled = sender.kind == UserKind::Device;
        let reject = |cause: Cause, message| Err(cause.with_message(message));
        let has_changed =
            |user: &User| self.prepared_version.is_some_and(|version| user.changed_at.0 > version);
        match &self.action {
            None => reject(Cause::Other, "the request has no known action"),
            Some(_) if is_pooled && sender.holding_changed_at.0 != self.holding_version => {
                reject(Cause::Conflict, "the device's holder has changed since the request")
            }
            Some(LoggedAction::StartCall(_) | LoggedAction::CallDispatch(_))
                if has_changed(sender) || has_changed(acting) =>
            {
                reject(Cause::Conflict, "the caller has changed since the request; try again")
            }
            Some(_) if has_changed(sender) => {
                reject(Cause::Conflict, "the device has changed since the request; try again")
            }
            Some(LoggedAction::SignIn(_) | LoggedAction::SignOut(())) if !is_pooled => {
                reject(Cause::NotPooled, "the headset is not a pooled device")
            }
            Some(LoggedAction::SignIn(hash)) => match badges.find_owner(hash, snapshot) {
                None => reject(Cause::UnknownBadge, "the badge belongs to no user"),
                Some(owner) if owner.holding_changed_at.0 > self.base_version => reject(
                    Cause::Conflict,
                    "the user has signed in or out since the badge was read",
                ),
                Some(owner) => Ok(SignIn { device, user: owner.name.to_string() }.into()),
            },
            Some(LoggedAction::SignOut(())) => Ok(SignOut { device }.into()),
            Some(_) if acting.kind == UserKind::Device => {
                reject(Cause::NoHolder, "the device has no holder")
            }
            Some(LoggedAction::StartCall(_)) if !acting.get_capabilities().sees_directory => {
                reject(Cause::Other, "a guest can call only dispatch")
            }
            Some(LoggedAction::StartCall(callee)) => {
                derive_call(snapshot, acting, callee, self.prepared_version.is_some())
            }
            Some(LoggedAction::CallDispatch(candidates)) => {
                derive_dispatch_call(snapshot, acting, &candidates.users)
            }
            Some(LoggedAction::AnswerCall(id) | LoggedAction::EndCall(id))
                if acting.call != Some(ChannelId(*id)) =>
            {
                reject(Cause::NoCall, "the call has ended")
            }
            Some(LoggedAction::AnswerCall(_)) => check_operation(snapshot, AnswerCall { user }),
            Some(LoggedAction::EndCall(_)) => Ok(EndCall { user }.into()),
        }
    }
}

/// Returns the hash of the badge of `owner`, if the last change of that user's holding is the requesting
/// device's own sign-out.
fn find_resumed_hash(state: &State, request: &HeadsetRequest, owner: BadgeOwner) -> Option<Bytes> {
    let revision = Revision { version: request.holding_version, ..state.snapshot.revision };
    let user = state.snapshot.users.get(&UserId(owner.user)).filter(|user| {
        (user.holding_changed_at, user.badge_serial) == (revision.version, owner.badge_serial)
    })?;
    let record = state.audit.iter_from(revision).next()?;
    let is_own_sign_out = record.get_revision() == revision
        && record.actor.starts_with(ACTOR_PREFIX)
        && matches!(record.delta.decode_change().ok()?.operations[..], [Operation::SignOut(_)]);
    state.badges.find_hash(user).filter(|_| is_own_sign_out).cloned()
}

/// With `answers_crossed_call`, a call to the user who is calling `caller` answers that call.
fn derive_call(
    snapshot: &Snapshot,
    caller: &User,
    callee: &str,
    answers_crossed_call: bool,
) -> Result<Operation, Rejection> {
    let name = NameResolver::new(snapshot).resolve_reference(EntityKind::User, callee);
    let id = snapshot.get_acting_user(snapshot.require_user(&name).map_err(convert_error)?.id);
    let call = caller.call.and_then(|channel| snapshot.channels[&channel].slice.call);
    let is_crossed =
        call.is_some_and(|call| (call.caller, call.callee) == (id, caller.id) && !call.is_answered);
    let caller = caller.name.to_string();
    if answers_crossed_call && is_crossed {
        return check_operation(snapshot, AnswerCall { user: caller });
    }
    check_operation(snapshot, StartCall { caller, callee: snapshot.users[&id].name.to_string() })
}

fn derive_dispatch_call(
    snapshot: &Snapshot,
    caller: &User,
    candidates: &[u32],
) -> Result<Operation, Rejection> {
    let mut rejection = Cause::UnknownUser.with_message("no dispatcher of this site is online");
    for callee in candidates.iter().filter_map(|id| snapshot.users.get(&UserId(*id))) {
        match derive_call(snapshot, caller, &callee.name, true) {
            Ok(operation) => return Ok(operation),
            Err(error) if error.cause() == Cause::Busy => {
                rejection = Cause::Busy
                    .with_message("each online dispatcher of this site is in another call")
            }
            Err(_) => {}
        }
    }
    Err(rejection)
}

fn check_operation(
    snapshot: &Snapshot,
    operation: impl Into<Operation>,
) -> Result<Operation, Rejection> {
    let operation = operation.into();
    match snapshot.apply_change(&operation.clone().into()) {
        Err(ApplyChangeError::Operation { error, .. }) => Err(convert_error(error)),
        _ => Ok(operation),
    }
}

fn convert_error(error: OperationError) -> Rejection {
    let cause = match error {
        OperationError::AmbiguousName { .. } => Cause::AmbiguousUser,
        OperationError::Busy(_) => Cause::Busy,
        OperationError::NoCall(_) => Cause::NoCall,
        _ => Cause::UnknownUser,
    };
    cause.with_message(error)
}

#[test]
fn a_prepared_call_conflicts_after_a_rename_of_its_caller() {
    use quayvox_routing::operation::{AddHeadset, UpdateUser};
    let enrolment = AddHeadset { user: "a".into(), headset: 1 }.into();
    let change = Change::from_iter([Operation::add_user("a"), Operation::add_user("b"), enrolment]);
    let before = Snapshot::default().apply_change(&change).unwrap().snapshot;
    let rename = UpdateUser { user: "a".into(), name: Some("c".into()), ..Default::default() };
    let after = before.apply_change(&Operation::from(rename).into()).unwrap().snapshot;
    let request = HeadsetRequest {
        user: UserId(1),
        headset: HeadsetId(1),
        nonce: 1,
        holding_version: Version(0),
        base_version: before.revision.version,
        created_at_ms: 0,
        action: HeadsetAction::StartCall { callee: "b".into() },
    };
    let causes = [before, after].map(|snapshot| {
        let mut state = State::new(&snapshot, "token");
        let request = request.build_checked_request(&state, true).unwrap();
        state.apply_request(&request).err().map(|rejection| rejection.cause())
    });
    assert_eq!(causes, [None, Some(Cause::Conflict)]);
}
