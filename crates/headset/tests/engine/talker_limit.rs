//! More simultaneous talkers than a listener mixes.

use quayvox_headset::{Cue, MAX_MIXED_TALKERS, TalkMode};
use quayvox_relay::Counter;
use quayvox_routing::{Operation, UserId};

use crate::testbed::*;

/// Opens the quiet microphones of all clients after the listener, and returns after 3 s.
fn open_quiet_microphones(testbed: &mut Testbed) {
    for index in LISTENER + 1..testbed.clients.len() {
        testbed.clients[index].amplitude = 0.005;
        testbed.set_talk_mode(index, TalkMode::OpenMicrophone);
        testbed.advance_millis(10);
    }
    testbed.advance_millis(3000);
}

fn assert_talker_is_heard_whole(testbed: &mut Testbed) {
    testbed.send_burst(2000);
    let played = testbed.clients[LISTENER].iter_played();
    let played_count = played.filter(|(stamp, _)| stamp.route.talker == UserId(1)).count();
    assert_eq!(played_count, testbed.clients[TALKER].iter_captured().count());
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::NotHeard), []);
}

#[test]
fn a_loud_talker_displaces_a_quiet_one_who_is_told_so() {
    let mut testbed = Testbed::start(2 + MAX_MIXED_TALKERS);
    let count_warned = |testbed: &Testbed| {
        let clients = testbed.clients.iter();
        clients.filter(|client| !client.find_cue_times(Cue::NotHeard).is_empty()).count()
    };
    open_quiet_microphones(&mut testbed);
    assert_eq!(count_warned(&testbed), 0);
    assert_talker_is_heard_whole(&mut testbed);
    assert_eq!(count_warned(&testbed), 1);
}

#[test]
fn a_listener_gets_a_bounded_number_of_talkers_and_mixes_the_loudest() {
    for (channel_count, max_forwarded_count) in [(1, 16), (2, 32), (40, 16)] {
        let mut testbed = Testbed::start(42);
        let get_name = |index| format!("gang-{}", index % channel_count);
        let mut operations = Vec::new();
        for name in (0..channel_count).map(get_name) {
            operations.extend([
                Operation::add_channel(&name),
                Operation::join_channel("user-1", &name, true),
            ]);
        }
        operations.extend(
            (2..42).map(|index| {
                Operation::move_user(&format!("user-{index}"), "crew", &get_name(index))
            }),
        );
        testbed.apply_change(operations);
        open_quiet_microphones(&mut testbed);

        // The other listeners' frames are the same with and without this listener.
        let measure_frame_rate = |testbed: &mut Testbed| {
            let count_frames = |testbed: &Testbed| -> u64 {
                let relays = testbed.relays.iter().flatten();
                relays.map(|relay| relay.get_counters().get_count(Counter::FramesForwarded)).sum()
            };
            let previous_count = count_frames(testbed);
            testbed.advance_millis(1000);
            count_frames(testbed) - previous_count
        };
        let total_rate = measure_frame_rate(&mut testbed);
        let talkers = testbed.clients[LISTENER].engine.get_status(testbed.now).talkers;
        assert_eq!(talkers.len(), MAX_MIXED_TALKERS);
        assert_talker_is_heard_whole(&mut testbed);
        testbed.apply_change(
            (0..channel_count).map(|index| Operation::leave_channel("user-1", &get_name(index))),
        );
        let listener_rate = total_rate - measure_frame_rate(&mut testbed);
        assert_eq!((listener_rate as f64 / 50.0).round() as usize, max_forwarded_count);
    }
}

/// Returns with `MAX_MIXED_TALKERS` open microphones on `crane`, to which the listener listens too.
fn open_crane_microphones(amplitude: f32) -> Testbed {
    let mut testbed = Testbed::start(2 + MAX_MIXED_TALKERS);
    let indices = LISTENER + 1..testbed.clients.len();
    let move_user = |index| Operation::move_user(&format!("user-{index}"), "crew", "crane");
    let join = Operation::join_channel("user-1", "crane", true);
    testbed.apply_change(indices.clone().map(move_user).chain([join]));
    for index in indices {
        testbed.clients[index].amplitude = amplitude;
        testbed.set_talk_mode(index, TalkMode::OpenMicrophone);
    }
    testbed
}

#[test]
fn silent_safety_critical_microphones_displace_no_speech() {
    let mut testbed = open_crane_microphones(0.0003);
    testbed.advance_millis(3000);
    assert_talker_is_heard_whole(&mut testbed);
}

#[test]
fn safety_critical_speech_displaces_no_call() {
    let mut testbed = open_crane_microphones(0.0003);
    testbed.clients[TALKER].engine.call_user(testbed.now, "user-1").unwrap();
    testbed.advance_millis(1000);
    testbed.clients.iter_mut().for_each(|client| client.amplitude = 0.2);
    assert_talker_is_heard_whole(&mut testbed);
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
