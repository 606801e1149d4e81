//! On a safety-critical channel, both ends of a route that carries no speech are warned.

use std::time::Duration;

use quayvox_routing::ChannelId;

use crate::analysis::index::{FrameKey, HistoryIndex, IndexedHeadset};
use crate::analysis::model::Right;
use crate::analysis::route::{RECOVERY_WINDOW, Route};
use crate::analysis::statistics::Violations;
use crate::history::{AlarmKind, DeviceKind, FaultTarget};
use crate::population::HEADSET_IDS;
use crate::report::ViolationKind::Unwarned;
use crate::scenario::NodeRole;
use crate::time::{FRAME, HarnessTime, Interval};

const CUT_DEADLINE: Duration = Duration::from_secs(2);
/// 4 s of speech.
const LOSS_WINDOW_LENGTH: usize = 200;
/// The time in which a starting headset may attach before its link alarm.
const STARTUP_TIME: Duration = Duration::from_secs(3);
/// A larger channel is not supervised.
const MAX_HEADSET_COUNT: usize = 32;

/// A frame that the listener should have played.
#[derive(Clone, Copy)]
pub struct PairOutcome {
    pub captured_at: HarnessTime,
    pub is_played: bool,
}

/// Returns the pairs of `route`, in capture order.
pub fn list_outcomes(route: &Route) -> Vec<PairOutcome> {
    let outcomes = route.pairs.iter().flat_map(|range| {
        range.frame_indexes.clone().map(|frame_index| {
            let key = FrameKey { burst_index: range.burst_index, frame_index };
            PairOutcome {
                captured_at: route.talker.get_capture_time(key),
                is_played: route.played.binary_search_by_key(&key, |frame| frame.key).is_ok(),
            }
        })
    });
    outcomes.collect()
}

pub fn check_warnings(index: &HistoryIndex, route: &Route, violations: &mut Violations) {
    let periods = list_supervised_periods(index, route);
    if periods.is_empty() {
        return;
    }
    let (outcomes, talker, listener) = (list_outcomes(route), route.talker, route.listener);
    let roams = [talker, listener]
        .into_iter()
        .filter(|end| !end.record.has_cellular)
        .flat_map(|end| end.record.roams.iter().copied());
    let outages = route.iter_power_offs().chain(route.iter_device_failures());
    let outages: Vec<_> = outages.chain(roams).chain(route.iter_partitions(index)).collect();
    for (channel, period) in periods {
        let find_index = |time| outcomes.partition_point(|pair| pair.captured_at < time);
        let pairs = &outcomes[find_index(period.start)..find_index(period.end)];
        let (mut cuts, lossy_windows) = find_lost_speech(pairs);
        cuts.extend(outages.iter().filter_map(|outage| outage.intersect(period)));
        for (end, other) in [(listener, talker), (talker, listener)] {
            let mut covered =
                list_covered_intervals(end, AlarmKind::Member { channel, user: other.spec.id });
            if std::ptr::eq(end, talker) {
                covered.extend(find_contact_wait(index, route, channel, period.start, &outages));
            }
            let silences = cuts.iter().flat_map(|cut| cut.subtract_all(covered.iter().copied()));
            let is_unwarned =
                |window: &Interval| !covered.iter().any(|part| part.overlaps(*window));
            let mut unwarned = (silences.filter(|part| part.end - part.start > CUT_DEADLINE))
                .chain(lossy_windows.iter().copied().filter(is_unwarned));
            if let Some(interval) = unwarned.next() {
                violations.record_violation(Unwarned, || {
                    format!(
                        "user {} had no alarm from {} to {}, while speech of user {} on channel {channel} could not reach user {}",
                        end.spec.id,
                        index.format_time(interval.start),
                        index.format_time(interval.end),
                        talker.spec.id,
                        listener.spec.id,
                    )
                });
            }
        }
    }
}

/// A joiner can play a frame, and lose the path before any message about it reaches the talker, who
/// cannot tell that from a headset that is off. Returns the time from the frame at `start` until
/// their first contact, or until speech has passed, or no fault was active, for `CUT_DEADLINE`.
fn find_contact_wait(
    index: &HistoryIndex,
    route: &Route,
    channel: ChannelId,
    start: HarnessTime,
    outages: &[Interval],
) -> Option<Interval> {
    let spans = [route.talker, route.listener]
        .into_iter()
        .flat_map(|end| index.model.iter_spans(end.spec.id, Right::Listen(channel)));
    let spans = Vec::from_iter(spans);
    let run = Interval::new(index.history.measured.start, start);
    if !spans.iter().any(|span| run.contains(span.interval.start)) {
        return None;
    }
    let left_at = spans.iter().map(|span| span.interval.end).filter(|end| *end <= start).max();
    let listener = route.listener.record;
    let device_tag = HEADSET_IDS[usize::from(listener.is_second)].0 as u8;
    let has_one_headset = index.iter_user_headsets(listener.user).count() == 1;
    let contact = route.talker.record.contacts.iter().find(|contact| {
        Some(contact.time) >= left_at
            && (contact.channel, contact.user) == (channel, listener.user)
            && (has_one_headset || contact.device_tag == Some(device_tag))
    });
    let nodes = &index.history.population.nodes;
    let mut play_times = route.played.iter().map(|frame| frame.played_at);
    let faults = index.history.events.iter().flat_map(|event| &event.faults).filter(|fault| {
        !matches!(fault.target, FaultTarget::Node { node_index } if nodes[node_index].role == NodeRole::Control)
    });
    let disturbances = faults.map(|fault| fault.interval).chain(outages.iter().copied());
    let fault_free = Interval::new(start, HarnessTime::NEVER)
        .subtract_all(disturbances.map(|interval| interval.extend_end(RECOVERY_WINDOW)))
        .into_iter()
        .find(|part| part.end - part.start >= CUT_DEADLINE);
    let ends = [
        contact.map(|contact| contact.time),
        play_times.find(|time| *time > start + CUT_DEADLINE),
        fault_free.map(|part| part.start + CUT_DEADLINE),
    ];
    let end = ends.into_iter().flatten().min().unwrap_or(HarnessTime::NEVER);
    (start < end).then(|| Interval::new(start, end))
}

/// A period lasts from a played frame until a right ends, or the talker selects another channel.
fn list_supervised_periods(index: &HistoryIndex, route: &Route) -> Vec<(ChannelId, Interval)> {
    let (history, talker, listener) = (index.history, route.talker.spec.id, route.listener.spec.id);
    let mut periods: Vec<(ChannelId, Interval)> = Vec::new();
    if !history.scenario.channel_groups.iter().any(|group| group.safety_critical) {
        return periods;
    }
    for frames in route.played.chunk_by(|left, right| left.key.burst_index == right.key.burst_index)
    {
        let (start, burst_index) = (frames[0].played_at, frames[0].key.burst_index);
        let channel = route.talker.get_burst(burst_index).channel;
        if channel.is_alert()
            || !history.scenario.channel_groups[index.channels[&channel].group_index]
                .safety_critical
            || periods.last().is_some_and(|(_, period)| period.contains(start))
        {
            continue;
        }
        let mut later_bursts = route.talker.record.bursts[burst_index as usize..].iter();
        let reselection = later_bursts.find(|burst| burst.channel != channel);
        let end = reselection.map_or(history.measured.end, |burst| burst.start);
        let rights = [
            (talker, Right::Speak(channel)),
            (talker, Right::Unmuted),
            (listener, Right::Listen(channel)),
        ];
        let period =
            rights.into_iter().try_fold(Interval::new(start, end), |period, (user, right)| {
                let span = index
                    .model
                    .iter_spans(user, right)
                    .find(|span| span.interval.contains(start))?;
                period.intersect(span.interval)
            });
        let is_small = |period: &Interval| {
            let members = index.model.iter_members(channel, *period);
            members.flat_map(|user| index.iter_user_headsets(user)).count() <= MAX_HEADSET_COUNT
        };
        periods.extend(period.filter(is_small).map(|period| (channel, period)));
    }
    periods
}

/// Returns the intervals of continuous speech of which nothing was played, and each 4 s of it of
/// which two-thirds were not.
fn find_lost_speech(pairs: &[PairOutcome]) -> (Vec<Interval>, Vec<Interval>) {
    let get_interval = |run: &[PairOutcome]| {
        Interval::new(run[0].captured_at + FRAME, run[run.len() - 1].captured_at + FRAME)
    };
    let (mut cuts, mut lossy_windows) = (Vec::new(), Vec::new());
    for speech in pairs.chunk_by(|left, right| right.captured_at - left.captured_at < 2 * FRAME) {
        cuts.extend(
            speech.split(|pair| pair.is_played).filter(|run| !run.is_empty()).map(get_interval),
        );
        let is_lossy = |window: &&[PairOutcome]| {
            3 * window.iter().filter(|pair| pair.is_played).count() <= LOSS_WINDOW_LENGTH
        };
        let windows = speech.windows(LOSS_WINDOW_LENGTH).filter(|window| !window[0].is_played);
        lossy_windows.extend(windows.filter(is_lossy).map(get_interval));
    }
    (cuts, lossy_windows)
}

/// Returns when `headset` warned its user, or could not. Of member alarms, only `member` counts.
fn list_covered_intervals(headset: &IndexedHeadset, member: AlarmKind) -> Vec<Interval> {
    let alarms = headset.record.alarms.iter();
    let alarms = alarms
        .filter(|alarm| alarm.kind == member || !matches!(alarm.kind, AlarmKind::Member { .. }));
    let power_offs = headset.record.power_offs.iter().map(|off| off.extend_end(STARTUP_TIME));
    let earpiece_failures = headset.record.iter_device_failures(DeviceKind::Earpiece);
    alarms.map(|alarm| alarm.interval).chain(power_offs).chain(earpiece_failures).collect()
}
