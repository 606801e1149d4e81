//! Promise 9: each device at an evacuated site sounds it from the order until the all-clear, no other
//! does, and the roll call has exactly the confirmations that were made.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_routing::Profile;

use super::alerts::{has_lost_all_routes, is_unserved, iter_remaining_nodes};
use crate::analysis::index::{HistoryIndex, IndexedHeadset};
use crate::analysis::statistics::Violations;
use crate::history::{HeadsetRecord, History, OrderedEvacuation};
use crate::report::ViolationKind;
use crate::scenario::{EvacuationOrigin, NodeRole};
use crate::time::{HarnessTime, Interval};

/// The time without a fault in which an order, or a confirmation, must arrive.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// A restarted headset sounds a stored evacuation within this time, whatever has failed.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(3);
/// Behind a shorter line, a headset takes the site of its fallback for its own too.
const MIN_REMOTE_DELAY_MS: f64 = 5.0;

pub fn check_evacuations(index: &HistoryIndex, violations: &mut Violations) {
    let history = index.history;
    let mut report =
        |message: String| violations.record_violation(ViolationKind::Evacuation, || message);
    let mut headsets = Vec::from_iter(index.iter_headsets());
    headsets.sort_by_key(|headset| headset.spec.id);
    let quiet_times = Vec::from_iter(
        history.evacuations.iter().map(|ordered| list_quiet_times(history, ordered)),
    );
    for headset in &headsets {
        let mut report = |message| report(format!("user {} {message}", headset.spec.id));
        check_soundings(index, headset, &mut report);
        for (ordered, times) in history.evacuations.iter().zip(&quiet_times) {
            if ordered.site == headset.spec.site {
                check_delivery(index, headset, ordered, times, &mut report);
            }
        }
    }
    if history.final_state.is_some() {
        check_log(index, &headsets, &quiet_times, &mut report);
    }
}

pub(super) fn may_confuse_sites(history: &History) -> bool {
    history.scenario.network.wan.delay_median_ms < MIN_REMOTE_DELAY_MS
}

/// The rules that hold during any fault.
fn check_soundings(
    index: &HistoryIndex,
    headset: &IndexedHeadset,
    report: &mut impl FnMut(String),
) {
    let (history, soundings) = (index.history, &headset.record.evacuations.soundings);
    let clock_error = Duration::from_micros(history.clock_error_us);
    for (sounding_index, sounding) in soundings.iter().enumerate() {
        let (id, Interval { start, end }) = (&sounding.id, sounding.interval);
        let orders = || history.evacuations.iter().filter(|ordered| ordered.site == sounding.site);
        if sounding.site != headset.spec.site {
            if !may_confuse_sites(history) {
                report(format!("sounded evacuation {id} of another site"));
            }
            continue;
        }
        if orders().all(|ordered| ordered.interval.start > start + clock_error) {
            report(format!(
                "sounded evacuation {id} at {}, which no one had ordered",
                index.format_time(start)
            ));
        }
        if sounding.has_ended && orders().all(|ordered| ordered.interval.end > end + clock_error) {
            report(format!(
                "ended evacuation {id} at {} with no all-clear",
                index.format_time(end)
            ));
        }
        if soundings[..sounding_index].iter().any(|earlier| earlier.has_ended && earlier.id == *id)
        {
            report(format!(
                "sounded evacuation {id} again at {}, after its all-clear",
                index.format_time(start)
            ));
        }
        // An earlier order's all-clear may still be on its way.
        let Some(first) = orders().next().filter(|_| !sounding.has_ended) else { continue };
        let restart = headset.record.power_offs.iter().find(|off| off.start == end);
        if let Some(due_at) =
            restart.filter(|off| off.end < first.interval.end).map(|off| off.end + RESTORE_TIMEOUT)
            && due_at < first.interval.end.min(history.finished_at)
            && is_on_before(headset.record, due_at, RESTORE_TIMEOUT)
            && !is_sounding(headset.record, due_at)
        {
            report(format!("lost evacuation {id} in the restart at {}", index.format_time(end)));
        }
    }
}

/// Returns each second of `ordered`, and its last instant, that follows `DELIVERY_TIMEOUT` without a fault.
fn list_quiet_times(history: &History, ordered: &OrderedEvacuation) -> Vec<HarnessTime> {
    let clock_error = Duration::from_micros(history.clock_error_us + 1);
    let last = ordered.interval.end.min(history.finished_at) - clock_error;
    let times = (0..).map(|seconds| last - Duration::from_secs(seconds));
    let times = times.take_while(|time| *time >= ordered.interval.start + DELIVERY_TIMEOUT);
    times.filter(|time| is_quiet_before(history, ordered, *time)).collect()
}

/// Returns whether the network, the nodes and the origin of `ordered` have worked for `DELIVERY_TIMEOUT`.
fn is_quiet_before(history: &History, ordered: &OrderedEvacuation, time: HarnessTime) -> bool {
    let window = Interval::new(time - DELIVERY_TIMEOUT, time);
    let mut faults = history.events.iter().flat_map(|event| &event.faults);
    let dispatcher =
        history.population.users.iter().find(|user| user.dispatcher && user.site == ordered.site);
    let mut dispatchers = (history.headsets.iter())
        .filter(|record| Some(record.user) == dispatcher.map(|user| user.id) && !record.is_second);
    faults.all(|fault| fault.interval.end <= window.start || window.end < fault.interval.start)
        && iter_remaining_nodes(history, NodeRole::Relay).next().is_some()
        && !has_lost_all_routes(history)
        && match ordered.by {
            EvacuationOrigin::Headset => {
                dispatchers.all(|record| is_served_before(history, record, time))
            }
            EvacuationOrigin::Api => {
                iter_remaining_nodes(history, NodeRole::Control).next().is_some()
            }
        }
}

fn is_on_before(record: &HeadsetRecord, time: HarnessTime, duration: Duration) -> bool {
    record.power_offs.iter().all(|off| off.end <= time - duration || time < off.start)
}

fn is_served_before(history: &History, record: &HeadsetRecord, time: HarnessTime) -> bool {
    let start = time - DELIVERY_TIMEOUT;
    is_on_before(record, time, DELIVERY_TIMEOUT)
        && record.roams.iter().all(|roam| roam.end <= start || time < roam.start)
        && !is_unserved(history, record, start)
}

fn is_sounding(record: &HeadsetRecord, time: HarnessTime) -> bool {
    record.evacuations.soundings.iter().any(|sounding| sounding.interval.contains(time))
}

/// Returns whether `ordered` is the last of its site, and its all-clear has had time to arrive.
fn is_over(history: &History, ordered: &OrderedEvacuation) -> bool {
    history.evacuations.iter().rfind(|other| other.site == ordered.site) == Some(ordered)
        && ordered.interval.end + DELIVERY_TIMEOUT <= history.finished_at
        && is_quiet_before(history, ordered, history.finished_at)
}

fn check_delivery(
    index: &HistoryIndex,
    headset: &IndexedHeadset,
    ordered: &OrderedEvacuation,
    quiet_times: &[HarnessTime],
    report: &mut impl FnMut(String),
) {
    let (history, record) = (index.history, headset.record);
    let is_missed = |time: &&HarnessTime| {
        is_served_before(history, record, **time) && !is_sounding(record, **time)
    };
    if let Some(time) = quiet_times.iter().find(is_missed) {
        report(format!("did not sound the evacuation of its site at {}", index.format_time(*time)));
    }
    let end = history.finished_at;
    if is_sounding(record, end)
        && is_served_before(history, record, end)
        && is_over(history, ordered)
    {
        report("still sounds an evacuation after its all-clear".into());
    }
}

fn check_log(
    index: &HistoryIndex,
    headsets: &[&IndexedHeadset],
    quiet_times: &[Vec<HarnessTime>],
    report: &mut impl FnMut(String),
) {
    let history = index.history;
    let Some(log) = &history.logged_evacuations else { return };
    for logged in log {
        let soundings = headsets.iter().flat_map(|headset| &headset.record.evacuations.soundings);
        let first_sounded_at = (soundings.filter(|sounding| sounding.id == logged.id))
            .map(|sounding| sounding.interval.start)
            .min();
        // One confirmation covers concurrent evacuations, but not a later one.
        let confirming = headsets.iter().filter(|headset| {
            let record = &headset.record.evacuations;
            record.confirmations.iter().any(|confirmed_at| {
                !record.soundings.iter().any(|sounding| {
                    sounding.has_ended
                        && sounding.interval.contains(*confirmed_at)
                        && first_sounded_at.is_some_and(|time| sounding.interval.end < time)
                })
            })
        });
        let people = confirming.filter(|headset| headset.spec.profile != Profile::Line);
        let confirming_users = BTreeSet::from_iter(people.map(|headset| headset.spec.id));
        for user in logged.confirmed_users.iter().filter(|user| !confirming_users.contains(user)) {
            report(format!(
                "the roll call of {} has a confirmation that user {user} never made",
                logged.id
            ));
        }
    }
    for (ordered, times) in history.evacuations.iter().zip(quiet_times) {
        // The first of `times` is the latest.
        let Some(&time) =
            times.first().filter(|_| is_quiet_before(history, ordered, history.finished_at))
        else {
            continue;
        };
        let mut unlogged_ids = BTreeSet::new();
        for IndexedHeadset { spec, record, .. } in
            headsets.iter().filter(|headset| headset.spec.site == ordered.site)
        {
            let mut soundings = record.evacuations.soundings.iter();
            let Some(sounding) = soundings.find(|sounding| sounding.interval.contains(time)) else {
                continue;
            };
            let logged = log.iter().find(|logged| logged.id == sounding.id);
            let is_due = |confirmed_at: &HarnessTime| {
                sounding.interval.contains(*confirmed_at)
                    && *confirmed_at + DELIVERY_TIMEOUT <= time
            };
            match logged.filter(|logged| !(logged.is_active && is_over(history, ordered))) {
                None => _ = unlogged_ids.insert(&sounding.id),
                Some(logged)
                    if record.evacuations.confirmations.iter().any(is_due)
                        && spec.profile != Profile::Line
                        && is_served_before(history, record, time)
                        && !logged.confirmed_users.contains(&spec.id) =>
                {
                    report(format!(
                        "the roll call of {} lacks the confirmation of user {}",
                        logged.id, spec.id
                    ))
                }
                Some(_) => {}
            }
        }
        unlogged_ids
            .into_iter()
            .for_each(|id| report(format!("the log lacks evacuation {id}, or its all-clear")));
    }
}

/// Yields the time until each headset at an evacuated site sounds it: from the order, or from the
/// headset's start if that is later. One that never does counts until the order to end.
pub fn iter_evacuation_delays(index: &HistoryIndex) -> impl Iterator<Item = u64> {
    let history = index.history;
    history.evacuations.iter().flat_map(move |ordered| {
        let headsets = index.iter_headsets().filter(|headset| headset.spec.site == ordered.site);
        headsets.filter_map(move |IndexedHeadset { record, .. }| {
            let (start, end) =
                (ordered.interval.start, ordered.interval.end.min(history.finished_at));
            let earliest = start - Duration::from_micros(history.clock_error_us);
            let mut soundings = record.evacuations.soundings.iter();
            let sounding = soundings
                .find(|sounding| sounding.site == ordered.site && sounding.interval.end > earliest);
            let sounded_at = sounding.map_or(end, |sounding| sounding.interval.start.min(end));
            let power_offs = record.power_offs.iter().filter(|off| off.start < sounded_at);
            let start = power_offs.map(|off| off.end).fold(start, Ord::max);
            (start < end).then(|| sounded_at.micros_since(start))
        })
    })
}
