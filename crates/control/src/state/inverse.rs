//! Derives the change that undoes another, or that restores a backup's routes.

use std::collections::BTreeSet;

use bytes::Bytes;
use quayvox_routing::operation::*;
use quayvox_routing::{
    Applied, Channel, ChannelId, Profile, Remainder, SiteId, Snapshot, User, UserId, UserKind,
    map_chunks,
};

use super::changes::has_topology_edit;
use crate::{RULES_VERSION, Request, Rule};

const MIN_USERS_PER_THREAD: usize = 4000;

/// The encoded operations of one [`Phase`]: those for channels, and then each user's in id order.
#[derive(Default)]
struct EncodedPhase {
    bytes: Vec<u8>,
    /// The owner and the end offset of each operation. A channel's has no owner.
    ends: Vec<(Option<UserId>, usize)>,
}

impl EncodedPhase {
    fn append_phase(&mut self, other: Self) {
        let start = self.bytes.len();
        self.bytes.extend(other.bytes);
        self.ends.extend(other.ends.into_iter().map(|(owner, end)| (owner, start + end)));
    }

    fn iter_operations(&self) -> impl Iterator<Item = (Option<UserId>, &[u8])> {
        let starts = [0].into_iter().chain(self.ends.iter().map(|(_, end)| *end));
        starts.zip(&self.ends).map(|(start, (owner, end))| (*owner, &self.bytes[start..*end]))
    }
}

pub(super) struct InverseParts([EncodedPhase; 5]);

impl InverseParts {
    /// Returns `None` if the change altered a site, a node, a badge or a headset: a revoked
    /// credential never returns. Only its headset restores a sign-in or a call.
    pub fn new(request: &Request, before: &Snapshot, applied: &Applied) -> Option<Self> {
        if has_topology_edit(request, applied) {
            return None;
        }
        let after = &applied.snapshot;
        let create_builder = || InverseBuilder {
            keeps_ids: request.has_rule(Rule::StableIds),
            ..InverseBuilder::new(before, after, false)
        };
        let mut builder = create_builder();
        for id in applied.affected.channels.iter().filter(|id| !id.is_call()) {
            builder.revert_channel(*id);
            builder.revert_patch(*id, request);
        }
        let parts = map_chunks(&applied.affected.users, MIN_USERS_PER_THREAD, |ids| {
            let mut builder = create_builder();
            for id in ids {
                builder.user = Some(*id);
                builder.revert_user(*id)?;
            }
            Some(builder.phases)
        });
        for phases in parts {
            builder
                .phases
                .iter_mut()
                .zip(phases?)
                .for_each(|(phase, part)| phase.append_phase(part));
        }
        Some(Self(builder.phases))
    }

    /// Returns the encoded change; `None` if there is nothing to undo.
    pub fn into_bytes(self) -> Option<Bytes> {
        wrap_change(self.0.map(|phase| phase.bytes).concat())
    }

    /// Like [`Self::into_bytes`] for a whole change. `self` is the inverse of its prepared
    /// operations, and `other` that of its `remainder`.
    pub fn merge_parts(self, other: &Self, remainder: &Remainder) -> Option<Bytes> {
        let size = self.0.iter().chain(&other.0).map(|phase| phase.bytes.len()).sum();
        let mut bytes = Vec::with_capacity(size);
        for (prepared, other) in self.0.iter().zip(&other.0) {
            let mut others = other.iter_operations().peekable();
            for (owner, operation) in prepared.iter_operations() {
                while let Some((_, earlier)) = others.next_if(|(other, _)| *other < owner) {
                    bytes.extend_from_slice(earlier);
                }
                if owner.is_some_and(|user| !remainder.has_user(user)) {
                    bytes.extend_from_slice(operation);
                }
            }
            others.for_each(|(_, operation)| bytes.extend_from_slice(operation));
        }
        wrap_change(bytes)
    }
}

/// Returns the operations that give `running` the channels of `target`, and its users that pass
/// `is_included`. An id denotes the same entity in both. Headsets and badges are not compared.
pub(super) fn derive_restore(
    running: &Snapshot,
    target: &Snapshot,
    is_included: impl Fn(&User) -> bool,
) -> Vec<Operation> {
    let (mut builder, sides) = (InverseBuilder::new(target, running, true), [target, running]);
    let request = Request { rules_version: RULES_VERSION, ..Request::default() };
    let channels = sides.into_iter().flat_map(Snapshot::iter_channels);
    for id in BTreeSet::from_iter(channels.map(|channel| channel.id)) {
        builder.revert_channel(id);
        builder.revert_patch(id, &request);
    }
    let users = sides.into_iter().flat_map(|side| side.users.values());
    for id in BTreeSet::from_iter(users.filter(|user| is_included(user)).map(|user| user.id)) {
        builder.revert_user(id).expect("only a credential makes a user's change permanent");
    }
    let encoded = builder.phases.map(|phase| phase.bytes).concat();
    Change::decode(&encoded).expect("the builder has encoded it").operations
}

fn wrap_change(encoded: Vec<u8>) -> Option<Bytes> {
    (!encoded.is_empty()).then(|| encoded.into())
}

/// Ordered so that a name is free before it is reused, and exists before it is referred to.
enum Phase {
    Unpatch,
    Remove,
    Update,
    Add,
    Route,
}

struct InverseBuilder<'a> {
    before: &'a Snapshot,
    after: &'a Snapshot,
    /// The user who is being reverted.
    user: Option<UserId>,
    phases: [EncodedPhase; 5],
    /// Credentials are left out of the comparison.
    is_restore: bool,
    /// Additions state their ids.
    keeps_ids: bool,
}

impl<'a> InverseBuilder<'a> {
    fn new(before: &'a Snapshot, after: &'a Snapshot, is_restore: bool) -> Self {
        Self { before, after, user: None, phases: Default::default(), is_restore, keeps_ids: true }
    }

    fn push(&mut self, phase: Phase, operation: impl Into<Operation>) {
        let EncodedPhase { bytes, ends } = &mut self.phases[phase as usize];
        operation.into().append_to(bytes);
        ends.push((self.user, bytes.len()));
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
                evacuation: channel.evacuation,
                recorded: channel.recorded,
                id: self.keeps_ids.then_some(id.0),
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
                    evacuation: (old.evacuation != new.evacuation).then_some(old.evacuation),
                    recorded: (old.recorded != new.recorded).then_some(old.recorded),
                };
                self.push(Phase::Update, update);
            }
            _ => {}
        }
        let allowed = self.after.channels.get(&id).is_some_and(|new| new.allows_pages);
        if let Some(old) = self.before.channels.get(&id).filter(|old| old.allows_pages != allowed) {
            self.push(
                Phase::Route,
                AllowPages { channel: old.name.to_string(), allowed: !allowed },
            );
        }
    }

    /// Splits each patch that differs into the earlier ones in it, because a new link cuts the bursts
    /// that cross it. Then completes the earlier ones. A patch is handled at its first channel.
    fn revert_patch(&mut self, id: ChannelId, request: &Request) {
        let (before, after) = (self.before, self.after);
        let collect_links = |side: &Snapshot, id: ChannelId| {
            let links = side.channels.get(&id).into_iter().flat_map(|channel| &channel.patches);
            Vec::from_iter(links.map(|link| link.channel))
        };
        let [old, new] = [before, after].map(|side| collect_links(side, id));
        let is_first = |others: &[ChannelId]| old != new && others.first() > Some(&id);
        if is_first(&new) && !new.iter().all(|other| old.contains(other)) {
            let members = Vec::from_iter([id].into_iter().chain(new.iter().copied()));
            let collect_companions = |member: ChannelId| {
                let mut companions = collect_links(before, member);
                companions.retain(|other| members.contains(other));
                companions
            };
            let mut handled = vec![id];
            for &member in members.iter().filter(|_| request.has_rule(Rule::PatchInverses)) {
                let group = [collect_companions(member), vec![member]].concat();
                if group.len() > handled.len() {
                    handled = group;
                }
            }
            let get_name = |id: &ChannelId| after.channels[id].name.to_string();
            for member in &members {
                if !handled.contains(member) {
                    let mut others = collect_companions(*member);
                    others.retain(|_| request.has_rule(Rule::PatchSplits));
                    let companions = others.iter().map(get_name).collect();
                    self.push(
                        Phase::Unpatch,
                        RemovePatch { channel: get_name(member), companions },
                    );
                    handled.extend(others);
                }
            }
        }
        if is_first(&old) {
            let names =
                [&id].into_iter().chain(&old).map(|id| before.channels[id].name.to_string());
            self.push(Phase::Route, AddPatch { channels: names.collect() });
        }
    }

    fn revert_user(&mut self, id: UserId) -> Option<()> {
        let absent = User::default();
        let [old, new] =
            [self.before, self.after].map(|side| side.users.get(&id).map(|user| &**user));
        let (is_undo, requested_id) = (!self.is_restore, self.keeps_ids.then_some(id.0));
        if is_undo
            && (old.unwrap_or(&absent).headsets != new.unwrap_or(&absent).headsets
                || old.unwrap_or(&absent).line != new.unwrap_or(&absent).line)
        {
            return None;
        }
        // It is gone within a minute, which would make the whole change impossible to undo.
        if new.is_some_and(|user| user.profile == Profile::Announcement) {
            return Some(());
        }
        let Some(old) = old else {
            self.push(Phase::Remove, RemoveUser { user: new?.build_reference() });
            return Some(());
        };
        let (name, site) = (old.get_plain_name().to_string(), self.get_site_name(old.site));
        let number = old.number.as_deref().map(String::from);
        match new {
            None if old.kind == UserKind::Device => {
                self.push(Phase::Add, AddDevice { label: name, site, id: requested_id })
            }
            None if !old.is_employee() || (is_undo && old.badge_serial > 0) => return None,
            None => self.push(
                Phase::Add,
                AddUser {
                    name,
                    site,
                    dispatcher: old.dispatcher,
                    number,
                    id: requested_id,
                    badge_serial: 0,
                },
            ),
            Some(new)
                if is_undo && (&old.sites, old.badge_serial) != (&new.sites, new.badge_serial) =>
            {
                return None;
            }
            Some(new) => {
                let is_renamed = (&*name, &old.number) != (new.get_plain_name(), &new.number);
                let has_number = is_renamed && (old.number.is_some() || new.number.is_some());
                let (mut user, before) = (new.build_reference(), self.before);
                let is_name_taken = || {
                    let mut owners = before.collect_namesakes(new.get_plain_name());
                    owners.extend(before.find_user_by_number(new.get_plain_name()));
                    owners.iter().any(|other| other.id != id)
                };
                if has_number || (is_renamed && is_name_taken()) {
                    let name = self.build_temporary_name(id.0);
                    let user = std::mem::replace(&mut user, name.clone());
                    let (name, number) = (Some(name), has_number.then(String::new));
                    self.push(
                        Phase::Remove,
                        UpdateUser { user, name, number, ..Default::default() },
                    );
                }
                if is_renamed || (old.site, old.dispatcher) != (new.site, new.dispatcher) {
                    let update = UpdateUser {
                        user,
                        name: Some(name),
                        site: Some(site.unwrap_or_default()),
                        dispatcher: Some(old.dispatcher),
                        number: has_number.then(|| number.unwrap_or_default()),
                    };
                    self.push(Phase::Update, update);
                }
            }
        }
        self.revert_routes(old, new.unwrap_or(&absent));
        Some(())
    }

    fn revert_routes(&mut self, old: &User, new: &User) {
        let (before, after, user) = (self.before, self.after, old.build_reference());
        let joined = new.channels.iter().filter(|id| !old.channels.contains(id));
        for channel in joined.filter_map(|id| before.channels.get(id)) {
            self.push(Phase::Route, Operation::leave_channel(&user, &channel.name));
        }
        for channel in before.iter_user_channels(old) {
            let could_speak = channel.speakers.contains_key(&old.id);
            let can_speak = || after.get_speak_right(old.id, channel.id).is_some();
            if !new.channels.contains(&channel.id) || could_speak != can_speak() {
                self.push(
                    Phase::Route,
                    Operation::join_channel(&user, &channel.name, !could_speak),
                );
            }
        }
        match (old.muted, new.muted) {
            (true, false) => self.push(Phase::Route, Operation::mute_user(&user)),
            (false, true) => self.push(Phase::Route, Operation::unmute_user(&user)),
            _ => {}
        }
    }
}
