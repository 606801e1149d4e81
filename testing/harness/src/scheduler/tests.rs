use super::*;
use crate::history::FaultTarget;
use crate::population::tests::build_snapshot;
use crate::scenario::tests::load_scenario;
use crate::scenario::{DiskMode, generate_small_scenario};
use crate::time::FRAME;

const LEADER_INDEX: usize = 2;

/// The relay with the lowest index is the busiest.
pub struct FixedStatus;

impl ClusterStatus for FixedStatus {
    fn get_leader(&self) -> Option<usize> {
        Some(LEADER_INDEX)
    }

    fn get_term(&self) -> Option<u64> {
        Some(1)
    }

    fn is_current(&self, _node_index: usize) -> bool {
        true
    }

    fn get_listener_count(&self, node_index: usize) -> usize {
        usize::MAX - node_index
    }
}

/// Answers each change after 50 ms: with the next of `failures`, or else by applying it.
pub fn run_scheduler(
    scenario: &Scenario,
    failures: &[ChangeOutcome],
) -> (History, Vec<(HarnessTime, Action)>) {
    let population = Arc::new(Population::new(scenario));
    let mut snapshot = build_snapshot(&population);
    let mut scheduler = ScenarioScheduler::new(scenario, population, HarnessTime(0));
    let (mut failures, mut results, mut actions) =
        (failures.iter().copied(), TimerQueue::new(), Vec::new());
    while let Some(now) = scheduler.poll_timeout().into_iter().chain(results.peek_deadline()).min()
    {
        while let Some((_, (change_index, outcome))) = results.pop_due(now) {
            scheduler.handle_change_result(now, change_index, outcome);
        }
        while let Some(action) = scheduler.poll_action(now, &FixedStatus) {
            if let Action::SubmitChange(request) = &action {
                let outcome = failures.next().unwrap_or_else(|| {
                    snapshot = snapshot.apply_change(&request.change).unwrap().snapshot;
                    ChangeOutcome::Acknowledged(snapshot.revision)
                });
                results.push(now.add_seconds(0.05), (request.change_index, outcome));
            }
            actions.push((now, action));
        }
    }
    assert!(matches!(actions.last(), Some((_, Action::Finish))));
    (scheduler.into_history(), actions)
}

/// Returns the bursts of each channel, and asserts that a user has one at a time.
fn collect_bursts(scenario: &Scenario) -> (History, Vec<Vec<Interval>>) {
    let (history, actions) = run_scheduler(scenario, &[]);
    let mut by_user = vec![
        Vec::<(quayvox_routing::ChannelId, Interval)>::new();
        history.population.count_headsets()
    ];
    for (now, action) in actions {
        let Action::Headset { headset_index: user_index, command } = action else { continue };
        let bursts = &mut by_user[user_index];
        match command {
            HeadsetCommand::StartBurst { channel, start, frame_count } => {
                assert!(bursts.last().is_none_or(|(_, previous)| previous.end <= start));
                bursts.push((channel, Interval::new(start, start + FRAME * frame_count)));
            }
            HeadsetCommand::CancelBurst => bursts.last_mut().unwrap().1.end = now,
            _ => {}
        }
    }
    let mut by_channel = vec![Vec::new(); history.population.channels.len()];
    // An evacuation's speech is of no channel group.
    for (channel, interval) in by_user.concat().into_iter().filter(|(id, _)| !id.is_alert()) {
        by_channel[channel.0 as usize - 1].extend(interval.intersect(history.measured));
    }
    (history, by_channel)
}

fn get_seconds(interval: &Interval) -> f64 {
    (interval.end - interval.start).as_secs_f64()
}

#[test]
fn schedules_requested_talker_time_within_max_overlap() {
    let shipped = [
        "shift-change",
        "control-faults",
        "dispatch-failover",
        "full-shift",
        "peer-team",
        "ten-times",
    ];
    let variants: [&[&str]; 7] = [
        &["warm_up_s=10"],
        &["warm_up_s=7", "channel_groups.1.active_talkers=0.1"],
        &["channel_groups.1.talkers_per_channel=1", "events=[]"],
        &["channel_groups.1.active_talkers=0.1"],
        &["channel_groups.0.active_talkers=36"],
        &["channel_groups.0.spurt_median_s=0.02", "channel_groups.0.spurt_p99_s=0.3"],
        &["duration_s=1", "events=[]"],
    ];
    let scenarios = shipped.map(|name| load_scenario(name, &[])).into_iter();
    let scenarios = scenarios.chain(variants.map(|overrides| load_scenario("demo", overrides)));
    for scenario in scenarios.chain((0..300).map(generate_small_scenario)) {
        let (history, bursts) = collect_bursts(&scenario);
        let mut achieved_s = vec![0.0; scenario.channel_groups.len()];
        for (channel, bursts) in history.population.channels.iter().zip(&bursts) {
            achieved_s[channel.group_index] += bursts.iter().map(get_seconds).sum::<f64>();
            let count_talkers = |burst: &Interval| {
                bursts.iter().filter(|other| other.contains(burst.start)).count()
            };
            let max_overlap = scenario.channel_groups[channel.group_index].max_overlap;
            assert!(bursts.iter().all(|burst| count_talkers(burst) <= max_overlap));
        }
        for (group, achieved_s) in scenario.channel_groups.iter().zip(achieved_s) {
            let ratio = achieved_s / (group.active_talkers * scenario.duration_s);
            assert!((0.98..1.02).contains(&ratio), "{ratio} in {}: {group:?}", scenario.name);
        }
    }
}

#[test]
fn follows_burst_lengths_and_channel_shares() {
    let (history, bursts) = collect_bursts(&load_scenario("peak", &["duration_s=600"]));
    for (channel, bursts) in history.population.channels.iter().zip(&bursts) {
        let ratio = bursts.iter().map(get_seconds).sum::<f64>() / 600.0 / channel.talker_share;
        assert!((0.85..1.15).contains(&ratio), "{ratio} in {}", channel.name);
    }
    let bursts = bursts.concat();
    assert_eq!(bursts.iter().filter(|burst| burst.start == history.measured.start).count(), 400);
    let mut lengths_s: Vec<_> = bursts.iter().map(get_seconds).collect();
    lengths_s.sort_by(f64::total_cmp);
    assert!((2.9..3.1).contains(&lengths_s[lengths_s.len() / 2]));
    assert!((14.0..16.0).contains(&lengths_s[lengths_s.len() * 99 / 100]));
}

#[test]
fn spans_run_with_open_microphones() {
    let (history, bursts) = collect_bursts(&load_scenario("peer-team", &[]));
    assert_eq!(bursts.concat(), [history.measured; 400]);
}

#[test]
fn submits_moves_in_batches() {
    let (history, _) = run_scheduler(&load_scenario("shift-change", &[]), &[]);
    let count_changes =
        |size| history.changes.iter().filter(|change| change.operations.len() == size).count();
    assert_eq!([count_changes(1), count_changes(8)], [1200 + 2 * 100, 100]);
}

#[test]
fn retries_unknown_change_with_same_key_despite_refusal() {
    let scenario = load_scenario("demo", &["events.0.count=1", "events.1.count=0"]);
    let (history, actions) =
        run_scheduler(&scenario, &[ChangeOutcome::Unknown, ChangeOutcome::Refused]);
    let [change] = &history.changes[..] else {
        panic!("expected one change: {:?}", history.changes)
    };
    let is_attempt = |action: &Action| matches!(action, Action::SubmitChange(request) if request.idempotency_key == change.idempotency_key);
    assert_eq!(actions.iter().filter(|(_, action)| is_attempt(action)).count(), 3);
    assert!(change.get_acknowledgement().is_some());
}

#[test]
fn chooses_fault_targets_from_cluster_status() {
    let (history, actions) = run_scheduler(&load_scenario("control-faults", &[]), &[]);
    let get_targets = |at_s: f64| -> Vec<_> {
        let event = history.events.iter().find(|event| event.at_s == at_s).unwrap();
        event.faults.iter().map(|fault| fault.target).collect()
    };
    let leader = FaultTarget::Node { node_index: LEADER_INDEX };
    assert_eq!(get_targets(5.0), [leader]);
    assert_eq!((get_targets(35.0)[0], get_targets(35.0).len()), (leader, 3));
    assert_eq!(get_targets(38.0), [FaultTarget::Node { node_index: 9 }]);
    assert_ne!(get_targets(98.0), [leader]);
    assert_eq!(get_targets(100.05), get_targets(98.0));
    let expected = NodeCommand::Start { disk: DiskMode::Empty };
    let restart = actions
        .iter()
        .find(|(_, action)| matches!(action, Action::Node { command, .. } if *command == expected));
    assert_eq!(restart.unwrap().0, history.measured.start.add_seconds(9.0));
}

#[test]
fn talks_at_independent_phases_from_start_of_warm_up() {
    let (history, actions) = run_scheduler(&load_scenario("peak", &["warm_up_s=10"]), &[]);
    assert_eq!(history.measured.start, HarnessTime(11_000_000));
    let bursts = Vec::from_iter(actions.iter().filter_map(|(_, action)| match *action {
        Action::Headset {
            command: HeadsetCommand::StartBurst { start, frame_count, .. }, ..
        } => Some(Interval::new(start, start + FRAME * frame_count)),
        _ => None,
    }));
    for time in (1..12).map(|second| HarnessTime(second * 1_000_000)) {
        let talker_count = bursts.iter().filter(|burst| burst.contains(time)).count();
        assert!((392..=404).contains(&talker_count), "{talker_count} talkers at {time:?}");
    }
    let phases = bursts.iter().map(|burst| burst.start.0 % crate::time::FRAME_US);
    assert!(std::collections::BTreeSet::from_iter(phases.take(2000)).len() > 1800);
}

#[test]
fn pauses_slow_relay_for_part_of_each_period() {
    let (history, actions) =
        run_scheduler(&load_scenario("slow-relay", &["events.0.for_s=0.1"]), &[]);
    let start = history.measured.start.add_seconds(2.0);
    let commands = actions.iter().filter_map(|(time, action)| match action {
        Action::Node { command, .. } => Some(((*time - start).as_millis(), *command)),
        _ => None,
    });
    let expected = [0, 35, 40, 75, 80, 100]
        .into_iter()
        .zip([NodeCommand::Pause, NodeCommand::Resume].repeat(3));
    assert_eq!(Vec::from_iter(commands), Vec::from_iter(expected));
}

#[test]
fn stalls_each_relay_independently_for_its_share_of_the_time() {
    let event =
        "events=[{at_s=0, action='stall_relays', stalled_percent=15, mean_stall_ms=15, for_s=100}]";
    let (history, actions) = run_scheduler(&load_scenario("demo", &[event, "duration_s=101"]), &[]);
    let mut first_pause_times = std::collections::BTreeSet::new();
    for (index, node) in history.population.nodes.iter().enumerate() {
        let commands = Vec::from_iter(actions.iter().filter_map(|(time, action)| match *action {
            Action::Node { node_index, command } if node_index == index => Some((*time, command)),
            _ => None,
        }));
        if node.role != crate::scenario::NodeRole::Relay {
            assert_eq!(commands, []);
            continue;
        }
        let stalls_s = Vec::from_iter(commands.chunks(2).map(|pair| {
            assert_eq!([pair[0].1, pair[1].1], [NodeCommand::Pause, NodeCommand::Resume]);
            (pair[1].0 - pair[0].0).as_secs_f64()
        }));
        let total_s: f64 = stalls_s.iter().sum();
        assert!((13.0..17.0).contains(&total_s), "{total_s} s");
        assert!((880..1120).contains(&stalls_s.len()), "{} stalls", stalls_s.len());
        assert!(stalls_s.iter().all(|stall_s| *stall_s <= 0.1001));
        assert!(first_pause_times.insert(commands[0].0));
    }
    assert!(first_pause_times.len() > 1 && history.events[0].faults.is_empty());
}

#[test]
fn restricts_user_event_to_site() {
    let event = "events=[{at_s=1, action='roam_headsets', site=1, count=200, for_s=1}]";
    let (history, actions) = run_scheduler(&load_scenario("demo", &[event]), &[]);
    let population = &history.population;
    let roaming = std::collections::BTreeSet::from_iter(actions.iter().filter_map(
        |(_, action)| match action {
            Action::Headset { headset_index, command: HeadsetCommand::Roam { .. } } => {
                Some(*headset_index)
            }
            _ => None,
        },
    ));
    let expected = (0..population.count_headsets())
        .filter(|&index| population.users[population.get_user_index(index)].site == 1);
    assert!(!roaming.is_empty() && roaming.into_iter().eq(expected));
}
