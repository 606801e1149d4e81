//! Safety-critical crews get an alarm whenever speech cannot pass, and at no other time.

use std::ops::Range;

use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;

/// Returns the number of alarms. Panics on a violation or a false alarm.
fn count_alarms(seeds: Range<u64>, create_scenario: impl Fn(u64) -> Scenario) -> usize {
    let count_seed = |seed| {
        let history = simulate_scenario(&create_scenario(seed)).unwrap();
        let report = analyze(&history);
        assert!(report.is_success(), "{}", report.format_summary());
        assert_eq!(report.false_alarm_examples, [""; 0], "seed {seed}");
        history.headsets.iter().map(|headset| headset.alarms.len()).sum::<usize>()
    };
    seeds.map(count_seed).sum()
}

fn parse_scenario(seed: u64, overrides: &[&str]) -> Scenario {
    let overrides = Vec::from_iter(overrides.iter().map(|text| text.to_string()));
    Scenario { seed, ..Scenario::parse(include_str!("lift_faults.toml"), &overrides).unwrap() }
}

#[test]
fn long_faults_are_warned_of() {
    assert!(count_alarms(0..3, |seed| parse_scenario(seed, &[])) > 100);
}

#[test]
fn a_relay_crash_causes_no_alarm() {
    let events = "events=[{at_s=2, repeat_every_s=6, action='kill_relay', site=0, for_s=2}]";
    let create_scenario = |seed| {
        let relays = format!("cluster.relays_per_site={}", 2 + seed % 2);
        Scenario {
            random_faults: None,
            ..parse_scenario(seed, &["duration_s=20", events, &relays])
        }
    };
    assert_eq!(count_alarms(0..6, create_scenario), 0);
}

#[test]
fn a_shift_change_causes_no_false_alarm() {
    let events = "events=[{at_s=1, action='move_users', group='team', count=60, over_s=15}]";
    let create_scenario =
        |seed| Scenario { random_faults: None, ..parse_scenario(seed, &["duration_s=20", events]) };
    // Some of the moves cut a burst.
    assert!(count_alarms(0..4, create_scenario) > 0);
}

#[test]
fn battery_swaps_on_a_large_channel_keep_shared_access_points_on_time() {
    // With 0, each member has the speak right, and so gets each change of the member list.
    for speaker_count in [4, 0] {
        let overrides = [
            "warm_up_s=5",
            "duration_s=8",
            "population.online_users=60",
            "channel_groups.team.channel_count=14",
            "channel_groups.team.member_count=60",
            "channel_groups.team.active_talkers=9.5",
            "channel_groups.warning.member_count=60",
            &format!("channel_groups.warning.talkers_per_channel={speaker_count}"),
            "events=[{at_s=1, action='restart_headsets', count=8, over_s=4, for_s=2}]",
        ];
        let text = include_str!("../../../../scenarios/limits/critical-120.toml");
        let scenario = Scenario::parse(text, &overrides.map(String::from)).unwrap();
        let history = simulate_scenario(&scenario).unwrap();
        let report = analyze(&history);
        assert!(report.is_success(), "{}", report.format_summary());
        assert!(report.on_time_percent.all.unwrap() >= 99.9, "{}", report.format_summary());
        assert_eq!(report.false_alarm_examples, [""; 0]);
        assert!(history.headsets.iter().any(|headset| !headset.alarms.is_empty()));
    }
}

#[test]
fn the_crash_of_two_of_three_relays_causes_no_alarm() {
    let event = "{at_s=2, repeat_every_s=8, action='kill_relay', site=0, for_s=3}";
    let events = format!("events=[{event}, {event}]");
    for seed in 0..24 {
        let overrides = ["duration_s=32", "cluster.relays_per_site=3", &events];
        let scenario = Scenario { random_faults: None, ..parse_scenario(seed, &overrides) };
        let report = analyze(&simulate_scenario(&scenario).unwrap());
        assert!(report.is_success(), "{}", report.format_summary());
        assert_eq!(report.false_alarm_examples, [""; 0], "seed {seed}");
    }
}
