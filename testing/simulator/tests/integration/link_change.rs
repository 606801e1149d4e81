//! Links whose loss and delay change after the headsets have measured them, and links whose
//! minimum delay is low although many datagrams are late.

use rayon::prelude::*;

const CLEAN_LINK: &str = "delay_median_ms=0.05";
const UNIFORM_JITTER: &str = "delay_median_ms=0.05, late_percent=100, late_extra_ms=[0, 8]";
const LATE_DATAGRAMS: &str = "delay_median_ms=0.05, late_percent=5, late_extra_ms=[10, 60]";

/// The link has `initial_keys` for the first 5 s, and `keys` while it is measured.
fn assert_on_time(initial_keys: &str, keys: &str) {
    (1..=3).into_par_iter().for_each(|seed| {
        let overrides = [
            format!("seed={seed}"),
            format!("network.wifi={{{initial_keys}}}"),
            format!("events=[{{at_s=0, action='set_network', link='wifi', for_s=40, {keys}}}]"),
        ];
        let report =
            crate::support::run_scenario("link-change", &overrides.each_ref().map(String::as_str));
        let percent = report.on_time_percent.all.unwrap();
        assert!(percent >= 99.0, "{percent}% on time with seed {seed} and {keys}");
    });
}

#[test]
fn a_fast_link_that_gains_loss_and_jitter_stays_on_time() {
    for delay in [UNIFORM_JITTER, "delay_median_ms=2, delay_p99_ms=8", "delay_median_ms=5"] {
        assert_on_time(CLEAN_LINK, &format!("loss_percent=5, {delay}"));
    }
}

#[test]
fn late_datagrams_on_a_fast_link_are_repaired() {
    for loss_percent in [0, 5] {
        let keys = format!("loss_percent={loss_percent}, {LATE_DATAGRAMS}");
        assert_on_time(&keys, &keys);
    }
}

#[test]
fn a_lossy_link_with_a_low_minimum_delay_and_a_long_tail_stays_on_time() {
    let keys = "loss_percent=5, delay_median_ms=0.05, late_percent=20, late_extra_ms=[2, 12]";
    assert_on_time(keys, keys);
}

#[test]
fn a_fast_link_that_gains_loss_and_jitter_is_on_time_over_the_next_15_s() {
    let overrides = [
        "warm_up_s=5",
        "duration_s=15",
        "network.wifi={delay_median_ms=0.05}",
        "events=[{at_s=0, action='set_network', link='wifi', for_s=15, loss_percent=5, \
         late_percent=100, late_extra_ms=[0, 8]}]",
    ];
    let percent =
        crate::support::run_scenario("wan-fallback", &overrides).on_time_percent.all.unwrap();
    assert!(percent >= 99.0, "{percent}% on time after the change");
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_fast_link_that_gains_loss_and_a_long_tail_of_delays_stays_on_time() {
    let events = "events=[{at_s=0, action='set_network', link='wifi', for_s=20, loss_percent=5, \
        late_percent=20, late_extra_ms=[2, 12]}]";
    let report = crate::support::run_scenario("link-change", &["duration_s=20", events]);
    let percent = report.on_time_percent.all.unwrap();
    assert!(percent >= 99.0, "known issue: {percent}% on time after the change");
}
