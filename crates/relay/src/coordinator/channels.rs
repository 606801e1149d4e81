//! Derives, from the snapshot and from presence, where each channel's frames go and who can be
//! reached on it. Only channels with a member attached at this site are tracked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{Affected, ChannelId, NodeId, SiteId, Snapshot, UserId};

use super::Coordinator;
use super::audience::{Audience, MemberTable};
use super::peers::Scope;
use super::presence::PresenceTable;
use super::reachability::{ChannelReports, Recipient};
use super::timers::Timer;
use crate::worker::{Destinations, Instruction, TRUNK_WORKER, iter_worker_indices};

/// A refresh visits every member, so changes to a larger channel are batched.
const MAX_IMMEDIATE_MEMBER_COUNT: usize = 256;
const REFRESH_DELAY: Duration = Duration::from_millis(20);
/// Batches are spaced by their cost. Otherwise an overloaded relay, whose peers seem to fail and
/// return, spends its time on refreshes, and stays overloaded.
const REFRESH_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// Other inputs wait while this many members are visited, about 3 ms. Further channels follow after
/// `CONTINUATION_DELAY`.
const MAX_MEMBERS_PER_INPUT: usize = 2000;
const CONTINUATION_DELAY: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct TrackedChannel {
    destinations: Destinations,
    /// `None` after a change of the routes.
    members: Option<MemberTable>,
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
    /// The channels whose refresh is due, and has yielded to other inputs.
    due: VecDeque<ChannelId>,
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

    /// Like `mark_dirty`, after a change of the routes.
    pub fn mark_outdated(&mut self, channel: ChannelId, has_site_member: bool) {
        self.tracked.entry(channel).and_modify(|tracked| tracked.members = None);
        self.mark_dirty(channel, has_site_member);
    }

    /// Copies the attachments of `user`, a member of `channel`.
    pub fn update_member(&mut self, channel: ChannelId, user: UserId, presence: &PresenceTable) {
        let members = self.tracked.get_mut(&channel).and_then(|tracked| tracked.members.as_mut());
        members.into_iter().for_each(|members| members.update_attachments(user, presence));
    }

    pub fn remove_attachments(&mut self, node: NodeId) {
        let tables = self.tracked.values_mut().filter_map(|tracked| tracked.members.as_mut());
        tables.for_each(|members| members.remove_attachments(node));
    }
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
            self.channels.mark_outdated(channel, patched.contains(&channel));
        }
        for id in &affected.users {
            let Some(user) = snapshot.users.get(id) else { continue };
            let is_on_site = self.compute_presence(*id, Scope::Remote).is_some();
            let previous = self.snapshot.as_ref().and_then(|previous| previous.users.get(id));
            let has_new_site = previous.is_some_and(|previous| previous.site != user.site);
            if is_on_site || has_new_site {
                let heard = snapshot.collect_heard_channels(user).into_iter();
                for channel in heard.chain(self.alert_routes.get_slices(*id).iter_ids()) {
                    if has_new_site || channels.contains(&channel) {
                        self.channels.mark_outdated(channel, is_on_site);
                    }
                }
            }
        }
    }

    pub(super) fn defer_all_channels(&mut self, now: LocalTime) {
        self.channels.is_all_deferred = true;
        self.schedule_channel_refresh(now);
    }

    pub(super) fn refresh_dirty_channels(&mut self, now: LocalTime) {
        if self.channels.dirty.is_empty() {
            return;
        }
        let unknown_sites = self.collect_unknown_sites();
        while let Some(id) = self.channels.dirty.pop_first() {
            if self.count_members(id) > MAX_IMMEDIATE_MEMBER_COUNT {
                self.channels.deferred.insert(id);
                self.schedule_channel_refresh(now);
            } else {
                self.refresh_channel(now, id, &unknown_sites);
            }
        }
    }

    fn schedule_channel_refresh(&mut self, now: LocalTime) {
        let deadline = self.channels.next_batch_at.max(now + REFRESH_DELAY);
        self.timers.schedule(Timer::ChannelRefresh, deadline);
    }

    fn count_members(&self, id: ChannelId) -> usize {
        let channel = self.snapshot.as_ref().and_then(|snapshot| snapshot.channels.get(&id));
        // An evacuation's channel lists only its dispatchers.
        let tracked = self.channels.tracked.get(&id).filter(|_| id.get_evacuated_site().is_some());
        let count =
            channel.map_or(0, |channel| channel.listeners.len() * (1 + channel.patches.len()));
        count + tracked.map_or(0, |tracked| tracked.listeners.len())
    }

    pub(super) fn refresh_deferred_channels(&mut self, now: LocalTime) {
        if self.channels.due.is_empty() {
            if std::mem::take(&mut self.channels.is_all_deferred) {
                self.channels.deferred.extend(self.channels.tracked.keys());
            }
            self.channels.due.extend(std::mem::take(&mut self.channels.deferred));
            let member_count: usize =
                self.channels.due.iter().map(|id| self.count_members(*id)).sum();
            let interval = REFRESH_INTERVAL_PER_MEMBER * member_count as u32;
            self.channels.next_batch_at = now + interval.min(MAX_REFRESH_INTERVAL);
        }
        let (mut member_count, unknown_sites) = (0, self.collect_unknown_sites());
        while let Some(id) =
            self.channels.due.pop_front_if(|_| member_count < MAX_MEMBERS_PER_INPUT)
        {
            member_count += self.count_members(id);
            self.refresh_channel(now, id, &unknown_sites);
        }
        if !self.channels.due.is_empty() {
            self.timers.schedule(Timer::ChannelRefresh, now + CONTINUATION_DELAY);
        } else if self.channels.is_all_deferred || !self.channels.deferred.is_empty() {
            self.schedule_channel_refresh(now);
        }
    }

    fn refresh_channel(&mut self, now: LocalTime, id: ChannelId, unknown_sites: &BTreeSet<SiteId>) {
        let Some(snapshot) = &self.snapshot else { return };
        let mut members = self.channels.tracked.entry(id).or_default().members.take();
        let audience = snapshot.channels.get(&id).map_or_else(Audience::default, |channel| {
            if let Some(site) = id.get_evacuated_site() {
                return Audience {
                    destinations: self.locate_evacuation_audience(site),
                    ..Audience::default()
                };
            }
            let copy_members = || MemberTable::new(snapshot, channel, &self.presence);
            debug_assert!(
                members.as_ref().is_none_or(|members| *members == copy_members()),
                "channel {id} has changed without a call of mark_outdated or update_member"
            );
            let table = members.take().unwrap_or_else(copy_members);
            let audience = self.locate_audience((snapshot, channel), &table, unknown_sites);
            // A member whose view is full does not list a patched channel, and would not update it.
            members = channel.patches.is_empty().then_some(table);
            audience
        });
        if id.get_evacuated_site().is_none() {
            self.refresh_reports(now, id, &audience);
        }
        let (tracked, mut destinations) =
            (self.channels.tracked.entry(id).or_default(), audience.destinations);
        tracked.members = members;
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
}
