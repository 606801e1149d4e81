//! Sound devices that leave little or none of the deadline, and links with outages.

use quayvox_harness::Report;
use quayvox_harness::report::MissCause;
use rayon::prelude::*;

use crate::support::run_scenario;

const SMALL_CREWS: [&str; 7] = [
    "duration_s=8",
    "population.enrolled_users=100",
    "population.online_users=100",
    "channel_groups.team.channel_count=24",
    "channel_groups.team.member_count=100",
    "channel_groups.team.active_talkers=16",
    "channel_groups.dispatch.member_count=20",
];

/// Returns the reports of seeds 1 and 2.
fn run_seeds(name: &str, overrides: &[&str]) -> Vec<Report> {
    let run_seed = |seed| run_scenario(name, &[overrides, &[&format!("seed={seed}")]].concat());
    (1..=2).into_par_iter().map(run_seed).collect()
}

fn run_crews(overrides: &[&str]) -> Vec<Report> {
    run_seeds("limits/devices-20-ms", &[&SMALL_CREWS, overrides].concat())
}

fn format_devices(user_percent: u32, microphone_ms: u32, earpiece_ms: u32) -> String {
    format!(
        "population.slow_devices={{user_percent={user_percent}, \
         microphone_delay_ms={microphone_ms}, earpiece_delay_ms={earpiece_ms}}}"
    )
}

#[test]
fn devices_of_up_to_20_ms_are_on_time_in_3_datagrams() {
    for (devices, min_percent) in [
        (format_devices(100, 0, 15), 99.7),
        (format_devices(100, 0, 20), 99.0),
        (format_devices(100, 10, 10), 99.0),
        (format_devices(30, 15, 5), 99.0),
    ] {
        for report in run_crews(&["population.device_delay_ms=5", &devices]) {
            assert!(
                report.on_time_percent.on_site >= Some(min_percent)
                    && report.datagrams_per_pair <= Some(3.0),
                "{devices}: {}",
                report.format_summary()
            );
        }
    }
}

#[test]
fn devices_that_cannot_be_on_time_lose_no_speech_and_cost_no_copies() {
    let usual_reports = run_crews(&["population.device_delay_ms=5"]);
    for (report, usual) in run_crews(&[&format_devices(100, 21, 42)]).iter().zip(usual_reports) {
        assert!(
            report.played_percent >= Some(99.9)
                && report.datagrams_per_pair < usual.datagrams_per_pair.map(|count| count * 1.25),
            "{}",
            report.format_summary()
        );
    }
}

#[test]
fn a_full_access_point_plays_speech_late_instead_of_losing_it() {
    for name in ["cell-crews", "cell-dispatch-lossy"] {
        for devices in [format_devices(100, 0, 15), format_devices(100, 10, 10)] {
            for report in run_seeds(name, &["duration_s=10", &devices]) {
                let partial_count = report.missed_pairs.get(&MissCause::PlayedPartly);
                assert!(
                    report.played_percent >= Some(99.0)
                        && partial_count < Some(&(report.pair_count / 50)),
                    "{devices}: {}",
                    report.format_summary()
                );
            }
        }
    }
}

#[test]
fn outages_leave_parts_of_frames_that_do_not_count_as_on_time() {
    for report in run_crews(&["population.device_delay_ms=5", "network.wifi.loss_burst_ms=40"]) {
        let to_percent = |count: u64| 100.0 * count as f64 / report.pair_count as f64;
        let missed_percent = to_percent(report.missed_pairs.values().sum());
        assert!(
            to_percent(report.missed_pairs[&MissCause::PlayedPartly]) > 0.7
                && (report.on_time_percent.all.unwrap() + missed_percent - 100.0).abs() < 1e-6,
            "{}",
            report.format_summary()
        );
    }
}

const NO_LOSS: [&str; 3] =
    ["warm_up_s=25", "network.wifi.loss_percent=0", "network.wifi.late_percent=0"];

#[test]
fn devices_of_15_and_20_ms_are_on_time_with_jitter_and_no_loss() {
    for delay in ["population.device_delay_ms=15", "population.device_delay_ms=20"] {
        for report in run_crews(&[&NO_LOSS[..], &[delay]].concat()) {
            assert!(report.on_time_percent.on_site >= Some(99.0), "{}", report.format_summary());
        }
    }
}

#[test]
fn slow_devices_add_no_bytes_to_a_limited_line() {
    let overrides = [
        "warm_up_s=8",
        "duration_s=8",
        "network.wan.capacity_mbit_s=1.0",
        "population.enrolled_users=160",
        "population.online_users=160",
        "channel_groups.team.channel_count=32",
        "channel_groups.team.member_count=128",
        "channel_groups.team.active_talkers=26",
        "channel_groups.lift.active_talkers=3",
        "channel_groups.all_call.member_count=20",
        &format_devices(100, 10, 10),
    ];
    for report in run_seeds("wan-limited", &overrides) {
        assert!(report.on_time_percent.cross_site >= Some(99.0), "{}", report.format_summary());
    }
}
