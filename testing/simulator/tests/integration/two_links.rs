use quayvox_harness::report::Report;
use quayvox_harness::{Scenario, analyze};
use quayvox_simulator::simulate_scenario;

const WIFI_CUT: &str = "{at_s=2, action='set_network', link='wifi', loss_percent=100, for_s=7}";

fn run_scenario(seed: u64, overrides: &[&str]) -> Report {
    let overrides = overrides.iter().map(ToString::to_string).chain([format!("seed={seed}")]);
    let scenario = Scenario::parse(include_str!("two_links.toml"), &Vec::from_iter(overrides));
    let report = analyze(&simulate_scenario(&scenario.unwrap()).unwrap());
    println!("{}", report.format_summary());
    assert!(report.is_success());
    report
}

#[test]
fn copies_cover_outages_and_stop_on_a_clean_link() {
    for seed in 1..=3 {
        let report =
            run_scenario(seed, &["network.wifi.loss_percent=5", "network.wifi.loss_burst_ms=40"]);
        assert!(report.on_time_percent.on_site.unwrap() >= 99.8);
        assert!(report.cellular_datagrams_per_pair.unwrap() <= 1.3);
        assert!(run_scenario(seed, &[]).cellular_datagrams_per_pair.unwrap() <= 0.05);

        let outages = "events=[{at_s=0, action='set_network', link='wifi', loss_percent=20, loss_burst_ms=40, for_s=1}]";
        assert!(run_scenario(seed, &[outages]).cellular_datagrams_per_pair.unwrap() <= 0.5);
    }
}

#[test]
fn speech_views_alerts_and_supervision_survive_the_loss_of_either_link() {
    for (seed, link) in [(1, "wifi"), (2, "wifi"), (3, "wifi"), (4, "cellular")] {
        let events = format!(
            "events=[{}, {{at_s=2, action='raise_emergencies', count=4, over_s=3, for_s=1}}, \
             {{at_s=2, action='mute_users', count=6, over_s=3, for_s=1}}]",
            WIFI_CUT.replace("wifi", link)
        );
        let report = run_scenario(
            seed,
            &[&events, &format!("channel_groups.0.safety_critical={}", seed > 2)],
        );
        assert!(report.silence_ms.is_none_or(|silence| silence.max <= 60.0));
        assert!(report.changes.effect_ms.unwrap().max <= 1000.0);
        assert_eq!(
            [report.link_alarm_count, report.false_alarm_count, report.failover_count],
            [0; 3]
        );
    }
}

#[test]
fn a_slow_first_link_costs_little_more_than_a_cut_one() {
    let events = WIFI_CUT.replace("loss_percent=100", "delay_median_ms=70, delay_p99_ms=80");
    let [slow_percent, cut_percent] = [&events, WIFI_CUT].map(|event| {
        run_scenario(1, &[&format!("events=[{event}]")]).on_time_percent.on_site.unwrap()
    });
    assert!(cut_percent >= 98.0 && slow_percent >= cut_percent - 1.0);
}

#[test]
fn the_link_alarm_sounds_when_both_links_are_cut() {
    let events = format!("events=[{WIFI_CUT}, {}]", WIFI_CUT.replace("wifi", "cellular"));
    assert_eq!(run_scenario(1, &[&events]).link_alarm_count, 48);
}

#[test]
fn a_slow_second_link_does_not_raise_the_delay() {
    let [with_link, without_link] = [100, 0].map(|percent| {
        let link = format!(
            "network.cellular={{delay_median_ms=80, delay_p99_ms=200, headset_percent={percent}}}"
        );
        run_scenario(1, &[&link]).delay_ms.on_site.unwrap()
    });
    assert!(with_link.p50 <= without_link.p50 + 1.0 && with_link.max <= 60.0);
}

#[test]
fn relays_fail_over_and_headsets_restart_on_the_second_link() {
    let events = format!(
        "events=[{}, {{at_s=4, action='kill_relay', site=0, for_s=2}}, \
         {{at_s=8, action='restart_headsets', count=20, over_s=1, for_s=0.5}}]",
        WIFI_CUT.replace("for_s=7", "for_s=14")
    );
    let report = run_scenario(1, &[&events]);
    assert!(report.events[1].silence_ms.is_none_or(|silence| silence.max <= 1000.0));
    assert_eq!(report.link_alarm_count, 0);
    assert!(report.timeline[12..15].iter().all(|second| second.played_percent.unwrap() >= 95.0));
}
