//! Promise 8: an emergency reaches a dispatcher, ends everywhere once acknowledged and only then,
//! and stays on record.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::analysis::statistics::Violations;
use crate::history::{AlarmKind, AlertEvent, FaultTarget, HeadsetRecord, History};
use crate::report::ViolationKind;
use crate::scenario::{DiskMode, NodeRole};
use crate::time::HarnessTime;

/// The time without a fault in which a press or an acknowledgement must arrive.
pub(super) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

pub fn check_alerts(history: &History, violations: &mut Violations) {
    let mut report =
        |message: String| violations.record_violation(ViolationKind::Alert, || message);
    let mut acknowledgement_times = BTreeMap::new();
    for event in history.headsets.iter().flat_map(|headset| &headset.emergencies.acknowledgements) {
        let time = acknowledgement_times.entry(&event.id).or_insert(event.time);
        *time = event.time.min(*time);
    }
    let is_acknowledged_by =
        |id: &String, time| acknowledgement_times.get(id).is_some_and(|first| *first <= time);
    let clock_error = Duration::from_micros(history.clock_error_us);
    for headset in &history.headsets {
        for AlertEvent { id, time, .. } in &headset.emergencies.ends {
            if !is_acknowledged_by(id, *time + clock_error) {
                report(format!(
                    "alert {id} ended for user {} with no acknowledgement",
                    headset.user
                ));
            }
        }
    }

    let cutoff = history.finished_at - DELIVERY_TIMEOUT;
    if !has_path_since(history, cutoff) {
        return;
    }
    let is_reachable = |headset: &&HeadsetRecord| is_reachable_since(history, headset, cutoff);
    let dispatcher_ids: Vec<_> = history
        .population
        .users
        .iter()
        .filter(|user| user.dispatcher)
        .map(|user| user.id)
        .collect();
    let dispatchers: Vec<_> =
        history.headsets.iter().filter(|headset| dispatcher_ids.contains(&headset.user)).collect();
    let sites: BTreeMap<_, _> =
        history.population.users.iter().map(|user| (user.id, user.site)).collect();
    for headset in history.headsets.iter().filter(is_reachable) {
        let (user, record) = (headset.user, &headset.emergencies);
        let has_dispatcher = (dispatchers.iter().copied().filter(is_reachable))
            .any(|dispatcher| sites[&dispatcher.user] == sites[&user])
            || dispatchers.iter().all(is_reachable);
        for time in record.presses.iter().filter(|time| **time <= cutoff && has_dispatcher) {
            let mut starts =
                dispatchers.iter().flat_map(|dispatcher| &dispatcher.emergencies.starts);
            if !starts.any(|start| start.sender == user && start.time + clock_error >= *time) {
                let time_s = (*time - history.measured.start).as_secs_f64();
                report(format!(
                    "the emergency of user {user} at {time_s:.3} s reached no dispatcher"
                ));
            }
        }
        let started_at = headset.power_offs.last().map_or(HarnessTime(0), |off| off.end);
        for AlertEvent { id, time, .. } in
            record.starts.iter().filter(|start| start.time >= started_at)
        {
            let has_ended = record.ends.iter().any(|end| end.id == *id && end.time >= *time);
            if is_acknowledged_by(id, cutoff) && !has_ended {
                report(format!("alert {id} was acknowledged, but still sounds for user {user}"));
            }
        }
    }
    let logged_ids = history.final_state.as_ref().and(Some(&history.closed_alerts));
    for id in acknowledgement_times.keys().filter(|id| is_acknowledged_by(id, cutoff)) {
        if logged_ids.is_some_and(|ids| !ids.contains(id)) {
            report(format!("alert {id} was acknowledged, but the audit log lacks that"));
        }
    }
}

pub(super) fn is_reachable_since(
    history: &History,
    headset: &HeadsetRecord,
    time: HarnessTime,
) -> bool {
    !(has_link_alarm(headset, time) && has_lost_all_routes(history))
        && headset.power_offs.last().is_none_or(|off| off.end <= time)
}

fn has_link_alarm(headset: &HeadsetRecord, after: HarnessTime) -> bool {
    headset.alarms.iter().any(|alarm| alarm.kind == AlarmKind::Link && alarm.interval.end > after)
}

/// Returns whether there is no majority, and each relay has restarted on an empty or damaged disk.
pub(super) fn has_lost_all_routes(history: &History) -> bool {
    let events = history.scenario.expand_events();
    let has_lost_routes = |node_index| {
        events.iter().zip(&history.events).any(|(event, record)| {
            matches!(event.action.get_relay_disk(), Some(DiskMode::Empty | DiskMode::Corrupt))
                && record
                    .faults
                    .iter()
                    .any(|fault| fault.target == FaultTarget::Node { node_index })
        })
    };
    history.final_state.is_none() && iter_remaining_relays(history).all(has_lost_routes)
}

/// Returns whether `headset` sounds its link alarm after `time` because no node can vouch for its
/// rights: there is no majority, and either no relay has routes, or the headset has restarted and
/// each relay has rebooted or restarted behind a revision that it had applied.
pub(super) fn is_unserved(history: &History, headset: &HeadsetRecord, time: HarnessTime) -> bool {
    let has_old_disk = |node_index| {
        let applied = history.relay_revisions.iter().filter(|entry| entry.node_index == node_index);
        history.rebooted_nodes.contains(&node_index)
            || !applied.map(|entry| entry.revision).is_sorted()
    };
    history.final_state.is_none()
        && has_link_alarm(headset, time)
        && (has_lost_all_routes(history)
            || !headset.power_offs.is_empty() && iter_remaining_relays(history).all(has_old_disk))
}

/// Returns whether each fault has ended by `time`, and a relay remains.
pub(super) fn has_path_since(history: &History, time: HarnessTime) -> bool {
    let mut faults = history.events.iter().flat_map(|event| &event.faults);
    iter_remaining_relays(history).next().is_some()
        && faults.all(|fault| fault.interval.end <= time)
}

fn iter_remaining_relays(history: &History) -> impl Iterator<Item = usize> {
    iter_remaining_nodes(history, NodeRole::Relay)
}

/// Yields the index of each node of `role` that was not stopped permanently.
pub(super) fn iter_remaining_nodes(
    history: &History,
    role: NodeRole,
) -> impl Iterator<Item = usize> {
    let nodes = &history.population.nodes;
    (0..nodes.len()).filter(move |&node_index| {
        let mut faults = history.events.iter().flat_map(|event| &event.faults);
        nodes[node_index].role == role
            && !faults.any(|fault| {
                fault.interval.start == fault.interval.end
                    && fault.target == FaultTarget::Node { node_index }
            })
    })
}
