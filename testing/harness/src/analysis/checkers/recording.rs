//! A played frame of a recorded channel, an emergency or an evacuation is stored or marked as missing,
//! no other audio is stored, and no receipt counts a frame that was not played.

use std::collections::BTreeMap;

use quayvox_routing::{ChannelId, UserId};

use crate::analysis::statistics::Violations;
use crate::history::{BurstRecord, CaptureRun, DeviceKind, History, StoredBurst};
use crate::report::ViolationKind::Recording;
use crate::time::{FRAME_US, HarnessTime, Interval};

/// The greatest age of a played frame, plus the error of a relay's clock.
const MAX_PLAY_DELAY_US: u64 = 500_000;
/// A client may take this long to notice a failed earpiece.
const MAX_DETECTION_US: u64 = 1_200_000;

pub fn check_recording(history: &History, violations: &mut Violations) {
    let Some(recording) = &history.recording else { return };
    let channels = &history.population.channels;
    // Each emergency and evacuation is recorded.
    let is_recorded = |id: ChannelId| {
        id.is_alert() || channels.iter().any(|channel| channel.id == id && channel.recorded)
    };
    let mut streams = BTreeMap::<_, Vec<(usize, &StoredBurst)>>::new();
    for (index, burst) in recording.bursts.iter().enumerate() {
        streams.entry((burst.talker, burst.stream)).or_default().push((index, burst));
    }
    let captures = CaptureIndex::new(history);
    let mut played_counts = BTreeMap::<_, u32>::new();
    for listener in &history.headsets {
        for run in &listener.plays {
            let (first, must_be_stored) = (run.first_stamp, is_recorded(run.first_stamp.channel));
            let bursts = streams.get(&(first.talker, first.stream)).map_or(&[][..], |list| list);
            for (offset, played_at) in (0..).zip(run.iter_play_times()) {
                let stamp = first.advance_sequence(offset);
                let get_index =
                    |burst: &StoredBurst| stamp.sequence.wrapping_sub(burst.first_sequence);
                match bursts.iter().min_by_key(|(_, burst)| get_index(burst)) {
                    Some((index, burst)) if get_index(burst) < burst.frame_count => {
                        *played_counts.entry((*index, listener.user)).or_default() +=
                            u32::from(offset > 0 || !run.starts_with_remnant())
                    }
                    // The mark of a missing end covers the rest of that burst, but no later one.
                    Some((_, burst))
                        if !burst.has_known_end
                            && get_index(burst) as i32 > 0
                            && captures.is_same_burst(burst, stamp.sequence) => {}
                    _ if !must_be_stored => {}
                    _ if recording.holes.iter().any(|hole| {
                        (hole.start.0..hole.end.0 + MAX_PLAY_DELAY_US).contains(&played_at.0)
                    }) => {}
                    _ => violations.record_violation(Recording, || {
                        format!(
                            "{stamp:?}, played at {played_at:?}, is neither stored nor in a hole"
                        )
                    }),
                }
            }
        }
    }
    for (index, burst) in recording.bursts.iter().enumerate() {
        if burst.has_audio
            && (!channels.iter().any(|channel| channel.recorded)
                && captures.iter_runs(burst).next().is_none()
                || captures.iter_runs(burst).any(|(_, run)| !is_recorded(run.first_stamp.channel)))
        {
            violations.record_violation(Recording, || {
                format!("{burst:?} has audio of an unrecorded channel")
            });
        }
        for &(user, claimed_count) in &burst.receipts {
            let played_count = played_counts.get(&(index, user)).copied().unwrap_or(0);
            if claimed_count > played_count
                && claimed_count - played_count
                    > count_undetectable_frames(history, &captures, burst, user)
            {
                violations.record_violation(Recording, || {
                    format!("user {user} played only {played_count} frames of {burst:?}")
                });
            }
        }
    }
}

/// The captured frames, by talker and stream.
struct CaptureIndex<'a>(BTreeMap<(UserId, u32), Vec<(&'a BurstRecord, &'a CaptureRun)>>);

impl<'a> CaptureIndex<'a> {
    fn new(history: &'a History) -> Self {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for burst in history.headsets.iter().flat_map(|headset| &headset.bursts) {
            for run in &burst.captures {
                let stamp = run.first_stamp;
                streams.entry((stamp.talker, stamp.stream)).or_default().push((burst, run));
            }
        }
        Self(streams)
    }

    /// Returns whether the talker captured `sequence` in the same burst as a frame of `stored`.
    fn is_same_burst(&self, stored: &StoredBurst, sequence: u32) -> bool {
        let mut runs = self.iter_runs(stored).flat_map(|(burst, _)| &burst.captures);
        runs.any(|run| sequence.wrapping_sub(run.first_stamp.sequence) < run.frame_count)
    }

    /// Yields the runs that share a frame with `stored`.
    fn iter_runs(
        &self,
        stored: &StoredBurst,
    ) -> impl Iterator<Item = (&'a BurstRecord, &'a CaptureRun)> {
        let runs = self.0.get(&(stored.talker, stored.stream)).into_iter().flatten();
        runs.copied().filter(|(_, run)| {
            let offset = run.first_stamp.sequence.wrapping_sub(stored.first_sequence);
            offset < stored.frame_count || offset.wrapping_neg() < run.frame_count
        })
    }
}

/// Returns at most how many frames of `stored` were due while an earpiece of `user` had failed too
/// briefly for its client to know.
fn count_undetectable_frames(
    history: &History,
    captures: &CaptureIndex,
    stored: &StoredBurst,
    user: UserId,
) -> u32 {
    let headsets = history.headsets.iter().filter(|headset| headset.user == user);
    let failures = headsets.flat_map(|headset| headset.iter_device_failures(DeviceKind::Earpiece));
    let count_frames = |failure: Interval| {
        let start = HarnessTime(failure.start.0.saturating_sub(MAX_PLAY_DELAY_US));
        let capture_times = Interval::new(start, failure.end);
        let counts = captures
            .iter_runs(stored)
            .map(|(burst, _)| burst.find_frames(capture_times).len() as u32);
        counts.sum::<u32>().min((failure.end.0 - failure.start.0).div_ceil(FRAME_US) as u32 + 1)
    };
    failures
        .filter(|failure| failure.end.0 - failure.start.0 <= MAX_DETECTION_US)
        .map(count_frames)
        .sum()
}
