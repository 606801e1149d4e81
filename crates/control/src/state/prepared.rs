//! Checks and applies a large change ahead of its log entry. The entry then repeats the checks only
//! for the users who have changed meanwhile. See `journal/large-changes.md`.
//!
//! The result is that of an unprepared entry. Whatever could differ, and each rejection, falls back
//! to that path.

use std::borrow::Cow;

use imbl::ordmap::DiffItem;
use quayvox_routing::{Affected, Applied, PreparedChange, Snapshot, Usage, UserId, Version};

use super::changes::calls::derive_continuations;
use super::changes::{check_enrolments_and_nodes, check_guest_names, check_losses, check_sites};
use super::inverse::InverseParts;
use super::merge::rebase_remainder;
use super::relay_copy::build_recovery_update;
use crate::*;

pub struct PreparedRequest {
    /// As the change sees it: a scheduled one runs as its author.
    request: Request,
    change: PreparedChange,
    /// `None` if only the commit can derive it.
    inverse: Option<InverseParts>,
    usage: Usage,
    /// Before and after the change, if it assigns any.
    badges: Option<[Badges; 2]>,
    /// The users whose headsets the change edits. Their records have the time of the commit.
    enrolled_users: Vec<UserId>,
}

impl Request {
    pub(crate) fn get_change_command(&self) -> Option<&ChangeCommand> {
        match self.command.as_ref()? {
            Command::Change(command) => Some(command),
            Command::RunScheduled(run) => run.change.as_ref(),
            _ => None,
        }
    }
}

impl PreparedRequest {
    pub(crate) fn has_key(&self, key: &str) -> bool {
        self.request.key == key
    }

    fn matches_request(&self, request: &Request) -> bool {
        let Request { actor, sites, rules_version, command, .. } = &self.request;
        (actor, sites, rules_version, command)
            == (&request.actor, &request.sites, &request.rules_version, &request.command)
    }
}

/// The inverse of a rename has a temporary name, which derives from the hash at the commit. A
/// channel needs one only if it has taken another's name.
fn has_rename(before: &Snapshot, applied: &Applied) -> bool {
    let mut channels =
        applied.affected.channels.iter().filter(|id| before.channels.contains_key(*id));
    channels.any(|id| {
        let new = applied.snapshot.channels.get(id);
        new.and_then(|new| before.find_channel(&new.name)).is_some_and(|owner| owner.id != *id)
    }) || applied.affected.users.iter().any(|id| {
        let sides = before.users.get(id).zip(applied.snapshot.users.get(id));
        sides.is_some_and(|(old, new)| {
            (old.get_plain_name(), &old.number) != (new.get_plain_name(), &new.number)
        })
    })
}

impl State {
    /// Returns `None` if `request` is no change that can be prepared, or is likely to be rejected.
    pub fn prepare_request(&self, request: &Request) -> Option<PreparedRequest> {
        let mut request = Cow::Borrowed(request);
        if let Some(Command::RunScheduled(run)) = &request.command {
            let schedule = self.schedules.find_pending(&run.id)?;
            let request = request.to_mut();
            (request.actor, request.sites) = (schedule.actor.clone(), schedule.sites.clone());
        }
        let (before, command) = (&self.snapshot, request.get_change_command()?);
        if !request.has_rule(Rule::CurrentCommands) || command.revoked_user.is_some() {
            return None;
        }
        let max_version = command.base_version.map_or(before.revision.version, Version);
        let change = PreparedChange::new(before, command.change.clone(), max_version)?;
        let preview = change.build_preview();
        let check_change = || {
            if !request.sites.is_empty() {
                // The check resolves the names of channels in `before`.
                (!change.edits_existing_channels()).then_some(())?;
                check_sites(&request, &change.decode_prepared_operations(), before, &preview)
                    .ok()?;
            }
            if change.edits_identities() {
                let operations = preview.delta.decode_change().ok()?;
                check_guest_names(&request, command, before, &operations).ok()?;
            }
            if command.is_unconfirmed {
                check_losses(command, before, &preview).ok()?;
            }
            let mut enrolments = self.enrolments.clone();
            enrolments.record_headsets(&request.build_origin()?, before, &preview).ok()?;
            let records = self.enrolments.headsets.diff(&enrolments.headsets);
            let mut users = Vec::from_iter(records.map(|item| match item {
                DiffItem::Add(key, _) | DiffItem::Remove(key, _) => key.0,
                DiffItem::Update { new: (key, _), .. } => key.0,
            }));
            users.dedup();
            Some((self.usage.clone().get_usage(before).check_limits(before, &preview).ok()?, users))
        };
        // Each takes about a fifth of the preparation.
        let (inverse, badges, (usage, enrolled_users)) = std::thread::scope(|scope| {
            let checks = std::thread::Builder::new().spawn_scoped(scope, check_change).ok()?;
            let badges = match command.badges.as_deref() {
                Some(hashes) => Some(self.prepare_badges(&preview, hashes)?),
                None => None,
            };
            let inverse = (!has_rename(before, &preview))
                .then(|| InverseParts::new(&request, before, &preview));
            Some((inverse.flatten(), badges, checks.join().ok()??))
        })?;
        let request = request.into_owned();
        Some(PreparedRequest { request, change, inverse, usage, badges, enrolled_users })
    }

    /// Returns `None` if an assignment fails, or repeats a badge and so alters the change.
    fn prepare_badges(&self, preview: &Applied, hashes: &BadgeHashes) -> Option<[Badges; 2]> {
        let badges = self.badges.apply_change(preview, Some(hashes)).ok()?;
        (!badges.has_repeated_hash(&self.badges)).then(|| [self.badges.clone(), badges])
    }

    /// Returns `None`, and changes nothing, if `command` must apply unprepared.
    pub(super) fn commit_prepared(
        &mut self,
        request: &Request,
        command: &ChangeCommand,
        prepared: PreparedRequest,
    ) -> Option<()> {
        let (before, mut state) = (&self.snapshot, self.clone());
        let version = before.revision.version.0;
        if !prepared.matches_request(request)
            || command.expected_version.is_some_and(|expected| expected != version)
        {
            return None;
        }
        let PreparedRequest { change, inverse, mut usage, badges, enrolled_users, .. } = prepared;
        if let Some([base, result]) = badges {
            (base == self.badges).then_some(())?;
            state.badges = result;
        }
        let is_revocation = state.begin_change(request, command).ok()?;
        let recovery = build_recovery_update(&state, request, is_revocation);
        let remainder = change.select_remainder(before)?;
        let checks_names = command.base_version.is_some() || !request.sites.is_empty();
        if checks_names && change.has_aliased_user(&remainder) {
            return None;
        }
        let mut retained = remainder.change.clone();
        if let Some(base) = command.base_version {
            state.check_base_version(Version(base)).ok()?;
            if base < version {
                retained = rebase_remainder(&state, request, command, retained, base).ok()?;
            }
        }
        let partial = before.apply_remainder(&change, (&remainder, &retained), Some(recovery))?;
        check_sites(request, &retained, before, &partial).ok()?;
        if command.is_unconfirmed {
            check_losses(command, before, &partial).ok()?;
        }
        check_enrolments_and_nodes(request, before, &partial).ok()?;
        derive_continuations(self, &partial).is_empty().then_some(())?;
        let parts = inverse.filter(|_| !has_rename(before, &partial));
        let inverse = parts.map(|parts| {
            parts.merge_parts(&InverseParts::new(request, before, &partial)?, &remainder)
        });
        let may_relocate = change.has_site_edit(&remainder);
        let applied = before.complete_change(change, &remainder, &partial, &mut usage)?;
        let inverse =
            inverse.unwrap_or_else(|| InverseParts::new(request, before, &applied)?.into_bytes());
        let mut users = [enrolled_users, partial.affected.users.clone()].concat();
        users.sort_unstable();
        users.dedup();
        let enrolling = Applied {
            affected: Affected { users, ..Affected::default() },
            snapshot: applied.snapshot.clone(),
            delta: applied.delta.clone(),
        };
        let revocation_count = state.enrolments.revocation_count;
        // Either would add operations or a credential list to the change.
        if !state.enrolments.replace_units(before, &enrolling).is_empty()
            || state.enrolments.revocation_count != revocation_count
        {
            return None;
        }
        state.enrolments.record_headsets(&request.build_origin()?, before, &enrolling).ok()?;
        let relocating: &Applied = if may_relocate { &applied } else { &partial };
        state.enrolments.remove_tokens_of_moved_users(&state.principals, before, relocating);
        state.usage.set_usage(&applied.snapshot, usage);
        state.install_with_inverse(request, applied, inverse);
        *self = state;
        Some(())
    }
}
