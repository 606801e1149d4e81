//! Derives the change that undoes another.

use quayvox_routing::operation::*;
use quayvox_routing::{Applied, Channel, ChannelId, SiteId, Snapshot, User, UserId};

/// Returns `None` if there is nothing to undo, or if the change altered a site, a node or a
/// headset: certificates are bound to ids, which are never reused.
pub(super) fn build_inverse(before: &Snapshot, applied: &Applied) -> Option<Change> {
    if applied.affected.topology {
        return None;
    }
    let after = &applied.snapshot;
    let mut builder = InverseBuilder { before, after, phases: Default::default() };
    for id in &applied.affected.channels {
        builder.revert_channel(*id);
    }
    for id in &applied.affected.users {
        builder.revert_user(*id)?;
    }
    let change: Change = builder.phases.into_iter().flatten().collect();
    (!change.operations.is_empty()).then_some(change)
}

/// Ordered so that a name is free before it is reused, and exists before it is referred to.
enum Phase {
    Remove,
    Update,
    Add,
    Route,
}

struct InverseBuilder<'a> {
    before: &'a Snapshot,
    after: &'a Snapshot,
    phases: [Vec<Operation>; 4],
}

impl InverseBuilder<'_> {
    fn push(&mut self, phase: Phase, operation: impl Into<Operation>) {
        self.phases[phase as usize].push(operation.into());
    }

    /// Frees a name that another entity gets back, as when two have swapped names.
    fn build_temporary_name(&self, id: u32) -> String {
        format!("undo {:x} {id}", self.after.hash.get_prefix())
    }

    fn get_site_name(&self, site: Option<SiteId>) -> Option<String> {
        Some(self.before.topology.sites.get(&site?)?.name.to_string())
    }

    fn revert_channel(&mut self, id: ChannelId) {
        let [old, new] = [self.before, self.after].map(|side| {
            let channel: &Channel = side.channels.get(&id)?;
            Some(AddChannel {
                name: channel.name.to_string(),
                site: self.get_site_name(channel.site),
                priority: channel.priority,
                safety_critical: channel.safety_critical,
            })
        });
        match (old, new) {
            (None, Some(new)) => self.push(Phase::Remove, RemoveChannel { channel: new.name }),
            (Some(old), None) => self.push(Phase::Add, old),
            (Some(old), Some(new)) if old != new => {
                let mut channel = new.name;
                if self.before.find_channel(&channel).is_some_and(|other| other.id != id) {
                    let name = self.build_temporary_name(id.0);
                    let channel = std::mem::replace(&mut channel, name.clone());
                    self.push(
                        Phase::Remove,
                        UpdateChannel { channel, name: Some(name), ..Default::default() },
                    );
                }
                let update = UpdateChannel {
                    channel,
                    name: Some(old.name),
                    site: Some(old.site.unwrap_or_default()),
                    priority: Some(old.priority),
                    safety_critical: Some(old.safety_critical),
                };
                self.push(Phase::Update, update);
            }
            _ => {}
        }
    }

    fn revert_user(&mut self, id: UserId) -> Option<()> {
        let absent = User::default();
        let [old, new] =
            [self.before, self.after].map(|side| side.users.get(&id).map(|user| &**user));
        if old.unwrap_or(&absent).headsets != new.unwrap_or(&absent).headsets {
            return None;
        }
        let Some(old) = old else {
            self.push(Phase::Remove, RemoveUser { user: new?.name.to_string() });
            return Some(());
        };
        let (name, site) = (old.name.to_string(), self.get_site_name(old.site));
        match new {
            None => self.push(Phase::Add, AddUser { name, site, dispatcher: old.dispatcher }),
            Some(new)
                if (&old.name, old.site, old.dispatcher)
                    != (&new.name, new.site, new.dispatcher) =>
            {
                let mut user = new.name.to_string();
                if self.before.find_user(&user).is_some_and(|other| other.id != id) {
                    let name = self.build_temporary_name(id.0);
                    let user = std::mem::replace(&mut user, name.clone());
                    self.push(
                        Phase::Remove,
                        UpdateUser { user, name: Some(name), ..Default::default() },
                    );
                }
                let update = UpdateUser {
                    user,
                    name: Some(name),
                    site: Some(site.unwrap_or_default()),
                    dispatcher: Some(old.dispatcher),
                };
                self.push(Phase::Update, update);
            }
            Some(_) => {}
        }
        self.revert_routes(old, new.unwrap_or(&absent));
        Some(())
    }

    fn revert_routes(&mut self, old: &User, new: &User) {
        let (before, after) = (self.before, self.after);
        let joined = new.channels.iter().filter(|id| !old.channels.contains(id));
        for channel in joined.filter_map(|id| before.channels.get(id)) {
            self.push(Phase::Route, Operation::leave_channel(&old.name, &channel.name));
        }
        for channel in before.iter_user_channels(old) {
            let could_speak = channel.speakers.contains_key(&old.id);
            let can_speak = after.get_speak_right(old.id, channel.id).is_some();
            if !new.channels.contains(&channel.id) || could_speak != can_speak {
                self.push(
                    Phase::Route,
                    Operation::join_channel(&old.name, &channel.name, !could_speak),
                );
            }
        }
        match (old.muted, new.muted) {
            (true, false) => self.push(Phase::Route, Operation::mute_user(&old.name)),
            (false, true) => self.push(Phase::Route, Operation::unmute_user(&old.name)),
            _ => {}
        }
    }
}
