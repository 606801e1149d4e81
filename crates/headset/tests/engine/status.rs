//! What a headset and its relays report after a fault has ended.

use crate::testbed::*;

#[test]
fn the_reported_loss_of_an_idle_link_omits_an_outage_after_20_s() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(2000);
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.advance_millis(4000);
    testbed.set_link_state(TALKER, LinkState::Up);
    testbed.finish_burst(2000);
    let get_loss_percent = |testbed: &Testbed| {
        let link = testbed.clients[TALKER].engine.get_status(testbed.now).link;
        link.uplink_loss_percent.max(link.downlink_loss_percent)
    };
    assert!(get_loss_percent(&testbed) > 10.0);
    testbed.advance_millis(20_000);
    assert_eq!(get_loss_percent(&testbed), 0.0);
}

#[test]
fn headsets_that_leave_a_fallback_site_without_a_close_are_no_outage_there() {
    let mut testbed = Testbed::start(3);
    let count_lost_headsets = |testbed: &Testbed| {
        Vec::from_iter(
            testbed.relays.iter().flatten().map(|relay| relay.get_status().lost_headset_count),
        )
    };
    (0..2).for_each(|index| testbed.kill_relay(index));
    testbed.advance_millis(6000);
    assert!(testbed.get_primary_index(TALKER) >= 2);
    testbed.is_partitioned = true;
    (0..2).for_each(|index| testbed.start_relay(index));
    testbed.advance_millis(10_000);
    testbed.is_partitioned = false;
    testbed.advance_millis(5000);
    assert_eq!(count_lost_headsets(&testbed), [0; 4]);
    (0..3).for_each(|index| testbed.set_link_state(index, LinkState::Down));
    testbed.advance_millis(5000);
    assert_eq!(count_lost_headsets(&testbed), [3, 3, 0, 0]);
}
