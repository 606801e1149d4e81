//! Derives, from the snapshot and from presence, where each channel's frames go and who can be
//! reached on it. Only channels with a member attached at this site are tracked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::access::{MemberHeadset, Reachability, RelayMessage, get_device_tag};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{Affected, Channel, ChannelId, Snapshot, UserId, UserKind};
use smallvec::{Array, SmallVec};

use super::Coordinator;
use super::peers::Scope;
use super::presence::has_newer_lineage;
use super::timers::Timer;
use crate::worker::{Destinations, Instruction, SpeechClass, TRUNK_WORKER, iter_worker_indices};

/// A refresh visits every member, so changes to a larger channel are batched.
const MAX_IMMEDIATE_MEMBER_COUNT: usize = 256;
const REFRESH_DELAY: Duration = Duration::from_millis(20);
/// Batches are spaced by their cost. Otherwise an overloaded relay, whose peers seem to fail and
/// return, spends its time on refreshes, and stays overloaded.
const REFRESH_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
struct TrackedChannel {
    destinations: Destinations,
    /// This relay's listeners, each with the last reachability sent to it.
    listeners: BTreeMap<ConnectionId, Option<Reachability>>,
    /// The sessions that have left since the last refresh, each of which gets a final report.
    former_listeners: Vec<ConnectionId>,
}

#[derive(Default)]
pub(super) struct Channels {
    tracked: BTreeMap<ChannelId, TrackedChannel>,
    dirty: BTreeSet<ChannelId>,
    deferred: BTreeSet<ChannelId>,
    is_all_deferred: bool,
    next_batch_at: LocalTime,
}

impl Channels {
    pub fn is_tracked(&self, channel: ChannelId) -> bool {
        self.tracked.contains_key(&channel)
    }

    /// Returns this relay's sessions that hear `channel`.
    pub fn iter_listeners(&self, channel: ChannelId) -> impl Iterator<Item = ConnectionId> {
        self.tracked.get(&channel).into_iter().flat_map(|tracked| tracked.listeners.keys().copied())
    }

    /// `has_site_member` starts tracking the channel.
    pub fn mark_dirty(&mut self, channel: ChannelId, has_site_member: bool) {
        if has_site_member || self.tracked.contains_key(&channel) {
            self.dirty.insert(channel);
        }
    }
}

#[derive(Default)]
struct Audience {
    destinations: Destinations,
    /// In id order.
    reachable_members: Vec<(UserId, Availability)>,
    partitioned_sites: BTreeSet<u32>,
    unknown_sites: BTreeSet<u32>,
}

impl Coordinator {
    pub(super) fn set_session_channels(
        &mut self,
        connection: ConnectionId,
        channels: &[ChannelId],
    ) {
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        if *session.channels == *channels {
            return;
        }
        for id in std::mem::replace(&mut session.channels, channels.into()) {
            if !channels.contains(&id) {
                let tracked = self.channels.tracked.entry(id).or_default();
                tracked.listeners.remove(&connection);
                if !(id.is_call() || id.is_alert()) {
                    tracked.former_listeners.push(connection);
                }
                self.channels.dirty.insert(id);
            }
        }
        for &id in channels {
            self.channels
                .tracked
                .entry(id)
                .or_default()
                .listeners
                .entry(connection)
                .or_insert_with(|| {
                    self.channels.dirty.insert(id);
                    None
                });
        }
        let instruction = Instruction::SetSessionChannels {
            index: session.address.index,
            channels: channels.into(),
        };
        self.outbox.instruct_worker(session.address.worker.into(), instruction);
    }

    pub(super) fn mark_affected_channels(&mut self, snapshot: &Snapshot, affected: &Affected) {
        let patched = BTreeSet::from_iter(affected.iter_patched_channels(snapshot));
        let channels = BTreeSet::from_iter(affected.channels.iter().chain(&patched).copied());
        for &channel in &channels {
            self.channels.mark_dirty(channel, patched.contains(&channel) || channel.is_alert());
        }
        for id in &affected.users {
            let presence = self.compute_presence(*id, Scope::Remote);
            let Some(user) = presence.and_then(|_| snapshot.users.get(id)) else { continue };
            for channel in snapshot
                .collect_heard_channels(user)
                .iter()
                .filter(|channel| channels.contains(channel))
            {
                self.channels.mark_dirty(*channel, true);
            }
        }
    }

    pub(super) fn defer_all_channels(&mut self, now: LocalTime) {
        self.channels.is_all_deferred = true;
        self.schedule_channel_refresh(now);
    }

    pub(super) fn refresh_dirty_channels(&mut self, now: LocalTime) {
        while let Some(id) = self.channels.dirty.pop_first() {
            if self.count_members(id) > MAX_IMMEDIATE_MEMBER_COUNT {
                self.channels.deferred.insert(id);
                self.schedule_channel_refresh(now);
            } else {
                self.refresh_channel(now, id);
            }
        }
    }

    fn schedule_channel_refresh(&mut self, now: LocalTime) {
        let deadline = self.channels.next_batch_at.max(now + REFRESH_DELAY);
        self.timers.schedule(Timer::ChannelRefresh, deadline);
    }

    fn count_members(&self, id: ChannelId) -> usize {
        let channel = self.snapshot.as_ref().and_then(|snapshot| snapshot.channels.get(&id));
        channel.map_or(0, |channel| channel.listeners.len() * (1 + channel.patches.len()))
    }

    pub(super) fn refresh_deferred_channels(&mut self, now: LocalTime) {
        if std::mem::take(&mut self.channels.is_all_deferred) {
            self.channels.deferred.extend(self.channels.tracked.keys());
        }
        let mut interval = Duration::ZERO;
        while let Some(id) = self.channels.deferred.pop_first() {
            interval += REFRESH_INTERVAL_PER_MEMBER * self.count_members(id) as u32;
            self.refresh_channel(now, id);
        }
        self.channels.next_batch_at = now + interval.min(MAX_REFRESH_INTERVAL);
    }

    fn refresh_channel(&mut self, now: LocalTime, id: ChannelId) {
        let Some(snapshot) = &self.snapshot else { return };
        let channel = snapshot.channels.get(&id);
        let Audience { mut destinations, reachable_members, partitioned_sites, unknown_sites } =
            channel.map(|channel| self.locate_audience(snapshot, channel)).unwrap_or_default();
        let is_safety_critical = channel.is_some_and(|channel| channel.safety_critical);
        let (mut members, mut browser_members) = (Vec::new(), Vec::new());
        let mut multi_headset_members = Vec::new();
        if let Some(channel) = channel.filter(|_| is_safety_critical) {
            for user in channel.listeners.iter().filter_map(|id| snapshot.users.get(id)) {
                let headset_count = snapshot.iter_headsets(user).count();
                if headset_count > 0 && !user.is_monitoring(channel) {
                    members.push(user.id.0);
                    multi_headset_members.extend((headset_count > 1).then_some(user.id.0));
                    browser_members.extend((user.kind == UserKind::Browser).then_some(user.id.0));
                }
            }
        }
        let list_members = |states: &[Availability]| -> Vec<u32> {
            reachable_members
                .iter()
                .filter(|(_, availability)| is_safety_critical && states.contains(availability))
                .filter(|(member, _)| members.binary_search(&member.0).is_ok())
                .map(|(member, _)| member.0)
                .collect()
        };
        let online_members = list_members(&[Availability::Reachable]);
        let faulty_members = list_members(&[Availability::EarpieceLost, Availability::ListenOnly]);
        let hearing_faulty_members = list_members(&[Availability::ListenOnly]);
        let lost_members = Vec::from_iter(members.iter().copied().filter(|id| {
            reachable_members.binary_search_by_key(id, |(member, _)| member.0).is_err()
                && self.has_lost_contact(now, UserId(*id))
                && !browser_members.contains(id)
        }));

        let (mut online_headsets, mut offline_headsets) = (Vec::new(), Vec::new());
        let mut hearing_faulty_headsets = Vec::new();
        for user in multi_headset_members.iter().map(|id| &snapshot.users[&UserId(*id)]) {
            for tag in snapshot.iter_headsets(user).map(|headset| get_device_tag(user, headset)) {
                let headset = MemberHeadset { user: user.id.0, device_tag: tag.into() };
                match self.find_headset_availability(user.id, tag) {
                    Some(Availability::Reachable) => online_headsets.push(headset),
                    Some(availability) => {
                        offline_headsets.push(headset);
                        hearing_faulty_headsets.extend(availability.can_hear().then_some(headset));
                    }
                    None => {}
                }
            }
        }

        let is_partitioned = !partitioned_sites.is_empty();
        let is_starting = self.presence.start_deadline.is_some() && !unknown_sites.is_empty();
        let revision = is_safety_critical.then(|| snapshot.revision.into());
        let common = Reachability {
            channel: id.0,
            has_listeners: true,
            online_members,
            faulty_members,
            members,
            browser_members,
            multi_headset_members,
            hearing_faulty_members,
            online_headsets,
            offline_headsets,
            hearing_faulty_headsets,
            lost_members,
            partitioned_sites: Vec::from_iter(partitioned_sites),
            unknown_sites: Vec::from_iter(unknown_sites),
            ..Reachability::default()
        };

        let alert_senders = id.get_alert_sender().map(|id| [id, snapshot.get_acting_user(id)]);

        let tracked = self.channels.tracked.entry(id).or_default();
        for connection in std::mem::take(&mut tracked.former_listeners) {
            if self.sessions.by_connection.contains_key(&connection) {
                let report = Reachability { revision, is_final: true, ..common.clone() };
                self.outbox
                    .send_message(connection, RelayMessage::Reachability(report).into_bytes());
            }
        }
        for (connection, sent) in &mut tracked.listeners {
            let session = &self.sessions.by_connection[connection];
            destinations.worker_mask |= 1 << session.address.worker;
            if is_starting {
                continue;
            }
            let has_newer_lineage = has_newer_lineage(session, snapshot);
            let addressees = alert_senders.filter(|senders| !senders.contains(&session.user));
            let mut reachability = Reachability {
                has_listeners: !has_newer_lineage
                    && reachable_members.iter().any(|(member, availability)| {
                        *member != session.user
                            && availability.can_hear()
                            && addressees.is_none_or(|addressees| addressees.contains(member))
                    }),
                is_behind: is_safety_critical && session.requested_rights > Some(snapshot.revision),
                is_partitioned: is_partitioned || has_newer_lineage,
                ..common.clone()
            };
            if sent.as_ref() != Some(&reachability) {
                let previous = sent.replace(reachability.clone()).unwrap_or_default();
                reachability.revision =
                    revision.or(has_newer_lineage.then(|| snapshot.revision.into()));
                reachability.names = (reachability.iter_present_members())
                    .filter(|id| !previous.is_present(*id))
                    .chain(
                        reachability
                            .lost_members
                            .iter()
                            .copied()
                            .filter(|id| previous.members.binary_search(id).is_err()),
                    )
                    .filter_map(|id| Some((id, snapshot.users.get(&UserId(id))?.name.to_string())))
                    .collect();
                self.outbox.send_message(
                    *connection,
                    RelayMessage::Reachability(reachability).into_bytes(),
                );
            }
        }
        let is_unused = tracked.listeners.is_empty() && destinations.mesh_peers.is_empty();
        if is_unused {
            destinations = Destinations::default();
        }
        if destinations != tracked.destinations {
            let worker_mask =
                destinations.worker_mask | tracked.destinations.worker_mask | 1 << TRUNK_WORKER;
            for worker_index in iter_worker_indices(worker_mask) {
                self.outbox.instruct_worker(
                    worker_index,
                    Instruction::SetDestinations(id, destinations.clone()),
                );
            }
            tracked.destinations = destinations;
        }
        if is_unused {
            self.channels.tracked.remove(&id);
        }
    }

    fn locate_audience(&self, snapshot: &Snapshot, channel: &Channel) -> Audience {
        let mut audience = Audience::default();
        let destinations = &mut audience.destinations;
        destinations.class = match (channel.safety_critical, channel.priority) {
            (true, _) => SpeechClass::SafetyCritical,
            (false, true) => SpeechClass::Priority,
            (false, false) => SpeechClass::Ordinary,
        };
        let mut members = Vec::from_iter(snapshot.iter_audience(channel));
        members.sort_unstable();
        members.dedup();
        let unknown_sites = self.collect_unknown_sites();
        for member in members {
            // The home site always gets the frames, so speech does not wait for its presence.
            if let Some(site) = snapshot.users.get(&member).and_then(|user| user.site) {
                insert_sorted(&mut destinations.remote_sites, site);
            }
            let (mut availability, mut partitioned_site) = (Availability::Unreachable, None);
            for attachment in self.presence.get_attachments(member) {
                let Some(peer) = self.peers.by_node.get(&attachment.node) else {
                    availability = availability.max(attachment.availability);
                    continue;
                };
                let is_up = peer.state.is_up || self.presence.is_paused(attachment.node);
                availability = availability.max(attachment.get_availability(is_up));
                if peer.scope == Some(Scope::Mesh) {
                    insert_sorted(&mut destinations.mesh_peers, attachment.node);
                } else {
                    insert_sorted(&mut destinations.remote_sites, peer.site);
                    if attachment.availability.can_hear()
                        && !peer.state.is_up
                        && !self.presence.starting_trunks.contains_key(&attachment.node)
                        && !self.peers.is_site_up(peer.site)
                    {
                        partitioned_site = Some(peer.site.0);
                    }
                }
            }
            if availability > Availability::Unreachable {
                audience.reachable_members.push((member, availability));
            } else if (partitioned_site.is_some() || !unknown_sites.is_empty())
                && let Some(user) = snapshot.users.get(&member)
            {
                let ids = channel.patches.iter().map(|link| link.channel).chain([channel.id]);
                let mut channels = ids.filter_map(|id| snapshot.channels.get(&id));
                if channels.any(|channel| !user.is_monitoring(channel)) {
                    audience.partitioned_sites.extend(partitioned_site);
                    let sites = unknown_sites
                        .iter()
                        .filter(|site| user.site.is_none_or(|home| home == **site));
                    audience.unknown_sites.extend(sites.map(|site| site.0));
                }
            }
        }
        destinations.remote_sites.retain(|site| Some(*site) != self.peers.own_site);
        audience
    }
}

fn insert_sorted<A: Array<Item: Ord>>(set: &mut SmallVec<A>, value: A::Item) {
    if let Err(index) = set.binary_search(&value) {
        set.insert(index, value);
    }
}
