//! Derives the change that gives people the name, number, site and badge that a directory states.

use std::collections::{BTreeSet, HashMap, HashSet};

use quayvox_routing::operation::{AddUser, ChangeBadge, RemoveUser, UpdateUser};
use quayvox_routing::{
    Applied, ApplyChangeError, Change, EntityKind, MAX_OPERATION_COUNT, NameResolver, Operation,
    Snapshot, User, UserId, check_guest_suffix, fold_number, normalize_name, normalize_spacing,
    qualify_name, transliterate_name,
};

use super::{PersonChange, PersonUpdate, SyncPreview};
use crate::RowIssue;
use crate::plan::MAX_LISTED_ISSUE_COUNT;
use crate::suggestion::NameIndex;

/// A sync that removes more of the people needs confirmation.
const MAX_UNCONFIRMED_PERCENT: usize = 1;
/// So many entirely new names are plausible in a list of any size.
const MIN_SUSPECT_RENAME_COUNT: usize = 10;
const MAX_LISTED_NAME_COUNT: usize = 10;

/// What a directory states about an employee. An absent value stays as it is, and an empty site or
/// badge removes it.
#[derive(Clone, Default)]
pub struct PersonEntry {
    pub row: Option<usize>,
    /// May be empty for an existing person.
    pub name: String,
    /// `name` lacks the first or the last name, so it renames nobody.
    pub has_partial_name: bool,
    pub number: Option<String>,
    pub site: Option<String>,
    pub badge: Option<String>,
}

/// What a plan depends on besides the routes.
pub trait SyncContext {
    fn authorize_operation(&self, operation: &Operation) -> Result<(), String>;
    /// Fails if `badge` is invalid.
    fn find_badge_owner(&self, badge: &str) -> Result<Option<UserId>, String>;
    fn has_badge(&self, user: &User) -> bool;
    fn may_be_online(&self, user: &User) -> bool;
    /// Returns the users whom `removals` would take out of a safety-critical channel that is in use,
    /// and those in an emergency.
    fn collect_held_back_users(&self, removals: &[Operation]) -> HashSet<UserId>;
}

#[derive(Default)]
pub struct SyncPlan {
    pub preview: SyncPreview,
    pub change: Change,
    /// One for each `ChangeBadge` operation of `change`. An empty one removes the badge.
    pub badges: Vec<String>,
    /// The result of `change` apart from badges, unless it is empty or the plan has an issue.
    pub applied: Option<Applied>,
    pub held_back_users: Vec<UserId>,
    /// The existing people who are employed.
    pub employed_users: HashSet<UserId>,
}

/// Ordered so that a name, a number and a badge are free before they are assigned, and so that
/// namesakes have numbers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Remove,
    Number,
    Update,
    Add,
    ReleaseBadge,
    AssignBadge,
}

struct Step<'a> {
    phase: Phase,
    row: Option<usize>,
    operation: Operation,
    badge: Option<&'a str>,
}

struct BadgeRequest<'a> {
    /// In `SyncPreview::changes`.
    change_index: usize,
    user: Option<UserId>,
    /// Denotes the person after the renames.
    reference: String,
    badge: &'a str,
    owner: Option<UserId>,
}

pub struct SyncPlanner<'a> {
    pub(super) snapshot: &'a Snapshot,
    context: &'a dyn SyncContext,
    resolver: NameResolver<'a>,
    site_index: NameIndex<'a>,
    plan: SyncPlan,
    steps: Vec<Step<'a>>,
    leavers: Vec<(&'a User, Option<usize>)>,
    badge_requests: Vec<BadgeRequest<'a>>,
    /// The row of each folded badge.
    badge_rows: HashMap<String, Option<usize>>,
    /// For each existing person who changes: the index in `SyncPreview::changes`, and the reference
    /// after the renames.
    changed_users: HashMap<UserId, (usize, String)>,
    unrelated_rename_count: usize,
}

impl<'a> SyncPlanner<'a> {
    pub fn new(snapshot: &'a Snapshot, context: &'a dyn SyncContext) -> Self {
        let preview = SyncPreview { version: snapshot.revision.version, ..SyncPreview::default() };
        Self {
            snapshot,
            context,
            resolver: NameResolver::new(snapshot),
            site_index: NameIndex::default(),
            plan: SyncPlan { preview, ..SyncPlan::default() },
            steps: Vec::new(),
            leavers: Vec::new(),
            badge_requests: Vec::new(),
            badge_rows: HashMap::new(),
            changed_users: HashMap::new(),
            unrelated_rename_count: 0,
        }
    }

    /// Returns the person who has the number of `entry`, or else its name and no number.
    pub fn find_person(&self, entry: &PersonEntry) -> Option<&'a User> {
        let by_number =
            entry.number.as_ref().and_then(|number| self.snapshot.find_user_by_number(number));
        let user = by_number.or_else(|| {
            let name = self.resolver.resolve_name(EntityKind::User, &entry.name);
            let user = self.snapshot.find_user(&name)?;
            (user.is_employee() && user.number.is_none()).then_some(user)
        });
        user.map(AsRef::as_ref)
    }

    /// Gives `user` the values of `entry`; with `None`, adds a person.
    pub fn put_person(&mut self, user: Option<&'a User>, entry: &'a PersonEntry) {
        self.plan.employed_users.extend(user.map(|user| user.id));
        if let Err((message, suggestion)) = self.plan_person(user, entry) {
            self.report_issue(entry.row, message, suggestion);
        }
    }

    pub fn remove_person(&mut self, user: &'a User, row: Option<usize>) {
        self.leavers.push((user, row));
    }

    pub(super) fn is_held_back(&self, user: &User) -> bool {
        let removal = RemoveUser { user: user.build_reference() };
        self.context.collect_held_back_users(&[removal.into()]).contains(&user.id)
    }

    pub(super) fn report_warning(&mut self, entry: &PersonEntry, message: String) {
        self.plan
            .preview
            .warnings
            .push(format!("row {}: {message}", entry.row.unwrap_or_default()));
    }

    pub(super) fn has_issue(&self) -> bool {
        self.plan.preview.issue_count > 0
    }

    pub(super) fn report_issue(
        &mut self,
        row: Option<usize>,
        message: String,
        suggestion: Option<String>,
    ) {
        let SyncPreview { issue_count, issues, .. } = &mut self.plan.preview;
        *issue_count += 1;
        if issues.len() < MAX_LISTED_ISSUE_COUNT {
            issues.push(RowIssue { row: row.unwrap_or_default(), message, suggestion });
        }
    }

    /// The error is a message and a suggestion.
    fn plan_person(
        &mut self,
        user: Option<&'a User>,
        entry: &'a PersonEntry,
    ) -> Result<(), (String, Option<String>)> {
        let PersonEntry { row, number, .. } = entry;
        let name = match (user, normalize_spacing(&entry.name)) {
            (Some(user), name) if name.is_empty() || entry.has_partial_name => {
                user.get_plain_name().into()
            }
            // An export shows the qualified name of a namesake.
            (Some(user), name) if name == *user.name => user.get_plain_name().into(),
            (None, name) if name.is_empty() => {
                return Err(("no user has the row's number, and the row has no name".into(), None));
            }
            (Some(user), name) if name == user.get_plain_name() => name.into_owned(),
            (_, name) => check_guest_suffix(&name)
                .and_then(|()| normalize_name(EntityKind::User, &name))
                .map_err(|error| (error.to_string(), None))?
                .to_string(),
        };
        let site = self.resolve_new_site(user, entry.site.as_deref())?;
        let old_number = user.and_then(|user| user.number.as_deref());
        let new_number =
            number.clone().filter(|new| old_number.map(fold_number) != Some(fold_number(new)));
        let final_number = new_number.as_deref().or(old_number).map(String::from);
        let qualify = |name: &str| {
            final_number.as_ref().map_or(name.into(), |number| qualify_name(name, number))
        };
        let mut updates = Vec::new();
        if let Some(user) = user {
            if new_number.is_some() {
                updates.push(PersonUpdate::SetNumber);
                let (user, number) = (user.build_reference(), new_number);
                let update = UpdateUser { user, number, ..UpdateUser::default() };
                self.add_step(Phase::Number, *row, update.into(), None);
            }
            let new_name = (name != user.get_plain_name()).then(|| name.clone());
            if let Some(name) = new_name.clone() {
                self.unrelated_rename_count +=
                    usize::from(!shares_word(&name, user.get_plain_name()));
                updates.push(PersonUpdate::Rename { name });
            }
            if new_name.is_some() || site.is_some() {
                let (user, site) = (qualify(user.get_plain_name()), site.clone());
                let update = UpdateUser { user, name: new_name, site, ..UpdateUser::default() };
                self.add_step(Phase::Update, *row, update.into(), None);
            }
        } else {
            updates.push(PersonUpdate::Add);
            let (name, site, number) = (name.clone(), site.clone(), new_number);
            let addition = AddUser { name, site, number, dispatcher: false, ..Default::default() };
            self.add_step(Phase::Add, *row, addition.into(), None);
        }
        updates.extend(site.map(|site| PersonUpdate::SetSite { site }));
        let new_badge = self.select_new_badge(user, entry).map_err(|message| (message, None))?;
        if updates.is_empty() && new_badge.is_none() {
            return Ok(());
        }
        let (change_index, reference) = (self.plan.preview.changes.len(), qualify(&name));
        if let Some(user) = user {
            // The steps refer to names that the snapshot does not have yet, which evade the check.
            let update = UpdateUser { user: user.name.to_string(), ..UpdateUser::default() };
            self.context.authorize_operation(&update.into()).map_err(|message| (message, None))?;
            self.changed_users.insert(user.id, (change_index, reference.clone()));
        }
        if let Some((badge, owner)) = new_badge {
            let user = user.map(|user| user.id);
            self.badge_requests.push(BadgeRequest { change_index, user, reference, badge, owner });
        }
        let user = user.map_or(name, |user| user.name.to_string());
        self.plan.preview.changes.push(PersonChange {
            row: *row,
            user,
            number: final_number,
            updates,
        });
        Ok(())
    }

    /// Returns the stored name of `site`, unless it is the home site of `user` already.
    fn resolve_new_site(
        &self,
        user: Option<&User>,
        site: Option<&str>,
    ) -> Result<Option<String>, (String, Option<String>)> {
        let (topology, home_site) = (&self.snapshot.topology, user.and_then(|user| user.site));
        let Some(name) = site.filter(|name| !name.is_empty()) else {
            return Ok(site.and(home_site).map(|_| String::new()));
        };
        let site = topology.find_site(&self.resolver.resolve_name(EntityKind::Site, name));
        let site = site.ok_or_else(|| {
            let names = topology.sites.values().map(|site| &*site.name);
            let suggestion = self.site_index.suggest_name(name, names).map(String::from);
            (format!("site {name:?} does not exist"), suggestion)
        })?;
        Ok((home_site != Some(site.id)).then(|| site.name.to_string()))
    }

    /// Returns the badge of `entry` and its present owner, unless `user` has it already.
    fn select_new_badge(
        &mut self,
        user: Option<&User>,
        entry: &'a PersonEntry,
    ) -> Result<Option<(&'a str, Option<UserId>)>, String> {
        let Some(badge) = entry.badge.as_deref().map(str::trim) else { return Ok(None) };
        if badge.is_empty() {
            return Ok(user.filter(|user| self.context.has_badge(user)).map(|_| (badge, None)));
        }
        if let Some(first_row) = self.badge_rows.insert(fold_number(badge), entry.row).flatten() {
            return Err(format!("the badge is already in row {first_row}"));
        }
        let owner = self.context.find_badge_owner(badge)?;
        Ok(user.is_none_or(|user| owner != Some(user.id)).then_some((badge, owner)))
    }

    fn add_step(
        &mut self,
        phase: Phase,
        row: Option<usize>,
        operation: Operation,
        badge: Option<&'a str>,
    ) {
        match self.context.authorize_operation(&operation) {
            Ok(()) => self.steps.push(Step { phase, row, operation, badge }),
            Err(message) => self.report_issue(row, message, None),
        }
    }

    pub fn finish_plan(mut self) -> SyncPlan {
        self.plan_confirmation();
        let removed_users = self.plan_removals();
        self.plan_badges(&removed_users);
        self.steps.sort_by_key(|step| step.phase);
        if !self.has_issue() && !self.steps.is_empty() {
            self.apply_steps();
        }
        self.plan.preview.issues.sort_by_key(|issue| issue.row);
        self.plan.preview.changes.sort_by_key(|change| change.row);
        self.plan
    }

    /// An export can be truncated, filtered, or sorted by one column only.
    fn plan_confirmation(&mut self) {
        let reasons = &mut self.plan.preview.confirmation_reasons;
        let person_count = self.snapshot.iter_employees().count();
        let exceeds_limit = |count: usize| count * 100 > person_count * MAX_UNCONFIRMED_PERCENT;
        if exceeds_limit(self.leavers.len()) {
            reasons.push(format!(
                "the file removes {} of {person_count} people, which is over {MAX_UNCONFIRMED_PERCENT}%",
                self.leavers.len()
            ));
        }
        let online = self.leavers.iter().filter(|(user, _)| self.context.may_be_online(user));
        let names = Vec::from_iter(online.map(|(user, _)| &*user.name));
        if !names.is_empty() {
            let listed = &names[..names.len().min(MAX_LISTED_NAME_COUNT)];
            let mut reason = format!("these leavers are online: {}", listed.join(", "));
            if names.len() > listed.len() {
                reason += &format!(", and {} more", names.len() - listed.len());
            }
            reasons.push(reason);
        }
        let count = self.unrelated_rename_count;
        if count >= MIN_SUSPECT_RENAME_COUNT && exceeds_limit(count) {
            reasons.push(format!(
                "{count} people get a name that shares no word with their present one, so the file's columns may be misaligned"
            ));
        }
    }

    /// Returns the leavers who are not held back.
    fn plan_removals(&mut self) -> HashSet<UserId> {
        let leavers = std::mem::take(&mut self.leavers);
        let removals = Vec::from_iter(
            leavers.iter().map(|(user, _)| RemoveUser { user: user.build_reference() }.into()),
        );
        let held_back_users = self.context.collect_held_back_users(&removals);
        let mut removed_users = HashSet::new();
        for ((user, row), operation) in leavers.into_iter().zip(removals) {
            let is_online = self.context.may_be_online(user);
            let update = if let Err(message) = self.context.authorize_operation(&operation) {
                self.report_issue(row, message, None);
                continue;
            } else if held_back_users.contains(&user.id) {
                self.plan.held_back_users.push(user.id);
                PersonUpdate::HoldBack { is_online }
            } else {
                removed_users.insert(user.id);
                self.steps.push(Step { phase: Phase::Remove, row, operation, badge: None });
                PersonUpdate::Remove { is_online }
            };
            self.plan.preview.changes.push(describe_change(user, row, update));
        }
        removed_users
    }

    /// A badge passes from its owner to the person whose entry has it. A held-back leaver keeps it,
    /// to unlock a pooled device.
    fn plan_badges(&mut self, removed_users: &HashSet<UserId>) {
        let held_back_users = BTreeSet::from_iter(self.plan.held_back_users.iter().copied());
        let mut requests = std::mem::take(&mut self.badge_requests);
        requests.retain(|request| {
            let Some(owner) = request.owner.filter(|id| held_back_users.contains(id)) else {
                return true;
            };
            let owner = self.snapshot.users[&owner].name.to_string();
            let change = &mut self.plan.preview.changes[request.change_index];
            change.updates.push(PersonUpdate::DeferBadge { owner });
            false
        });
        let reassigned_users =
            HashSet::<_>::from_iter(requests.iter().filter_map(|request| request.user));
        for BadgeRequest { change_index, reference, badge, owner, .. } in requests {
            let changes = &mut self.plan.preview.changes;
            let update =
                if badge.is_empty() { PersonUpdate::RemoveBadge } else { PersonUpdate::SetBadge };
            changes[change_index].updates.push(update);
            let row = changes[change_index].row;
            if let Some(owner) = owner.filter(|id| !removed_users.contains(id)) {
                let (owner, changed) =
                    (&self.snapshot.users[&owner], self.changed_users.get(&owner));
                match changed {
                    _ if reassigned_users.contains(&owner.id) => {}
                    Some((index, _)) => changes[*index].updates.push(PersonUpdate::RemoveBadge),
                    None => changes.push(describe_change(owner, None, PersonUpdate::RemoveBadge)),
                }
                let user =
                    changed.map_or_else(|| owner.build_reference(), |(_, name)| name.clone());
                self.add_step(Phase::ReleaseBadge, row, ChangeBadge { user }.into(), Some(""));
            }
            let operation = ChangeBadge { user: reference }.into();
            self.steps.push(Step { phase: Phase::AssignBadge, row, operation, badge: Some(badge) });
        }
    }

    /// Reports each step that clashes with another user's name or number.
    fn apply_steps(&mut self) {
        let steps = std::mem::take(&mut self.steps);
        self.plan.badges = steps.iter().filter_map(|step| step.badge).map(String::from).collect();
        let (rows, operations): (Vec<_>, _) =
            steps.into_iter().map(|step| (step.row, step.operation)).unzip();
        let mut change = Change { operations };
        // The badges come last, and clash with nothing, so the check omits all but the first.
        let checked_count = match change.operations.len() {
            count @ ..=MAX_OPERATION_COUNT => count - self.plan.badges.len().saturating_sub(1),
            count => count,
        };
        let unchecked = change.operations.split_off(checked_count);
        match self.snapshot.apply_change(&change) {
            Ok(applied) => {
                change.operations.extend(unchecked);
                (self.plan.change, self.plan.applied) = (change, Some(applied));
            }
            Err(ApplyChangeError::Operation { .. }) => {
                // Applying each step by itself is slower, but finds every row that clashes.
                let (mut snapshot, mut failed_rows) = (self.snapshot.clone(), HashSet::new());
                for (row, operation) in rows.into_iter().zip(change.operations) {
                    match snapshot.apply_change(&operation.into()) {
                        Ok(applied) => snapshot = applied.snapshot,
                        Err(ApplyChangeError::Operation { error, .. })
                            if failed_rows.insert(row) =>
                        {
                            self.report_issue(row, error.to_string(), None);
                        }
                        Err(_) => {}
                    }
                }
            }
            Err(error) => {
                let message = format!("{error}; apply the file in parts, with --partial");
                self.report_issue(rows.last().copied().flatten(), message, None);
            }
        }
    }
}

fn describe_change(user: &User, row: Option<usize>, update: PersonUpdate) -> PersonChange {
    let number = user.number.as_deref().map(String::from);
    PersonChange { row, user: user.name.to_string(), number, updates: vec![update] }
}

pub(super) fn shares_word(name: &str, other: &str) -> bool {
    let [name, other] = [name, other].map(transliterate_name);
    let is_separator = |character: char| !character.is_alphanumeric();
    let mut words = name.split(is_separator).filter(|word| !word.is_empty());
    words.any(|word| other.split(is_separator).any(|other| other == word))
}
