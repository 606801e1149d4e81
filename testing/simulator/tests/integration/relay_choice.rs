//! Headsets use the relay that delivers frames on time.

use crate::support::run_scenario;

#[test]
fn a_stalling_relay_is_left_whatever_its_pause_pattern() {
    for (pause_ms, period_ms) in [(10, 12), (35, 40), (50, 200), (190, 200), (600, 1000)] {
        let events = format!(
            "events=[{{at_s=1, action='slow_relay', site=0, for_s=4, pause_ms={pause_ms}, period_ms={period_ms}}}]"
        );
        let report = run_scenario("slow-relay", &["duration_s=6", &events]);
        assert!(report.on_time_percent.worst_site > Some(99.0), "{}", report.format_summary());
        assert!(report.events[0].gap_ms.as_ref().unwrap().max <= 500.0, "{events}");
    }
}

#[test]
fn a_crash_during_a_drain_silences_no_listener_for_300_ms() {
    let report = run_scenario("drain-crash", &["duration_s=8"]);
    let silence_ms = report.events[1].silence_ms.as_ref().unwrap().max;
    assert!(silence_ms < 300.0, "{silence_ms} ms");
}

#[test]
fn a_crash_fails_over_only_the_headsets_of_that_relay() {
    let events = "events=[{at_s=1, action='kill_relay', site=0}]";
    let report = run_scenario(
        "slow-relay",
        &["duration_s=5", "cluster.sites=1", "channel_groups.0.cross_site_percent=0", events],
    );
    // About half of the 100 headsets have that primary.
    assert!((35..=65).contains(&report.failover_count), "{} failovers", report.failover_count);
}

#[test]
fn a_queue_before_a_relay_restart_does_not_keep_headsets_in_backoff() {
    let events = "events=[{at_s=1, action='set_network', link='wifi', for_s=1, delay_median_ms=40, delay_p99_ms=60}, \
                  {at_s=2, action='kill_relay', site=0, for_s=1}]";
    let report = run_scenario(
        "slow-relay",
        &[
            "duration_s=14",
            "cluster.sites=1",
            "cluster.relays_per_site=1",
            "channel_groups.0.cross_site_percent=0",
            events,
        ],
    );
    for entry in &report.timeline[10..14] {
        assert!(entry.played_percent > Some(99.5), "{entry:?}");
    }
}
