//! Open bugs whose result depends on the seed. Each test asserts the promised behaviour inside
//! `allow_failure`. Run with `--nocapture` to see which seeds fail.

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use quayvox_harness::report::{GroupReport, Quantiles, ViolationKind};
use quayvox_harness::scenario::generate_small_scenario;
use quayvox_harness::{History, Report, Scenario, analyze};
use quayvox_simulator::simulate_scenario;
use rayon::prelude::*;

/// Like `#[should_panic(expected = "known issue:")]`, but `check` may also pass.
fn allow_failure(check: impl FnOnce()) {
    if let Err(payload) = catch_unwind(AssertUnwindSafe(check))
        && !payload.downcast_ref::<String>().is_some_and(|text| text.starts_with("known issue:"))
    {
        resume_unwind(payload);
    }
}

/// Runs `scenarios/{name}.toml`. Panics on a violation or an invalid run.
fn run_seed(name: &str, seed: u64, overrides: &[&str]) -> (History, Report) {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let overrides = Vec::from_iter(overrides.iter().map(|text| text.to_string()));
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap(), &overrides).unwrap();
    let history = simulate_scenario(&Scenario { seed, ..scenario }).unwrap();
    let report = analyze(&history);
    assert!(report.is_success(), "{}", report.format_summary());
    (history, report)
}

/// Passes the run of each of `seeds` to `check`, which may fail as a known issue.
fn check_seeds(
    name: &str,
    seeds: RangeInclusive<u64>,
    overrides: &[&str],
    check: impl Fn(&History, &Report),
) {
    let runs: Vec<_> = seeds.into_par_iter().map(|seed| run_seed(name, seed, overrides)).collect();
    for (history, report) in runs {
        allow_failure(|| check(&history, &report));
    }
}

fn assert_on_time(report: &Report, on_time_percent: Option<f64>) {
    let (seed, percent) = (report.seed, on_time_percent.unwrap());
    assert!(percent >= 99.0, "known issue: seed {seed} has {percent:.1}% on time, expected 99%");
}

fn assert_max_ms(report: &Report, durations_ms: Option<Quantiles>, limit_ms: f64) {
    let (seed, max_ms) = (report.seed, durations_ms.map_or(0.0, |quantiles| quantiles.max));
    assert!(max_ms <= limit_ms, "known issue: seed {seed} takes {max_ms} ms, limit {limit_ms} ms");
}

fn find_group<'a>(report: &'a Report, name: &str) -> &'a GroupReport {
    report.groups.iter().find(|group| group.name == name).unwrap()
}

/// One copy of its speech takes about 0.7 Mbit/s in each direction.
const SMALL_WAN_LIMITED: &[&str] = &[
    "warm_up_s=5",
    "population.enrolled_users=160",
    "population.online_users=160",
    "channel_groups.team.channel_count=32",
    "channel_groups.team.member_count=128",
    "channel_groups.team.active_talkers=26",
    "channel_groups.lift.active_talkers=3",
    "channel_groups.all_call.member_count=20",
];

const SMALL_SWEEP: &[&str] = &[
    "duration_s=12",
    "population.enrolled_users=120",
    "population.online_users=120",
    "channel_groups.team.channel_count=30",
    "channel_groups.team.member_count=120",
    "channel_groups.team.active_talkers=20",
    "channel_groups.team.cross_site_percent=40",
    "channel_groups.dispatch.member_count=4",
];

#[test]
fn a_full_line_keeps_important_speech_on_time() {
    let overrides = [SMALL_WAN_LIMITED, &["network.wan.capacity_mbit_s=0.5", "duration_s=20"]];
    check_seeds("wan-limited", 1..=32, &overrides.concat(), |_, report| {
        for name in ["lift", "all_call"] {
            assert_on_time(report, find_group(report, name).on_time_percent);
        }
    });
}

#[test]
fn a_lift_resumes_within_1_s_on_a_line_with_half_the_capacity() {
    check_seeds("wan-fallback", 137..=138, &["warm_up_s=3", "duration_s=7"], |_, report| {
        assert_max_ms(report, find_group(report, "lift").silence_ms, 1000.0);
    });
}

#[test]
fn a_lift_stays_on_time_at_a_site_without_relays_on_a_slow_line() {
    check_seeds("wan-fallback", 1..=2, &["warm_up_s=3", "duration_s=60"], |_, report| {
        assert_on_time(report, find_group(report, "lift").on_time_percent);
    });
}

#[test]
fn a_lift_stays_on_time_when_the_capacity_of_a_line_falls() {
    let overrides = [
        "duration_s=10",
        "network.wan.capacity_mbit_s=0",
        "events=[{at_s=0, action='set_network', link='wan', capacity_mbit_s=0.6, for_s=9}]",
    ];
    check_seeds("wan-limited", 1..=2, &[SMALL_WAN_LIMITED, &overrides].concat(), |_, report| {
        assert_on_time(report, find_group(report, "lift").on_time_percent);
    });
}

#[test]
fn speech_between_sites_stays_on_time_when_loss_comes_as_outages() {
    let overrides = [SMALL_SWEEP, &["network.wifi.loss_burst_ms=40"]];
    check_seeds("sweep", 1..=2, &overrides.concat(), |_, report| {
        assert_on_time(report, report.on_time_percent.cross_site);
    });
}

#[test]
fn speech_stays_on_time_with_a_wan_delay_of_100_ms() {
    let overrides = ["network.wan.delay_median_ms=100", "network.wan.delay_p99_ms=133"];
    check_seeds("sweep", 1..=2, &[SMALL_SWEEP, &overrides].concat(), |_, report| {
        assert_on_time(report, report.on_time_percent.cross_site);
    });
}

#[test]
fn a_cell_of_the_documented_size_stays_on_time() {
    check_seeds("cell-dispatch-lossy", 1..=20, &["duration_s=20"], |_, report| {
        assert_on_time(report, report.on_time_percent.all);
    });
}

#[test]
fn a_cell_recovers_within_2_s_after_all_of_its_headsets_restart() {
    let events = "events=[{at_s=1, action='restart_headsets', count=72, for_s=1}]";
    check_seeds("cell-flood", 1..=2, &["warm_up_s=0", "duration_s=25", events], |_, report| {
        report.timeline[4..].iter().for_each(|entry| assert_on_time(report, entry.on_time_percent));
    });
}

#[test]
fn repair_does_no_harm_in_a_cell_past_its_capacity() {
    let overrides =
        ["duration_s=10", "network.wifi={loss_percent=5, delay_median_ms=2, delay_p99_ms=8}"];
    let repair_off = "repair={dual_uplink=false, uplink_nacks=false, downlink_nacks=false, \
        redundancy=false, start_copies=false, slow_link_copies=false}";
    check_seeds("cell-hidden", 1..=3, &overrides, |_, report| {
        let (_, baseline) =
            run_seed("cell-hidden", report.seed, &[&overrides[..], &[repair_off]].concat());
        let [percent, baseline_percent] =
            [report, &baseline].map(|report| report.on_time_percent.all.unwrap());
        assert!(
            percent >= baseline_percent,
            "known issue: {percent:.1}% on time with repair, {baseline_percent:.1}% without"
        );
    });
}

/// Returns the overrides for a cell of `count` headsets in crews of four.
fn size_cell(count: u32) -> [String; 6] {
    [
        format!("population.enrolled_users={count}"),
        format!("population.online_users={count}"),
        format!("channel_groups.team.channel_count={}", count / 4),
        format!("channel_groups.team.member_count={count}"),
        format!("channel_groups.team.active_talkers={:.1}", f64::from(count) * 0.158),
        format!("network.access_points.headsets_per_access_point={count}"),
    ]
}

#[test]
fn slow_fast_and_shared_cells_of_the_sizes_of_version_0_2_stay_on_time() {
    for (name, count, keys) in [
        ("cell-crews", 80, &["network.access_points.mcs=[1,1]"][..]),
        ("cell-crews", 48, &["network.access_points.bulk_upload_percent=100"]),
        (
            "cell-dispatch",
            68,
            &["network.access_points.mcs=[7,7]", "channel_groups.dispatch.member_count=68"],
        ),
    ] {
        let size = size_cell(count);
        let overrides = [&size.each_ref().map(String::as_str), keys, &["duration_s=20"]].concat();
        check_seeds(name, 1..=3, &overrides, |_, report| {
            assert_on_time(report, report.on_time_percent.all)
        });
    }
}

#[test]
fn a_slow_busy_cell_recovers_within_2_s_of_a_period_of_loss() {
    let size = size_cell(24);
    let keys = [
        "duration_s=30",
        "network.access_points.mcs=[1,2]",
        "channel_groups.dispatch.member_count=24",
        "events=[{at_s=2, action='set_network', link='wifi', for_s=3, loss_percent=20}]",
    ];
    let overrides = [&size.each_ref().map(String::as_str)[..], &keys].concat();
    check_seeds("cell-dispatch", 1..=3, &overrides, |_, report| {
        report.timeline[7..].iter().for_each(|entry| assert_on_time(report, entry.on_time_percent));
    });
}

#[test]
fn a_stall_of_busy_relays_leaves_a_gap_no_longer_than_itself() {
    let overrides = [
        "duration_s=4",
        "cluster.cpu_percent=6",
        "events=[{at_s=1, action='pause_relay', site=0, for_s=0.18}, \
         {at_s=1, action='pause_relay', site=0, for_s=0.18}]",
    ];
    check_seeds("sweep", 1..=3, &[SMALL_SWEEP, &overrides].concat(), |_, report| {
        assert_max_ms(report, report.gap_ms, 200.0);
    });
}

#[test]
fn speech_is_whole_1_s_after_a_relays_restart_that_follows_a_queue() {
    let overrides = [
        "duration_s=6",
        "cluster.sites=1",
        "cluster.relays_per_site=1",
        "channel_groups.0.cross_site_percent=0",
        "events=[{at_s=1, action='set_network', link='wifi', for_s=1, delay_median_ms=40, delay_p99_ms=60}, \
         {at_s=2, action='kill_relay', site=0, for_s=1}]",
    ];
    check_seeds("slow-relay", 1..=2, &overrides, |_, report| {
        let percent = report.timeline[4].played_percent.unwrap();
        assert!(percent >= 99.0, "known issue: {percent:.1}% plays 1 to 2 s after the restart");
    });
}

#[test]
fn overlapping_faults_give_a_lift_no_false_alarm() {
    check_seeds(
        "../testing/simulator/tests/integration/lift_faults",
        398..=398,
        &[],
        |_, report| {
            let count = report.false_alarm_count;
            assert!(count == 0, "known issue: false_alarm_count is {count}");
        },
    );
}

/// A path relative to `scenarios/`.
const RELAY_OVERLOAD: &str = "../testing/simulator/tests/integration/relay_overload";

#[test]
fn a_relay_near_its_capacity_stays_on_time() {
    check_seeds(RELAY_OVERLOAD, 1..=3, &["cluster.cpu_percent=7.5"], |_, report| {
        assert_on_time(report, report.on_time_percent.all);
    });
}

#[test]
fn a_crash_among_busy_relays_leaves_no_gap_over_1_s() {
    let overrides = [
        "duration_s=6",
        "cluster.cpu_percent=9",
        "cluster.relays_per_site=3",
        "events=[{at_s=1, action='kill_relay', site=0}]",
    ];
    check_seeds(RELAY_OVERLOAD, 1..=3, &overrides, |_, report| {
        assert_max_ms(report, report.gap_ms, 1000.0);
    });
}

#[test]
fn a_pause_among_busy_relays_leaves_no_gap_over_1_s() {
    let overrides = [
        "duration_s=6",
        "cluster.cpu_percent=9",
        "cluster.relays_per_site=3",
        "events=[{at_s=1, action='pause_relay', site=0, for_s=2}]",
    ];
    check_seeds(RELAY_OVERLOAD, 1..=3, &overrides, |_, report| {
        assert_max_ms(report, report.gap_ms, 1000.0);
    });
}

/// Runs the random fault schedule of `seed`. Only violations of `allowed_kind` are a known issue.
fn check_random_seed(seed: u64, allowed_kind: ViolationKind) {
    let report = analyze(&simulate_scenario(&generate_small_scenario(seed)).unwrap());
    let summary = report.format_summary();
    let has_other_kind =
        report.violations.iter().any(|(kind, count)| *kind != allowed_kind && *count > 0);
    assert!(report.invalid_reasons.is_empty() && !has_other_kind, "{summary}");
    allow_failure(|| assert!(report.is_success(), "known issue: {summary}"));
}

#[test]
fn the_roll_call_has_each_confirmation_under_overlapping_faults() {
    check_random_seed(30_004_240, ViolationKind::Evacuation);
}

#[test]
fn speech_that_is_lost_while_the_other_relay_is_paused_leaves_a_hole() {
    check_random_seed(621_838, ViolationKind::Recording);
}

#[test]
fn a_relay_crash_during_an_evacuation_with_5_percent_loss_raises_no_link_alarm() {
    for seed in ["seed=51001", "seed=51008"] {
        let count = crate::evacuation::run_evacuation(5, &[seed, "warm_up_s=10"]).false_alarm_count;
        allow_failure(|| assert!(count == 0, "known issue: {seed} has {count} false alarms"));
    }
}

#[test]
fn several_new_emergencies_make_no_speech_late_in_a_full_cell() {
    let events = "events=[{at_s=0, action='raise_emergencies', count=20, over_s=2, for_s=30}]";
    check_seeds("limits/one-dispatch-change", 1..=3, &["duration_s=4", events], |_, report| {
        report.timeline.iter().for_each(|entry| assert_on_time(report, entry.on_time_percent));
    });
}
