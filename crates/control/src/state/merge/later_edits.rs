//! What the changes after a base version have edited.

use std::collections::BTreeSet;

use quayvox_routing::operation::{Join, Move};
use quayvox_routing::{Change, EntityKind, NameKey, Operation, fold_name};

use super::{fold_channel_names, search_recent_changes};
use crate::{Rejection, RejectionKind, State};

/// A user's membership of the channel with this folded name, or with `None` the user's settings.
type Field = (NameKey, Option<String>);

#[derive(Default)]
pub struct LaterEdits {
    base_version: u64,
    changed_names: BTreeSet<NameKey>,
    fields: BTreeSet<Field>,
    /// Each user who joined a safety-critical channel, with the channel's folded name.
    safety_critical_joins: BTreeSet<(NameKey, String)>,
    has_new_safety_critical_channel: bool,
}

impl LaterEdits {
    pub fn collect(state: &State, base_version: u64) -> Result<Self, Rejection> {
        let mut edits = Self { base_version, ..Self::default() };
        search_recent_changes(state, base_version, |operation| {
            edits.changed_names.extend(operation.list_changed_names());
            edits.fields.extend(list_fields(operation));
            match operation {
                Operation::Join(Join { user, channel: name, .. })
                | Operation::Move(Move { user, to: name, .. })
                    if state.snapshot.find_channel(name).is_some_and(|to| to.safety_critical) =>
                {
                    edits.safety_critical_joins.insert((build_user_key(user), fold_name(name)));
                }
                Operation::UpdateChannel(update) if update.safety_critical == Some(true) => {
                    edits.has_new_safety_critical_channel = true;
                }
                _ => {}
            }
            None
        })?;
        Ok(edits)
    }

    /// Returns false if `operation` sets only memberships or settings that were not edited.
    pub fn may_overlap(&self, operation: &Operation) -> bool {
        let fields = list_fields(operation);
        fields.is_empty() || fields.iter().any(|field| self.fields.contains(field))
    }

    /// Fails if a name in `change` may no longer denote what it did at the base version.
    pub fn check_names(&self, change: &Change) -> Result<(), Rejection> {
        let mut changed = None;
        for operation in change.operations.iter().take_while(|_| !self.changed_names.is_empty()) {
            operation.visit_names(|kind, _, name| {
                if self.changed_names.contains(&NameKey::new(kind, name)) {
                    changed.get_or_insert((kind, name));
                }
            });
        }
        changed.map_or(Ok(()), |(kind, name)| Err(self.build_conflict(&format!("{kind} {name:?}"))))
    }

    /// Fails if `change` may need a confirmation that it did not need at the base version.
    pub fn check_safety(&self, change: &Change) -> Result<(), Rejection> {
        let joins = &self.safety_critical_joins;
        let (users, channels): (BTreeSet<_>, BTreeSet<_>) = joins.iter().cloned().unzip();
        let is_new_risk = |operation: &Operation| match operation {
            Operation::Mute(_) | Operation::RemoveUser(_) | Operation::RevokeHeadset(_) => {
                operation.get_user_name().is_some_and(|name| users.contains(&build_user_key(name)))
            }
            Operation::Join(Join { user, channel, listen_only: true }) => {
                joins.contains(&(build_user_key(user), fold_name(channel)))
            }
            Operation::RemoveChannel(removal) => channels.contains(&fold_name(&removal.channel)),
            Operation::UpdateChannel(update) if update.safety_critical == Some(false) => {
                channels.contains(&fold_name(&update.channel))
            }
            _ => false,
        };
        if self.has_new_safety_critical_channel || change.operations.iter().any(is_new_risk) {
            return Err(self.build_conflict("a safety-critical channel"));
        }
        Ok(())
    }

    fn build_conflict(&self, subject: &str) -> Rejection {
        RejectionKind::Conflict.with_message(format!(
            "{subject} was changed after version {}; review that change first",
            self.base_version
        ))
    }
}

fn build_user_key(name: &str) -> NameKey {
    NameKey::new(EntityKind::User, name)
}

fn list_fields(operation: &Operation) -> Vec<Field> {
    match (operation, operation.get_user_name()) {
        (Operation::UpdateUser(_), Some(user)) => vec![(build_user_key(user), None)],
        (_, Some(user)) => {
            let channels = fold_channel_names(operation).into_iter();
            channels.map(|channel| (build_user_key(user), Some(channel))).collect()
        }
        (_, None) => Vec::new(),
    }
}
