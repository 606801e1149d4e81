//! Validates a routing change: its preconditions and the actor's site limit.

pub(super) mod calls;

use std::collections::BTreeSet;

use quayvox_routing::{
    Applied, ApplyChangeError, Change, Channel, EntityKind, NameUse, Operation, RecoveryUpdate,
    SiteId, Snapshot, User, UserKind, Version, collect_route_losses, describe_operation, fold_name,
};

use super::guests::check_new_names;
use super::merge::rebase_change;
use super::node_rules::check_nodes;
use super::replay::Rule;
use super::validation::reject_as_invalid;
use crate::*;

/// In characters.
const MAX_DESCRIPTION_LENGTH: usize = 500;

impl State {
    /// Fails unless the current routes descend from those of `base_version`.
    pub fn check_base_version(&self, base_version: Version) -> Result<(), Rejection> {
        let current = self.snapshot.revision.version;
        if base_version > current {
            return Err(RejectionKind::Conflict.with_message(format!(
                "base_version is {base_version}, but the current version is {current}; review the current routes first"
            )));
        }
        self.check_lineage(base_version)
    }

    /// Fails if `version` precedes the first version of the current lineage.
    pub fn check_lineage(&self, version: Version) -> Result<(), Rejection> {
        match self.snapshot.recovery.replaced_revisions.get_max() {
            Some((first, _)) if version < first.version => {
                Err(RejectionKind::Conflict.with_message(format!(
                    "version {version} is from before a recovery of the cluster; review the current routes first"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Returns the next version, without installing it.
pub(super) fn prepare_change(
    state: &State,
    request: &Request,
    command: &ChangeCommand,
    recovery: RecoveryUpdate,
) -> Result<Applied, Rejection> {
    let before = &state.snapshot;
    let mut change = decode_expected_change(before, command)?;
    if let Some(base) = command.base_version {
        state.check_base_version(Version(base))?;
    }
    if let Some(base) = command.base_version.filter(|base| *base < before.revision.version.0) {
        change = rebase_change(state, request, change, base, command.conflict_rule())?;
    }
    if change.operations.is_empty() && (command.revoked_user.is_some() || command.restore.is_some())
    {
        return Ok(before.apply_empty_change(recovery));
    }
    let applied = before
        .apply_requested_change(&change, Some(recovery))
        .map_err(|error| reject_change(&change, error))?;
    check_guest_names(request, command, before, &change)?;
    check_sites(request, &change, before, &applied)?;
    if command.is_unconfirmed {
        check_losses(command, before, &applied)?;
    }
    check_enrolments_and_nodes(request, before, &applied)?;
    let operations = calls::derive_continuations(state, &applied);
    if !operations.is_empty() {
        change.operations.extend(operations);
        let recovery = applied.delta.get_recovery().cloned();
        return before.apply_requested_change(&change, recovery).map_err(reject_as_invalid);
    }
    Ok(applied)
}

/// A restore returns the names that an earlier release allowed.
pub(super) fn check_guest_names(
    request: &Request,
    command: &ChangeCommand,
    before: &Snapshot,
    change: &Change,
) -> Result<(), Rejection> {
    if !request.has_rule(Rule::GuestNames) || command.restore.is_some() {
        return Ok(());
    }
    check_new_names(before, change).map_err(|error| reject_change(change, error))
}

/// Fails if `command.expected_version` is not that of `before`.
pub(super) fn decode_expected_change(
    before: &Snapshot,
    command: &ChangeCommand,
) -> Result<Change, Rejection> {
    let change = Change::decode(&command.change).map_err(reject_as_invalid)?;
    let current = before.revision.version.0;
    if let Some(expected) = command.expected_version.filter(|expected| *expected != current) {
        let message =
            format!("expected_version is {expected}, but the current version is {current}");
        return Err(RejectionKind::Conflict.with_message(message));
    }
    Ok(change)
}

pub(super) fn reject_change(change: &Change, error: ApplyChangeError) -> Rejection {
    reject_as_invalid(describe_change_error(change, error))
}

pub(super) fn check_enrolments_and_nodes(
    request: &Request,
    before: &Snapshot,
    applied: &Applied,
) -> Result<(), Rejection> {
    if !matches!(request.command, Some(Command::StartVoice(_))) {
        let is_new = |user: &User| user.headsets.iter().any(|id| !before.is_enrolled(user.id, *id));
        if let Some(user) = applied.snapshot.iter_browser_users().find(|user| is_new(user)) {
            return Err(reject_enrolment(user));
        }
    }
    check_nodes(&before.topology, &applied.snapshot.topology, request.availability.as_ref())
}

/// Fails if a change that committed after the risk check of `command` has given it a new risk.
pub(super) fn check_losses(
    command: &ChangeCommand,
    before: &Snapshot,
    applied: &Applied,
) -> Result<(), Rejection> {
    let losses =
        collect_route_losses(before, [before, &applied.snapshot], &applied.affected, |_, _, _| {
            true
        });
    let idle_channels = BTreeSet::from_iter(&command.idle_channels);
    match losses.iter().find(|(id, _)| !idle_channels.contains(&id.0)) {
        Some((id, _)) => Err(RejectionKind::Conflict.with_message(format!(
            "safety-critical channel {:?} has just changed, so this may need confirmation; review that change first",
            before.channels[id].name
        ))),
        None => Ok(()),
    }
}

/// For a user that is not enrollable.
pub fn reject_enrolment(user: &User) -> Rejection {
    let message = match user.kind {
        UserKind::Browser => {
            format!("{:?} is a browser user; only its console session can use it", user.name)
        }
        _ => format!("the {} {:?} has no device to enrol", user.profile, user.name),
    };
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
            Operation::AddExternalUser(add) if add.site.is_none() => {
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

/// The automatic sizing of sites, which any change can cause, is no such edit.
pub(super) fn has_topology_edit(request: &Request, applied: &Applied) -> bool {
    let is_sizing = |change: Change| !change.operations.iter().any(Operation::changes_topology);
    applied.affected.topology
        && !(request.has_rule(Rule::ExemptSizing)
            && applied.delta.decode_change().is_ok_and(is_sizing))
}

/// Checks the change's effect instead of its operations, which can rename what they refer to.
pub(super) fn check_sites(
    request: &Request,
    change: &Change,
    before: &Snapshot,
    applied: &Applied,
) -> Result<(), Rejection> {
    if request.sites.is_empty() {
        return Ok(());
    }
    if has_topology_edit(request, applied) {
        let message =
            format!("{:?} is limited to sites, and may not change sites or nodes", request.actor);
        return Err(RejectionKind::Forbidden.with_message(message));
    }
    let (limit, sides) = (SiteLimit::from(request), [before, &applied.snapshot]);
    // Neither a new user's namesake nor a `Speaker` copy needs a right.
    let exempts_copies = request.has_rule(Rule::ExactSiteLimits);
    // An operation that repeats a value has no effect to check, but blocks the undo of that value.
    for operation in change.operations.iter().filter(|_| request.has_rule(Rule::ExactSiteLimits)) {
        use Operation::*;
        if let Mute(_) | Unmute(_) | Join(_) | UpdateUser(_) | UpdateChannel(_) | AddPatch(_)
        | SignIn(_) = operation
        {
            limit.check_operation(before, operation)?;
        }
    }
    let operations = change.operations.iter();
    let names = operations
        .filter(|operation| !(exempts_copies && matches!(operation, Operation::AddUser(_))))
        .filter_map(Operation::get_user_name);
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
    let mut named_channels = BTreeSet::new();
    for operation in &change.operations {
        operation.visit_names(|kind, _, name| {
            if kind == EntityKind::Channel {
                named_channels.extend(before.find_channel(name).map(|channel| channel.id));
            }
        });
    }
    for id in applied.affected.channels.iter().filter(|id| !id.is_call()) {
        let channels = sides.map(|side| side.channels.get(id));
        if let [Some(old), Some(new)] = channels
            && exempts_copies
            && !named_channels.contains(id)
            && has_same_settings_and_members(old, new)
        {
            continue;
        }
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

fn has_same_settings_and_members(old: &Channel, new: &Channel) -> bool {
    let [old_settings, new_settings] = [old, new].map(Channel::collect_settings);
    old_settings == new_settings
        && old.listeners == new.listeners
        && old.speakers.keys().eq(new.speakers.keys())
}

#[cfg(test)]
mod tests {
    use quayvox_routing::Lineage;
    use quayvox_routing::operation::{AddChannel, AddDevice, AddUser, RemoveUser, UpdateUser};

    use super::*;

    fn add_person(name: &str, number: &str, site: &str) -> Operation {
        let (number, site) = (Some(number.into()), Some(site.into()));
        AddUser { name: name.into(), number, site, dispatcher: false, ..Default::default() }.into()
    }

    /// Anna of North, and Jens of South, speak in South's channel Tower, at version 1.
    fn create_state() -> State {
        let tower =
            AddChannel { name: "Tower".into(), site: Some("South".into()), ..Default::default() };
        let mut operations = Vec::from(["North", "South"].map(Operation::add_site));
        operations.push(tower.into());
        for (name, number, site) in [("Anna", "1", "North"), ("Jens", "2", "South")] {
            let join = Operation::join_channel(name, "Tower", false);
            operations.extend([add_person(name, number, site), join]);
        }
        let applied = Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap();
        State::new(&applied.snapshot, "token")
    }

    #[test]
    fn site_limit_ignores_side_effects_on_namesakes_and_speaker_entries() {
        let rename =
            UpdateUser { user: "Anna".into(), name: Some("Ann".into()), ..Default::default() };
        for (operation, is_allowed) in [
            (Operation::mute_user("Anna"), true),
            (rename.into(), true),
            (add_person("Jens", "3", "North"), true),
            (add_person("Jens", "3", "South"), false),
            (Operation::mute_user("Jens"), false),
            (Operation::join_channel("Anna", "Tower", true), false),
            (Operation::leave_channel("Anna", "Tower"), false),
            (RemoveUser { user: "Anna".into() }.into(), false),
        ] {
            let results = [2, 3].map(|rules_version| {
                let mut state = create_state();
                let sites = vec![state.snapshot.topology.find_site("North").unwrap().id.0];
                let request = Request::new("key", &Change::from(operation.clone()));
                state.apply_request(&Request { sites, rules_version, ..request }).is_ok()
            });
            assert_eq!(results, [false, is_allowed], "{operation:?}");
        }
    }

    #[test]
    fn no_person_or_device_gets_a_guests_name_but_an_earlier_one_stays() {
        let rename = |user: &str, name: &str| {
            UpdateUser { user: user.into(), name: Some(name.into()), ..Default::default() }.into()
        };
        for (operation, is_allowed) in [
            (Operation::add_user("Bo (guest)"), false),
            (Operation::add_user("Bo(GUEST) "), false),
            (AddDevice { label: "A17 (guest)".into(), ..Default::default() }.into(), false),
            (rename("Anna", "Anna (Guest)"), false),
            (rename("Ben (guest)", "Ben (guest)"), true),
            (rename("Ben (guest)", "Ben"), true),
            (Operation::add_user("Bo Guest"), true),
        ] {
            let results = [3, 4].map(|rules_version| {
                let mut state = create_state();
                let earlier = Request::new("earlier", &Operation::add_user("Ben (guest)").into());
                state.apply_request(&Request { rules_version: 3, ..earlier }).unwrap();
                let request = Request::new("key", &Change::from(operation.clone()));
                state.apply_request(&Request { rules_version, ..request }).is_ok()
            });
            assert_eq!(results, [true, is_allowed], "{operation:?}");
        }
    }

    #[test]
    fn site_limit_covers_an_operation_that_repeats_a_value() {
        for operation in [
            Operation::unmute_user("Jens"),
            Operation::join_channel("Jens", "Tower", false),
            Operation::join_channel("Anna", "Tower", false),
        ] {
            let results = [2, 3].map(|rules_version| {
                let mut state = create_state();
                let sites = vec![state.snapshot.topology.find_site("North").unwrap().id.0];
                let request = Request::new("key", &Change::from(operation.clone()));
                state.apply_request(&Request { sites, rules_version, ..request }).is_ok()
            });
            assert_eq!(results, [true, false], "{operation:?}");
        }
    }

    #[test]
    fn roster_that_sets_a_site_or_speak_right_conflicts_only_with_the_same_edit() {
        let update =
            UpdateUser { user: "Anna".into(), site: Some("South".into()), ..Default::default() };
        for rule in [ConflictRule::SameMembership, ConflictRule::SkipSuperseded] {
            for operation in [update.clone().into(), Operation::join_channel("Anna", "Tower", true)]
            {
                let results = [Operation::mute_user("Anna"), operation.clone()].map(|concurrent| {
                    let mut state = create_state();
                    state.apply_request(&Request::new("first", &Change::from(concurrent))).unwrap();
                    let command = ChangeCommand {
                        base_version: Some(1),
                        conflict_rule: rule.into(),
                        ..ChangeCommand::new(&operation.clone().into())
                    };
                    state.apply_request(&Request::new("second", command)).is_ok()
                });
                assert_eq!(results, [true, false], "{operation:?}");
            }
        }
    }
}
