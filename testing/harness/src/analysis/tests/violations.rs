use super::*;
use crate::analyze;
use crate::report::ViolationKind::{self, *};
use crate::scenario::{DiskMode, Event, EventAction};
use crate::tone::get_carrier_index;

#[track_caller]
fn assert_violations(history: &History, expected: &[(ViolationKind, u64)]) {
    let report = analyze(history);
    assert_eq!(report.is_success(), expected.is_empty() && report.valid);
    let actual: Vec<_> = report.violations.into_iter().filter(|(_, count)| *count > 0).collect();
    assert_eq!(actual, expected, "{:#?}", report.violation_examples);
}

fn set_final_state(history: &mut History, version: u64, talker_channel: ChannelId) {
    let users = vec![UserState { user: TALKER, channels: vec![talker_channel], muted: false }];
    history.final_state = Some(FinalState { revision: Revision::new(1, version), users });
}

#[test]
fn detects_frame_played_by_nonmember_or_talker() {
    let mut history = build_flawless_history();
    history.play_frames(NONMEMBER, 10..12);
    history.play_frames(TALKER, [10]);
    assert_violations(&history, &[(Unrouted, 3)]);
}

#[test]
fn detects_frame_played_without_view() {
    let mut history = build_silent_history();
    history.get_headset(LOCAL_LISTENER).views.clear();
    history.play_frames(LOCAL_LISTENER, [0]);
    assert_violations(&history, &[(Unrouted, 1)]);
}

#[test]
fn detects_frame_that_was_never_captured() {
    let mut history = build_flawless_history();
    history.play_frames(LOCAL_LISTENER, [FRAME_COUNT]);
    assert_violations(&history, &[(Unrouted, 1)]);
}

#[test]
fn detects_speech_stamped_for_another_channel() {
    let mut history = build_flawless_history();
    history.get_headset(TALKER).bursts[0].channel = OTHER_CHANNEL;
    assert_violations(&history, &[(Unrouted, 1000)]);
}

#[test]
fn detects_revoked_route_only_after_listener_applies_it() {
    let moves = [TALKER, LOCAL_LISTENER].map(|user| build_move(user, CHANNEL, OTHER_CHANNEL));
    for (operation, listener_channel) in
        [(build_mute(true), CHANNEL), (moves[0], CHANNEL), (moves[1], OTHER_CHANNEL)]
    {
        let mut history = build_silent_history();
        history.add_change(10..12, operation, acknowledge_version(3));
        history.play_frames(LOCAL_LISTENER, 0..50);
        history.apply_view(LOCAL_LISTENER, 52, 3).channels = vec![listener_channel];
        assert_violations(&history, &[]);
        history.play_frames(LOCAL_LISTENER, [50]);
        assert_violations(&history, &[(Unrouted, 1)]);
    }
}

#[test]
fn detects_old_grant_after_route_is_restored() {
    let moves =
        [build_move(TALKER, CHANNEL, OTHER_CHANNEL), build_move(TALKER, OTHER_CHANNEL, CHANNEL)];
    for [revocation, restoration] in [[true, false].map(build_mute), moves] {
        let mut history = build_silent_history();
        history.add_change(10..11, revocation, acknowledge_version(3));
        history.add_change(11..12, restoration, acknowledge_version(4));
        history.apply_view(LOCAL_LISTENER, 12, 4);
        history.play_frames(LOCAL_LISTENER, [10]);
        assert_violations(&history, &[(Unrouted, 1)]);
    }
}

#[test]
fn accepts_either_result_of_unknown_change() {
    for talker_channel in [CHANNEL, OTHER_CHANNEL] {
        let mut history = build_flawless_history();
        history.add_change(
            10..12,
            build_move(TALKER, CHANNEL, OTHER_CHANNEL),
            ChangeOutcome::Unknown,
        );
        set_final_state(&mut history, 3, talker_channel);
        assert_violations(&history, &[]);
    }
}

#[test]
fn detects_duplicate_and_reordered_frames() {
    let mut history = build_silent_history();
    history.play_frames(LOCAL_LISTENER, [0, 1, 1, 3, 2, 2, 0, 4]);
    assert_violations(&history, &[(Duplicate, 3), (OutOfOrder, 1)]);
}

#[test]
fn detects_old_frame_beyond_clock_error() {
    let mut history = build_silent_history();
    history.play_delayed_frames(LOCAL_LISTENER, [0], Duration::from_millis(300));
    history.play_delayed_frames(LOCAL_LISTENER, [1], Duration::from_micros(300_001));
    assert_violations(&history, &[(TooOld, 1)]);
    history
        .merge_record(LoadRecord { clock_error: Duration::from_millis(1), ..Default::default() });
    assert_violations(&history, &[]);
}

#[test]
fn detects_acknowledged_change_missing_from_final_state() {
    let mut history = build_silent_history();
    history.add_change(10..12, build_move(TALKER, CHANNEL, OTHER_CHANNEL), acknowledge_version(3));
    set_final_state(&mut history, 3, OTHER_CHANNEL);
    assert_violations(&history, &[]);
    for version in [2, 3] {
        set_final_state(&mut history, version, CHANNEL);
        assert_violations(&history, &[(LostChange, 1)]);
    }
}

#[test]
fn detects_acknowledged_change_missing_from_view() {
    let mut history = build_silent_history();
    history.add_change(10..12, build_mute(true), acknowledge_version(3));
    history.apply_view(TALKER, 13, 3).muted = false;
    assert_violations(&history, &[(LostChange, 1)]);
}

#[test]
fn detects_reused_version_reversed_versions_and_rejected_change() {
    for (outcome, kind) in [
        (acknowledge_version(5), LostChange),
        (acknowledge_version(4), VersionOrder),
        (ChangeOutcome::Invalid, LostChange),
    ] {
        let mut history = build_silent_history();
        history.add_change(10..12, build_mute(true), acknowledge_version(5));
        history.add_change(13..14, build_move(NONMEMBER, OTHER_CHANNEL, CHANNEL), outcome);
        assert_violations(&history, &[(kind, 1)]);
    }
}

#[test]
fn detects_refused_change_that_applied() {
    let mut history = build_flawless_history();
    history.add_change(10..12, build_move(TALKER, CHANNEL, OTHER_CHANNEL), ChangeOutcome::Refused);
    set_final_state(&mut history, 2, CHANNEL);
    assert_violations(&history, &[]);
    set_final_state(&mut history, 3, OTHER_CHANNEL);
    assert_violations(&history, &[(RefusedButApplied, 1)]);
}

#[test]
fn detects_version_regression_and_fork() {
    let mut history = build_silent_history();
    let build_revision = |(node_index, incarnation, version, hash)| RelayRevision {
        node_index,
        incarnation,
        revision: Revision::new(1, version),
        hash,
    };
    history.relay_revisions =
        [(1, 0, 2, 20), (1, 0, 4, 40), (1, 1, 3, 30), (2, 0, 2, 20)].map(build_revision).into();
    assert_violations(&history, &[]);
    history.relay_revisions.extend([(1, 1, 2, 20), (2, 0, 3, 31)].map(build_revision));
    history.apply_view(LOCAL_LISTENER, 10, 1);
    assert_violations(&history, &[(VersionOrder, 3)]);
}

#[test]
fn detects_tone_of_talker_with_no_played_frame() {
    let mut history = build_flawless_history();
    let tones = vec![Tone { carrier_index: get_carrier_index(TALKER), phase_us: 0 }];
    history.get_headset(NONMEMBER).tone_windows.push(ToneWindow { start: get_time(100), tones });
    assert_violations(&history, &[(UnrecordedAudio, 1)]);
}

#[test]
fn detects_silent_route_in_liveness_phase() {
    let mut history = build_silent_history();
    history.play_frames(LOCAL_LISTENER, 0..300);
    history.play_frames(REMOTE_LISTENER, 400..FRAME_COUNT);
    assert_violations(&history, &[]);
    history.scenario.liveness_s = 2.0;
    assert_violations(&history, &[(Liveness, 1)]);
}

#[test]
fn detects_second_with_little_speech_on_time_in_liveness_phase() {
    let mut history = build_silent_history();
    history.play_frames(LOCAL_LISTENER, 0..FRAME_COUNT);
    history.play_frames(REMOTE_LISTENER, (0..400).chain(450..FRAME_COUNT));
    history.scenario.liveness_on_time_percent = 70.0;
    for (liveness_s, expected) in [(1.0, &[][..]), (2.0, &[(Liveness, 1)])] {
        history.scenario.liveness_s = liveness_s;
        assert_violations(&history, expected);
    }
}

#[test]
fn rebooted_relays_excuse_a_silent_route_only_if_its_headset_has_restarted() {
    let count_violations = |has_restarted: bool, rebooted_node_count| {
        let mut history = build_silent_history();
        history.scenario.liveness_s = 2.0;
        history.play_frames(REMOTE_LISTENER, 400..FRAME_COUNT);
        history.rebooted_nodes =
            (0..history.population.nodes.len()).take(rebooted_node_count).collect();
        let headset = history.get_headset(LOCAL_LISTENER);
        headset.alarms.push(AlarmRecord { kind: AlarmKind::Link, interval: get_interval(0..500) });
        headset.power_offs.extend(has_restarted.then(|| get_interval(0..1)));
        analyze(&history).violations[&Liveness]
    };
    assert_eq!(count_violations(true, usize::MAX), 0);
    assert_eq!(count_violations(true, 0), 1);
    assert_eq!(count_violations(false, usize::MAX), 1);
}

#[test]
fn a_lost_grant_excuses_a_silent_route_only_while_no_node_holds_it() {
    use crate::scenario::{DiskMode, Event, EventAction};
    let count_violations = |disk, listener_version| {
        let mut history = build_silent_history();
        history.scenario.liveness_s = 2.0;
        let action = EventAction::KillControl {
            count: 1,
            for_s: Some(1.0),
            disk,
            first: Default::default(),
        };
        history.scenario.events.push(Event { at_s: 1.0, repeat_every_s: None, action });
        for (frame_indexes, muted, version) in [(6..8, true, 3), (10..12, false, 4)] {
            let operation = OperationRecord::SetMuted { user: TALKER, muted };
            history.add_change(frame_indexes, operation, acknowledge_version(version));
        }
        history.apply_view(TALKER, 12, 4);
        history.apply_view(REMOTE_LISTENER, 12, 4);
        history.apply_view(LOCAL_LISTENER, 12, listener_version);
        history.play_frames(REMOTE_LISTENER, 400..FRAME_COUNT);
        let examples = analyze(&history).violation_examples;
        examples
            .iter()
            .filter(|example| format!("{example:?}").contains("user 2 played none"))
            .count()
    };
    // Only version 3 lacks the talker's right.
    assert_eq!([2, 3, 4].map(|version| count_violations(DiskMode::Corrupt, version)), [1, 0, 1]);
    assert_eq!(count_violations(DiskMode::Rebooted, 3), 1);
}

#[test]
fn detects_unfinished_change_in_liveness_phase() {
    for outcome in [ChangeOutcome::Unknown, ChangeOutcome::Refused, acknowledge_version(3)] {
        let mut history = build_flawless_history();
        history.scenario.liveness_s = 2.0;
        history.add_change(400..402, build_mute(true), outcome);
        assert_violations(&history, &[(Liveness, 1)]);
    }
}

#[test]
fn detects_speech_on_a_channel_that_was_announced_after_its_burst_began() {
    use crate::history::TalkEvent::*;
    let mut history = build_flawless_history();
    let channel = history.get_headset(TALKER).bursts[0].channel;
    let announcement = Announced { channel: Some(channel), view_index: 0 };
    history.get_headset(TALKER).talk_events = vec![announcement, BurstStarted, Sent { channel }];
    assert_violations(&history, &[]);
    history.get_headset(TALKER).talk_events.swap(0, 1);
    assert_violations(&history, &[(WrongChannel, 1)]);
}

#[test]
fn a_relay_rollback_excuses_no_false_effect() {
    let count_violations = |history: &History| analyze(history).violations[&FalseEffect];
    let mut history = build_silent_history();
    history.add_change(10..12, build_mute(true), acknowledge_version(3));
    history.effects.push(EffectRecord { revision: Revision::new(1, 3), reported_at: get_time(30) });
    history.play_frames(LOCAL_LISTENER, [200]);
    assert_eq!(count_violations(&history), 1);
    let action = EventAction::KillRelay { site: 0, for_s: Some(1.0), disk: DiskMode::Stale };
    history.scenario.events.push(Event { at_s: 1.0, repeat_every_s: None, action });
    assert_eq!(count_violations(&history), 1);
    history.apply_view(TALKER, 13, 3).muted = true;
    assert_eq!(count_violations(&history), 1);
}
