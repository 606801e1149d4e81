//! The scenarios in which several relays fail together, at an eighth of their size.

use quayvox_harness::Report;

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
