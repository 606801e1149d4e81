//! The decoded output agrees with the record of played frames, in talker and in delay.

use std::ops::AddAssign;
use std::time::Duration;

use super::playout::PlayedFrame;
use crate::analysis::index::{HistoryIndex, IndexedHeadset};
use crate::analysis::route::Route;
use crate::analysis::statistics::{Distribution, Violations};
use crate::history::ToneWindow;
use crate::report::ViolationKind;
use crate::tone::{
    CYCLE_FRAME_COUNT, CYCLE_US, MAX_DELAY_ERROR_US, compute_phase_error_us, get_carrier_index,
    get_cycle_index,
};

/// Concealment can be audible, and a decoder can need to converge, for this long after a frame.
const SETTLING_TIME: Duration = Duration::from_millis(200);
const SETTLING_FRAME_COUNT: usize = 10;
/// Drift correction stretches a frame by at most 100 µs.
const MAX_FRAME_PERIOD: Duration = Duration::from_micros(20_127);
/// The mixer's gain for other talkers is back to normal this long after a priority frame.
const DUCKING_TIME: Duration = Duration::from_millis(700);
const ALL_CLEAR_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ToneTotals {
    pub checked_count: u64,
    pub mismatched_count: u64,
    pub delay_errors: Distribution,
}

impl AddAssign for ToneTotals {
    fn add_assign(&mut self, other: Self) {
        self.checked_count += other.checked_count;
        self.mismatched_count += other.mismatched_count;
        self.delay_errors += other.delay_errors;
    }
}

pub fn check_tones(
    index: &HistoryIndex,
    listener: &IndexedHeadset,
    routes: &[Route],
    totals: &mut ToneTotals,
    violations: &mut Violations,
) {
    // An evacuation's tones sweep across the carriers.
    let is_masked = |window: &&ToneWindow| {
        listener.record.evacuations.soundings.iter().any(|sounding| {
            sounding.interval.start.0 < window.start.0 + CYCLE_US
                && window.start - ALL_CLEAR_DURATION < sounding.interval.end
        })
    };
    for window in listener.record.tone_windows.iter().filter(|window| !is_masked(window)) {
        let audible: Vec<_> = routes
            .iter()
            .map(|route| {
                (
                    get_carrier_index(route.talker.spec.id),
                    route,
                    find_frames(route, window, SETTLING_TIME),
                )
            })
            .filter(|(_, _, frames)| !frames.is_empty())
            .collect();
        let count_talkers =
            |carrier| audible.iter().filter(|(other, ..)| *other == carrier).count();
        for tone in window.tones.iter().filter(|tone| count_talkers(tone.carrier_index) == 0) {
            violations.record_violation(ViolationKind::UnrecordedAudio, || {
                let (user, time) = (listener.spec.id, index.format_time(window.start));
                format!(
                    "user {user} output carrier {} at {time}, and played no frame of it",
                    tone.carrier_index
                )
            });
        }
        let is_priority = |route: &Route, frame: &PlayedFrame| {
            let channel =
                index.channels.get(&route.talker.get_burst(frame.key.burst_index).channel);
            channel.is_none_or(|channel| {
                index.history.scenario.channel_groups[channel.group_index].priority
            })
        };
        let is_ducking = routes.iter().any(|route| {
            find_frames(route, window, DUCKING_TIME).iter().any(|frame| is_priority(route, frame))
        });
        for &(carrier, route, frames) in
            audible.iter().filter(|(carrier, ..)| count_talkers(*carrier) == 1)
        {
            let Some(expected_us) = predict_phase(route, frames, window) else { continue };
            // A ducked tone is at the detector's threshold, and gain ramps shift its phase.
            if is_ducking && !is_priority(route, &frames[0]) {
                continue;
            }
            let tone = window.tones.iter().find(|tone| tone.carrier_index == carrier);
            let error_us = tone.map(|tone| compute_phase_error_us(expected_us, tone.phase_us));
            totals.checked_count += 1;
            totals.mismatched_count +=
                u64::from(error_us.is_none_or(|error_us| error_us > MAX_DELAY_ERROR_US));
            error_us.into_iter().for_each(|error_us| totals.delay_errors.record_micros(error_us));
        }
    }
}

/// Returns the frames that were played from `lead_time` before the window until its end.
fn find_frames<'a>(
    route: &'a Route,
    window: &ToneWindow,
    lead_time: Duration,
) -> &'a [PlayedFrame] {
    let first = route.played.partition_point(|frame| frame.played_at < window.start - lead_time);
    let frames = &route.played[first..];
    &frames[..frames.partition_point(|frame| frame.played_at.0 < window.start.0 + CYCLE_US)]
}

/// Returns the phase that the record implies, if one burst played without a gap throughout `frames`.
fn predict_phase(route: &Route, frames: &[PlayedFrame], window: &ToneWindow) -> Option<u64> {
    let (first, last) = (frames.first()?.key, frames.last()?.key);
    let burst = route.talker.get_burst(first.burst_index);
    // Concealment precedes a frame that starts late, and the decoder converges again as after a gap.
    let is_joined =
        |pair: &[PlayedFrame]| pair[1].played_at - pair[0].played_at <= MAX_FRAME_PERIOD;
    let is_continuous = frames.windows(2).all(is_joined)
        && frames.len() >= SETTLING_FRAME_COUNT + CYCLE_FRAME_COUNT
        && first.burst_index == last.burst_index
        && (last.frame_index - first.frame_index) as usize + 1 == frames.len()
        && last.frame_index + 1 < burst.frame_count;
    let middle = is_continuous.then(|| frames[SETTLING_FRAME_COUNT + CYCLE_FRAME_COUNT / 2])?;
    let middle_phase_us =
        get_cycle_index(burst, middle.key.frame_index) as u64 * crate::time::FRAME_US;
    Some(
        (middle_phase_us + CYCLE_US - middle.played_at.micros_since(window.start) % CYCLE_US)
            % CYCLE_US,
    )
}
