//! Races between routing changes and the audio that is in flight or buffered.

use std::time::Duration;

use quayvox_headset::{Event, TalkMode};
use quayvox_routing::operation::{AddPatch, RemovePatch, SignOut};
use quayvox_routing::{Operation, Verdict};

use crate::testbed::*;

/// Starts with an open microphone, so the talker resumes as soon as it has a route again.
fn start_talking() -> Testbed {
    let mut testbed = Testbed::start(2);
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(500);
    testbed
}

fn stall_downlink(testbed: &mut Testbed, client_index: usize, millis: u64) {
    testbed.clients[client_index].downlink =
        LinkState::StalledUntil(testbed.now + Duration::from_millis(millis));
}

fn advance_until_view_is_applied(testbed: &mut Testbed) {
    for _ in 0..1000 {
        if testbed.clients[LISTENER].count_events(|event| matches!(event, Event::ViewApplied(_)))
            > 0
        {
            return;
        }
        testbed.advance_millis(1);
    }
    panic!("the listener applied no view within 1 s");
}

/// Returns the route of each frame that played after the listener's latest view.
fn collect_routes_since_view(testbed: &Testbed) -> Vec<quayvox_routing::Route> {
    let events = testbed.clients[LISTENER].events.iter().rev().map(|(_, event)| event);
    let routes =
        events.take_while(|event| !matches!(event, Event::ViewApplied(_))).filter_map(|event| {
            match event {
                Event::FramePlayed { stamp, .. } => Some(stamp.route),
                _ => None,
            }
        });
    routes.collect()
}

/// Submits two changes 1 ms apart, the second of which restores the talker's route.
fn assert_only_the_new_grant_plays(first: Operation, second: Operation) {
    let mut testbed = start_talking();
    let (old_stamp, _) = testbed.clients[TALKER].iter_captured().next().unwrap();
    stall_downlink(&mut testbed, TALKER, 100);
    testbed.submit_change([first]);
    testbed.advance_millis(1);
    testbed.apply_change([second]);
    let routes = collect_routes_since_view(&testbed);
    assert!(!routes.is_empty());
    assert!(routes.iter().all(|route| route.grant > old_stamp.route.grant));
}

#[test]
fn a_mute_between_arrival_and_playout() {
    let mut testbed = start_talking();
    testbed.submit_change([Operation::mute_user("user-0")]);
    advance_until_view_is_applied(&mut testbed);
    let (sent_count, played_count) = (
        testbed.clients[TALKER].iter_captured().count(),
        testbed.clients[LISTENER].iter_played().count(),
    );
    assert!(sent_count > played_count, "a frame must be buffered");
    // The output decays from its last value; it holds no further sample of the talker.
    testbed.advance_millis(10);
    testbed.clients[LISTENER].output_peak = 0.0;
    testbed.advance_millis(500);
    assert_eq!(collect_routes_since_view(&testbed), []);
    assert!(testbed.clients[LISTENER].output_peak < 0.001);
}

#[test]
fn a_mute_and_an_unmute_within_one_buffer_length() {
    assert_only_the_new_grant_plays(
        Operation::mute_user("user-0"),
        Operation::unmute_user("user-0"),
    );
}

#[test]
fn a_move_away_and_back() {
    assert_only_the_new_grant_plays(
        Operation::move_user("user-0", "crew", "crane"),
        Operation::move_user("user-0", "crane", "crew"),
    );
}

#[test]
fn talker_and_listener_both_move() {
    for late_client in [TALKER, LISTENER] {
        let mut testbed = start_talking();
        stall_downlink(&mut testbed, late_client, 100);
        testbed.apply_change(
            ["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")),
        );
        let routes = collect_routes_since_view(&testbed);
        assert!(!routes.is_empty());
        assert!(routes.iter().all(|route| route.channel == CRANE));
    }
}

#[test]
fn audio_that_overtakes_the_view_is_held_and_plays_once_the_view_arrives() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.withhold_views(LISTENER);
    testbed.apply_change([Operation::unmute_user("user-0")]);
    testbed.press_talk(TALKER);
    testbed.advance_millis(40);
    let (stamp, _) = testbed.clients[TALKER].iter_captured().next().unwrap();
    assert_eq!(
        testbed.clients[LISTENER].engine.get_view().unwrap().check_gate(&stamp.route),
        Verdict::Hold
    );
    testbed.clients[LISTENER].receives_messages = true;
    testbed.finish_burst(500);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn audio_does_not_play_before_its_view_arrives() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::leave_channel("user-1", "crew")]);
    testbed.clients[LISTENER].receives_messages = false;
    testbed.apply_change([Operation::join_channel("user-1", "crew", true)]);
    testbed.send_burst(500);
    assert_eq!(testbed.clients[LISTENER].output_peak, 0.0);
}

#[test]
fn failover_to_a_relay_on_an_older_version() {
    let mut testbed = start_talking();
    let primary = testbed.get_primary_index(LISTENER);
    testbed.lagging_relay = Some(1 - primary);
    testbed.clients[TALKER].receives_messages = false;
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.kill_relay(primary);
    testbed.advance_millis(2000);

    assert!(testbed.clients[TALKER].engine.is_talking());
    assert_eq!(testbed.get_primary_index(LISTENER), 1 - primary);
    let applied = testbed.clients[LISTENER].engine.get_status(testbed.now).applied;
    assert!(testbed.relays[1 - primary].as_ref().unwrap().get_status().revision < applied);
    assert_eq!(collect_routes_since_view(&testbed), []);
}

#[test]
fn a_paused_relay_wakes_after_its_talker_was_muted() {
    for pause_millis in [40, 200, 2000] {
        let mut testbed = start_talking();
        testbed.paused_relay = Some(testbed.get_primary_index(LISTENER));
        testbed.clients[TALKER].receives_messages = false;
        testbed.submit_change([Operation::mute_user("user-0")]);
        advance_until_view_is_applied(&mut testbed);
        testbed.advance_millis(pause_millis);
        testbed.lagging_relay = testbed.paused_relay.take();
        testbed.advance_millis(500);
        assert_eq!(collect_routes_since_view(&testbed), []);
    }
}

#[test]
fn a_press_that_precedes_a_patch_or_its_removal_reaches_only_its_own_channel() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([Operation::move_user("user-2", "crew", "crane")]);
    let operations: [Operation; 2] = [
        AddPatch { channels: vec!["crew".into(), "crane".into()] }.into(),
        RemovePatch { channel: "crew".into(), companions: Vec::new() }.into(),
    ];
    for operation in operations {
        let pressed_at = testbed.now;
        testbed.apply_change([operation]);
        assert_eq!(testbed.clients[TALKER].engine.press_talk(pressed_at), Ok(CREW));
        assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
    }
}

/// Returns the index of a pooled device that Anna holds.
fn add_held_device(testbed: &mut Testbed) -> usize {
    testbed.add_badge_user("anna", "crew");
    let index = testbed.add_pooled_device("unit");
    testbed.clients[index].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(6000);
    index
}

#[test]
fn a_power_off_waits_at_most_a_second_for_a_sign_out() {
    for is_control_up in [true, false] {
        let mut testbed = Testbed::start(1);
        let index = add_held_device(&mut testbed);
        testbed.is_control_up = is_control_up;
        let started_at = testbed.now;
        testbed.clients[index].engine.sign_out(started_at).unwrap();
        testbed.clients[index].engine.start_power_off(started_at);
        while !testbed.clients[index].engine.is_power_off_complete(testbed.now) {
            testbed.advance_millis(1);
            assert!(testbed.now - started_at <= Duration::from_secs(1));
        }
        let holder = testbed.control.get_state().snapshot.find_user("unit").unwrap().holder;
        assert_eq!(holder.is_none(), is_control_up);
    }
}

#[test]
fn a_sign_out_that_is_delayed_at_any_step_does_not_override_a_later_badge() {
    for outage_start_ms in (0..24).step_by(2) {
        for (badge_delay_ms, signs_out_again) in [(500, false), (3200, false), (500, true)] {
            let mut testbed = Testbed::start(1);
            let index = add_held_device(&mut testbed);
            testbed.clients[index].engine.sign_out(testbed.now).unwrap();
            testbed.advance_millis(outage_start_ms);
            testbed.clients[index].uplink = LinkState::Down;
            testbed.advance_millis(badge_delay_ms);
            testbed.clients[index].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
            if signs_out_again {
                testbed.clients[index].engine.sign_out(testbed.now).unwrap();
            }
            let is_signed_out = testbed.clients[index].engine.is_signed_out();
            testbed.advance_millis(3200);
            testbed.clients[index].uplink = LinkState::Up;
            testbed.advance_millis(3000);
            assert_eq!(
                testbed.clients[index].engine.is_signed_out(),
                is_signed_out,
                "outage at {outage_start_ms} ms, badge after {badge_delay_ms} ms"
            );
        }
    }
}

#[test]
fn a_delayed_sign_out_whose_reply_is_lost_does_not_override_a_later_badge() {
    let mut applied_count = 0;
    for outage_start_ms in (0..24).step_by(2) {
        for is_signed_out_by_operator in [false, true] {
            let mut testbed = Testbed::start(1);
            let index = add_held_device(&mut testbed);
            testbed.clients[index].engine.sign_out(testbed.now).unwrap();
            testbed.advance_millis(outage_start_ms);
            testbed.clients[index].uplink = LinkState::Down;
            testbed.advance_millis(500);
            testbed.clients[index].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
            if testbed.clients[index].engine.is_signed_out() {
                continue;
            }
            testbed.advance_millis(3200);
            testbed.clients[index].drops_replies = true;
            if is_signed_out_by_operator {
                testbed.apply_change([SignOut { device: "unit".into() }.into()]);
            }
            let revision = testbed.control.get_state().snapshot.revision;
            testbed.clients[index].uplink = LinkState::Up;
            testbed.advance_millis(500);
            applied_count += usize::from(testbed.control.get_state().snapshot.revision > revision);
            testbed.advance_millis(5000);
            testbed.clients[index].drops_replies = false;
            testbed.advance_millis(5000);
            assert_eq!(
                testbed.clients[index].engine.is_signed_out(),
                is_signed_out_by_operator,
                "outage at {outage_start_ms} ms"
            );
        }
    }
    assert!(applied_count > 0, "no sign-out applied late");
}

#[test]
fn an_acknowledgement_directly_after_a_fall_cancels_its_warning() {
    let mut testbed = Testbed::start(1);
    testbed.clients[TALKER].engine.report_fall(testbed.now + Duration::from_micros(1));
    testbed.clients[TALKER].engine.acknowledge_alarms();
    testbed.advance_millis(16_000);
    assert_eq!(testbed.get_alarms(TALKER), []);
}

#[test]
fn a_sign_out_that_has_no_reply_for_a_minute_does_not_override_a_later_badge() {
    let mut testbed = Testbed::start(1);
    let index = add_held_device(&mut testbed);
    testbed.clients[index].engine.sign_out(testbed.now).unwrap();
    testbed.advance_until_commit();
    testbed.set_link_state(index, LinkState::Down);
    testbed.clients[index].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    assert!(!testbed.clients[index].engine.is_signed_out());
    testbed.advance_millis(60_000);
    testbed.set_link_state(index, LinkState::Up);
    testbed.advance_millis(20_000);
    assert!(testbed.clients[index].engine.is_ready());
    assert!(!testbed.clients[index].engine.is_signed_out(), "the holder is signed out");
}

#[test]
fn a_holding_resumes_after_a_restart_unless_its_badge_or_its_device_has_changed() {
    for (changes_badge, changes_device) in [(false, false), (true, false), (false, true)] {
        let mut testbed = Testbed::start(1);
        let index = add_held_device(&mut testbed);
        let other_index = testbed.add_pooled_device("other unit");
        testbed.clients[index].engine.sign_out(testbed.now).unwrap();
        testbed.advance_until_commit();
        testbed.set_link_state(index, LinkState::Down);
        testbed.clients[index].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
        if changes_badge {
            testbed.assign_badge("anna", "new-badge");
        } else if changes_device {
            testbed.clients[other_index].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
        }
        testbed.advance_millis(1000);
        testbed.restart_client(index);
        testbed.advance_millis(3000);
        let is_signed_out = testbed.clients[index].engine.is_signed_out();
        assert_eq!(is_signed_out, changes_badge || changes_device);
        assert_eq!(testbed.clients[other_index].engine.is_signed_out(), !changes_device);
    }
}

#[test]
fn a_power_off_waits_at_most_a_second_for_an_emergency() {
    for (outage_ms, expected) in [(100, true), (5000, false)] {
        let mut testbed = Testbed::start(2);
        let started_at = testbed.now;
        testbed.clients[TALKER].uplink =
            LinkState::StalledUntil(started_at + Duration::from_millis(outage_ms));
        testbed.clients[TALKER].engine.raise_emergency(started_at);
        testbed.clients[TALKER].engine.start_power_off(started_at);
        while !testbed.clients[TALKER].engine.is_power_off_complete(testbed.now) {
            testbed.advance_millis(1);
            assert!(testbed.now - started_at <= Duration::from_secs(1));
        }
        assert_eq!(!testbed.get_alarms(LISTENER).is_empty(), expected);
    }
}
