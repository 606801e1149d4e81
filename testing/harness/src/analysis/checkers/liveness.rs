//! In the final fault-free phase, changes are acknowledged and applied, and each route carries voice.

use std::collections::BTreeMap;

use quayvox_routing::{ChannelId, UserId};

use super::alerts::is_unserved;
use crate::analysis::changes::iter_applications;
use crate::analysis::index::HistoryIndex;
use crate::analysis::model::Right;
use crate::analysis::route::Route;
use crate::analysis::statistics::{PairCounts, Violations};
use crate::analysis::totals::get_timeline_step_s;
use crate::history::OperationRecord::{Move, SetMember, SetMuted};
use crate::history::{HeadsetRecord, History};
use crate::report::ViolationKind::Liveness;
use crate::scenario::{DiskMode, EventAction};
use crate::scheduler::ChangeOutcome;

/// Half a second of speech, of which a working route plays some even on a bursty link.
const MIN_PAIR_COUNT: usize = 25;

/// Returns whether changes wait for an operator, because a majority of control disks was damaged.
fn is_awaiting_operator(history: &History) -> bool {
    let node_count = history.scenario.cluster.control_nodes;
    history.final_state.is_none()
        && history.scenario.events.iter().any(|event| {
            matches!(event.action, EventAction::KillControl { count, disk: DiskMode::Corrupt, .. } if 2 * count > node_count)
        })
}

/// Returns whether a change to the right of `headset` in `channel`, or the right of `talker` to speak
/// there, cannot reach `headset` until an operator acts.
fn has_undelivered_change(
    index: &HistoryIndex,
    headset: &HeadsetRecord,
    channel: ChannelId,
    talker: UserId,
) -> bool {
    let history = index.history;
    let applied = headset.views.last().map(|view| view.revision);
    // A revision that a relay still holds can be delivered.
    let relay_revisions: BTreeMap<_, _> =
        history.relay_revisions.iter().map(|entry| (entry.node_index, entry.revision)).collect();
    let available = applied.max(relay_revisions.into_values().max());
    // Promise 2 forbids this speech. An older grant than the talker's would let it pass.
    let lacks_grant = available.is_some_and(|revision| {
        [Right::Speak(channel), Right::Unmuted]
            .into_iter()
            .any(|right| index.model.find_start(talker, right, revision).is_none())
    });
    let later_changes = (history.changes.iter())
        .filter(|change| change.get_acknowledgement().map(|(_, revision)| revision) > available);
    lacks_grant
        || later_changes.flat_map(|change| &change.operations).any(|operation| match *operation {
            Move { user, to: joined, .. } | SetMember { user, channel: joined, .. } => {
                (user, joined) == (headset.user, channel)
            }
            SetMuted { user, .. } => user == talker && user == headset.user,
        })
}

pub fn check_change_liveness(index: &HistoryIndex, violations: &mut Violations) {
    let Some(phase) = index.history.get_liveness_phase() else { return };
    if is_awaiting_operator(index.history) {
        return;
    }
    for change in &index.history.changes {
        let problem = match change.outcome {
            ChangeOutcome::Unknown => "never got a result".to_owned(),
            ChangeOutcome::Refused if change.requested_at >= phase.start => {
                "was refused".to_owned()
            }
            _ => {
                match iter_applications(index, change).find(|(_, applied_at)| applied_at.is_none())
                {
                    Some((headset, _)) => format!("was never applied by user {}", headset.spec.id),
                    None => continue,
                }
            }
        };
        violations.record_violation(Liveness, || {
            format!(
                "change {}, requested at {}, {problem}",
                change.idempotency_key,
                index.format_time(change.requested_at)
            )
        });
    }
}

/// Finds a cell that has stayed collapsed, or that a change has collapsed. `timeline` has the
/// counts of each step of measured time.
pub fn check_cell_liveness(
    history: &History,
    timeline: &[PairCounts],
    violations: &mut Violations,
) {
    let (scenario, step_s) = (&history.scenario, get_timeline_step_s(history) as f64);
    // Lost speech then has another cause, which `check_route_liveness` examines.
    if is_awaiting_operator(history) {
        return;
    }
    let first_index = ((scenario.duration_s - scenario.liveness_s) / step_s).ceil() as usize;
    for (index, counts) in timeline.iter().enumerate().skip(first_index) {
        let percent = 100.0 * counts.on_time as f64 / counts.total.max(1) as f64;
        if counts.total >= MIN_PAIR_COUNT as u64 && percent < scenario.liveness_on_time_percent {
            violations.record_violation(Liveness, || {
                format!("only {percent:.1}% of pairs were on time at {} s", index as f64 * step_s)
            });
        }
    }
}

pub fn check_route_liveness(index: &HistoryIndex, route: &Route, violations: &mut Violations) {
    let Some(phase) = index.history.get_liveness_phase() else { return };
    let pair_count = route.count_channel_pairs(phase, |channel| {
        !(is_awaiting_operator(index.history)
            && [route.talker, route.listener].into_iter().any(|end| {
                has_undelivered_change(index, end.record, channel, route.talker.record.user)
            }))
    });
    if pair_count >= MIN_PAIR_COUNT
        && route.played.last().is_none_or(|frame| frame.played_at < phase.start)
        && ![route.listener, route.talker]
            .iter()
            .any(|end| is_unserved(index.history, end.record, phase.start))
    {
        let (listener, talker) = (route.listener.spec.id, route.talker.spec.id);
        violations.record_violation(Liveness, || {
            format!("user {listener} played none of the last {pair_count} frames of user {talker}")
        });
    }
}
