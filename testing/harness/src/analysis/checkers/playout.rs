//! A talker's frames play in order, at most once, never when too old, and only on a permitted route.

use super::routing::check_route;
use crate::analysis::index::{FrameKey, HistoryIndex, IndexedHeadset};
use crate::analysis::statistics::Violations;
use crate::history::PlayRun;
use crate::report::ViolationKind;
use crate::time::HarnessTime;

const MAX_AGE_US: u64 = 300_000;

#[derive(Clone, Copy)]
pub struct PlayedFrame {
    pub key: FrameKey,
    pub played_at: HarnessTime,
    /// Its start was skipped, and over half of it was.
    pub is_partial: bool,
    pub is_remnant: bool,
}

/// Checks the `runs` of one talker, and returns their frames in capture order, each once.
pub fn check_playout(
    index: &HistoryIndex,
    listener: &IndexedHeadset,
    runs: &[&PlayRun],
    violations: &mut Violations,
) -> Vec<PlayedFrame> {
    let Some(talker_id) = runs.first().map(|run| run.first_stamp.talker) else { return Vec::new() };
    let mut report_frame = |kind, played_at, detail: std::fmt::Arguments| {
        violations.record_violation(kind, || {
            format!(
                "user {} played user {talker_id} at {}: {detail}",
                listener.spec.id,
                index.format_time(played_at)
            )
        });
    };
    let Some(talker) = index.headsets.get(&talker_id) else {
        report_frame(
            ViolationKind::Unrouted,
            runs[0].start,
            format_args!("the talker has no record"),
        );
        return Vec::new();
    };
    let mut frames: Vec<PlayedFrame> =
        Vec::with_capacity(runs.iter().map(|run| run.count_frames() as usize).sum());
    for run in runs {
        let route_check = check_route(index, listener, run);
        for (key, played_at) in talker.resolve_run(run).zip(run.iter_play_times()) {
            let channel = run.first_stamp.channel;
            let Some(key) = key.filter(|key| talker.get_burst(key.burst_index).channel == channel)
            else {
                report_frame(
                    ViolationKind::Unrouted,
                    played_at,
                    format_args!("no such frame was spoken on channel {channel}"),
                );
                continue;
            };
            if let Err(reason) = &route_check {
                report_frame(ViolationKind::Unrouted, played_at, format_args!("{reason}"));
            }
            let age_us = played_at.micros_since(talker.get_capture_time(key));
            if age_us > MAX_AGE_US + index.history.clock_error_us {
                report_frame(
                    ViolationKind::TooOld,
                    played_at,
                    format_args!("{key:?} is {age_us} us old"),
                );
            }
            let is_partial = played_at == run.start && run.skipped_us > 0;
            let is_remnant = is_partial && run.starts_with_remnant();
            let frame = PlayedFrame { key, played_at, is_partial, is_remnant };
            match frames.last().map(|newest| newest.key).filter(|&newest| newest >= key) {
                None => frames.push(frame),
                Some(newest) => match frames.binary_search_by_key(&key, |frame| frame.key) {
                    Ok(_) => report_frame(
                        ViolationKind::Duplicate,
                        played_at,
                        format_args!("{key:?} was already played"),
                    ),
                    Err(position) => {
                        report_frame(
                            ViolationKind::OutOfOrder,
                            played_at,
                            format_args!("{key:?} follows {newest:?}"),
                        );
                        frames.insert(position, frame);
                    }
                },
            }
        }
    }
    frames
}
