//! A played frame of a recorded channel is stored or marked as missing, no other channel's audio is
//! stored, and no receipt counts a frame that was not played.

use std::collections::BTreeMap;

use quayvox_routing::UserId;

use crate::analysis::statistics::Violations;
use crate::history::{DeviceKind, History, StoredBurst};
use crate::report::ViolationKind::Recording;

/// The greatest age of a played frame, plus the error of a relay's clock.
const MAX_PLAY_DELAY_US: u64 = 500_000;
/// A client may take this long to notice a failed earpiece.
const MAX_DETECTION_US: u64 = 1_200_000;

pub fn check_recording(history: &History, violations: &mut Violations) {
    let Some(recording) = &history.recording else { return };
    let channels = &history.population.channels;
    let is_recorded = |id| channels.iter().any(|channel| channel.id == id && channel.recorded);
    let mut streams = BTreeMap::<_, Vec<(usize, &StoredBurst)>>::new();
    for (index, burst) in recording.bursts.iter().enumerate() {
        streams.entry((burst.talker, burst.stream)).or_default().push((index, burst));
    }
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
                        *played_counts.entry((*index, listener.user)).or_default() += 1
                    }
                    Some((_, burst)) if !burst.has_known_end && get_index(burst) as i32 > 0 => {}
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
        if burst.has_audio && !channels.iter().any(|channel| channel.recorded) {
            violations
                .record_violation(Recording, || format!("no channel is recorded, but {burst:?}"));
        }
        for &(user, claimed_count) in &burst.receipts {
            let played_count = played_counts.get(&(index, user)).copied().unwrap_or(0);
            if claimed_count > played_count && !has_undetectable_failure(history, user) {
                violations.record_violation(Recording, || {
                    format!("user {user} played only {played_count} frames of {burst:?}")
                });
            }
        }
    }
}

/// Returns whether an earpiece of `user` failed too briefly for its client to know.
fn has_undetectable_failure(history: &History, user: UserId) -> bool {
    let headsets = history.headsets.iter().filter(|headset| headset.user == user);
    let mut failures =
        headsets.flat_map(|headset| headset.iter_device_failures(DeviceKind::Earpiece));
    failures.any(|failure| failure.end.0 - failure.start.0 <= MAX_DETECTION_US)
}
