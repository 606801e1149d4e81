//! What the changes after a base version have edited.

use std::collections::BTreeSet;

use quayvox_routing::{Change, EntityKind, NameKey, Operation};

use super::{fold_channel_names, search_recent_changes};
use crate::{Rejection, RejectionKind, State};

/// A user's membership of the channel with this folded name, or with `None` the user's settings.
type Field = (NameKey, Option<String>);

#[derive(Default)]
pub struct LaterEdits {
    base_version: u64,
    changed_names: BTreeSet<NameKey>,
    fields: BTreeSet<Field>,
}

impl LaterEdits {
    pub fn collect(state: &State, base_version: u64) -> Result<Self, Rejection> {
        let mut edits = Self { base_version, ..Self::default() };
        search_recent_changes(state, base_version, |operation| {
            edits.changed_names.extend(operation.list_changed_names());
            edits.fields.extend(list_fields(operation));
            None
        })?;
        Ok(edits)
    }

    /// Returns false if `operation` sets only memberships or settings that were not edited.
    pub fn may_overlap(&self, operation: &Operation) -> bool {
        let fields = list_fields(operation);
        fields.is_empty() || fields.iter().any(|field| self.fields.contains(field))
    }

    pub fn has_changed_names(&self) -> bool {
        !self.changed_names.is_empty()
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
        let Some((kind, name)) = changed else { return Ok(()) };
        Err(RejectionKind::Conflict.with_message(format!(
            "{kind} {name:?} was changed after version {}; review that change first",
            self.base_version
        )))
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
