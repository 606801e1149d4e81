//! Speech or an alarm: a signaller and a driver in the safety-critical channel `crane`.

use std::time::Duration;

use quayvox_control::{Command, Request, Restore};
use quayvox_headset::{Cue, DeviceFaults, TalkMode};
use quayvox_routing::operation::{AddChannel, AddPatch, RevokeHeadset, UpdateChannel};
use quayvox_routing::{Operation, SiteId, UserId};

use crate::testbed::*;

pub const SIGNALLER: usize = TALKER;
pub const DRIVER: usize = LISTENER;
pub const THIRD: usize = 2;

/// The clients from `THIRD` on stay in `crew`. `offset_ms` varies the phase of the pings.
pub fn start_lift(client_count: usize, offset_ms: u64) -> Testbed {
    let mut testbed = Testbed::start(client_count);
    testbed.use_reference_links();
    testbed.apply_change([move_to_crane(SIGNALLER), move_to_crane(DRIVER)]);
    testbed.advance_millis(1000 + offset_ms);
    testbed.clear_events();
    testbed
}

pub fn move_to_crane(index: usize) -> Operation {
    Operation::move_user(&format!("user-{index}"), "crew", "crane")
}

/// Returns the names that the client's member alarm shows.
pub fn list_lost_members(testbed: &Testbed, index: usize) -> Vec<String> {
    let engine = &testbed.clients[index].engine;
    let status = engine.get_status(testbed.now);
    assert_eq!(status.alarms.contains(&Cue::MemberDropped), !status.lost_members.is_empty());
    let get_name = |(_, user): &(_, UserId)| engine.get_member_name(*user).unwrap().to_string();
    status.lost_members.iter().map(get_name).collect()
}

/// Returns how often the client sounded the member alarm, and the cue of a planned departure.
pub fn count_member_cues(testbed: &Testbed, index: usize) -> [usize; 2] {
    [Cue::MemberDropped, Cue::MemberLeft]
        .map(|cue| testbed.clients[index].find_cue_times(cue).len())
}

pub fn power_off(testbed: &mut Testbed, index: usize) {
    testbed.clients[index].engine.start_power_off(testbed.now);
    testbed.clients[index].engine.release_talk(testbed.now);
    while !testbed.clients[index].engine.is_power_off_complete(testbed.now) {
        testbed.advance_millis(1);
    }
    testbed.set_link_state(index, LinkState::Down);
}

fn assert_both_warned(testbed: &Testbed) {
    assert_eq!(list_lost_members(testbed, DRIVER), ["user-0"]);
    assert_eq!(list_lost_members(testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn a_change_that_cuts_a_burst_sounds_the_alarm_although_another_speaker_remains() {
    for operation in [
        Operation::mute_user("user-0"),
        Operation::join_channel("user-0", "crane", true),
        Operation::move_user("user-0", "crane", "crew"),
    ] {
        let mut testbed = start_lift(3, 0);
        testbed.apply_change([move_to_crane(THIRD)]);
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1000);
        testbed.apply_change([operation]);
        assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
        testbed.advance_millis(5000);
        assert_eq!(count_member_cues(&testbed, DRIVER), [2, 0]);
    }
}

#[test]
fn the_departure_of_the_last_other_speaker_sounds_the_alarm_only_in_a_channel_in_use() {
    let departures: [fn(&mut Testbed); 4] = [
        |testbed| power_off(testbed, SIGNALLER),
        |testbed| testbed.apply_change([Operation::mute_user("user-0")]),
        |testbed| testbed.apply_change([Operation::leave_channel("user-0", "crane")]),
        |testbed| {
            testbed.apply_change([RevokeHeadset { user: "user-0".into(), headset: 1 }.into()])
        },
    ];
    for depart in departures {
        for (pause_ms, expected) in [(2000, [2, 0]), (11_000, [0, 1])] {
            let mut testbed = start_lift(2, 0);
            testbed.send_burst(300);
            testbed.advance_millis(pause_ms);
            depart(&mut testbed);
            testbed.advance_millis(5000);
            assert_eq!(count_member_cues(&testbed, DRIVER), expected);
        }
    }
}

#[test]
fn a_listener_who_is_taken_out_of_a_burst_is_alarmed_unless_another_remains() {
    for (has_relief, expected) in [(false, vec!["user-0"]), (true, vec![])] {
        let mut testbed = start_lift(3, 0);
        if has_relief {
            testbed.apply_change([move_to_crane(THIRD)]);
        }
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1000);
        testbed.apply_change([Operation::move_user("user-1", "crane", "crew")]);
        assert_eq!(list_lost_members(&testbed, DRIVER), expected);
        testbed.advance_millis(10_000);
        assert_eq!(testbed.get_alarms(DRIVER), []);
    }
}

#[test]
fn a_power_off_that_cuts_a_burst_sounds_the_alarm() {
    let mut testbed = start_lift(3, 0);
    testbed.apply_change([move_to_crane(THIRD)]);
    testbed.press_talk(SIGNALLER);
    testbed.advance_millis(1000);
    power_off(&mut testbed, SIGNALLER);
    testbed.advance_millis(1000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn a_relief_and_a_listeners_departure_give_one_cue_each() {
    for offset_ms in (0..330).step_by(55) {
        let mut testbed = start_lift(5, offset_ms);
        testbed.apply_change(
            ["user-3", "user-4"].map(|user| Operation::join_channel(user, "crane", true)),
        );
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1000);
        power_off(&mut testbed, 3);
        testbed.apply_change([Operation::leave_channel("user-4", "crane")]);
        testbed.finish_burst(1000);
        testbed
            .apply_change([Operation::move_user("user-0", "crane", "crew"), move_to_crane(THIRD)]);
        testbed.advance_millis(5000);
        assert_eq!(count_member_cues(&testbed, DRIVER), [0, 3]);
        assert_eq!(count_member_cues(&testbed, THIRD), [0, 0]);
    }
}

#[test]
fn a_second_headset_does_not_stand_in_for_the_first() {
    let mut testbed = start_lift(2, 0);
    testbed.add_second_headset(SIGNALLER);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
    assert_eq!(testbed.get_alarms(2), []);
}

#[test]
fn a_round_trip_of_600_ms_warns_both_ends_and_one_of_160_ms_does_not() {
    for (delay_ms, expected) in
        [(300.0, [vec![Cue::LinkLost], vec![Cue::MemberDropped]]), (80.0, [vec![], vec![]])]
    {
        let mut testbed = start_lift(2, 0);
        testbed.clients[SIGNALLER].profile = create_clean_link(delay_ms);
        for _ in 0..10 {
            testbed.advance_millis(2000);
            assert_eq!([SIGNALLER, DRIVER].map(|index| testbed.get_alarms(index)), expected);
        }
    }
}

#[test]
fn speech_that_is_not_played_warns_both_ends_while_records_pass() {
    for offset_ms in (0..330).step_by(30) {
        let mut testbed = start_lift(2, offset_ms);
        // Each frame expires before it could leave this earpiece.
        testbed.clients[DRIVER].engine.set_device_delay(Duration::from_millis(400));
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(2000);
        assert_eq!(testbed.clients[DRIVER].iter_played().count(), 0);
        assert_both_warned(&testbed);
    }
}

#[test]
fn speech_that_is_two_thirds_lost_warns_both_ends_within_4_s() {
    for offset_ms in (0..330).step_by(30) {
        let mut testbed = start_lift(2, offset_ms);
        testbed.press_talk(SIGNALLER);
        for _ in 0..5 {
            testbed.clients[DRIVER].downlink = LinkState::Down;
            testbed.advance_millis(640);
            testbed.clients[DRIVER].downlink = LinkState::Up;
            testbed.advance_millis(160);
        }
        assert!(testbed.clients[DRIVER].iter_played().count() <= 200 / 3);
        assert_both_warned(&testbed);
    }
}

#[test]
fn a_cut_before_a_device_fault_is_detected_does_not_delay_the_alarm() {
    let faults = DeviceFaults { is_microphone_lost: true, ..DeviceFaults::default() };
    for offset_ms in (0..330).step_by(30) {
        let mut testbed = start_lift(2, offset_ms);
        testbed.advance_millis(100);
        testbed.clients[SIGNALLER].engine.set_suspected_faults(testbed.now, faults);
        testbed.advance_millis(1090);
        testbed.set_link_state(SIGNALLER, LinkState::Down);
        testbed.advance_millis(810);
        assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
    }
}

#[test]
fn repeated_digital_silence_of_900_ms_sounds_no_alarm() {
    let mut testbed = start_lift(2, 0);
    for index in 0..40 {
        for (is_microphone_lost, duration_ms) in [(true, 800), (false, 200 + 17 * index)] {
            let faults = DeviceFaults { is_microphone_lost, ..DeviceFaults::default() };
            testbed.clients[SIGNALLER].engine.set_suspected_faults(testbed.now, faults);
            testbed.advance_millis(duration_ms);
        }
    }
    assert_eq!([SIGNALLER, DRIVER].map(|index| count_member_cues(&testbed, index)), [[0, 0]; 2]);
}

#[test]
fn a_closed_gate_warns_both_ends() {
    let mut testbed = start_lift(2, 0);
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.withhold_views(DRIVER);
    testbed.apply_change([Operation::unmute_user("user-0")]);
    testbed.advance_millis(1700);
    assert_both_warned(&testbed);
}

#[test]
fn a_joiner_is_warned_of_a_present_member_whose_records_never_arrive() {
    let mut testbed = start_lift(3, 0);
    testbed.clients[THIRD].receives_messages = false;
    testbed.apply_change([move_to_crane(THIRD)]);
    testbed.advance_millis(1700);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
}

#[test]
fn only_pairs_with_a_speaker_are_supervised_and_a_listener_is_named() {
    let mut testbed = start_lift(4, 0);
    // The fourth client has a speak right, and keeps `crew` selected.
    testbed.apply_change([
        Operation::join_channel("user-2", "crane", true),
        Operation::join_channel("user-3", "crane", false),
    ]);
    let faults = DeviceFaults { is_microphone_lost: true, ..DeviceFaults::default() };
    testbed.clients[THIRD].engine.set_device_faults(testbed.now, faults);
    testbed.advance_millis(3000);
    assert_eq!(count_member_cues(&testbed, DRIVER), [0, 0]);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
    assert_eq!(count_member_cues(&testbed, 3), [0, 0]);
}

#[test]
fn a_restarted_headset_still_misses_a_lost_member_until_that_is_acknowledged() {
    let mut testbed = start_lift(2, 0);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(20_000);
    for expected in [vec!["user-0"], vec![]] {
        testbed.restart_client(DRIVER);
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, DRIVER), expected);
        testbed.clients[DRIVER].engine.acknowledge_alarms();
        testbed.advance_millis(500);
    }
}

#[test]
fn a_restarted_headset_learns_of_a_power_off_that_it_missed() {
    let mut testbed = start_lift(2, 0);
    testbed.set_link_state(DRIVER, LinkState::Down);
    power_off(&mut testbed, SIGNALLER);
    testbed.advance_millis(20_000);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(5000);
    testbed.restart_client(SIGNALLER);
    testbed.advance_millis(5000);
    assert_eq!([SIGNALLER, DRIVER].map(|index| count_member_cues(&testbed, index)[0]), [0, 0]);
}

#[test]
fn a_channel_at_or_over_the_headset_limit_alarms_only_for_a_lost_member() {
    for (user_count, has_second_headset) in [(32, false), (32, true), (34, false)] {
        let mut testbed = start_lift(user_count, 0);
        testbed.apply_change((THIRD..user_count).map(move_to_crane));
        if has_second_headset {
            testbed.add_second_headset(THIRD);
        }
        testbed.advance_millis(4000);
        assert!((0..user_count).all(|index| count_member_cues(&testbed, index) == [0, 0]));
        testbed.set_link_state(SIGNALLER, LinkState::Down);
        for _ in 0..3 {
            testbed.advance_millis(2000);
            assert!(
                (DRIVER..user_count).all(|index| list_lost_members(&testbed, index) == ["user-0"])
            );
        }
    }
}

#[test]
fn records_of_100_channels_span_several_datagrams() {
    let mut testbed = start_lift(2, 0);
    testbed.apply_change((0..100).map(|index| format!("lift-{index}")).flat_map(|name| {
        let joins = ["user-0", "user-1"].map(|user| Operation::join_channel(user, &name, false));
        let channel = AddChannel { name, safety_critical: true, ..AddChannel::default() };
        std::iter::once(channel.into()).chain(joins)
    }));
    let engine = &mut testbed.clients[SIGNALLER].engine;
    engine.select_channel(engine.get_view().unwrap().channels[100].id).unwrap();
    testbed.advance_millis(10_000);
    assert_eq!([SIGNALLER, DRIVER].map(|index| count_member_cues(&testbed, index)), [[0, 0]; 2]);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"; 2]);
}

#[test]
fn the_link_alarm_sounds_while_pings_pass_and_messages_do_not() {
    for (raises_emergency, deadline_ms) in [(true, 2000), (false, 12_000)] {
        let mut testbed = Testbed::start(1);
        testbed.clients[0].receives_messages = false;
        if raises_emergency {
            testbed.clients[0].engine.raise_emergency(testbed.now);
        }
        testbed.advance_millis(deadline_ms);
        assert_eq!(testbed.get_alarms(0), [Cue::LinkLost]);
        testbed.clients[0].receives_messages = true;
        testbed.advance_millis(100);
        assert_eq!(testbed.clients[0].find_cue_times(Cue::LinkRestored).len(), 1);
    }
}

#[test]
fn a_link_that_drops_only_large_datagrams_warns_a_silent_lift() {
    let mut testbed = start_lift(2, 0);
    testbed.clients[DRIVER].max_datagram_size = 120;
    testbed.advance_millis(2000);
    assert_eq!(
        [SIGNALLER, DRIVER].map(|index| testbed.get_alarms(index)),
        [[Cue::MemberDropped], [Cue::LinkLost]]
    );
}

#[test]
fn the_link_alarm_sounds_on_any_channel_while_pings_pass_and_speech_does_not() {
    for index in [TALKER, LISTENER] {
        let mut testbed = Testbed::start(2);
        testbed.clients[index].max_datagram_size = 100;
        testbed.advance_millis(3000);
        assert_eq!(testbed.clients[index].find_cue_times(Cue::LinkLost), []);
        testbed.press_talk(TALKER);
        testbed.advance_millis(4000);
        assert_eq!(testbed.get_alarms(index), [Cue::LinkLost]);
    }
}

#[test]
fn a_burst_continues_after_a_mute_and_an_unmute_that_no_view_showed() {
    let mut testbed = start_lift(2, 0);
    testbed.press_talk(SIGNALLER);
    testbed.advance_millis(500);
    let (old_stamp, _) = testbed.clients[SIGNALLER].iter_captured().next().unwrap();
    let muted_at = testbed.now;
    testbed.apply_change([Operation::mute_user("user-0"), Operation::unmute_user("user-0")]);
    testbed.clear_events();

    // Buffered audio from before the mute must not get the new grant.
    testbed.clients[SIGNALLER].engine.capture_encoded(muted_at, &[], false);
    testbed.advance_millis(3000);
    let captured = Vec::from_iter(testbed.clients[SIGNALLER].iter_captured());
    assert!(captured.iter().all(|(stamp, captured_at)| {
        stamp.route.grant > old_stamp.route.grant && *captured_at >= muted_at
    }));
    let played_count = testbed.clients[DRIVER].iter_played().count();
    assert!(played_count >= 140, "{played_count} of 150 frames played");
}

#[test]
fn a_member_who_returns_from_another_channel_is_warned_of_a_listener_lost_meanwhile() {
    let mut testbed = start_lift(4, 0);
    testbed.apply_change([
        Operation::join_channel("user-2", "crane", true),
        Operation::join_channel("user-3", "crane", false),
    ]);
    testbed.advance_millis(3000);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(20_000);
    assert_eq!(count_member_cues(&testbed, 3), [0, 0]);
    testbed.clients[3].engine.select_channel(CRANE).unwrap();
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, 3), ["user-2"]);
}

/// Returns a lift of all clients, one second into the signaller's burst.
pub fn start_burst(client_count: usize, offset_ms: u64) -> Testbed {
    let mut testbed = start_lift(client_count, offset_ms);
    if client_count > THIRD {
        testbed.apply_change((THIRD..client_count).map(move_to_crane));
        testbed.advance_millis(2000);
    }
    testbed.press_talk(SIGNALLER);
    testbed.advance_millis(1000);
    testbed
}

/// Returns the request that returns to the current state in a new lineage, as 0.2.1 restored it.
pub fn take_backup(testbed: &Testbed) -> Request {
    let backup = testbed.control.get_state().encode().into();
    let restore = Command::Restore(Restore { backup, ..Restore::default() });
    Request { rules_version: 3, ..Request::new("restore", restore) }
}

#[test]
fn a_restart_that_cuts_a_burst_sounds_the_alarm_until_the_talker_is_heard() {
    for offset_ms in (0..330).step_by(110) {
        for is_orderly in [false, true] {
            let mut testbed = start_burst(3, offset_ms);
            if is_orderly {
                power_off(&mut testbed, SIGNALLER);
            }
            testbed.restart_client(SIGNALLER);
            for _ in 0..2 {
                testbed.advance_millis(2000);
                assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
            }
            testbed.send_burst(500);
            assert_eq!(testbed.get_alarms(DRIVER), []);
        }
    }
}

#[test]
fn a_burst_continues_across_a_restore_of_the_same_right() {
    for is_critical in [true, false] {
        let mut testbed = start_burst(2, 0);
        let (channel, safety_critical) = ("crane".into(), Some(is_critical));
        testbed.apply_change([
            UpdateChannel { channel, safety_critical, ..Default::default() }.into()
        ]);
        testbed.advance_millis(500);
        testbed.control.submit(testbed.now, take_backup(&testbed));
        testbed.advance_millis(4000);
        let played = testbed.clients[DRIVER].iter_played();
        let played_count = played.filter(|(stamp, _)| stamp.route.lineage.0 > 1).count();
        assert!(played_count >= 180, "{played_count} of 200 frames played");
        assert_eq!(count_member_cues(&testbed, DRIVER), [0, 0]);
    }
}

#[test]
fn a_restore_that_ends_a_burst_sounds_the_alarm() {
    let update = |channel: &str, name: &str, is_critical| UpdateChannel {
        channel: channel.into(),
        name: Some(name.into()),
        safety_critical: Some(is_critical),
        ..UpdateChannel::default()
    };
    for (name, is_critical) in [("berth", true), ("crane", false)] {
        let mut testbed = start_lift(2, 0);
        testbed.apply_change([update("crane", name, is_critical).into()]);
        let restore = take_backup(&testbed);
        testbed.apply_change([update(name, "crane", true).into()]);
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1000);
        testbed.control.submit(testbed.now, restore);
        testbed.advance_millis(2000);
        assert!(!testbed.clients[SIGNALLER].engine.is_talking());
        assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
    }
}

#[test]
fn listeners_who_are_taken_out_of_a_burst_together_are_alarmed() {
    for first_index in [DRIVER, SIGNALLER] {
        let mut testbed = start_burst(3, 0);
        let berth =
            AddChannel { name: "berth".into(), safety_critical: true, ..Default::default() };
        let moves = (first_index..3)
            .map(|index| Operation::move_user(&format!("user-{index}"), "crane", "berth"));
        testbed.apply_change(std::iter::once(berth.into()).chain(moves));
        testbed.advance_millis(700);
        for index in [DRIVER, THIRD] {
            assert_eq!(list_lost_members(&testbed, index), ["user-0"]);
        }
    }
}

#[test]
fn another_shared_channel_does_not_cancel_the_alarm_of_a_removed_listener() {
    let mut testbed = start_burst(2, 0);
    testbed.apply_change([
        AddChannel { name: "berth".into(), safety_critical: true, ..Default::default() }.into(),
        Operation::join_channel("user-0", "berth", false),
        Operation::join_channel("user-1", "berth", false),
    ]);
    testbed.apply_change([Operation::leave_channel("user-1", "crane")]);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn a_planned_departure_over_the_headset_limit_sounds_the_alarm_only_if_it_cuts_a_burst() {
    let departures: [fn(&mut Testbed, usize); 3] = [
        |testbed, index| {
            testbed.apply_change([Operation::leave_channel(&format!("user-{index}"), "crane")])
        },
        power_off,
        |testbed, index| {
            testbed
                .apply_change([RevokeHeadset { user: format!("user-{index}"), headset: 1 }.into()])
        },
    ];
    for (case_index, depart) in departures.into_iter().enumerate() {
        let mut testbed = start_burst(35, 0);
        depart(&mut testbed, 34);
        testbed.advance_millis(3000);
        assert!((0..34).all(|index| count_member_cues(&testbed, index)[0] == 0));
        depart(&mut testbed, SIGNALLER);
        testbed.advance_millis(1700);
        for index in DRIVER..34 {
            assert_eq!(
                list_lost_members(&testbed, index),
                ["user-0"],
                "case {case_index}, client {index}"
            );
        }
    }
}

#[test]
fn removing_a_lost_member_over_the_headset_limit_ends_the_alarm() {
    let mut testbed = start_burst(35, 0);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
    testbed.apply_change([Operation::leave_channel("user-2", "crane")]);
    assert_eq!(testbed.get_alarms(DRIVER), []);
}

#[test]
fn a_power_off_over_the_headset_limit_does_not_hide_the_failure_of_the_users_other_headset() {
    for delay_ms in [0, 1000] {
        let mut testbed = start_burst(35, 0);
        testbed.add_second_headset(DRIVER);
        power_off(&mut testbed, 35);
        testbed.advance_millis(delay_ms);
        testbed.set_link_state(DRIVER, LinkState::Down);
        for _ in 0..2 {
            testbed.advance_millis(2000);
            assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"], "delay_ms {delay_ms}");
        }
    }
}

#[test]
fn a_power_off_of_one_of_two_headsets_over_the_limit_alarms_only_if_it_cuts_a_burst() {
    for (index, expected) in [(35, vec![]), (SIGNALLER, vec!["user-0"])] {
        let mut testbed = start_burst(35, 0);
        testbed.add_second_headset(SIGNALLER);
        power_off(&mut testbed, index);
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, DRIVER), expected);
        assert_eq!(count_member_cues(&testbed, DRIVER), [expected.len(), 0]);
    }
}

#[test]
fn a_remaining_listener_prevents_the_alarm_of_a_removed_one_unless_its_earpiece_is_lost() {
    for is_earpiece_lost in [false, true] {
        let mut testbed = start_lift(3, 0);
        testbed.apply_change([Operation::join_channel("user-2", "crane", true)]);
        testbed.apply_change([Operation::join_channel("user-1", "crane", true)]);
        let faults =
            DeviceFaults { is_microphone_lost: true, is_earpiece_lost, ..DeviceFaults::default() };
        testbed.clients[THIRD].engine.set_device_faults(testbed.now, faults);
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(2000);
        testbed.apply_change([Operation::leave_channel("user-1", "crane")]);
        testbed.advance_millis(1000);
        assert_eq!(count_member_cues(&testbed, DRIVER)[0], usize::from(is_earpiece_lost));
    }
}

/// Returns a testbed in which a partition separates the two members of `crew`.
fn start_partition() -> Testbed {
    let mut testbed = Testbed::start(2);
    testbed.clients[LISTENER].site = SiteId(1);
    testbed.restart_client(LISTENER);
    testbed.advance_millis(3000);
    testbed.is_partitioned = true;
    testbed.advance_millis(2000);
    assert_eq!(testbed.get_alarms(TALKER), [Cue::MembersUnreachable]);
    testbed
}

#[test]
fn the_partition_alarm_ends_after_a_move_between_patched_channels() {
    let mut testbed = start_partition();
    testbed.apply_change([
        Operation::add_channel("yard"),
        AddPatch { channels: vec!["crew".into(), "yard".into()] }.into(),
        Operation::move_user("user-0", "crew", "yard"),
    ]);
    testbed.is_partitioned = false;
    testbed.advance_millis(3000);
    assert_eq!(testbed.get_alarms(TALKER), []);
}

#[test]
fn a_return_to_a_channel_does_not_adopt_the_report_of_the_earlier_membership() {
    let mut testbed = start_partition();
    testbed.apply_change([Operation::leave_channel("user-0", "crew")]);
    testbed.is_partitioned = false;
    testbed.advance_millis(3000);
    testbed.clear_events();
    testbed.apply_change([Operation::join_channel("user-0", "crew", false)]);
    assert_eq!(testbed.clients[TALKER].find_cue_times(Cue::MembersUnreachable), []);
}

#[test]
fn a_link_that_drops_only_large_datagrams_warns_both_ends_over_the_headset_limit() {
    for (client_count, max_datagram_size) in [(33, 100), (35, 120)] {
        let mut testbed = start_burst(client_count, 0);
        testbed.clients[DRIVER].max_datagram_size = max_datagram_size;
        testbed.advance_millis(1500);
        for _ in 0..10 {
            testbed.advance_millis(500);
            assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
            assert!(testbed.get_alarms(DRIVER).contains(&Cue::LinkLost));
        }
    }
}

#[test]
fn speech_that_is_not_played_over_the_headset_limit_warns_only_its_two_ends() {
    for offset_ms in (0..660).step_by(220) {
        let mut testbed = start_burst(35, 0);
        testbed.finish_burst(0);
        testbed.advance_millis(6000 + offset_ms);
        testbed.clients[DRIVER].engine.set_device_delay(Duration::from_millis(400));
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(2000);
        assert_both_warned(&testbed);
        testbed.clients[DRIVER].engine.set_device_delay(Duration::from_millis(5));
        testbed.finish_burst(6000);
        testbed.advance_millis(3000);
        assert!((0..35).all(|index| testbed.get_alarms(index).is_empty()));
        assert!((THIRD..35).all(|index| count_member_cues(&testbed, index) == [0, 0]));
    }
}

#[test]
fn a_restart_or_restore_that_cuts_a_burst_over_the_headset_limit_sounds_the_alarm() {
    for is_restore in [false, true] {
        let mut testbed = start_burst(35, 0);
        if is_restore {
            let restore = take_backup(&testbed);
            let (channel, name) = ("crane".into(), Some("berth".into()));
            testbed.finish_burst(0);
            testbed.apply_change([UpdateChannel { channel, name, ..Default::default() }.into()]);
            testbed.press_talk(SIGNALLER);
            testbed.advance_millis(1000);
            testbed.control.submit(testbed.now, restore);
        } else {
            testbed.restart_client(SIGNALLER);
        }
        for _ in 0..3 {
            testbed.advance_millis(2000);
            for index in DRIVER..35 {
                assert_eq!(list_lost_members(&testbed, index), ["user-0"], "{is_restore} {index}");
            }
        }
        testbed.clients[SIGNALLER].engine.release_talk(testbed.now);
        testbed.send_burst(1000);
        assert!((0..35).all(|index| testbed.get_alarms(index).is_empty()));
    }
}

#[test]
fn released_bursts_over_the_headset_limit_sound_no_alarm() {
    let mut testbed = start_burst(35, 0);
    for index in 0..12 {
        // This listener misses the last frames.
        testbed.clients[DRIVER].downlink = LinkState::Down;
        testbed.finish_burst(50);
        testbed.clients[DRIVER].downlink = LinkState::Up;
        testbed.advance_millis(index * 550);
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1500 - index * 120);
    }
    assert!((0..35).all(|index| count_member_cues(&testbed, index) == [0, 0]));
}

#[test]
fn a_second_headset_does_not_stand_in_for_the_first_over_the_headset_limit() {
    for (client_count, index, name) in
        [(35, DRIVER, "user-1"), (32, DRIVER, "user-1"), (35, SIGNALLER, "user-0")]
    {
        let mut testbed = start_burst(client_count, 0);
        testbed.add_second_headset(index);
        testbed.set_link_state(index, LinkState::Down);
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, THIRD), [name]);
        power_off(&mut testbed, client_count);
        testbed.advance_millis(5000);
        assert_eq!(list_lost_members(&testbed, THIRD), [name]);
        testbed.set_link_state(index, LinkState::Up);
        testbed.advance_millis(4000);
        assert_eq!(testbed.get_alarms(THIRD), []);
    }
}

#[test]
fn a_user_who_powers_both_headsets_off_over_the_limit_causes_no_alarm() {
    for delay_ms in [0, 5000] {
        let mut testbed = start_burst(35, 0);
        testbed.add_second_headset(DRIVER);
        power_off(&mut testbed, 35);
        testbed.advance_millis(delay_ms);
        power_off(&mut testbed, DRIVER);
        testbed.advance_millis(6000);
        assert_eq!(count_member_cues(&testbed, SIGNALLER), [0, 1]);
    }
}

#[test]
fn an_acknowledged_microphone_fault_hides_neither_a_cut_nor_an_earpiece_fault() {
    for (client_count, is_cut) in [(3, true), (3, false), (35, true), (35, false)] {
        let mut testbed = start_burst(client_count, 0);
        let mut faults = DeviceFaults { is_microphone_lost: true, ..DeviceFaults::default() };
        testbed.clients[DRIVER].engine.set_suspected_faults(testbed.now, faults);
        testbed.clients[DRIVER].engine.set_device_faults(testbed.now, faults);
        testbed.advance_millis(1000);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
        testbed.clients[SIGNALLER].engine.acknowledge_alarms();
        testbed.advance_millis(4000);
        assert_eq!(testbed.get_alarms(SIGNALLER), []);
        if is_cut {
            testbed.set_link_state(DRIVER, LinkState::Down);
        } else {
            faults.is_earpiece_lost = true;
            testbed.clients[DRIVER].engine.set_device_faults(testbed.now, faults);
        }
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"], "{client_count} {is_cut}");
    }
}

#[test]
fn a_speaker_who_only_listened_for_a_time_is_warned_of_a_listener_lost_meanwhile() {
    for is_mute in [true, false] {
        let mut testbed = start_lift(3, 0);
        testbed.apply_change([Operation::join_channel("user-2", "crane", true)]);
        testbed.advance_millis(3000);
        if is_mute {
            testbed.apply_change([Operation::mute_user("user-0")]);
        } else {
            testbed.set_talk_mode(SIGNALLER, TalkMode::Off);
        }
        testbed.set_link_state(THIRD, LinkState::Down);
        testbed.advance_millis(5000);
        testbed.apply_change([Operation::unmute_user("user-0")]);
        testbed.set_talk_mode(SIGNALLER, TalkMode::OpenMicrophone);
        testbed.advance_millis(1000);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-2"]);
    }
}

#[test]
fn an_emergency_that_cuts_a_burst_gives_each_listener_the_siren_or_the_member_alarm() {
    for (client_count, priority, expected) in
        [(3, false, Cue::Emergency), (3, true, Cue::MemberDropped), (35, true, Cue::MemberDropped)]
    {
        let mut testbed = start_burst(client_count, 0);
        testbed.finish_burst(0);
        let (channel, priority) = ("crane".into(), Some(priority));
        testbed.apply_change([UpdateChannel { channel, priority, ..Default::default() }.into()]);
        testbed.clients[SIGNALLER].engine.select_channel(CRANE).unwrap();
        testbed.press_talk(SIGNALLER);
        testbed.advance_millis(1000);
        testbed.clients[SIGNALLER].engine.raise_emergency(testbed.now);
        testbed.advance_millis(1400);
        assert_eq!(testbed.get_alarms(DRIVER), [expected]);
        testbed.clients[DRIVER].engine.acknowledge_alarms();
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, DRIVER), [""; 0]);
    }
}

#[test]
fn a_faulty_one_of_two_headsets_over_the_limit_alarms_again_for_a_cut_but_not_a_power_off() {
    let lost_counts = [true, false].map(|is_cut| {
        let mut testbed = start_burst(35, 0);
        testbed.add_second_headset(DRIVER);
        if !is_cut {
            power_off(&mut testbed, 35);
        }
        let faults = DeviceFaults { is_microphone_lost: true, ..DeviceFaults::default() };
        testbed.clients[DRIVER].engine.set_device_faults(testbed.now, faults);
        testbed.advance_millis(5000);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
        testbed.clients[SIGNALLER].engine.acknowledge_alarms();
        if !is_cut {
            power_off(&mut testbed, DRIVER);
        }
        testbed.set_link_state(DRIVER, LinkState::Down);
        testbed.advance_millis(2000);
        list_lost_members(&testbed, SIGNALLER).len()
    });
    assert_eq!(lost_counts, [1, 0]);
}

#[test]
fn an_emergency_just_after_a_release_gives_no_member_alarm() {
    let mut testbed = start_burst(3, 0);
    testbed.finish_burst(0);
    let (channel, priority) = ("crane".into(), Some(true));
    testbed.apply_change([UpdateChannel { channel, priority, ..Default::default() }.into()]);
    testbed.clients[SIGNALLER].engine.select_channel(CRANE).unwrap();
    testbed.press_talk(SIGNALLER);
    testbed.advance_millis(1000);
    testbed.clients[SIGNALLER].engine.release_talk(testbed.now);
    testbed.advance_millis(100);
    testbed.clients[SIGNALLER].engine.raise_emergency(testbed.now);
    testbed.advance_millis(1400);
    assert_eq!(testbed.get_alarms(DRIVER), []);
}

#[test]
fn the_talker_is_warned_of_a_lift_member_who_was_cut_off_before_the_join() {
    let mut testbed = Testbed::start(3);
    testbed.set_link_state(LISTENER, LinkState::Down);
    testbed.advance_millis(30_000);
    testbed.apply_change((0..3).map(move_to_crane));
    assert_eq!(testbed.find_listeners(TALKER), [2]);
    testbed.press_talk(TALKER);
    testbed.advance_millis(4000);
    assert!(!testbed.get_alarms(TALKER).is_empty(), "the talker has no alarm");
}

#[test]
fn a_joiner_alarms_the_lift_only_after_a_recent_loss_of_contact() {
    for (outage_ms, expected) in [(3000, &["user-2"][..]), (90_000, &["user-2"]), (400_000, &[])] {
        let mut testbed = Testbed::start(3);
        testbed.apply_change([SIGNALLER, DRIVER].map(move_to_crane));
        testbed.set_link_state(2, LinkState::Down);
        testbed.advance_millis(outage_ms);
        testbed.apply_change([Operation::join_channel("user-2", "crane", true)]);
        testbed.advance_millis(1700);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), expected, "after {outage_ms} ms");
        testbed.clients[SIGNALLER].engine.acknowledge_alarms();
        testbed.advance_millis(100);
        testbed.restart_client(SIGNALLER);
        testbed.advance_millis(5000);
        assert_eq!(testbed.get_alarms(SIGNALLER), []);
        testbed.set_link_state(2, LinkState::Up);
        testbed.advance_millis(15_000);
        assert_eq!(testbed.get_alarms(DRIVER), []);
    }
}

#[test]
fn a_short_pause_of_a_members_only_relay_gives_no_alarm_over_the_limit() {
    let mut testbed = start_burst(35, 0);
    // The driver cannot attach to the restarted relay, and has no other site.
    (2..4).for_each(|index| testbed.kill_relay(index));
    testbed.clients[DRIVER].receives_messages = false;
    testbed.kill_relay(1);
    testbed.start_relay(1);
    testbed.advance_millis(2000);
    assert!(testbed.clients[SIGNALLER].engine.is_ready());
    testbed.paused_relay = Some(0);
    testbed.advance_millis(300);
    testbed.paused_relay = None;
    testbed.advance_millis(2000);
    assert_eq!(testbed.clients[SIGNALLER].find_cue_times(Cue::MemberDropped), []);
    testbed.paused_relay = Some(0);
    testbed.advance_millis(1200);
    assert_eq!(testbed.get_alarms(SIGNALLER), [Cue::MemberDropped]);
}

#[test]
fn a_power_off_whose_close_is_lost_does_not_alarm_a_later_joiner() {
    let mut testbed = start_lift(3, 0);
    power_off(&mut testbed, DRIVER);
    testbed.advance_millis(20_000);
    testbed.apply_change([move_to_crane(THIRD)]);
    testbed.advance_millis(4000);
    assert_eq!(testbed.get_alarms(THIRD), []);
}

#[test]
fn a_joiner_is_warned_of_an_earlier_member_only_if_that_one_announced_no_power_off() {
    // The members' primary relays differ, so one of each pair is the joiner's standby.
    for member in [SIGNALLER, DRIVER] {
        for is_planned in [false, true] {
            let mut testbed = start_lift(3, 0);
            assert_ne!(testbed.get_primary_index(SIGNALLER), testbed.get_primary_index(DRIVER));
            if is_planned {
                power_off(&mut testbed, member);
            }
            testbed.set_link_state(member, LinkState::Down);
            testbed.advance_millis(20_000);
            testbed.apply_change([move_to_crane(THIRD)]);
            testbed.advance_millis(1700);
            let expected = Vec::from_iter((!is_planned).then(|| format!("user-{member}")));
            assert_eq!(list_lost_members(&testbed, THIRD), expected);
        }
    }
}

#[test]
fn a_lift_that_is_assembled_around_a_lost_member_alarms() {
    for is_listen_only in [false, true] {
        let mut testbed = Testbed::start(2);
        testbed.set_link_state(DRIVER, LinkState::Down);
        testbed.advance_millis(4000);
        testbed.apply_change([Operation::join_channel("user-1", "crane", is_listen_only)]);
        testbed.apply_change([move_to_crane(SIGNALLER)]);
        testbed.advance_millis(1700);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
    }
}

#[test]
fn each_relay_reports_a_lost_joiner() {
    for site in [0, 1].map(quayvox_routing::SiteId) {
        let mut testbed = Testbed::start_with_relays(12, 3);
        let lost_index = 11;
        testbed.clients[lost_index] =
            testbed.create_client(lost_index, quayvox_routing::HeadsetId(1), site);
        testbed.restart_client(lost_index);
        testbed.apply_change((0..lost_index).map(move_to_crane));
        testbed.advance_millis(20_000);
        let primaries = (0..lost_index).map(|index| testbed.get_primary_index(index));
        assert_eq!(std::collections::BTreeSet::from_iter(primaries).len(), 3);
        testbed.set_link_state(lost_index, LinkState::Down);
        testbed.advance_millis(30_000);
        testbed.apply_change([move_to_crane(lost_index)]);
        testbed.advance_millis(1700);
        for index in 0..lost_index {
            assert_eq!(list_lost_members(&testbed, index), ["user-11"], "{site:?}, client {index}");
        }
    }
}

#[test]
fn a_power_off_at_another_site_does_not_alarm_a_later_joiner() {
    let mut testbed = Testbed::start(2);
    let (headset, site) = (quayvox_routing::HeadsetId(1), quayvox_routing::SiteId(1));
    testbed.clients[DRIVER] = testbed.create_client(DRIVER, headset, site);
    testbed.restart_client(DRIVER);
    testbed.apply_change([move_to_crane(DRIVER)]);
    testbed.advance_millis(20_000);
    power_off(&mut testbed, DRIVER);
    testbed.advance_millis(20_000);
    testbed.apply_change([move_to_crane(SIGNALLER)]);
    testbed.advance_millis(4000);
    assert_eq!(testbed.get_alarms(SIGNALLER), []);
}

#[test]
fn marking_a_channel_as_safety_critical_alarms_for_its_lost_member() {
    let mut testbed = Testbed::start(2);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(4000);
    let (channel, safety_critical) = ("crew".into(), Some(true));
    let update = quayvox_routing::operation::UpdateChannel {
        channel,
        safety_critical,
        ..Default::default()
    };
    testbed.apply_change([update.into()]);
    testbed.advance_millis(1700);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn a_member_who_is_lost_during_a_battery_swap_alarms_once_the_headset_is_back() {
    for is_planned in [false, true] {
        let mut testbed = start_lift(2, 0);
        power_off(&mut testbed, SIGNALLER);
        if is_planned {
            power_off(&mut testbed, DRIVER);
        }
        testbed.set_link_state(DRIVER, LinkState::Down);
        testbed.advance_millis(4000);
        testbed.restart_client(SIGNALLER);
        testbed.advance_millis(3500);
        let expected = Vec::from_iter((!is_planned).then_some("user-1"));
        assert_eq!(list_lost_members(&testbed, SIGNALLER), expected);
        testbed.clients[SIGNALLER].engine.acknowledge_alarms();
        testbed.advance_millis(500);
        testbed.restart_client(SIGNALLER);
        testbed.advance_millis(3500);
        assert_eq!(testbed.get_alarms(SIGNALLER), []);
    }
}

#[test]
fn a_close_before_a_reconnection_does_not_hide_a_later_loss() {
    let mut testbed = Testbed::start(2);
    let (headset, site) = (quayvox_routing::HeadsetId(1), quayvox_routing::SiteId(1));
    testbed.clients[DRIVER] = testbed.create_client(DRIVER, headset, site);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(5000);
    for relay_index in [2, 3] {
        testbed.set_link_state(DRIVER, LinkState::Up);
        testbed.close_one_session(DRIVER, relay_index);
    }
    testbed.advance_millis(1000);
    testbed.restart_client(DRIVER);
    testbed.advance_millis(5000);
    for is_partitioned in [true, false] {
        testbed.is_partitioned = is_partitioned;
        testbed.advance_millis(5000);
    }
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(5000);
    testbed.apply_change([SIGNALLER, DRIVER].map(move_to_crane));
    testbed.advance_millis(1700);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn a_new_speak_right_of_either_end_alarms_for_a_listener_lost_before() {
    for new_speaker in ["user-2", "user-3"] {
        let mut testbed = start_lift(4, 0);
        testbed.apply_change(
            ["user-2", "user-3"].map(|user| Operation::join_channel(user, "crane", true)),
        );
        testbed
            .apply_change(["user-2", "user-3"].map(|user| Operation::leave_channel(user, "crew")));
        testbed.advance_millis(3000);
        testbed.set_link_state(3, LinkState::Down);
        testbed.advance_millis(20_000);
        testbed.apply_change([Operation::join_channel("user-1", "crane", true)]);
        testbed.advance_millis(2000);
        assert_eq!(count_member_cues(&testbed, THIRD)[0], 0);
        testbed.apply_change([Operation::join_channel(new_speaker, "crane", false)]);
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, THIRD), ["user-3"], "{new_speaker}");
    }
}

#[test]
fn a_listener_is_warned_of_the_only_speaker_who_returns_to_the_lift_during_a_cut() {
    let mut testbed = start_lift(2, 0);
    testbed.apply_change([
        Operation::join_channel("user-1", "crane", true),
        Operation::join_channel("user-0", "crew", false),
    ]);
    testbed.advance_millis(1000);
    testbed.clients[SIGNALLER].engine.select_channel(CREW).unwrap();
    testbed.advance_millis(3000);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.clients[SIGNALLER].engine.select_channel(CRANE).unwrap();
    testbed.clients[SIGNALLER].engine.press_talk(testbed.now).unwrap();
    testbed.advance_millis(4000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn restarted_relays_learn_a_loss_and_its_age_from_each_other() {
    for (delay_ms, expected) in [(0, &["user-2"][..]), (265_000, &[])] {
        let mut testbed = start_lift(3, 0);
        testbed.set_link_state(THIRD, LinkState::Down);
        for relay_index in 0..2 {
            testbed.advance_millis(15_000);
            testbed.kill_relay(relay_index);
            testbed.start_relay(relay_index);
        }
        testbed.advance_millis(15_000 + delay_ms);
        testbed.apply_change([move_to_crane(THIRD)]);
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, SIGNALLER), expected);
    }
}

#[test]
fn a_speaker_in_a_private_call_is_no_successor() {
    let mut testbed = start_lift(4, 0);
    testbed.apply_change([Operation::join_channel("user-1", "crane", true), move_to_crane(THIRD)]);
    testbed.advance_millis(1000);
    testbed.clients[THIRD].engine.call_user(testbed.now, "user-3").unwrap();
    testbed.advance_millis(1000);
    assert_eq!(testbed.find_listeners(SIGNALLER), [DRIVER, THIRD]);
    testbed.clear_events();
    testbed.apply_change([Operation::leave_channel("user-0", "crane")]);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn a_new_speaker_has_no_alarm_for_a_lost_listener_whom_the_same_change_removes() {
    let mut testbed = start_lift(3, 0);
    testbed.apply_change(
        ["user-1", "user-2"].map(|user| Operation::join_channel(user, "crane", true)),
    );
    testbed.advance_millis(3000);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(20_000);
    testbed.apply_change([
        Operation::leave_channel("user-2", "crane"),
        Operation::join_channel("user-1", "crane", false),
    ]);
    testbed.advance_millis(2000);
    assert_eq!(count_member_cues(&testbed, DRIVER)[0], 0);
}

#[test]
fn a_power_off_that_was_missed_across_relay_restarts_does_not_alarm_a_new_speaker() {
    let mut testbed = start_lift(3, 0);
    testbed.apply_change(
        ["user-1", "user-2"].map(|user| Operation::join_channel(user, "crane", true)),
    );
    testbed.advance_millis(3000);
    testbed.set_link_state(DRIVER, LinkState::Down);
    power_off(&mut testbed, THIRD);
    for relay_index in 0..2 {
        testbed.kill_relay(relay_index);
        testbed.start_relay(relay_index);
        testbed.advance_millis(6000);
    }
    testbed.set_link_state(DRIVER, LinkState::Up);
    testbed.advance_millis(15_000);
    testbed.clear_events();
    testbed.apply_change([Operation::join_channel("user-1", "crane", false)]);
    testbed.advance_millis(2000);
    assert_eq!(count_member_cues(&testbed, DRIVER)[0], 0);
}

/// The driver and the third client only listen.
pub fn start_lift_with_two_listeners() -> Testbed {
    let mut testbed = start_lift(3, 0);
    testbed.apply_change(
        ["user-1", "user-2"].map(|user| Operation::join_channel(user, "crane", true)),
    );
    testbed.advance_millis(3000);
    testbed
}

#[test]
fn a_listener_who_returns_is_warned_of_a_lost_one_who_got_the_speak_right_meanwhile() {
    let mut testbed = start_lift_with_two_listeners();
    [DRIVER, THIRD].into_iter().for_each(|index| testbed.set_link_state(index, LinkState::Down));
    testbed.advance_millis(18_000);
    testbed.apply_change([Operation::join_channel("user-2", "crane", false)]);
    testbed.set_link_state(DRIVER, LinkState::Up);
    testbed.advance_millis(10_000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
}

#[test]
fn a_spare_headset_does_not_hide_a_listeners_lost_one_from_a_new_speaker() {
    for new_speaker in ["user-1", "user-2"] {
        let mut testbed = start_lift_with_two_listeners();
        let spare = testbed.clients.len();
        testbed.add_second_headset(THIRD);
        testbed.advance_millis(4000);
        [THIRD, spare].into_iter().for_each(|index| testbed.set_link_state(index, LinkState::Down));
        testbed.advance_millis(5000);
        testbed.set_link_state(spare, LinkState::Up);
        testbed.advance_millis(5000);
        testbed.apply_change([Operation::join_channel(new_speaker, "crane", false)]);
        testbed.advance_millis(2000);
        assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"], "{new_speaker}");
    }
}

#[test]
fn a_listener_is_warned_of_one_who_is_cut_off_just_before_getting_the_speak_right() {
    let mut testbed = start_lift_with_two_listeners();
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.apply_change([Operation::join_channel("user-2", "crane", false)]);
    testbed.advance_millis(5000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"]);
}

#[test]
fn a_new_headset_does_not_hide_a_lost_one_from_a_muted_speaker() {
    let mut testbed = start_lift_with_two_listeners();
    testbed.apply_change([Operation::mute_user("user-0")]);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(5000);
    testbed.add_second_headset(THIRD);
    testbed.advance_millis(5000);
    testbed.apply_change([Operation::unmute_user("user-0")]);
    testbed.advance_millis(2000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-2"]);
}

#[test]
fn an_unmute_does_not_repeat_the_acknowledged_alarm_for_a_speakers_replaced_headset() {
    let mut testbed = start_lift_with_two_listeners();
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(5000);
    testbed.add_second_headset(SIGNALLER);
    testbed.advance_millis(15_000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
    testbed.clients[DRIVER].engine.acknowledge_alarms();
    testbed.clear_events();
    for operation in [Operation::mute_user("user-0"), Operation::unmute_user("user-0")] {
        testbed.apply_change([operation]);
        testbed.advance_millis(2000);
    }
    assert_eq!(count_member_cues(&testbed, DRIVER)[0], 0);
}
