//! Patches and the evacuation call.

use quayvox_headset::{Cue, TalkMode};
use quayvox_routing::operation::{AddChannel, AddPatch, RemovePatch};
use quayvox_routing::{ChannelId, Operation};

use crate::testbed::*;

/// Clients 0 and 1 are in `crane`, and client 2 is in `crew`.
fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(3);
    testbed
        .apply_change(["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.advance_millis(1000);
    testbed.clear_events();
    testbed
}

fn add_patch(testbed: &mut Testbed) {
    testbed.apply_change([AddPatch { channels: vec!["crew".into(), "crane".into()] }.into()]);
}

#[test]
fn a_patch_is_announced_cuts_no_burst_and_ends_with_no_alarm() {
    let mut testbed = start_testbed();
    testbed.press_talk(TALKER);
    add_patch(&mut testbed);
    testbed.finish_burst(500);
    assert_eq!(testbed.clients[2].iter_played().count(), 0);
    assert_eq!(testbed.find_listeners(TALKER), [LISTENER, 2]);
    testbed.press_talk(TALKER);
    testbed.apply_change([RemovePatch { channel: "crew".into(), companions: Vec::new() }.into()]);
    testbed.finish_burst(3000);
    assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    for client in &testbed.clients {
        let counts = [Cue::Patched, Cue::Unpatched, Cue::MemberDropped, Cue::Moved]
            .map(|cue| client.find_cue_times(cue).len());
        assert_eq!(counts, [1, 1, 0, 0]);
    }
}

#[test]
fn an_open_microphone_crosses_a_patch_after_its_cue() {
    let mut testbed = start_testbed();
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(500);
    add_patch(&mut testbed);
    let (first, _) = testbed.clients[2].iter_played().next().unwrap();
    let talker = &testbed.clients[TALKER];
    let (_, captured_at) = talker.iter_captured().find(|(stamp, _)| *stamp == first).unwrap();
    assert!(captured_at + testbed.step_duration * 5 >= talker.find_cue_times(Cue::Patched)[0]);
}

#[test]
fn an_evacuation_call_is_far_louder_at_any_volume_and_has_no_time_limit() {
    let mut testbed = start_testbed();
    testbed.apply_change([
        AddChannel { name: "evacuation".into(), evacuation: true, ..AddChannel::default() }.into(),
        Operation::join_channel("user-1", "evacuation", true),
        Operation::join_channel("user-2", "evacuation", false),
    ]);
    let evacuation = testbed.control.get_state().snapshot.find_channel("evacuation").unwrap().id;
    testbed.clients[2].harmonic = 2;
    testbed.clients[2].engine.select_channel(evacuation).unwrap();
    testbed.clients[LISTENER].engine.set_volume(Some(evacuation), 0);
    testbed.press_talk(2);
    testbed.advance_millis(66_000);
    testbed.press_talk(TALKER);
    for (master_percent, crane_percent) in [(100, 100), (100, 200), (0, 100)] {
        testbed.clients[LISTENER].engine.set_volume(None, master_percent);
        testbed.clients[LISTENER].engine.set_volume(Some(CRANE), crane_percent);
        testbed.advance_millis(1500);
        let [lift, evacuation] =
            [1, 2].map(|harmonic| testbed.clients[LISTENER].measure_harmonic(harmonic));
        assert!(lift > 0.04 && evacuation > 3.0 * lift, "{lift} {evacuation}");
    }
}

#[test]
fn patched_speech_has_the_volume_and_the_floor_of_the_listeners_channel() {
    for (talker, listener, muted_channel, is_audible) in
        [(2, LISTENER, None, true), (2, 3, Some(ChannelId(4)), false), (TALKER, 2, None, true)]
    {
        let mut testbed = Testbed::start(4);
        testbed.apply_change([
            Operation::add_channel("yard"),
            Operation::move_user("user-0", "crew", "crane"),
            Operation::move_user("user-1", "crew", "crane"),
            Operation::move_user("user-3", "crew", "yard"),
            AddPatch { channels: ["crew", "crane", "yard"].map(Into::into).into() }.into(),
        ]);
        testbed.clients[listener].engine.set_volume(muted_channel, 0);
        assert!(testbed.find_listeners(talker).contains(&listener));
        let peak = testbed.clients[listener].output_peak;
        assert_eq!(peak > 0.01, is_audible, "peak {peak} from {talker} at {listener}");
    }
}

#[test]
fn a_patch_that_loses_one_of_three_channels_is_announced_as_continuing() {
    let mut testbed = start_testbed();
    let channels = ["crew", "crane", "yard"].map(String::from).into();
    testbed.apply_change([Operation::add_channel("yard"), AddPatch { channels }.into()]);
    testbed.clear_events();
    testbed.apply_change([RemovePatch { channel: "crew".into(), companions: Vec::new() }.into()]);
    let counts = [TALKER, 2].map(|index| {
        [Cue::Patched, Cue::Unpatched].map(|cue| testbed.clients[index].find_cue_times(cue).len())
    });
    assert_eq!(counts, [[1, 0], [0, 1]]);
}

#[test]
fn priority_speech_does_not_lower_speech_that_is_patched_into_a_safety_critical_channel() {
    let mut testbed = Testbed::start(4);
    testbed.apply_change([
        Operation::move_user("user-1", "crew", "crane"),
        Operation::join_channel("user-1", "dispatch", true),
        Operation::join_channel("user-2", "dispatch", false),
        Operation::join_channel("user-3", "dispatch", true),
        AddPatch { channels: ["crew", "crane"].map(Into::into).into() }.into(),
    ]);
    testbed.clients[2].harmonic = 2;
    testbed.clients[2].engine.select_channel(ChannelId(3)).unwrap();
    let [before, after] = [TALKER, 2].map(|index| {
        testbed.press_talk(index);
        testbed.advance_millis(1000);
        [LISTENER, 3].map(|listener| testbed.clients[listener].measure_harmonic(1))
    });
    assert!(before[0] > 0.15 && after[0] > 0.8 * before[0], "crane: {before:?}, {after:?}");
    assert!(before[1] > 0.15 && after[1] < before[1] / 3.0, "crew: {before:?}, {after:?}");
}
