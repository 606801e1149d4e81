//! A cell far past its capacity, whose talkers all start at once, must recover by itself.

use crate::support::run_scenario;

#[test]
fn handshakes_do_not_keep_a_lossy_cell_collapsed() {
    let overrides = [
        "warm_up_s=8",
        "duration_s=5",
        "network.wifi={loss_percent=5,delay_median_ms=2,delay_p99_ms=8}",
    ];
    let report = run_scenario("cell-crews", &overrides);
    assert!(report.played_percent > Some(80.0), "{}", report.format_summary());
}
