//! Short runs of the scenarios in which an access point is cut off, saturated or has hidden talkers.

use quayvox_harness::scenario::generate_small_scenario;
use quayvox_harness::{Report, analyze};
use quayvox_simulator::simulate_scenario;
use rayon::prelude::*;

use crate::support::run_scenario;

/// Asserts `is_acceptable` for seeds 1 to 3 of `scenarios/limits/{name}.toml`.
fn check_seeds(name: &str, overrides: &[&str], is_acceptable: impl Fn(&Report) -> bool + Sync) {
    (1..=3).into_par_iter().for_each(|seed| {
        let seed = format!("seed={seed}");
        let report = run_scenario(&format!("limits/{name}"), &[overrides, &[&seed]].concat());
        assert!(is_acceptable(&report), "{}", report.format_summary());
    });
}

fn is_on_time_from(report: &Report, second: usize) -> bool {
    report.timeline[second..].iter().all(|entry| entry.on_time_percent >= Some(99.0))
}

#[test]
fn speech_returns_within_400_ms_of_the_wifi() {
    check_seeds("outage-cell", &[], |report| {
        report.roam_recovery_ms.unwrap().p99 <= 400.0 && is_on_time_from(report, 9)
    });
}

#[test]
fn a_drain_and_the_relays_return_make_no_speech_late() {
    for relays in ["cluster.relays_per_site=2", "cluster.relays_per_site=3"] {
        check_seeds("upgrade-cells", &[relays, "duration_s=10"], |report| {
            report.timeline.iter().all(|entry| entry.on_time_percent >= Some(99.8))
        });
    }
}

#[test]
fn a_muster_of_200_plays_priority_speech() {
    let overrides = ["population.online_users=200", "channel_groups.dispatch.member_count=200"];
    check_seeds("muster", &overrides, |report| {
        report.played_percent >= Some(97.0) && report.false_alarm_count == 0
    });
}

#[test]
fn emergencies_cross_a_saturated_cell() {
    check_seeds("saturated-emergency", &["warm_up_s=10", "duration_s=14"], |report| {
        report.emergency_ms.unwrap().max <= 300.0 && report.played_percent >= Some(93.0)
    });
}

#[test]
fn batches_end_within_4_s_of_the_flood_that_saturated_a_cell() {
    let flood = "events=[{at_s=1, action='flood_access_points', site=0, for_s=5}]";
    check_seeds("outage-cell", &["duration_s=14", flood], |report| {
        report.timeline[4].on_time_percent < Some(50.0) && is_on_time_from(report, 10)
    });
}

#[test]
fn hidden_talkers_play_91_percent() {
    let overrides = [
        "duration_s=20",
        "events=[]",
        "population.online_users=80",
        "channel_groups.team.channel_count=19",
        "channel_groups.team.member_count=80",
        "channel_groups.team.active_talkers=12.7",
        "channel_groups.dispatch.member_count=15",
        "channel_groups.port_dispatch.member_count=16",
    ];
    check_seeds("hidden-crash-small", &overrides, |report| report.played_percent >= Some(91.0));
}

#[test]
fn a_lift_of_120_stays_on_time_in_cells_of_40_as_its_members_restart() {
    let overrides = ["duration_s=14", "network.access_points.headsets_per_access_point=40"];
    check_seeds("critical-120", &overrides, |report| {
        report.on_time_percent.all >= Some(99.9) && report.false_alarm_count == 0
    });
}

#[test]
fn no_cell_stays_late_after_random_faults() {
    let cases = [
        (7_006_696, "probes of dead relays"),
        (7_004_212, "a slow attachment before the return from a fallback"),
        (770_108, "the mute of an alert channel's speaker"),
        (9_302_464, "a restart of all headsets during a flood"),
        (8_000_963, "a restart of all headsets while their links were slow"),
        (652_510, "hidden and weak headsets"),
    ];
    cases.into_par_iter().for_each(|(seed, cause)| {
        let report = analyze(&simulate_scenario(&generate_small_scenario(seed)).unwrap());
        assert!(report.is_success(), "{cause}: {}", report.format_summary());
    });
}
