//! Small changes during a large one, and in a rapid stream.

use quayvox_harness::Report;

use crate::support::run_scenario;

fn run_seed(name: &str, seed: u64, overrides: &[&str]) -> Report {
    let report = run_scenario(name, &[overrides, &[&format!("seed={seed}")]].concat());
    assert_eq!((report.changes.refused, report.changes.timed_out), (0, 0));
    report
}

const SMALL_PORT: [&str; 6] = [
    "population.online_users=100",
    "channel_groups.team.channel_count=24",
    "channel_groups.team.member_count=100",
    "channel_groups.team.active_talkers=16",
    "channel_groups.dispatch.member_count=18",
    "channel_groups.port_dispatch.member_count=20",
];

#[test]
fn each_mute_around_a_large_batch_on_a_slow_line_applies_within_1_s() {
    let events = "events=[{at_s=1, action='kill_control', first='follower', disk='empty', for_s=1}, \
        {at_s=1, action='kill_relay', site=1, disk='empty', for_s=1}, \
        {at_s=3, action='apply_batch', count=6500}, \
        {at_s=3, action='mute_users', count=32, over_s=8, for_s=1}]";
    let overrides = [&SMALL_PORT[..], &["duration_s=13", events]].concat();
    for seed in 1..=2 {
        let report = run_seed("wan-transfers", seed, &overrides);
        // The mutes continue past the batch.
        assert!(report.changes.batch_ms.unwrap().max <= 7000.0, "{}", report.format_summary());
        assert!(report.changes.all_mute_ms.unwrap().max <= 1000.0, "{}", report.format_summary());
    }
}

#[test]
fn a_batch_into_safety_critical_crews_delays_no_mute_and_raises_no_alarm() {
    let overrides = [
        "duration_s=4",
        "population.enrolled_users=10000",
        "population.online_users=50",
        "channel_groups.team.channel_count=12",
        "channel_groups.team.member_count=50",
        "channel_groups.team.active_talkers=8",
        "events=[{at_s=1, action='apply_batch', count=9600}, \
         {at_s=1, action='mute_users', count=10, over_s=0.5, for_s=1}]",
    ];
    let report = run_seed("limits/large-batch", 1, &overrides);
    assert!(report.changes.all_mute_ms.unwrap().max <= 300.0, "{}", report.format_summary());
    assert_eq!(report.false_alarm_count, 0);
}

#[test]
fn a_stream_of_moves_is_not_paced() {
    let overrides = [
        "duration_s=4",
        "population.online_users=800",
        "channel_groups=[{name='team', channel_count=200, member_count=800, active_talkers=0, \
         spurt_median_s=3, spurt_p99_s=15}]",
        "events=[{at_s=1, action='move_users', group='team', count=4000, over_s=2}]",
    ];
    let report = run_seed("limits/moves-20000", 1, &overrides);
    assert!(report.changes.effect_ms.unwrap().p50 <= 100.0, "{}", report.format_summary());
}
