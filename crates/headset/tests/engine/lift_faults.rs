//! The member alarm when stored state is lost, a relay stops, or a lift is over the headset limit.

use quayvox_headset::StoredState;
use quayvox_routing::{Operation, SiteId};

use crate::supervision::{
    DRIVER, SIGNALLER, THIRD, count_member_cues, list_lost_members, move_to_crane, power_off,
    start_lift,
};
use crate::testbed::*;

const LARGE_CLIENT_COUNT: usize = 36;
const LAST: usize = LARGE_CLIENT_COUNT - 1;

#[test]
fn an_acknowledgement_does_not_cover_the_next_loss_of_a_headset_without_stored_state() {
    let mut testbed = start_lift(2, 0);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(3000);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
    testbed.clients[SIGNALLER].engine.acknowledge_alarms();
    testbed.advance_millis(200);
    power_off(&mut testbed, SIGNALLER);
    testbed.clients[DRIVER].stored_state = StoredState::default();
    testbed.restart_client(DRIVER);
    testbed.advance_millis(10_000);
    testbed.set_link_state(DRIVER, LinkState::Down);
    testbed.advance_millis(3000);
    testbed.restart_client(SIGNALLER);
    testbed.advance_millis(3500);
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"]);
}

#[test]
fn a_power_off_at_the_commit_of_a_sign_in_gives_no_member_alarm() {
    for delay_ms in (0..60).step_by(2) {
        let mut testbed = start_lift(2, 0);
        testbed.add_badge_user("anna", "crane");
        let unit = testbed.add_pooled_device("unit");
        testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
        testbed.advance_millis(delay_ms);
        power_off(&mut testbed, unit);
        testbed.advance_millis(2500);
        assert_eq!(testbed.get_alarms(SIGNALLER), [], "false alarm at {delay_ms} ms");
    }
}

/// The clients from `first_listener` on have no speak right. All are members of `crew` too.
fn start_large_lift(first_listener: usize, offset_ms: u64) -> Testbed {
    let mut testbed = start_lift(LARGE_CLIENT_COUNT, offset_ms);
    testbed.apply_change((0..LARGE_CLIENT_COUNT).flat_map(|index| {
        let name = &format!("user-{index}");
        let is_listen_only = index == DRIVER || index >= first_listener;
        [
            Operation::join_channel(name, "crane", is_listen_only),
            Operation::join_channel(name, "crew", false),
        ]
    }));
    testbed.advance_millis(2000);
    testbed
}

#[test]
fn a_cut_over_the_headset_limit_alarms_within_2_s_although_a_relay_stops() {
    for pause_delay_ms in [400, 900, 1100, 1200, 1400] {
        for (relay_index, has_speech) in [(0, false), (1, false), (1, true)] {
            let mut testbed = start_large_lift(THIRD + 1, pause_delay_ms % 330);
            testbed.clients[LAST].site = SiteId(1);
            testbed.restart_client(LAST);
            testbed.advance_millis(2000);
            if has_speech {
                testbed.clients[THIRD].engine.select_channel(CRANE).unwrap();
                testbed.press_talk(THIRD);
            }
            testbed.set_link_state(SIGNALLER, LinkState::Down);
            testbed.advance_millis(pause_delay_ms);
            testbed.paused_relay = Some(relay_index);
            testbed.advance_millis(2000 - pause_delay_ms);
            let unwarned = Vec::from_iter(
                (DRIVER..=LAST).filter(|index| list_lost_members(&testbed, *index) != ["user-0"]),
            );
            assert_eq!(
                unwarned, [0; 0],
                "relay {relay_index} stops after {pause_delay_ms} ms; has_speech is {has_speech}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_cut_over_the_headset_limit_alarms_within_2_s_although_both_of_its_relays_stop() {
    let mut testbed = start_large_lift(THIRD + 1, 0);
    testbed.advance_millis(15_000);
    testbed.set_link_state(SIGNALLER, LinkState::Down);
    testbed.advance_millis(800);
    testbed.paused_relay = Some(0);
    testbed.kill_relay(1);
    let is_warned = |testbed: &Testbed| {
        (DRIVER..=LAST).all(|index| list_lost_members(testbed, index).contains(&"user-0".into()))
    };
    testbed.advance_millis(1200);
    let is_timely = is_warned(&testbed);
    testbed.advance_millis(1000);
    assert!(is_warned(&testbed));
    assert!(is_timely, "known issue: the member alarm takes over 2 s");
}

#[test]
fn the_last_speakers_departure_alarms_over_the_headset_limit_although_another_has_the_right() {
    let departures: [fn(&mut Testbed); 4] = [
        |testbed| power_off(testbed, SIGNALLER),
        |testbed| testbed.apply_change([Operation::mute_user("user-0")]),
        |testbed| testbed.apply_change([Operation::leave_channel("user-0", "crane")]),
        |testbed| testbed.apply_change([Operation::join_channel("user-0", "crane", true)]),
    ];
    for (index, depart) in departures.into_iter().enumerate() {
        for (relief_channel, site) in [(CREW, 0), (CREW, 1), (CRANE, 0)] {
            let context = format!("departure {index}, {relief_channel:?}, site {site}");
            let mut testbed = start_large_lift(THIRD + 1, 0);
            testbed.clients[THIRD].site = SiteId(site);
            testbed.restart_client(THIRD);
            testbed.advance_millis(2000);
            testbed.clients[THIRD].engine.select_channel(relief_channel).unwrap();
            testbed.send_burst(1000);
            testbed.advance_millis(site as u64 * 4000);
            testbed.clear_events();
            depart(&mut testbed);
            testbed.advance_millis(1000);
            if relief_channel == CRANE {
                assert_eq!(count_member_cues(&testbed, DRIVER), [0, 1], "{context}");
                continue;
            }
            testbed.advance_millis(11_000);
            assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"], "{context}");
            testbed.clients[THIRD].engine.select_channel(CRANE).unwrap();
            testbed.advance_millis(1500);
            assert_eq!(testbed.get_alarms(DRIVER), [], "{context}");
        }
    }
}

#[test]
fn the_last_speakers_departure_alarms_although_it_takes_the_lift_under_the_headset_limit() {
    let mut testbed = start_large_lift(THIRD, 0);
    testbed.send_burst(1000);
    testbed.advance_millis(3000);
    let indices = [SIGNALLER].into_iter().chain(LAST - 5..=LAST);
    testbed.apply_change(
        indices.map(|index| Operation::leave_channel(&format!("user-{index}"), "crane")),
    );
    testbed.advance_millis(1700);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn over_the_headset_limit_a_relief_who_has_another_talk_channel_is_no_successor() {
    let mut testbed = start_large_lift(THIRD, 0);
    testbed.clients[THIRD].engine.select_channel(CREW).unwrap();
    testbed.send_burst(1000);
    testbed.apply_change([
        Operation::join_channel("user-0", "crane", true),
        Operation::join_channel("user-2", "crane", false),
    ]);
    testbed.advance_millis(1700);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
    power_off(&mut testbed, THIRD);
    testbed.restart_client(THIRD);
    testbed.advance_millis(5000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"]);
}

#[test]
fn over_the_headset_limit_a_member_on_another_channel_alarms_for_a_loss_but_not_a_departure() {
    for is_orderly in [false, true] {
        let mut testbed = start_large_lift(THIRD + 1, 0);
        testbed.clients[THIRD].engine.select_channel(CREW).unwrap();
        testbed.send_burst(1000);
        testbed.clients[SIGNALLER].engine.select_channel(CREW).unwrap();
        testbed.advance_millis(4000);
        assert_eq!(testbed.get_alarms(DRIVER), []);
        if is_orderly {
            power_off(&mut testbed, SIGNALLER);
        }
        testbed.set_link_state(SIGNALLER, LinkState::Down);
        testbed.advance_millis(2000);
        let expected = Vec::from_iter((!is_orderly).then_some("user-0"));
        assert_eq!(list_lost_members(&testbed, DRIVER), expected);
    }
}

#[test]
fn a_joiner_alarms_for_a_loss_but_not_a_power_off_although_every_relay_has_lost_its_disk() {
    for is_orderly in [false, true] {
        let mut testbed = start_lift(3, 0);
        if is_orderly {
            power_off(&mut testbed, THIRD);
        }
        testbed.set_link_state(THIRD, LinkState::Down);
        testbed.advance_millis(5000);
        (0..testbed.relays.len()).for_each(|index| testbed.kill_relay(index));
        (0..testbed.relays.len()).for_each(|index| testbed.start_relay(index));
        testbed.advance_millis(15_000);
        assert_eq!(testbed.get_alarms(DRIVER), []);
        testbed.apply_change([move_to_crane(THIRD)]);
        testbed.advance_millis(3000);
        let expected = Vec::from_iter((!is_orderly).then_some("user-2"));
        assert_eq!(list_lost_members(&testbed, DRIVER), expected);
    }
}
