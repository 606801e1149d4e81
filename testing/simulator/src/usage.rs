//! Traffic and connection counts over measured time.

use std::time::Duration;

use quayvox_harness::network::WirelessUsage;
use quayvox_relay::Counters;
use serde_json::{Map, Value, json};

use crate::server::{Program, Server};
use crate::site::Site;

#[derive(Default)]
pub struct Usage {
    pub wireless: WirelessUsage,
    /// Added to the report.
    pub figures: Map<String, Value>,
}

impl Usage {
    pub fn measure(sites: &mut [Site], duration: Duration) -> Self {
        let mut wireless = WirelessUsage::default();
        sites.iter_mut().for_each(|site| wireless += site.network.wireless.take_usage());
        let relays: Vec<_> = sites.iter().flat_map(|site| &site.relays).collect();
        let controls: Vec<_> = sites.iter().flat_map(|site| &site.controls).collect();
        let processes = relays.iter().filter_map(|relay| relay.get_process());
        let counters: Vec<_> = processes.map(|(program, _)| program.0.get_counters()).collect();
        let counters: Counters = counters.iter().sum();
        let figures = [
            ("relay_load", summarize_load(&relays, duration)),
            ("control_load", summarize_load(&controls, duration)),
            ("relay_counts", counters.iter_counts().collect()),
            ("relay_drops", counters.iter_drop_counts().collect()),
        ];
        Self {
            wireless,
            figures: figures.into_iter().map(|(key, value)| (key.into(), value)).collect(),
        }
    }
}

fn summarize_load<P: Program>(servers: &[&Server<P>], duration: Duration) -> Value {
    let summarize = |get_value: &dyn Fn(&Server<P>) -> f64| {
        let values = servers.iter().map(|server| get_value(server));
        json!({"mean": values.clone().sum::<f64>() / servers.len() as f64, "max": values.fold(0.0, f64::max)})
    };
    let seconds = duration.as_secs_f64();
    json!({
        "sent_packets_per_s": summarize(&|server| server.sent.datagram_count as f64 / seconds),
        "sent_bytes_per_s": summarize(&|server| server.sent.byte_count as f64 / seconds),
        "connection_count": summarize(&|server| {
            server.get_process().map_or(0, |(_, shell)| shell.transport.count_connections()) as f64
        }),
    })
}
