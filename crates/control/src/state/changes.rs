//! Validates a routing change: its preconditions and the actor's site limit.

use std::collections::BTreeSet;

use quayvox_routing::{
    Applied, ApplyChangeError, Change, EntityKind, NameUse, Operation, RecoveryUpdate, SiteId,
    Snapshot, User, UserKind, describe_operation, fold_name,
};

use super::merge::{check_channel_edits, check_membership_edits, merge_change};
use super::node_rules::check_nodes;
use super::validation::reject_as_invalid;
use crate::*;

/// In characters.
const MAX_DESCRIPTION_LENGTH: usize = 500;

/// Returns the next version, without installing it.
pub(super) fn prepare_change(
    state: &State,
    request: &Request,
    command: &ChangeCommand,
    recovery: RecoveryUpdate,
) -> Result<Applied, Rejection> {
    let before = &state.snapshot;
    let mut change = Change::decode(&command.change).map_err(reject_as_invalid)?;
    let current = before.revision.version.0;
    if let Some(expected) = command.expected_version.filter(|expected| *expected != current) {
        let message =
            format!("expected_version is {expected}, but the current version is {current}");
        return Err(RejectionKind::Conflict.with_message(message));
    }
    if let Some(base) = command.base_version.filter(|base| *base < current) {
        change = merge_change(state, change, base, command.conflict_rule())?;
        if request.has_format_3_rules() {
            check_channel_edits(state, &change, base)?;
            if command.conflict_rule() == crate::ConflictRule::SameMembership {
                check_membership_edits(state, &change, base)?;
            }
        }
    }
    if change.operations.is_empty() && command.revoked_user.is_some() {
        return Ok(before.apply_empty_change(recovery));
    }
    let applied = before
        .apply_requested_change(&change, Some(recovery), request.has_format_3_rules())
        .map_err(|error| reject_as_invalid(describe_change_error(&change, error)))?;
    check_sites(request, &change, before, &applied)?;
    if !matches!(request.command, Some(Command::StartVoice(_))) {
        let is_new = |user: &User| user.headsets.iter().any(|id| !before.is_enrolled(user.id, *id));
        if let Some(user) = applied.snapshot.iter_browser_users().find(|user| is_new(user)) {
            return Err(reject_browser_enrolment(user));
        }
    }
    check_nodes(&before.topology, &applied.snapshot.topology, request.availability.as_ref())?;
    Ok(applied)
}

pub(super) fn reject_browser_enrolment(user: &User) -> Rejection {
    let message = format!("{:?} is a browser user; only its console session can use it", user.name);
    RejectionKind::Forbidden.with_message(message)
}

/// Names the failed operation by what it does, and by its position if `change` has several.
pub fn describe_change_error(change: &Change, error: ApplyChangeError) -> String {
    let ApplyChangeError::Operation { index, error } = error else { return error.to_string() };
    let description = describe_operation(&change.operations[index]);
    let printable = description.chars().filter(|character| !character.is_control());
    let description: String = printable.take(MAX_DESCRIPTION_LENGTH).collect();
    match change.operations.len() {
        1 => format!("cannot {description}: {error}"),
        count => format!("cannot {description} (step {} of {count}): {error}", index + 1),
    }
}

/// The sites that an actor may change.
#[derive(Clone, Copy)]
pub struct SiteLimit<'a> {
    pub actor: &'a str,
    /// Site ids; empty means all.
    pub sites: &'a [u32],
}

impl<'a> From<&'a Request> for SiteLimit<'a> {
    fn from(request: &'a Request) -> Self {
        Self { actor: &request.actor, sites: &request.sites }
    }
}

impl SiteLimit<'_> {
    /// An entity with no site belongs to all sites, so only an actor with no limit may change it.
    pub fn check_site(self, kind: &str, name: &str, site: Option<SiteId>) -> Result<(), Rejection> {
        if self.sites.is_empty() || site.is_some_and(|site| self.sites.contains(&site.0)) {
            return Ok(());
        }
        let message =
            format!("{kind} {name:?} is outside the sites that {:?} may change", self.actor);
        Err(RejectionKind::Forbidden.with_message(message))
    }

    /// An account may change its own browser user, which has no home site if it has several.
    fn owns_user(self, user: &User) -> bool {
        user.kind == UserKind::Browser
            && fold_name(&user.name) == fold_name(&get_browser_user_name(self.actor))
    }

    /// Checks an operation that does not apply now, as in a preview, a schedule or a retry, by the
    /// entities of `snapshot` that it names.
    pub fn check_operation(
        self,
        snapshot: &Snapshot,
        operation: &Operation,
    ) -> Result<(), Rejection> {
        let mut result = match operation {
            _ if self.sites.is_empty() => return Ok(()),
            Operation::AddUser(add) if add.site.is_none() => {
                self.check_site("user", &add.name, None)
            }
            Operation::AddChannel(add) if add.site.is_none() => {
                self.check_site("channel", &add.name, None)
            }
            Operation::AddDevice(add) if add.site.is_none() => {
                self.check_site("device", &add.label, None)
            }
            _ => Ok(()),
        };
        operation.visit_names(|kind, name_use, name| {
            let site = match kind {
                _ if name_use == NameUse::Assignment => None,
                EntityKind::User => snapshot
                    .find_user(name)
                    .filter(|user| !self.owns_user(user))
                    .map(|user| user.site),
                EntityKind::Channel => snapshot
                    .find_channel(name)
                    .map(|channel| channel.site)
                    .filter(|site| site.is_some() || operation.get_user_name().is_none()),
                EntityKind::Site => Some(snapshot.topology.find_site(name).map(|site| site.id)),
                EntityKind::Node => Some(None),
            };
            if let (Ok(()), Some(site)) = (&result, site) {
                result = self.check_site(&kind.to_string(), name, site);
            }
        });
        result
    }
}

/// Checks the change's effect instead of its operations, which can rename what they refer to.
fn check_sites(
    request: &Request,
    change: &Change,
    before: &Snapshot,
    applied: &Applied,
) -> Result<(), Rejection> {
    if request.sites.is_empty() {
        return Ok(());
    }
    if applied.affected.topology {
        let message =
            format!("{:?} is limited to sites, and may not change sites or nodes", request.actor);
        return Err(RejectionKind::Forbidden.with_message(message));
    }
    let (limit, sides) = (SiteLimit::from(request), [before, &applied.snapshot]);
    let names = change.operations.iter().filter_map(Operation::get_user_name);
    let named = BTreeSet::from_iter(names.filter_map(|name| Some(before.find_user(name)?.id)));
    for id in &applied.affected.users {
        let [old, new] = sides.map(|side| side.users.get(id));
        // A namesake, a holder, the other party of a call, or a member of a patch.
        let is_side_effect = old.zip(new).is_some_and(|(old, new)| {
            let get_fields =
                |user: &User| (user.muted, user.site, user.dispatcher, user.badge_serial);
            let has_same_right = |channel: &_| {
                let [old, new] = sides.map(|side| side.get_speak_right(*id, *channel));
                old == new
            };
            (old.get_plain_name(), &old.number, &old.headsets, get_fields(old))
                == (new.get_plain_name(), &new.number, &new.headsets, get_fields(new))
                && (old.kind == UserKind::Browser
                    || (old.channels == new.channels && old.channels.iter().all(has_same_right)))
        });
        for user in old.into_iter().chain(new).filter(|user| !limit.owns_user(user)) {
            if named.contains(id) || !is_side_effect {
                let kind = if user.kind == UserKind::Device { "device" } else { "user" };
                limit.check_site(kind, &user.name, user.site)?;
            }
        }
    }
    for id in applied.affected.channels.iter().filter(|id| !id.is_call()) {
        let channels = sides.map(|side| side.channels.get(id));
        let [old, new] = channels.map(|channel| Some(channel?.collect_settings()));
        // A permitted user may join and leave a channel that has no site.
        for channel in channels.into_iter().flatten() {
            if channel.site.is_some() || old != new {
                limit.check_site("channel", &channel.name, channel.site)?;
            }
        }
    }
    Ok(())
}
