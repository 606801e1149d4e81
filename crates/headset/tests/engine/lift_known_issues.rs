//! Open bugs of the member alarm. Each test asserts the correct behaviour, and is expected to fail
//! at that assertion.

use quayvox_headset::StoredState;
use quayvox_routing::Operation;

use crate::supervision::{
    DRIVER, SIGNALLER, THIRD, list_lost_members, move_to_crane, power_off, start_lift,
};
use crate::testbed::*;

#[test]
#[should_panic(expected = "known issue:")]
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
    assert_eq!(list_lost_members(&testbed, SIGNALLER), ["user-1"], "known issue: no member alarm");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_power_off_at_the_commit_of_a_sign_in_gives_no_member_alarm() {
    for delay_ms in (0..60).step_by(2) {
        let mut testbed = start_lift(2, 0);
        testbed.add_badge_user("anna", "crane");
        let unit = testbed.add_pooled_device("unit");
        testbed.clients[unit].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
        testbed.advance_millis(delay_ms);
        power_off(&mut testbed, unit);
        testbed.advance_millis(2500);
        assert_eq!(testbed.get_alarms(SIGNALLER), [], "known issue: false alarm at {delay_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_cut_over_the_headset_limit_alarms_within_2_s_although_a_relay_stops() {
    const CLIENT_COUNT: usize = 36;
    for pause_delay_ms in (400..1000).step_by(100) {
        let mut testbed = start_lift(CLIENT_COUNT, 0);
        testbed.apply_change(
            (THIRD..CLIENT_COUNT)
                .map(|index| Operation::join_channel(&format!("user-{index}"), "crane", true)),
        );
        testbed.advance_millis(2000);
        testbed.set_link_state(SIGNALLER, LinkState::Down);
        testbed.advance_millis(pause_delay_ms);
        testbed.paused_relay = Some(1);
        testbed.advance_millis(2000 - pause_delay_ms);
        let count_unwarned = |testbed: &Testbed| {
            (DRIVER..CLIENT_COUNT).filter(|i| list_lost_members(testbed, *i) != ["user-0"]).count()
        };
        let late_count = count_unwarned(&testbed);
        testbed.advance_millis(500);
        assert_eq!(count_unwarned(&testbed), 0, "pause after {pause_delay_ms} ms");
        assert_eq!(late_count, 0, "known issue: late alarms, pause after {pause_delay_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn the_last_speakers_departure_alarms_over_the_headset_limit_although_another_has_the_right() {
    const CLIENT_COUNT: usize = 36;
    let mut testbed = start_lift(CLIENT_COUNT, 0);
    testbed.apply_change(
        (DRIVER..CLIENT_COUNT).map(|index| {
            Operation::join_channel(&format!("user-{index}"), "crane", index != THIRD)
        }),
    );
    testbed.advance_millis(2000);
    testbed.clients[THIRD].engine.select_channel(CREW).unwrap();
    testbed.send_burst(1000);
    assert_eq!(testbed.get_alarms(DRIVER), []);
    power_off(&mut testbed, SIGNALLER);
    testbed.advance_millis(3000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-0"], "known issue: no member alarm");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_lost_joiner_alarms_although_every_relay_has_lost_its_disk() {
    let mut testbed = start_lift(3, 0);
    testbed.set_link_state(THIRD, LinkState::Down);
    testbed.advance_millis(5000);
    (0..testbed.relays.len()).for_each(|index| testbed.kill_relay(index));
    for index in 0..testbed.relays.len() {
        testbed.start_relay_on_disk(index, Default::default());
    }
    testbed.advance_millis(15_000);
    assert_eq!(testbed.get_alarms(DRIVER), []);
    testbed.apply_change([move_to_crane(THIRD)]);
    testbed.advance_millis(3000);
    assert_eq!(list_lost_members(&testbed, DRIVER), ["user-2"], "known issue: no member alarm");
}
