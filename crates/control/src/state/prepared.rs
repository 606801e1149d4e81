//! Checks and applies a large change ahead of its log entry. The entry then repeats the checks only
//! for the users who have changed meanwhile. See `journal/large-changes.md`.
//!
//! The result is that of an unprepared entry. Whatever could differ, and each rejection, falls back
//! to that path.

use std::borrow::Cow;

use quayvox_routing::{Applied, PreparedChange, Usage, Version};

use super::changes::{check_losses, check_sites};
use super::inverse::InverseParts;
use super::merge::rebase_remainder;
use super::relay_copy::build_recovery_update;
use crate::*;

pub struct PreparedRequest {
    /// As the change sees it: a scheduled one runs as its author.
    request: Request,
    change: PreparedChange,
    inverse: InverseParts,
    usage: Usage,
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
        if !request.has_rule(Rule::CurrentCommands)
            || command.badges.is_some()
            || command.revoked_user.is_some()
        {
            return None;
        }
        let max_version = command.base_version.map_or(before.revision.version, Version);
        let change = PreparedChange::new(before, command.change.clone(), max_version)?;
        let preview = change.build_preview();
        let check_change = || {
            if !request.sites.is_empty() {
                check_sites(&request, &change.decode_prepared_operations(), before, &preview)
                    .ok()?;
            }
            if command.is_unconfirmed {
                check_losses(command, before, &preview).ok()?;
            }
            let mut enrolments = self.enrolments.clone();
            enrolments.record_headsets(&request.build_origin()?, before, &preview).ok()?;
            enrolments.headsets.ptr_eq(&self.enrolments.headsets).then_some(())?;
            self.usage.clone().get_usage(before).check_limits(before, &preview).ok()
        };
        // Each takes about a fifth of the preparation.
        let (inverse, usage) = std::thread::scope(|scope| {
            let checks = std::thread::Builder::new().spawn_scoped(scope, check_change).ok()?;
            InverseParts::new(&request, before, &preview).zip(checks.join().ok()?)
        })?;
        Some(PreparedRequest { request: request.into_owned(), change, inverse, usage })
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
        let PreparedRequest { change, inverse, mut usage, .. } = prepared;
        let is_revocation = state.begin_change(request, command).ok()?;
        let recovery = build_recovery_update(&state, request, is_revocation);
        let remainder = change.select_remainder(before)?;
        let mut retained = remainder.change.clone();
        if let Some(base) = command.base_version {
            state.check_base_version(Version(base)).ok()?;
            if base < version {
                retained = rebase_remainder(&state, request, command, retained, base).ok()?;
            }
        }
        let partial = before.apply_remainder(&retained, Some(recovery)).ok()?;
        check_sites(request, &retained, before, &partial).ok()?;
        if command.is_unconfirmed {
            check_losses(command, before, &partial).ok()?;
        }
        state.enrolments.record_headsets(&request.build_origin()?, before, &partial).ok()?;
        let inverse =
            inverse.merge_parts(&InverseParts::new(request, before, &partial)?, &remainder);
        let may_relocate = change.has_site_edit(&remainder);
        let applied = before.complete_change(change, &remainder, &partial, &mut usage)?;
        let relocating: &Applied = if may_relocate { &applied } else { &partial };
        state.enrolments.remove_tokens_of_moved_users(&state.principals, before, relocating);
        state.usage.set_usage(&applied.snapshot, usage);
        state.install_with_inverse(request, applied, inverse);
        *self = state;
        Some(())
    }
}
