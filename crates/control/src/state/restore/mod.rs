//! Derives the change that gives a running cluster the users and channels of a backup. It is an
//! ordinary change, so whatever it does not name stays as it is. See `journal/live-restore.md`.

mod credentials;
mod lines;
mod matching;
mod records;
#[cfg(test)]
pub(super) mod tests;

use quayvox_routing::operation::SetEscalationTimeout;
use quayvox_routing::{Change, IdMap, MAX_OPERATION_COUNT, Operation, Snapshot, User};

use super::changes::reject_change;
use super::inverse::derive_restore;
use super::validation::reject_as_invalid;
use crate::*;
use matching::Relation;
pub use records::RestoredRecords;

#[derive(Clone, Copy, Default)]
pub struct RestoreOptions {
    /// The backup names another cluster.
    pub is_foreign: bool,
    /// Gives back the headsets and badges that removals have ended since the backup.
    pub revives_removed_users: bool,
}

pub struct RestorePlan {
    /// Its schedules still hold the backup's ids, because the state cannot read their payloads.
    pub command: ChangeCommand,
    /// The routes after the change.
    pub routes: Snapshot,
    /// From the backup's ids to those in `routes`.
    pub ids: IdMap,
}

/// A change under construction, and the routes that it leads to.
struct Draft {
    change: Change,
    routes: Snapshot,
}

impl Draft {
    fn append_operations(&mut self, operations: Vec<Operation>) -> Result<(), Rejection> {
        let count = self.change.operations.len() + operations.len();
        if count > MAX_OPERATION_COUNT {
            return Err(reject_as_invalid(format!(
                "the backup differs by {count} operations, but a change has at most {MAX_OPERATION_COUNT}; \
                 rebuild the cluster with `quayvox control --restore-disk`"
            )));
        } else if !operations.is_empty() {
            let step = Change { operations };
            let applied = self.routes.apply_change(&step);
            self.routes = applied.map_err(|error| reject_change(&step, error))?.snapshot;
            self.change.operations.extend(step.operations);
        }
        Ok(())
    }
}

/// Browser users follow their sessions, and announcements end by themselves. See [`lines`] for slots.
fn is_restored(user: &User) -> bool {
    matching::is_permanent(user) || user.get_capabilities().is_confined
}

impl State {
    /// Takes time in proportion to the routes, so it runs outside the state machine.
    pub fn plan_restore(
        &self,
        backup: &Self,
        options: RestoreOptions,
    ) -> Result<RestorePlan, Rejection> {
        let relation = &Relation::new(self, backup, options.is_foreign);
        let ids = matching::match_entities(&self.snapshot, &backup.snapshot, relation);
        let mut draft = Draft { change: Change::default(), routes: self.snapshot.clone() };
        draft.append_operations(derive_site_additions(&self.snapshot, &backup.snapshot))?;
        let target = backup.snapshot.translate_ids(&ids, draft.routes.topology.clone());
        let lines = lines::translate_lines(&backup.snapshot, &ids, &draft.routes, relation);

        // Guests and lines restrict the settings of their channels, so they leave first.
        let mut exits = lines::derive_removals(&draft.routes, &lines);
        exits.extend(derive_guest_exits(&draft.routes, &target));
        draft.append_operations(exits)?;
        let mut operations = derive_restore(&draft.routes, &target, is_restored);
        self.assign_badge_serials(&mut operations, &target);
        let revival = self.derive_revival(backup, (&target, &ids), relation, options);
        operations.extend(revival.operations);
        draft.append_operations(operations)?;
        lines::restore_lines(&mut draft, &lines)?;

        let Draft { change, routes } = draft;
        let records = self.collect_restored_records(backup, (&routes, &ids), relation);
        let version = Some(self.snapshot.revision.version.0);
        let command = ChangeCommand {
            base_version: version,
            // Accounts and schedules hold the ids that the change gives to its sites.
            expected_version: version.filter(|_| records.has_site_ids()),
            conflict_rule: ConflictRule::SkipSuperseded.into(),
            badges: revival.badges.map(Box::new),
            restore: Some(records.into()),
            ..ChangeCommand::new(&change)
        };
        Ok(RestorePlan { command, routes, ids })
    }
}

fn derive_site_additions(running: &Snapshot, backup: &Snapshot) -> Vec<Operation> {
    let mut operations = Vec::new();
    for site in backup.topology.sites.values() {
        if running.topology.find_site(&site.name).is_none() {
            operations.push(Operation::add_site(&site.name));
            operations.extend(site.escalation_timeout_s.map(|timeout_s| {
                SetEscalationTimeout { site: site.name.to_string(), timeout_s }.into()
            }));
        }
    }
    operations
}

/// Ends each membership of a guest that `target` lacks, or has with another speak right.
fn derive_guest_exits(running: &Snapshot, target: &Snapshot) -> Vec<Operation> {
    let mut operations = Vec::new();
    for guest in running.iter_external_users().filter(|user| is_restored(user)) {
        for channel in running.iter_user_channels(guest) {
            let is_kept = target.channels.get(&channel.id).is_some_and(|expected| {
                expected.listeners.contains(&guest.id)
                    && expected.speakers.contains_key(&guest.id)
                        == channel.speakers.contains_key(&guest.id)
            });
            if !is_kept {
                operations.push(Operation::leave_channel(&guest.name, &channel.name));
            }
        }
    }
    operations
}
