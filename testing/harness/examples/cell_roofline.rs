//! Prints the on-time percentage of a cell's roofline: one datagram of the smallest size for each
//! frame and each listener, with no pings, no repair, and no loss beyond the 802.11 model's.

#[path = "../tests/wifi_model/model.rs"]
mod model;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/wifi_model/traffic.rs"]
mod traffic;

use clap::Parser;

/// A frame of speech with a minimal header and an authentication tag.
const MIN_VOICE_SIZE: usize = 76;

#[derive(Parser)]
struct Arguments {
    headset_count: usize,
    dispatch_talkers: f64,
    /// `KEY=VALUE`, for the keys of `[network.access_points]`.
    assignments: Vec<String>,
}

fn main() {
    let Arguments { headset_count, dispatch_talkers, assignments } = Arguments::parse();
    let mut medium = model::create_model(&assignments.join(" "), headset_count);
    let workload = traffic::Workload {
        headset_count,
        dispatch_talkers,
        duration_s: 30,
        best_effort: traffic::BestEffortTraffic::Nothing,
    };
    println!("{}", workload.run_with_overhead(&mut medium, MIN_VOICE_SIZE, false).on_time_percent);
}
