//! Judges one change against the evidence.
//!
//! A relay that is cut off looks like a dead one, and any headset may start on it. So a lost right
//! is enforced either by every relay, or by every headset of the user who lost it.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use quayvox_protocol::access::SESSION_TIMEOUT;
use quayvox_routing::operation::Join;
use quayvox_routing::*;

use super::evidence::{Contact, Evidence};

pub struct TrackedHeadset {
    pub user: Arc<User>,
    pub headset: HeadsetId,
    /// The revision that its view must reach.
    view_revision: Revision,
    /// If its user lost a right, the revision that its stored view must reach.
    rights_revision: Option<Revision>,
    /// Its view gains something, for which no other headset's confirmation can stand in.
    has_gain: bool,
    is_lagging: bool,
}

/// Its cost depends on the headsets that the change affects, and on the number of relays.
pub struct EffectTracker {
    revision: Revision,
    /// The revision before a change that ends a right. A headset that this change does not affect
    /// may still hold that user's frames from before an earlier move of either of them.
    previous_revision: Option<Revision>,
    topology: Arc<Topology>,
    headsets: Vec<TrackedHeadset>,
}

impl EffectTracker {
    pub fn new(before: &Snapshot, after: &Snapshot, change: &Change, evidence: &Evidence) -> Self {
        let mut affected = after.diff(before);
        let mut gains = affected.clone();
        gains.users.retain(|id| has_fewer_rights(after, before, *id));
        gains.slices.retain(|id| !has_only_lost_speakers(before, after, *id));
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
        affected.slices.extend(talk_channels);
        let names = change.operations.iter().filter_map(Operation::get_user_name);
        affected.users.extend(names.filter_map(|name| Some(before.find_user(name)?.id)));

        // `before` has the headsets that the change revokes; one that it enrols holds no older view.
        let mut headsets = Vec::new();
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
                headsets.push(TrackedHeadset {
                    user: user.clone(),
                    headset,
                    view_revision: view.as_ref().map_or(after.revision, |view| view.revision),
                    rights_revision: (is_revoked || restricted.contains(&user.id))
                        .then_some(rights_revision),
                    has_gain: gaining_users.contains(&user.id),
                    is_lagging: true,
                });
            }
        }
        Self {
            revision: after.revision,
            previous_revision: (!restricted.is_empty()).then_some(before.revision),
            topology: after.topology.clone(),
            headsets,
        }
    }

    /// Returns whether the change is in effect. `topology` is the present one.
    pub fn check_effect(&mut self, evidence: &Evidence, topology: &Topology) -> bool {
        let now = evidence.get_capture_time();
        let is_on_all_relays = self.iter_lagging_relays(evidence, topology).next().is_none();
        let relays = self.iter_relays(topology);
        let settled =
            relays.map(|relay| evidence.get_relay_revisions(relay.id)?.get_settled(now)).min();
        let settled = settled.unwrap_or(Some(self.revision));
        let is_enforced_by_headsets = self.headsets.iter().all(|tracked| {
            let headset = || evidence.get_headset((tracked.user.id, tracked.headset));
            tracked.rights_revision.is_none()
                || tracked.rights_revision
                    <= headset().and_then(|headset| headset.stored.get_settled(now))
        });
        let unreachable_sites = evidence.collect_unreachable_sites(topology);
        let mut may_hold_old_frames = settled < self.previous_revision;
        for tracked in &mut self.headsets {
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
            && (is_enforced_by_relays || is_enforced_by_headsets)
    }

    /// Reflects the last call of [`Self::check_effect`].
    pub fn iter_lagging_headsets(&self) -> impl Iterator<Item = &TrackedHeadset> {
        self.headsets.iter().filter(|tracked| tracked.is_lagging)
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
    (new_user.muted && !old_user.muted)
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
