//! Compares a roster with a snapshot, and derives the operations that make them agree.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use quayvox_routing::operation::{AddChannel, AddUser, UpdateUser};
use quayvox_routing::{
    EntityKind, MAX_CHANNELS_PER_USER, MAX_OPERATION_COUNT, NameResolver, Operation, Snapshot,
    User, fold_name, normalize_name,
};
use serde::{Deserialize, Serialize};

use crate::parse::Entry;
use crate::suggestion::NameIndex;
use crate::{InvalidRoster, Membership, Roster, RosterPreview, RowIssue, UserChange};

const MAX_LISTED_ISSUE_COUNT: usize = 100;

/// Without these, an unknown name is an issue, so that a typing error creates nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PlanOptions {
    pub create_users: bool,
    pub create_channels: bool,
}

pub struct Plan {
    pub preview: RosterPreview,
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
        let resolver = NameResolver::new(snapshot);
        let first_rows = self.entries.iter().rev().map(|entry| {
            (fold_name(&resolver.resolve_name(EntityKind::User, &entry.name)), entry.row)
        });
        let mut planner = Planner {
            roster: self,
            snapshot,
            options,
            first_rows: first_rows.collect(),
            resolver,
            new_channels: HashMap::new(),
            indexes: Default::default(),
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
        for entry in &self.entries {
            let Some(change) = planner.resolve_entry(entry) else { continue };
            let operations = derive_operations(&change, snapshot);
            if let Err(message) = operations.iter().try_for_each(&authorize_operation) {
                planner.report_issue::<()>(entry.row, message, None);
                continue;
            }
            planner.preview.changes.extend((!operations.is_empty()).then_some(change));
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
        let Planner { preview, operations, invalid_rows, .. } = planner;
        Plan { preview, operations, invalid_rows }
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
        let omitted =
            self.entries.extract_if(.., |entry| plan.invalid_rows.contains_key(&entry.row));
        let lines = omitted
            .map(|Entry { row, name, .. }| {
                format!("row {row} ({name}): {}", plan.invalid_rows[&row])
            })
            .collect();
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
    /// Users, channels and sites.
    indexes: [NameIndex<'a>; 3],
    operations: Vec<Operation>,
    preview: RosterPreview,
}

impl Planner<'_> {
    /// Returns `None` if `entry` has an issue.
    fn resolve_entry(&mut self, entry: &Entry) -> Option<UserChange> {
        let (row, snapshot) = (entry.row, self.snapshot);
        if entry.memberships.len() > MAX_CHANNELS_PER_USER {
            return self.report_issue(
                row,
                format!("a user has at most {MAX_CHANNELS_PER_USER} channels"),
                None,
            );
        }
        let previous_issue_count = self.preview.issue_count;
        let name = self.resolver.resolve_name(EntityKind::User, &entry.name);
        let user = snapshot.find_user(&name).map(Arc::as_ref);
        let name = self.resolve_user(row, &name, user);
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
        for membership in &before {
            let is_replaced = if membership.listen_only {
                self.roster.sets_listen_channels
            } else {
                self.roster.sets_talk_channels
            };
            if !is_replaced && !has_channel(&after, &membership.channel) {
                after.push(membership.clone());
            }
        }
        (self.preview.issue_count == previous_issue_count).then_some(UserChange {
            row,
            user: name?,
            is_new: user.is_none(),
            site: site.filter(|_| site != home_site).map(|site| site.name.to_string()),
            before,
            after,
            needs_confirmation: false,
        })
    }

    fn resolve_user(&mut self, row: usize, name: &str, user: Option<&User>) -> Option<String> {
        let first_row = self.first_rows[&fold_name(name)];
        match user {
            _ if name.is_empty() => self.report_issue(row, "the name is empty".into(), None),
            _ if first_row != row => {
                let message = format!(
                    "user {name:?} is already in row {first_row}; use one row per user, with one column per channel"
                );
                self.report_issue(row, message, Some((EntityKind::User, name)))
            }
            Some(user) => Some(user.name.to_string()),
            None if self.options.create_users => self.validate_name(row, EntityKind::User, name),
            None => self.report_unknown_name(row, EntityKind::User, name),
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

    /// A user who has a row already is never suggested.
    fn suggest_name(&self, kind: EntityKind, name: &str) -> Option<String> {
        let (snapshot, [users, channels, sites]) = (self.snapshot, &self.indexes);
        let is_unlisted = |name: &&str| !self.first_rows.contains_key(&fold_name(name));
        match kind {
            EntityKind::User => users.suggest_name(
                name,
                snapshot.users.values().map(|user| &*user.name).filter(is_unlisted),
            ),
            EntityKind::Channel => channels
                .suggest_name(name, snapshot.channels.values().map(|channel| &*channel.name)),
            _ => sites.suggest_name(name, snapshot.topology.sites.values().map(|site| &*site.name)),
        }
    }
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
fn derive_operations(change: &UserChange, snapshot: &Snapshot) -> Vec<Operation> {
    let UserChange { user, site, before, after, .. } = change;
    let mut operations = Vec::new();
    if change.is_new {
        operations
            .push(AddUser { name: user.clone(), site: site.clone(), ..AddUser::default() }.into());
    } else if site.is_some() {
        operations.push(
            UpdateUser { user: user.clone(), site: site.clone(), ..UpdateUser::default() }.into(),
        );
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
