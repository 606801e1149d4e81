//! Compares a roster with a snapshot, and derives the operations that make them agree.

use std::collections::{BTreeMap, HashMap, HashSet};

use quayvox_routing::operation::{AddChannel, AddUser, UpdateUser};
use quayvox_routing::{
    ApplyChangeError, ChannelId, EntityKind, MAX_CHANNELS_PER_USER, MAX_OPERATION_COUNT,
    NameResolver, Operation, Snapshot, User, UserId, check_guest_suffix, fold_name, fold_number,
    normalize_name, normalize_spacing, qualify_name,
};
use serde::{Deserialize, Serialize};

use crate::identity::{Identity, resembles_name};
use crate::parse::Entry;
use crate::suggestion::NameIndex;
use crate::{ChannelFlags, InvalidRoster, Membership, Roster, RosterPreview, RowIssue, UserChange};

pub(crate) const MAX_LISTED_ISSUE_COUNT: usize = 100;
/// Enough for 1,000 new users beside 10,000. Further new users get no `similar_user`.
const MAX_COMPARISON_COUNT: usize = 10_000_000;

/// Without these, an unknown name is an issue, so that a typing error creates nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PlanOptions {
    /// Also gives a user who has no employee number that of the row.
    pub create_users: bool,
    pub create_channels: bool,
}

pub struct Plan {
    pub preview: RosterPreview,
    /// The existing users that have a valid row, including one that changes nothing.
    pub listed_users: HashSet<UserId>,
    /// With [`Roster::replaces_members`], the channels whose members the roster states.
    pub replaced_channels: HashSet<ChannelId>,
    pub(crate) operations: Vec<Operation>,
    /// The first issue of each row.
    invalid_rows: BTreeMap<usize, String>,
}

impl Plan {
    pub fn get_operations(&self) -> &[Operation] {
        &self.operations
    }

    pub fn into_operations(self) -> Result<Vec<Operation>, InvalidRoster> {
        self.preview.check_issues().map(|()| self.operations)
    }
}

impl Roster {
    /// An error from `authorize_operation` becomes an issue of the operation's row.
    pub fn plan_change(
        &self,
        snapshot: &Snapshot,
        options: PlanOptions,
        authorize_operation: impl Fn(&Operation) -> Result<(), String>,
    ) -> Plan {
        let mut plan = self.plan_rows(snapshot, options, &authorize_operation);
        if assign_names(&mut snapshot.clone(), &plan.operations).is_ok() {
            if self.replaces_members && plan.preview.issue_count == 0 {
                plan.add_departures(self, snapshot, authorize_operation);
            }
            return plan;
        }
        drop(plan);
        // Applying each row by itself is slower, but finds every row that clashes.
        let mut renamed = snapshot.clone();
        self.plan_rows(snapshot, options, |operation| {
            authorize_operation(operation)?;
            assign_names(&mut renamed, std::slice::from_ref(operation))
        })
    }

    fn plan_rows(
        &self,
        snapshot: &Snapshot,
        options: PlanOptions,
        mut check_operation: impl FnMut(&Operation) -> Result<(), String>,
    ) -> Plan {
        let resolver = NameResolver::new(snapshot);
        let identities = Vec::from_iter(
            self.entries
                .iter()
                .map(|entry| (entry, Identity::from_entry(entry, snapshot, &resolver))),
        );
        let first_rows = (identities.iter().rev())
            .filter_map(|(entry, identity)| Some((identity.build_key(entry)?, entry.row)));
        let mut new_name_counts = HashMap::new();
        for (_, identity) in identities.iter().filter(|_| options.create_users) {
            if let Identity::Unknown(name) = identity {
                *new_name_counts.entry(fold_name(name)).or_default() += 1;
            }
        }
        let mut planner = Planner {
            roster: self,
            snapshot,
            options,
            first_rows: first_rows.collect(),
            new_name_counts,
            number_rows: HashMap::new(),
            resolver,
            new_channels: HashMap::new(),
            indexes: Default::default(),
            comparison_count: 0,
            operations: Vec::new(),
            invalid_rows: BTreeMap::new(),
            preview: RosterPreview {
                version: snapshot.revision.version,
                row_count: self.entries.len(),
                ignored_columns: self.ignored_columns.clone(),
                hidden_columns: self.hidden_columns.clone(),
                hidden_row_count: self.hidden_row_count,
                ..RosterPreview::default()
            },
        };
        let mut listed_users = HashSet::new();
        for (entry, identity) in &identities {
            let Some(change) = planner.resolve_entry(entry, identity) else { continue };
            let operations = derive_operations(&change, identity, snapshot);
            if let Err(message) = operations.iter().try_for_each(&mut check_operation) {
                planner.report_issue::<()>(entry.row, message, None);
                continue;
            }
            if let Identity::Existing(user) = identity {
                listed_users.insert(user.id);
            }
            let is_listed = !operations.is_empty() || change.mismatched_name.is_some();
            planner.preview.changes.extend(is_listed.then_some(change));
            planner.operations.extend(operations);
            if planner.operations.len() > MAX_OPERATION_COUNT {
                let message = format!(
                    "the roster exceeds the limit of {MAX_OPERATION_COUNT} joins, leaves and moves in one change; split it before this row"
                );
                planner.report_issue::<()>(entry.row, message, None);
                planner.preview.changes.clear();
                // Omitting single rows does not correct this.
                planner.invalid_rows.clear();
                break;
            }
        }
        let Planner { preview, mut operations, invalid_rows, .. } = planner;
        self.set_channel_flags(&mut operations);
        Plan { preview, listed_users, replaced_channels: HashSet::new(), operations, invalid_rows }
    }

    /// A channel that only Listen columns name, such as a terminal's all-call, gets no flag.
    fn set_channel_flags(&self, operations: &mut [Operation]) {
        if self.new_channel_flags.is_empty() {
            return;
        }
        let memberships = self.entries.iter().flat_map(|entry| &entry.memberships);
        let memberships = memberships.filter(|membership| !membership.listen_only);
        let names = HashSet::<_>::from_iter(
            memberships.map(|membership| fold_name(&normalize_spacing(&membership.channel))),
        );
        for operation in operations {
            if let Operation::AddChannel(addition) = operation
                && names.contains(&fold_name(&addition.name))
            {
                let ChannelFlags { safety_critical, recorded } = self.new_channel_flags;
                (addition.safety_critical, addition.recorded) = (safety_critical, recorded);
            }
        }
    }

    /// Like [`Self::plan_change`], but omits the rows with an issue, and returns one line for each.
    pub fn plan_valid_rows(
        mut self,
        snapshot: &Snapshot,
        options: PlanOptions,
        authorize_operation: impl Fn(&Operation) -> Result<(), String>,
    ) -> (Plan, Vec<String>) {
        let plan = self.plan_change(snapshot, options, &authorize_operation);
        if plan.invalid_rows.is_empty() {
            return (plan, Vec::new());
        }
        let omitted = Vec::from_iter(
            self.entries.extract_if(.., |entry| plan.invalid_rows.contains_key(&entry.row)),
        );
        let lines = omitted
            .iter()
            .map(|entry| {
                let (row, name) = (entry.row, entry.describe_user());
                format!("row {row} ({name}): {}", plan.invalid_rows[&row])
            })
            .collect();
        self.omitted_entries.extend(omitted);
        (self.plan_change(snapshot, options, authorize_operation), lines)
    }
}

struct Planner<'a> {
    roster: &'a Roster,
    snapshot: &'a Snapshot,
    options: PlanOptions,
    resolver: NameResolver<'a>,
    invalid_rows: BTreeMap<usize, String>,
    /// Keyed by folded name, as is `new_channels`.
    first_rows: HashMap<String, usize>,
    new_channels: HashMap<String, String>,
    /// How many users the roster creates with each folded name.
    new_name_counts: HashMap<String, usize>,
    /// The row that assigns each folded number.
    number_rows: HashMap<String, usize>,
    /// Users, channels and sites.
    indexes: [NameIndex<'a>; 3],
    /// Of new users' names with existing ones.
    comparison_count: usize,
    operations: Vec<Operation>,
    preview: RosterPreview,
}

impl Planner<'_> {
    /// Returns `None` if `entry` has an issue.
    fn resolve_entry(&mut self, entry: &Entry, identity: &Identity) -> Option<UserChange> {
        let (row, snapshot) = (entry.row, self.snapshot);
        if entry.memberships.len() > MAX_CHANNELS_PER_USER {
            return self.report_issue(
                row,
                format!("a user has at most {MAX_CHANNELS_PER_USER} channels"),
                None,
            );
        }
        let previous_issue_count = self.preview.issue_count;
        let user = if let Identity::Existing(user) = identity { Some(*user) } else { None };
        let name = self.resolve_user(entry, identity);
        let number = entry.number.clone().filter(|_| {
            self.options.create_users
                && name.is_some()
                && user.is_none_or(|user| user.number.is_none())
        });
        if let Some(number) = &number
            && let Some(first_row) = self.number_rows.insert(fold_number(number), row)
        {
            let message = format!("number {number:?} is already in row {first_row}");
            self.report_issue::<()>(row, message, None);
        }
        let site = entry.site.as_deref().and_then(|name| {
            snapshot
                .topology
                .find_site(&self.resolver.resolve_name(EntityKind::Site, name))
                .or_else(|| self.report_unknown_name(row, EntityKind::Site, name))
        });
        let home_site = user.and_then(|user| snapshot.topology.sites.get(&user.site?));
        let mut after: Vec<Membership> = Vec::new();
        for &Membership { ref channel, listen_only } in &entry.memberships {
            let site_name = site.or(home_site).map(|site| &*site.name);
            let Some(channel) = self.resolve_channel(row, channel, site_name) else { continue };
            if has_channel(&after, &channel) {
                self.report_issue::<()>(row, format!("channel {channel:?} is listed twice"), None);
            }
            after.push(Membership { channel, listen_only });
        }
        let before = user.map(|user| list_memberships(snapshot, user)).unwrap_or_default();
        let find_evacuation_site = |membership: &Membership| {
            let channel = snapshot.find_channel(&membership.channel)?;
            channel.evacuation.then_some(channel.site)
        };
        let listed_sites = Vec::from_iter(after.iter().filter_map(find_evacuation_site).flatten());
        for membership in &before {
            // A shift's roster does not list evacuation, so only another site's replaces it.
            let is_protected = find_evacuation_site(membership).is_some_and(|site| {
                listed_sites.is_empty() || site.is_none_or(|site| listed_sites.contains(&site))
            });
            let is_replaced = if membership.listen_only {
                self.roster.sets_listen_channels
            } else {
                self.roster.sets_talk_channels
            };
            if (is_protected || !is_replaced) && !has_channel(&after, &membership.channel) {
                after.push(membership.clone());
            }
        }
        (self.preview.issue_count == previous_issue_count).then_some(UserChange {
            row,
            user: name?,
            is_new: user.is_none(),
            similar_user: self.find_similar_user(identity),
            mismatched_name: user
                .filter(|user| entry.number.is_some() && !resembles_name(&entry.name, user))
                .map(|_| entry.name.clone()),
            number,
            site: site.filter(|_| site != home_site).map(|site| site.name.to_string()),
            before,
            after,
            needs_confirmation: false,
        })
    }

    /// Returns a name that denotes the user before and after each operation of the roster.
    fn resolve_user(&mut self, entry: &Entry, identity: &Identity) -> Option<String> {
        let row = entry.row;
        let first_row = identity.build_key(entry).map_or(row, |key| self.first_rows[&key]);
        if first_row != row {
            let message = format!(
                "user {:?} is already in row {first_row}; use one row per user, with one column per channel",
                entry.describe_user()
            );
            return self.report_issue(row, message, Some((EntityKind::User, &entry.name)));
        }
        let count_new_users =
            |name| self.new_name_counts.get(&fold_name(name)).map_or(0, |count| *count);
        match (identity, &entry.number) {
            (Identity::Invalid(message), _) => self.report_issue(row, message.clone(), None),
            (Identity::Existing(user), _) if count_new_users(user.get_plain_name()) > 0 => {
                Some(user.build_reference())
            }
            (Identity::Existing(user), _) => Some(user.name.to_string()),
            (Identity::Unknown(name), number) if self.options.create_users => {
                let is_shared =
                    count_new_users(name) + self.snapshot.collect_namesakes(name).len() > 1;
                if let Err(error) = check_guest_suffix(name) {
                    return self.report_issue(row, error.to_string(), None);
                }
                let name = self.validate_name(row, EntityKind::User, name)?;
                match number {
                    _ if !is_shared => Some(name),
                    Some(number) => Some(qualify_name(&name, number)),
                    None => {
                        let message =
                            format!("several rows have the name {name:?}, so each needs a number");
                        self.report_issue(row, message, None)
                    }
                }
            }
            (Identity::Unknown(name), None) => {
                self.report_unknown_name(row, EntityKind::User, name)
            }
            (Identity::Unknown(name), Some(number)) => {
                let message = format!("user {name:?} with number {number:?} does not exist");
                self.report_issue(row, message, Some((EntityKind::User, name)))
            }
        }
    }

    /// A new channel belongs to `site`, that of its first member.
    fn resolve_channel(&mut self, row: usize, name: &str, site: Option<&str>) -> Option<String> {
        let name = &self.resolver.resolve_name(EntityKind::Channel, name);
        if let Some(channel) = self.snapshot.find_channel(name) {
            return Some(channel.name.to_string());
        }
        if !self.options.create_channels {
            return self.report_unknown_name(row, EntityKind::Channel, name);
        }
        self.new_channels.get(&fold_name(name)).cloned().or_else(|| {
            let name = self.validate_name(row, EntityKind::Channel, name)?;
            self.new_channels.insert(fold_name(&name), name.clone());
            self.preview.new_channels.push(name.clone());
            self.operations.push(
                AddChannel {
                    name: name.clone(),
                    site: site.map(String::from),
                    ..AddChannel::default()
                }
                .into(),
            );
            Some(name)
        })
    }

    fn validate_name(&mut self, row: usize, kind: EntityKind, name: &str) -> Option<String> {
        match normalize_name(kind, name) {
            Ok(name) => Some(name.to_string()),
            Err(error) => self.report_issue(row, error.to_string(), None),
        }
    }

    fn report_unknown_name<T>(&mut self, row: usize, kind: EntityKind, name: &str) -> Option<T> {
        self.report_issue(row, format!("{kind} {name:?} does not exist"), Some((kind, name)))
    }

    /// Always returns `None`.
    fn report_issue<T>(
        &mut self,
        row: usize,
        message: String,
        subject: Option<(EntityKind, &str)>,
    ) -> Option<T> {
        self.preview.issue_count += 1;
        self.invalid_rows.entry(row).or_insert_with(|| message.clone());
        if self.preview.issues.len() < MAX_LISTED_ISSUE_COUNT {
            let suggestion = subject.and_then(|(kind, name)| self.suggest_name(kind, name));
            self.preview.issues.push(RowIssue { row, message, suggestion });
        }
        None
    }

    /// A user who has a row already is never suggested. If such a user is the most similar, another
    /// must be a near match.
    fn suggest_name(&self, kind: EntityKind, name: &str) -> Option<String> {
        let (snapshot, [users, channels, sites]) = (self.snapshot, &self.indexes);
        let is_unlisted = |name: &str| !self.first_rows.contains_key(&fold_name(name));
        let suggestion = match kind {
            EntityKind::User => (users.suggest_name(name, iter_user_names(snapshot)))
                .filter(|name| is_unlisted(name))
                .or_else(|| users.find_near_match(name, iter_user_names(snapshot), is_unlisted)),
            EntityKind::Channel => channels
                .suggest_name(name, snapshot.channels.values().map(|channel| &*channel.name)),
            _ => sites.suggest_name(name, snapshot.topology.sites.values().map(|site| &*site.name)),
        };
        suggestion.map(String::from)
    }

    /// Returns an existing user whose name the new user of `identity` may be a typing error of.
    fn find_similar_user(&mut self, identity: &Identity) -> Option<String> {
        let Identity::Unknown(name) = identity else { return None };
        self.comparison_count += self.snapshot.users.len();
        if !self.options.create_users || self.comparison_count > MAX_COMPARISON_COUNT {
            return None;
        }
        self.indexes[0]
            .find_near_match(name, iter_user_names(self.snapshot), |_| true)
            .map(String::from)
    }
}

fn iter_user_names(snapshot: &Snapshot) -> impl Iterator<Item = &str> {
    snapshot.iter_employees().map(|user| &*user.name)
}

/// Applies those of `operations` that assign a name or a number, which may clash with another user's.
fn assign_names(snapshot: &mut Snapshot, operations: &[Operation]) -> Result<(), String> {
    let assignments =
        operations.iter().filter(|operation| !operation.list_changed_names().is_empty());
    match snapshot.apply_change(&assignments.cloned().collect()) {
        Ok(applied) => *snapshot = applied.snapshot,
        Err(ApplyChangeError::Operation { error, .. }) => return Err(error.to_string()),
        Err(ApplyChangeError::OperationCount(_)) => {}
    }
    Ok(())
}

pub(crate) fn list_memberships(snapshot: &Snapshot, user: &User) -> Vec<Membership> {
    let channels = snapshot.iter_user_channels(user);
    channels
        .map(|channel| Membership {
            channel: channel.name.to_string(),
            listen_only: !channel.speakers.contains_key(&user.id),
        })
        .collect()
}

fn has_channel(memberships: &[Membership], channel: &str) -> bool {
    memberships.iter().any(|membership| membership.channel == channel)
}

/// Pairs departures with arrivals as moves, safety-critical channels first. A move that is held
/// back then leaves its user in the old channel only.
fn derive_operations(
    change: &UserChange,
    identity: &Identity,
    snapshot: &Snapshot,
) -> Vec<Operation> {
    let UserChange { user, before, after, .. } = change;
    let (site, number) = (change.site.clone(), change.number.clone());
    let mut operations = Vec::new();
    if let Identity::Unknown(name) = identity {
        operations.push(
            AddUser { name: name.clone(), site, number, dispatcher: false, ..Default::default() }
                .into(),
        );
    } else if site.is_some() || number.is_some() {
        operations
            .push(UpdateUser { user: user.clone(), site, number, ..UpdateUser::default() }.into());
    }
    let mut departures: Vec<_> =
        before.iter().filter(|old| !has_channel(after, &old.channel)).collect();
    departures.sort_by_key(|old| {
        snapshot.find_channel(&old.channel).is_none_or(|channel| !channel.safety_critical)
    });
    for new in after.iter().filter(|new| !before.contains(new)) {
        let index = departures.iter().position(|old| old.listen_only == new.listen_only);
        operations.push(match index.filter(|_| !has_channel(before, &new.channel)) {
            Some(index) => {
                Operation::move_user(user, &departures.remove(index).channel, &new.channel)
            }
            None => Operation::join_channel(user, &new.channel, new.listen_only),
        });
    }
    operations.extend(departures.iter().map(|old| Operation::leave_channel(user, &old.channel)));
    operations
}
