//! The routes of one channel over an interval, from the audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use quayvox_control::{AuditRecord, RECOVERY_ACTOR};
use quayvox_evidence::{
    Interval, collect_heard_users, intersect_intervals, iter_applied_revisions,
};
use quayvox_protocol::recording::Coverage;
use quayvox_routing::{
    Channel, ChannelId, EntityKind, Lineage, NameResolver, NodeId, Operation, Revision, SiteId,
    Snapshot, Topology, UserId,
};

use super::Answers;
use super::channel_selector::{ChannelSelector, select_dated_id};
use super::implicit_channels::{ChannelReader, find_channel_id};
use crate::analysis::former_ids::collect_first_ids;
use crate::state::NodeState;

/// A relay that is in contact states a revision within this time after its request.
pub const MAX_APPLY_DELAY_MS: i64 = 500;
/// A relay's records are dated at most this far before the cluster's time.
const MAX_CLOCK_ERROR_MS: i64 = 2000;

/// Returns `None` if only a lower bound is known. A recovery requests its own changes with the time
/// of the previous one, which is wrong for the first of a new lineage.
pub fn find_record_time_ms(state: &NodeState, record: &AuditRecord) -> Option<i64> {
    let replaced = &state.snapshot.recovery.replaced_revisions;
    if record.actor != RECOVERY_ACTOR {
        Some(record.time_ms)
    } else if record.is_recovered() {
        None
    } else if replaced.contains_key(&record.delta.get_base_revision()) {
        record.commit_time_ms
    } else {
        Some(record.get_commit_time_ms())
    }
}

/// A change, or a restore of a release up to 0.2.1, which has no audit record.
pub struct Transition {
    /// The time of its request.
    pub time_ms: i64,
    pub base: Revision,
    pub revision: Revision,
    /// `None` for a restore.
    pub record: Option<Arc<AuditRecord>>,
}

impl Transition {
    /// Returns whether `revision` is known to have held until this transition.
    pub fn follows_revision(&self, revision: Revision) -> bool {
        self.base == revision && !self.record.as_ref().is_some_and(|record| record.is_recovered())
    }

    fn may_rename_users(&self) -> bool {
        self.record.as_ref().is_none_or(|record| {
            let operations = record.delta.decode_change().unwrap_or_default().operations;
            operations.iter().any(|operation| matches!(operation, Operation::UpdateUser(_)))
        })
    }

    pub fn apply_to_snapshot(&self, state: &NodeState, before: &Snapshot) -> Option<Snapshot> {
        let applied =
            self.record.as_ref().and_then(|record| before.apply_delta(&record.delta).ok());
        applied
            .map(|applied| applied.snapshot)
            .or_else(|| state.snapshot_cache.rebuild_snapshot(state, self.revision))
    }
}

pub fn iter_transitions(state: &NodeState, after: Revision) -> impl Iterator<Item = Transition> {
    iter_selected_transitions(state, after, |_| true)
}

/// Skips the changes in the segments that `is_selected` rejects.
pub fn iter_selected_transitions(
    state: &NodeState,
    after: Revision,
    is_selected: impl Fn(&quayvox_control::AuditSegment) -> bool,
) -> impl Iterator<Item = Transition> {
    let records = state
        .audit
        .iter_selected(move |segment| segment.get_last_revision() > after && is_selected(segment));
    let mut records = records.filter(move |record| record.get_revision() > after).peekable();
    let mut restores = state.iter_restores().filter(move |restore| restore.0 > after).peekable();
    std::iter::from_fn(move || {
        let next = records.peek().map(|record| record.get_revision());
        if let Some((revision, time_ms)) =
            restores.next_if(|restore| next.is_none_or(|next| restore.0 < next))
        {
            let base = state.snapshot.recovery.replaced_revisions[&revision];
            return Some(Transition { time_ms, base, revision, record: None });
        }
        let record = records.next()?;
        let (base, revision) = (record.delta.get_base_revision(), record.get_revision());
        let time_ms = find_record_time_ms(state, &record).unwrap_or(record.time_ms);
        Some(Transition { time_ms, base, revision, record: Some(record) })
    })
}

/// Returns the last revision that is known to have been requested by `time_ms`.
pub fn find_dated_revision(state: &NodeState, time_ms: i64) -> Option<Revision> {
    let mut earlier = state.audit.iter_selected(|segment| segment.min_time_ms <= time_ms);
    let record = earlier.rfind(|record| {
        find_record_time_ms(state, record).is_some_and(|dated_ms| dated_ms <= time_ms)
    });
    let restores = state.iter_restores().filter(|restore| restore.1 <= time_ms);
    restores.map(|restore| restore.0).chain(record.map(|record| record.get_revision())).max()
}

/// Returns whether a recovery or a restore has lost the time at which `revision` ended.
pub fn has_undated_end(state: &NodeState, revision: Revision) -> bool {
    let next = iter_transitions(state, revision).next();
    next.map_or(state.snapshot.revision != revision, |next| !next.follows_revision(revision))
}

/// Returns whether a relay used, in `interval`, a revision that the audit log lacks or dates later. A
/// rebuild from a backup loses changes, and leaves no other trace of them.
pub fn has_lost_changes(state: &NodeState, coverage: &[Coverage], interval: &Interval) -> bool {
    let find_last_used = |coverage| {
        let used = iter_applied_revisions(coverage).filter(|(_, applied)| {
            applied.start + MAX_APPLY_DELAY_MS < interval.end && interval.start < applied.end
        });
        used.last().map(|(revision, applied)| (Revision::from(revision), applied.end))
    };
    coverage.iter().filter_map(find_last_used).any(|(revision, end_ms)| {
        find_dated_revision(state, end_ms.min(interval.end) + MAX_CLOCK_ERROR_MS)
            .is_some_and(|logged| logged < revision)
            // A forced recovery starts a lineage with no change.
            && !state.snapshot.recovery.replaced_revisions.contains_key(&revision)
    })
}

/// Maps the lineage of each restore or forced recovery to the oldest one whose ids it keeps.
fn collect_lineage_origins(state: &NodeState) -> BTreeMap<Lineage, Lineage> {
    let mut origins = BTreeMap::new();
    for (revision, replaced) in &state.snapshot.recovery.replaced_revisions {
        let replaced = replaced.lineage;
        origins.insert(revision.lineage, origins.get(&replaced).copied().unwrap_or(replaced));
    }
    origins
}

/// Maps each id that a channel has had to its first, for the undos of removals after `after`.
fn collect_channel_origins(state: &NodeState, after: Revision) -> BTreeMap<ChannelId, ChannelId> {
    let first_ids = collect_first_ids(state, EntityKind::Channel, after).into_iter();
    first_ids.map(|(id, first_id)| (ChannelId(id), ChannelId(first_id))).collect()
}

/// Returns the lineages and times whose audit log was replaced, because of the restore of another
/// cluster's backup at `foreign`.
fn find_replaced_history(state: &NodeState, foreign: Revision) -> Option<(Range<u32>, Interval)> {
    let (next, next_ms) = state.iter_restores().find(|restore| restore.0 >= foreign)?;
    if next == foreign {
        return Some((0..next.lineage.0, i64::MIN..next_ms));
    }
    // The log lacks `foreign` either because it was trimmed, or because `next` replaced it again.
    let is_trimmed =
        state.audit.iter_from(foreign).next().is_some_and(|record| record.get_revision() < next);
    let foreign_ms = state.find_restore_record(foreign)?.time_ms;
    (!is_trimmed).then_some((foreign.lineage.0..next.lineage.0, foreign_ms..next_ms))
}

/// Returns the state whose audit log has `time_ms`, if another cluster's backup has since replaced it.
pub fn find_displaced_state(state: &NodeState, time_ms: i64) -> Option<Arc<NodeState>> {
    let replicated = state.decode_displaced_state(time_ms)?;
    let displaced = NodeState { replicated, snapshot_cache: Default::default(), ..state.clone() };
    find_dated_revision(&displaced, time_ms).map(|_| displaced.into())
}

/// Drops the records whose ids denote other channels and users in the present audit log.
pub fn drop_foreign_records(state: &NodeState, interval: &Interval, answers: &mut Answers) {
    let restores = state.snapshot.recovery.replaced_revisions.keys().copied();
    for revision in restores.filter(|revision| state.is_foreign_restore(*revision)) {
        let Some((lineages, times)) = find_replaced_history(state, revision) else { continue };
        let evidence = &mut answers.evidence;
        evidence.runs.retain(|run| !lineages.contains(&run.span.source.lineage));
        evidence.receipts.retain(|receipt| !lineages.contains(&receipt.span.source.lineage));
        evidence.alarms.retain(|alarm| !times.contains(&alarm.time_ms));
        for coverage in std::mem::take(&mut evidence.coverage) {
            let before =
                Coverage { until_ms: coverage.until_ms.min(times.start), ..coverage.clone() };
            let after = Coverage { from_ms: coverage.from_ms.max(times.end), ..coverage };
            evidence
                .coverage
                .extend([before, after].into_iter().filter(|part| part.from_ms <= part.until_ms));
        }
        answers.warnings.extend(intersect_intervals(&times, interval).map(|_| {
            format!(
                "Version {} restored another cluster's backup. Some of these recordings can be read \
                 only in an interval that ends before it, or after a backup with the audit log of \
                 their time is restored.",
                revision.version
            )
        }));
    }
}

/// An interval in which the channel, its patch, the names of its audience and the topology did not change.
pub struct Epoch {
    pub interval: Interval,
    pub snapshot: Snapshot,
    /// `None` while the channel did not exist.
    pub channel: Option<Arc<Channel>>,
    /// The change that began it.
    pub record: Option<Arc<AuditRecord>>,
}

impl Epoch {
    pub fn is_recorded(&self) -> bool {
        self.channel.as_ref().is_some_and(|channel| channel.recorded)
    }

    pub fn collect_audience(&self) -> BTreeSet<UserId> {
        self.channel.iter().flat_map(|channel| self.snapshot.iter_audience(channel)).collect()
    }

    /// Returns the sites whose evacuations the channel's members hear: its own, or else their home sites.
    pub fn collect_sites(&self) -> BTreeSet<SiteId> {
        let Some(channel) = &self.channel else { return BTreeSet::new() };
        let members = channel.listeners.iter().filter_map(|id| self.snapshot.users.get(id));
        match channel.site {
            _ if channel.id.get_alert_sender().is_some() => BTreeSet::new(),
            Some(site) => BTreeSet::from([site]),
            None => members.filter_map(|user| user.site).collect(),
        }
    }

    /// Returns whether a user in the audience has another name in `later`.
    fn has_renamed_user(&self, later: &Snapshot) -> bool {
        self.collect_audience().iter().any(|id| {
            let [old, new] = [&self.snapshot, later].map(|side| side.users.get(id));
            old.map(|user| &user.name) != new.map(|user| &user.name)
        })
    }
}

/// Routes that a relay used while the audit log names others: it was cut off, or the change was
/// committed late.
pub struct RelayEpoch {
    pub relay: NodeId,
    /// The ids of the users that the relay heard.
    pub talkers: BTreeSet<u32>,
    pub epoch: Epoch,
}

pub struct RouteHistory {
    /// At least one, in order, with no gap.
    pub epochs: Vec<Epoch>,
    pub relay_epochs: Vec<RelayEpoch>,
    /// The audit log no longer has all changes of the interval.
    pub is_incomplete: bool,
    /// See [`has_lost_changes`]. Later changes may have reused the ids of the lost ones.
    pub has_lost_changes: bool,
}

impl RouteHistory {
    #[cfg(test)]
    pub fn from_audit_log(state: &NodeState, name: &str, interval: &Interval) -> Self {
        Self::from_selector(state, &ChannelSelector::Name(name), interval)
    }

    /// Follows the selected channels through any renaming or undone removal. A name selects each
    /// channel that had it in the interval; if none had it, the channel that has it now.
    pub fn from_selector(
        state: &NodeState,
        selector: &ChannelSelector,
        interval: &Interval,
    ) -> Self {
        let follow_selector = |origins: &BTreeMap<ChannelId, ChannelId>| match selector {
            ChannelSelector::Name(name) => Self::follow_name(state, name, origins, interval),
            ChannelSelector::Ids(_) => {
                Self::follow_channel(state, selector, None, origins, interval)
            }
        };
        let history = follow_selector(&BTreeMap::new());
        if history.epochs.iter().all(|epoch| epoch.channel.is_some()) {
            return history;
        }
        // This reads all later audit records, so only a channel that is missing at some time needs it.
        let channel_origins = collect_channel_origins(state, history.epochs[0].snapshot.revision);
        match channel_origins.is_empty() {
            true => history,
            false => follow_selector(&channel_origins),
        }
    }

    fn follow_name(
        state: &NodeState,
        name: &str,
        channel_origins: &BTreeMap<ChannelId, ChannelId>,
        interval: &Interval,
    ) -> Self {
        let name = NameResolver::new(&state.snapshot).resolve_name(EntityKind::Channel, name);
        let find_id = |snapshot: &Snapshot| {
            Some((snapshot.revision.lineage, find_channel_id(snapshot, &name)?))
        };
        let selector = ChannelSelector::Name(&name);
        let history = Self::follow_channel(
            state,
            &selector,
            find_id(&state.snapshot),
            channel_origins,
            interval,
        );
        let first_id = history.epochs[0].channel.as_ref().map(|channel| channel.id);
        match history.epochs.iter().find_map(|epoch| find_id(&epoch.snapshot)) {
            // It got the name within the interval.
            Some(named) if Some(named.1) != first_id => {
                Self::follow_channel(state, &selector, Some(named), channel_origins, interval)
            }
            _ => history,
        }
    }

    /// `followed` is the channel to follow until `selector` denotes one.
    fn follow_channel(
        state: &NodeState,
        selector: &ChannelSelector,
        mut followed: Option<(Lineage, ChannelId)>,
        channel_origins: &BTreeMap<ChannelId, ChannelId>,
        interval: &Interval,
    ) -> Self {
        // Recovered changes that may precede the interval become empty epochs at its start.
        let last_earlier = find_dated_revision(state, interval.start);
        let first_revision =
            last_earlier.or_else(|| Some(state.audit.iter().next()?.delta.get_base_revision()));
        let rebuild = |revision| state.snapshot_cache.rebuild_snapshot(state, revision);
        let mut snapshot = first_revision.and_then(rebuild).unwrap_or(state.snapshot.clone());

        let origins = collect_lineage_origins(state);
        let get_origin = |lineage| origins.get(&lineage).copied().unwrap_or(lineage);
        let reader = ChannelReader::default();
        let mut find_channel = |snapshot: &Snapshot| {
            let named = match selector {
                ChannelSelector::Name(name) => find_channel_id(snapshot, name),
                ChannelSelector::Ids(ids) => {
                    let (revision, id) = select_dated_id(ids, snapshot.revision);
                    followed = Some((revision.lineage, id));
                    None
                }
            };
            let lineage = get_origin(snapshot.revision.lineage);
            let id = followed.filter(|(other, _)| get_origin(*other) == lineage).map(|(_, id)| id);
            let origin = id.and_then(|id| channel_origins.get(&id));
            let other_ids = channel_origins.iter().filter(|(_, other)| Some(*other) == origin);
            let mut ids = named.iter().chain(&id).chain(other_ids.map(|(id, _)| id));
            let channel = ids.find_map(|id| reader.read_channel(snapshot, *id))?;
            followed = Some((lineage, channel.id));
            Some(channel)
        };
        let channel = find_channel(&snapshot);
        let mut is_incomplete = last_earlier.is_none() && channel.is_some();
        let first =
            Epoch { interval: interval.clone(), snapshot: snapshot.clone(), channel, record: None };
        let (base, mut epochs) = (snapshot.revision, vec![first]);
        for transition in
            iter_transitions(state, base).take_while(|next| next.time_ms < interval.end)
        {
            let is_dated = transition.follows_revision(snapshot.revision);
            is_incomplete |= !is_dated;
            snapshot = transition.apply_to_snapshot(state, &snapshot).unwrap_or(snapshot);
            let (channel, previous) =
                (find_channel(&snapshot), epochs.last_mut().expect("not empty"));
            let mut patched = channel.iter().flat_map(|channel| &channel.patches);
            if channel != previous.channel
                || transition.may_rename_users() && previous.has_renamed_user(&snapshot)
                || snapshot.topology.revision != previous.snapshot.topology.revision
                || patched.any(|link| {
                    snapshot.channels.get(&link.channel)
                        != previous.snapshot.channels.get(&link.channel)
                })
            {
                previous.interval.end = transition.time_ms.max(previous.interval.start);
                let interval = previous.interval.end..interval.end;
                epochs.push(Epoch {
                    interval,
                    snapshot: snapshot.clone(),
                    channel,
                    record: transition.record.filter(|record| !record.is_recovered()),
                });
            }
        }
        is_incomplete |= has_undated_end(state, snapshot.revision);
        if is_incomplete
            && epochs.iter().all(|epoch| epoch.channel.is_none() || epoch.interval.is_empty())
        {
            // The channel may have been removed later, or added by a lost change.
            let next = iter_transitions(state, snapshot.revision).next();
            let earlier = epochs.iter().rfind(|epoch| epoch.channel.is_some());
            let other = earlier
                .map(|epoch| epoch.snapshot.clone())
                .or_else(|| rebuild(next.map_or(state.snapshot.revision, |next| next.base)));
            if let Some(snapshot) = other {
                let (interval, channel) = (interval.clone(), find_channel(&snapshot));
                epochs = vec![Epoch { interval, snapshot, channel, record: None }];
            }
        }
        Self { epochs, relay_epochs: Vec::new(), is_incomplete, has_lost_changes: false }
    }

    /// Finds the intervals in which a relay recorded or patched the channel otherwise than `epochs` say.
    pub fn update_relay_epochs(&mut self, state: &NodeState, coverage: &[Coverage]) {
        self.relay_epochs.clear();
        let interval = self.epochs[0].interval.start..self.find_epoch(i64::MAX).interval.end;
        self.has_lost_changes = has_lost_changes(state, coverage, &interval);
        self.is_incomplete |= self.has_lost_changes;
        let Some(last) = self.iter_channels().last().cloned() else { return };
        let get_settings = |snapshot: &Snapshot, id| {
            let channel = snapshot.channels.get(&id)?;
            Some((snapshot.revision.lineage, channel.recorded, channel.patches.clone()))
        };
        let mut snapshots = BTreeMap::new();
        for coverage in coverage {
            for (revision, applied) in iter_applied_revisions(coverage) {
                let revision = Revision::from(revision);
                let index =
                    self.epochs.partition_point(|epoch| epoch.snapshot.revision <= revision);
                let later = &self.epochs[index..];
                let Some(next) = later.first().filter(|next| applied.end > next.interval.start)
                else {
                    continue;
                };
                let earlier = self.epochs[..index].last();
                let replaced_at_ms = match earlier {
                    Some(_) => next.interval.start,
                    None => iter_transitions(state, revision).next().map_or(0, |next| next.time_ms),
                };
                if applied.end <= replaced_at_ms + MAX_APPLY_DELAY_MS {
                    continue;
                }
                let rebuild = || state.snapshot_cache.rebuild_snapshot(state, revision);
                let Some(snapshot) = earlier
                    .map(|epoch| &epoch.snapshot)
                    .or_else(|| snapshots.entry(revision).or_insert_with(rebuild).as_ref())
                else {
                    continue;
                };
                for logged in later {
                    let followed = logged.channel.as_ref().unwrap_or(&last);
                    // A channel that an earlier release removed and added again has a new id.
                    let channel = snapshot
                        .channels
                        .get(&followed.id)
                        .or(snapshot.find_channel(&followed.name));
                    if let Some(interval) = intersect_intervals(&logged.interval, &applied)
                        && let Some(channel) = channel.cloned()
                        && get_settings(snapshot, channel.id)
                            != get_settings(&logged.snapshot, channel.id)
                    {
                        let epoch = Epoch {
                            interval,
                            snapshot: snapshot.clone(),
                            channel: Some(channel),
                            record: None,
                        };
                        let talkers = collect_heard_users(coverage, &epoch.interval);
                        self.relay_epochs.push(RelayEpoch {
                            relay: NodeId(coverage.relay),
                            talkers,
                            epoch,
                        });
                    }
                }
            }
        }
    }

    /// Yields the relays' epochs, and then those of the audit log.
    pub fn iter_epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.relay_epochs.iter().map(|used| &used.epoch).chain(&self.epochs)
    }

    /// Returns the first or last epoch for a time outside the interval.
    pub fn find_epoch(&self, time_ms: i64) -> &Epoch {
        let count = self.epochs.partition_point(|epoch| epoch.interval.start <= time_ms);
        &self.epochs[count.saturating_sub(1)]
    }

    /// Yields each topology with the interval in which it held. The last interval has no end.
    pub fn iter_topologies(&self) -> impl Iterator<Item = (&Topology, Interval)> {
        let mut groups = (self.epochs)
            .chunk_by(|left, right| {
                left.snapshot.topology.revision == right.snapshot.topology.revision
            })
            .peekable();
        std::iter::from_fn(move || {
            let first = &groups.next()?[0];
            let end_ms = groups.peek().map_or(i64::MAX, |next| next[0].interval.start);
            Some((&*first.snapshot.topology, first.interval.start..end_ms))
        })
    }

    pub fn iter_channels(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.iter_epochs().flat_map(|epoch| &epoch.channel)
    }
}

/// Returns the `channel_id` that selects the channels of consecutive `histories`.
pub fn format_channel_id<'a>(histories: impl IntoIterator<Item = &'a RouteHistory>) -> String {
    let epochs = histories.into_iter().flat_map(|history| &history.epochs);
    let mut ids = Vec::from_iter(
        epochs.filter_map(|epoch| Some((epoch.snapshot.revision, epoch.channel.as_ref()?.id))),
    );
    ids.dedup_by_key(|(revision, id)| (revision.lineage, *id));
    let parts = ids
        .iter()
        .map(|(revision, id)| format!("{}.{}.{}", revision.lineage.0, revision.version.0, id.0));
    Vec::from_iter(parts).join("-")
}
