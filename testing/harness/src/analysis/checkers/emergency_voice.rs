//! An emergency's voice reaches only its audience, and a headset plays one emergency at a time.

use std::collections::BTreeMap;

use crate::analysis::index::{HistoryIndex, IndexedHeadset};
use crate::analysis::model::{Right, RoutingModel};
use crate::analysis::route::Route;
use crate::analysis::statistics::{PairCounts, Violations};
use crate::history::{FrameStamp, PlayRun};
use crate::report::ViolationKind;
use crate::time::{FRAME_US, HarnessTime, Interval};
use quayvox_routing::{Profile, Revision, UserId};

/// Returns why `listener` was not allowed to play `run`, of the emergency of `sender`, at `revision`.
/// A view does not name the sender, so the grant may be newer than `revision`.
pub fn check_emergency_route(
    index: &HistoryIndex,
    (listener, revision): (&IndexedHeadset, Revision),
    sender: UserId,
    run: &PlayRun,
) -> Result<(), String> {
    let (model, stamp) = (&index.model, run.first_stamp);
    check_unmuted(model, stamp, revision)?;
    let is_crew = model.get_spans(sender).iter().any(|span| {
        matches!(span.right, Right::Listen(_))
            && model.iter_spans(listener.spec.id, span.right).next().is_some()
    });
    if matches!(listener.spec.profile, Profile::Guest | Profile::Line) && listener.spec.id != sender
    {
        return Err(format!(
            "the listener is a {}, and the sender is {sender}",
            listener.spec.profile
        ));
    }
    if !(is_crew || listener.spec.dispatcher) {
        return Err(format!("the listener never shared a channel with sender {sender}"));
    }
    Ok(())
}

/// For a talker whom no view names.
pub(super) fn check_unmuted(
    model: &RoutingModel,
    stamp: FrameStamp,
    revision: Revision,
) -> Result<(), String> {
    let mut unmuted = model.iter_spans(stamp.talker, Right::Unmuted);
    if !unmuted.any(|span| span.revisions.start <= stamp.grant && revision < span.revisions.end) {
        return Err(format!("the talker was muted between grant {} and {revision}", stamp.grant));
    }
    Ok(())
}

/// A play time includes the codec's lookahead, so a CELT frame that follows a cut SILK frame can
/// have the earlier one.
const MAX_LOOKAHEAD_DIFFERENCE: std::time::Duration = std::time::Duration::from_millis(4);

pub fn check_emergency_floor(
    index: &HistoryIndex,
    listener: &IndexedHeadset,
    violations: &mut Violations,
) {
    let runs = listener.record.plays.iter().filter(|run| run.first_stamp.channel.is_emergency());
    let mut runs = Vec::from_iter(runs);
    runs.sort_by_key(|run| run.start);
    let mut latest = None;
    for run in runs {
        let (channel, end) =
            (run.first_stamp.channel, run.iter_play_times().last().unwrap_or(run.start));
        // Either run may be the displaced one.
        if let Some((other_end, other_start, other)) = latest
            && other != channel
            && run.start + MAX_LOOKAHEAD_DIFFERENCE < other_end
            && other_start + MAX_LOOKAHEAD_DIFFERENCE < end
        {
            violations.record_violation(ViolationKind::Alert, || {
                let (user, time) = (listener.spec.id, index.format_time(run.start));
                format!("user {user} played the emergency channels {other} and {channel} at {time}")
            });
        }
        latest = latest.max(Some((end, run.start, channel)));
    }
}

/// Counts a pair for each 20 ms in which any sender whose siren `listener` has had is transmitting.
pub fn count_emergency_pairs(
    index: &HistoryIndex,
    listener: &IndexedHeadset,
    routes: &[Route],
) -> PairCounts {
    let mut first_starts = BTreeMap::new();
    for start in &listener.record.emergencies.starts {
        first_starts.entry(start.sender).or_insert(start.time);
    }
    first_starts.remove(&listener.spec.id);
    let mut intervals = Vec::new();
    for (sender, started_at) in first_starts {
        let bursts = index.headsets.get(&sender).into_iter().flat_map(|end| &end.record.bursts);
        let bursts = bursts.filter(|burst| burst.channel.is_emergency());
        intervals.extend(bursts.filter_map(|burst| {
            Interval::new(burst.start, burst.get_capture_time(burst.frame_count))
                .intersect(Interval::new(started_at, HarnessTime::NEVER))
        }));
    }
    intervals.sort_by_key(|interval| interval.start);
    let (mut duration_us, mut end) = (0, HarnessTime(0));
    for interval in intervals {
        duration_us += interval.end.micros_since(interval.start.max(end));
        end = end.max(interval.end);
    }
    let mut counts = PairCounts::default();
    let device_delay_us = (index.history.scenario.population.device_delay_ms * 1e3) as u64;
    for route in routes {
        for frame in &route.played {
            if route.talker.get_burst(frame.key.burst_index).channel.is_emergency() {
                let delay_us =
                    frame.played_at.micros_since(route.talker.get_capture_time(frame.key));
                counts.played += 1;
                counts.on_time += u64::from(
                    delay_us + device_delay_us <= route.get_deadline().as_micros() as u64,
                );
            }
        }
    }
    PairCounts { total: (duration_us / FRAME_US).max(counts.played), ..counts }
}
