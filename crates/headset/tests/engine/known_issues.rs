//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use quayvox_headset::StoredState;
use quayvox_routing::Operation;

use crate::testbed::*;

fn move_to_crane(index: usize) -> Operation {
    Operation::move_user(&format!("user-{index}"), "crew", "crane")
}

#[test]
#[should_panic(expected = "known issue:")]
fn the_talker_is_warned_of_a_lift_member_who_was_cut_off_before_the_join() {
    let mut testbed = Testbed::start(3);
    testbed.set_link_state(LISTENER, LinkState::Down);
    testbed.advance_millis(30_000);
    testbed.apply_change((0..3).map(move_to_crane));
    assert_eq!(testbed.find_listeners(TALKER), [2]);
    testbed.press_talk(TALKER);
    testbed.advance_millis(4000);
    assert!(!testbed.get_alarms(TALKER).is_empty(), "known issue: the talker has no alarm");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_pooled_device_with_an_unwritable_state_file_keeps_its_routes_without_a_majority() {
    let mut testbed = Testbed::start(1);
    testbed.add_badge_user("anna", "crew");
    let device = testbed.add_pooled_device("unit");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(1000);
    assert_eq!(testbed.find_listeners(TALKER), [device]);
    testbed.is_control_up = false;
    testbed.clients[device].stored_state = StoredState::default();
    testbed.restart_client(device);
    testbed.clients[device].is_storage_writable = false;
    testbed.advance_millis(2000);
    let _refusal = testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna");
    testbed.advance_millis(5000);
    assert!(testbed.find_listeners(TALKER) == [device], "known issue: the device stays locked");
}
