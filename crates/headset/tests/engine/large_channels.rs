//! Channels that views summarize, and the updates that arrive in datagrams.

use quayvox_control::EffectTracker;
use quayvox_headset::{Event, TalkMode};
use quayvox_protocol::storage::DiskState;
use quayvox_routing::operation::{UpdateChannel, UpdateUser};
use quayvox_routing::{MAX_LISTED_SPEAKER_COUNT, Operation, UserId};

use crate::testbed::*;

fn build_roster(worker_count: usize) -> Vec<Operation> {
    let names = (0..worker_count).map(|index| format!("worker-{index}"));
    let operations = names.flat_map(|name| {
        [Operation::add_user(&name), Operation::join_channel(&name, "crew", false)]
    });
    operations.collect()
}

/// Starts with 100 further speakers in `crew`, who have no headset.
fn start_large_crew(client_count: usize) -> Testbed {
    let mut testbed = Testbed::start(client_count);
    testbed.apply_change(build_roster(100));
    testbed.advance_millis(1500);
    assert!(testbed.clients[LISTENER].engine.get_view().unwrap().summaries.contains_key(&CREW));
    testbed.clear_events();
    testbed
}

fn has_current_view(testbed: &Testbed) -> bool {
    let revision = testbed.clients[LISTENER].engine.get_view().unwrap().revision;
    revision == testbed.control.get_state().snapshot.revision
}

#[test]
fn a_summary_of_a_safety_critical_channel_has_its_later_speakers() {
    let mut testbed = start_large_crew(2);
    let (channel, safety_critical) = ("crew".into(), Some(true));
    testbed.apply_change([UpdateChannel { channel, safety_critical, ..Default::default() }.into()]);
    let version = testbed.control.get_state().snapshot.revision.version;
    testbed
        .apply_change([Operation::add_user("Ida"), Operation::join_channel("Ida", "crew", false)]);
    testbed.advance_millis(500);
    let view = testbed.clients[LISTENER].engine.get_view().unwrap();
    let slice = view.get_channel(CREW).unwrap();
    assert!(slice.safety_critical && slice.speakers.len() == 1);
    let joiner = testbed.control.get_state().snapshot.find_user("Ida").unwrap().id;
    assert_eq!(Vec::from_iter(view.iter_later_speakers(slice, version)), [joiner]);
}

#[test]
fn a_talker_is_named_and_heard_from_the_first_frame() {
    let mut testbed = start_large_crew(2);
    testbed.send_burst(200);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    let events = testbed.clients[LISTENER].events.iter().map(|(_, event)| event);
    let mut earlier = events.take_while(|event| !matches!(event, Event::TalkerStarted { .. }));
    let routes = earlier.find_map(|event| match event {
        Event::RoutesChanged(routes) => Some(routes),
        _ => None,
    });
    let speakers = &routes.unwrap().channels[0].speakers;
    assert_eq!((speakers.len(), &*speakers[&UserId(1)].name), (2, "user-0"));
}

#[test]
fn a_name_from_an_earlier_burst_does_not_hide_a_listed_one() {
    let mut testbed = start_large_crew(2);
    testbed.send_burst(200);
    testbed.apply_change(
        ["user-0", "user-1"].map(|user| Operation::join_channel(user, "dispatch", false)),
    );
    let (user, name) = ("user-0".into(), Some("Clara".into()));
    testbed.apply_change([UpdateUser { user, name, ..Default::default() }.into()]);
    let routes = testbed.clients[LISTENER].engine.get_routes().unwrap();
    let speakers = routes.iter_slices().filter_map(|slice| slice.speakers.get(&UserId(1)));
    assert_eq!(Vec::from_iter(speakers.map(|speaker| &*speaker.name)), ["Clara"]);
}

#[test]
fn a_burst_continues_while_its_channel_crosses_the_size_of_a_summary() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(100);
    testbed.apply_change(build_roster(MAX_LISTED_SPEAKER_COUNT - 1));
    for is_summarized in [false, true, false] {
        testbed.apply_change([Operation::join_channel("worker-0", "crew", !is_summarized)]);
        let view = testbed.clients[LISTENER].engine.get_view().unwrap();
        let expected_count = if is_summarized { 1 } else { MAX_LISTED_SPEAKER_COUNT };
        assert_eq!(view.channels[0].speakers.len(), expected_count);
    }
    testbed.finish_burst(0);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_mute_needs_no_reliable_message_and_is_in_effect_after_a_ping() {
    let mut testbed = start_large_crew(2);
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(200);
    testbed.clients[LISTENER].receives_messages = false;
    let (before, mute) =
        (testbed.control.get_state().snapshot.clone(), Operation::mute_user("user-0"));
    testbed.apply_change([mute.clone()]);
    assert!(has_current_view(&testbed));
    let after = testbed.control.get_state().snapshot.clone();
    let mut tracker =
        EffectTracker::new(&before, &after, &mute.into(), &testbed.control.capture_evidence());
    testbed.advance_millis(200);
    assert!(tracker.check_effect(&testbed.control.capture_evidence(), &after.topology));
}

#[test]
fn an_update_whose_copies_were_all_lost_is_in_effect_only_after_a_pong_has_carried_it() {
    let mut testbed = start_large_crew(2);
    testbed.clients[LISTENER].receives_messages = false;
    testbed.clients[LISTENER].downlink = LinkState::Down;
    let (before, mute) =
        (testbed.control.get_state().snapshot.clone(), Operation::mute_user("worker-0"));
    testbed.apply_change([mute.clone()]);
    let after = testbed.control.get_state().snapshot.clone();
    let mut tracker =
        EffectTracker::new(&before, &after, &mute.into(), &testbed.control.capture_evidence());
    // Talking makes the relays report the listener's session.
    testbed.press_talk(LISTENER);
    for (downlink, has_view) in [(LinkState::Down, false), (LinkState::Up, true)] {
        testbed.clients[LISTENER].downlink = downlink;
        testbed.advance_millis(if has_view { 1000 } else { 400 });
        assert_eq!(has_current_view(&testbed), has_view);
        let evidence = testbed.control.capture_evidence();
        assert_eq!(tracker.check_effect(&evidence, &after.topology), has_view);
    }
}

#[test]
fn the_standby_sends_what_a_ping_shows_to_be_missing() {
    // The second change alters the listener's own rights, among too many to be sent at once.
    let mutes = (0..20).map(|index| Operation::mute_user(&format!("worker-{index}")));
    let own_change = mutes.chain([Operation::mute_user("user-1")]).collect();
    for (change, timeout_millis) in
        [(vec![Operation::mute_user("worker-0")], 400), (own_change, 2500)]
    {
        let mut testbed = start_large_crew(2);
        testbed.lagging_relay = Some(testbed.get_primary_index(LISTENER));
        testbed.apply_change(change);
        testbed.advance_millis(timeout_millis);
        assert!(has_current_view(&testbed), "no view after {timeout_millis} ms");
    }
}

#[test]
fn a_lagging_relay_carries_a_new_talker_but_not_a_muted_one() {
    let mut testbed = start_large_crew(3);
    let index = testbed.get_primary_index(LISTENER);
    testbed.lagging_relay = Some(index);
    testbed.set_link_state(TALKER, LinkState::Down);
    for user in ["worker-0", "user-0", "worker-1"] {
        testbed.apply_change([Operation::mute_user(user)]);
        testbed.advance_millis(700);
    }
    assert!(has_current_view(&testbed));
    testbed.is_control_up = false;
    (0..4).filter(|other| *other != index).for_each(|other| testbed.kill_relay(other));
    testbed.set_link_state(TALKER, LinkState::Up);
    testbed.advance_millis(3000);
    assert_eq!(testbed.find_listeners(2), [TALKER, LISTENER]);
    assert_eq!(testbed.find_listeners(TALKER), [0; 0]);
    assert_ne!(testbed.clients[TALKER].iter_captured().count(), 0);
}

#[test]
fn a_restarted_listener_that_is_ahead_of_its_relay_hears_all_but_a_muted_talker() {
    let mut testbed = start_large_crew(3);
    let old_disk = testbed.relay_disks[0].clone();
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.is_control_up = false;
    (0..4).for_each(|index| testbed.kill_relay(index));
    testbed.start_relay_on_disk(0, DiskState { is_current: false, ..old_disk });
    (0..3).for_each(|index| testbed.restart_client(index));
    testbed.advance_millis(10_000);
    assert_eq!(testbed.find_listeners(2), [TALKER, LISTENER]);
    assert_eq!(testbed.find_listeners(TALKER), [0; 0]);
}
