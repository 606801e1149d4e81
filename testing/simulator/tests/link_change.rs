//! Links whose quality changes during a run.

mod support;

/// Known issue: see `journal/loss-with-jitter-misses-target.md`.
#[test]
#[should_panic(expected = "on time after the change")]
fn a_fast_link_that_gains_loss_and_jitter_stays_on_time() {
    let overrides = [
        "warm_up_s=5",
        "duration_s=15",
        "network.wifi={delay_median_ms=0.05}",
        "events=[{at_s=0, action='set_network', link='wifi', for_s=15, loss_percent=5, \
         late_percent=100, late_extra_ms=[0, 8]}]",
    ];
    let percent = support::run_scenario("wan-fallback", &overrides).on_time_percent.all.unwrap();
    assert!(percent >= 99.0, "{percent}% on time after the change");
}
