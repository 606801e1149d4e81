//! Decodes the operations of a change, and looks up their names. That is half of a preparation, and
//! needs only the base, so several threads share it.

use super::*;

const MIN_OPERATIONS_PER_THREAD: usize = 4000;

/// An operation on a membership of an existing person, in existing channels.
#[derive(Clone, Copy)]
pub(super) enum ResolvedOperation {
    Join { channel: ChannelId, may_speak: bool },
    Leave(ChannelId),
    Move([ChannelId; 2]),
}

#[derive(Clone, Copy)]
pub(super) struct Resolution {
    /// The user of the base whom the operation names, and whether that user's operations are deferred.
    pub user: Option<(UserId, bool)>,
    pub operation: Option<ResolvedOperation>,
}

fn is_preparable(operation: &Operation) -> bool {
    use Operation::*;
    match operation {
        Join(_) | Leave(_) | Move(_) | UpdateUser(_) | Mute(_) | Unmute(_) => true,
        AddHeadset(_) | SetHeadsetProfile(_) | RevokeHeadset(_) => true,
        _ => edits_identity(operation) || edits_channel(operation),
    }
}

/// Returns whether `operation` adds, removes or edits a channel itself.
pub(super) fn edits_channel(operation: &Operation) -> bool {
    use Operation::*;
    matches!(
        operation,
        AddChannel(_)
            | UpdateChannel(_)
            | RemoveChannel(_)
            | AllowPages(_)
            | AddPatch(_)
            | RemovePatch(_)
    )
}

/// Returns whether `operation` edits which users exist, or their names, numbers or badges.
pub(super) fn edits_identity(operation: &Operation) -> bool {
    use Operation::*;
    match operation {
        UpdateUser(update) => update.name.is_some() || update.number.is_some(),
        _ => matches!(operation, AddUser(_) | AddDevice(_) | RemoveUser(_) | ChangeBadge(_)),
    }
}

/// Returns whether the operations of `user` apply only at the commit.
pub(super) fn is_deferred(user: &User, max_version: Version) -> bool {
    let is_ordinary = user.is_employee() || user.kind == UserKind::Device;
    user.changed_at > max_version || user.call.is_some() || !is_ordinary
}

/// Returns one item for each of `records`; `None` if one of them cannot be prepared.
pub(super) fn resolve_records(
    base: &Snapshot,
    records: &[&[u8]],
    max_version: Version,
) -> Option<Vec<Resolution>> {
    let resolve_record = |record: &&[u8]| {
        let operation = decode_operation(record).filter(is_preparable)?;
        Some(resolve_operation(base, &operation, max_version))
    };
    let chunks = map_chunks(records, MIN_OPERATIONS_PER_THREAD, |records| {
        records.iter().map(resolve_record).collect::<Option<Vec<_>>>()
    });
    Some(chunks.into_iter().collect::<Option<Vec<_>>>()?.concat())
}

fn resolve_operation(base: &Snapshot, operation: &Operation, max_version: Version) -> Resolution {
    let user = operation.get_user_name().and_then(|name| base.find_user(name));
    let find_channel = |name: &str| base.channel_ids.get(&fold_name(name));
    let operation = user.filter(|user| user.is_employee()).and_then(|_| match operation {
        Operation::Join(join) => Some(ResolvedOperation::Join {
            channel: find_channel(&join.channel)?,
            may_speak: !join.listen_only,
        }),
        Operation::Leave(leave) => Some(ResolvedOperation::Leave(find_channel(&leave.channel)?)),
        Operation::Move(step) => {
            Some(ResolvedOperation::Move([find_channel(&step.from)?, find_channel(&step.to)?]))
        }
        _ => None,
    });
    Resolution { user: user.map(|user| (user.id, is_deferred(user, max_version))), operation }
}

impl ResolvedOperation {
    pub fn get_channels(self) -> [ChannelId; 2] {
        match self {
            Self::Join { channel, .. } | Self::Leave(channel) => [channel; 2],
            Self::Move(channels) => channels,
        }
    }

    /// Returns false if it fails.
    pub fn apply_to(self, snapshot: &mut Snapshot, user: UserId, edits: &mut RightEdits) -> bool {
        match self {
            Self::Join { channel, may_speak } => {
                snapshot.insert_member(user, channel, |_| may_speak, edits).is_ok()
            }
            Self::Leave(from) | Self::Move([from, _])
                if !snapshot.users[&user].channels.contains(&from) =>
            {
                false
            }
            Self::Leave(channel) => {
                snapshot.remove_member(user, channel, edits);
                true
            }
            Self::Move([from, to]) => {
                from != to && snapshot.move_member(user, [from, to], edits).is_ok()
            }
        }
    }
}
