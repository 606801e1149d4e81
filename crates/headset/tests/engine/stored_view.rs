//! The view and the selection that a headset stores, and what the control node concludes from them.

use quayvox_control::EffectTracker;
use quayvox_headset::{Cue, TalkMode};
use quayvox_protocol::storage::DiskState;
use quayvox_routing::operation::{RevokeHeadset, SignOut, UpdateChannel};
use quayvox_routing::{NodeId, Operation};

use crate::supervision::take_backup;
use crate::testbed::*;

#[test]
fn a_mute_that_is_in_effect_holds_after_a_restart_on_a_cut_off_relay() {
    let mut testbed = Testbed::start(2);
    testbed.lagging_relay = Some(0);
    testbed.clients[TALKER].is_storage_writable = false;
    let (before, mute) =
        (testbed.control.get_state().snapshot.clone(), Operation::mute_user("user-0"));
    testbed.apply_change([mute.clone()]);
    let after = testbed.control.get_state().snapshot.clone();
    let mut tracker =
        EffectTracker::new(&before, &after, &mute.into(), &testbed.control.capture_evidence());
    for is_storage_writable in [false, true] {
        testbed.clients[TALKER].is_storage_writable = is_storage_writable;
        testbed.advance_millis(2000);
        let is_in_effect =
            tracker.check_effect(&testbed.control.capture_evidence(), &after.topology);
        assert_eq!(is_in_effect, is_storage_writable);
    }

    (1..testbed.relays.len()).for_each(|index| testbed.kill_relay(index));
    // Only the talker's stored view may enforce the mute here.
    testbed.clients[LISTENER].stored_state = Default::default();
    [TALKER, LISTENER].into_iter().for_each(|index| testbed.restart_client(index));
    testbed.set_talk_mode(TALKER, TalkMode::OpenMicrophone);
    testbed.advance_millis(3000);
    let revisions = testbed.clients.iter().map(|client| client.engine.get_view().unwrap().revision);
    assert_eq!(Vec::from_iter(revisions), [after.revision, before.revision]);
    assert_eq!(testbed.clients[LISTENER].iter_played().count(), 0);
}

#[test]
fn the_selection_does_not_return_to_its_first_channel_if_that_is_held_or_has_priority() {
    let channels = [false, true].map(|has_priority| {
        let mut testbed = Testbed::start(1);
        testbed.apply_change([Operation::move_user("user-0", "crew", "crane")]);
        if has_priority {
            let (channel, priority) = ("crew".into(), Some(true));
            testbed
                .apply_change([UpdateChannel { channel, priority, ..Default::default() }.into()]);
            testbed.apply_change([Operation::move_user("user-0", "crane", "crew")]);
        } else {
            testbed.apply_change([Operation::join_channel("user-0", "crew", false)]);
            testbed.apply_change([Operation::leave_channel("user-0", "crane")]);
        }
        testbed.clients[TALKER].engine.get_talk_channel()
    });
    assert_eq!(channels, [None; 2]);
}

#[test]
fn a_replaced_headset_writes_no_state() {
    let mut testbed = Testbed::start(1);
    testbed.start_duplicate_client(TALKER);
    testbed.advance_millis(10_000);
    assert!(testbed.clients[TALKER].engine.get_status(testbed.now).is_replaced);
    testbed.clients[TALKER].engine.set_volume(None, 50);
    assert_eq!(testbed.clients[TALKER].engine.poll_state_write(), None);
}

/// Stops every server, and reboots the first relay on `disk`.
fn reboot_alone(testbed: &mut Testbed, disk: DiskState) {
    testbed.is_control_up = false;
    (0..testbed.relays.len()).for_each(|index| testbed.kill_relay(index));
    testbed.start_relay_on_disk(0, DiskState { is_current: false, ..disk });
}

#[test]
fn a_revoked_headset_stays_out_when_it_restarts_beside_a_relay_on_an_old_disk() {
    let mut testbed = Testbed::start(3);
    let old_disk = testbed.relay_disks[0].clone();
    testbed.apply_change([RevokeHeadset { user: "user-0".into(), headset: 1 }.into()]);
    reboot_alone(&mut testbed, old_disk);
    (0..3).for_each(|index| testbed.restart_client(index));
    testbed.advance_millis(10_000);
    assert_eq!(testbed.find_listeners(LISTENER), [2]);
    assert_eq!(testbed.find_listeners(TALKER), [0; 0]);
}

#[test]
fn a_restarted_listener_keeps_a_mute_that_the_talker_and_an_old_disk_lack() {
    let mut testbed = Testbed::start(2);
    let old_disk = testbed.relay_disks[0].clone();
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.apply_change([Operation::mute_user("user-0")]);
    reboot_alone(&mut testbed, old_disk);
    (0..2).for_each(|index| testbed.restart_client(index));
    testbed.advance_millis(10_000);
    assert_eq!(testbed.find_listeners(LISTENER), [TALKER]);
    assert_eq!(testbed.find_listeners(TALKER), [0; 0]);
}

#[test]
fn a_lagging_standby_carries_a_move_once_the_other_relay_has_crashed() {
    let mut testbed = Testbed::start(3);
    testbed.lagging_relay = Some(0);
    testbed
        .apply_change(["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane")));
    testbed.advance_millis(6000);
    testbed.kill_relay(1);
    testbed.advance_millis(1000);
    assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
}

#[test]
fn a_headset_of_a_newer_lineage_than_its_cut_off_relay_sounds_an_alarm() {
    for is_moved in [false, true] {
        let mut testbed = Testbed::start(2);
        testbed.lagging_relay = Some(0);
        testbed.control.submit(testbed.now, take_backup(&testbed));
        testbed.advance_millis(6000);
        if is_moved {
            let moves = ["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "yard"));
            testbed.apply_change([Operation::add_channel("yard")].into_iter().chain(moves));
        }
        testbed.kill_relay(1);
        testbed.advance_millis(2000);
        assert_eq!(testbed.find_listeners(TALKER), [0; 0]);
        assert_eq!(testbed.get_alarms(TALKER), [Cue::MembersUnreachable]);
        testbed.lagging_relay = None;
        testbed.advance_millis(5000);
        assert_eq!(testbed.get_alarms(TALKER), []);
        assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
    }
}

#[test]
fn a_talker_is_told_that_a_listener_of_a_newer_lineage_cannot_hear() {
    let mut testbed = Testbed::start(2);
    testbed.lagging_relay = Some(0);
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.control.submit(testbed.now, take_backup(&testbed));
    testbed.advance_millis(6000);
    (1..testbed.relays.len()).for_each(|index| testbed.kill_relay(index));
    testbed.set_link_state(TALKER, LinkState::Up);
    testbed.advance_millis(5000);
    for (expected_listeners, is_lagging) in [(&[][..], true), (&[LISTENER], false)] {
        testbed.clear_events();
        assert_eq!(testbed.find_listeners(TALKER), expected_listeners);
        let cue_times = testbed.clients[TALKER].find_cue_times(Cue::NoListeners);
        assert_eq!(cue_times.len(), usize::from(is_lagging));
        testbed.lagging_relay = None;
        testbed.advance_millis(5000);
    }
}

#[test]
fn a_safety_critical_talker_is_warned_of_a_member_who_missed_a_move_that_no_node_holds() {
    for has_missed_move in [false, true] {
        let mut testbed = Testbed::start(2);
        let old_disk = testbed.relay_disks[0].clone();
        if has_missed_move {
            testbed.set_link_state(LISTENER, LinkState::Down);
            // A more recent loss of contact raises the member alarm at the join.
            testbed.advance_millis(310_000);
        }
        let moves = ["user-0", "user-1"].map(|user| Operation::move_user(user, "crew", "crane"));
        testbed.apply_change(moves);
        reboot_alone(&mut testbed, old_disk);
        testbed.set_link_state(LISTENER, LinkState::Up);
        testbed.advance_millis(15_000);
        assert_eq!(testbed.find_listeners(TALKER).is_empty(), has_missed_move);
        let expected_alarms = Vec::from_iter(has_missed_move.then_some(Cue::MembersUnreachable));
        assert_eq!(testbed.get_alarms(TALKER), expected_alarms);

        testbed.is_control_up = true;
        testbed.advance_millis(15_000);
        assert_eq!(testbed.find_listeners(TALKER), [LISTENER]);
        assert_eq!(testbed.get_alarms(TALKER), []);
    }
}

#[test]
fn a_relay_with_a_forked_version_applies_later_changes_and_still_reports_the_fork() {
    let [other, mut testbed] = ["yard", "berth"].map(|channel| {
        let mut testbed = Testbed::start(1);
        testbed.apply_change([Operation::add_channel(channel)]);
        testbed
    });
    testbed.kill_relay(0);
    testbed.start_relay_on_disk(0, other.relay_disks[0].clone());
    testbed.advance_millis(2000);
    for operation in [Operation::mute_user("user-0"), Operation::unmute_user("user-0")] {
        testbed.apply_change([operation]);
        let status = testbed.relays[0].as_ref().unwrap().get_status();
        assert_eq!(status.revision, Some(testbed.control.get_state().snapshot.revision));
        let state = testbed.control.get_state();
        assert_eq!(
            (state.snapshot.revision.lineage.0, state.iter_recent_losses(0).count()),
            (2, 1)
        );
        assert!(!status.has_detected_fork);
    }
}

#[test]
fn a_pooled_devices_old_timeout_does_not_hide_its_session_under_a_new_holder() {
    let mut testbed = Testbed::start(1);
    testbed.add_badge_user("anna", "crew");
    let device = testbed.add_pooled_device("unit");
    testbed.clients[device].engine.sign_in(testbed.now, "badge-of-anna").unwrap();
    testbed.advance_millis(1000);
    testbed.set_link_state(device, LinkState::Down);
    testbed.advance_millis(16_000);
    testbed.apply_change([SignOut { device: "unit".into() }.into()]);
    testbed.restart_client(device);
    testbed.advance_millis(3000);
    let id = testbed.control.get_state().snapshot.find_user("unit").unwrap().id;
    testbed.close_control_connections();
    for _ in 0..100 {
        testbed.advance_millis(50);
        assert_eq!(testbed.control.capture_evidence().iter_possible_headsets(id).count(), 1);
    }
    let evidence = testbed.control.capture_evidence();
    assert!((2..=3).all(|relay| evidence.is_reachable(NodeId(relay))));
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_headset_that_was_off_at_its_revocation_stays_out_of_a_relay_on_an_old_disk() {
    let mut testbed = Testbed::start(2);
    let old_disk = testbed.relay_disks[0].clone();
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.apply_change([RevokeHeadset { user: "user-0".into(), headset: 1 }.into()]);
    reboot_alone(&mut testbed, old_disk);
    testbed.restart_client(TALKER);
    testbed.advance_millis(10_000);
    assert!(testbed.find_listeners(TALKER).is_empty(), "known limit: the revoked headset is heard");
}
