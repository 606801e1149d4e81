//! Short runs of the scenarios in which routes change on shared access points.

use quayvox_harness::Report;

use crate::support::run_scenario;

const MOVES: &str = "{at_s=1, action='move_users', group='yard', count=66, over_s=3}";
const FULL_CELLS: &str = "network.access_points.headsets_per_access_point=40";

fn run_briefly(name: &str, events: &str, overrides: &[&str]) -> Report {
    let events = format!("events=[{events}]");
    let overrides = [&["duration_s=5", &events], overrides].concat();
    run_scenario(&format!("limits/{name}"), &overrides)
}

fn assert_targets(report: &Report, min_on_time_percent: f64, max_effect_ms: f64) {
    let is_met = report.on_time_percent.all >= Some(min_on_time_percent)
        && report.changes.effect_ms.is_some_and(|effect| effect.p99 <= max_effect_ms)
        && report.false_alarm_count == 0;
    assert!(is_met, "{}", report.format_summary());
}

#[test]
fn one_move_between_shared_channels_makes_no_speech_late() {
    let event = "{at_s=1, action='move_users', group='dispatch', count=1}";
    assert_targets(&run_briefly("one-dispatch-change", event, &[]), 99.9, 150.0);
}

#[test]
fn moves_make_no_speech_late_during_an_emergency() {
    let events = format!("{{at_s=0, action='raise_emergencies', count=4, for_s=30}}, {MOVES}");
    assert_targets(&run_briefly("speaker-list-churn", &events, &[]), 99.9, 150.0);
}

#[test]
fn moves_at_the_rate_of_a_shift_change_make_no_speech_late_in_full_cells() {
    assert_targets(&run_briefly("speaker-list-churn", MOVES, &[FULL_CELLS]), 99.9, 150.0);
}

#[test]
fn crew_moves_make_no_speech_late_in_full_cells() {
    let moves = MOVES.replace("yard", "team");
    let report = run_briefly("speaker-list-churn", &moves, &[FULL_CELLS]);
    // The moves make a crew so large that its changes wait for a slot. All others are prompt.
    assert_targets(&report, 99.9, 100.0);
    assert!(report.changes.effect_ms.unwrap().p95 <= 10.0, "{}", report.format_summary());
}

#[test]
fn moves_take_effect_during_a_relay_crash() {
    let events = format!("{MOVES}, {{at_s=2, action='kill_relay', site=0}}");
    assert_targets(&run_briefly("churn-crash", &events, &[]), 99.0, 300.0);
}

#[test]
fn a_roster_of_8970_speakers_makes_no_speech_late() {
    let events = "{at_s=1, action='apply_batch', count=8970}, \
        {at_s=2, action='restart_headsets', count=1, for_s=1}";
    assert_targets(&run_briefly("all-call-roster", events, &[]), 99.9, 150.0);
}

#[test]
fn moves_reach_a_large_channel_over_lossy_links() {
    let overrides = [
        "population.online_users=200",
        "channel_groups.team.channel_count=48",
        "channel_groups.team.member_count=200",
        "channel_groups.team.active_talkers=30",
        "channel_groups.yard.member_count=200",
    ];
    assert_targets(&run_briefly("large-channel-moves", MOVES, &overrides), 99.9, 150.0);
}

#[test]
fn several_changes_within_a_second_make_no_speech_late_in_a_full_cell() {
    let overrides = [
        "duration_s=5",
        "population.online_users=30",
        "channel_groups.team.channel_count=7",
        "channel_groups.team.member_count=30",
        "channel_groups.team.active_talkers=4.7",
        "channel_groups.dispatch.member_count=30",
        "events=[{at_s=3, action='move_users', group='dispatch', count=3, over_s=0.8}, \
         {at_s=3, action='mute_users', count=1, for_s=0}]",
    ];
    for seed in 1..=6 {
        let seed = format!("seed={seed}");
        let report =
            run_scenario("limits/one-dispatch-change", &[&overrides[..], &[&seed]].concat());
        assert!(report.timeline[3].on_time_percent >= Some(99.0), "{}", report.format_summary());
    }
}
