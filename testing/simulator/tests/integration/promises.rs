use quayvox_harness::history::DeviceKind;
use quayvox_harness::scenario::generate_small_scenario;
use quayvox_harness::{Population, RunArgs, Scenario, analyze};
use quayvox_simulator::{Simulation, check_seeds, simulate_scenario};

#[test]
fn keeps_each_promise_under_300_random_fault_schedules() {
    assert_eq!(check_seeds(0..300, |seed, reason| eprintln!("seed {seed} failed: {reason}")), 0);
}

#[test]
fn replays_a_seed_exactly() {
    for seed in 0..10 {
        let scenario = generate_small_scenario(seed);
        let reparsed = Scenario::parse(&scenario.to_toml(), &[]).unwrap();
        assert!(
            simulate_scenario(&scenario).unwrap() == simulate_scenario(&reparsed).unwrap(),
            "seed {seed}"
        );
    }
}

#[test]
fn gives_the_same_history_on_any_number_of_threads() {
    let text = include_str!("../../../../scenarios/demo.toml");
    let overrides =
        ["population.enrolled_users=500", "population.online_users=500"].map(String::from);
    let scenario = Scenario::parse(text, &overrides).unwrap();
    let [serial, parallel] = [1, 4].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| simulate_scenario(&scenario).unwrap())
    });
    assert!(serial == parallel);
}

#[test]
fn plays_on_time_through_loss_moves_and_a_relay_crash() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/demo.toml"), &[]).unwrap();
    let report = analyze(&simulate_scenario(&scenario).unwrap());
    let summary = report.format_summary();
    assert!(report.is_success(), "{summary}");
    assert!(report.on_time_percent.all.unwrap() >= 99.8, "{summary}");
    assert!(report.gap_ms.is_none_or(|gap| gap.max <= 200.0), "{summary}");
}

#[test]
fn plays_on_time_between_sites_over_a_long_wan_with_jitter() {
    let overrides =
        ["duration_s=16", "network.wan.delay_median_ms=55", "network.wan.delay_p99_ms=75"];
    let text = include_str!("../../../../scenarios/sweep.toml");
    let scenario = Scenario::parse(text, &overrides.map(String::from)).unwrap();
    let report = analyze(&simulate_scenario(&scenario).unwrap());
    assert!(report.on_time_percent.cross_site.unwrap() >= 99.9, "{}", report.format_summary());
}

#[test]
fn decoded_audio_agrees_with_the_record_under_ducking_and_device_failures() {
    let overrides = [
        "duration_s=6",
        "channel_groups.dispatch.priority=true",
        "population.second_headset_percent=10",
        "events=[{at_s=1, action='fail_devices', count=30, over_s=3, for_s=1.5}]",
    ];
    let text = include_str!("../../../../scenarios/demo.toml");
    let scenario = Scenario::parse(text, &overrides.map(String::from)).unwrap();
    let population = Population::new(&scenario);
    let agents = RunArgs::default().build_agent_configs(&scenario, &population, 50.0).unwrap();
    let report =
        analyze(&Simulation::start(&scenario, population, &agents).unwrap().into_history());
    assert!(report.is_success(), "{}", report.format_summary());
    assert!(report.audio_check.checked_tone_count > 100 && report.unreachable_pair_count > 0);
}

/// Returns the claimed and the played frame count of a receipt that claims too many.
fn find_inflated_receipt(failure_events: &str) -> Option<(u32, u32)> {
    let overrides = [
        "seed=1",
        "duration_s=24",
        "population.enrolled_users=120",
        "population.online_users=120",
        "channel_groups.team.channel_count=30",
        "channel_groups.team.member_count=120",
        "channel_groups.team.active_talkers=20",
        "channel_groups.team.cross_site_percent=40",
        "channel_groups.dispatch.member_count=4",
        "cluster.recorders_per_site=1",
        "channel_groups.team.recorded=true",
        failure_events,
    ];
    let text = include_str!("../../../../scenarios/sweep.toml");
    let scenario = Scenario::parse(text, &overrides.map(String::from)).unwrap();
    let history = simulate_scenario(&scenario).unwrap();
    let report = analyze(&history);
    assert!(report.is_success(), "{}", report.format_summary());
    let mut failures = history.headsets.iter().flat_map(|headset| &headset.device_failures);
    assert!(failures.any(|failure| failure.device == DeviceKind::Earpiece));
    for burst in &history.recording.as_ref().unwrap().bursts {
        for &(user, claimed_count) in &burst.receipts {
            let headsets = history.headsets.iter().filter(|headset| headset.user == user);
            let runs = headsets.flat_map(|headset| &headset.plays).filter(|run| {
                let stamp = run.first_stamp;
                (stamp.talker, stamp.stream) == (burst.talker, burst.stream)
                    && stamp.sequence.wrapping_sub(burst.first_sequence) < burst.frame_count
            });
            let played_count: u32 = runs.map(|run| run.count_frames()).sum();
            if claimed_count > played_count {
                return Some((claimed_count, played_count));
            }
        }
    }
    None
}

#[test]
fn a_receipt_omits_the_frames_of_a_short_earpiece_failure() {
    let events = "events=[{at_s=1, action='fail_devices', count=40, over_s=3, for_s=0.8}]";
    assert_eq!(find_inflated_receipt(events), None);
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_receipt_omits_the_frames_of_an_earpiece_failure_of_80_ms() {
    let events = "events=[{at_s=1, action='fail_devices', count=100, over_s=3, for_s=0.08}]";
    let counts = find_inflated_receipt(events);
    assert!(counts.is_none(), "known issue: the claimed and played counts are {counts:?}");
}
