//! The congestion level after a collapse has ended.

use quayvox_headset::CongestionLevel;

use crate::testbed::*;

const CLEAN_DELAY_MS: f64 = 0.1;

fn get_level(testbed: &Testbed) -> CongestionLevel {
    testbed.clients[LISTENER].engine.get_status(testbed.now).link.congestion
}

fn delay_link(testbed: &mut Testbed, delay_ms: f64, duration_millis: u64) {
    testbed.clients[LISTENER].profile = create_clean_link(delay_ms);
    testbed.advance_millis(duration_millis);
}

/// Returns after two queues on the listener's link, and then a pause of its site's only relay.
fn start_congested(talker_index: Option<usize>) -> Testbed {
    let mut testbed = Testbed::start_with_relays(2, 1);
    testbed.is_partitioned = true;
    delay_link(&mut testbed, CLEAN_DELAY_MS, 20_000);
    if let Some(index) = talker_index {
        testbed.press_talk(index);
    }
    delay_link(&mut testbed, 100.0, 2000);
    delay_link(&mut testbed, CLEAN_DELAY_MS, 2000);
    delay_link(&mut testbed, 100.0, 4000);
    testbed.paused_relay = Some(0);
    delay_link(&mut testbed, CLEAN_DELAY_MS, 3000);
    testbed.paused_relay = None;
    testbed.advance_millis(3000);
    assert_eq!(get_level(&testbed), CongestionLevel::Congested, "talker_index {talker_index:?}");
    testbed
}

#[test]
fn isolated_delays_do_not_prolong_congestion() {
    for talker_index in [None, Some(TALKER), Some(LISTENER)] {
        let mut testbed = start_congested(talker_index);
        for elapsed_secs in (5..=90).step_by(5) {
            delay_link(&mut testbed, 8.0, 45);
            delay_link(&mut testbed, CLEAN_DELAY_MS, 4955);
            let level = get_level(&testbed);
            assert!(
                elapsed_secs < 20 || level == CongestionLevel::Clear,
                "{level:?} after {elapsed_secs} s with talker_index {talker_index:?}"
            );
        }
    }
}

#[test]
fn frequent_delays_prolong_congestion() {
    let mut testbed = start_congested(Some(TALKER));
    for _ in 0..200 {
        delay_link(&mut testbed, 8.0, 70);
        delay_link(&mut testbed, CLEAN_DELAY_MS, 220);
        assert_eq!(get_level(&testbed), CongestionLevel::Congested);
    }
}

#[test]
fn congestion_ends_within_2_s_of_a_single_queue() {
    let mut testbed = Testbed::start(2);
    delay_link(&mut testbed, CLEAN_DELAY_MS, 20_000);
    testbed.press_talk(TALKER);
    testbed.advance_millis(10_000);
    delay_link(&mut testbed, 100.0, 4000);
    delay_link(&mut testbed, CLEAN_DELAY_MS, 2000);
    assert!(get_level(&testbed) < CongestionLevel::Congested);
}

#[test]
fn a_relays_pauses_leave_no_congestion() {
    for talker_index in [None, Some(TALKER), Some(LISTENER)] {
        let mut testbed = Testbed::start_with_relays(2, 1);
        testbed.is_partitioned = true;
        delay_link(&mut testbed, CLEAN_DELAY_MS, 20_000);
        testbed.press_talk(TALKER);
        delay_link(&mut testbed, 8.0, 200);
        delay_link(&mut testbed, CLEAN_DELAY_MS, 100);
        testbed.finish_burst(0);
        assert_eq!(get_level(&testbed), CongestionLevel::Contended);
        talker_index.into_iter().for_each(|index| testbed.press_talk(index));
        for pause_millis in [1400, 3000, 1400, 6000] {
            testbed.paused_relay = Some(0);
            testbed.advance_millis(pause_millis);
            testbed.paused_relay = None;
            testbed.advance_millis(2000);
            let level = get_level(&testbed);
            assert!(level < CongestionLevel::Congested, "{pause_millis} ms, {talker_index:?}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn slight_jitter_does_not_prolong_congestion() {
    let mut testbed = start_congested(Some(TALKER));
    testbed.clients[LISTENER].profile = create_lossy_link(0.0, 0.5, 2.0);
    testbed.advance_millis(20_000);
    let level = get_level(&testbed);
    assert!(level == CongestionLevel::Clear, "known issue: the level is {level:?} after 20 s");
}
