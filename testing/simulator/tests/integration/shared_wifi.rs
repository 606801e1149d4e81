//! Short runs of the `cell-*` scenarios: repair must not collapse a cell, or keep it collapsed.

use crate::support::run_scenario;
use quayvox_harness::Report;
use rayon::prelude::*;

#[test]
fn a_full_cell_stays_on_time() {
    for name in ["cell-crews", "cell-dispatch", "cell-dispatch-lossy", "cell-hidden"] {
        let report = run_scenario(name, &["duration_s=8"]);
        assert!(report.on_time_percent.all > Some(98.0), "{}", report.format_summary());
    }
}

#[test]
fn a_dozing_headset_hears_the_start_of_each_burst() {
    let report = run_scenario("cell-power-save", &["warm_up_s=2", "duration_s=15"]);
    assert!(report.on_time_percent.first_frame > Some(99.9), "{}", report.format_summary());
}

#[test]
fn a_cell_recovers_within_2_s_of_a_flood() {
    let report = run_scenario("cell-flood", &["duration_s=18"]);
    for entry in &report.timeline[13..] {
        assert!(entry.on_time_percent > Some(99.0), "{entry:?}");
    }
}

#[test]
fn a_cell_recovers_after_all_of_its_headsets_restart() {
    let events = "events=[{at_s=1, action='restart_headsets', count=72, for_s=1}]";
    let report = run_scenario("cell-flood", &["warm_up_s=0", "duration_s=25", events]);
    for entry in &report.timeline[22..] {
        assert!(entry.on_time_percent > Some(95.0), "{entry:?}");
    }
}

#[test]
#[should_panic(expected = "known issue:")]
fn headsets_that_start_together_beside_an_upload_play_speech_after_1_s() {
    let overrides = [
        "duration_s=30",
        "population.enrolled_users=32",
        "population.online_users=32",
        "channel_groups.team.channel_count=8",
        "channel_groups.team.member_count=32",
        "channel_groups.team.active_talkers=5",
        "network.access_points.bulk_upload_percent=100",
        "events=[{at_s=1, action='restart_headsets', count=32, for_s=1}]",
    ];
    let percent = run_scenario("cell-crews", &overrides).timeline[3].played_percent.unwrap();
    assert!(percent >= 99.0, "known issue: {percent}% plays 1 to 2 s after the start");
}

/// Returns the mean of `measure` over seeds 1 to `seed_count`.
fn measure_mean(
    name: &str,
    seed_count: u32,
    overrides: &[&str],
    measure: fn(Report) -> f64,
) -> f64 {
    let run_seed = |seed| run_scenario(name, &[overrides, &[&format!("seed={seed}")]].concat());
    (1..=seed_count).into_par_iter().map(run_seed).map(measure).sum::<f64>() / f64::from(seed_count)
}

fn get_on_time_percent(report: Report) -> f64 {
    report.on_time_percent.all.unwrap()
}

#[test]
fn repair_does_not_collapse_a_lossy_cell_of_hidden_headsets() {
    let overrides =
        ["duration_s=10", "network.wifi={loss_percent=5, delay_median_ms=2, delay_p99_ms=8}"];
    let percent = measure_mean("cell-hidden", 4, &overrides, get_on_time_percent);
    assert!(percent > 70.0, "{percent}% on time, where no repair gives about 78%");
}

#[test]
fn a_hidden_talker_does_not_collide_for_half_a_second() {
    let overrides = [
        "warm_up_s=0",
        "duration_s=20",
        "population.enrolled_users=8",
        "population.online_users=8",
        "channel_groups.team.channel_count=4",
        "channel_groups.team.member_count=8",
        "channel_groups.team.active_talkers=3",
        "network.access_points.mcs=[0,1]",
    ];
    let count_silence =
        |report: Report| f64::from(report.silence_ms.is_some_and(|silence| silence.max > 500.0));
    assert_eq!(measure_mean("cell-hidden", 48, &overrides, count_silence), 0.0);
}

#[test]
fn a_full_cell_meets_the_target_over_eight_seeds() {
    for name in ["cell-crews", "cell-dispatch", "cell-dispatch-lossy", "cell-hidden"] {
        let percent = measure_mean(name, 8, &["duration_s=12"], get_on_time_percent);
        assert!(percent >= 99.0, "{name} has {percent}% on time");
    }
}
