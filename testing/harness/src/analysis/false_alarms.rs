//! Finds the link, device and member alarms for which the history shows no cause.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_routing::{ChannelId, UserId};

use super::checkers::warnings::list_outcomes;
use super::index::{HistoryIndex, IndexedHeadset};
use super::model::Right;
use super::route::build_routes;
use super::statistics::Violations;
use crate::history::{AlarmKind, FaultRecord, FaultTarget};
use crate::scenario::{LinkKind, NodeRole};
use crate::time::{HarnessTime, Interval};

/// A cause can lead to an alarm until this long after its end.
const DETECTION_TIME: Duration = Duration::from_secs(3);
/// A shorter roam that is over by the time of an alarm does not justify it.
const MIN_ROAM_DURATION: Duration = Duration::from_millis(800);
const MIN_LOST_FRAME_COUNT: usize = 35;
/// A planned departure may alarm if the channel carried speech this recently.
const IN_USE_DURATION: Duration = Duration::from_secs(10);

/// Returns a description of each false alarm in measured time.
pub(super) fn list_false_alarms(index: &HistoryIndex) -> Vec<String> {
    let mut descriptions = Vec::new();
    for headset in index.iter_headsets() {
        for alarm in &headset.record.alarms {
            let time = alarm.interval.start;
            let mut ends = vec![headset];
            let is_justified = match alarm.kind {
                _ if !index.history.measured.contains(time) => continue,
                AlarmKind::Partition => continue,
                AlarmKind::Device => {
                    // Only a failed device is a cause.
                    ends.clear();
                    let mut failures = headset.record.device_failures.iter();
                    failures
                        .any(|failure| failure.interval.extend_end(DETECTION_TIME).contains(time))
                }
                AlarmKind::Link => false,
                AlarmKind::Member { channel, user } => {
                    ends.extend(index.iter_user_headsets(user));
                    is_partitioned(index, &ends, time)
                        || has_disruptive_departure(index, headset, (channel, user), time)
                }
            };
            if !(is_justified
                || ends.iter().any(|end| is_disconnected(index, end, time))
                || has_lost_speech(index, &ends, time))
            {
                let time = index.format_time(time);
                descriptions.push(format!("user {} at {time}: {:?}", headset.spec.id, alarm.kind));
            }
        }
    }
    descriptions
}

fn iter_recent_faults<'a>(
    index: &HistoryIndex<'a>,
    time: HarnessTime,
) -> impl Iterator<Item = &'a FaultRecord> {
    let faults = index.history.events.iter().flat_map(|event| &event.faults);
    faults.filter(move |fault| {
        // An empty interval stands for a fault that is never repaired.
        let Interval { start, end } = fault.interval;
        start <= time && (time < end + DETECTION_TIME || start == end)
    })
}

fn is_partitioned(index: &HistoryIndex, ends: &[&IndexedHeadset], time: HarnessTime) -> bool {
    iter_recent_faults(index, time).any(|fault| match fault.target {
        FaultTarget::Partition { site, .. } => {
            (1..ends.len()).contains(&ends.iter().filter(|end| end.spec.site == site).count())
        }
        FaultTarget::Links { link: LinkKind::Wan, is_severe: true, .. } => {
            ends.iter().any(|end| end.spec.site != ends[0].spec.site)
        }
        _ => false,
    })
}

/// The failure of one of two links is no cause. Nor is that of relays, unless it leaves the site with none.
fn is_disconnected(index: &HistoryIndex, headset: &IndexedHeadset, time: HarnessTime) -> bool {
    let is_recent = |outage: Interval| outage.extend_end(DETECTION_TIME).contains(time);
    let is_cause = |roam: &Interval| {
        roam.contains(time) || roam.end - roam.start >= MIN_ROAM_DURATION && is_recent(*roam)
    };
    let mut failed_relays = BTreeSet::new();
    let mut is_wifi_down = headset.record.roams.iter().any(is_cause);
    let mut is_cellular_down = !headset.record.has_cellular;
    for fault in iter_recent_faults(index, time) {
        match fault.target {
            FaultTarget::Links { link, site, is_severe: true }
                if site.is_none_or(|site| site == headset.spec.site) =>
            {
                is_wifi_down |= link == LinkKind::Wifi;
                is_cellular_down |= link == LinkKind::Cellular;
            }
            FaultTarget::Site { site } if site == headset.spec.site => return true,
            FaultTarget::Node { node_index } => {
                let node = &index.history.population.nodes[node_index];
                let is_own_relay = (node.role, node.site) == (NodeRole::Relay, headset.spec.site);
                failed_relays.extend(is_own_relay.then_some(node_index));
            }
            _ => {}
        }
    }
    let outages = headset.record.power_offs.iter().copied();
    let failures = headset.record.device_failures.iter().map(|failure| failure.interval);
    failed_relays.len() >= index.history.scenario.cluster.relays_per_site
        || outages.chain(failures).any(is_recent)
        || is_wifi_down && is_cellular_down
}

/// Returns whether a change has just cut a burst of `user`, or taken away the last other speaker of
/// a channel in use.
fn has_disruptive_departure(
    index: &HistoryIndex,
    headset: &IndexedHeadset,
    (channel, user): (ChannelId, UserId),
    time: HarnessTime,
) -> bool {
    let (model, rights) = (&index.model, [Right::Speak(channel), Right::Unmuted]);
    let ends = rights.iter().flat_map(|right| model.iter_spans(user, *right));
    let ends = ends.chain(model.iter_spans(headset.spec.id, Right::Listen(channel)));
    ends.filter(|span| span.interval.end <= time).any(|span| {
        let view = headset.record.views.iter().find(|view| view.revision >= span.revisions.end);
        let change = Interval::new(span.interval.end - DETECTION_TIME / 10, time);
        let mut bursts = index.channels[&channel].bursts.iter();
        let is_speaker = |other: UserId| {
            let is_held = |right| {
                model
                    .iter_spans(other, right)
                    .any(|span| span.interval.intersect(change) == Some(change))
            };
            ![user, headset.spec.id].contains(&other) && rights.into_iter().all(is_held)
        };
        let has_successor = || {
            let mut others = index.headsets.values().filter(|other| is_speaker(other.spec.id));
            others.any(|other| {
                has_selected(index, other, channel, change)
                    && !is_disconnected(index, other, time)
                    && !is_partitioned(index, &[headset, other], time)
            })
        };
        view.is_none_or(|view| time < view.applied_at + DETECTION_TIME)
            && (bursts
                .clone()
                .any(|(talker, _, speech)| *talker == user && speech.overlaps(change))
                || span.right != Right::Listen(channel)
                    && bursts
                        .any(|(.., speech)| speech.extend_end(IN_USE_DURATION).overlaps(change))
                    && !has_successor())
    })
}

/// Returns whether `channel` was certainly the talk channel of `headset` throughout `interval`.
fn has_selected(
    index: &HistoryIndex,
    headset: &IndexedHeadset,
    channel: ChannelId,
    interval: Interval,
) -> bool {
    let bursts = &headset.record.bursts;
    let [first, end] = [interval.start, interval.end]
        .map(|time| bursts.partition_point(|burst| burst.start < time));
    let mut spans = index.model.get_spans(headset.spec.id).iter();
    spans.all(|span| !matches!(span.right, Right::Speak(other) if other != channel))
        || first > 0 && bursts[first - 1..end].iter().all(|burst| burst.channel == channel)
}

/// Covers the causes that are no event, such as a congested access point.
fn has_lost_speech(index: &HistoryIndex, ends: &[&IndexedHeadset], time: HarnessTime) -> bool {
    let window = Interval::new(time - DETECTION_TIME, time);
    let mut routes =
        ends.iter().flat_map(|end| build_routes(index, end, &mut Violations::default()));
    routes.any(|route| {
        let lost = list_outcomes(&route).into_iter().filter(|pair| !pair.is_played);
        lost.filter(|pair| window.contains(pair.captured_at)).count() >= MIN_LOST_FRAME_COUNT
    })
}
