//! Talk modes, and the start and end of bursts.

use std::time::Duration;

use quayvox_headset::{BurstEndReason, Cue, Event, RadioCheckResult, TalkError, TalkMode};
use quayvox_routing::operation::AddPatch;
use quayvox_routing::{ChannelId, Operation};

use crate::testbed::*;

fn count_burst_ends(testbed: &Testbed, expected: BurstEndReason) -> usize {
    testbed.clients[TALKER].count_events(
        |event| matches!(event, Event::BurstEnded { reason, .. } if *reason == expected),
    )
}

#[test]
fn the_last_samples_before_a_release_reach_the_listener() {
    for duration_millis in [200, 205, 210, 215] {
        let mut testbed = Testbed::start(2);
        testbed.clients[TALKER].amplitude = 0.0;
        testbed.press_talk(TALKER);
        testbed.advance_millis(duration_millis);
        testbed.clients[TALKER].amplitude = 0.5;
        testbed.finish_burst(5);
        let peak = testbed.clients[LISTENER].output_peak;
        assert!(peak > 0.25, "peak {peak} after {duration_millis} ms");
        assert_eq!(testbed.clients[LISTENER].engine.get_counters().concealed_frame_count, 0);
    }
}

#[test]
fn push_to_talk_released_then_pressed_for_another_channel_leaks_nothing() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([
        Operation::join_channel("user-0", "crane", false),
        Operation::move_user("user-2", "crew", "crane"),
    ]);
    testbed.press_talk(TALKER);
    testbed.advance_millis(200);
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    testbed.advance_millis(215);
    testbed.clients[TALKER].engine.release_talk(testbed.now);
    testbed.clients[TALKER].amplitude = 0.0;
    testbed.send_burst(200);

    for (index, channel) in [(LISTENER, CREW), (2, CRANE)] {
        let captured = testbed.clients[TALKER].iter_captured().map(|(stamp, _)| stamp);
        let played = testbed.clients[index].iter_played().map(|(stamp, _)| stamp);
        assert!(played.eq(captured.filter(|stamp| stamp.route.channel == channel)));
    }
    assert_eq!(testbed.clients[2].iter_played().count(), 11);
    assert!(testbed.clients[2].output_peak < 0.001);
}

#[test]
fn a_new_press_just_after_a_release_loses_no_speech() {
    for pause_millis in [0, 10, 20, 30] {
        let mut testbed = Testbed::start(2);
        testbed.press_talk(TALKER);
        testbed.advance_millis(215);
        testbed.clients[TALKER].engine.release_talk(testbed.now);
        testbed.advance_millis(pause_millis);
        testbed.send_burst(200);
        let delays = testbed.collect_delays();
        assert!(
            delays[12..].iter().all(|delay| delay.is_some_and(|delay| delay <= ON_SITE_DEADLINE)),
            "{pause_millis} ms: {delays:?}"
        );
    }
}

#[test]
fn a_move_ends_the_burst_and_needs_a_new_press() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::move_user("user-1", "crew", "crane")]);
    testbed.press_talk(TALKER);
    testbed.advance_millis(500);
    testbed.apply_change([Operation::move_user("user-0", "crew", "crane")]);
    assert_eq!(count_burst_ends(&testbed, BurstEndReason::Moved), 1);
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::Moved).len(), 1);
    assert_eq!(testbed.clients[LISTENER].output_peak, 0.0);

    testbed.clear_events();
    testbed.send_burst(500);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_mute_ends_the_burst_and_a_press_then_sounds_a_cue() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(500);
    testbed.apply_change([Operation::mute_user("user-0")]);
    assert_eq!(testbed.clients[TALKER].engine.press_talk(testbed.now), Err(TalkError::Muted));
    testbed.advance_millis(100);
    assert_eq!(count_burst_ends(&testbed, BurstEndReason::Muted), 1);
    for cue in [Cue::Muted, Cue::TalkingWhileMuted] {
        assert_eq!(testbed.clients[TALKER].find_cue_times(cue).len(), 1);
    }
    let events = testbed.clients[LISTENER].events.iter().map(|(_, event)| event);
    let mut later_events = events.skip_while(|event| !matches!(event, Event::ViewApplied(_)));
    assert!(later_events.next().is_some());
    assert!(!later_events.any(|event| matches!(event, Event::FramePlayed { .. })));
}

#[test]
fn voice_activation_sends_the_onset_on_time_and_ends_after_a_pause() {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].amplitude = 0.0;
    testbed.set_talk_mode(TALKER, TalkMode::VoiceActivation);
    testbed.advance_millis(2015);
    assert_eq!(testbed.clients[TALKER].iter_captured().count(), 0);

    let onset = testbed.now;
    testbed.clients[TALKER].amplitude = 0.2;
    testbed.advance_millis(300);
    testbed.clients[TALKER].amplitude = 0.0;
    testbed.advance_millis(1500);
    let (_, first_capture) = testbed.clients[TALKER].iter_captured().next().unwrap();
    assert!(first_capture + Duration::from_millis(20) <= onset);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    assert_eq!(count_burst_ends(&testbed, BurstEndReason::Released), 1);
}

#[test]
fn a_stuck_button_warns_and_ends_the_burst_unless_the_channel_is_safety_critical() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::move_user("user-1", "crew", "crane")]);
    (0..2).for_each(|index| testbed.press_talk(index));
    let warning_time = testbed.now + Duration::from_secs(60);
    testbed.advance_millis(66_000);
    for client in &testbed.clients {
        assert!(
            client.find_cue_times(Cue::StuckButton)[0].signed_micros_since(warning_time).abs()
                < 5000
        );
    }
    assert_eq!(count_burst_ends(&testbed, BurstEndReason::StuckButton), 1);
    assert!(testbed.clients[1].engine.is_talking());
}

fn run_radio_check(testbed: &mut Testbed) -> RadioCheckResult {
    testbed.clear_events();
    testbed.clients[TALKER].engine.start_radio_check(testbed.now);
    testbed.advance_millis(4000);
    let result = testbed.clients[TALKER].events.iter().find_map(|(_, event)| match event {
        Event::RadioCheckCompleted(result) => Some(*result),
        _ => None,
    });
    result.expect("the radio check completes")
}

#[test]
fn a_radio_check_returns_to_the_talker_alone_and_a_muted_user_gets_only_figures() {
    let mut testbed = Testbed::start(2);
    let result = run_radio_check(&mut testbed);
    assert_eq!((result.sent_frame_count, result.returned_frame_count), (151, 151));
    assert!(result.delay.is_some_and(|delay| delay <= ON_SITE_DEADLINE));
    assert!(testbed.clients[TALKER].output_peak > 0.1);
    assert_eq!(testbed.clients[LISTENER].output_peak, 0.0);

    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.use_reference_links();
    let result = run_radio_check(&mut testbed);
    assert_eq!((result.sent_frame_count, result.delay), (0, None));
    assert!(result.link.round_trip.is_some());
    assert!(result.link.uplink_loss_percent + result.link.downlink_loss_percent > 0.0);
}

fn collect_captured_channels(testbed: &Testbed) -> Vec<ChannelId> {
    let stamps = testbed.clients[TALKER].iter_captured();
    let mut channels: Vec<_> = stamps.map(|(stamp, _)| stamp.route.channel).collect();
    channels.dedup();
    channels
}

#[test]
fn an_open_microphone_falls_to_no_other_channel_while_its_user_is_off_the_crew() {
    for other_channel in ["dispatch", "crane"] {
        let mut testbed = Testbed::start(1);
        testbed.apply_change([Operation::join_channel("user-0", other_channel, false)]);
        testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
        testbed.apply_change([Operation::leave_channel("user-0", "crew")]);
        assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::NoTalkChannel).len(), 1);
        assert!(!testbed.clients[TALKER].engine.is_talking());
        testbed.apply_change([Operation::join_channel("user-0", "crew", false)]);
        assert!(testbed.clients[TALKER].engine.is_talking());
        assert_eq!(collect_captured_channels(&testbed), [CREW]);
    }
}

#[test]
fn the_selection_is_the_same_whichever_views_a_restarted_headset_skipped() {
    let yard = ChannelId(4);
    for skipped_bitmap in 0..8 {
        let mut testbed = Testbed::start(1);
        testbed.apply_change([
            Operation::add_channel("yard"),
            Operation::join_channel("user-0", "crane", false),
        ]);
        testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
        testbed.advance_millis(10);
        let changes = [
            Operation::leave_channel("user-0", "crane"),
            Operation::join_channel("user-0", "yard", false),
            Operation::join_channel("user-0", "crane", false),
        ];
        for (index, operation) in changes.into_iter().enumerate() {
            testbed.restart_client(TALKER);
            if skipped_bitmap >> index & 1 == 1 {
                testbed.set_link_state(TALKER, LinkState::Down);
            }
            testbed.apply_change([operation]);
        }
        testbed.restart_client(TALKER);
        testbed.advance_millis(1000);
        testbed.send_burst(100);
        assert_eq!(collect_captured_channels(&testbed), [yard], "skipped {skipped_bitmap:03b}");
    }
}

#[test]
fn a_press_that_precedes_a_move_sends_nothing_to_the_new_channel() {
    let mut testbed = Testbed::start(1);
    let pressed_at = testbed.now;
    testbed.apply_change([Operation::move_user("user-0", "crew", "crane")]);
    assert_eq!(
        testbed.clients[TALKER].engine.press_talk(pressed_at),
        Err(TalkError::ChannelChanged)
    );
}

#[test]
fn speech_recovers_within_a_second_of_samples_far_outside_their_range() {
    for amplitude in [1e6, f32::MAX, f32::INFINITY, f32::NAN] {
        let mut testbed = Testbed::start(2);
        testbed.clients[TALKER].amplitude = amplitude;
        testbed.press_talk(TALKER);
        testbed.advance_millis(100);
        testbed.clients[TALKER].amplitude = 0.2;
        testbed.advance_millis(1000);
        let level = testbed.clients[LISTENER].measure_harmonic(1);
        assert!((0.17..0.23).contains(&level), "level {level} after amplitude {amplitude}");
    }
}

#[test]
fn voice_activation_warns_of_a_noise_that_keeps_it_open() {
    let mut testbed = Testbed::start(2);
    testbed.set_talk_mode(TALKER, TalkMode::VoiceActivation);
    for index in 0..120 {
        testbed.clients[TALKER].amplitude = if index % 2 == 0 { 0.0 } else { 0.2 };
        testbed.advance_millis(300);
    }
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::StuckButton).len(), 1);
}

#[test]
fn a_buffered_microphone_loses_nothing_of_its_first_burst() {
    for delay_millis in [20, 40, 55, 100, 150] {
        let mut testbed = Testbed::start(6);
        testbed.clients[TALKER].capture_delay = Duration::from_millis(delay_millis);
        testbed.send_burst(500);
        let captured_count = testbed.clients[TALKER].iter_captured().count();
        for listener in &testbed.clients[1..] {
            assert_eq!(listener.iter_played().count(), captured_count, "delay {delay_millis} ms");
        }
    }
}

/// Keeps voice activation open for `word_count` times 400 ms.
fn speak_words(testbed: &mut Testbed, amplitude: f32, word_count: usize) {
    for amplitude in [0.0, amplitude].repeat(word_count) {
        testbed.clients[TALKER].amplitude = amplitude;
        testbed.advance_millis(200);
    }
}

/// The talker may also speak on `CRANE`.
fn start_voice_activation() -> Testbed {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::join_channel("user-0", "crane", false)]);
    testbed.set_talk_mode(TALKER, TalkMode::VoiceActivation);
    speak_words(&mut testbed, 0.0, 5);
    testbed
}

#[test]
fn a_press_keeps_a_voice_activated_burst_open_until_the_release() {
    let mut testbed = start_voice_activation();
    speak_words(&mut testbed, 0.2, 1);
    assert!(testbed.clients[TALKER].engine.is_talking());
    testbed.press_talk(TALKER);
    speak_words(&mut testbed, 0.0, 5);
    assert_eq!(count_burst_ends(&testbed, BurstEndReason::Released), 0);
    testbed.finish_burst(0);
    assert!(!testbed.clients[TALKER].engine.is_talking());
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_voice_activated_burst_follows_a_new_selection() {
    let mut testbed = start_voice_activation();
    speak_words(&mut testbed, 0.2, 2);
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    testbed.advance_millis(50);
    assert_eq!(collect_captured_channels(&testbed), [CREW, CRANE]);
}

#[test]
fn voice_activation_waits_for_a_pause_after_a_refused_call() {
    let mut testbed = start_voice_activation();
    testbed.is_control_up = false;
    testbed.clients[TALKER].engine.call_user(testbed.now, "user-1").unwrap();
    let is_refused = (0..50).any(|_| {
        speak_words(&mut testbed, 0.2, 1);
        testbed.clients[TALKER].engine.get_talk_channel() == Some(CREW)
    });
    speak_words(&mut testbed, 0.2, 5);
    assert!(is_refused && collect_captured_channels(&testbed).is_empty());
    speak_words(&mut testbed, 0.0, 3);
    speak_words(&mut testbed, 0.2, 1);
    assert_eq!(collect_captured_channels(&testbed), [CREW]);
}

#[test]
fn a_held_button_resumes_after_an_emergency_with_a_patch_but_not_with_a_move() {
    let patch = AddPatch { channels: ["crew", "crane"].map(Into::into).into() };
    for (operation, is_expected_talking) in
        [(patch.into(), true), (Operation::move_user("user-0", "crew", "crane"), false)]
    {
        let mut testbed = Testbed::start(2);
        testbed.press_talk(TALKER);
        testbed.advance_millis(200);
        testbed.clients[TALKER].engine.raise_emergency(testbed.now);
        testbed.advance_millis(2000);
        testbed.apply_change([operation]);
        testbed.advance_millis(10_000);
        assert_eq!(testbed.clients[TALKER].engine.is_talking(), is_expected_talking);
    }
}

#[test]
fn a_sign_in_keeps_the_capture_delay() {
    let delay = Duration::from_millis(60);
    let mut testbed = Testbed::start(1);
    testbed.add_badge_user("anna", "crew");
    let device = testbed.add_pooled_device("unit");
    testbed.clients[device].capture_delay = delay;
    testbed.advance_millis(10);
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    // No step then ends on a block, which would set the delay again.
    testbed.now += Duration::from_micros(1);
    testbed.advance_millis(500);
    testbed.press_talk(device);
    let engine = &mut testbed.clients[device].engine;
    engine.capture(testbed.now - delay, &[0.1; 960]);
    let send_delay = std::iter::from_fn(|| engine.poll_event()).find_map(|event| match event {
        Event::FrameCaptured { stamp, .. } => Some(stamp.get_next_send_delay()),
        _ => None,
    });
    assert_eq!(send_delay, Some(delay));
}

#[test]
fn a_press_during_a_voice_activated_burst_crosses_a_new_patch() {
    let mut testbed = start_voice_activation();
    testbed.apply_change([Operation::move_user("user-1", "crew", "crane")]);
    speak_words(&mut testbed, 0.2, 1);
    testbed.apply_change([AddPatch { channels: ["crew", "crane"].map(Into::into).into() }.into()]);
    speak_words(&mut testbed, 0.2, 1);
    assert_eq!(testbed.clients[LISTENER].iter_played().count(), 0);
    assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
}

#[test]
fn a_selection_ends_the_wait_of_voice_activation_for_a_pause() {
    let mut testbed = start_voice_activation();
    speak_words(&mut testbed, 0.2, 1);
    testbed.apply_change([Operation::leave_channel("user-0", "crew")]);
    speak_words(&mut testbed, 0.2, 1);
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    speak_words(&mut testbed, 0.2, 1);
    assert_eq!(collect_captured_channels(&testbed), [CREW, CRANE]);
}

#[test]
fn a_crash_before_a_selection_is_stored_sends_no_speech_to_the_previous_channel() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([
        Operation::join_channel("user-0", "crane", false),
        Operation::move_user("user-2", "crew", "crane"),
    ]);
    testbed.clients[TALKER].engine.select_channel(CREW).unwrap();
    assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
    testbed.clients[TALKER].is_storage_writable = false;
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    assert_eq!(testbed.find_listeners(TALKER), [2]);
    testbed.restart_client(TALKER);
    testbed.advance_millis(2000);
    let listeners = testbed.find_listeners(TALKER);
    assert!(!listeners.contains(&LISTENER), "the previous channel hears the talker");
}

#[test]
fn a_selection_that_is_stored_late_survives_a_restart() {
    let mut testbed = Testbed::start(1);
    testbed.apply_change([Operation::join_channel("user-0", "crane", false)]);
    testbed.clients[TALKER].is_storage_writable = false;
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    testbed.advance_millis(500);
    testbed.clients[TALKER].is_storage_writable = true;
    for _ in 0..2 {
        testbed.advance_millis(1000);
        testbed.restart_client(TALKER);
        testbed.advance_millis(1000);
        assert_eq!(testbed.clients[TALKER].engine.get_talk_channel(), Some(CRANE));
    }
}

/// Delays its input by 10 ms.
struct DelayFilter(Vec<f32>);

impl quayvox_audio::EchoFilter for DelayFilter {
    fn record_output(&mut self, _samples: &[f32]) {}

    fn filter_input(&mut self, samples: &[f32], output: &mut Vec<f32>) {
        self.0.extend(samples);
        output.extend(self.0.drain(..samples.len()));
    }

    fn get_pending_sample_count(&self) -> usize {
        0
    }

    fn get_delay(&self) -> Duration {
        Duration::from_millis(10)
    }

    fn discard_input(&mut self) {
        self.0.fill(0.0);
    }
}

#[test]
fn an_echo_filter_sends_the_audio_before_a_release_and_none_after_it() {
    for (amplitudes, expected) in [([0.2, 0.0], true), ([0.0, 0.2], false)] {
        let mut testbed = Testbed::start(2);
        testbed.clients[TALKER].engine.set_echo_filter(Box::new(DelayFilter(vec![0.0; 480])));
        testbed.clients[TALKER].amplitude = 0.0;
        testbed.press_talk(TALKER);
        testbed.advance_millis(200);
        testbed.clients[TALKER].amplitude = amplitudes[0];
        testbed.advance_millis(10);
        testbed.clients[TALKER].amplitude = amplitudes[1];
        testbed.finish_burst(0);
        assert_eq!(testbed.clients[LISTENER].output_peak > 0.05, expected);
        assert_eq!(count_burst_ends(&testbed, BurstEndReason::Released), 1);
    }
}

#[test]
fn either_relay_reveals_a_lost_selection() {
    for restarted_index in 0..2 {
        let mut testbed = Testbed::start(2);
        testbed.apply_change([Operation::join_channel("user-0", "crane", false)]);
        testbed.clients[TALKER].is_storage_writable = false;
        testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
        testbed.advance_millis(500);
        testbed.set_link_state(TALKER, LinkState::Down);
        testbed.kill_relay(restarted_index);
        testbed.start_relay(restarted_index);
        testbed.advance_millis(2000);
        testbed.restart_client(TALKER);
        testbed.advance_millis(2000);
        assert_eq!(testbed.find_listeners(TALKER), [0; 0]);
    }
}

#[test]
fn the_selection_follows_a_move_that_precedes_the_first_burst_after_a_rejoin() {
    for skips_views in [false, true] {
        let mut testbed = Testbed::start(1);
        let channels = ["workshop", "crew"];
        testbed.apply_change([
            Operation::add_channel("workshop"),
            Operation::join_channel("user-0", "workshop", false),
        ]);
        if skips_views {
            testbed.set_link_state(TALKER, LinkState::Down);
        }
        testbed.apply_change(channels.map(|channel| Operation::leave_channel("user-0", channel)));
        testbed.apply_change(
            channels.map(|channel| Operation::join_channel("user-0", channel, false)),
        );
        testbed.apply_change([Operation::move_user("user-0", "crew", "crane")]);
        if skips_views {
            testbed.restart_client(TALKER);
            testbed.advance_millis(2000);
        }
        assert_eq!(testbed.clients[TALKER].engine.get_talk_channel(), Some(CRANE));
    }
}

#[test]
fn the_selection_does_not_fall_to_an_earlier_right_that_began_on_its_channel() {
    let mut testbed = Testbed::start(1);
    testbed.apply_change([
        Operation::add_channel("workshop"),
        Operation::join_channel("user-0", "workshop", false),
    ]);
    testbed.apply_change([Operation::move_user("user-0", "workshop", "crane")]);
    testbed.apply_change([Operation::move_user("user-0", "crew", "workshop")]);
    testbed.send_burst(100);
    testbed.apply_change([Operation::leave_channel("user-0", "workshop")]);
    assert_eq!(testbed.clients[TALKER].engine.get_talk_channel(), None);
}
