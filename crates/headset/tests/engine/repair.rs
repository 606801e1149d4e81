//! The gain and the cost of repair on links that are worse than the reference link.

use std::time::Duration;

use quayvox_harness::network::LinkProfile;
use quayvox_harness::scenario::LinkConfig;
use quayvox_relay::Counter;
use quayvox_routing::SiteId;

use crate::testbed::*;

fn set_profiles(testbed: &mut Testbed, profile: LinkProfile) {
    testbed.clients.iter_mut().for_each(|client| client.profile = profile);
}

#[test]
fn a_degraded_link_at_most_doubles_the_datagrams() {
    for (loss_percent, median_ms, p99_ms) in
        [(20.0, 2.0, 8.0), (5.0, 2.0, 200.0), (5.0, 40.0, 50.0), (20.0, 30.0, 200.0)]
    {
        let mut testbed = Testbed::start(7);
        testbed.use_reference_links();
        testbed.datagram_count = 0;
        testbed.press_talk(TALKER);
        testbed.advance_millis(5000);
        let reference_count = std::mem::take(&mut testbed.datagram_count);
        set_profiles(&mut testbed, create_lossy_link(loss_percent, median_ms, p99_ms));
        testbed.advance_millis(5000);
        let ratio = testbed.datagram_count as f64 / reference_count as f64;
        assert!(ratio <= 2.0, "ratio {ratio} at {loss_percent}% loss and {median_ms} ms");
    }
}

#[test]
fn copies_meet_the_deadline_on_a_link_too_variable_for_nacks() {
    let mut testbed = Testbed::start(2);
    set_profiles(&mut testbed, create_lossy_link(5.0, 5.0, 40.0));
    testbed.advance_millis(10_000);
    testbed.send_burst(20_000);
    let missed_count = testbed.count_missed_frames(ON_SITE_DEADLINE);
    assert!(missed_count <= 25, "missed {missed_count} of 1000 frames");
}

#[test]
fn the_first_burst_after_a_period_of_high_delay_is_on_time() {
    let mut testbed = Testbed::start(2);
    set_profiles(&mut testbed, create_clean_link(40.0));
    testbed.send_burst(6000);
    set_profiles(&mut testbed, create_clean_link(2.0));
    testbed.advance_millis(1000);
    testbed.clear_events();
    testbed.send_burst(1000);
    assert_eq!(testbed.count_missed_frames(ON_SITE_DEADLINE), 0);
}

#[test]
fn a_link_with_a_240_ms_round_trip_carries_speech() {
    let mut testbed = Testbed::start(2);
    testbed.restart_client(LISTENER);
    testbed.clients[LISTENER].profile = create_clean_link(120.0);
    testbed.advance_millis(5000);
    testbed.send_burst(5000);
    let delays = testbed.collect_delays();
    assert!(delays[110..].iter().all(Option::is_some), "{delays:?}");
}

#[test]
fn a_talkers_pings_share_datagrams_with_speech_on_a_clean_link() {
    for (relay_count, expected_count) in [(1, 530), (2, 545)] {
        let mut testbed = Testbed::start_with_relays(1, relay_count);
        testbed.press_talk(TALKER);
        // A new link counts as lossy, with two copies of each frame, for its first 6.3 s.
        testbed.advance_millis(7000);
        testbed.datagram_count = 0;
        testbed.advance_millis(10_000);
        // One copy of each frame, three pongs a second, and the pings of the standby.
        assert!(testbed.datagram_count.abs_diff(expected_count) <= 3, "{}", testbed.datagram_count);
    }
}

#[test]
fn a_talkers_short_roam_loses_no_frame_between_sites() {
    let mut testbed = Testbed::start(2);
    testbed.clients[LISTENER].site = SiteId(1);
    testbed.restart_client(LISTENER);
    testbed.advance_millis(2000);
    testbed.press_talk(TALKER);
    testbed.advance_millis(1000);
    testbed.set_link_state(TALKER, LinkState::Down);
    testbed.advance_millis(60);
    testbed.set_link_state(TALKER, LinkState::Up);
    testbed.finish_burst(1000);
    assert_eq!(testbed.count_missed_frames(Duration::from_millis(150)), 0);
}

#[test]
fn a_queue_at_a_lone_relay_adds_no_copies() {
    let mut testbed = Testbed::start_with_relays(2, 1);
    testbed.press_talk(TALKER);
    testbed.advance_millis(5000);
    set_profiles(&mut testbed, create_clean_link(10.0));
    testbed.advance_millis(3000);
    testbed.datagram_count = 0;
    testbed.advance_millis(4000);
    assert!(testbed.datagram_count < 500, "{} datagrams for 200 frames", testbed.datagram_count);
}

#[test]
fn a_listener_sends_no_nacks_while_its_relay_is_overloaded() {
    let mut testbed = Testbed::start_with_relays(2, 1);
    testbed.use_reference_links();
    testbed.press_talk(TALKER);
    let relay_index = testbed.get_primary_index(LISTENER);
    let nack_counts = [true, true, false].map(|is_overloaded| {
        for _ in 0..400 {
            if is_overloaded {
                testbed.relays[relay_index].as_mut().unwrap().report_overload(testbed.now);
            }
            testbed.advance_millis(5);
        }
        testbed.relays[relay_index]
            .as_ref()
            .unwrap()
            .get_counters()
            .get_count(Counter::NacksReceived)
    });
    assert_eq!(nack_counts[1], nack_counts[0]);
    assert!(nack_counts[2] > nack_counts[1]);
}

#[test]
fn a_queue_on_the_path_causes_few_nacks() {
    let mut testbed = Testbed::start_with_relays(2, 1);
    testbed.press_talk(TALKER);
    testbed.advance_millis(3000);
    testbed.clients[TALKER].profile = create_clean_link(60.0);
    testbed.advance_millis(400);
    let listener_count = testbed.clients[LISTENER].engine.get_counters().sent_nack_count;
    let relay_count =
        testbed.relays[0].as_ref().unwrap().get_counters().get_count(Counter::NacksSent);
    assert!(
        listener_count <= 35 && relay_count <= 35,
        "NACKs for 20 frames: {listener_count} from the listener, {relay_count} from the relay"
    );
}

#[test]
fn three_stalls_add_no_copies_afterwards() {
    let mut testbed = Testbed::start(2);
    testbed.press_talk(TALKER);
    testbed.advance_millis(10_000);
    for _ in 0..3 {
        let stall_end = testbed.now + Duration::from_millis(180);
        testbed.set_link_state(LISTENER, LinkState::StalledUntil(stall_end));
        testbed.advance_millis(1500);
    }
    testbed.datagram_count = 0;
    testbed.advance_millis(2000);
    assert!(testbed.datagram_count < 350, "{} datagrams for 100 frames", testbed.datagram_count);
}

#[test]
fn a_link_that_stays_poor_is_still_reported() {
    for (loss_percent, median_ms, p99_ms) in
        [(20.0, 30.0, 200.0), (35.0, 2.0, 8.0), (35.0, 10.0, 100.0)]
    {
        let mut testbed = Testbed::start(7);
        set_profiles(&mut testbed, create_lossy_link(loss_percent, median_ms, p99_ms));
        testbed.press_talk(TALKER);
        testbed.advance_millis(10_000);
        testbed.clients.iter_mut().for_each(|client| client.statistics_report_count = 0);
        testbed.advance_millis(45_000);
        let counts =
            Vec::from_iter(testbed.clients.iter().map(|client| client.statistics_report_count));
        assert!(counts.iter().all(|count| *count >= 2), "{counts:?} at {loss_percent}% loss");
    }
}

#[test]
fn reported_loss_includes_outages() {
    for (loss_burst_ms, delay_median_ms) in [(0.0, 2.0), (60.0, 0.1), (60.0, 2.0), (400.0, 0.1)] {
        let mut testbed = Testbed::start(2);
        let config = LinkConfig {
            loss_percent: 25.0,
            loss_burst_ms,
            delay_median_ms,
            ..LinkConfig::default()
        };
        set_profiles(&mut testbed, create_clean_link(delay_median_ms));
        testbed.advance_millis(10_000);
        testbed.clients[LISTENER].profile = LinkProfile::new(config);
        testbed.press_talk(TALKER);
        testbed.advance_millis(20_000);
        let measure_loss_percent = |_| {
            testbed.advance_millis(1000);
            testbed.clients[LISTENER].engine.get_status(testbed.now).link.downlink_loss_percent
        };
        let mean_percent = (0..30).map(measure_loss_percent).sum::<f32>() / 30.0;
        // Repairs concentrate in outages, so the share of datagrams exceeds that of the time.
        let max_percent = if loss_burst_ms > 0.0 { 50.0 } else { 28.0 };
        assert!((22.0..max_percent).contains(&mean_percent), "{mean_percent}% with {config:?}");
    }
}
