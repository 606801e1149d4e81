//! Derives, from the snapshot and from presence, where each channel's frames go and who can be
//! reached on it. Only channels with a member attached at this site are tracked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{Affected, Channel, ChannelId, Snapshot, UserId};
use smallvec::{Array, SmallVec};

use super::Coordinator;
use super::peers::Scope;
use super::reachability::{ChannelReports, Recipient};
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
pub(super) struct TrackedChannel {
    destinations: Destinations,
    /// This relay's listeners.
    pub listeners: BTreeMap<ConnectionId, Recipient>,
    /// The sessions that have left since the last refresh, each of which gets a final report.
    pub former_listeners: Vec<(ConnectionId, Recipient)>,
    pub reports: ChannelReports,
}

#[derive(Default)]
pub(super) struct Channels {
    pub tracked: BTreeMap<ChannelId, TrackedChannel>,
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
pub(super) struct Audience {
    destinations: Destinations,
    /// In id order.
    pub reachable_members: Vec<(UserId, Availability)>,
    pub partitioned_sites: BTreeSet<u32>,
    pub unknown_sites: BTreeSet<u32>,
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
                let recipient = tracked.listeners.remove(&connection);
                if !id.is_call() {
                    tracked.former_listeners.extend(recipient.map(|entry| (connection, entry)));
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
                    Recipient::default()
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
            self.channels.mark_dirty(channel, patched.contains(&channel));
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
        let audience =
            channel.map(|channel| self.locate_audience(snapshot, channel)).unwrap_or_default();
        self.channels.tracked.entry(id).or_default();
        self.refresh_reports(now, id, &audience);
        let (tracked, mut destinations) =
            (self.channels.tracked.entry(id).or_default(), audience.destinations);
        for connection in tracked.listeners.keys() {
            destinations.worker_mask |= 1 << self.sessions.by_connection[connection].address.worker;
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
