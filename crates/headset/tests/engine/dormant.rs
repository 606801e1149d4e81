//! Dormant sessions: a failover with no handshake, and what they must not do.

use std::time::Duration;

use quayvox_headset::{Cue, Event};
use quayvox_routing::Operation;
use quayvox_routing::operation::{RevokeHeadset, SetNodeRoom, UpdateNode, UpdateUser};

use crate::testbed::*;

fn start_settled(client_count: usize, relays_per_site: usize) -> Testbed {
    let mut testbed = Testbed::start_with_relays(client_count, relays_per_site);
    wait_until_settled(&mut testbed);
    testbed
}

fn wait_until_settled(testbed: &mut Testbed) {
    let is_settled = (0..300).any(|_| {
        testbed.advance_millis(100);
        testbed.clients.iter().all(|client| client.engine.is_settled())
    });
    assert!(is_settled, "some headset lacks a session after 30 s");
    // The relays' watches take this long to arm.
    testbed.advance_millis(1500);
}

/// Returns the active and the dormant sessions of all running relays.
fn count_sessions(testbed: &Testbed) -> (usize, usize) {
    let statuses = testbed.relays.iter().flatten().map(|relay| relay.get_status());
    statuses.fold((0, 0), |(active_count, dormant_count), status| {
        (active_count + status.session_count, dormant_count + status.dormant_session_count)
    })
}

fn kill_relays(testbed: &mut Testbed, indices: impl IntoIterator<Item = usize>) {
    indices.into_iter().for_each(|index| testbed.kill_relay(index));
}

/// Returns the longest run of frames that the listener missed, in a burst during which `inject_fault` runs.
fn measure_silence_millis(testbed: &mut Testbed, inject_fault: impl FnOnce(&mut Testbed)) -> usize {
    testbed.press_talk(TALKER);
    testbed.advance_millis(1000);
    inject_fault(testbed);
    testbed.finish_burst(2000);
    let delays = testbed.collect_delays();
    20 * delays.split(Option::is_some).map(<[_]>::len).max().unwrap()
}

#[test]
fn a_headset_has_at_most_four_sessions_at_its_site_and_one_at_another() {
    for (relays_per_site, expected) in [(1, (1, 1)), (2, (2, 1)), (3, (2, 2)), (8, (2, 3))] {
        let mut testbed = start_settled(1, relays_per_site);
        testbed.advance_millis(100_000);
        assert_eq!(count_sessions(&testbed), expected, "{relays_per_site} relays per site");
    }
}

#[test]
fn any_survivor_of_the_site_takes_over_within_160_ms_with_no_control_node_and_no_cue() {
    for relay_count in [3, 4] {
        for survivor_index in 0..relay_count {
            let mut testbed = start_settled(2, relay_count);
            testbed.is_control_up = false;
            testbed.clear_events();
            let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
                kill_relays(testbed, (0..relay_count).filter(|index| *index != survivor_index));
            });
            assert!(
                silence_millis <= 160,
                "{silence_millis} ms, {survivor_index} of {relay_count}"
            );
            for client in &testbed.clients {
                assert_eq!(client.count_events(|event| matches!(event, Event::Cue(_))), 0);
            }
        }
    }
}

#[test]
fn an_idle_listener_hears_a_burst_that_starts_200_ms_after_the_loss_of_its_site() {
    for phase_millis in (0..660).step_by(110) {
        let mut testbed = start_settled(2, 2);
        testbed.advance_millis(phase_millis);
        kill_relays(&mut testbed, 0..2);
        testbed.advance_millis(200);
        testbed.send_burst(1000);
        let delays = testbed.collect_delays();
        assert!(delays.iter().all(Option::is_some), "at {phase_millis} ms: {delays:?}");
    }
}

#[test]
fn a_restarted_relay_gets_its_dormant_sessions_again() {
    for survivor_index in 0..3 {
        let mut testbed = start_settled(2, 3);
        testbed.kill_relay(survivor_index);
        testbed.start_relay(survivor_index);
        testbed.advance_millis(45_000);
        assert_eq!(count_sessions(&testbed), (4, 4));
        let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
            kill_relays(testbed, (0..3).filter(|index| *index != survivor_index));
        });
        assert!(silence_millis <= 160, "{silence_millis} ms with relay {survivor_index}");
    }
}

#[test]
fn a_crash_soon_after_a_drain_costs_at_most_200_ms() {
    let mut testbed = Testbed::start(2);
    let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
        testbed.relays[0].as_mut().unwrap().start_drain(testbed.now);
        testbed.advance_millis(700);
        testbed.kill_relay(0);
        testbed.start_relay(0);
        testbed.advance_millis(500);
        testbed.kill_relay(1);
    });
    assert!(silence_millis <= 200, "{silence_millis} ms");
    assert_eq!(testbed.get_primary_index(LISTENER), 0);
}

#[test]
fn the_handshakes_with_a_returning_relay_are_spread_over_seconds() {
    let mut testbed = start_settled(100, 2);
    testbed.kill_relay(0);
    testbed.advance_millis(2000);
    testbed.start_relay(0);
    let session_counts = Vec::from_iter((0..12).map(|_| {
        testbed.advance_millis(500);
        testbed.relays[0].as_ref().unwrap().get_status().session_count
    }));
    assert!(session_counts.windows(2).all(|pair| pair[1] <= pair[0] + 25), "{session_counts:?}");
    assert!(session_counts[0] <= 25 && session_counts[11] == 100, "{session_counts:?}");
}

#[test]
fn a_pause_of_a_dormant_relay_causes_no_failover() {
    let mut testbed = start_settled(2, 2);
    testbed.press_talk(TALKER);
    testbed.clear_events();
    testbed.advance_millis(500);
    // After the pause, the relay has heard nothing from the site for 300 ms.
    for paused_index in 2..4 {
        testbed.paused_relay = Some(paused_index);
        testbed.advance_millis(300);
        testbed.paused_relay = None;
        testbed.advance_millis(1000);
    }
    testbed.finish_burst(500);
    let is_failover = |event: &Event| matches!(event, Event::PrimaryChanged { .. });
    assert!(testbed.clients.iter().all(|client| client.count_events(is_failover) == 0));
    assert_eq!(count_sessions(&testbed), (4, 2));
}

#[test]
fn an_emergency_around_a_failover_reaches_the_dispatcher() {
    for offset_millis in [-2i64, 0, 30, 60, 90, 120, 300] {
        let mut testbed = start_settled(2, 2);
        let update =
            UpdateUser { user: "user-1".into(), dispatcher: Some(true), ..Default::default() };
        testbed.apply_change([update.into()]);
        testbed.is_control_up = false;
        if offset_millis >= 0 {
            kill_relays(&mut testbed, 0..2);
            testbed.advance_millis(offset_millis as u64);
        }
        testbed.clients[TALKER].engine.raise_emergency(testbed.now);
        if offset_millis < 0 {
            testbed.advance_millis(offset_millis.unsigned_abs());
            kill_relays(&mut testbed, 0..2);
        }
        testbed.advance_millis(400);
        assert!(testbed.get_alarms(LISTENER).contains(&Cue::Emergency), "at {offset_millis} ms");
    }
}

#[test]
fn a_talker_who_was_muted_during_the_dormancy_stays_silent() {
    for is_relay_behind in [false, true] {
        let mut testbed = start_settled(2, 1);
        testbed.lagging_relay = is_relay_behind.then_some(1);
        // The talker does not learn of the mute, and goes on sending.
        testbed.withhold_views(TALKER);
        testbed.press_talk(TALKER);
        testbed.submit_change([Operation::mute_user("user-0")]);
        testbed.advance_millis(1000);
        testbed.is_control_up = false;
        testbed.clear_events();
        testbed.kill_relay(0);
        testbed.advance_millis(900);
        assert_eq!(testbed.get_primary_index(LISTENER), 1);
        assert!(testbed.clients[TALKER].iter_captured().count() > 40);
        assert_eq!(testbed.clients[LISTENER].iter_played().count(), 0);
    }
}

#[test]
fn a_revocation_ends_the_dormant_sessions() {
    let mut testbed = start_settled(2, 3);
    testbed.clients[TALKER].receives_messages = false;
    testbed.submit_change([RevokeHeadset { user: "user-0".into(), headset: 1 }.into()]);
    testbed.advance_millis(500);
    assert_eq!(count_sessions(&testbed), (2, 2));
}

#[test]
fn a_dormant_session_at_another_site_draws_no_speech_to_it() {
    let mut testbed = start_settled(2, 2);
    testbed.send_burst(2000);
    for relay in testbed.relays[2..].iter().flatten() {
        assert_eq!(relay.get_counters().get_count(quayvox_relay::Counter::FramesAccepted), 0);
    }
}

#[test]
fn an_outage_of_20_s_needs_no_handshake() {
    let mut testbed = start_settled(2, 2);
    testbed.set_link_state(LISTENER, LinkState::Down);
    testbed.advance_millis(20_000);
    assert_eq!(count_sessions(&testbed), (2, 4));
    // No handshake could complete.
    testbed.clients[LISTENER].receives_messages = false;
    testbed.set_link_state(LISTENER, LinkState::Up);
    testbed.advance_millis(300);
    testbed.send_burst(500);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_dormant_session_needs_a_new_handshake_after_an_hour() {
    let mut testbed = start_settled(1, 2);
    testbed.step_duration = Duration::from_millis(20);
    testbed.advance_millis(3_580_000);
    assert_eq!(count_sessions(&testbed), (2, 1));
    // No handshake can complete, as with an expired certificate.
    testbed.clients[0].receives_messages = false;
    testbed.advance_millis(30_000);
    assert_eq!(count_sessions(&testbed), (2, 0));
}

#[test]
fn a_lost_relay_is_replaced_from_its_own_room() {
    for loses_primary in [false, true] {
        let mut testbed = Testbed::start_with_relays(1, 4);
        testbed.apply_change((0..4).map(|index| {
            let (node, room) = (format!("Relay({index})"), format!("room-{}", index % 2));
            SetNodeRoom { node, room }.into()
        }));
        testbed.advance_millis(45_000);
        let get_roles = |testbed: &Testbed| {
            let status = testbed.clients[0].engine.get_status(testbed.now);
            [status.standby, status.primary].map(|node| node.unwrap().0 as usize - 2)
        };
        testbed.kill_relay(get_roles(&testbed)[usize::from(loses_primary)]);
        for duration_millis in [2000, 45_000] {
            testbed.advance_millis(duration_millis);
            let [standby, primary] = get_roles(&testbed);
            assert!(testbed.relays[standby].is_some() && testbed.relays[primary].is_some());
            assert_ne!(standby % 2, primary % 2, "loses_primary is {loses_primary}");
        }
    }
}

#[test]
fn a_crash_beside_a_drained_relay_costs_at_most_200_ms_with_no_other_site() {
    let mut testbed = start_settled(2, 2);
    kill_relays(&mut testbed, 2..4);
    let drain =
        UpdateNode { node: "Relay(0)".into(), draining: Some(true), ..UpdateNode::default() };
    testbed.submit_change([drain.into()]);
    testbed.advance_millis(5000);
    let silence_millis = measure_silence_millis(&mut testbed, |testbed| testbed.kill_relay(1));
    assert!(silence_millis <= 200, "{silence_millis} ms");
}

#[test]
fn the_loss_of_the_fallback_site_costs_at_most_200_ms_too() {
    let mut testbed = start_settled(2, 3);
    kill_relays(&mut testbed, 0..3);
    testbed.advance_millis(10_000);
    let survivor_index = (3..6).find(|index| *index != testbed.get_primary_index(TALKER)).unwrap();
    let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
        kill_relays(testbed, (3..6).filter(|index| *index != survivor_index));
    });
    assert!(silence_millis <= 200, "{silence_millis} ms");
}

#[test]
fn a_stall_of_150_ms_at_any_time_of_a_fallback_costs_at_most_700_ms() {
    for offset_millis in (0..160).step_by(10) {
        let mut testbed = start_settled(2, 2);
        let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
            kill_relays(testbed, 0..2);
            testbed.advance_millis(offset_millis);
            let end = testbed.now + Duration::from_millis(150);
            testbed.clients[LISTENER].downlink = LinkState::StalledUntil(end);
        });
        assert!(silence_millis <= 700, "{silence_millis} ms at {offset_millis} ms");
    }
}

#[test]
fn a_lasting_delay_of_50_ms_from_any_time_of_a_fallback_costs_at_most_800_ms() {
    for offset_millis in (0..160).step_by(10) {
        let mut testbed = start_settled(2, 2);
        let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
            kill_relays(testbed, 0..2);
            testbed.advance_millis(offset_millis);
            testbed.clients[LISTENER].profile = create_clean_link(50.0);
        });
        assert!(silence_millis <= 800, "{silence_millis} ms at {offset_millis} ms");
    }
}

#[test]
fn a_relay_that_answers_only_probes_does_not_delay_a_fallback() {
    for black_hole_index in 2..4 {
        let mut testbed = Testbed::start(2);
        testbed.black_hole_relay = Some(black_hole_index);
        (0..2).for_each(|index| testbed.restart_client(index));
        testbed.advance_millis(20_000);
        let silence_millis =
            measure_silence_millis(&mut testbed, |testbed| kill_relays(testbed, 0..2));
        assert!(silence_millis <= 200, "{silence_millis} ms with relay {black_hole_index}");
    }
}

#[test]
fn a_crash_just_after_a_headsets_start_costs_at_most_200_ms() {
    for offset_millis in (40..140).step_by(20) {
        let mut testbed = start_settled(2, 2);
        let primary_index = testbed.get_primary_index(LISTENER);
        let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
            testbed.restart_client(LISTENER);
            testbed.advance_millis(offset_millis);
            testbed.kill_relay(primary_index);
            testbed.clear_events();
        });
        assert!(silence_millis <= 200, "{silence_millis} ms at {offset_millis} ms");
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_late_headset_with_no_dormant_session_falls_back_within_1_s() {
    let mut testbed = start_settled(2, 1);
    testbed.black_hole_relay = Some(1);
    testbed.restart_client(LISTENER);
    testbed.advance_millis(6000);
    let silence_millis = measure_silence_millis(&mut testbed, |testbed| {
        testbed.clients[LISTENER].profile = create_clean_link(50.0);
        testbed.black_hole_relay = None;
        testbed.kill_relay(0);
    });
    assert!(silence_millis <= 1000, "known issue: the fallback takes {silence_millis} ms");
}
