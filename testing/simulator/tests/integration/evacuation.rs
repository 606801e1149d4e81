//! `limits/evacuation`, with four of its access points.

use quayvox_harness::Report;

use crate::support::run_scenario;

pub fn run_evacuation(loss_percent: u32, further_overrides: &[&str]) -> Report {
    let loss = format!("network.wifi.loss_percent={loss_percent}");
    let overrides = [
        "warm_up_s=2",
        "duration_s=21",
        "population.enrolled_users=120",
        "population.online_users=120",
        "channel_groups.team.channel_count=29",
        "channel_groups.team.member_count=120",
        "channel_groups.team.active_talkers=19",
        "channel_groups.dispatch.channel_count=1",
        "channel_groups.dispatch.member_count=22",
        "channel_groups.dispatch.active_talkers=1",
        "events.0.for_s=12",
        "events.1.for_s=3",
        &loss,
    ];
    run_scenario("limits/evacuation", &[&overrides, further_overrides].concat())
}

#[test]
fn each_device_sounds_it_within_a_second_as_a_relay_crashes_and_speech_stays_on_time() {
    let report = run_evacuation(0, &[]);
    assert!(
        report.evacuation_ms.unwrap().max <= 1000.0
            && report.evacuation_voice_percent >= Some(99.0)
            && report.on_time_percent.all >= Some(99.0)
            && report.false_alarm_count == 0,
        "{}",
        report.format_summary()
    );
}

#[test]
fn the_dispatchers_voice_and_other_speech_are_on_time_with_5_percent_loss() {
    let report = run_evacuation(5, &[]);
    assert!(
        report.evacuation_voice_percent >= Some(99.0)
            && report.on_time_percent.all >= Some(99.0)
            && report.false_alarm_count == 0,
        "{}",
        report.format_summary()
    );
}

#[test]
fn one_confirmation_covers_two_concurrent_evacuations() {
    let scenario = quayvox_harness::scenario::generate_small_scenario(28_000_820);
    let history = quayvox_simulator::simulate_scenario(&scenario).unwrap();
    let report = quayvox_harness::analyze(&history);
    assert!(report.is_success(), "{}", report.format_summary());
    assert_eq!(history.logged_evacuations.unwrap().len(), 2);
}
