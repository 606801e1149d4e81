//! The routes of one channel over an interval, from the audit log.

use std::collections::BTreeSet;
use std::sync::Arc;

use quayvox_control::AuditRecord;
use quayvox_evidence::Interval;
use quayvox_routing::{Channel, EntityKind, NameResolver, Snapshot, UserId};

use crate::state::NodeState;

/// An interval in which the channel, its patch and the topology did not change.
pub struct Epoch {
    pub interval: Interval,
    pub snapshot: Snapshot,
    /// `None` while the channel did not exist.
    pub channel: Option<Arc<Channel>>,
    /// The change that began it.
    pub record: Option<Arc<AuditRecord>>,
}

impl Epoch {
    pub fn collect_audience(&self) -> BTreeSet<UserId> {
        self.channel.iter().flat_map(|channel| self.snapshot.iter_audience(channel)).collect()
    }
}

pub struct RouteHistory {
    /// At least one, in order, with no gap.
    pub epochs: Vec<Epoch>,
    /// The audit log no longer has all changes of the interval.
    pub is_incomplete: bool,
}

impl RouteHistory {
    /// Follows each channel that had `name` in the interval through any renaming; if none had it, the
    /// channel that has it now.
    pub fn from_audit_log(state: &NodeState, name: &str, interval: &Interval) -> Self {
        let mut earlier =
            state.audit.iter_selected(|segment| segment.min_time_ms <= interval.start);
        let last_earlier = earlier.rfind(|record| record.time_ms <= interval.start);
        let first_revision = (last_earlier.as_ref().map(|record| record.get_revision()))
            .or_else(|| Some(state.audit.iter().next()?.delta.get_base_revision()));
        let rebuild = |revision| state.snapshot_cache.rebuild_snapshot(state, revision);
        let mut snapshot = first_revision.and_then(rebuild).unwrap_or(state.snapshot.clone());

        let name = NameResolver::new(&state.snapshot).resolve_name(EntityKind::Channel, name);
        let current = state.snapshot.find_channel(&name);
        let mut followed = current.map(|channel| (state.snapshot.revision.lineage, channel.id));
        let mut find_channel = |snapshot: &Snapshot| {
            let lineage = snapshot.revision.lineage;
            let id = followed.filter(|(followed, _)| *followed == lineage).map(|(_, id)| id);
            let channel = snapshot.find_channel(&name).or_else(|| snapshot.channels.get(&id?))?;
            followed = Some((lineage, channel.id));
            Some(channel.clone())
        };
        let channel = find_channel(&snapshot);
        let mut is_incomplete = last_earlier.is_none() && channel.is_some();
        let first =
            Epoch { interval: interval.clone(), snapshot: snapshot.clone(), channel, record: None };
        let (base, mut epochs) = (snapshot.revision, vec![first]);
        let records = state.audit.iter_from(base).filter(|record| record.get_revision() > base);
        for record in records.take_while(|record| record.time_ms < interval.end) {
            let applied = snapshot.apply_delta(&record.delta).ok().map(|applied| applied.snapshot);
            is_incomplete |= applied.is_none() || record.is_recovered();
            snapshot = applied.or_else(|| rebuild(record.get_revision())).unwrap_or(snapshot);
            let (channel, previous) =
                (find_channel(&snapshot), epochs.last_mut().expect("not empty"));
            let mut patched = channel.iter().flat_map(|channel| &channel.patches);
            if channel != previous.channel
                || snapshot.topology.revision != previous.snapshot.topology.revision
                || patched.any(|link| {
                    snapshot.channels.get(&link.channel)
                        != previous.snapshot.channels.get(&link.channel)
                })
            {
                previous.interval.end = record.time_ms.max(previous.interval.start);
                let interval = previous.interval.end..interval.end;
                epochs.push(Epoch {
                    interval,
                    snapshot: snapshot.clone(),
                    channel,
                    record: Some(record),
                });
            }
        }
        // A restore discards the records after its backup, and has no record of its own.
        let mut later = state.audit.iter_from(snapshot.revision);
        is_incomplete |= match later.find(|record| record.get_revision() > snapshot.revision) {
            Some(next) => {
                next.is_recovered() || next.delta.get_base_revision() != snapshot.revision
            }
            None => state.snapshot.revision != snapshot.revision,
        };
        Self { epochs, is_incomplete }
    }

    /// Returns the first or last epoch for a time outside the interval.
    pub fn find_epoch(&self, time_ms: i64) -> &Epoch {
        let count = self.epochs.partition_point(|epoch| epoch.interval.start <= time_ms);
        &self.epochs[count.saturating_sub(1)]
    }

    pub fn iter_channels(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.epochs.iter().flat_map(|epoch| &epoch.channel)
    }
}
