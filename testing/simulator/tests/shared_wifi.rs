//! Short runs of the `cell-*` scenarios: repair must not collapse a cell, or keep it collapsed.

mod support;

use support::run_scenario;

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
    assert!(report.on_time_percent.first_frame > Some(99.0), "{}", report.format_summary());
}

#[test]
fn a_cell_recovers_within_3_s_of_a_flood() {
    let report = run_scenario("cell-flood", &["duration_s=18"]);
    for entry in &report.timeline[14..] {
        assert!(entry.on_time_percent > Some(98.0), "{entry:?}");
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
