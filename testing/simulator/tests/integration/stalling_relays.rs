//! Relays that stall for 5% of the time, as on shared hosts.

use quayvox_harness::Report;
use rayon::prelude::*;

use crate::support::run_scenario;

/// Runs a tenth of `limits/stalling-relays` on three seeds.
fn run_seeds(overrides: &[&str]) -> Vec<Report> {
    let run_seed = |seed| {
        let seed = format!("seed={seed}");
        let small = [
            &seed,
            "warm_up_s=3",
            "duration_s=15",
            "cluster.sites=2",
            "population.enrolled_users=150",
            "population.online_users=150",
            "channel_groups.team.channel_count=36",
            "channel_groups.team.member_count=150",
            "channel_groups.team.active_talkers=24",
            "channel_groups.dispatch.member_count=24",
            "channel_groups.dispatch.active_talkers=1",
            "channel_groups.port_dispatch.member_count=24",
            "channel_groups.port_dispatch.active_talkers=1",
            "events.0.for_s=15",
        ];
        run_scenario("limits/stalling-relays", &[&small, overrides].concat())
    };
    (1..=3).into_par_iter().map(run_seed).collect()
}

fn check_reports(reports: &[Report], min_on_time_percent: f64) {
    for report in reports {
        let summary = report.format_summary();
        assert!(report.on_time_percent.on_site >= Some(min_on_time_percent), "{summary}");
        assert!(report.on_time_percent.cross_site >= Some(min_on_time_percent), "{summary}");
        assert_eq!((report.failover_count, report.link_alarm_count), (0, 0), "{summary}");
    }
}

#[test]
fn stalls_cost_under_a_fifth_of_a_percent_on_lossy_links() {
    check_reports(&run_seeds(&[]), 99.8);
}

#[test]
fn a_stall_with_queued_output_is_no_overload() {
    check_reports(&run_seeds(&["cluster.cpu_percent=12"]), 99.88);
}

#[test]
fn stalls_cost_under_a_fifth_of_a_percent_with_one_uplink_copy() {
    check_reports(&run_seeds(&["network.wifi={delay_median_ms=2.0, delay_p99_ms=8.0}"]), 99.8);
}

#[test]
fn stalls_cost_under_a_fifth_of_a_percent_on_shared_access_points() {
    let overrides = [
        "network.wifi={delay_median_ms=0.2}",
        "network.access_points={headsets_per_access_point=40}",
    ];
    check_reports(&run_seeds(&overrides), 99.8);
}

#[test]
#[should_panic(expected = "known issue:")]
fn frequent_stalls_cost_a_full_access_point_under_one_percent() {
    let events =
        "events=[{at_s=0, action='stall_relays', stalled_percent=15, mean_stall_ms=15, for_s=20}]";
    let [calm, stalled] = ["events=[]", events].map(|events| {
        run_scenario("cell-crews", &["duration_s=20", events]).on_time_percent.all.unwrap()
    });
    assert!(calm - stalled < 1.0, "known issue: stalls take {calm}% on time to {stalled}%");
}
