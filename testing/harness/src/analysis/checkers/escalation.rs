//! Promise 8: an emergency that no one acknowledges escalates to every dispatcher, and not early.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::alerts::{DELIVERY_TIMEOUT, has_path_since, is_reachable_since};
use crate::analysis::statistics::Violations;
use crate::history::{AlertEvent, HeadsetRecord, History};
use crate::report::ViolationKind;
use crate::time::HarnessTime;

/// Covers the drift of the clocks.
const EARLY_TOLERANCE: Duration = Duration::from_millis(100);

pub fn check_escalations(history: &History, violations: &mut Violations) {
    let mut report =
        |message: String| violations.record_violation(ViolationKind::Alert, || message);
    let timeout = Duration::from_secs(history.scenario.cluster.escalation_timeout_s.into());
    let records = || history.headsets.iter().map(|headset| (headset.user, &headset.emergencies));
    // After a restart, a node can only estimate an alert's age.
    if history.events.iter().all(|event| event.faults.is_empty())
        && history.headsets.iter().all(|headset| headset.power_offs.is_empty())
    {
        let tolerance = EARLY_TOLERANCE + Duration::from_micros(history.clock_error_us);
        let mut first_presses = BTreeMap::new();
        for (user, record) in records() {
            // A user's second headset has no press.
            first_presses.extend(record.presses.first().map(|time| (user, *time)));
        }
        for event in records().flat_map(|(_, record)| &record.escalations) {
            let pressed_at = first_presses.get(&event.sender);
            if pressed_at.is_none_or(|time| event.time + tolerance < *time + timeout) {
                report(format!("alert {} escalated before its timeout", event.id));
            }
        }
    }

    let cutoff = history.finished_at - DELIVERY_TIMEOUT;
    if !has_path_since(history, cutoff) {
        return;
    }
    let answered = records().flat_map(|(_, record)| &record.acknowledgements);
    let answered_senders = BTreeSet::from_iter(answered.map(|event| (event.sender, event.time)));
    let is_overdue = |start: &&AlertEvent| {
        // One acknowledgement covers each open alert of its sender.
        let later =
            (start.sender, start.time - DELIVERY_TIMEOUT)..=(start.sender, HarnessTime::NEVER);
        start.time + timeout <= cutoff && answered_senders.range(later).next().is_none()
    };
    let starts = records().flat_map(|(_, record)| &record.starts);
    let mut overdue =
        BTreeMap::from_iter(starts.filter(is_overdue).map(|start| (&start.id, start.sender)));
    for (_, record) in records() {
        record.acknowledgements.iter().chain(&record.ends).for_each(|event| {
            overdue.remove(&event.id);
        });
    }
    let users = history.population.users.iter();
    let dispatchers = BTreeSet::from_iter(users.filter(|user| user.dispatcher).map(|user| user.id));
    let is_reachable = |headset: &&HeadsetRecord| is_reachable_since(history, headset, cutoff);
    for headset in history.headsets.iter().filter(is_reachable) {
        let (user, record) = (headset.user, &headset.emergencies);
        let started_at = headset.power_offs.last().map_or(HarnessTime(0), |off| off.end);
        let is_current = |event: &&AlertEvent| event.time >= started_at;
        let held =
            BTreeSet::from_iter(record.starts.iter().filter(is_current).map(|event| &event.id));
        for (id, sender) in &overdue {
            if dispatchers.contains(&user) && !held.contains(id) {
                report(format!("alert {id} is overdue, but has not reached dispatcher {user}"));
            }
            let mut escalations = record.escalations.iter().filter(is_current);
            if *sender == user && !escalations.any(|event| event.sender == user) {
                report(format!("alert {id} is overdue, but its sender was not told"));
            }
        }
    }
}
