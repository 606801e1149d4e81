//! `limits/mass-emergency-voice`, at a tenth of its size.

use crate::support::run_scenario;

#[test]
fn two_hundred_open_microphones_delay_no_siren_and_no_speech() {
    let overrides = [
        "duration_s=16",
        "population.online_users=250",
        "channel_groups.team.channel_count=60",
        "channel_groups.team.member_count=250",
        "channel_groups.team.active_talkers=8",
        "events.0.count=200",
        "events.0.over_s=2",
        "events.0.for_s=4",
    ];
    let report = run_scenario("limits/mass-emergency-voice", &overrides);
    let voice = report.emergency_voice_percent;
    assert!(
        report.emergency_ms.unwrap().p99 <= 500.0
            && report.on_time_percent.all >= Some(99.9)
            && report.false_alarm_count == 0
            && voice.crew >= Some(95.0)
            && voice.dispatcher >= Some(85.0),
        "{}",
        report.format_summary()
    );
}
