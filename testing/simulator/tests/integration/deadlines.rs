//! Speech with little slack, on scaled-down scenarios.

use rayon::prelude::*;

/// The largest site of `ten-times`, at a tenth of its size and with a tenth of two cores per relay.
#[test]
fn a_relay_restart_during_a_surge_of_moves_leaves_no_gap_over_200_ms() {
    let overrides = [
        "duration_s=16",
        "cluster={sites=2, relays_per_site=3, control_nodes=3, cpu_percent=20}",
        "population.enrolled_users=760",
        "population.online_users=380",
        "population.site_skew=3",
        "channel_groups.team.channel_count=90",
        "channel_groups.team.member_count=380",
        "channel_groups.team.active_talkers=60",
        "channel_groups.dispatch.channel_count=2",
        "channel_groups.dispatch.member_count=90",
        "channel_groups.dispatch.active_talkers=2",
        "channel_groups.all_call.member_count=76",
        "events=[{at_s=1, action='move_users', group='team', count=1000, over_s=14}, \
         {at_s=3, action='kill_relay', site=0, for_s=3, disk='empty'}]",
    ];
    let report = crate::support::run_scenario("ten-times", &overrides);
    println!("{}", report.format_summary());
    assert!(report.failover_count >= 80);
    assert!(report.gap_ms.unwrap().max <= 200.0);
}

fn run_small_sweep(overrides: &[&str]) -> quayvox_harness::Report {
    let scale = [
        "population.enrolled_users=120",
        "population.online_users=120",
        "channel_groups.team.channel_count=50",
        "channel_groups.team.member_count=120",
        "channel_groups.team.active_talkers=40",
        "channel_groups.team.cross_site_percent=40",
        "channel_groups.dispatch.member_count=4",
    ];
    let report = crate::support::run_scenario("sweep", &[&scale, overrides].concat());
    println!("{}", report.format_summary());
    report
}

#[test]
fn a_wan_delay_of_100_ms_leaves_most_frames_on_time() {
    let report = run_small_sweep(&[
        "duration_s=20",
        "network.wan.delay_median_ms=100",
        "network.wan.delay_p99_ms=133",
    ]);
    assert!(report.on_time_percent.cross_site.unwrap() >= 85.0);
}

#[test]
fn a_wan_delay_of_100_ms_leaves_most_frames_on_time_on_any_seed() {
    let percents = (1..=12).into_par_iter().map(|seed| {
        let report = run_small_sweep(&[
            &format!("seed={seed}"),
            "duration_s=20",
            "network.wan.delay_median_ms=100",
            "network.wan.delay_p99_ms=133",
        ]);
        report.on_time_percent.cross_site.unwrap()
    });
    let percents: Vec<f64> = percents.collect();
    assert!(percents.iter().all(|percent| *percent >= 85.0), "{percents:?}");
    assert!(percents.iter().sum::<f64>() / percents.len() as f64 >= 90.0, "{percents:?}");
}
