use std::path::{Path, PathBuf};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::Population;

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn read_text(name: &str) -> String {
    std::fs::read_to_string(get_scenario_directory().join(name).with_extension("toml")).unwrap()
}

fn parse_scenario(name: &str, overrides: &[&str]) -> Result<Scenario, ScenarioError> {
    let overrides: Vec<_> = overrides.iter().map(ToString::to_string).collect();
    Scenario::parse(&read_text(name), &overrides)
}

pub fn load_scenario(name: &str, overrides: &[&str]) -> Scenario {
    parse_scenario(name, overrides).unwrap()
}

#[test]
fn round_trips_shipped_and_generated_scenarios() {
    let directories = [get_scenario_directory(), get_scenario_directory().join("limits")];
    let entries = directories.iter().flat_map(|directory| std::fs::read_dir(directory).unwrap());
    let files = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    let shipped = files.map(|path| load_scenario(path.to_str().unwrap(), &[]));
    for scenario in shipped.chain((0..200).map(generate_small_scenario)) {
        assert_eq!(Scenario::parse(&scenario.to_toml(), &[]).unwrap(), scenario);
    }
}

#[test]
fn accepts_byte_order_mark_and_crlf() {
    let text = format!("\u{feff}{}", read_text("demo").replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&text, &[]).unwrap(), load_scenario("demo", &[]));
}

#[test]
fn names_unknown_key_or_impossible_value() {
    let set_network = "at_s=1, action='set_network', link='wifi', for_s=1";
    for (assignment, expected) in [
        ("colour=1", "unknown field `colour`"),
        ("network.wifi.jitter=1", "unknown field `jitter`"),
        ("events.0.disk=empty", "unknown field `disk`"),
        ("events.0.site=0", "unknown field `site`"),
        ("events.1.site=2", "events[1].site must be in 0..=1, got 2"),
        ("events.2.disk=wet", "unknown variant `wet`"),
        ("events.2.action=reboot", "unknown variant `reboot`"),
        (&format!("events.0={{{set_network}, jitter=1}}"), "unknown field `jitter`"),
        (&format!("events.0={{{set_network}, late_percent=-1}}"), "events[0].late_percent must"),
        ("events.0.count=-1", "count"),
        ("events.2.for_s=soon", "for_s"),
        ("network.wifi.loss_percent=140", "wifi.loss_percent must be in 0.0..=100.0, got 140"),
        ("network.wan.delay_p99_ms=1", "network.wan.delay_p99_ms must be in 15.0..="),
        ("duration_s=nan", "duration_s must"),
        ("population.online_users=201", "online_users must be in 2..=200, got 201"),
        ("channel_groups.team.member_count=23", "member_count must be in 24..=60, got 23"),
        ("channel_groups.dispatch.active_talkers=4", "active_talkers must be in 0.0..=3.0, got 4"),
        ("channel_groups.1.name=team", "channel_groups[1].name must be unique"),
        ("events.0.group=dispatch", "events[0].group must be the name of a group with at least 2"),
        ("events.2.site=2", "events[2].site must be in 0..=1, got 2"),
        ("events.2.repeat_every_s=0", "events[2].repeat_every_s must"),
        ("events.9.site=0", "no element has the index or name `9`"),
        ("seed", "expected KEY=VALUE"),
    ] {
        let message = parse_scenario("demo", &[assignment]).unwrap_err().to_string();
        assert!(message.contains(expected), "{assignment} gave: {message}");
    }
}

#[test]
fn expands_repeated_event_until_end_of_run() {
    let events = load_scenario("full-shift", &[]).expand_events();
    let expected = (0..8).map(|hour| f64::from(600 + 3600 * hour));
    assert!(events.iter().map(|event| event.at_s).eq(expected));
}

#[test]
fn draws_every_action_before_recovery_phase() {
    // Seed 36 has a second phase of faults, in which the control nodes reboot without a relay.
    let seeds = (0..50).filter(|seed| *seed != 36);
    let events = seeds.flat_map(|seed| generate_small_scenario(seed).events);
    let names: std::collections::BTreeSet<_> = events
        // Moves are no faults, and a crowded cell has some before its liveness phase.
        .inspect(|event| assert!(event.at_s < 8.0 || event.action.get_name() == "move_users"))
        .map(|event| event.action.get_name())
        .collect();
    assert_eq!(names.len(), 28, "{names:?}");
}

#[test]
fn omits_simulator_actions_from_random_faults_by_default() {
    let events = load_scenario("peak", &["duration_s=3600", "random_faults={}"]).expand_events();
    assert!((300..420).contains(&events.len()), "{}", events.len());
    assert!(events.iter().all(|event| !event.action.is_simulator_only()));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

    #[test]
    fn rejects_or_populates_scenario_with_any_value(
        line_index in any::<prop::sample::Index>(),
        value in r#"-?[0-9]{1,3}(\.[0-9])?(e-?[0-9]{1,3})?|nan|inf|true|\[\]|\{\}|".{0,4}"|.{0,6}"#,
    ) {
        let mut lines: Vec<_> = read_text("demo").lines().map(String::from).collect();
        let line = line_index.get_mut(&mut lines);
        *line = format!("{} = {value}", line.split('=').next().unwrap());
        if let Ok(scenario) = Scenario::parse(&lines.join("\n"), &[]) {
            prop_assert_eq!(Population::new(&scenario).users.len(), scenario.population.enrolled_users);
        }
    }
}
