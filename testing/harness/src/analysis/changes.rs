//! The times from a change's request to its result, and from its acknowledgement to its effect.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_routing::{Revision, UserId};

use super::index::{HistoryIndex, IndexedHeadset};
use super::model::{Right, RoutingModel};
use super::route::RECOVERY_WINDOW;
use super::statistics::compute_quantiles;
use crate::history::{ChangeRecord, History, OperationRecord};
use crate::report::ChangeReport;
use crate::scheduler::ChangeOutcome;
use crate::time::{HarnessTime, Interval};

/// An outage that begins later than this after an acknowledgement does not excuse a headset.
const DELIVERY_WINDOW: Duration = Duration::from_millis(150);

pub(super) fn summarize_changes(index: &HistoryIndex) -> ChangeReport {
    let changes = index.history.changes.iter();
    let acknowledged = changes.clone().filter(|change| change.get_acknowledgement().is_some());
    let refused = changes.clone().filter(|change| change.outcome == ChangeOutcome::Refused);
    let measure_latency =
        |change: &ChangeRecord| Some(change.completed_at?.micros_since(change.requested_at));
    let list_effects = |is_included: fn(&OperationRecord) -> bool| {
        let included = changes.clone().filter(|change| change.operations.iter().any(is_included));
        Vec::from_iter(included.filter_map(|change| {
            let (acknowledged_at, revision) = change.get_acknowledgement()?;
            let end = HarnessTime(acknowledged_at.0 + measure_effect(index, change).unwrap_or(0));
            Some((revision, Interval::new(change.requested_at, end)))
        }))
    };
    let batches = list_effects(|operation| matches!(operation, OperationRecord::SetMember { .. }));
    let mut mutes = list_effects(|operation| {
        matches!(operation, OperationRecord::SetMuted { muted: true, .. })
    });
    let all_mutes = mutes.clone();
    mutes.retain(|(revision, mute)| {
        !batches.iter().any(|(earlier, batch)| earlier < revision && mute.start < batch.end)
    });
    let [batch_ms, mute_ms, all_mute_ms] = [batches, mutes, all_mutes].map(|effects| {
        compute_quantiles(effects.iter().map(|(_, time)| time.end.micros_since(time.start)))
    });
    ChangeReport {
        batch_ms,
        mute_ms,
        all_mute_ms,
        acknowledged: acknowledged.clone().count(),
        refused: refused.clone().count(),
        timed_out: changes
            .clone()
            .filter(|change| change.outcome == ChangeOutcome::Unknown)
            .count(),
        retried: changes.clone().filter(|change| change.attempt_count > 1).count(),
        ack_ms: compute_quantiles(acknowledged.filter_map(measure_latency)),
        effect_ms: compute_quantiles(changes.filter_map(|change| measure_effect(index, change))),
        refusal_ms: compute_quantiles(refused.filter_map(measure_latency)),
        final_state_checked: index.history.final_state.is_some(),
    }
}

/// Returns the milliseconds from `time` until the next acknowledgement of a change that was
/// requested at or after `requested_since`.
pub(super) fn measure_next_acknowledgement(
    history: &History,
    requested_since: HarnessTime,
    time: HarnessTime,
) -> Option<f64> {
    let candidates = history.changes.iter().filter(|change| change.requested_at >= requested_since);
    let times =
        candidates.filter_map(|change| change.get_acknowledgement()?.0.0.checked_sub(time.0));
    times.min().map(|micros| micros as f64 / 1e3)
}

/// Returns each headset whose view an acknowledged change alters, and when it first applied it.
pub(super) fn iter_applications<'a>(
    index: &'a HistoryIndex,
    change: &'a ChangeRecord,
) -> impl Iterator<Item = (&'a IndexedHeadset<'a>, Option<HarnessTime>)> {
    change.get_acknowledgement().into_iter().flat_map(move |(_, revision)| {
        let users = find_affected_users(&index.model, change, revision).into_iter();
        users.flat_map(|user| index.iter_user_headsets(user)).map(move |headset| {
            let views = &headset.record.views;
            let later_views = &views[views
                .partition_point(|view| view.applied_at + RECOVERY_WINDOW < change.requested_at)..];
            (
                headset,
                later_views
                    .iter()
                    .find(|view| view.revision >= revision)
                    .map(|view| view.applied_at),
            )
        })
    })
}

fn find_affected_users(
    model: &RoutingModel,
    change: &ChangeRecord,
    revision: Revision,
) -> BTreeSet<UserId> {
    let mut channels = BTreeSet::new();
    for operation in &change.operations {
        match *operation {
            OperationRecord::Move { can_speak: false, .. } => {}
            OperationRecord::Move { from, to, .. } => channels.extend([from, to]),
            OperationRecord::SetMember { channel, .. } => _ = channels.insert(channel),
            OperationRecord::SetMuted { user, .. } => {
                channels.extend(model.iter_spans_at(user, revision).filter_map(|span| {
                    match span.right {
                        Right::Speak(channel) if span.is_certain => Some(channel),
                        _ => None,
                    }
                }));
            }
        }
    }
    let listeners =
        channels.into_iter().flat_map(|channel| model.iter_listeners(channel, revision));
    listeners.chain(change.operations.iter().map(|operation| operation.get_user())).collect()
}

/// A reachable headset that never applied the change counts until the end of the run.
fn measure_effect(index: &HistoryIndex, change: &ChangeRecord) -> Option<u64> {
    let (acknowledged_at, _) = change.get_acknowledgement()?;
    let delays = iter_applications(index, change).filter_map(|(headset, applied_at)| {
        let applied_at = applied_at.unwrap_or(index.history.finished_at);
        let delivery =
            Interval::new(change.requested_at, applied_at.min(acknowledged_at + DELIVERY_WINDOW));
        let partitions =
            index.partitions.iter().filter(|partition| partition.site == headset.spec.site);
        let mut outages = partitions
            .map(|partition| partition.interval)
            .chain(
                headset
                    .record
                    .power_offs
                    .iter()
                    .map(|interval| interval.extend_end(RECOVERY_WINDOW)),
            )
            .chain(headset.record.roams.iter().copied());
        (!outages.any(|outage| outage.overlaps(delivery)))
            .then(|| applied_at.micros_since(acknowledged_at))
    });
    delays.max()
}
