//! Who held a pooled device when an operation named it. Operations name only the device.

use std::collections::HashMap;
use std::sync::Arc;

use quayvox_control::{AuditRecord, State};
use quayvox_routing::operation::{RemoveUser, RevokeHeadset, SignIn, SignOut};
use quayvox_routing::{EntityKind, Operation, Revision, UserKind, fold_reference};

use super::name_history::{Alias, EntityHistory};
use super::segment_cache::SegmentCache;

/// Returns the name of the device or user whose holding `operation` ends, if it has one.
pub fn get_released_name(operation: &Operation) -> Option<&str> {
    match operation {
        Operation::SignIn(SignIn { device: name, .. })
        | Operation::SignOut(SignOut { device: name })
        | Operation::RevokeHeadset(RevokeHeadset { user: name, .. })
        | Operation::RemoveUser(RemoveUser { user: name }) => Some(name),
        _ => None,
    }
}

pub struct HoldingChange {
    revision: Revision,
    /// The folded result of [`get_released_name`].
    released_key: String,
    /// The folded and the given name of the user who signs in.
    new_holder: Option<(String, Arc<str>)>,
    /// It also ends the holding of a released name that is a person's.
    is_removal: bool,
}

pub fn collect_holding_changes(record: &AuditRecord) -> Vec<HoldingChange> {
    let operations = record.delta.decode_change().unwrap_or_default().operations;
    Vec::from_iter(operations.iter().filter_map(|operation| {
        Some(HoldingChange {
            revision: record.get_revision(),
            released_key: fold_reference(get_released_name(operation)?),
            new_holder: match operation {
                Operation::SignIn(SignIn { user, .. }) => {
                    Some((fold_reference(user), user.as_str().into()))
                }
                _ => None,
            },
            is_removal: matches!(operation, Operation::RemoveUser(_)),
        })
    }))
}

/// Identifies a user or a device across renames.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Identity {
    HistoryIndex(usize),
    /// The folded name of one that the audit log never adds or renames.
    Key(String),
}

#[derive(Default)]
struct Holdings {
    /// By device: the holder, and its name at the sign-in.
    holders: HashMap<Identity, (Identity, Arc<str>)>,
    /// By holder.
    devices: HashMap<Identity, Identity>,
}

impl Holdings {
    fn release_device(&mut self, device: &Identity) -> Option<(Identity, Arc<str>)> {
        self.holders.remove(device).inspect(|(holder, _)| drop(self.devices.remove(holder)))
    }

    fn release_holder(&mut self, holder: &Identity) {
        if let Some(device) = self.devices.remove(holder) {
            self.holders.remove(&device);
        }
    }

    fn add_holding(&mut self, device: Identity, holder: Identity, name: Arc<str>) {
        self.release_holder(&holder);
        self.devices.insert(holder.clone(), device.clone());
        self.holders.insert(device, (holder, name));
    }
}

/// The names of the holders whom each revision has taken a device from, by its folded name.
pub struct FormerHolders(HashMap<(Revision, String), Arc<str>>);

impl FormerHolders {
    pub fn from_audit_log(
        state: &State,
        cache: &SegmentCache<HoldingChange>,
        histories: &[EntityHistory],
    ) -> Self {
        let mut aliases = HashMap::<String, Vec<(usize, &Alias)>>::new();
        let users = histories.iter().enumerate().filter(|(_, user)| user.kind == EntityKind::User);
        for (index, history) in users {
            for alias in &history.aliases {
                for name in [&alias.name, &alias.plain_name] {
                    aliases.entry(fold_reference(name)).or_default().push((index, alias));
                }
            }
        }
        let identify_user = |key: &str, revision: Revision| {
            let mut candidates = aliases.get(key).into_iter().flatten();
            let found = candidates.find(|(_, alias)| alias.revisions.contains(&revision));
            found.map_or_else(
                || Identity::Key(key.into()),
                |(index, _)| Identity::HistoryIndex(*index),
            )
        };
        let read_holdings = |revision: Revision| {
            let (snapshot, mut holdings) =
                (state.rebuild_revision(revision).unwrap_or_default(), Holdings::default());
            for device in snapshot.iter_users(UserKind::Device) {
                let Some(holder) = device.holder.map(|id| &snapshot.users[&id]) else { continue };
                let [device, identity] = [&device.name, &holder.name]
                    .map(|name| identify_user(&fold_reference(name), revision));
                holdings.add_holding(device, identity, holder.name.clone());
            }
            holdings
        };
        let first = state.audit.iter().next().map(|record| record.delta.get_base_revision());
        let restores = state.iter_restores().map(|(revision, _)| revision);
        let mut bases = first.into_iter().chain(restores).peekable();
        let (mut holdings, mut former_holders) = (Holdings::default(), HashMap::new());
        let chunks = cache.collect_chunks(state, collect_holding_changes);
        for change in chunks.iter().flat_map(|chunk| &chunk[..]) {
            let revision = change.revision;
            while let Some(base) = bases.next_if(|base| *base < revision) {
                holdings = read_holdings(base);
            }
            let released = identify_user(&change.released_key, revision);
            let new_holder =
                change.new_holder.as_ref().map(|(key, name)| (identify_user(key, revision), name));
            if let Some((holder, name)) = holdings.release_device(&released)
                && new_holder.as_ref().is_none_or(|(new_holder, _)| *new_holder != holder)
            {
                let alias = match holder {
                    Identity::HistoryIndex(index) => (histories[index].aliases.iter())
                        .find(|alias| alias.revisions.contains(&revision)),
                    Identity::Key(_) => None,
                };
                let name = alias.map_or(name, |alias| alias.name.clone());
                former_holders.insert((revision, change.released_key.clone()), name);
            }
            match new_holder {
                Some((holder, name)) => holdings.add_holding(released, holder, name.clone()),
                None if change.is_removal => holdings.release_holder(&released),
                None => {}
            }
        }
        Self(former_holders)
    }

    /// Yields each revision that has taken a device, with the name of its holder.
    pub fn iter_releases(&self) -> impl Iterator<Item = (Revision, &str)> {
        self.0.iter().map(|((revision, _), name)| (*revision, &**name))
    }

    pub fn find_holder(&self, revision: Revision, device: &str) -> Option<&str> {
        self.0.get(&(revision, fold_reference(device))).map(|name| &**name)
    }
}
