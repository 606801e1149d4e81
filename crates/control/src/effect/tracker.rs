//! Judges one change against the evidence.
//!
//! A relay that is cut off looks like a dead one, and any headset may start on it. So a lost right
//! is enforced either by every relay, or by every headset of the user who lost it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use quayvox_protocol::access::SESSION_TIMEOUT;
use quayvox_routing::operation::Join;
use quayvox_routing::*;

use super::evidence::{Contact, Evidence, HeadsetKey};
use super::former_headsets::{FormerHeadset, Subject};

pub struct TrackedHeadset {
    pub user: Arc<User>,
    pub headset: HeadsetId,
    /// The revision that its view must reach.
    view_revision: Revision,
    /// If its user lost a right, the revision that its stored view must reach.
    rights_revision: Option<Revision>,
    /// Its view gains something, for which no other headset's confirmation can stand in.
    has_gain: bool,
    /// It can never confirm the change.
    is_revoked: bool,
    is_lagging: bool,
}

/// Its cost depends on the headsets that the change affects, and on the number of relays.
pub struct EffectTracker {
    revision: Revision,
    /// A restore may have ended any right.
    is_restore: bool,
    /// The revision before a change that ends a right. A headset that this change does not affect
    /// may still hold that user's frames from before an earlier move of either of them.
    previous_revision: Option<Revision>,
    topology: Arc<Topology>,
    headsets: BTreeMap<HeadsetKey, TrackedHeadset>,
    /// The users and channels whose rights the change ends.
    subjects: BTreeSet<Subject>,
    /// A lagging relay may serve a subject through a headset that is not in `headsets`.
    has_unknown_headsets: bool,
    /// The relays that the change drains or undrains, for which no headset can confirm it.
    drained_relays: Vec<NodeId>,
}

impl EffectTracker {
    pub fn new(before: &Snapshot, after: &Snapshot, change: &Change, evidence: &Evidence) -> Self {
        let mut affected = after.diff(before);
        let (mut gains, mut granted) = (affected.clone(), Affected::default());
        gains.users.retain(|id| has_fewer_rights(after, before, *id));
        gains.slices.retain(|id| !has_only_lost_speakers(before, after, *id));
        // A repeated grant alters nothing, and waits for the first.
        for operation in &change.operations {
            let (users, slices) = collect_granted(operation, after);
            for target in [&mut gains, &mut granted] {
                target.users.extend(users);
                target.slices.extend(&slices);
            }
        }
        for target in [&mut gains, &mut granted] {
            target.slices.sort_unstable();
            target.slices.dedup();
        }
        let gaining_users = after.include_devices(gains.collect_view_users(after));

        // A repeated mute alters nothing, and waits for the first.
        let named = change.operations.iter().filter_map(|operation| match operation {
            Operation::Mute(_)
            | Operation::SignOut(_)
            | Operation::Join(Join { listen_only: true, .. }) => {
                Some(before.find_user(operation.get_user_name()?)?.id)
            }
            _ => None,
        });
        let losing =
            affected.users.iter().copied().filter(|id| has_fewer_rights(before, after, *id));
        let restricted = BTreeSet::from_iter(losing.chain(named));
        let unaltered = restricted.iter().filter(|id| affected.users.binary_search(id).is_err());
        let talk_channels = BTreeSet::from_iter(unaltered.flat_map(|id| {
            let channels = before.iter_user_channels(&before.users[id]);
            channels.filter(|channel| channel.speakers.contains_key(id)).map(|channel| channel.id)
        }));
        affected.slices.extend(talk_channels.into_iter().chain(granted.slices));
        let ended = change.operations.iter().flat_map(|operation| collect_ended(operation, before));
        let mut subjects =
            BTreeSet::from_iter(restricted.iter().copied().map(Subject::User).chain(ended));
        // A repeated revocation has no operation, and so names no user.
        subjects.extend(change.operations.is_empty().then_some(Subject::Cluster));
        let names = change.operations.iter().filter_map(Operation::get_user_name);
        affected.users.extend(names.filter_map(|name| Some(before.find_user(name)?.id)));

        // `before` has the headsets that the change revokes; one that it enrols holds no older view.
        let mut headsets = BTreeMap::new();
        let restricted = before.include_devices(restricted);
        let view_users = after.include_devices(affected.collect_view_users(after));
        for user in view_users.iter().filter_map(|id| before.users.get(id)) {
            let view = after.build_view(user.id);
            let ids = user.headsets.iter().copied().chain(evidence.iter_attached_headsets(user.id));
            for headset in BTreeSet::from_iter(ids) {
                let is_revoked =
                    user.headsets.contains(&headset) && !after.is_enrolled(user.id, headset);
                let rights_revision =
                    view.as_ref().map_or(after.revision, View::get_rights_revision);
                headsets.insert(
                    (user.id, headset),
                    TrackedHeadset {
                        user: user.clone(),
                        headset,
                        view_revision: view.as_ref().map_or(after.revision, |view| view.revision),
                        rights_revision: (is_revoked || restricted.contains(&user.id))
                            .then_some(rights_revision),
                        has_gain: gaining_users.contains(&user.id),
                        is_revoked: !after.is_enrolled(user.id, headset),
                        is_lagging: true,
                    },
                );
            }
        }
        let (oldest, mut former) =
            (evidence.get_oldest_revision(after), evidence.former_headsets.clone());
        former.record_snapshot(before, || oldest);
        // A lagging relay still trusts a removed node.
        let removes_node =
            before.topology.nodes.keys().any(|id| !after.topology.nodes.contains_key(id));
        let mut tracker = Self {
            has_unknown_headsets: removes_node
                || subjects.iter().any(|subject| former.is_incomplete(*subject, oldest)),
            subjects: subjects.clone(),
            drained_relays: Vec::from_iter(change.operations.iter().filter_map(|operation| {
                match operation {
                    Operation::UpdateNode(update) if update.draining.is_some() => {
                        Some(after.topology.find_node(&update.node)?.id)
                    }
                    _ => None,
                }
            })),
            revision: after.revision,
            is_restore: false,
            previous_revision: (!restricted.is_empty()).then_some(before.revision),
            topology: after.topology.clone(),
            headsets,
        };
        for record in subjects.into_iter().flat_map(|subject| former.iter_headsets(subject, oldest))
        {
            if record.ended_at <= after.revision {
                tracker.track_former_headset(
                    &record,
                    !after.is_enrolled(record.owner.id, record.headset),
                );
            }
        }
        tracker
    }

    /// Tracks the restore that produced `restored`. It may have ended any right, so it waits for
    /// every relay, and for each online headset.
    pub fn from_restore(restored: &Snapshot, evidence: &Evidence) -> Self {
        let mut before = restored.clone();
        before.revision = Revision::default();
        let mut tracker = Self::new(&before, restored, &Change::default(), evidence);
        (tracker.has_unknown_headsets, tracker.previous_revision) = (true, Some(restored.revision));
        tracker.is_restore = true;
        tracker
    }

    /// Adds the headsets that were revoked before this node started, if a relay's revision is unknown.
    /// `recorded` has every headset that was ever enrolled.
    pub fn include_revoked(
        &mut self,
        recorded: impl Iterator<Item = HeadsetKey>,
        snapshot: &Snapshot,
        evidence: &Evidence,
    ) {
        if evidence.former_headsets.covers_revision(evidence.get_oldest_revision(snapshot)) {
            return;
        }
        for (id, headset) in recorded.filter(|(id, headset)| !snapshot.is_enrolled(*id, *headset)) {
            if let Some(owner) = snapshot.users.get(&id).cloned()
                && [Subject::User(id), Subject::Cluster]
                    .iter()
                    .any(|subject| self.subjects.contains(subject))
            {
                self.track_former_headset(
                    &FormerHeadset { owner, headset, ended_at: self.revision },
                    true,
                );
            }
        }
    }

    fn track_former_headset(&mut self, record: &FormerHeadset, is_revoked: bool) {
        let tracked =
            self.headsets.entry((record.owner.id, record.headset)).or_insert(TrackedHeadset {
                user: record.owner.clone(),
                headset: record.headset,
                view_revision: record.ended_at,
                rights_revision: None,
                has_gain: false,
                is_revoked,
                is_lagging: true,
            });
        tracked.rights_revision = tracked.rights_revision.max(Some(record.ended_at));
    }

    /// Returns whether the change is in effect. `topology` is the present one.
    pub fn check_effect(&mut self, evidence: &Evidence, topology: &Topology) -> bool {
        let now = evidence.get_capture_time();
        let is_on_all_relays = self.iter_lagging_relays(evidence, topology).next().is_none();
        let relays = self.iter_relays(topology);
        let settled =
            relays.map(|relay| evidence.get_relay_revisions(relay.id)?.get_settled(now)).min();
        let settled = settled.unwrap_or(Some(self.revision));
        let is_enforced_by_headsets = !self.has_unknown_headsets
            && self.headsets.values().all(|tracked| {
                let headset = || evidence.get_headset((tracked.user.id, tracked.headset));
                tracked.rights_revision.is_none()
                    || tracked.rights_revision
                        <= headset().and_then(|headset| headset.stored.get_settled(now))
            });
        let unreachable_sites = evidence.collect_unreachable_sites(topology);
        let mut may_hold_old_frames = settled < self.previous_revision;
        for tracked in self.headsets.values_mut() {
            let headset = evidence.get_headset((tracked.user.id, tracked.headset));
            let has_stored =
                tracked.rights_revision <= headset.and_then(|headset| headset.stored.get_newest());
            let has_applied =
                headset.is_some_and(|headset| headset.applied >= Some(tracked.view_revision));
            let needs_view = !is_on_all_relays && (tracked.has_gain || !is_enforced_by_headsets);
            let may_play =
                match headset.map_or(Contact::None, |headset| evidence.classify_contact(headset)) {
                    Contact::Online => true,
                    // Its relay may return with an older disk.
                    Contact::CutOff => needs_view || !has_stored,
                    Contact::Moved if needs_view && !is_enforced_by_headsets => true,
                    // Any relay may return with an older disk, and only the headset's view stops it then.
                    _ if (!has_stored || self.is_restore)
                        && !tracked.is_revoked
                        && headset.is_some_and(|headset| headset.may_be_running) =>
                    {
                        true
                    }
                    // The headset may have been switched on after its site was cut off.
                    Contact::Moved | Contact::None => {
                        let is_home =
                            |site: &SiteId| tracked.user.site.is_none_or(|home| home == *site);
                        needs_view && unreachable_sites.iter().any(is_home)
                    }
                };
            tracked.is_lagging = (may_play && !has_applied) || !(is_on_all_relays || has_stored);
            // A headset that no relay hears may still receive, even if none has heard it since this node started.
            may_hold_old_frames |= !has_applied
                && evidence
                    .find_last_contact(tracked.user.id, tracked.headset)
                    .map_or(headset.is_some(), |contact| now - contact.time < SESSION_TIMEOUT);
        }
        let is_enforced_by_relays =
            settled >= Some(self.revision) || (is_on_all_relays && !may_hold_old_frames);
        self.iter_lagging_headsets().next().is_none()
            && !self
                .iter_lagging_relays(evidence, topology)
                .any(|relay| self.drained_relays.contains(&relay.id))
            && (is_enforced_by_relays || is_enforced_by_headsets)
    }

    /// Reflects the last call of [`Self::check_effect`].
    pub fn iter_lagging_headsets(&self) -> impl Iterator<Item = &TrackedHeadset> {
        self.headsets.values().filter(|tracked| tracked.is_lagging)
    }

    /// Returns the relays that have not confirmed the change, reachable or not.
    pub fn iter_lagging_relays<'a>(
        &self,
        evidence: &Evidence,
        topology: &'a Topology,
    ) -> impl Iterator<Item = &'a Node> {
        self.iter_relays(topology).filter(|relay| {
            evidence.get_relay_revisions(relay.id).and_then(|stored| stored.get_newest())
                < Some(self.revision)
        })
    }

    /// A relay that was added after the change has never held older routes.
    fn iter_relays<'a>(&self, topology: &'a Topology) -> impl Iterator<Item = &'a Node> {
        topology.iter_nodes(Role::Relay).filter(|relay| self.topology.nodes.contains_key(&relay.id))
    }
}

/// Returns the user and the channels whose views must have what `operation` grants.
fn collect_granted(operation: &Operation, after: &Snapshot) -> (Option<UserId>, Vec<ChannelId>) {
    let user = operation.get_user_name().and_then(|name| after.find_user(name));
    let channels = match operation {
        Operation::Join(Join { listen_only: true, .. }) | Operation::UpdateUser(_) => Vec::new(),
        Operation::Join(_) | Operation::UpdateChannel(_) | Operation::AddPatch(_) => {
            collect_named_channels(operation, after)
        }
        Operation::Unmute(_) => Vec::from_iter(user.into_iter().flat_map(|user| {
            user.iter_memberships().filter(|id| after.get_speak_right(user.id, *id).is_some())
        })),
        _ => return (None, Vec::new()),
    };
    (user.map(|user| user.id), channels)
}

/// Returns what `operation` ends, even where no present user loses a right by it.
fn collect_ended(operation: &Operation, before: &Snapshot) -> Vec<Subject> {
    match operation {
        Operation::RemoveChannel(_) | Operation::RemovePatch(_) => {
            let named = collect_named_channels(operation, before);
            let links = named.iter().flat_map(|id| &before.channels[id].patches);
            links.map(|link| link.channel).chain(named.clone()).map(Subject::Channel).collect()
        }
        Operation::RevokeHeadset(revocation) => {
            Vec::from_iter(before.find_user(&revocation.user).map(|user| Subject::User(user.id)))
        }
        _ => Vec::new(),
    }
}

fn collect_named_channels(operation: &Operation, snapshot: &Snapshot) -> Vec<ChannelId> {
    let mut ids = Vec::new();
    operation.visit_names(|kind, _, name| {
        let channel = snapshot.find_channel(name).filter(|_| kind == EntityKind::Channel);
        ids.extend(channel.map(|channel| channel.id));
    });
    ids
}

/// Returns whether user `id` may hear or speak somewhere in `old`, and not in `new`.
fn has_fewer_rights(old: &Snapshot, new: &Snapshot, id: UserId) -> bool {
    let (Some(old_user), Some(new_user)) = (old.users.get(&id), new.users.get(&id)) else {
        return old.users.contains_key(&id);
    };
    let heard_channels = new.collect_heard_channels(new_user);
    let loses_channel = |channel: &ChannelId| {
        !heard_channels.contains(channel)
            || (old.get_speak_right(id, *channel).is_some()
                && new.get_speak_right(id, *channel).is_none())
    };
    let loses_emergencies = old_user.dispatcher
        && (!new_user.dispatcher || (new_user.site.is_some() && new_user.site != old_user.site));
    (new_user.muted && !old_user.muted)
        || loses_emergencies
        || old_user.holder.is_some_and(|holder| new_user.holder != Some(holder))
        || old.collect_heard_channels(old_user).iter().any(loses_channel)
}

fn has_only_lost_speakers(before: &Snapshot, after: &Snapshot, id: ChannelId) -> bool {
    before.channels.get(&id).zip(after.channels.get(&id)).is_some_and(|(old, new)| {
        let (speakers, changed_at) = (old.speakers.clone(), old.changed_at);
        *old.slice == ChannelSlice { speakers, changed_at, ..ChannelSlice::clone(new) }
            && old.speakers.diff(&new.speakers).all(|item| match item {
                DiffItem::Remove(..) => true,
                DiffItem::Add(_, speaker) | DiffItem::Update { new: (_, speaker), .. } => {
                    speaker.muted
                }
            })
    })
}
