//! The scenarios in which several relays fail together, at an eighth of their size.

use quayvox_harness::Report;
use rayon::prelude::*;

use crate::support::run_scenario;

/// Kills `relay_count` relays of the first site at once.
fn run_crash(name: &str, relay_count: usize) -> Report {
    run_events(name, &vec!["{at_s=2, action='kill_relay', site=0}"; relay_count].join(", "))
}

fn run_events(name: &str, events: &str) -> Report {
    let overrides = [
        "warm_up_s=3",
        "duration_s=5",
        "cluster.sites=2",
        "cluster.control_nodes=3",
        "population.enrolled_users=310",
        "population.online_users=310",
        "channel_groups.team.channel_count=74",
        "channel_groups.team.member_count=310",
        "channel_groups.team.active_talkers=49",
        "channel_groups.dispatch.channel_count=1",
        "channel_groups.dispatch.member_count=56",
        "channel_groups.dispatch.active_talkers=1.3",
        "channel_groups.port_dispatch.member_count=63",
        &format!("events=[{events}]"),
    ];
    run_scenario(&format!("limits/{name}"), &overrides)
}

fn assert_silence(report: &Report, max_silence_ms: f64) {
    let is_met = report.events[0].silence_ms.is_some_and(|silence| silence.max <= max_silence_ms)
        && report.link_alarm_count == 0
        && report.false_alarm_count == 0;
    assert!(is_met, "{}", report.format_summary());
}

#[test]
fn the_crash_of_two_of_three_relays_costs_at_most_200_ms() {
    assert_silence(&run_crash("two-of-three", 2), 200.0);
}

#[test]
fn a_spare_replaces_all_active_relays_within_300_ms() {
    assert_silence(&run_crash("active-relays-lost", 3), 300.0);
}

#[test]
fn a_site_falls_back_within_400_ms() {
    assert_silence(&run_crash("both-relays", 2), 400.0);
}

#[test]
fn safety_critical_crews_on_shared_access_points_fall_back_within_500_ms() {
    assert_silence(&run_crash("site-loss-critical", 2), 500.0);
}

#[test]
fn the_stalls_of_a_lone_relay_cause_at_most_one_fallback() {
    let events =
        "events=[{at_s=1, action='slow_relay', site=0, for_s=8, pause_ms=110, period_ms=2000}]";
    let report =
        run_scenario("slow-relay", &["duration_s=10", "cluster.relays_per_site=1", events]);
    // Each of the site's 50 headsets may leave and return once.
    assert!(report.failover_count <= 100, "{}", report.format_summary());
}

#[test]
fn a_relay_that_is_cut_off_from_the_others_draws_no_headset() {
    let event = "{at_s=2, action='isolate_relay', from='relays', site=0, for_s=1}";
    let report = run_events("two-of-three", event);
    assert_silence(&report, 200.0);
    // Only the third of the site whose primary it is may leave it.
    assert!(report.failover_count <= 80, "{}", report.format_summary());
}

/// Passes the report of each of `seed_count` seeds to `check`.
fn check_seeds(
    name: &str,
    seed_count: u64,
    overrides: &[&str],
    check: impl Fn(&Report) -> bool + Sync,
) {
    (1..=seed_count).into_par_iter().for_each(|seed| {
        let report = run_scenario(name, &[overrides, &[&format!("seed={seed}")]].concat());
        assert!(check(&report), "{}", report.format_summary());
    });
}

#[test]
fn a_site_with_delayed_wifi_falls_back_within_1_s() {
    for (at_s, for_s) in [(1.9, 0.3), (1.0, 9.0)] {
        let events = format!(
            "events=[{{at_s=2, action='kill_relay', site=0}}, {{at_s=2, action='kill_relay', site=0}}, \
             {{at_s={at_s}, action='set_network', link='wifi', site=0, for_s={for_s}, \
             delay_median_ms=50, delay_p99_ms=60}}]"
        );
        let overrides = ["warm_up_s=3", "duration_s=7", "network.wan.capacity_mbit_s=0", &events];
        check_seeds("wan-fallback", 4, &overrides, |report| {
            report.silence_ms.unwrap().max <= 1000.0
        });
    }
}

#[test]
fn a_lift_resumes_within_1_s_when_a_site_on_a_slow_line_loses_both_relays() {
    check_seeds("wan-fallback", 24, &["warm_up_s=3", "duration_s=10"], |report| {
        let lift = report.groups.iter().find(|group| group.name == "lift").unwrap();
        lift.silence_ms.unwrap().max <= 1000.0
    });
}

#[test]
fn audio_resumes_within_1_s_of_a_relays_restart_that_follows_a_queue() {
    let overrides = [
        "duration_s=6",
        "cluster.sites=1",
        "cluster.relays_per_site=1",
        "channel_groups.0.cross_site_percent=0",
        "events=[{at_s=1, action='set_network', link='wifi', for_s=1, delay_median_ms=40, delay_p99_ms=60}, \
         {at_s=2, action='kill_relay', site=0, for_s=1}]",
    ];
    check_seeds("slow-relay", 8, &overrides, |report| {
        // The relay is down for 1 s.
        report.silence_ms.unwrap().max <= 2000.0
    });
}

#[test]
fn headsets_that_start_together_with_their_relays_need_no_retry() {
    let relay = "{at_s=1, action='kill_relay', site=0, for_s=0.5, disk='rebooted'}";
    let headsets = "{at_s=1, action='restart_headsets', site=0, count=171, for_s=0.5}";
    let report = run_events("power-return", &[relay, relay, headsets].join(", "));
    assert!(
        report.silence_ms.is_none_or(|silence| silence.max <= 300.0),
        "{}",
        report.format_summary()
    );
}

/// With no control majority, the relays of two sites restart without their data, and refuse.
#[test]
fn relays_that_refuse_do_not_delay_the_fallback_to_a_third_site() {
    let overrides = [
        "duration_s=8",
        "cluster.sites=3",
        "cluster.relays_per_site=1",
        "channel_groups.0.cross_site_percent=0",
        "events=[{at_s=0.5, action='kill_control', count=3}, \
         {at_s=2, action='kill_relay', site=0, for_s=0.2, disk='empty'}, \
         {at_s=2, action='kill_relay', site=1, for_s=0.2, disk='corrupt'}]",
    ];
    check_seeds("slow-relay", 8, &overrides, |report| report.silence_ms.unwrap().max <= 1000.0);
}
