//! Slow and cut lines between sites, on scaled-down copies of the `wan-` scenarios.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_harness::report::GroupReport;
use quayvox_harness::{History, Report, Scenario, analyze};
use quayvox_simulator::simulate_scenario;
use rayon::prelude::*;

fn run_scenario(text: &str, overrides: &[&str]) -> (History, Report) {
    let overrides = Vec::from_iter(overrides.iter().map(|text| text.to_string()));
    let history = simulate_scenario(&Scenario::parse(text, &overrides).unwrap()).unwrap();
    let report = analyze(&history);
    println!("{}", report.format_summary());
    assert!(report.is_success());
    (history, report)
}

fn find_group<'a>(report: &'a Report, name: &str) -> &'a GroupReport {
    report.groups.iter().find(|group| group.name == name).unwrap()
}

/// One copy of its speech takes about 0.7 Mbit/s in each direction.
fn run_limited(overrides: &[&str]) -> (History, Report) {
    let scale = [
        "warm_up_s=5",
        "duration_s=10",
        "population.enrolled_users=160",
        "population.online_users=160",
        "channel_groups.team.channel_count=32",
        "channel_groups.team.member_count=128",
        "channel_groups.team.active_talkers=26",
        "channel_groups.lift.active_talkers=3",
        "channel_groups.all_call.member_count=20",
    ];
    run_scenario(
        include_str!("../../../../scenarios/wan-limited.toml"),
        &[&scale, overrides].concat(),
    )
}

#[test]
fn a_line_with_capacity_for_one_copy_carries_all_speech() {
    (1..=8).into_par_iter().for_each(|seed| {
        let (_, report) =
            run_limited(&["network.wan.capacity_mbit_s=1.2", &format!("seed={seed}")]);
        assert!(report.on_time_percent.cross_site.unwrap() >= 99.0, "seed {seed}");
    });
}

#[test]
fn a_full_line_keeps_important_speech_and_sheds_whole_bursts_with_a_cue() {
    let (history, report) = run_limited(&["network.wan.capacity_mbit_s=0.5", "duration_s=20"]);
    for name in ["lift", "all_call"] {
        assert!(find_group(&report, name).on_time_percent.unwrap() >= 99.0, "{name}");
    }
    assert!(report.on_time_percent.on_site.unwrap() >= 99.9);
    assert_eq!(report.false_alarm_count, 0);
    assert!(report.shed_bursts.count >= 10 && report.shed_bursts.uncued_count == 0);

    let mut listener_counts = BTreeMap::new();
    for run in history.headsets.iter().flat_map(|headset| &headset.plays) {
        for stamp in (0..run.count_frames()).map(|index| run.first_stamp.advance_sequence(index)) {
            *listener_counts.entry((stamp.talker, stamp.sequence)).or_insert(0) += 1;
        }
    }
    let [mut whole_count, mut shed_count, mut cut_count] = [0; 3];
    for headset in &history.headsets {
        let bursts = headset.bursts.iter().filter(|burst| burst.start > history.measured.start);
        for (burst, run) in bursts.filter_map(|burst| {
            Some((burst, burst.captures.first().filter(|run| run.frame_count >= 25)?))
        }) {
            // A crew has three listeners, and at least one of them is at the other site.
            let has_crossed = |index: &u32| {
                listener_counts
                    .get(&(headset.user, run.first_stamp.advance_sequence(*index).sequence))
                    >= Some(&3)
            };
            let crossed_percent =
                100 * (0..run.frame_count).filter(has_crossed).count() as u32 / run.frame_count;
            let interval = burst.start..burst.get_capture_time(burst.frame_count + 5);
            let has_cue = headset.not_heard_cues.iter().any(|time| interval.contains(time));
            assert!(has_cue || crossed_percent >= 60, "user {}", headset.user);
            match crossed_percent {
                0..=5 => shed_count += 1,
                95.. => whole_count += 1,
                _ => cut_count += 1,
            }
        }
    }
    println!("bursts: {whole_count} whole, {shed_count} shed, {cut_count} cut");
    assert!(shed_count >= 10 && whole_count >= 10 && cut_count * 4 <= whole_count + shed_count);
}

#[test]
fn speech_recovers_within_two_seconds_of_a_full_line() {
    let events =
        "events=[{at_s=0, action='set_network', link='wan', capacity_mbit_s=0.4, for_s=6}]";
    let (_, report) = run_limited(&["network.wan.capacity_mbit_s=0", events]);
    let percents =
        Vec::from_iter(report.timeline.iter().map(|entry| entry.on_time_percent.unwrap()));
    assert!(
        percents[5] < 90.0 && percents[8..].iter().all(|percent| *percent >= 99.9),
        "{percents:?}"
    );
}

#[test]
fn a_longer_or_lossy_route_sheds_nothing() {
    for keys in ["delay_median_ms=50, delay_p99_ms=70", "loss_percent=5"] {
        let events =
            format!("events=[{{at_s=1, action='set_network', link='wan', {keys}, for_s=7}}]");
        let (history, _) = run_limited(&["network.wan.capacity_mbit_s=0", "warm_up_s=1", &events]);
        assert!(history.headsets.iter().all(|headset| headset.not_heard_cues.is_empty()), "{keys}");
    }
}

#[test]
fn no_queue_stands_on_a_full_line_on_any_seed() {
    (2..=16).into_par_iter().for_each(|seed| {
        let seed = format!("seed={seed}");
        let (_, report) = run_limited(&["network.wan.capacity_mbit_s=0.5", "duration_s=20", &seed]);
        for name in ["lift", "all_call"] {
            assert!(find_group(&report, name).on_time_percent.unwrap() >= 95.0, "{name}, {seed}");
        }
    });
}

/// A step during a probe of a limited line still looks like a queue.
#[test]
fn a_longer_route_with_loss_seldom_sheds() {
    let events = "events=[{at_s=1, action='set_network', link='wan', delay_median_ms=80, \
        delay_p99_ms=92, loss_percent=5, for_s=8}]";
    let has_shed = |seed: &u32| {
        let seed = format!("seed={seed}");
        let (_, report) =
            run_limited(&["network.wan.capacity_mbit_s=0", "warm_up_s=1", events, &seed]);
        report.shed_bursts.count > 0
    };
    let seeds: Vec<_> = (1..=12).into_par_iter().filter(has_shed).collect();
    assert!(seeds.len() <= 5, "seeds {seeds:?} shed speech");
}

#[test]
fn short_outages_of_a_fast_line_shed_nothing() {
    let events = [2.0, 2.8, 4.8].map(|at_s| {
        format!("{{at_s={at_s}, action='set_network', link='wan', loss_percent=100, for_s=0.15}}")
    });
    let events = format!("events=[{}]", events.join(","));
    for seed in ["seed=1", "seed=2", "seed=3"] {
        let (_, report) =
            run_limited(&["network.wan.capacity_mbit_s=0", "warm_up_s=1", &events, seed]);
        assert_eq!(report.shed_bursts.count, 0, "{seed}");
    }
}

const FALLBACK: &str = include_str!("../../../../scenarios/wan-fallback.toml");

#[test]
fn a_site_without_relays_keeps_its_safety_critical_speech_on_a_slow_line() {
    let (_, report) = run_scenario(FALLBACK, &["warm_up_s=3"]);
    assert!(find_group(&report, "lift").played_percent.unwrap() >= 97.0);
    assert!(find_group(&report, "lift").silence_ms.unwrap().max <= 1000.0);
    assert!(find_group(&report, "team").played_percent.unwrap() >= 60.0);
}

#[test]
fn audio_resumes_within_a_second_when_a_site_loses_both_relays() {
    for seed in ["seed=1", "seed=2", "seed=3"] {
        let (_, report) = run_scenario(
            FALLBACK,
            &["warm_up_s=3", "duration_s=6", "network.wan.capacity_mbit_s=0", seed],
        );
        assert!(report.silence_ms.unwrap().max <= 1000.0, "{seed}");
    }
}

#[test]
fn a_fallback_takes_at_most_a_second_on_any_seed() {
    let site_loss = ["warm_up_s=3", "duration_s=6", "network.wan.capacity_mbit_s=0"];
    let drain_crash = include_str!("../../../../scenarios/drain-crash.toml");
    (1..=24).into_par_iter().for_each(|seed| {
        let seed = format!("seed={seed}");
        for (text, overrides) in [(FALLBACK, &site_loss[..]), (drain_crash, &[])] {
            let (_, report) = run_scenario(text, &[overrides, &[&seed]].concat());
            let max_ms = report.silence_ms.unwrap().max;
            assert!(max_ms <= 1000.0, "{max_ms} ms with {seed} and {overrides:?}");
        }
    });
}

fn run_detour(overrides: &[&str]) -> (History, Report) {
    let scale = [
        "warm_up_s=1",
        "population.enrolled_users=60",
        "population.online_users=60",
        "channel_groups.team.channel_count=15",
        "channel_groups.team.member_count=60",
        "channel_groups.team.active_talkers=9",
    ];
    run_scenario(
        include_str!("../../../../scenarios/wan-detour.toml"),
        &[&scale, overrides].concat(),
    )
}

#[test]
fn speech_and_supervision_take_a_detour_around_a_cut_line_and_a_split_site() {
    for relays in ["cluster.relays_per_site=2", "cluster.relays_per_site=3"] {
        let (history, report) = run_detour(&[relays, "channel_groups.team.safety_critical=true"]);
        assert!(report.played_percent.unwrap() >= 99.0 && report.silence_ms.unwrap().max <= 1000.0);
        assert!(
            report.emergency_ms.unwrap().max <= 1000.0
                && report.changes.mute_ms.unwrap().max <= 1000.0
        );
        let alarmed = history.headsets.iter().filter(|headset| {
            headset
                .alarms
                .iter()
                .any(|alarm| alarm.interval.end - alarm.interval.start > Duration::from_secs(8))
        });
        assert_eq!(BTreeSet::from_iter(alarmed.map(|headset| headset.user)), BTreeSet::new());
    }
}

#[test]
fn transfers_over_a_slow_line_end_and_disturb_no_speech() {
    let events = "events=[{at_s=1, action='kill_control', first='follower', disk='empty', for_s=1}, \
        {at_s=1, action='kill_relay', site=1, disk='empty', for_s=1}, \
        {at_s=2, action='mute_users', count=8, over_s=4, for_s=1}, {at_s=10, action='apply_batch', count=6500}, \
        {at_s=18, action='kill_control', first='leader'}, {at_s=20, action='mute_users', count=1, for_s=0.5}]";
    let (_, report) = run_detour(&[
        "population.enrolled_users=7000",
        "network.wan.capacity_mbit_s=2",
        "duration_s=22",
        events,
    ]);
    assert!(report.on_time_percent.all.unwrap() >= 99.5);
    // The last mute needs the recovered node's vote.
    assert_eq!((report.changes.refused, report.changes.timed_out), (0, 0));
    assert_eq!(report.election_count, 1, "only the leader's crash causes an election");
    assert!(report.node_recovery_ms.unwrap().max <= 8000.0);
    let ack_ms = report.changes.ack_ms.unwrap();
    assert!(ack_ms.p50 <= 300.0 && ack_ms.max <= 5000.0, "{ack_ms:?}");
}
