//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use quayvox_headset::{CallState, Cue, StoredState, TalkMode};
use quayvox_routing::{Operation, UserId};

use crate::testbed::*;

fn move_to_crane(index: usize) -> Operation {
    Operation::move_user(&format!("user-{index}"), "crew", "crane")
}

#[test]
#[should_panic(expected = "known issue:")]
fn the_talker_is_warned_of_a_lift_member_who_was_cut_off_before_the_join() {
    let mut testbed = Testbed::start(3);
    testbed.set_link_state(LISTENER, LinkState::Down);
    testbed.advance_millis(30_000);
    testbed.apply_change((0..3).map(move_to_crane));
    assert_eq!(testbed.find_listeners(TALKER), [2]);
    testbed.press_talk(TALKER);
    testbed.advance_millis(4000);
    assert!(!testbed.get_alarms(TALKER).is_empty(), "known issue: the talker has no alarm");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_crash_before_a_selection_is_stored_sends_no_speech_to_the_previous_channel() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([Operation::join_channel("user-0", "crane", false), move_to_crane(2)]);
    testbed.clients[TALKER].engine.select_channel(CREW).unwrap();
    assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
    testbed.clients[TALKER].is_storage_writable = false;
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    assert_eq!(testbed.find_listeners(TALKER), [2]);
    testbed.restart_client(TALKER);
    testbed.advance_millis(2000);
    let listeners = testbed.find_listeners(TALKER);
    assert!(!listeners.contains(&LISTENER), "known issue: the previous channel hears the talker");
}

#[test]
fn a_talker_whom_a_listener_of_many_channels_does_not_get_is_told_so() {
    let talkers = 2..22;
    let mut testbed = Testbed::start(talkers.end);
    testbed.apply_change(talkers.clone().flat_map(|index| {
        let channel = format!("gang-{index}");
        [
            Operation::add_channel(&channel),
            Operation::join_channel("user-1", &channel, true),
            Operation::move_user(&format!("user-{index}"), "crew", &channel),
        ]
    }));
    talkers.clone().for_each(|index| testbed.set_talk_mode(index, TalkMode::OpenMicrophone));
    testbed.advance_millis(2000);
    testbed.clients[LISTENER].events.clear();
    testbed.advance_millis(2000);
    assert_ne!(testbed.clients[LISTENER].iter_played().count(), 0);
    for index in talkers {
        let mut played = testbed.clients[LISTENER].iter_played();
        let is_heard = played.any(|(stamp, _)| stamp.route.talker == UserId(index as u32 + 1));
        let has_cue = !testbed.clients[index].find_cue_times(Cue::NotHeard).is_empty();
        assert!(is_heard || has_cue, "talker {index} is not heard, and has no cue");
    }
}

#[test]
fn a_caller_is_told_when_the_other_party_hangs_up_without_a_majority() {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(500);
    testbed.clients[LISTENER].engine.answer_call(testbed.now).unwrap();
    testbed.advance_millis(500);
    let call = testbed.clients[TALKER].engine.get_status(testbed.now).call;
    assert_eq!(call.unwrap().state, CallState::Active);
    testbed.is_control_up = false;
    testbed.clear_events();
    testbed.clients[LISTENER].engine.hang_up(testbed.now);
    testbed.send_burst(4000);
    let is_heard = testbed.clients[LISTENER].iter_played().count() > 0;
    let has_cue = [Cue::CallEnded, Cue::NotHeard, Cue::NoListeners]
        .into_iter()
        .any(|cue| !testbed.clients[TALKER].find_cue_times(cue).is_empty());
    assert!(is_heard || has_cue, "the caller is not heard, and has no cue");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_pooled_device_with_an_unwritable_state_file_keeps_its_routes_without_a_majority() {
    let mut testbed = Testbed::start(1);
    testbed.add_badge_user("anna", "crew");
    let device = testbed.add_pooled_device("unit");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(1000);
    assert_eq!(testbed.find_listeners(TALKER), [device]);
    testbed.is_control_up = false;
    testbed.clients[device].stored_state = StoredState::default();
    testbed.restart_client(device);
    testbed.clients[device].is_storage_writable = false;
    testbed.advance_millis(2000);
    let _refusal = testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna");
    testbed.advance_millis(5000);
    assert!(testbed.find_listeners(TALKER) == [device], "known issue: the device stays locked");
}
