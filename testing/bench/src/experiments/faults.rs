//! Runs the load test's fault scenarios across the veth pair, once for each send path.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use quayvox_cluster::process::bind_to_supervisor;
use serde_json::Value;

use super::Options;
use super::summary::Summary;
use crate::network::{INTERFACE, Network};
use crate::servers::ServerKind;

/// Twice the port's sites, so that each site's headsets are split over two load-test workers.
const LOAD_WORKER_COUNT: usize = 8;
/// `af_xdp` takes one queue for each of the two workers of up to 12 relays.
const QUEUE_COUNT: usize = 24;
/// Over IPv4 the load test tunnels headsets' datagrams, which then take no bypass path.
const IPV6_ADDRESSES: [&str; 2] = ["2001:2::1", "2001:2::2"];
const BACKENDS: [(ServerKind, &str); 3] = [
    (ServerKind::Relay, "socket"),
    (ServerKind::RelayAfPacket, "af_packet"),
    (ServerKind::RelayAfXdp, "af_xdp"),
];

pub fn run_fault_scenarios(options: &Options, summary: &mut Summary) -> anyhow::Result<()> {
    // Each ordinary load test covers `socket`, so it runs here only if it is the only server.
    let is_selected = |kind: &ServerKind| match kind {
        ServerKind::Relay => options.servers == [*kind],
        _ => options.servers.contains(kind),
    };
    for (_, backend) in BACKENDS.iter().filter(|(kind, _)| is_selected(kind)) {
        let (mut gaps_ms, mut invalid_count) = (Vec::new(), 0);
        for scenario in &options.scenarios {
            println!("Faults: {}, {backend}", scenario.display());
            let network = Network::create(QUEUE_COUNT)?;
            for (namespace, ip) in
                [&network.server, &network.client].into_iter().zip(IPV6_ADDRESSES)
            {
                namespace.run_script(&format!("ip address add {ip}/64 dev {INTERFACE} nodad"))?;
            }
            let report = run_load_test(options, &network, scenario, backend)?;
            println!("  {} datagrams bypassed UDP", count_bypass_datagrams(&network)?);
            let events = report["events"].as_array().into_iter().flatten();
            gaps_ms.extend(events.filter_map(|event| event["gap_ms"]["p99"].as_f64()));
            invalid_count += usize::from(report["valid"] != true);
        }
        let note = if invalid_count > 0 { " (INVALID run)" } else { "" };
        summary.add_target(&format!("Fault gap, {backend}, p99 ms{note}"), ..=60.0, gaps_ms);
    }
    Ok(())
}

/// Returns the report of a run that had no violation.
fn run_load_test(
    options: &Options,
    network: &Network,
    scenario: &Path,
    backend: &str,
) -> anyhow::Result<Value> {
    let directory = tempfile::tempdir()?;
    let report_path = directory.path().join("report.json");
    let (address, secret) =
        (format!("[{}]:7500", IPV6_ADDRESSES[0]), format!("{:032x}", rand::random::<u128>()));
    let program = options.find_program()?;
    // Like a load test with one worker, the headsets get about half of the CPUs.
    let cpu_count = std::thread::available_parallelism()?.get();
    let thread_count = cpu_count.div_ceil(2 * LOAD_WORKER_COUNT).to_string();
    let create_command = || {
        let mut command = Command::new(&program);
        bind_to_supervisor(&mut command).args(["loadtest", "--threads", &thread_count]).envs([
            ("QUAYVOX_LOADTEST_SECRET", secret.as_str()),
            ("QUAYVOX_RELAY_BACKEND", backend),
            ("QUAYVOX_RELAY_INTERFACE", INTERFACE),
            ("QUAYVOX_RELAY_WORKERS", "2"),
        ]);
        command
    };
    let mut coordinator = network.server.run_inside(|| {
        let arguments = ["--listen", &address, "--workers", &LOAD_WORKER_COUNT.to_string()];
        Ok(create_command()
            .arg(scenario)
            .args(arguments)
            .arg("--report")
            .arg(&report_path)
            .spawn()?)
    })?;
    let namespaces = [&network.server, &network.client].into_iter().cycle().take(LOAD_WORKER_COUNT);
    let spawn_worker =
        || Ok(create_command().args(["--join", &address]).stdout(Stdio::null()).spawn()?);
    let workers = namespaces
        .map(|namespace| namespace.run_inside(spawn_worker))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let status = coordinator.wait()?;
    for mut worker in workers {
        worker.kill()?;
        worker.wait()?;
    }
    let report = std::fs::read(&report_path)
        .with_context(|| format!("the load test with back end {backend} ended with {status}"))?;
    let report: Value = serde_json::from_slice(&report)?;
    let violations = report["violations"].as_object().context("the report lacks violations")?;
    ensure!(
        violations.values().all(|count| count == 0),
        "{backend} had violations: {violations:?}"
    );
    Ok(report)
}

/// Returns how many more datagrams the UDP layers have received than sent.
fn count_bypass_datagrams(network: &Network) -> anyhow::Result<u64> {
    let (server, client) =
        (network.server.read_udp_counters()?, network.client.read_udp_counters()?);
    Ok((server.received_count + client.received_count)
        .saturating_sub(server.sent_count + client.sent_count))
}
