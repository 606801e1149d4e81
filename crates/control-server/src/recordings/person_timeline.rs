//! One person's route changes and emergencies, and their part of each of their channels' timelines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::tz::Offset;
use quayvox_api::types::{Timeline, TimelineEvent, TimelineEventKind as Kind};
use quayvox_evidence::{Interval, intersect_intervals, merge_intervals};
use quayvox_routing::{ChannelId, EntityKind, NameResolver, Snapshot, User, UserId};

use super::channel_selector::DatedId;
use super::route_history::{
    Transition, find_dated_revision, format_channel_id, has_undated_end, iter_transitions,
};
use super::timeline::{Incident, create_event, describe_emergency};
use crate::analysis::to_timestamp;
use crate::http::{HttpError, HttpResult};
use crate::state::NodeState;

/// A channel that the person was in.
pub struct Membership {
    pub id: DatedId,
    pub name: Arc<str>,
    intervals: Vec<Interval>,
}

pub struct PersonHistory {
    /// Each record that the person had, oldest first. There is at least one.
    pub records: Vec<Arc<User>>,
    pub memberships: BTreeMap<ChannelId, Membership>,
    interval: Interval,
    changes: Vec<TimelineEvent>,
    is_incomplete: bool,
}

/// What the routes say about one person, in the words of a timeline.
#[derive(Default, PartialEq)]
struct Routes {
    name: Option<Arc<str>>,
    site: Option<Arc<str>>,
    device: Option<Arc<str>>,
    /// The other party.
    call: Option<Arc<str>>,
    is_muted: bool,
    headset_count: usize,
    /// Each channel's name, and the person's right in it.
    channels: BTreeMap<ChannelId, (Arc<str>, &'static str)>,
}

impl Routes {
    fn new(snapshot: &Snapshot, user: Option<&Arc<User>>) -> Self {
        let Some(user) = user else { return Self::default() };
        let find_name = |id: &UserId| Some(snapshot.users.get(id)?.name.clone());
        let call = user.call.and_then(|id| snapshot.channels.get(&id));
        let channels = snapshot.iter_user_channels(user).map(|channel| {
            let right = match channel.speakers.contains_key(&user.id) {
                true => "to talk",
                false => "to listen only",
            };
            (channel.id, (channel.name.clone(), right))
        });
        Self {
            name: Some(user.name.clone()),
            site: user.site.and_then(|id| Some(snapshot.topology.sites.get(&id)?.name.clone())),
            device: user.device.as_ref().and_then(find_name),
            call: call
                .and_then(|call| call.listeners.iter().find(|id| **id != user.id))
                .and_then(find_name),
            is_muted: user.muted,
            headset_count: user.headsets.len(),
            channels: channels.collect(),
        }
    }

    fn describe_changes(&self, after: &Self) -> Vec<String> {
        let mut parts = Vec::new();
        match (&self.name, &after.name) {
            (Some(_), None) => return vec!["was removed".into()],
            (None, Some(_)) => parts.push("was added".into()),
            (Some(old), Some(new)) if old != new => parts.push(format!("was renamed from {old}")),
            _ => {}
        }
        if self.name.is_some() && self.site != after.site {
            parts.push(format!("moved to the site {}", after.site.as_deref().unwrap_or("none")));
        }
        if self.device != after.device {
            parts.extend(self.device.iter().map(|label| format!("signed out of {label}")));
            parts.extend(after.device.iter().map(|label| format!("signed in on {label}")));
        }
        if self.call != after.call {
            parts.extend(self.call.iter().map(|name| format!("left a call with {name}")));
            parts.extend(after.call.iter().map(|name| format!("entered a call with {name}")));
        }
        if self.is_muted != after.is_muted {
            parts.push(if after.is_muted { "was muted" } else { "was unmuted" }.into());
        }
        if self.headset_count != after.headset_count {
            let is_added = after.headset_count > self.headset_count;
            parts.push(format!("had a headset {}", if is_added { "enrolled" } else { "revoked" }));
        }
        let left = self.channels.iter().filter(|(id, _)| !after.channels.contains_key(id));
        parts.extend(left.map(|(_, (name, _))| format!("left {name}")));
        for (id, (name, right)) in &after.channels {
            match self.channels.get(id) {
                None => parts.push(format!("joined {name} {right}")),
                Some((_, old)) if old != right => parts.push(format!("is now in {name} {right}")),
                _ => {}
            }
        }
        parts
    }
}

fn find_named_user(snapshot: &Snapshot, name: &str) -> Option<Arc<User>> {
    snapshot.find_user(name).or_else(|| snapshot.find_user_by_number(name)).cloned()
}

/// Calls `visit` with the snapshot at the start of `interval`, and with each later one in it. Returns
/// whether the audit log has every change.
fn visit_snapshots(
    state: &NodeState,
    interval: &Interval,
    mut visit: impl FnMut(&Snapshot, Option<&Transition>),
) -> bool {
    let dated = find_dated_revision(state, interval.start);
    let first = dated.or_else(|| Some(state.audit.iter().next()?.delta.get_base_revision()));
    let first = first.and_then(|first| state.snapshot_cache.rebuild_snapshot(state, first));
    let mut snapshot = first.unwrap_or(state.snapshot.clone());
    let mut is_complete = dated.is_some() || snapshot.users.is_empty();
    visit(&snapshot, None);
    let transitions = iter_transitions(state, snapshot.revision);
    for transition in transitions.take_while(|next| next.time_ms < interval.end) {
        is_complete &= transition.follows_revision(snapshot.revision);
        snapshot = transition.apply_to_snapshot(state, &snapshot).unwrap_or(snapshot);
        visit(&snapshot, Some(&transition));
    }
    is_complete && !has_undated_end(state, snapshot.revision)
}

impl PersonHistory {
    /// `name` selects the person who had it in `interval`, or else the one who has it now. It may be
    /// an employee number.
    pub fn from_audit_log(
        state: &NodeState,
        name: &str,
        interval: &Interval,
    ) -> HttpResult<Option<Self>> {
        // Resolved once, because a miss reads every user.
        let name = &*NameResolver::new(&state.snapshot).resolve_name(EntityKind::User, name);
        let mut holders = Vec::<(Arc<User>, i64)>::new();
        visit_snapshots(state, interval, |snapshot, transition| {
            let user = find_named_user(snapshot, name);
            let user = user.filter(|user| holders.iter().all(|(holder, _)| holder.id != user.id));
            holders.extend(user.map(|user| (user, transition.map_or(0, |next| next.time_ms))));
        });
        if let [(first, _), (second, time_ms), ..] = &holders[..] {
            return Err(HttpError::invalid(format!(
                "{name:?} denotes {:?} before {}, and {:?} afterwards; end or start the interval there",
                first.build_reference(),
                to_timestamp(*time_ms),
                second.build_reference()
            )));
        }
        let user =
            holders.pop().map(|(user, _)| user).or_else(|| find_named_user(&state.snapshot, name));
        Ok(user.and_then(|user| Self::follow_user(state, user.id, interval)))
    }

    fn follow_user(state: &NodeState, id: UserId, interval: &Interval) -> Option<Self> {
        let (records, memberships, changes) = Default::default();
        let mut history = Self {
            records,
            memberships,
            interval: interval.clone(),
            changes,
            is_incomplete: false,
        };
        let (mut previous, mut first_revision) = (Routes::default(), None);
        history.is_incomplete = !visit_snapshots(state, interval, |snapshot, transition| {
            let user = snapshot.users.get(&id);
            first_revision = first_revision.or(user.map(|_| snapshot.revision));
            let routes = Routes::new(snapshot, user);
            if routes != previous {
                history.records.extend(user.cloned());
                let time_ms = transition.map_or(i64::MIN, |next| next.time_ms).max(interval.start);
                history.update_memberships(snapshot, &routes, time_ms);
                let parts = previous.describe_changes(&routes);
                if let Some(transition) = transition.filter(|_| !parts.is_empty()) {
                    history.add_change(state, transition, time_ms, &parts);
                }
                previous = routes;
            }
        });
        let name = format!("emergency of {}", history.records.last()?.name).into();
        let alerts = crate::alerts::collect_alerts(state, Some(to_timestamp(interval.start)));
        if alerts
            .iter()
            .any(|alert| alert.user == id && alert.raised_at.as_millisecond() < interval.end)
        {
            // The person may be in no other channel.
            let (channel, intervals) = (ChannelId::from_alert_sender(id), vec![interval.clone()]);
            history
                .memberships
                .insert(channel, Membership { id: (first_revision?, channel), name, intervals });
        }
        Some(history)
    }

    fn update_memberships(&mut self, snapshot: &Snapshot, routes: &Routes, time_ms: i64) {
        for last in self.memberships.values_mut().filter_map(|own| own.intervals.last_mut()) {
            last.end = last.end.min(time_ms.max(last.start));
        }
        for (id, (name, _)) in &routes.channels {
            let (dated_id, intervals) = ((snapshot.revision, *id), Vec::new());
            let membership = Membership { id: dated_id, name: name.clone(), intervals };
            let membership = self.memberships.entry(*id).or_insert(membership);
            membership.intervals.push(time_ms..self.interval.end);
        }
    }

    fn add_change(
        &mut self,
        state: &NodeState,
        transition: &Transition,
        time_ms: i64,
        parts: &[String],
    ) {
        let restore = || Some(state.find_restore_record(transition.revision)?.actor.clone());
        let actor = transition.record.as_ref().map(|record| record.actor.clone()).or_else(restore);
        let is_restore =
            transition.record.as_ref().is_none_or(|item| item.restored_backup.is_some());
        let cause = if is_restore { ", a restore" } else { "" };
        let (version, name) = (transition.revision.version, &self.get_user().name);
        let text = format!("Version {version}{cause}: {name} {}.", parts.join(", "));
        self.changes.push(create_event(Kind::RouteChange, time_ms..time_ms, actor, text));
    }

    fn get_user(&self) -> &User {
        self.records.last().expect("a person has a record")
    }

    /// `incidents` are those of `memberships`, by key.
    pub fn build_timeline(
        &self,
        state: &NodeState,
        incidents: &[(ChannelId, Incident)],
        utc_offset: Offset,
        mut warnings: Vec<String>,
    ) -> Timeline {
        let (mut events, mut damaged) = (self.changes.clone(), false);
        let alerts = crate::alerts::collect_alerts(state, Some(to_timestamp(self.interval.start)));
        for alert in alerts.iter().filter(|alert| alert.user == self.get_user().id) {
            let format_time = |time_ms| super::narrator::format_time(time_ms, utc_offset);
            let (times, text) = describe_emergency(alert, format_time);
            let user = Some(alert.user_name.clone());
            events.extend(
                (times.start < self.interval.end)
                    .then(|| create_event(Kind::Emergency, times, user, text)),
            );
        }
        let mut listed = BTreeSet::new();
        for (channel, incident) in incidents {
            let timeline = self.select_events(incident, &self.memberships[channel]);
            // An alarm, an outage and an emergency's speech are in each of the person's channels.
            events.extend(timeline.events.into_iter().filter(|event| {
                let subject = if event.kind == Kind::Burst { "" } else { &event.text };
                event.user.is_none()
                    || listed.insert((
                        event.kind as u8,
                        event.time,
                        event.user.clone(),
                        subject.to_owned(),
                    ))
            }));
            warnings.extend(timeline.warnings);
            damaged |= timeline.damaged;
        }
        if self.is_incomplete {
            warnings.push("The audit log may lack changes of this interval.".into());
        }
        events.sort_by_key(|event| event.time);
        Timeline {
            channel: String::new(),
            channel_id: String::new(),
            user: Some(self.get_user().name.to_string()),
            from: to_timestamp(self.interval.start),
            until: to_timestamp(self.interval.end),
            events,
            warnings: Vec::from_iter(BTreeSet::from_iter(warnings)),
            damaged,
        }
    }

    /// Keeps the speech that the person sent or was to hear, with only their receipt of others' speech.
    fn select_events(&self, incident: &Incident, membership: &Membership) -> Timeline {
        let (id, intervals) = (self.get_user().id.0, merge_intervals(membership.intervals.clone()));
        let iter_overlaps = |times: Interval| {
            intervals.iter().filter_map(move |own| intersect_intervals(own, &times))
        };
        let mut bursts = incident.collect_bursts();
        bursts.retain(|burst| {
            burst.source.talker == id
                || burst.collect_reporting_users().contains(&id)
                || iter_overlaps(burst.get_interval()).next().is_some()
        });
        let mut timeline = incident.build_timeline(&bursts, false);
        let channel_id = format_channel_id([&incident.history]);
        for mut event in std::mem::take(&mut timeline.events) {
            let time_ms = event.time.as_millisecond();
            let name = incident.get_user_name(id, time_ms);
            let is_own = event.user.as_ref() == Some(&name);
            if matches!(event.kind, Kind::Burst | Kind::Hole) {
                (event.channel, event.channel_id) =
                    (Some(timeline.channel.clone()), Some(channel_id.clone()));
            }
            match event.kind {
                Kind::Burst => {
                    if let Some(burst) = event.burst.as_mut().filter(|_| !is_own) {
                        let is_person =
                            |user: &str| self.records.iter().any(|record| *record.name == *user);
                        burst
                            .listeners
                            .retain(|listener| listener.user == name || is_person(&listener.user));
                    }
                    timeline.events.push(event);
                }
                Kind::Evacuation => timeline.events.push(event),
                Kind::Hole if event.user.is_some() => timeline.events.push(event),
                Kind::Hole => {
                    let end_ms = event.until.map_or(i64::MAX, |until| until.as_millisecond());
                    timeline.events.extend(iter_overlaps(time_ms..end_ms).map(|times| {
                        let (time, until) =
                            (to_timestamp(times.start), Some(to_timestamp(times.end)));
                        TimelineEvent { time, until, ..event.clone() }
                    }));
                }
                Kind::Alarm | Kind::LinkDown if is_own => timeline.events.push(event),
                _ => {}
            }
        }
        timeline
    }
}
