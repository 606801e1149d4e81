//! The `evacuation` checker, and `evacuation_ms`.

use super::*;
use crate::analyze;
use crate::report::ViolationKind;
use crate::scenario::EvacuationOrigin;

const ID: &str = "0-0000000000000001";

fn create_interval(start_s: f64, end_s: f64) -> Interval {
    Interval::new(get_time(0).add_seconds(start_s), get_time(0).add_seconds(end_s))
}

fn create_sounding(start_s: f64, end_s: f64, has_ended: bool) -> Sounding {
    Sounding { id: ID.into(), site: 0, interval: create_interval(start_s, end_s), has_ended }
}

/// Site 0 is evacuated from 1 s to 21 s of a run of 30 s, and `TALKER` confirms it.
fn build_evacuation_history() -> History {
    let mut history = build_flawless_history();
    let (interval, by) = (create_interval(1.0, 21.0), EvacuationOrigin::Api);
    history.finished_at = get_time(0).add_seconds(30.0);
    history.scenario.network.wan.delay_median_ms = 15.0;
    history.evacuations.push(OrderedEvacuation { site: 0, by, interval });
    for user in history.population.clone().users.iter().filter(|user| user.site == 0) {
        let headsets = history.headsets.iter_mut().filter(|record| record.user == user.id);
        headsets.for_each(|record| {
            record.evacuations.soundings.push(create_sounding(1.25, 21.25, true))
        });
    }
    history.get_headset(TALKER).evacuations.confirmations.push(get_time(0).add_seconds(3.0));
    history.final_state = Some(FinalState { revision: SETUP_REVISION, users: Vec::new() });
    let logged =
        LoggedEvacuation { id: ID.into(), is_active: false, confirmed_users: vec![TALKER] };
    history.logged_evacuations = Some(vec![logged]);
    history
}

fn get_soundings(history: &mut History, user: UserId) -> &mut Vec<Sounding> {
    &mut history.get_headset(user).evacuations.soundings
}

fn get_logged(history: &mut History) -> &mut LoggedEvacuation {
    &mut history.logged_evacuations.as_mut().unwrap()[0]
}

#[test]
fn each_rule_detects_its_violation() {
    type Edit = fn(&mut History);
    let cases: [(Edit, &str); 10] = [
        (|history| get_soundings(history, LOCAL_LISTENER).clear(), "did not sound"),
        (
            |history| get_soundings(history, LOCAL_LISTENER)[0] = create_sounding(0.5, 22.0, true),
            "no one had ordered",
        ),
        (
            |history| get_soundings(history, LOCAL_LISTENER)[0] = create_sounding(2.0, 9.0, true),
            "no all-clear",
        ),
        (
            |history| get_soundings(history, LOCAL_LISTENER)[0] = create_sounding(2.0, 99.0, false),
            "still sounds",
        ),
        (
            |history| {
                get_soundings(history, LOCAL_LISTENER).push(create_sounding(23.0, 24.0, true))
            },
            "again",
        ),
        (
            |history| {
                get_soundings(history, REMOTE_LISTENER).push(create_sounding(2.0, 22.0, true))
            },
            "another site",
        ),
        (
            |history| {
                history.get_headset(LOCAL_LISTENER).power_offs.push(create_interval(4.0, 5.0));
                *get_soundings(history, LOCAL_LISTENER) =
                    vec![create_sounding(2.0, 4.0, false), create_sounding(9.0, 22.0, true)];
            },
            "in the restart",
        ),
        (|history| get_logged(history).confirmed_users.clear(), "lacks the confirmation"),
        (|history| get_logged(history).confirmed_users.push(LOCAL_LISTENER), "never made"),
        (|history| get_logged(history).is_active = true, "or its all-clear"),
    ];
    assert_eq!(analyze(&build_evacuation_history()).violations[&ViolationKind::Evacuation], 0);
    for (edit_history, expected) in cases {
        let mut history = build_evacuation_history();
        edit_history(&mut history);
        let examples = analyze(&history).violation_examples;
        assert!(
            examples.iter().any(|example| example.contains(expected)),
            "{expected}: {examples:?}"
        );
    }
}

#[test]
fn a_device_that_never_sounds_it_counts_until_the_order_to_end() {
    let mut history = build_evacuation_history();
    assert_eq!(analyze(&history).evacuation_ms.unwrap().max.round(), 250.0);
    get_soundings(&mut history, LOCAL_LISTENER).clear();
    assert!((analyze(&history).evacuation_ms.unwrap().max - 20_000.0).abs() < 200.0);
}
