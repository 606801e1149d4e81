use super::*;
use crate::analyze;
use crate::report::MissCause;
use crate::tone::get_carrier_index;

#[test]
fn reports_flawless_run() {
    let mut history = build_flawless_history();
    history.resources.wireless.wifi = Traffic { datagram_count: 1500, byte_count: 90_000 };
    let report = analyze(&history);
    assert!(report.is_success(), "{}", report.format_summary());
    assert_eq!((report.pair_count, report.achieved_talkers), (1000, 1.0));
    assert_eq!((report.on_time_percent.all, report.gap_ms), (Some(100.0), None));
    assert_eq!(report.delay_ms.on_site.unwrap().p50, 50.0);
    assert_eq!((report.datagrams_per_pair, report.bytes_per_pair), (Some(1.5), Some(90.0)));
    assert!(report.timeline.iter().map(|entry| entry.pair_count).eq([100; 10]));
}

#[test]
fn applies_deadline_of_site_relation_with_device_delay() {
    let mut history = build_silent_history();
    for (listener, limit_us) in [(LOCAL_LISTENER, 55_000), (REMOTE_LISTENER, 145_000)] {
        let late_count = 25 * listener.0;
        history.play_delayed_frames(listener, 0..late_count, Duration::from_micros(limit_us + 1));
        history.play_delayed_frames(
            listener,
            late_count..FRAME_COUNT,
            Duration::from_micros(limit_us),
        );
    }
    let report = analyze(&history);
    let on_time = &report.on_time_percent;
    assert_eq!(
        [on_time.on_site, on_time.cross_site, on_time.worst_site],
        [90.0, 85.0, 85.0].map(Some)
    );
    let sites = report.sites.iter().map(|site| (site.on_time_percent, site.played_percent));
    assert_eq!(Vec::from_iter(sites), [90.0, 85.0].map(|percent| (Some(percent), Some(100.0))));
    assert_eq!(
        [on_time.first_frame, on_time.last_frame, on_time.listener_p1],
        [Some(0.0), Some(100.0), None]
    );
    assert_eq!(report.missed_pairs, [(MissCause::PlayedLate, 125)].into());
}

#[test]
fn counts_pairs_from_acknowledgement_until_deadline_before_request() {
    let mut history = build_silent_history();
    history.add_change(10..12, build_mute(true), ChangeOutcome::Refused);
    history.add_change(
        90..100,
        build_move(NONMEMBER, OTHER_CHANNEL, CHANNEL),
        acknowledge_version(3),
    );
    history.add_change(
        200..210,
        build_move(LOCAL_LISTENER, CHANNEL, OTHER_CHANNEL),
        ChangeOutcome::Unknown,
    );
    assert_eq!(analyze(&history).pair_count, 500 + 400 + 197);
}

#[test]
fn omits_pairs_while_switched_off_and_counts_reconnection() {
    let mut history = build_silent_history();
    history.get_headset(LOCAL_LISTENER).power_offs.push(get_interval(100..200));
    history.play_frames(LOCAL_LISTENER, (0..97).chain(205..FRAME_COUNT));
    history.play_frames(REMOTE_LISTENER, 0..FRAME_COUNT);
    let report = analyze(&history);
    assert_eq!(
        (report.pair_count, report.missed_pairs),
        (897, [(MissCause::HeadsetStart, 5)].into())
    );
}

#[test]
fn counts_frames_that_engine_refused_as_missed() {
    let mut history = build_silent_history();
    history.get_headset(TALKER).bursts[0].captures.clear();
    assert_eq!(analyze(&history).missed_pairs, [(MissCause::NotCaptured, 1000)].into());
}

#[test]
fn omits_only_pairs_that_partition_blocks() {
    for (site, one_way, expected_count) in [(0, true, 50), (1, true, 0), (1, false, 50)] {
        let mut history = build_silent_history();
        history.add_fault(100..150, FaultTarget::Partition { site, one_way });
        let report = analyze(&history);
        assert_eq!(
            (report.unreachable_pair_count, report.pair_count),
            (expected_count, 1000 - expected_count)
        );
    }
}

#[test]
fn measures_recovery_from_roam() {
    let mut history = build_silent_history();
    history.get_headset(LOCAL_LISTENER).roams.push(get_interval(100..104));
    history.play_frames(LOCAL_LISTENER, (0..99).chain(105..FRAME_COUNT));
    let report = analyze(&history);
    assert_eq!((report.unreachable_pair_count, report.missed_pairs[&MissCause::Roam]), (4, 2));
    assert_eq!(report.roam_recovery_ms.unwrap().max, 65.0);
}

#[test]
fn measures_recovery_from_later_of_overlapping_roams() {
    let mut history = build_silent_history();
    history
        .get_headset(LOCAL_LISTENER)
        .roams
        .extend([get_interval(100..104), get_interval(102..150)]);
    history.play_frames(LOCAL_LISTENER, (0..99).chain(151..FRAME_COUNT));
    assert_eq!(analyze(&history).roam_recovery_ms.unwrap().max, 65.0);
}

#[test]
fn measures_gaps_of_routes_at_site_of_relay_event() {
    let mut history = build_silent_history();
    for node_index in 0..3 {
        history.add_fault(100..150, FaultTarget::Node { node_index });
    }
    history.play_frames(LOCAL_LISTENER, (0..100).chain(105..400).chain(410..FRAME_COUNT));
    history.play_frames(REMOTE_LISTENER, (0..240).chain(242..400).chain(401..FRAME_COUNT));
    let report = analyze(&history);
    let event_gaps: Vec<_> =
        report.events.iter().map(|event| event.gap_ms.map(|gap| (gap.p50, gap.max))).collect();
    assert_eq!(event_gaps, [None, Some((40.0, 100.0)), Some((40.0, 40.0))]);
    assert_eq!(report.gap_ms.unwrap().max, 200.0);
    let expected =
        [(MissCause::Fault, 7), (MissCause::LostForAll, 2), (MissCause::LostForListener, 9)];
    assert_eq!(report.missed_pairs, expected.into());
}

#[test]
fn measures_effect_until_last_reachable_headset() {
    let mut history = build_silent_history();
    history.add_change(10..12, build_mute(true), acknowledge_version(3));
    history.apply_view(TALKER, 11, 3).muted = true;
    history.apply_view(LOCAL_LISTENER, 15, 3);
    history.apply_view(REMOTE_LISTENER, 62, 3);
    let changes = analyze(&history).changes;
    assert_eq!((changes.ack_ms.unwrap().max, changes.effect_ms.unwrap().max), (40.0, 1000.0));
    history.add_fault(5..60, FaultTarget::Partition { site: 1, one_way: false });
    let report = analyze(&history);
    assert_eq!(report.changes.effect_ms.unwrap().max, 60.0);
    assert_eq!(report.events[0].ack_after_start_ms, Some(140.0));
}

#[test]
fn invalidates_run_with_harness_failure() {
    type Alteration = fn(&mut History);
    let alterations: [(Alteration, &str); 4] = [
        (|history| history.scenario.channel_groups[0].active_talkers = 1.1, "active talkers"),
        (|history| history.timers.record_timer(get_time(0), get_time(1)), "timers were late"),
        (|history| history.headsets.truncate(3), "3 of 4 online headsets"),
        (|history| history.errors.push("relay exited".into()), "relay exited"),
    ];
    for (alter_history, expected) in alterations {
        let mut history = build_flawless_history();
        alter_history(&mut history);
        let report = analyze(&history);
        assert!(!report.is_success() && report.format_summary().contains(expected), "{expected}");
    }
}

#[test]
fn invalidates_run_whose_decoded_delay_differs_from_record() {
    for (unrecorded_delay_us, expected_count) in [(0, 0), (6500, 20)] {
        let mut history = build_flawless_history();
        let build_window = |cycle_index: u32| ToneWindow {
            start: get_time(16 * cycle_index)
                + PLAYOUT_DELAY
                + Duration::from_micros(unrecorded_delay_us),
            tones: vec![Tone { carrier_index: get_carrier_index(TALKER), phase_us: 0 }],
        };
        history.get_headset(LOCAL_LISTENER).tone_windows = (1..=20).map(build_window).collect();
        let report = analyze(&history);
        let audio = &report.audio_check;
        assert_eq!((audio.checked_tone_count, audio.mismatched_tone_count), (20, expected_count));
        assert_eq!(report.valid, expected_count == 0);
    }
}

#[test]
fn reads_written_history_and_rejects_other_version() {
    let mut history = build_flawless_history();
    history.add_change(10..12, build_mute(true), acknowledge_version(3));
    let link = crate::scenario::LinkKind::Wifi;
    history.add_fault(5..60, FaultTarget::Links { link, site: None, is_severe: true });
    let directory = tempfile::tempdir().unwrap();
    history.write_directory(directory.path()).unwrap();
    assert_eq!(History::read_directory(directory.path()).unwrap(), history);
    std::fs::write(directory.path().join("manifest.json"), r#"{"format_version":2}"#).unwrap();
    assert!(matches!(
        History::read_directory(directory.path()),
        Err(HistoryError::UnsupportedVersion(2))
    ));
}

#[test]
fn escapes_scenario_name_in_html() {
    for history in [build_silent_history(), build_flawless_history()] {
        let html = analyze(&history).render_html();
        assert!(html.contains("&lt;test&gt;") && !html.contains("<test>") && !html.contains("NaN"));
    }
}

#[test]
fn counts_late_frames_as_played_and_ends_silence_with_them() {
    let mut history = build_silent_history();
    history.add_fault(0..100, FaultTarget::Site { site: 0 });
    history.play_frames(REMOTE_LISTENER, 0..FRAME_COUNT);
    history.play_delayed_frames(LOCAL_LISTENER, 10..50, Duration::from_millis(56));
    history.play_frames(LOCAL_LISTENER, 50..FRAME_COUNT);
    let report = analyze(&history);
    assert_eq!((report.on_time_percent.all, report.played_percent), (Some(95.0), Some(99.0)));
    assert_eq!(
        (report.groups[0].played_percent, report.timeline[0].played_percent),
        (Some(99.0), Some(90.0))
    );
    let event = &report.events[0];
    let lengths = [report.gap_ms, report.silence_ms, event.gap_ms, event.silence_ms];
    assert_eq!(lengths.map(|quantiles| quantiles.unwrap().max), [1000.0, 200.0, 1000.0, 200.0]);
}

#[test]
fn omits_only_pairs_that_need_the_failed_device() {
    use crate::history::{DeviceFailure, DeviceKind};
    for (user, device, expected_count) in [
        (TALKER, DeviceKind::Microphone, 100),
        (TALKER, DeviceKind::TalkButton, 100),
        (TALKER, DeviceKind::Earpiece, 0),
        (LOCAL_LISTENER, DeviceKind::Earpiece, 52),
        (LOCAL_LISTENER, DeviceKind::Microphone, 0),
    ] {
        let mut history = build_silent_history();
        let failure = DeviceFailure { device, interval: get_interval(100..150) };
        history.get_headset(user).device_failures.push(failure);
        assert_eq!(analyze(&history).unreachable_pair_count, expected_count, "{device:?}");
    }
}

#[test]
fn a_partly_played_frame_is_never_on_time_and_counts_as_played_from_half() {
    let mut history = build_silent_history();
    history.play_frames(REMOTE_LISTENER, 0..FRAME_COUNT);
    history.record_frames(LOCAL_LISTENER, 0..FRAME_COUNT, |recorder, index| {
        let skipped_us = [0, 1, 0, 10_000, 10_001][index as usize % 5];
        recorder.record_part(build_stamp(index), get_time(index) + PLAYOUT_DELAY, skipped_us)
    });
    let report = analyze(&history);
    assert_eq!((report.on_time_percent.on_site, report.played_percent), (Some(40.0), Some(90.0)));
    assert_eq!(report.missed_pairs, [(MissCause::PlayedPartly, 300)].into());
}
