use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;

#[test]
fn audio_resumes_within_300_ms_after_all_active_relays_crash() {
    for (seed, active_count) in [(1, 3), (2, 3), (3, 2), (4, 5)] {
        let overrides =
            [format!("seed={seed}"), format!("cluster.active_relays_per_site={active_count}")];
        let mut scenario =
            Scenario::parse(include_str!("../../../../scenarios/spare-takeover.toml"), &overrides)
                .unwrap();
        scenario.events.resize(1 + active_count, scenario.events[1].clone());
        let report = analyze(&simulate_scenario(&scenario).unwrap());
        println!("{}", report.format_summary());
        assert!(report.is_success());
        assert!(report.gap_ms.unwrap().max <= 1000.0);
        assert!((40.0..=300.0).contains(&report.silence_ms.unwrap().max));
    }
}

#[test]
fn speech_between_sites_survives_the_loss_of_any_sites_larger_room() {
    for site in 0..3 {
        let events = format!("events=[{{at_s=1, action='kill_room', site={site}}}]");
        let overrides = [
            "warm_up_s=2",
            "duration_s=3",
            "cluster.sites=3",
            "cluster.rooms_per_site=2",
            "channel_groups.team.cross_site_percent=100",
            &events,
        ];
        let report = crate::support::run_scenario("limits/upgrade-cells", &overrides);
        let max_ms = report.silence_ms.map_or(0.0, |silence| silence.max);
        assert!(max_ms <= 200.0, "site {site}: {}", report.format_summary());
    }
}
