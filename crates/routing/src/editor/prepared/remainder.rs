//! The part of a prepared change that applies at its commit.

use super::*;

pub struct Remainder {
    pub change: Change,
    /// The position of each operation in the whole change.
    pub(super) indexes: Vec<usize>,
    /// Their prepared results are void.
    pub(super) users: BTreeSet<UserId>,
}

impl Remainder {
    pub fn has_user(&self, user: UserId) -> bool {
        self.users.contains(&user)
    }

    /// Returns each operation with its position in the whole change, and whether `retained`, which
    /// is a subsequence of the operations, includes it.
    pub(super) fn match_retained<'a>(
        &'a self,
        retained: &'a Change,
    ) -> impl Iterator<Item = (usize, &'a Operation, bool)> {
        let mut retained = retained.operations.iter().peekable();
        let operations = self.indexes.iter().zip(&self.change.operations);
        operations.map(move |(index, operation)| {
            (*index, operation, retained.next_if_eq(&operation).is_some())
        })
    }
}

impl PreparedChange {
    /// Applies `retained` to `partial`, which has the change's version. Returns `None` if it fails, or
    /// if the result may differ from that of the whole change.
    pub(crate) fn apply_retained(
        &self,
        partial: &mut Snapshot,
        (remainder, retained): (&Remainder, &Change),
        assigns_right_ids: bool,
    ) -> Option<()> {
        let (current, mut edits) = (partial.clone(), RightEdits::default());
        for (index, operation, is_retained) in remainder.match_retained(retained) {
            match (is_retained, self.owners[index]) {
                (false, _) => {
                    (!edits_identity(operation) && !edits_channel(operation)).then_some(())?
                }
                (true, Owner::User(id)) if self.edits_identities => {
                    partial.apply_without_names(id, operation, &mut edits)?
                }
                (true, Owner::Unknown) if self.edits_identities => return None,
                (true, _) => partial.apply_operation(operation, &mut edits).ok()?,
            }
        }
        if self.edits_identities {
            self.copy_names(&current, partial, remainder)?;
        }
        if assigns_right_ids {
            edits.assign_ids(partial);
        }
        Some(())
    }

    /// A name depends on the operations of other users, so the prepared names stay valid.
    fn copy_names(
        &self,
        current: &Snapshot,
        partial: &mut Snapshot,
        remainder: &Remainder,
    ) -> Option<()> {
        let version = partial.revision.version;
        let had_call = |id| current.users.get(&id).is_some_and(|user| user.call.is_some());
        for named in remainder.users.iter().filter_map(|id| self.find_renamed_user(*id)) {
            let user = partial.users.get(&named.id)?;
            let partner = partial.find_call_partner(user);
            // `edited_at` would depend on the position of the rename among the other operations.
            if (user.changed_at == version && user.edited_at.is_some())
                || partner.is_some_and(|partner| partner.changed_at == version)
                || (user.changed_at == version && had_call(named.id) && user.call.is_none())
            {
                return None;
            }
            partial.edit_speakers(named.id, |speaker| speaker.name = named.name.clone());
            let user = partial.edit_user(named.id);
            (user.name, user.number) = (named.name.clone(), named.number.clone());
            user.shares_name = named.shares_name;
        }
        partial.user_ids = self.result.user_ids.clone();
        partial.number_ids = self.result.number_ids.clone();
        Some(())
    }
}

impl Snapshot {
    /// Applies `operation` to user `id`, whatever name it states, and leaves all names as they are.
    fn apply_without_names(
        &mut self,
        id: UserId,
        operation: &Operation,
        edits: &mut RightEdits,
    ) -> Option<()> {
        let (mut operation, name) = (operation.clone(), &self.users.get(&id)?.name);
        match &mut operation {
            Operation::RemoveUser(_) => {
                self.detach_user(id, edits).ok()?;
                self.remove_user_record(id);
                return Some(());
            }
            Operation::UpdateUser(update) => (update.name, update.number) = (None, None),
            _ => {}
        }
        operation.visit_names_mut(|kind, _, stated_name| {
            if kind == EntityKind::User {
                *stated_name = name.to_string();
            }
        });
        self.apply_operation(&operation, edits).ok()
    }
}
