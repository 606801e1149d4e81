//! Who is expected on a lift: across sign-ins, restarts and lost disks, and with released headsets.

use quayvox_headset::{Cue, DeviceFaults, StoredState, TalkMode};
use quayvox_routing::{Operation, SiteId};

use crate::supervision::{
    DRIVER, SIGNALLER, THIRD, count_member_cues, list_lost_members, move_to_crane, power_off,
    start_burst, start_lift, start_lift_with_two_listeners,
};
use crate::testbed::*;

/// Each relay of the first site stops, and then each starts on its disk.
fn restart_site(testbed: &mut Testbed) {
    (0..2).for_each(|index| testbed.kill_relay(index));
    (0..2).for_each(|index| testbed.start_relay_on_disk(index, testbed.relay_disks[index].clone()));
    testbed.advance_millis(10_000);
}

fn make_released(testbed: &mut Testbed, index: usize) {
    testbed.restart_client(index);
    testbed.clients[index].is_released = true;
    let mut mutator = RecordMutator::new(1);
    mutator.omits_run = true;
    testbed.clients[index].mutator = Some(mutator);
}

#[test]
fn a_sign_in_alarms_for_a_member_who_was_lost_before_it() {
    for is_first_sign_in in [true, false] {
        let mut testbed = start_lift(2, 0);
        testbed.add_badge_user("anna", "crane");
        let unit = testbed.add_pooled_device("unit");
        if !is_first_sign_in {
            testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
            testbed.advance_millis(3000);
            testbed.clients[unit].engine.sign_out(testbed.now).unwrap();
            testbed.advance_millis(1000);
        }
        testbed.set_link_state(DRIVER, LinkState::Down);
        testbed.advance_millis(5000);
        testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, unit), ["user-1"]);
    }
}

#[test]
fn an_unmute_during_an_outage_leaves_no_alarm_for_a_headset_that_only_listens() {
    for cut_index in [DRIVER, SIGNALLER] {
        let mut testbed = start_lift(2, 0);
        testbed.find_listeners(DRIVER);
        testbed.advance_millis(11_000);
        testbed.set_talk_mode(DRIVER, TalkMode::Off);
        testbed.apply_change([Operation::mute_user("user-1")]);
        testbed.set_link_state(cut_index, LinkState::Down);
        testbed.advance_millis(2500);
        testbed.apply_change([Operation::unmute_user("user-1")]);
        testbed.set_link_state(cut_index, LinkState::Up);
        testbed.advance_millis(5000);
        assert_eq!([SIGNALLER, DRIVER].map(|index| testbed.get_alarms(index)), [[], []]);
    }
}

#[test]
fn a_listener_is_warned_of_a_speaker_who_is_cut_off_during_a_call() {
    let mut testbed = start_lift(4, 0);
    testbed.apply_change([Operation::join_channel("user-1", "crane", true), move_to_crane(THIRD)]);
    testbed.clients[THIRD].engine.call_user(testbed.now, "user-3").unwrap();
    testbed.advance_millis(2000);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
}

#[test]
fn a_loss_and_a_power_off_survive_the_restart_of_all_relays_of_a_site() {
    for (is_planned, expected) in [(false, &["user-2"][..]), (true, &[])] {
        let mut testbed = start_lift(3, 0);
        if is_planned {
            power_off(&mut testbed, THIRD);
        }
        testbed.set_link_state(THIRD, LinkState::Down);
        testbed.advance_millis(2000);
        restart_site(&mut testbed);
        testbed.apply_change([move_to_crane(THIRD)]);
        testbed.advance_millis(1700);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), expected);
    }
}

#[test]
fn a_loss_is_kept_although_a_relay_or_a_line_fails_with_it() {
    for is_line in [false, true] {
        let mut testbed = start_lift(3, 0);
        testbed.set_link_state(THIRD, LinkState::Down);
        testbed.is_partitioned = is_line;
        testbed.kill_relay(0);
        testbed.advance_millis(5000);
        testbed.is_partitioned = false;
        testbed.start_relay(0);
        testbed.advance_millis(20_000);
        testbed.apply_change([move_to_crane(THIRD)]);
        testbed.advance_millis(1700);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-2"]);
    }
}

#[test]
fn a_joiner_of_a_channel_over_the_headset_limit_is_warned_of_a_lost_member() {
    let mut testbed = start_lift(36, 0);
    testbed.apply_change((THIRD..35).map(move_to_crane));
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(5000);
    testbed.apply_change([move_to_crane(35)]);
    testbed.advance_millis(1800);
    assert_eq!(list_lost_members(&testbed, 35), ["user-1"]);
}

#[test]
fn over_the_headset_limit_only_pairs_with_a_speaker_alarm_until_a_handover() {
    let mut testbed = start_lift(36, 0);
    let join = |index, listen_only| {
        Operation::join_channel(&format!("user-{index}"), "crane", listen_only)
    };
    testbed.apply_change((DRIVER..36).map(|index| join(index, true)));
    testbed.apply_change([Operation::leave_channel("user-2", "crew")]);
    testbed.advance_millis(2000);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
    assert_eq!(testbed.get_alarms(THIRD), []);
    testbed.apply_change([join(THIRD, false)]);
    testbed.advance_millis(1800);
    assert_eq!(list_lost_members(&testbed, THIRD), ["user-1"]);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(2000);
    assert!((3..36).all(|index| list_lost_members(&testbed, index) == ["user-0"]));
}

#[test]
fn a_failover_over_the_headset_limit_adopts_no_outdated_list() {
    let mut testbed = start_burst(35, 0);
    let first_primary = testbed.get_primary_index(SIGNALLER);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(2000);
    for relay_index in [first_primary, 1 - first_primary] {
        testbed.paused_relay = Some(relay_index);
        testbed.advance_millis(500);
        testbed.paused_relay = None;
        assert_eq!(testbed.get_primary_index(SIGNALLER), 1 - relay_index);
        testbed.set_link_state(DRIVER, LinkState::Up);
        testbed.advance_millis(5000);
        assert_eq!(testbed.get_alarms(SIGNALLER), []);
    }
    assert_eq!(count_member_cues(&testbed, SIGNALLER), [1, 0]);
}

#[test]
fn a_headset_that_has_lost_its_stored_run_is_expected_again() {
    let mut testbed = start_lift(3, 0);
    for _ in 0..3 {
        testbed.restart_client(DRIVER);
        testbed.advance_millis(1000);
    }
    power_off(&mut testbed, DRIVER);
    testbed.clients[DRIVER].stored_state = StoredState::default();
    testbed.restart_client(DRIVER);
    testbed.advance_millis(1000);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.apply_change([move_to_crane(THIRD)]);
    testbed.advance_millis(1700);
    for index in [SIGNALLER, THIRD] {
        assert_eq!(list_lost_members(&testbed, index), ["user-1"]);
    }
}

#[test]
fn an_acknowledgement_does_not_cover_a_later_loss_that_its_headset_missed() {
    let mut testbed = start_lift(2, 0);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(3000);
    testbed.clients[SIGNALLER].engine.acknowledge_alarms();
    testbed.advance_millis(100);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    for state in [LinkState::Up, LinkState::Down] {
        testbed.set_link_state(DRIVER, state);
        testbed.advance_millis(5000);
    }
    testbed.restart_client(SIGNALLER);
    testbed.advance_millis(3000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn a_running_member_expects_a_lost_one_for_longer_than_the_relays_do() {
    let mut testbed = start_lift_with_two_listeners();
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(320_000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-2"]);
    power_off(&mut testbed, DRIVER);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(2000);
    testbed.apply_change([Operation::join_channel("user-1", "crane", false)]);
    testbed.advance_millis(1700);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
}

#[test]
fn a_headset_that_was_replaced_during_the_observers_outage_gives_no_alarm_at_a_handover() {
    let mut testbed = start_lift_with_two_listeners();
    [DRIVER, THIRD].into_iter().for_each(|index| testbed.set_link_state(index, LinkState::Down));
    testbed.advance_millis(3000);
    testbed.add_second_headset(THIRD);
    testbed.advance_millis(16_000);
    testbed.set_link_state(DRIVER, LinkState::Up);
    testbed.advance_millis(10_000);
    testbed.apply_change([Operation::join_channel("user-1", "crane", false)]);
    testbed.advance_millis(3000);
    assert_eq!(testbed.get_alarms(DRIVER), []);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-2"]);
}

#[test]
fn headsets_that_state_no_duty_and_get_flat_lists_alarm_for_a_loss_but_not_a_power_off() {
    for (client_count, is_planned) in [(3, false), (3, true), (35, false), (35, true)] {
        let mut testbed = start_lift(client_count, 0);
        [SIGNALLER, DRIVER].into_iter().for_each(|index| make_released(&mut testbed, index));
        testbed.apply_change((THIRD..client_count).map(move_to_crane));
        for _ in 0..2 {
            testbed.advance_millis(3000);
            assert_eq!([SIGNALLER, THIRD].map(|index| testbed.get_alarms(index)), [[], []]);
            if is_planned {
                power_off(&mut testbed, DRIVER);
            }
            testbed.set_link_state(DRIVER, LinkState::Down);
            testbed.advance_millis(2000);
            let expected = Vec::from_iter((!is_planned).then_some(Cue::MemberDropped));
            for index in [SIGNALLER, THIRD] {
                assert_eq!(testbed.get_alarms(index), expected, "{client_count} {index}");
            }
            make_released(&mut testbed, DRIVER);
        }
    }
}

#[test]
fn an_exit_that_reaches_one_relay_does_not_alarm_at_a_later_join() {
    for (relay_index, is_released) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut testbed = Testbed::start(2);
        if is_released {
            make_released(&mut testbed, DRIVER);
            testbed.advance_millis(2000);
        }
        testbed.paused_relay = Some(1 - relay_index);
        testbed.clients[DRIVER].engine.start_power_off(testbed.now);
        testbed.advance_millis(5);
        testbed.close_one_session(DRIVER, relay_index);
        testbed.paused_relay = None;
        testbed.advance_millis(20_000);
        testbed.apply_change([SIGNALLER, DRIVER].map(move_to_crane));
        testbed.advance_millis(4000);
        assert_eq!(testbed.get_alarms(SIGNALLER), [], "relay {relay_index}, {is_released}");
    }
}

#[test]
fn a_power_off_outside_a_lift_whose_closes_are_all_lost_does_not_alarm_at_a_join() {
    let mut testbed = Testbed::start(2);
    testbed.clients[DRIVER].engine.start_power_off(testbed.now);
    testbed.advance_millis(1000);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(20_000);
    testbed
        .apply_change(["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.advance_millis(4000);
    assert!(testbed.get_alarms(SIGNALLER).is_empty());
}

#[test]
fn a_headset_is_warned_of_a_lost_member_who_joined_during_its_restart() {
    let mut testbed = Testbed::start(3);
    testbed
        .apply_change(["user-0", "user-2"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(4000);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.apply_change([Operation::move_user("user-1", "crew", "crane")]);
    testbed.restart_client(SIGNALLER);
    testbed.advance_millis(5000);
    let counts = [SIGNALLER, 2]
        .map(|index| testbed.clients[index].engine.get_status(testbed.now).lost_members.len());
    assert_eq!(counts, [1, 1]);
}

/// The signaller and the driver may speak, and the others only listen.
fn start_crew(client_count: usize) -> Testbed {
    let mut testbed = start_lift(client_count, 0);
    testbed.apply_change((THIRD..client_count).flat_map(|index| {
        let name = &format!("user-{index}");
        [Operation::join_channel(name, "crane", true), Operation::leave_channel(name, "crew")]
    }));
    testbed.advance_millis(2000);
    testbed
}

#[test]
fn a_speaker_who_talks_as_soon_as_the_headset_starts_causes_no_alarm() {
    for client_count in [18, 35] {
        let mut testbed = start_crew(client_count);
        power_off(&mut testbed, DRIVER);
        testbed.advance_millis(2000);
        testbed.restart_client(DRIVER);
        testbed.set_talk_mode(DRIVER, TalkMode::OpenMicrophone);
        testbed.advance_millis(3000);
        assert!(testbed.clients[THIRD].iter_played().count() > 100);
        assert!((0..client_count).all(|index| count_member_cues(&testbed, index)[0] == 0));
    }
}

#[test]
fn a_headset_is_expected_although_it_and_its_relays_have_lost_its_run() {
    for site in [0, 1] {
        let mut testbed = start_lift(3, 0);
        testbed.clients[DRIVER].site = SiteId(site as u32);
        testbed.restart_client(DRIVER);
        testbed.advance_millis(3000);
        power_off(&mut testbed, DRIVER);
        testbed.advance_millis(1000);
        [2 * site, 2 * site + 1].into_iter().for_each(|index| testbed.kill_relay(index));
        [2 * site, 2 * site + 1].into_iter().for_each(|index| testbed.start_relay(index));
        testbed.advance_millis(12_000);
        testbed.clients[DRIVER].stored_state = StoredState::default();
        testbed.restart_client(DRIVER);
        testbed.advance_millis(4000);
        testbed.set_link_state(DRIVER, LinkState::Down);
        testbed.apply_change([move_to_crane(THIRD)]);
        testbed.advance_millis(1700);
        for index in [SIGNALLER, THIRD] {
            assert_eq!(list_lost_members(&testbed, index), ["user-1"], "site {site}, {index}");
        }
    }
}

#[test]
fn a_replaced_headset_alarms_a_speaker_until_that_is_acknowledged() {
    for is_muted_at_loss in [true, false] {
        let mut testbed = start_lift_with_two_listeners();
        if is_muted_at_loss {
            testbed.apply_change([Operation::mute_user("user-0")]);
        }
        testbed.set_link_state(THIRD, LinkState::Down);
        testbed.advance_millis(3000);
        testbed.add_second_headset(THIRD);
        testbed.advance_millis(18_000);
        if !is_muted_at_loss {
            testbed.apply_change([Operation::join_channel("user-0", "crane", true)]);
        }
        power_off(&mut testbed, SIGNALLER);
        testbed.restart_client(SIGNALLER);
        testbed.advance_millis(2000);
        testbed.apply_change([
            Operation::unmute_user("user-0"),
            Operation::join_channel("user-0", "crane", false),
        ]);
        testbed.advance_millis(1700);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-2"], "{is_muted_at_loss}");
    }
}

#[test]
fn an_acknowledged_device_fault_does_not_cover_a_later_one_that_the_member_missed() {
    let set_earpiece_lost = |testbed: &mut Testbed, is_earpiece_lost| {
        let faults = DeviceFaults { is_earpiece_lost, ..DeviceFaults::default() };
        testbed.clients[DRIVER].engine.set_device_faults(testbed.now, faults);
        testbed.advance_millis(2000);
    };
    for (client_count, is_restart) in [(3, true), (35, false)] {
        let mut testbed = start_crew(client_count);
        set_earpiece_lost(&mut testbed, true);
        testbed.clients[THIRD].engine.acknowledge_alarms();
        match is_restart {
            true => power_off(&mut testbed, THIRD),
            false => testbed.apply_change([Operation::join_channel("user-1", "crane", true)]),
        }
        [false, true].into_iter().for_each(|is_lost| set_earpiece_lost(&mut testbed, is_lost));
        match is_restart {
            true => testbed.restart_client(THIRD),
            false => testbed.apply_change([Operation::join_channel("user-1", "crane", false)]),
        }
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, THIRD), ["user-1"], "{client_count}");
    }
}

#[test]
fn a_device_that_is_cut_off_at_any_instant_of_its_sign_in_is_expected_if_it_unlocks() {
    let mut unlocked_count = 0;
    for delay_ms in (0..60).step_by(3) {
        let mut testbed = start_lift(2, 0);
        testbed.add_badge_user("anna", "crane");
        let unit = testbed.add_pooled_device("unit");
        testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
        testbed.advance_millis(delay_ms);
        testbed.clients[unit].uplink = LinkState::Down;
        testbed.advance_millis(2200);
        if !testbed.clients[unit].engine.is_signed_out() {
            assert_eq!(list_lost_members(&testbed, SIGNALLER), ["anna"], "after {delay_ms} ms");
            unlocked_count += 1;
        }
    }
    assert!((1..20).contains(&unlocked_count), "{unlocked_count} of 20 sign-ins completed");
}

#[test]
fn a_listener_is_warned_of_the_only_speaker_who_is_lost_while_only_listening() {
    let mut testbed = start_lift_with_two_listeners();
    testbed.set_talk_mode(SIGNALLER, TalkMode::Off);
    testbed.advance_millis(2000);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn a_return_and_a_power_off_behind_a_partition_do_not_alarm_at_a_later_join() {
    use quayvox_routing::{HeadsetId, SiteId};
    let mut testbed = Testbed::start(2);
    testbed.clients[DRIVER] = testbed.create_client(DRIVER, HeadsetId(1), SiteId(1));
    testbed.restart_client(DRIVER);
    testbed.advance_millis(5000);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(4000);
    testbed.is_partitioned = true;
    // This ends the connections between the sites, as a real partition does.
    for index in [2, 3] {
        testbed.kill_relay(index);
        testbed.start_relay_on_disk(index, testbed.relay_disks[index].clone());
    }
    testbed.advance_millis(30_000);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(5000);
    power_off(&mut testbed, DRIVER);
    testbed.advance_millis(1000);
    testbed.is_partitioned = false;
    testbed.advance_millis(15_000);
    assert_eq!(testbed.get_alarms(SIGNALLER), []);
    testbed
        .apply_change(["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.advance_millis(4000);
    assert_eq!(testbed.get_alarms(SIGNALLER), []);
}

#[test]
fn a_relay_that_starts_on_an_old_disk_does_not_renew_a_loss() {
    let mut testbed = start_lift(3, 0);
    testbed.advance_millis(2000);
    let old_disk = testbed.relay_disks[0].clone();
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(290_000);
    testbed.kill_relay(0);
    testbed.start_relay_on_disk(0, old_disk);
    testbed.advance_millis(20_000);
    testbed.apply_change([move_to_crane(THIRD)]);
    testbed.advance_millis(3000);
    assert_eq!([SIGNALLER, DRIVER].map(|index| testbed.get_alarms(index)), [[], []]);
}

#[test]
fn an_acknowledgement_under_the_link_alarm_lasts_until_the_link_returns() {
    let mut testbed = start_lift(2, 0);
    for index in [DRIVER, SIGNALLER] {
        testbed.set_link_state(index, LinkState::Down);
        testbed.advance_millis(3000);
    }
    testbed.clients[SIGNALLER].engine.acknowledge_alarms();
    testbed.advance_millis(1000);
    assert_eq!(testbed.get_alarms(SIGNALLER), [Cue::LinkLost]);
    testbed.set_link_state(SIGNALLER, LinkState::Up);
    testbed.advance_millis(5000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn a_sign_out_beside_the_users_own_headset_gives_no_alarm_with_flat_lists() {
    let mut testbed = start_lift(2, 0);
    make_released(&mut testbed, SIGNALLER);
    testbed.assign_badge("user-1", "badge");
    let unit = testbed.add_pooled_device("unit");
    testbed.clients[unit].engine.sign_in(testbed.now, "badge").unwrap();
    testbed.advance_millis(3000);
    testbed.is_control_up = false;
    testbed.clients[unit].engine.sign_out(testbed.now).unwrap();
    testbed.advance_millis(200);
    testbed.is_control_up = true;
    testbed.advance_millis(8000);
    assert_eq!(count_member_cues(&testbed, SIGNALLER)[0], 0);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn the_alarm_for_the_last_speaker_outlasts_a_restart_or_outage_that_brings_no_successor() {
    for is_restart in [true, false] {
        let mut testbed = start_lift(3, 0);
        testbed.apply_change([
            Operation::join_channel("user-1", "crane", true),
            Operation::join_channel("user-2", "crane", false),
        ]);
        testbed.clients[THIRD].engine.select_channel(CREW).unwrap();
        testbed.send_burst(1000);
        power_off(&mut testbed, SIGNALLER);
        testbed.advance_millis(2000);
        match is_restart {
            true => testbed.restart_client(THIRD),
            false => testbed.set_link_state(DRIVER, LinkState::Down),
        }
        testbed.advance_millis(2500);
        testbed.set_link_state(DRIVER, LinkState::Up);
        testbed.advance_millis(4000);
        assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"], "{is_restart}");
        testbed.clients[THIRD].engine.select_channel(CRANE).unwrap();
        testbed.advance_millis(1000);
        assert_eq!(testbed.get_alarms(DRIVER), []);
    }
}

#[test]
fn muting_a_listening_headset_before_its_first_record_is_no_loss_of_the_last_speaker() {
    for unmuted_millis in (100..400).step_by(100) {
        let mut testbed = start_lift(2, 0);
        testbed.set_talk_mode(DRIVER, TalkMode::Off);
        testbed.apply_change([Operation::mute_user("user-1")]);
        testbed.advance_millis(12_000);
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1000);
        testbed.set_link_state(DRIVER, LinkState::Down);
        testbed.submit_change([Operation::unmute_user("user-1")]);
        testbed.advance_millis(unmuted_millis);
        testbed.submit_change([Operation::mute_user("user-1")]);
        testbed.advance_millis(100);
        testbed.set_link_state(DRIVER, LinkState::Up);
        testbed.advance_millis(3000);
        let lost_members = list_lost_members(&testbed, SIGNALLER);
        assert!(lost_members.is_empty(), "unmuted_millis is {unmuted_millis}");
    }
}
