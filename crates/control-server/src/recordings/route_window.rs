//! The routes between two users around one instant.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use quayvox_evidence::{Interval, collect_heard_users, iter_applied_revisions};
use quayvox_protocol::access::VOICE_RETENTION;
use quayvox_protocol::recording::{Coverage, Query};
use quayvox_routing::{Channel, ChannelId, NodeId, Revision, Snapshot, Topology, UserId};

use super::pair_replay::replay_pair;
use super::route_history::{MAX_APPLY_DELAY_MS, Transition, find_dated_revision};
use crate::analysis::explanation::explain_route;
use crate::analysis::to_timestamp;
use crate::state::NodeState;

pub const WINDOW_S: i64 = 30;

pub struct RouteWindow {
    pub interval: Interval,
    /// Each channel and call that the talker was in.
    pub channels: BTreeMap<ChannelId, std::sync::Arc<Channel>>,
    /// The channels that the listener heard at some time.
    pub heard_channels: BTreeSet<ChannelId>,
    /// Each change of the route, with the names of the channels that carried it before and after.
    pub changes: Vec<(Transition, [Vec<String>; 2])>,
    /// The channels that the listener heard, and the name of its holder, from each time on.
    hearing: Vec<(i64, Vec<ChannelId>, Option<std::sync::Arc<str>>)>,
    /// When the talker and the listener were first in the routes; `i64::MIN` if before the window.
    added_at_ms: [Option<i64>; 2],
    /// Each topology with the interval in which it held. The last interval has no end.
    pub topologies: Vec<(std::sync::Arc<Topology>, Interval)>,
}

impl RouteWindow {
    /// `users` are the talker and the listener. `snapshot` is that of `time_ms`.
    pub fn from_audit_log(
        state: &NodeState,
        snapshot: &Snapshot,
        users: [UserId; 2],
        time_ms: i64,
    ) -> Self {
        let interval = time_ms - WINDOW_S * 1000..time_ms + WINDOW_S * 1000;
        let first = find_dated_revision(state, interval.start)
            .or_else(|| Some(state.audit.iter().next()?.delta.get_base_revision()));
        let first = first.map_or(snapshot.revision, |first| first.min(snapshot.revision));
        let snapshot =
            state.snapshot_cache.rebuild_snapshot(state, first).unwrap_or(snapshot.clone());
        let (channels, heard_channels, changes, hearing) = Default::default();
        let topologies = vec![(snapshot.topology.clone(), interval.start..i64::MAX)];
        let mut window = Self {
            interval: interval.clone(),
            channels,
            heard_channels,
            changes,
            hearing,
            added_at_ms: [None; 2],
            topologies,
        };
        let mut routed = window.add_snapshot(&snapshot, users, i64::MIN);
        replay_pair(state, snapshot, (users, interval.end), |transition, snapshot| {
            if let Some((topology, held)) = window.topologies.last_mut()
                && topology.revision != snapshot.topology.revision
            {
                held.end = transition.time_ms.max(held.start);
                let held = held.end..i64::MAX;
                window.topologies.push((snapshot.topology.clone(), held));
            }
            let before = std::mem::replace(
                &mut routed,
                window.add_snapshot(snapshot, users, transition.time_ms),
            );
            if let Some((before, after)) =
                before.zip(routed.clone()).filter(|(before, after)| before != after)
            {
                window.changes.push((transition, [before, after]));
            }
        });
        window
    }

    /// Returns the names of the channels that carry the route, if both users exist.
    fn add_snapshot(
        &mut self,
        snapshot: &Snapshot,
        users: [UserId; 2],
        time_ms: i64,
    ) -> Option<Vec<String>> {
        let [talker, listener] = users.map(|id| snapshot.users.get(&id));
        for (added_at_ms, user) in self.added_at_ms.iter_mut().zip([talker, listener]) {
            *added_at_ms = added_at_ms.or(user.map(|_| time_ms));
        }
        let memberships = talker.into_iter().flat_map(|talker| talker.iter_memberships());
        self.channels.extend(memberships.map(|id| (id, snapshot.channels[&id].clone())));
        let heard = listener.map(|user| snapshot.collect_heard_channels(user)).unwrap_or_default();
        self.heard_channels.extend(&heard);
        let holder = listener.and_then(|device| snapshot.users.get(&device.holder?));
        self.hearing.push((time_ms, heard, holder.map(|holder| holder.name.clone())));
        Some(explain_route(snapshot, talker?, listener?).channels)
    }

    /// Returns whether the talker, and the listener, were added after `time_ms`. Earlier records with
    /// their ids are those of users whom a rebuild has lost.
    pub fn are_added_after(&self, time_ms: i64) -> [bool; 2] {
        self.added_at_ms.map(|added_at_ms| added_at_ms > Some(time_ms))
    }

    /// Returns whether the listener heard `channel` at any time in `interval`.
    pub fn hears_channel(&self, channel: ChannelId, interval: &Interval) -> bool {
        self.iter_hearing(interval).any(|(heard, _)| heard.contains(&channel))
    }

    /// Returns the first holder in `interval` of the listener, if that is a pooled device.
    pub fn find_holder_name(&self, interval: &Interval) -> Option<&str> {
        self.iter_hearing(interval).find_map(|(_, holder)| holder)
    }

    fn iter_hearing(
        &self,
        interval: &Interval,
    ) -> impl Iterator<Item = (&[ChannelId], Option<&str>)> {
        let first_index = self.hearing.iter().rposition(|(time_ms, ..)| *time_ms <= interval.start);
        let (hearing, end_ms) = (self.hearing[first_index.unwrap_or(0)..].iter(), interval.end);
        hearing
            .take_while(move |(time_ms, ..)| *time_ms < end_ms)
            .map(|(_, heard, holder)| (&heard[..], holder.as_deref()))
    }

    /// Selects the talker's channels, and each emergency that may have carried voice.
    pub fn build_query(&self, state: &NodeState, users: [UserId; 2]) -> Query {
        let [from, until]: [Timestamp; 2] =
            [self.interval.start, self.interval.end].map(to_timestamp);
        let alerts = crate::alerts::collect_alerts(state, Some(from - VOICE_RETENTION));
        let senders = alerts.iter().filter(|alert| alert.raised_at < until).map(|alert| alert.user);
        let channels = senders
            .chain(users)
            .map(ChannelId::from_alert_sender)
            .chain(self.channels.keys().copied());
        Query {
            from_ms: self.interval.start,
            until_ms: self.interval.end,
            channels: channels.map(|id| id.0).collect(),
            users: BTreeSet::from(users).iter().map(|id| id.0).collect(),
            ..Query::default()
        }
    }
}

/// A revision that a relay used at an instant, apart from the usual delay of a change.
pub struct UsedRevision {
    pub relay: NodeId,
    pub revision: Revision,
    /// The relay heard one of the queried users.
    pub has_user: bool,
}

pub fn collect_used_revisions(coverage: &[Coverage], time_ms: i64) -> Vec<UsedRevision> {
    let find_revision = |coverage: &Coverage| {
        let (revision, _) = iter_applied_revisions(coverage)
            .find(|(_, applied)| applied.contains(&(time_ms + MAX_APPLY_DELAY_MS)))?;
        let has_user = !collect_heard_users(coverage, &(time_ms..time_ms + 1)).is_empty();
        Some(UsedRevision { relay: NodeId(coverage.relay), revision: revision.into(), has_user })
    };
    coverage.iter().filter_map(find_revision).collect()
}
