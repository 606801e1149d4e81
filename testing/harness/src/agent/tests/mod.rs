mod mock_cluster;

use mock_cluster::run_scenario;

use crate::report::MissCause;
use crate::scenario::tests::load_scenario;
use crate::{RunArgs, Scenario, analyze};

fn build_scenario(overrides: &[&str]) -> Scenario {
    let base = [
        "cluster.sites=1",
        "population.online_users=12",
        "channel_groups.team.channel_count=3",
        "channel_groups.team.member_count=12",
        "channel_groups.team.active_talkers=3",
        "channel_groups.dispatch.member_count=8",
        "events.2={at_s=10, action='mute_users', count=3, over_s=5, for_s=0.02}",
    ];
    load_scenario("demo", &[&base, overrides].concat())
}

#[test]
fn decoded_output_of_real_engine_matches_record() {
    for tick in ["population.mix_tick_ms=2.5", "population.mix_tick_ms=10"] {
        let report = analyze(&run_scenario(&build_scenario(&[tick]), &RunArgs::default()));
        let summary = report.format_summary();
        let played_count: u64 = report.delay_histogram.on_site.iter().map(|(_, count)| count).sum();
        assert!(report.is_success() && played_count > report.pair_count * 9 / 10, "{summary}");
        assert!(report.audio_check.checked_tone_count > 100, "{summary}");
        assert!(!report.missed_pairs.contains_key(&MissCause::NotCaptured), "{summary}");
    }
}

#[test]
fn keeps_talking_beyond_stuck_button_timeout() {
    let scenario = build_scenario(&[
        "duration_s=70",
        "events=[]",
        "channel_groups.team.spurt_median_s=70",
        "channel_groups.team.spurt_p99_s=70",
    ]);
    let report = analyze(&run_scenario(
        &scenario,
        &RunArgs { decode_percent: Some(0.0), ..RunArgs::default() },
    ));
    assert!(
        report.is_success() && !report.missed_pairs.contains_key(&MissCause::NotCaptured),
        "{}",
        report.format_summary()
    );
}

#[test]
fn writes_requested_outputs() {
    let output_directory = tempfile::tempdir().unwrap();
    let get_path = |name| output_directory.path().join(name);
    let args = RunArgs {
        report: Some(get_path("report.json")),
        wav_directory: Some(get_path("")),
        wav_listeners: vec!["user-2".into()],
        ..RunArgs::default()
    };
    let report = args.write_outputs(&run_scenario(&build_scenario(&[]), &args)).unwrap();
    let json: serde_json::Value =
        serde_json::from_slice(&std::fs::read(get_path("report.json")).unwrap()).unwrap();
    assert_eq!(
        (&json["pair_count"], &json["violations"]["out_of_order"]),
        (&report.pair_count.into(), &0.into())
    );
    let mut reader = hound::WavReader::open(get_path("user-2.wav")).unwrap();
    assert!((15..22).contains(&(reader.duration() / 48_000)));
    assert!(reader.samples::<i16>().any(|sample| sample.unwrap() > 2000));
}
