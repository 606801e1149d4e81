//! A headset that holds many emergencies plays one at a time, and can answer any.

use std::ops::Range;

use quayvox_routing::operation::UpdateUser;
use quayvox_routing::{ChannelId, Operation, UserId};

use crate::testbed::*;

const DISPATCHER: usize = 0;
/// More than a headset's routes list.
const SENDERS: Range<usize> = 1..21;

fn get_user(client_index: usize) -> UserId {
    UserId(client_index as u32 + 1)
}

/// No sender has a crew, and each has raised an emergency 100 ms after the previous one.
fn start_testbed() -> Testbed {
    let mut testbed = Testbed::start(SENDERS.end);
    let departures =
        SENDERS.map(|index| Operation::leave_channel(&format!("user-{index}"), "crew"));
    let promotion =
        UpdateUser { user: "user-0".into(), dispatcher: Some(true), ..Default::default() };
    testbed.apply_change(departures.chain([promotion.into()]));
    testbed.advance_millis(1000);
    for index in SENDERS {
        testbed.clients[index].engine.raise_emergency(testbed.now);
        testbed.advance_millis(100);
    }
    testbed
}

/// Returns each sender whom the dispatcher has played, in order, with the number of frames.
fn list_played_senders(testbed: &Testbed) -> Vec<(UserId, usize)> {
    let played = testbed.clients[DISPATCHER].iter_played();
    let senders = Vec::from_iter(played.map(|(stamp, _)| stamp.route.talker));
    senders.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect()
}

#[test]
fn the_first_sender_is_heard_to_the_end_and_then_another() {
    let mut testbed = start_testbed();
    testbed.advance_millis(11_000);
    let played = list_played_senders(&testbed);
    assert_eq!(played[0].0, get_user(SENDERS.start));
    assert!(played[0].1 >= 500, "{played:?}");
    assert!((2..=10).contains(&played.len()), "{played:?}");
}

#[test]
fn an_answered_sender_takes_the_floor_at_both_relays_and_hears_the_dispatcher() {
    let mut testbed = start_testbed();
    let last_index = SENDERS.end - 1;
    let (now, sender) = (testbed.now, get_user(last_index));
    let channel = ChannelId::from_alert_sender(sender);
    let dispatcher = &mut testbed.clients[DISPATCHER].engine;
    assert!(dispatcher.get_routes().unwrap().get_channel(channel).is_none());
    assert_eq!(dispatcher.list_answerable_senders(), Vec::from_iter(SENDERS.map(get_user)));
    dispatcher.answer_emergency(now, sender).unwrap();
    testbed.advance_millis(200);
    testbed.clear_events();
    testbed.press_talk(DISPATCHER);
    testbed.advance_millis(1000);
    assert!(testbed.clients[last_index].iter_played().count() >= 45);
    testbed.kill_relay(testbed.get_primary_index(DISPATCHER));
    testbed.advance_millis(2000);
    let played = list_played_senders(&testbed);
    assert!(matches!(played[..], [(user, 140..)] if user == sender), "{played:?}");
}

#[test]
fn a_mute_ends_the_voice_of_one_sender_only() {
    let mut testbed = start_testbed();
    testbed.apply_change([Operation::mute_user("user-1")]);
    testbed.advance_millis(300);
    testbed.clear_events();
    testbed.advance_millis(1000);
    let played = list_played_senders(&testbed);
    assert!(matches!(played[..], [(user, 45..)] if user != get_user(1)), "{played:?}");
}
