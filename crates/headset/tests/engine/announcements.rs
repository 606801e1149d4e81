//! Spoken announcements in the decoded output. A tone stands for their words.

use std::f32::consts::TAU;

use quayvox_audio::{Phrase, measure_peak};
use quayvox_headset::{Cue, TalkMode};
use quayvox_routing::operation::UpdateUser;
use quayvox_routing::{Operation, SiteId};

use crate::testbed::*;

/// Above each cue, and each talker's harmonic.
const WORD_HARMONIC: usize = 8;

type Action = fn(&mut Testbed);

fn create_phrase(harmonic: usize, millis: usize) -> Option<Phrase> {
    let get_sample = |index| (TAU * (harmonic * index % 120) as f32 / 120.0).sin();
    Some(Phrase::new(&Vec::from_iter((0..48 * millis).map(get_sample))))
}

fn start_testbed(channel: &str) -> Testbed {
    let mut testbed = Testbed::start(2);
    testbed.plays_cues = true;
    testbed.restart_client(LISTENER);
    testbed.advance_millis(1000);
    if channel != "crew" {
        testbed.apply_change(
            ["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", channel)),
        );
        testbed.advance_millis(500);
        let id = testbed.control.get_state().snapshot.find_channel(channel).unwrap().id;
        testbed.clients[TALKER].engine.select_channel(id).unwrap();
    }
    testbed.advance_millis(3000);
    testbed.clear_events();
    testbed
}

fn measure_word_millis(testbed: &mut Testbed, harmonic: usize, duration_millis: usize) -> usize {
    let is_audible = |_: &usize| {
        testbed.advance_millis(5);
        testbed.clients[LISTENER].measure_harmonic(harmonic) > 0.1
    };
    5 * (0..duration_millis / 5).filter(is_audible).count()
}

/// Runs `start_sound` with and without an announcement in progress. Wherever the output without one
/// has sound, the other is the same, apart from a fade-out at the start of each sound.
fn assert_sound_is_unchanged(channel: &str, start_sound: Action, end_sound: Action) -> Testbed {
    let [mut reference, mut testbed] = [channel; 2].map(start_testbed);
    testbed.clients[LISTENER].engine.set_phrase(0, create_phrase(WORD_HARMONIC, 10_000));
    reference.advance_millis(500);
    assert!(measure_word_millis(&mut testbed, WORD_HARMONIC, 500) >= 480);
    [&mut reference, &mut testbed].into_iter().for_each(start_sound);
    let (mut compared_millis, mut sounding_millis) = (0, 0);
    for _ in 0..7000 {
        [&mut reference, &mut testbed].into_iter().for_each(|testbed| testbed.advance_millis(1));
        let [expected, actual] =
            [&reference, &testbed].map(|testbed| testbed.clients[LISTENER].output);
        sounding_millis = if measure_peak(&expected) > 0.01 { sounding_millis + 1 } else { 0 };
        if sounding_millis > 5 {
            assert_eq!(actual, expected, "{sounding_millis} ms after the sound's start");
            compared_millis += 1;
        }
    }
    assert!(compared_millis > 500, "compared {compared_millis} ms");
    end_sound(&mut testbed);
    testbed.advance_millis(40_000);
    assert!(!testbed.clients[LISTENER].engine.has_phrase(0), "the announcement did not resume");
    testbed
}

#[test]
fn an_announcement_changes_no_sample_of_a_lift_or_of_priority_speech() {
    for channel in ["crane", "dispatch"] {
        let release = |testbed: &mut Testbed| testbed.finish_burst(0);
        assert_sound_is_unchanged(channel, |testbed| testbed.press_talk(TALKER), release);
    }
}

#[test]
fn an_announcement_changes_no_sample_of_an_alarm_and_plays_between_its_repetitions() {
    let cases: [(Cue, Action); 4] = [
        (Cue::LinkLost, |testbed| testbed.set_link_state(LISTENER, LinkState::Down)),
        (Cue::MemberDropped, |testbed| testbed.set_link_state(TALKER, LinkState::Down)),
        (Cue::EmergencyWarning, |testbed| {
            testbed.clients[LISTENER].engine.report_fall(testbed.now)
        }),
        (Cue::Emergency, |testbed| testbed.clients[TALKER].engine.raise_emergency(testbed.now)),
    ];
    for (cue, raise_alarm) in cases {
        let testbed = assert_sound_is_unchanged("crane", raise_alarm, |_| {});
        assert!(testbed.clients[LISTENER].find_cue_times(cue).len() > 2, "{cue:?}");
    }
}

#[test]
fn an_announcement_changes_no_sample_of_an_evacuation() {
    let start_evacuation = |testbed: &mut Testbed| {
        let update =
            UpdateUser { user: "user-0".into(), dispatcher: Some(true), ..Default::default() };
        testbed.apply_change([update.into()]);
        testbed.advance_millis(200);
        testbed.clients[TALKER].engine.start_evacuation(testbed.now, SiteId(0), false).unwrap();
    };
    let end_evacuation = |testbed: &mut Testbed| {
        assert!(testbed.clients[LISTENER].engine.is_evacuating());
        testbed.clients[TALKER].engine.end_evacuation(testbed.now, SiteId(0)).unwrap();
    };
    assert_sound_is_unchanged("crew", start_evacuation, end_evacuation);
}

#[test]
fn an_announcement_lowers_ordinary_speech_by_12_db() {
    let mut testbed = start_testbed("crew");
    testbed.press_talk(TALKER);
    testbed.advance_millis(500);
    let level = testbed.clients[LISTENER].measure_harmonic(1);
    testbed.clients[LISTENER].engine.set_phrase(0, create_phrase(WORD_HARMONIC, 1000));
    assert!(measure_word_millis(&mut testbed, WORD_HARMONIC, 500) >= 480);
    assert!((testbed.clients[LISTENER].measure_harmonic(1) / level - 0.25).abs() < 0.03);
    testbed.advance_millis(1500);
    assert!((testbed.clients[LISTENER].measure_harmonic(1) / level - 1.0).abs() < 0.1);
}

#[test]
fn the_background_of_an_open_microphone_on_a_lift_does_not_hold_an_announcement_back() {
    let mut testbed = start_testbed("crane");
    testbed.clients[TALKER].amplitude = 0.02;
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(8000);
    assert!(testbed.clients[LISTENER].measure_harmonic(1) > 0.015);
    testbed.clients[LISTENER].engine.set_phrase(0, create_phrase(WORD_HARMONIC, 1000));
    assert!(measure_word_millis(&mut testbed, WORD_HARMONIC, 1200) >= 980);
}

#[test]
fn a_lower_slot_interrupts_and_a_withdrawn_phrase_stops() {
    let mut testbed = start_testbed("crew");
    testbed.clients[LISTENER].engine.set_phrase(5, create_phrase(WORD_HARMONIC, 1000));
    testbed.advance_millis(800);
    testbed.clients[LISTENER].engine.set_phrase(1, create_phrase(10, 300));
    assert!(measure_word_millis(&mut testbed, 10, 400) >= 290);
    // The interrupted one starts again.
    assert!(measure_word_millis(&mut testbed, WORD_HARMONIC, 900) >= 800);
    testbed.clients[LISTENER].engine.set_phrase(5, None);
    assert_eq!(measure_word_millis(&mut testbed, WORD_HARMONIC, 500), 0);
}
