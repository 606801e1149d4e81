//! What a schedule stores, and how its names follow renames and removals until it runs.

use std::collections::BTreeMap;

use quayvox_control::ScheduledChange;
use quayvox_roster::{PlanOptions, Roster};
use quayvox_routing::*;
use serde::{Deserialize, Serialize};

/// A schedule's payload. It is stored as JSON, so variants may be added, but not changed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScheduledWork {
    Operations(Vec<Operation>),
    Roster(Roster, PlanOptions),
}

impl ScheduledWork {
    /// Fills the fields of a schedule that depend on its contents.
    pub fn into_schedule(self, snapshot: &Snapshot) -> ScheduledChange {
        let (payload, resolver) = (encode_json(&self), NameResolver::new(snapshot));
        let (ids, needs_admin) = match self {
            Self::Operations(operations) => (
                NameIds::from_operations(snapshot, &operations),
                operations.iter().any(Operation::needs_admin),
            ),
            Self::Roster(mut roster, _) => {
                let mut ids = NameIds::default();
                roster.update_names(|kind, name| {
                    ids.bind_name(snapshot, &resolver, kind, name);
                    Ok(())
                });
                (ids, false)
            }
        };
        ScheduledChange { payload, name_ids: encode_json(&ids), needs_admin, ..Default::default() }
    }

    /// Returns the work of a pending `schedule` with the names of `snapshot`, and one line for each
    /// row or operation that it omits because its user or channel was removed.
    pub fn load(
        schedule: &ScheduledChange,
        snapshot: &Snapshot,
    ) -> serde_json::Result<(Self, Vec<String>)> {
        let mut work = serde_json::from_slice(&schedule.payload)?;
        let ids: NameIds = serde_json::from_slice(&schedule.name_ids).unwrap_or_default();
        let skipped = match &mut work {
            Self::Operations(operations) => ids.update_operations(snapshot, operations),
            Self::Roster(roster, _) => {
                roster.update_names(|kind, name| ids.update_name(snapshot, kind, name))
            }
        };
        Ok((work, skipped))
    }

    pub fn describe_contents(&self) -> Vec<String> {
        match self {
            Self::Operations(operations) => operations.iter().map(describe_operation).collect(),
            Self::Roster(roster, _) => roster.describe_rows(),
        }
    }
}

/// The ids that folded names had at one version. A name that denoted nothing then has none.
#[derive(Default, Serialize, Deserialize)]
pub struct NameIds {
    users: BTreeMap<String, UserId>,
    channels: BTreeMap<String, ChannelId>,
}

impl NameIds {
    pub fn from_operations(snapshot: &Snapshot, operations: &[Operation]) -> Self {
        let (mut ids, resolver) = (Self::default(), NameResolver::new(snapshot));
        for operation in operations {
            operation.visit_names(|kind, _, name| ids.bind_name(snapshot, &resolver, kind, name));
        }
        ids
    }

    /// Drops the ids that `snapshot` has not assigned yet, which a concurrent change could take.
    pub fn retain_existing(&mut self, snapshot: &Snapshot) {
        self.users.retain(|_, id| snapshot.users.contains_key(id));
        self.channels.retain(|_, id| snapshot.channels.contains_key(id));
    }

    fn bind_name(
        &mut self,
        snapshot: &Snapshot,
        resolver: &NameResolver,
        kind: EntityKind,
        name: &str,
    ) {
        let (key, name) = (fold_name(name), resolver.resolve_reference(kind, name));
        match kind {
            EntityKind::User => {
                self.users.extend(snapshot.find_user(&name).map(|user| (key, user.id)))
            }
            EntityKind::Channel => {
                self.channels.extend(snapshot.find_channel(&name).map(|channel| (key, channel.id)))
            }
            EntityKind::Site | EntityKind::Node => {}
        }
    }

    /// A new user with a removed user's name is another person, but a new channel replaces the old.
    fn update_name(
        &self,
        snapshot: &Snapshot,
        kind: EntityKind,
        name: &mut String,
    ) -> Result<(), String> {
        let key = fold_name(name);
        let current_name = match (kind, self.users.get(&key), self.channels.get(&key)) {
            (EntityKind::User, Some(id), _) => snapshot.users.get(id).map(|user| &user.name),
            (EntityKind::Channel, _, Some(id)) => snapshot
                .channels
                .get(id)
                .or_else(|| snapshot.find_channel(name))
                .map(|channel| &channel.name),
            _ => return Ok(()),
        };
        *name = current_name.ok_or_else(|| format!("{kind} {name:?} was removed"))?.to_string();
        Ok(())
    }

    /// Returns one line for each operation that it removes.
    fn update_operations(
        mut self,
        snapshot: &Snapshot,
        operations: &mut Vec<Operation>,
    ) -> Vec<String> {
        let (mut skipped, resolver) = (Vec::new(), NameResolver::new(snapshot));
        operations.retain_mut(|operation| {
            let mut result = Ok(());
            operation.visit_names_mut(|kind, name_use, name| match (name_use, kind) {
                _ if result.is_err() => {}
                (NameUse::Reference, _) => result = self.update_name(snapshot, kind, name),
                // Later operations mean the entity that gets the name here.
                (NameUse::Assignment, EntityKind::User) => {
                    self.users.remove(&fold_name(name));
                }
                (NameUse::Assignment, EntityKind::Channel) => {
                    self.channels.remove(&fold_name(name));
                }
                (NameUse::Assignment, _) => {}
            });
            resolver.resolve_operation(operation);
            result
                .map_err(|cause| {
                    skipped.push(format!("{}: {cause}", describe_operation(operation)))
                })
                .is_ok()
        });
        skipped
    }
}

/// The details of a run, which a finished schedule stores as JSON.
#[derive(Default, Serialize, Deserialize)]
pub struct RunReport {
    pub skipped: Vec<String>,
    pub held_back_ids: NameIds,
}

impl RunReport {
    pub fn load(schedule: &ScheduledChange) -> Self {
        let result = schedule.result.as_ref();
        result.and_then(|result| serde_json::from_slice(&result.report).ok()).unwrap_or_default()
    }
}

pub fn encode_json(value: &impl Serialize) -> bytes::Bytes {
    serde_json::to_vec(value).expect("stored types serialize to JSON").into()
}

/// Returns the operations that `schedule` held back, and that still alter `snapshot`.
pub fn list_outstanding_operations(
    schedule: &ScheduledChange,
    snapshot: &Snapshot,
) -> Vec<Operation> {
    let held_back = schedule.result.as_ref().and_then(|result| result.held_back.as_ref());
    let Some(Ok(Change { mut operations })) = held_back.map(|bytes| Change::decode(bytes)) else {
        return Vec::new();
    };
    RunReport::load(schedule).held_back_ids.update_operations(snapshot, &mut operations);
    // A held-back listen-only join ends a speak right, and must not bring back a user who has left.
    operations.retain(|operation| match operation {
        Operation::Join(join) if join.listen_only => {
            let membership =
                snapshot.find_user(&join.user).zip(snapshot.find_channel(&join.channel));
            membership.is_none_or(|(user, channel)| user.channels.contains(&channel.id))
        }
        _ => true,
    });
    let mut snapshot = snapshot.clone();
    operations.retain(|operation| match snapshot.apply_change(&operation.clone().into()) {
        Ok(applied) => {
            snapshot = applied.snapshot;
            applied.affected != Affected::default()
        }
        Err(_) => false,
    });
    operations
}
