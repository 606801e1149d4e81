//! One channel's bursts, receipts, holes, route changes and alarms, in the order of time.

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::Offset;
use quayvox_api::types::{Alert, BurstDetails, Timeline, TimelineEvent, TimelineEventKind as Kind};
use quayvox_evidence::*;
use quayvox_protocol::evacuation::Evacuation;
use quayvox_protocol::recording::{AlarmRecord, EvidenceLevel, FRAME_MS, Query, Span};
use quayvox_routing::{ChannelId, EntityKind, Role, Route, UserId, fold_name};

use super::Answers;
use super::narrator::{Narrator, collect_site_relays, get_route};
use super::route_history::{
    Epoch, RelayEpoch, RouteHistory, find_dated_revision, format_channel_id,
};
use crate::analysis::audit_format::describe_record;
use crate::analysis::to_timestamp;
use crate::state::NodeState;

/// Gaps of one burst that are closer than this many frames are one hole.
const HOLE_DISTANCE: i64 = 25;
const ESTIMATE_NOTE: &str = " The time is a restarted headset's estimate.";

/// Selects the channel, those that were patched to it, the emergencies of their members, and its
/// sites' evacuations.
pub fn build_query(history: &RouteHistory, interval: &Interval) -> Query {
    let users = BTreeSet::from_iter(history.iter_epochs().flat_map(Epoch::collect_audience));
    let mut channels =
        BTreeSet::from_iter(users.iter().map(|id| ChannelId::from_alert_sender(*id)));
    let sites = history.iter_epochs().flat_map(Epoch::collect_sites);
    channels.extend(sites.map(ChannelId::from_evacuated_site));
    for channel in history.iter_channels() {
        channels.extend(channel.patches.iter().map(|link| link.channel).chain([channel.id]));
    }
    Query {
        from_ms: interval.start,
        until_ms: interval.end,
        channels: channels.iter().map(|id| id.0).collect(),
        users: users.iter().map(|id| id.0).collect(),
        ..Query::default()
    }
}

/// Everything that is known about one channel in one interval.
pub struct Incident {
    pub state: std::sync::Arc<NodeState>,
    pub history: RouteHistory,
    pub answers: Answers,
    pub interval: Interval,
    pub utc_offset: Offset,
}

pub fn create_event(
    kind: Kind,
    interval: Interval,
    user: Option<String>,
    text: String,
) -> TimelineEvent {
    let until =
        (!interval.is_empty() && interval.end != i64::MAX).then(|| to_timestamp(interval.end));
    let (time, (burst, channel, channel_id)) = (to_timestamp(interval.start), Default::default());
    TimelineEvent { kind, time, until, user, text, burst, channel, channel_id }
}

/// Returns the time for which `alert` was open, and its sentence.
pub fn describe_emergency(
    alert: &Alert,
    format_time: impl Fn(i64) -> String,
) -> (Interval, String) {
    let end_ms = alert.acknowledged_at.map_or(i64::MAX, |time| time.as_millisecond());
    let text = match &alert.acknowledged_by {
        Some(name) => {
            format!("Raised an emergency, which {name} acknowledged at {}.", format_time(end_ms))
        }
        None => "Raised an emergency, which is still open.".into(),
    };
    (alert.raised_at.as_millisecond()..end_ms, text)
}

/// Returns a marker for each hole of `timeline`, and for each burst whose copies differ.
pub fn collect_markers(timeline: &Timeline, bursts: &[Burst]) -> Vec<Marker> {
    let holes = timeline.events.iter().filter(|event| event.kind == Kind::Hole);
    let create_marker = |hole: &TimelineEvent| Marker {
        interval: hole.time.as_millisecond()..hole.until.unwrap_or(timeline.until).as_millisecond(),
        label: format!("Hole: {}", hole.text),
    };
    let conflicts = bursts.iter().filter(|burst| burst.has_conflict).map(|burst| Marker {
        interval: burst.get_interval(),
        label: "The recorders hold different audio.".into(),
    });
    holes.map(create_marker).chain(conflicts).collect()
}

/// Returns the timeline of consecutive `incidents`, and the bursts of each. Each after the first starts
/// with a restore that replaced the audit log.
pub fn join_timelines(
    incidents: &[Incident],
    has_only_holes: bool,
) -> (Timeline, Vec<Vec<Burst<'_>>>) {
    let bursts = Vec::from_iter(incidents.iter().map(Incident::collect_bursts));
    let mut joined = incidents[0].build_timeline(&bursts[0], has_only_holes);
    for (incident, bursts) in incidents.iter().zip(&bursts).skip(1) {
        let mut next = incident.build_timeline(bursts, has_only_holes);
        let restore = incident.describe_restore(&incident.history.epochs[0]);
        next.warnings.retain(|warning| !joined.warnings.contains(warning));
        let is_listed = |event: &TimelineEvent| {
            let key = (event.kind, event.time, &event.user);
            joined.events.iter().any(|listed| (listed.kind, listed.time, &listed.user) == key)
        };
        next.events.retain(|event| {
            !matches!(event.kind, Kind::Emergency | Kind::Evacuation) || !is_listed(event)
        });
        joined.events.extend(restore.filter(|_| !has_only_holes).into_iter().chain(next.events));
        joined.warnings.extend(next.warnings);
        (joined.until, joined.damaged) = (next.until, joined.damaged || next.damaged);
        if !next.channel.is_empty() {
            joined.channel = next.channel;
        }
    }
    joined.channel_id = format_channel_id(incidents.iter().map(|incident| &incident.history));
    joined.events.sort_by_key(|event| event.time);
    (joined, bursts)
}

impl Incident {
    /// Returns the bursts in the interval that reached the channel, in the order of their start.
    pub fn collect_bursts(&self) -> Vec<Burst<'_>> {
        let mut bursts = assemble_bursts(&self.answers.evidence);
        bursts
            .retain(|burst| self.iter_reached_epochs(burst, burst.get_interval()).next().is_some());
        for burst in &mut bursts {
            // A burst outlasts the removal of its patch, and may be stored for another channel alone.
            let epochs = self.iter_reached_epochs(burst, burst.get_interval());
            let is_always_recorded =
                self.history.is_incomplete || get_route(burst).channel.is_alert();
            let recorded = epochs.filter(|epoch| is_always_recorded || epoch.is_recorded());
            let recorded = merge_intervals(recorded.map(|epoch| {
                match epoch.interval.start == self.interval.start {
                    // The decoder needs the frames before the first that is exported.
                    true => i64::MIN..epoch.interval.end,
                    false => epoch.interval.clone(),
                }
            }));
            let mut payloads = std::mem::take(&mut burst.payloads);
            for (index, payload) in &mut payloads {
                let time_ms = burst.get_time_ms(*index);
                if !recorded.iter().any(|interval| interval.contains(&time_ms)) {
                    *payload = &[];
                }
            }
            burst.payloads = payloads;
            burst.has_audio &= !recorded.is_empty();
        }
        bursts
    }

    fn reaches_channel(&self, route: &Route, epoch: &Epoch) -> bool {
        let Some(channel) = &epoch.channel else { return false };
        let origin = epoch.snapshot.channels.get(&route.channel).into_iter();
        let mut reached = origin.flat_map(|origin| origin.iter_reached_channels(route));
        let sender = route.channel.get_alert_sender();
        // A restore keeps the ids of its backup.
        (route.lineage == epoch.snapshot.revision.lineage || self.history.is_incomplete)
            && (reached.any(|id| id == channel.id)
                || sender.is_some_and(|sender| channel.listeners.contains(&sender))
                || (route.channel.get_evacuated_site())
                    .is_some_and(|site| epoch.collect_sites().contains(&site)))
    }

    /// Yields the epochs that overlap `interval`, and in which `burst` reached the channel.
    fn iter_reached_epochs(
        &self,
        burst: &Burst,
        interval: Interval,
    ) -> impl Iterator<Item = &Epoch> {
        let (route, epochs) = (get_route(burst), &self.history.epochs);
        let later = &epochs[epochs.partition_point(|epoch| epoch.interval.end <= interval.start)..];
        let used = self
            .history
            .relay_epochs
            .iter()
            .filter(move |used| used.talkers.contains(&route.talker.0));
        let end_ms = interval.end;
        (later.iter().take_while(move |epoch| epoch.interval.start < end_ms))
            .chain(used.map(|used| &used.epoch))
            .filter(move |epoch| {
                intersect_intervals(&epoch.interval, &interval).is_some()
                    && self.reaches_channel(&route, epoch)
            })
    }

    pub fn get_user_name(&self, user: u32, time_ms: i64) -> String {
        let latest_ms = if self.history.has_lost_changes { time_ms } else { i64::MAX };
        let snapshots =
            [time_ms, latest_ms].map(|time_ms| &self.history.find_epoch(time_ms).snapshot);
        let found = snapshots.iter().find_map(|snapshot| snapshot.users.get(&UserId(user)));
        // An epoch lacks the users who were added within it.
        let find_added = |time_ms: i64| {
            let revision = find_dated_revision(&self.state, time_ms)?;
            let snapshot = self.state.snapshot_cache.rebuild_snapshot(&self.state, revision)?;
            snapshot.users.get(&UserId(user)).cloned()
        };
        let end_ms = self.history.find_epoch(time_ms).interval.end;
        let found = found.cloned().or_else(|| find_added(latest_ms.min(end_ms - 1)));
        found.map_or_else(|| format!("user {user}"), |user| user.name.to_string())
    }

    /// `bursts` is the result of [`Self::collect_bursts`].
    pub fn build_timeline(&self, bursts: &[Burst], has_only_holes: bool) -> Timeline {
        let topologies = self.history.iter_topologies();
        let narrator = Narrator::new(
            &self.state,
            &self.answers.evidence,
            topologies,
            &self.interval,
            self.utc_offset,
        );
        let mut warnings = self.answers.warnings.clone();
        let mut events = self.describe_missing_intervals(&narrator, &mut warnings);
        events
            .extend(bursts.iter().flat_map(|burst| self.describe_missing_frames(burst, &narrator)));
        if !has_only_holes {
            events.extend(self.describe_route_changes());
            events.extend(bursts.iter().filter_map(|burst| self.describe_burst(burst, &narrator)));
            events.extend(self.describe_members(&narrator));
            events.extend(self.describe_evacuations(&narrator));
        }
        events.sort_by_key(|event| event.time);
        let conflicts = Vec::from_iter(bursts.iter().filter(|burst| burst.has_conflict));
        warnings.extend(conflicts.iter().map(|burst| {
            let time = narrator.format_time(burst.start_ms);
            format!("The recorders hold different audio for the burst at {time}.")
        }));
        if self.history.is_incomplete {
            warnings.push("The audit log may lack changes of this interval, so silence may be unrecorded speech.".into());
        }
        let channel = self.history.iter_channels().last();
        Timeline {
            channel: channel.map(|channel| channel.name.to_string()).unwrap_or_default(),
            channel_id: format_channel_id([&self.history]),
            user: None,
            from: to_timestamp(self.interval.start),
            until: to_timestamp(self.interval.end),
            events,
            warnings,
            damaged: self.answers.has_damage || !conflicts.is_empty(),
        }
    }

    /// Returns the holes in which whole bursts are, or may be, missing.
    fn describe_missing_intervals(
        &self,
        narrator: &Narrator,
        warnings: &mut Vec<String>,
    ) -> Vec<TimelineEvent> {
        let mut holes = BTreeMap::<String, Vec<Interval>>::new();
        let mut relay_gaps = BTreeMap::<_, Vec<Interval>>::new();
        let mut partly_recorded = Vec::new();
        for RelayEpoch { relay, talkers, epoch } in &self.history.relay_epochs {
            let topology = &epoch.snapshot.topology;
            let Some(site) =
                topology.nodes.get(relay).map(|relay| &topology.sites[&relay.site].name)
            else {
                continue;
            };
            let text = match (
                self.history.find_epoch(epoch.interval.start).is_recorded(),
                epoch.is_recorded(),
            ) {
                (true, false) => format!(
                    "The recording lacks speech from {site}, where recording was not on yet."
                ),
                (false, true) if !talkers.is_empty() && !self.history.is_incomplete => {
                    partly_recorded.push(epoch.interval.clone());
                    "The channel was recorded only where relays still had earlier routes.".into()
                }
                _ => continue,
            };
            holes.entry(text).or_default().push(epoch.interval.clone());
        }
        let partly_recorded = merge_intervals(partly_recorded);
        for Epoch { interval, snapshot, channel, .. } in &self.history.epochs {
            let level = channel.as_ref().map(|channel| EvidenceLevel::from_channel(channel));
            // A lost change may have turned recording on.
            let level = level
                .map(|level| if self.history.is_incomplete { EvidenceLevel::Audio } else { level });
            if level != Some(EvidenceLevel::Audio) && !interval.is_empty() {
                let text = "The channel was not recorded.".into();
                holes
                    .entry(text)
                    .or_default()
                    .extend(subtract_intervals(interval, &partly_recorded));
            }
            if level <= Some(EvidenceLevel::Nothing) {
                continue;
            }
            for relay in snapshot.topology.iter_nodes(Role::Relay) {
                let gaps = find_uncovered(&self.answers.evidence.coverage, relay.id.0, interval);
                relay_gaps.entry(&relay.name).or_default().extend(gaps);
            }
            let coverage = &self.answers.evidence.coverage;
            let mut site_holes = BTreeMap::<_, Vec<Interval>>::new();
            for (site, relays) in collect_site_relays(&self.state, &snapshot.topology, interval.end)
            {
                let mut text = format!("The recording lacks any speech from {site}.");
                let mut intervals = find_site_holes(coverage, &relays, interval);
                // A site's second group omits its draining relays, which hold only what they heard.
                if let Some(complete) = site_holes.insert(site, intervals.clone()) {
                    text = format!(
                        "The recording lacks any speech from {site} that did not pass a drained relay."
                    );
                    let talkers = channel.iter().flat_map(|channel| {
                        let links = channel.patches.iter();
                        links
                            .filter_map(|link| snapshot.channels.get(&link.channel))
                            .chain([channel])
                    });
                    let talkers = Vec::from_iter(
                        talkers.flat_map(|channel| channel.speakers.keys().map(|id| id.0)),
                    );
                    intervals = (intervals.iter())
                        .flat_map(|hole| subtract_intervals(hole, &complete))
                        .flat_map(|hole| find_unheard_intervals(coverage, &talkers, &hole))
                        .collect();
                }
                for (user, gap) in find_single_relay_gaps(coverage, &relays, interval) {
                    let name = self.get_user_name(user, gap.start);
                    let text =
                        format!("The recording lacks the only relay that heard {name}'s headset.");
                    holes.entry(text).or_default().extend(subtract_intervals(&gap, &intervals));
                }
                holes.entry(text).or_default().extend(intervals);
            }
        }
        for (relay, gaps) in relay_gaps.into_iter().filter(|(_, gaps)| !gaps.is_empty()) {
            let gaps = merge_intervals(gaps);
            let times = Vec::from_iter(gaps.iter().map(|gap| narrator.format_interval(gap)));
            warnings.push(format!("There are no records of {relay} {}.", times.join(", ")));
        }
        let describe_holes = |(text, intervals): (String, _)| {
            let intervals = merge_intervals(intervals).into_iter();
            intervals.map(move |interval| create_event(Kind::Hole, interval, None, text.clone()))
        };
        holes.into_iter().flat_map(describe_holes).collect()
    }

    fn describe_missing_frames(&self, burst: &Burst, narrator: &Narrator) -> Vec<TimelineEvent> {
        let talker = self.get_user_name(burst.source.talker, burst.start_ms);
        let mut groups: Vec<(Interval, usize)> = Vec::new();
        for gap in burst.collect_gaps() {
            let interval = burst.get_time_ms(gap.start)..burst.get_time_ms(gap.end);
            match groups.last_mut() {
                Some((last, count)) if interval.start - last.end < HOLE_DISTANCE * FRAME_MS => {
                    (last.end, *count) = (interval.end, *count + gap.len())
                }
                _ => groups.push((interval, gap.len())),
            }
        }
        let holes = groups.into_iter().map(|(interval, count)| {
            let noun = if count == 1 { "frame" } else { "frames" };
            (interval, format!("The recording lacks {count} {noun} of {talker}'s headset"))
        });
        let end_ms = burst.get_interval().end;
        let tail = (!burst.has_known_end()).then(|| {
            let text = format!("The recording lacks the end of a burst of {talker}'s headset");
            (end_ms..end_ms + FRAME_MS, text)
        });
        let head = (!burst.has_known_start()).then(|| {
            let text = format!("The recording lacks the start of a burst of {talker}'s headset");
            (burst.start_ms - i64::from(Span::MAX_BURST_INDEX) * FRAME_MS..burst.start_ms, text)
        });
        let pauses = burst
            .iter_pauses()
            .map(|pause| (pause, format!("{talker}'s headset captured nothing during a burst")));
        let steps = burst.iter_clock_steps().map(|step| {
            (
                step,
                format!(
                    "The cluster's clock skipped this time during a burst of {talker}'s headset"
                ),
            )
        });
        let describe_hole = |(interval, text): (Interval, String)| {
            let outage = narrator.describe_outage(UserId(burst.source.talker), &interval);
            let interval = intersect_intervals(&interval, &self.interval)?;
            // Other epochs are holes as a whole.
            let epochs = self.iter_reached_epochs(burst, interval.clone());
            (epochs.flat_map(|epoch| &epoch.channel)).find(|channel| {
                self.history.is_incomplete
                    || EvidenceLevel::from_channel(channel) > EvidenceLevel::Nothing
            })?;
            Some(create_event(
                Kind::Hole,
                interval,
                Some(talker.clone()),
                format!("{text}{outage}."),
            ))
        };
        let holes = holes.chain(head).chain(pauses).chain(steps).chain(tail);
        let unrecorded = self.collect_unrecorded_emergency(burst).into_iter().map(|interval| {
            (interval, format!("The recording lacks emergency speech of {talker}'s headset"))
        });
        holes.chain(unrecorded).filter_map(describe_hole).collect()
    }

    /// Returns when the channel was recorded, but relays stored only the stamps of an emergency's
    /// `burst`: they lagged behind the routes, or were of a release that recorded no emergency.
    fn collect_unrecorded_emergency(&self, burst: &Burst) -> Vec<Interval> {
        if !get_route(burst).channel.is_alert() {
            return Vec::new();
        }
        let epochs = self.iter_reached_epochs(burst, burst.get_interval());
        let recorded = Vec::from_iter(epochs.filter(|epoch| epoch.is_recorded()));
        let frames = burst.iter_stamp_only_intervals().flat_map(|frame| {
            recorded.iter().filter_map(move |epoch| intersect_intervals(&frame, &epoch.interval))
        });
        merge_intervals(frames)
    }

    fn describe_burst(&self, burst: &Burst, narrator: &Narrator) -> Option<TimelineEvent> {
        let epochs = Vec::from_iter(self.iter_reached_epochs(burst, burst.get_interval()));
        let (route, epoch) = (get_route(burst), *epochs.first()?);
        let get_name = |user: UserId| self.get_user_name(user.0, epoch.interval.start);
        let mut listeners =
            BTreeSet::from_iter(burst.collect_reporting_users().into_iter().map(UserId));
        let channels = epochs.iter().flat_map(|epoch| &epoch.channel);
        listeners.extend(channels.flat_map(|channel| &channel.listeners));
        listeners.remove(&route.talker);
        let listeners = listeners
            .into_iter()
            .map(|user| narrator.describe_listener(burst, user, get_name(user)));
        let origin =
            match (route.channel.get_alert_sender(), epoch.snapshot.channels.get(&route.channel)) {
                (Some(sender), _) => format!(", in the emergency of {}", get_name(sender)),
                _ if let Some(site) = route.channel.get_evacuated_site() => {
                    format!(
                        ", in the evacuation of {}",
                        epoch.snapshot.topology.sites.get(&site)?.name
                    )
                }
                (_, origin) if origin != epoch.channel.as_ref() => {
                    format!(", patched from {}", origin?.name)
                }
                _ => String::new(),
            };
        let duration_s = (burst.get_interval().end - burst.start_ms) as f64 / 1000.0;
        let note = if burst.is_time_estimated() { ESTIMATE_NOTE } else { "" };
        let text = format!("Talked for {duration_s:.1} s{origin}.{note}");
        let details = BurstDetails {
            frame_count: burst.frame_count,
            stored_frame_count: burst.payloads.len() as u32,
            has_audio: burst.has_audio,
            listeners: listeners.collect(),
        };
        let event =
            create_event(Kind::Burst, burst.get_interval(), Some(get_name(route.talker)), text);
        Some(TimelineEvent { burst: Some(details), ..event })
    }

    fn describe_restore(&self, epoch: &Epoch) -> Option<TimelineEvent> {
        let (revision, time_ms) = (epoch.snapshot.revision, epoch.interval.start);
        let restore = self.state.find_restore_record(revision)?;
        let text = format!("Version {}: {}", revision.version, restore.summary);
        Some(create_event(Kind::RouteChange, time_ms..time_ms, Some(restore.actor.clone()), text))
    }

    /// Of each change to the channel, keeps the operations that name it, or only one of its members.
    fn describe_route_changes(&self) -> impl Iterator<Item = TimelineEvent> {
        let epochs = self.history.epochs.iter();
        let changes = epochs.clone().zip(epochs.skip(1));
        changes.filter(|(before, after)| before.channel != after.channel).filter_map(
            |(before, after)| {
                let mut names = BTreeSet::new();
                for Epoch { snapshot, channel, .. } in [before, after] {
                    let Some(channel) = channel else { continue };
                    let members = channel.listeners.iter().filter_map(|id| snapshot.users.get(id));
                    let references =
                        members.flat_map(|user| [user.name.to_string(), user.build_reference()]);
                    names.extend(references.map(|name| (false, fold_name(&name))));
                    names.insert((true, fold_name(&channel.name)));
                }
                let time_ms = after.interval.start;
                let Some(record) = &after.record else { return self.describe_restore(after) };
                let described = describe_record(record, 0, |operation| {
                    let mut named = Vec::new();
                    operation.visit_names(|kind, _, name| {
                        named.push((kind == EntityKind::Channel, fold_name(name)))
                    });
                    let has_channel = named.iter().any(|(is_channel, _)| *is_channel);
                    named.iter().any(|name| name.0 == has_channel && names.contains(name))
                });
                let summary = described.or_else(|| describe_record(record, 0, |_| true))?.summary;
                let cause = if record.restored_backup.is_some() { ", a restore" } else { "" };
                let text = format!("Version {}{cause}: {summary}", record.get_revision().version);
                Some(create_event(
                    Kind::RouteChange,
                    time_ms..time_ms,
                    Some(record.actor.clone()),
                    text,
                ))
            },
        )
    }

    /// Returns the alarms, link outages and emergencies of users while they were members.
    fn describe_members(&self, narrator: &Narrator) -> Vec<TimelineEvent> {
        let mut events = Vec::new();
        let was_member = |user: u32, interval: &Interval| {
            let extent = interval.start..interval.end.max(interval.start + 1);
            self.history.epochs.iter().any(|epoch| {
                intersect_intervals(&epoch.interval, &extent).is_some()
                    && epoch.channel.iter().any(|channel| channel.listeners.contains(&UserId(user)))
            })
        };
        let mut cutoffs = Vec::new();
        let mut add_event = |kind, interval: Interval, user: u32, text| {
            if was_member(user, &interval) {
                let name = self.get_user_name(user, interval.start);
                events.push(create_event(kind, interval, Some(name), text));
            }
        };
        for alarm in &self.answers.evidence.alarms {
            add_event(
                Kind::Alarm,
                alarm.time_ms..alarm.time_ms,
                alarm.user,
                self.describe_alarm(alarm),
            );
        }
        for (user, outages) in &narrator.outages {
            for outage in outages {
                let times = narrator.format_interval(outage);
                let Some((actor, predicate)) = narrator.describe_cutoff(*user, outage) else {
                    let text = format!("The headset's link was down {times}.");
                    add_event(Kind::LinkDown, outage.clone(), *user, text);
                    continue;
                };
                cutoffs.extend(was_member(*user, outage).then(|| {
                    let text =
                        format!("{} {predicate} {times}.", self.get_user_name(*user, outage.start));
                    create_event(Kind::RouteChange, outage.clone(), actor.map(String::from), text)
                }));
            }
        }
        let since = Some(to_timestamp(self.interval.start));
        for alert in crate::alerts::collect_alerts(&self.state, since) {
            let (times, text) = describe_emergency(&alert, |time_ms| narrator.format_time(time_ms));
            let raised_at_ms = times.start;
            let mut sender = alert.user;
            // The id may be that of another cluster's user.
            if let Some(time_ms) =
                self.state.iter_displacement_times(&(raised_at_ms..i64::MAX)).next()
            {
                let snapshot = &self.history.find_epoch(raised_at_ms).snapshot;
                match snapshot.find_user(&alert.user_name) {
                    Some(user) => sender = user.id,
                    None if time_ms < self.interval.end => continue,
                    None => {}
                }
            }
            add_event(Kind::Emergency, times, sender.0, text);
        }
        events.extend(cutoffs);
        events
    }

    fn describe_evacuations(&self, narrator: &Narrator) -> Vec<TimelineEvent> {
        let epochs = self.history.epochs.iter();
        let sites = BTreeSet::from_iter(epochs.flat_map(|epoch| {
            let sites = epoch.collect_sites().into_iter();
            sites
                .filter_map(|site| Some(epoch.snapshot.topology.sites.get(&site)?.name.to_string()))
        }));
        let records = self.state.evacuations.iter_records();
        let events =
            records.filter(|record| sites.contains(&record.site_name)).filter_map(|record| {
                let Evacuation { start, end, is_drill, .. } = &record.evacuation;
                let times = start.time_ms..end.as_ref().map_or(i64::MAX, |end| end.time_ms);
                intersect_intervals(&times, &self.interval)?;
                let kind = if *is_drill { "evacuation drill" } else { "evacuation" };
                let outcome = end.as_ref().map_or("is still active".into(), |end| {
                    format!("{} ended at {}", end.name, narrator.format_time(end.time_ms))
                });
                let text = format!("Started an {kind} of {}, which {outcome}.", record.site_name);
                Some(create_event(Kind::Evacuation, times, Some(start.name.clone()), text))
            });
        events.collect()
    }

    fn describe_alarm(&self, alarm: &AlarmRecord) -> String {
        let mut text = "The".to_string();
        for character in alarm.cue.chars() {
            text.extend(character.is_ascii_uppercase().then_some(' '));
            text.push(character.to_ascii_lowercase());
        }
        text += " alarm";
        if alarm.subject != 0 {
            text += &format!(" for {}", self.get_user_name(alarm.subject, alarm.time_ms));
        }
        text += if alarm.is_active { " sounded." } else { " ended." };
        text + if alarm.is_time_estimated { ESTIMATE_NOTE } else { "" }
    }
}
