use quayvox_harness::history::{HeadsetRecord, StoredBurst};
use quayvox_harness::{History, Scenario, analyze};
use quayvox_simulator::simulate_scenario;

const SCENARIO: &str = r#"
name = "recording"
duration_s = 24
cluster = { sites = 2, relays_per_site = 2, control_nodes = 3, recorders_per_site = 2 }
population = { enrolled_users = 24, online_users = 24, clock_drift_ppm = 150 }
network.wifi = { loss_percent = 5, delay_median_ms = 2.0, delay_p99_ms = 8.0 }
network.wan = { loss_percent = 0.1, delay_median_ms = 15.0, delay_p99_ms = 20.0 }

[[channel_groups]]
name = "team"
recorded = true
channel_count = 6
member_count = 24
active_talkers = 4
cross_site_percent = 30
spurt_median_s = 2.0
spurt_p99_s = 10.0
"#;

fn run_scenario(overrides: &[&str]) -> History {
    let overrides = Vec::from_iter(overrides.iter().map(|text| text.to_string()));
    let history = simulate_scenario(&Scenario::parse(SCENARIO, &overrides).unwrap()).unwrap();
    let report = analyze(&history);
    assert!(report.is_success(), "{}", report.format_summary());
    history
}

/// Returns the frames that were played in the first 8 s, and how many of them no recorder holds.
fn count_unstored_frames(history: &History) -> (usize, usize) {
    let bursts = &history.recording.as_ref().unwrap().bursts;
    let runs = history.headsets.iter().flat_map(|headset| &headset.plays);
    let runs = runs.filter(|run| run.start.0 < history.measured.start.0 + 8_000_000);
    let stamps = runs.flat_map(|run| {
        (0..run.count_frames()).map(|index| run.first_stamp.advance_sequence(index))
    });
    let unstored = stamps.clone().filter(|stamp| {
        !bursts.iter().any(|burst| {
            let index = stamp.sequence.wrapping_sub(burst.first_sequence);
            (burst.talker, burst.stream) == (stamp.talker, stamp.stream)
                && burst.has_audio
                && index < burst.frame_count
                && !burst.gaps.iter().any(|gap| gap.contains(&index))
        })
    });
    (stamps.count(), unstored.count())
}

#[test]
fn the_crash_of_a_relay_loses_no_played_frame_and_leaves_no_hole() {
    for seed in 1..=6 {
        let crash = format!(
            "events=[{{at_s={}, action='kill_relay', site=0}}]",
            3.0 + f64::from(seed) / 7.0
        );
        let history = run_scenario(&[&format!("seed={seed}"), &crash]);
        let (played_count, unstored_count) = count_unstored_frames(&history);
        assert!(
            played_count > 2000 && unstored_count == 0,
            "seed {seed}: {unstored_count} of {played_count}"
        );
        let mut holes = history.recording.unwrap().holes.into_iter();
        let crashed_at = history.events[0].faults[0].interval.start;
        assert!(!holes.any(|hole| (hole.start..hole.end).contains(&crashed_at)));
    }
}

#[test]
fn each_receipt_equals_the_count_of_played_frames() {
    // Repair leaves about two partly played bursts in a run at 15% loss.
    assert!((0..12).map(|seed| check_receipts(15, seed)).sum::<usize>() > 3);
    assert!(check_receipts(30, 0) > 3);
}

fn count_played_frames(listener: &HeadsetRecord, burst: &StoredBurst) -> u32 {
    let runs = listener.plays.iter().filter(|run| {
        (run.first_stamp.talker, run.first_stamp.stream) == (burst.talker, burst.stream)
            && run.first_stamp.sequence.wrapping_sub(burst.first_sequence) < burst.frame_count
    });
    runs.map(|run| run.count_frames() - u32::from(run.starts_with_remnant())).sum()
}

/// Returns how many of the checked receipts are for a partly played burst.
fn check_receipts(loss_percent: u32, seed: u64) -> usize {
    let loss = format!("network.wifi.loss_percent={loss_percent}");
    let history = run_scenario(&[&loss, &format!("seed={seed}")]);
    let mut partial_count = 0;
    let bursts = &history.recording.as_ref().unwrap().bursts;
    // The receipts of later bursts are still on their headsets.
    for burst in &bursts[..bursts.len() / 3] {
        for listener in &history.headsets {
            let played_count = count_played_frames(listener, burst);
            assert!(
                played_count == 0 || burst.receipts.contains(&(listener.user, played_count)),
                "{burst:?}"
            );
            partial_count += usize::from((1..burst.frame_count).contains(&played_count));
        }
    }
    partial_count
}

#[test]
fn a_recorded_channel_adds_no_traffic_without_recorders() {
    let [recorded, unrecorded] = ["true", "false"].map(|value| {
        let key = format!("channel_groups.0.recorded={value}");
        run_scenario(&[&key, "cluster.recorders_per_site=0"]).resources.wireless.wifi
    });
    assert_eq!(recorded, unrecorded);
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_receipt_omits_the_frames_of_an_earpiece_failure_of_80_ms() {
    let failures = "events=[{at_s=1, action='fail_devices', count=24, over_s=3, for_s=0.08}]";
    let history = run_scenario(&["network.wifi.loss_percent=0", failures]);
    for burst in &history.recording.as_ref().unwrap().bursts {
        for &(user, claimed_count) in &burst.receipts {
            let headsets = history.headsets.iter().filter(|headset| headset.user == user);
            let played_count: u32 =
                headsets.map(|headset| count_played_frames(headset, burst)).sum();
            assert!(
                claimed_count <= played_count,
                "known issue: {claimed_count} frames are claimed, but {played_count} played"
            );
        }
    }
}
