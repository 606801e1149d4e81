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

/// At this rate, thousands of headsets keep a coordinator behind once its workers have starved it.
#[test]
#[should_panic(expected = "known issue:")]
fn probes_back_off_while_the_coordinators_answer_no_message() {
    let mut testbed = Testbed::start(2);
    testbed.set_talk_mode(TALKER, quayvox_headset::TalkMode::OpenMicrophone);
    testbed.clients[LISTENER].receives_messages = false;
    testbed.advance_millis(30_000);
    assert!(std::mem::take(&mut testbed.clients[LISTENER].probe_count) > 0);
    testbed.advance_millis(10_000);
    let probe_count = testbed.clients[LISTENER].probe_count;
    assert!(probe_count <= 10, "known issue: probe_count is {probe_count} in 10 s");
}
