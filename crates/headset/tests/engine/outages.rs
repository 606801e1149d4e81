//! What a listener plays and counts when its link changes for a long time.

use std::time::Duration;

use quayvox_routing::operation::UpdateNode;
use quayvox_routing::{Operation, SiteId};

use crate::testbed::*;

#[test]
fn the_frames_of_a_listeners_outage_count_as_missed() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    for (state, millis) in [(LinkState::Up, 5000), (LinkState::Down, 10_000), (LinkState::Up, 5000)]
    {
        testbed.set_link_state(LISTENER, state);
        testbed.advance_millis(millis);
    }
    let missed_count = testbed.clients[LISTENER].engine.get_counters().missed_frame_count;
    assert!((475..=525).contains(&missed_count), "missed {missed_count} of 1000 frames");
}

#[test]
fn speech_continues_after_a_lasting_step_in_the_delay() {
    for delay_ms in [32.0, 47.0, 62.0] {
        let mut testbed = Testbed::start(2);
        testbed.press_talk(TALKER);
        testbed.advance_millis(3000);
        testbed.clients[LISTENER].profile = create_clean_link(delay_ms);
        testbed.finish_burst(3000);
        let lost_count = testbed.count_missed_frames(Duration::MAX);
        assert!(lost_count <= 10, "lost {lost_count} frames at {delay_ms} ms");
    }
}

#[test]
fn the_frames_before_a_rejoin_at_another_site_do_not_count_as_missed() {
    for absence_ms in [400, 3000, 8000] {
        let mut testbed = Testbed::start(2);
        testbed.clients[LISTENER].site = SiteId(1);
        testbed.restart_client(LISTENER);
        testbed.advance_millis(2000);
        testbed.press_talk(TALKER);
        testbed.advance_millis(1000);
        testbed.apply_change([Operation::leave_channel("user-1", "crew")]);
        testbed.advance_millis(absence_ms);
        testbed.apply_change([Operation::join_channel("user-1", "crew", false)]);
        testbed.advance_millis(4000);
        let missed_count = testbed.clients[LISTENER].engine.get_counters().missed_frame_count;
        assert!(missed_count <= 5, "missed {missed_count} frames in an absence of {absence_ms} ms");
    }
}

#[test]
fn a_drained_relay_serves_only_while_no_other_relay_runs() {
    let mut testbed = Testbed::start(2);
    let (node, draining) = ("Relay(0)".into(), Some(true));
    testbed.apply_change([UpdateNode { node, draining, ..UpdateNode::default() }.into()]);
    testbed.advance_millis(10_000);
    let count_sessions =
        |testbed: &Testbed| testbed.relays[0].as_ref().unwrap().get_status().session_count;
    assert_eq!(count_sessions(&testbed), 0);
    testbed.is_control_up = false;
    (1..4).for_each(|index| testbed.kill_relay(index));
    testbed.clients[LISTENER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(2000);
    assert_eq!(testbed.clients[TALKER].engine.get_status(testbed.now).alerts.len(), 1);
    testbed.advance_millis(20_000);
    testbed.clear_events();
    testbed.press_talk(TALKER);
    testbed.advance_millis(10_000);
    testbed.is_control_up = true;
    testbed.start_relay(1);
    testbed.finish_burst(15_000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
    assert_eq!(count_sessions(&testbed), 0);
}
