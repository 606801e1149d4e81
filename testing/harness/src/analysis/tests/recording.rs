//! The `recording` checker.

use super::*;
use crate::analyze;
use crate::report::ViolationKind;

/// Returns the first `frame_count` frames of `TALKER`, as a recorder holds them.
fn build_stored_burst(frame_count: u32) -> StoredBurst {
    let FrameStamp { talker, stream, sequence: first_sequence, .. } = build_stamp(0);
    StoredBurst {
        talker,
        stream,
        first_sequence,
        frame_count,
        has_known_end: true,
        has_audio: true,
        ..StoredBurst::default()
    }
}

fn count_violations(mut history: History, recorded: ChannelId, burst: StoredBurst) -> u64 {
    for channel in &mut Arc::get_mut(&mut history.population).unwrap().channels {
        channel.recorded = channel.id == recorded;
    }
    history.recording = Some(RecordingRecord { bursts: vec![burst], holes: Vec::new() });
    analyze(&history).violations[&ViolationKind::Recording]
}

#[test]
fn audio_of_an_unrecorded_channel_is_a_violation_although_another_is_recorded() {
    let counts = [CHANNEL, OTHER_CHANNEL].map(|recorded| {
        count_violations(build_flawless_history(), recorded, build_stored_burst(FRAME_COUNT))
    });
    assert_eq!(counts, [0, 1]);
}

#[test]
fn a_short_earpiece_failure_excuses_only_its_own_frames() {
    for (failure_frames, claimed_count, expected) in
        [(100..110, 110, 0), (100..110, 120, 1), (600..610, 110, 1)]
    {
        let mut history = build_silent_history();
        history.play_frames(LOCAL_LISTENER, 0..100);
        let failure =
            DeviceFailure { device: DeviceKind::Earpiece, interval: get_interval(failure_frames) };
        history.get_headset(LOCAL_LISTENER).device_failures.push(failure);
        let receipts = vec![(LOCAL_LISTENER, claimed_count)];
        let burst = StoredBurst { receipts, ..build_stored_burst(FRAME_COUNT) };
        assert_eq!(count_violations(history, CHANNEL, burst), expected);
    }
}

#[test]
fn a_missing_end_excuses_no_later_burst() {
    let mut history = build_flawless_history();
    history.get_headset(TALKER).bursts.clear();
    for indexes in [0..400, 400..FRAME_COUNT] {
        let burst = BurstRecord::new(CHANNEL, get_time(indexes.start), 20_000.0);
        history
            .get_headset(TALKER)
            .bursts
            .push(BurstRecord { frame_count: indexes.len() as u32, ..burst });
        history.record_frames(TALKER, indexes, |recorder, index| {
            recorder.record_capture(build_stamp(index), get_time(index))
        });
    }
    let burst = StoredBurst { has_known_end: false, ..build_stored_burst(50) };
    assert_eq!(count_violations(history, CHANNEL, burst), 2 * 100);
}

#[test]
fn a_missing_end_excuses_no_earlier_frame() {
    let first_sequence = build_stamp(50).sequence;
    let burst = StoredBurst { first_sequence, has_known_end: false, ..build_stored_burst(50) };
    assert_eq!(count_violations(build_flawless_history(), CHANNEL, burst), 2 * 50);
}
