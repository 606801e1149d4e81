//! Network conditions that have broken the playout of other voice products.

use std::time::Duration;

use quayvox_headset::{Event, MAX_MIXED_TALKERS, TalkMode};
use quayvox_routing::operation::{AddHeadset, AddPatch, RevokeHeadset};
use quayvox_routing::{ChannelId, HeadsetId, Operation, SiteId};

use crate::testbed::*;

#[test]
fn plays_each_frame_on_time_on_the_reference_link_across_counter_wraps() {
    let mut testbed = Testbed::start(2);
    testbed.use_reference_links();
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(100_000);
    testbed.set_talk_mode(TALKER, TalkMode::Off);
    testbed.advance_millis(400);

    let stamps: Vec<_> = testbed.clients[TALKER].iter_captured().map(|(stamp, _)| stamp).collect();
    assert!(!stamps.is_sorted_by_key(|stamp| stamp.sequence), "the sequence must wrap");
    assert!(!stamps.is_sorted_by_key(|stamp| stamp.capture_micros), "the capture time must wrap");
    assert!(testbed.count_missed_frames(ON_SITE_DEADLINE) <= stamps.len() / 1000);
    assert_eq!(testbed.clients[LISTENER].count_events(|event| matches!(event, Event::Cue(_))), 0);
}

#[test]
fn headsets_that_start_together_on_a_fast_link_count_no_overdue_frame() {
    let mut testbed = Testbed::start(2);
    for index in [TALKER, LISTENER] {
        testbed.restart_client(index);
        testbed.clients[index].profile = create_clean_link(0.0);
    }
    testbed.step_duration = Duration::from_micros(20);
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(2000);
    let counters = testbed.clients[LISTENER].engine.get_counters();
    assert!(counters.played_frame_count > 80);
    assert_eq!(counters.overdue_frame_count, 0);
}

#[test]
fn resumes_after_128_or_1025_packets_lost_in_a_row() {
    for (lost_count, client_index) in
        [(128, TALKER), (128, LISTENER), (1025, TALKER), (1025, LISTENER)]
    {
        let mut testbed = Testbed::start(2);
        testbed.press_talk(TALKER);
        testbed.advance_millis(1000);
        testbed.set_link_state(client_index, LinkState::Down);
        testbed.advance_millis(20 * lost_count);
        testbed.set_link_state(client_index, LinkState::Up);
        testbed.finish_burst(2000);
        let missed_count = testbed.count_missed_frames(ON_SITE_DEADLINE) as u64;
        assert!(
            missed_count.abs_diff(lost_count) <= 5,
            "client {client_index} missed {missed_count} of {lost_count}"
        );
    }
}

#[test]
fn a_stream_resumes_after_25_minutes() {
    let mut testbed = Testbed::start(2);
    testbed.clients.iter_mut().for_each(|client| client.amplitude = 0.0);
    testbed.send_burst(1000);
    testbed.advance_millis(25 * 60_000);
    testbed.send_burst(1000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_5_s_stall_at_start_up_leaves_no_delay() {
    for (client_index, uptime_millis) in
        [(TALKER, 20), (TALKER, 60), (LISTENER, 20), (LISTENER, 60)]
    {
        let mut testbed = Testbed::start(2);
        testbed.restart_client(client_index);
        testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
        testbed.advance_millis(uptime_millis);
        testbed.set_link_state(
            client_index,
            LinkState::StalledUntil(testbed.now + Duration::from_secs(5)),
        );
        testbed.advance_millis(7000);
        let delays = testbed.collect_delays();
        assert!(delays.iter().flatten().all(|delay| *delay <= ON_SITE_DEADLINE));
        assert!(
            delays.iter().rev().skip(3).take(90).all(Option::is_some),
            "client {client_index}: {delays:?}"
        );
    }
}

#[test]
fn a_backlog_released_ahead_of_live_packets_is_dropped_and_raises_no_delay() {
    for (client_index, stall_millis) in
        [(TALKER, 200), (TALKER, 900), (LISTENER, 200), (LISTENER, 900)]
    {
        let mut testbed = Testbed::start(2);
        testbed.press_talk(TALKER);
        testbed.advance_millis(1000);
        testbed.set_link_state(
            client_index,
            LinkState::StalledUntil(testbed.now + Duration::from_millis(stall_millis)),
        );
        testbed.finish_burst(4000);
        assert!(testbed.collect_delays().iter().flatten().all(|delay| *delay <= ON_SITE_DEADLINE));
        assert!(testbed.count_missed_frames(ON_SITE_DEADLINE) as u64 <= stall_millis / 20 + 1);
    }
}

#[test]
fn one_unmute_restores_a_talker_who_reconnected_while_muted() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.restart_client(TALKER);
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(1000);
    assert_eq!(testbed.clients[TALKER].iter_captured().count(), 0);

    testbed.apply_change([Operation::unmute_user("user-0")]);
    testbed.set_talk_mode(TALKER, TalkMode::Off);
    testbed.advance_millis(400);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_step_in_path_delay_inside_the_deadline_loses_no_frame() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(10_000);
    testbed.clients[LISTENER].profile = create_clean_link(18.0);
    testbed.advance_millis(10_000);
    testbed.clients[LISTENER].profile = create_clean_link(2.0);
    testbed.finish_burst(20_000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    let delays: Vec<_> = testbed.collect_delays().into_iter().flatten().collect();
    assert!(delays[1990] < delays[490] + Duration::from_millis(1));
}

#[test]
fn a_step_in_path_delay_past_the_deadline_extends_the_delay_until_it_ends() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(2000);
    testbed.clients[LISTENER].profile = create_clean_link(80.0);
    testbed.advance_millis(8000);
    testbed.clients[LISTENER].profile = create_clean_link(2.0);
    testbed.finish_burst(6000);
    let delays = testbed.collect_delays();
    assert!(delays[205..500].iter().all(Option::is_some), "{delays:?}");
    assert!(
        delays[650..].iter().all(|delay| delay.is_some_and(|delay| delay <= ON_SITE_DEADLINE)),
        "{delays:?}"
    );
}

#[test]
fn a_restarted_talker_is_heard_from_its_first_frame() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(1000);
    testbed.restart_client(TALKER);
    testbed.advance_millis(200);
    testbed.send_burst(1000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_priority_talker_lowers_others_and_never_silences_them() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([
        Operation::move_user("user-2", "crew", "dispatch"),
        Operation::join_channel("user-1", "dispatch", true),
    ]);
    testbed.clients[2].harmonic = 2;
    testbed.clients[2].engine.select_channel(ChannelId(3)).unwrap();
    testbed.press_talk(TALKER);
    testbed.advance_millis(1000);
    let normal_level = testbed.clients[LISTENER].measure_harmonic(1);
    testbed.press_talk(2);
    testbed.advance_millis(1000);
    let gain = testbed.clients[LISTENER].measure_harmonic(1) / normal_level;
    assert!((0.15..0.4).contains(&gain), "gain {gain}");
    assert!(testbed.clients[LISTENER].measure_harmonic(2) > 0.15);
}

#[test]
fn a_safety_critical_talker_is_mixed_beyond_the_talker_limit_without_clipping() {
    let signaller = MAX_MIXED_TALKERS + 2;
    let mut testbed = Testbed::start(signaller + 1);
    testbed.apply_change([
        Operation::move_user(&format!("user-{signaller}"), "crew", "crane"),
        Operation::join_channel("user-1", "crane", true),
    ]);
    for index in (0..=signaller).filter(|index| *index != LISTENER) {
        testbed.clients[index].amplitude = 0.9;
        testbed.press_talk(index);
        testbed.advance_millis(100);
    }
    let listener = &testbed.clients[LISTENER];
    let talkers = listener.engine.get_status(testbed.now).talkers;
    assert_eq!(talkers.len(), MAX_MIXED_TALKERS);
    assert!(talkers.iter().any(|talker| talker.channel == CRANE));
    assert!((0.5..1.0).contains(&listener.output_peak), "peak {}", listener.output_peak);
}

#[test]
fn two_headsets_of_one_user_are_both_heard() {
    let mut testbed = Testbed::start(2);
    testbed.add_second_headset(TALKER);
    testbed.clients[2].harmonic = 2;
    testbed.press_talk(2);
    testbed.advance_millis(500);
    testbed.press_talk(TALKER);
    testbed.advance_millis(500);
    assert!((1..=2).all(|harmonic| testbed.clients[LISTENER].measure_harmonic(harmonic) > 0.15));
    testbed.finish_burst(500);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn overdue_blocks_after_a_stall_play_no_expired_frame() {
    use quayvox_protocol::machine::Timed;

    let mut testbed = Testbed::start(2);
    testbed.use_reference_links();
    testbed.press_talk(TALKER);
    testbed.advance_millis(3000);
    let (stalled_at, listener) = (testbed.now, &mut testbed.clients[LISTENER]);
    listener.engine.handle_timeout(stalled_at + Duration::from_millis(320));
    for index in 1..20 {
        listener
            .engine
            .render(stalled_at + Duration::from_micros(2500) * index, &mut listener.output);
    }
    let mut events = std::iter::from_fn(|| listener.engine.poll_event());
    assert!(!events.any(|event| matches!(event, quayvox_headset::Event::FramePlayed { .. })));
}

#[test]
fn a_revoked_listener_discards_its_buffered_frames() {
    let mut testbed = Testbed::start(2);
    // An extended delay keeps several frames in the buffer.
    testbed.clients[TALKER].profile = create_lossy_link(5.0, 60.0, 150.0);
    testbed.press_talk(TALKER);
    testbed.advance_millis(5000);
    testbed.apply_change([RevokeHeadset { user: "user-1".into(), headset: 1 }.into()]);
    let listener = &testbed.clients[LISTENER];
    let refusals = listener.find_event_times(|event| matches!(event, Event::AttachRefused { .. }));
    let stops = listener.find_event_times(|event| matches!(event, Event::TalkerStopped { .. }));
    assert_eq!(stops.last(), Some(&refusals[0]));
}

#[test]
fn a_steady_delay_near_the_deadline_drops_no_frame() {
    for delay_tenths_ms in (200..300).step_by(2) {
        let mut testbed = Testbed::start(2);
        testbed.step_duration = Duration::from_micros(100);
        testbed.restart_client(LISTENER);
        testbed.clients[LISTENER].profile = create_clean_link(f64::from(delay_tenths_ms) / 10.0);
        // The latest start of a frame is then just before the start of a block.
        testbed.clients[LISTENER].engine.set_device_delay(Duration::from_micros(4200));
        testbed.advance_millis(2000);
        testbed.send_burst(2000);
        let delays = testbed.collect_delays();
        let dropped_count = delays[10..].iter().filter(|delay| delay.is_none()).count();
        assert_eq!(dropped_count, 0, "delay_tenths_ms {delay_tenths_ms}");
    }
}

fn create_patch(channels: &[&str]) -> Operation {
    AddPatch { channels: channels.iter().map(|name| (*name).into()).collect() }.into()
}

#[test]
fn priority_speech_lowers_ordinary_speech_that_is_patched_into_its_channel() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([
        Operation::leave_channel("user-1", "crew"),
        Operation::join_channel("user-1", "dispatch", true),
        Operation::join_channel("user-2", "dispatch", false),
        create_patch(&["crew", "dispatch"]),
    ]);
    testbed.clients[2].harmonic = 2;
    testbed.clients[2].engine.select_channel(ChannelId(3)).unwrap();
    let [level, lowered_level] = [TALKER, 2].map(|index| {
        testbed.press_talk(index);
        testbed.advance_millis(1000);
        testbed.clients[LISTENER].measure_harmonic(1)
    });
    assert!(level > 0.15 && lowered_level < level / 3.0, "{level} and {lowered_level}");
}

#[test]
fn speech_that_is_patched_into_two_channels_of_a_listener_has_the_higher_volume() {
    for muted_channel in [CREW, ChannelId(5)] {
        let mut testbed = Testbed::start(2);
        testbed.apply_change([
            Operation::add_channel("yard"),
            Operation::add_channel("quay"),
            Operation::move_user("user-0", "crew", "yard"),
            Operation::join_channel("user-1", "quay", true),
            create_patch(&["crew", "yard", "quay"]),
        ]);
        testbed.clients[LISTENER].engine.set_volume(Some(muted_channel), 0);
        testbed.send_burst(200);
        assert!(testbed.clients[LISTENER].output_peak > 0.1, "{muted_channel:?}");
    }
}

/// Returns whether a burst is heard, and whether the listener reports its earpiece.
fn send_delayed_burst(capture_delay_ms: u64, device_delay_ms: u64) -> (bool, bool) {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].capture_delay = Duration::from_millis(capture_delay_ms);
    testbed.clients[LISTENER].engine.set_device_delay(Duration::from_millis(device_delay_ms));
    testbed.send_burst(1000);
    let listener = &testbed.clients[LISTENER];
    (listener.iter_played().count() >= 45, listener.engine.is_device_delay_excessive(testbed.now))
}

#[test]
fn only_an_earpiece_too_slow_for_all_speech_is_reported() {
    assert_eq!(send_delayed_burst(0, 200), (true, false));
    assert_eq!(send_delayed_burst(150, 80), (true, false));
    assert_eq!(send_delayed_burst(0, 280), (false, true));
    assert_eq!(send_delayed_burst(200, 60), (false, false));
}

#[test]
fn a_talker_is_told_when_both_devices_together_are_too_slow() {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].capture_delay = Duration::from_millis(150);
    testbed.clients[LISTENER].engine.set_device_delay(Duration::from_millis(130));
    testbed.send_burst(4000);
    let is_heard = testbed.clients[LISTENER].iter_played().count() >= 190;
    let has_cue =
        !testbed.clients[TALKER].find_cue_times(quayvox_headset::Cue::NotHeard).is_empty();
    assert!(is_heard || has_cue, "the talker is not heard, and has no cue");
}

#[test]
fn two_headsets_of_one_user_whose_ids_share_their_low_8_bits_are_both_heard() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([AddHeadset { user: "user-0".into(), headset: 0x101 }.into()]);
    testbed.clients.push(testbed.create_client(TALKER, HeadsetId(0x101), SiteId(0)));
    testbed.advance_millis(2000);
    assert!(testbed.find_listeners(2).contains(&LISTENER));
    testbed.press_talk(TALKER);
    testbed.press_talk(2);
    testbed.advance_millis(1000);
    testbed.clear_events();
    testbed.advance_millis(1000);
    let played_count = testbed.clients[LISTENER].iter_played().count();
    assert!(played_count >= 98, "{played_count} of 100 frames play");
}

#[test]
fn an_open_microphone_that_is_lost_ends_its_burst_until_it_has_speech() {
    let mut testbed = Testbed::start(2);
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    let speech_amplitude = testbed.clients[TALKER].amplitude;
    for (amplitude, is_microphone_lost, is_talking) in
        [(0.0, false, true), (0.0, true, false), (speech_amplitude, true, true), (0.0, false, true)]
    {
        let faults = quayvox_headset::DeviceFaults { is_microphone_lost, ..Default::default() };
        testbed.clients[TALKER].amplitude = amplitude;
        testbed.clients[TALKER].engine.set_device_faults(testbed.now, faults);
        testbed.advance_millis(500);
        assert_eq!(
            testbed.clients[TALKER].engine.is_talking(),
            is_talking,
            "{amplitude} {faults:?}"
        );
    }
}
