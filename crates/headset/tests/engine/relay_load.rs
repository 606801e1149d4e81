//! Headsets must not add to the load of a relay that is behind.

use quayvox_relay::Counter;

use crate::testbed::*;

#[test]
fn a_paused_relay_gets_one_datagram_of_nacks_per_frame_over_a_lossless_link() {
    let mut testbed = Testbed::start_with_relays(2, 1);
    testbed.press_talk(TALKER);
    testbed.advance_millis(5000);
    testbed.paused_relay = Some(0);
    testbed.advance_millis(100);
    testbed.paused_relay = None;
    testbed.advance_millis(500);
    let counters = testbed.relays[0].as_ref().unwrap().get_counters();
    let nack_count = counters.get_count(Counter::NacksReceived);
    assert!((3..=6).contains(&nack_count), "{nack_count} NACKs for 5 frames");
}

#[test]
fn datagrams_lost_during_an_overload_are_not_link_loss() {
    for is_overloaded in [true, false] {
        let mut testbed = Testbed::start_with_relays(2, 1);
        testbed.press_talk(TALKER);
        testbed.advance_millis(5000);
        for state in [LinkState::Up, LinkState::Down].into_iter().chain([LinkState::Up; 8]) {
            testbed.clients[TALKER].uplink = state;
            for _ in 0..10 {
                if is_overloaded {
                    testbed.relays[0].as_mut().unwrap().report_overload(testbed.now);
                }
                testbed.advance_millis(5);
            }
        }
        testbed.advance_millis(1000);
        let status = testbed.clients[TALKER].engine.get_status(testbed.now);
        assert_eq!(status.link.uplink_loss_percent == 0.0, is_overloaded);
    }
}
