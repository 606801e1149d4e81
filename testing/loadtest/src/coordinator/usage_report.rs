//! Adds the servers' resource use to the history.

use std::time::Duration;

use quayvox_harness::history::Traffic;
use quayvox_harness::{History, Scenario};
use quayvox_routing::Role;
use serde_json::{Value, json};

use crate::record::{NodeUsage, PeerTraffic, UsageSample};

const MAX_SAMPLE_COUNT: f64 = 120.0;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

pub fn compute_sample_interval(scenario: &Scenario) -> Duration {
    Duration::from_secs_f64(scenario.duration_s / MAX_SAMPLE_COUNT).max(MIN_SAMPLE_INTERVAL)
}

/// Sets the relay totals, and the report's `servers` and `server_timeline`.
pub fn record_usage(history: &mut History, mut usage: Vec<NodeUsage>, traffic: &PeerTraffic) {
    if usage.is_empty() {
        return;
    }
    usage.sort_by_key(|node| node.node_index);
    let (specs, duration_s) = (&history.population.nodes, history.scenario.duration_s);
    let (relays, control_nodes): (Vec<_>, Vec<_>) =
        usage.iter().partition(|node| specs[node.node_index].role == Role::Relay);
    history.resources.relay_cpu_us = Some(relays.iter().map(|node| node.cpu_us).sum());
    history.resources.relay_peak_rss_bytes = relays.iter().map(|node| node.peak_rss_bytes).max();

    let mut sent = vec![(0, Traffic::default()); specs.len()];
    for (&(source_index, _), &pair_traffic) in traffic {
        sent[source_index].0 += 1;
        sent[source_index].1 += pair_traffic;
    }
    let describe_server = |node: &NodeUsage| {
        let (peer_count, traffic) = sent[node.node_index];
        json!({
            "name": specs[node.node_index].name,
            "role": specs[node.node_index].role,
            "cpu_percent": node.cpu_us as f64 / 1e4 / duration_s,
            "peak_rss_mb": to_megabytes(node.peak_rss_bytes),
            "peer_count": peer_count,
            "peer_datagrams_per_s": traffic.datagram_count as f64 / duration_s,
            "peer_bytes_per_s": traffic.byte_count as f64 / duration_s,
        })
    };
    history.extra.insert("servers".into(), usage.iter().map(describe_server).collect());

    let interval_s = compute_sample_interval(&history.scenario).as_secs_f64();
    let sample_count = usage.iter().map(|node| node.samples.len()).min().unwrap_or(0);
    let describe_sample = |index| {
        json!({
            "at_s": index as f64 * interval_s,
            "relay": describe_maximum(&relays, index),
            "control": describe_maximum(&control_nodes, index),
        })
    };
    history
        .extra
        .insert("server_timeline".into(), (0..sample_count).map(describe_sample).collect());
}

/// Returns each figure's maximum over the `nodes` that ran at `sample_index`.
fn describe_maximum(nodes: &[&NodeUsage], sample_index: usize) -> Value {
    let find_maximum = |get_figure: fn(UsageSample) -> u64| {
        nodes.iter().filter_map(|node| node.samples[sample_index]).map(get_figure).max()
    };
    json!({
        "rss_mb": find_maximum(|sample| sample.rss_bytes).map(to_megabytes),
        "disk_mb": find_maximum(|sample| sample.disk_bytes).map(to_megabytes),
        "descriptor_count": find_maximum(|sample| sample.descriptor_count),
    })
}

fn to_megabytes(byte_count: u64) -> f64 {
    byte_count as f64 / 1e6
}
