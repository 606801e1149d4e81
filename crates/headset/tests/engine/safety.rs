//! Link, member and emergency alarms.

use quayvox_headset::{Cue, DeviceFaults, Event};
use quayvox_routing::operation::UpdateUser;
use quayvox_routing::{Operation, SiteId, UserId};

use crate::testbed::*;

const DISPATCHER: usize = 2;

fn appoint_dispatcher() -> Operation {
    UpdateUser { user: "user-2".into(), dispatcher: Some(true), ..UpdateUser::default() }.into()
}

#[test]
fn the_link_alarm_sounds_within_1100_ms_of_losing_either_direction_and_repeats() {
    for states in [(LinkState::Down, LinkState::Up), (LinkState::Up, LinkState::Down)] {
        let mut testbed = Testbed::start(2);
        testbed.use_reference_links();
        testbed.press_talk(TALKER);
        (testbed.clients[LISTENER].uplink, testbed.clients[LISTENER].downlink) = states;
        let count_alarms =
            |testbed: &Testbed| testbed.clients[LISTENER].find_cue_times(Cue::LinkLost).len();
        testbed.advance_millis(1100);
        assert_eq!(count_alarms(&testbed), 1);
        testbed.advance_millis(6000);
        assert_eq!(count_alarms(&testbed), 3);
        testbed.clients[LISTENER].engine.acknowledge_alarms();
        testbed.advance_millis(6000);
        assert_eq!(count_alarms(&testbed), 3);
        testbed.set_link_state(LISTENER, LinkState::Up);
        testbed.advance_millis(200);
        assert_eq!(testbed.clients[LISTENER].find_cue_times(Cue::LinkRestored).len(), 1);
        assert_eq!(testbed.clients[LISTENER].engine.get_counters().link_alarm_count, 1);
    }
}

#[test]
fn the_link_alarm_sounds_within_1_s_of_a_cut_at_any_time_between_two_pings() {
    for offset_millis in (0..700).step_by(50) {
        let mut testbed = Testbed::start(1);
        testbed.advance_millis(2000 + offset_millis);
        testbed.set_link_state(0, LinkState::Down);
        testbed.advance_millis(1005);
        assert_eq!(testbed.get_alarms(0), [Cue::LinkLost], "offset_millis is {offset_millis}");
    }
}

#[test]
fn the_link_alarm_sounds_if_no_relay_is_ever_reached() {
    let mut testbed = Testbed::start(1);
    testbed.restart_client(0);
    testbed.set_link_state(0, LinkState::Down);
    testbed.advance_millis(3100);
    assert_eq!(testbed.clients[0].find_cue_times(Cue::LinkLost).len(), 1);
}

#[test]
fn a_talker_is_told_when_no_one_is_listening() {
    let mut testbed = Testbed::start(2);
    let count_cues =
        |testbed: &Testbed| testbed.clients[TALKER].find_cue_times(Cue::NoListeners).len();
    testbed.press_talk(TALKER);
    testbed.advance_millis(500);
    assert_eq!(count_cues(&testbed), 0);
    testbed.set_link_state(LISTENER, LinkState::Down);
    testbed.finish_burst(3000);
    assert_eq!(count_cues(&testbed), 1);
    testbed.send_burst(200);
    assert_eq!(count_cues(&testbed), 2);
}

#[test]
fn a_dropped_member_of_a_safety_critical_channel_is_reported_but_a_relay_crash_is_not() {
    let mut testbed = Testbed::start_with_relays(2, 3);
    testbed.use_reference_links();
    testbed
        .apply_change(["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.advance_millis(1000);
    testbed.kill_relay(testbed.get_primary_index(TALKER));
    testbed.advance_millis(5000);
    assert_eq!(testbed.clients[LISTENER].find_cue_times(Cue::MemberDropped), []);

    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(testbed.get_alarms(LISTENER), [Cue::MemberDropped]);
    testbed.set_link_state(TALKER, LinkState::Up);
    testbed.advance_millis(1000);
    assert_eq!(testbed.get_alarms(LISTENER), []);

    // A member who can send but no longer hears has dropped out too.
    testbed.clients[TALKER].downlink = LinkState::Down;
    testbed.advance_millis(2000);
    assert_eq!(testbed.get_alarms(LISTENER), [Cue::MemberDropped]);
}

#[test]
fn a_device_fault_warns_a_safety_critical_channel_on_any_site_and_after_reattaching() {
    for (site, is_microphone_lost) in [(0, true), (0, false), (1, true), (1, false)] {
        let faults = DeviceFaults {
            is_microphone_lost,
            is_earpiece_lost: !is_microphone_lost,
            ..Default::default()
        };
        let mut testbed = Testbed::start(2);
        testbed.clients[TALKER].site.0 = site;
        testbed.restart_client(TALKER);
        testbed.use_reference_links();
        testbed.apply_change(
            ["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")),
        );
        testbed.advance_millis(3000);
        testbed.clients[TALKER].engine.set_device_faults(testbed.now, faults);
        testbed.advance_millis(1000);
        assert_eq!(testbed.get_alarms(LISTENER), [Cue::MemberDropped]);

        testbed.set_link_state(TALKER, LinkState::Down);
        testbed.advance_millis(20_000);
        testbed.set_link_state(TALKER, LinkState::Up);
        testbed.advance_millis(10_000);
        assert!(testbed.clients[TALKER].engine.is_ready());
        assert_eq!(testbed.get_alarms(LISTENER), [Cue::MemberDropped]);

        // A member without a microphone still listens.
        testbed.press_talk(LISTENER);
        testbed.advance_millis(100);
        let cue_count = testbed.clients[LISTENER].find_cue_times(Cue::NoListeners).len();
        assert_eq!(cue_count, usize::from(faults.is_earpiece_lost));

        testbed.clients[TALKER].engine.set_device_faults(testbed.now, DeviceFaults::default());
        testbed.advance_millis(1000);
        assert_eq!([TALKER, LISTENER].map(|index| testbed.get_alarms(index)), [[], []]);
    }
}

#[test]
fn a_device_fault_that_precedes_either_members_join_warns_a_safety_critical_channel() {
    for (site, is_microphone_lost) in [(0, true), (0, false), (1, true), (1, false)] {
        for join_order in [["user-0", "user-1"], ["user-1", "user-0"]] {
            let faults = DeviceFaults {
                is_microphone_lost,
                is_earpiece_lost: !is_microphone_lost,
                ..Default::default()
            };
            let mut testbed = Testbed::start(2);
            testbed.clients[TALKER].site.0 = site;
            testbed.restart_client(TALKER);
            testbed.clients[TALKER].engine.set_device_faults(testbed.now, faults);
            testbed.advance_millis(1000);
            for user in join_order {
                testbed.apply_change([Operation::move_user(user, "crew", "crane")]);
            }
            testbed.advance_millis(1000);
            assert_eq!(testbed.get_alarms(LISTENER), [Cue::MemberDropped]);

            testbed.clients[LISTENER].engine.acknowledge_alarms();
            testbed.kill_relay(testbed.get_primary_index(LISTENER));
            testbed.advance_millis(4000);
            assert_eq!(testbed.clients[LISTENER].find_cue_times(Cue::MemberDropped).len(), 1);
        }
    }
}

#[test]
fn a_site_partition_sounds_the_unreachable_alarm_until_it_heals() {
    let mut testbed = Testbed::start(2);
    testbed.clients[TALKER].site.0 = 1;
    testbed.restart_client(TALKER);
    testbed.advance_millis(3000);
    testbed.is_partitioned = true;
    testbed.advance_millis(3000);
    assert_eq!(testbed.get_alarms(LISTENER), [Cue::MembersUnreachable]);
    testbed.is_partitioned = false;
    testbed.advance_millis(3000);
    assert_eq!(testbed.get_alarms(LISTENER), []);
}

#[test]
fn a_muted_users_emergency_arrives_through_a_relay_crash_without_control() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([
        appoint_dispatcher(),
        Operation::leave_channel("user-2", "crew"),
        Operation::mute_user("user-0"),
    ]);
    testbed.is_control_up = false;
    testbed.kill_relay(testbed.get_primary_index(TALKER));
    testbed.clients[TALKER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(500);
    for client in &testbed.clients {
        assert_eq!(
            client.count_events(
                |event| matches!(event, Event::Alert(alert) if alert.user_name == "user-0")
            ),
            1
        );
    }

    let alert = testbed.clients[DISPATCHER].engine.get_status(testbed.now).alerts[0].id;
    testbed.clients[LISTENER].engine.acknowledge_alarms();
    testbed.clients[LISTENER].engine.acknowledge_alert(testbed.now, alert);
    testbed.advance_millis(9000);
    assert_eq!(testbed.clients[LISTENER].find_cue_times(Cue::Emergency).len(), 4);

    testbed.clients[DISPATCHER].engine.acknowledge_alert(testbed.now, alert);
    testbed.advance_millis(500);
    for index in 0..3 {
        assert_eq!(testbed.clients[index].find_cue_times(Cue::EmergencyAcknowledged).len(), 1);
        assert_eq!(testbed.get_alarms(index), []);
    }
}

#[test]
fn a_headset_that_was_offline_for_11_minutes_sounds_only_unacknowledged_emergencies() {
    for (is_acknowledged, expected) in [(true, vec![]), (false, vec![Cue::Emergency])] {
        let mut testbed = Testbed::start(3);
        testbed.apply_change([appoint_dispatcher()]);
        testbed.clients.iter_mut().for_each(|client| client.amplitude = 0.0);
        testbed.clients[TALKER].engine.raise_emergency(testbed.now);
        testbed.advance_millis(500);
        testbed.set_link_state(LISTENER, LinkState::Down);
        if is_acknowledged {
            let engine = &mut testbed.clients[DISPATCHER].engine;
            engine.acknowledge_alert(testbed.now, engine.get_status(testbed.now).alerts[0].id);
        }
        testbed.advance_millis(11 * 60_000);
        testbed.set_link_state(LISTENER, LinkState::Up);
        testbed.advance_millis(5000);
        assert_eq!(testbed.get_alarms(LISTENER), expected);
    }
}

/// Returns once the listener is at the other site.
fn start_two_sites() -> Testbed {
    let mut testbed = Testbed::start(2);
    testbed.clients[LISTENER].site.0 = 1;
    testbed.restart_client(LISTENER);
    testbed.advance_millis(3000);
    testbed
}

#[test]
fn the_unreachable_alarm_outlasts_a_restart_of_the_relays_but_not_the_partition() {
    let mut testbed = start_two_sites();
    testbed.is_partitioned = true;
    testbed.advance_millis(3000);
    for index in 0..2 {
        testbed.kill_relay(index);
        testbed.start_relay(index);
        testbed.advance_millis(6000);
        assert_eq!(testbed.get_alarms(TALKER), [Cue::MembersUnreachable]);
    }
    testbed.is_partitioned = false;
    testbed.advance_millis(5000);
    assert_eq!(testbed.get_alarms(TALKER), []);
}

#[test]
fn a_return_to_a_restarted_relay_gives_no_cue_for_a_listener_at_another_site() {
    let mut testbed = start_two_sites();
    testbed.wan_delay = std::time::Duration::from_millis(30);
    testbed.set_talk_mode(TALKER, quayvox_headset::TalkMode::OpenMicrophone);
    testbed.kill_relay(0);
    for round_index in 0..8 {
        testbed.kill_relay(1);
        testbed.advance_millis(3500 + 230 * round_index);
        testbed.clear_events();
        testbed.start_relay(1);
        testbed.advance_millis(5000);
        assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::NoListeners), []);
    }
}

#[test]
fn a_dispatcher_is_told_when_the_answer_to_an_emergency_cannot_reach_its_sender() {
    let mut testbed = Testbed::start(3);
    testbed.apply_change([appoint_dispatcher(), Operation::leave_channel("user-2", "crew")]);
    testbed.clients[DISPATCHER].site = SiteId(1);
    testbed.restart_client(DISPATCHER);
    testbed.advance_millis(2000);
    testbed.clients[TALKER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(100);
    testbed.clients[DISPATCHER].engine.answer_emergency(testbed.now, UserId(1)).unwrap();
    let count_cues = |testbed: &Testbed| {
        [TALKER, DISPATCHER]
            .map(|index| testbed.clients[index].find_cue_times(Cue::NoListeners).len())
    };
    testbed.press_talk(DISPATCHER);
    testbed.advance_millis(11_000);
    assert_eq!(count_cues(&testbed), [0, 0]);

    // The sender's crew still hears the answer.
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.advance_millis(5000);
    assert_eq!(count_cues(&testbed), [0, 1]);
    testbed.clients[DISPATCHER].engine.release_talk(testbed.now);
    testbed.advance_millis(500);
    assert_eq!(testbed.find_listeners(DISPATCHER), [LISTENER]);
    assert_eq!(count_cues(&testbed), [0, 2]);

    testbed.set_link_state(TALKER, LinkState::Up);
    testbed.advance_millis(5000);
    assert_eq!(testbed.find_listeners(DISPATCHER), [TALKER, LISTENER]);
    assert_eq!(count_cues(&testbed), [0, 2]);
}
