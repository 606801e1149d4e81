//! The view and the selection that a headset stores, and what the control node concludes from them.

use quayvox_control::EffectTracker;
use quayvox_headset::TalkMode;
use quayvox_routing::Operation;
use quayvox_routing::operation::UpdateChannel;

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
