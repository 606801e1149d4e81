//! Open bugs. Each test asserts the correct behaviour, and is expected to fail at that assertion.

use quayvox_headset::StoredState;
use quayvox_protocol::storage::DiskState;
use quayvox_routing::Operation;

use crate::testbed::*;

#[test]
#[should_panic(expected = "known limit:")]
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
    assert!(testbed.find_listeners(TALKER) == [device], "known limit: the device stays locked");
}

#[test]
#[should_panic(expected = "known issue:")]
fn the_talker_is_warned_of_a_joiner_who_was_cut_off_over_five_minutes_earlier() {
    let mut testbed = Testbed::start(2);
    testbed.set_link_state(LISTENER, LinkState::Down);
    testbed.advance_millis(310_000);
    testbed
        .apply_change(["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.send_burst(4000);
    assert!(!testbed.get_alarms(TALKER).is_empty(), "known issue: the talker has no alarm");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_crash_out_of_coverage_before_a_selection_is_stored_restores_no_previous_channel() {
    let mut testbed = Testbed::start(2);
    testbed.apply_change([Operation::join_channel("user-0", "crane", false)]);
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.advance_millis(30_000);
    testbed.clients[TALKER].is_storage_writable = false;
    testbed.clients[TALKER].engine.select_channel(CRANE).unwrap();
    testbed.restart_client(TALKER);
    testbed.advance_millis(2000);
    let listeners = testbed.find_listeners(TALKER);
    assert!(listeners.is_empty(), "known limit: the previous channel hears the talker");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_reassigned_badge_locks_an_offline_device() {
    let mut testbed = Testbed::start(1);
    testbed.add_badge_user("anna", "crew");
    let device = testbed.add_pooled_device("unit");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(1000);
    testbed.set_link_state(device, LinkState::Down);
    testbed.assign_badge("anna", "new-badge");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    assert!(testbed.clients[device].engine.is_signed_out(), "known limit: the badge is accepted");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_listener_that_missed_a_move_hears_its_talker_without_a_majority() {
    let mut testbed = Testbed::start(3);
    let old_disk = testbed.relay_disks[0].clone();
    testbed.set_link_state(LISTENER, LinkState::Down);
    // Until its sessions have expired, the testbed would deliver their messages at its return.
    testbed.advance_millis(20_000);
    let users = ["user-0", "user-1", "user-2"];
    testbed.apply_change(users.map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.is_control_up = false;
    (0..testbed.relays.len()).for_each(|index| testbed.kill_relay(index));
    testbed.start_relay_on_disk(0, DiskState { is_current: false, ..old_disk });
    testbed.set_link_state(LISTENER, LinkState::Up);
    testbed.advance_millis(10_000);
    assert!(testbed.clients[LISTENER].engine.get_status(testbed.now).primary.is_some());
    let listeners = testbed.find_listeners(TALKER);
    assert!(listeners.contains(&2), "the listener that got the move must hear the talker");
    assert!(listeners.contains(&LISTENER), "known issue: the listener hears nothing");
}
