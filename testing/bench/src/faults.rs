//! Runs the load test's scenarios with each relay on its own host, once for each datapath.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use quayvox_cluster::process::bind_to_supervisor;
use serde_json::Value;

use crate::network::{INTERFACE, Network, ROUTER_IP, get_host_ip};
use crate::servers::ServerKind;

const WORKER_COUNT: usize = 2;
/// A host may get two relays, and each worker takes a queue.
const QUEUE_COUNT: usize = 2 * WORKER_COUNT;

#[derive(clap::Args)]
pub struct Options {
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "relay,relay-xdp-receive,relay-af-packet"
    )]
    servers: Vec<ServerKind>,
    #[arg(long, value_delimiter = ',', default_value = "scenarios/dispatch-failover.toml")]
    scenarios: Vec<PathBuf>,
    /// The load test's workers; one for each relay of a scenario lets each use AF_XDP
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    hosts: u8,
}

pub fn run_fault_scenarios(options: &Options, program: &Path) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    for (&kind, scenario) in options
        .servers
        .iter()
        .flat_map(|kind| options.scenarios.iter().map(move |path| (kind, path)))
    {
        ensure!(kind.is_relay(), "--servers must name relays, got {kind}");
        let network = create_network(options.hosts.into())?;
        let report = run_load_test(&network, program, scenario, kind)?;
        let forwarded_count = network.router.read_counter("Ip", "ForwDatagrams")?;
        let count_bypassed = |counter| {
            let counts = network.hosts.iter().map(|host| {
                let loopback = host.run_script("cat /sys/class/net/lo/statistics/tx_packets")?;
                Ok(host.read_counter("Ip", counter)?.saturating_sub(loopback.trim().parse()?))
            });
            anyhow::Ok(forwarded_count.saturating_sub(counts.sum::<anyhow::Result<u64>>()?))
        };
        let events = report["events"].as_array().into_iter().flatten();
        lines.push(format!(
            "{kind}, {}: valid {}, {:.3}% on time, gaps p99 {:?} ms; bypassed IP: {} sent, {} received",
            scenario.display(),
            report["valid"],
            report["on_time_percent"]["all"].as_f64().unwrap_or(f64::NAN),
            Vec::from_iter(events.filter_map(|event| event["gap_ms"]["p99"].as_f64())),
            count_bypassed("OutRequests")?,
            count_bypassed("InDelivers")?,
        ));
    }
    println!("\n{}", lines.join("\n"));
    Ok(())
}

/// A host's packets to its own address pass the router too, so its headsets use its interface.
fn create_network(host_count: usize) -> anyhow::Result<Network> {
    let network = Network::create(host_count, QUEUE_COUNT)?;
    for (index, host) in network.hosts.iter().enumerate() {
        let ip = get_host_ip(index);
        host.run_script(&format!(
            "sysctl -q net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0
            sysctl -q net.ipv4.conf.{INTERFACE}.rp_filter=0 net.ipv4.conf.all.accept_redirects=0
            sysctl -q net.ipv4.conf.{INTERFACE}.accept_redirects=0
            ip route add $(ip route show default) table 1
            ip rule add priority 1 from 127.0.0.0/8 lookup local
            ip rule add priority 2 iif lo to {ip} lookup 1
            ip rule add priority 3 lookup local
            ip rule delete priority 0"
        ))?;
    }
    Ok(network)
}

/// Returns the report of a run that had no violation.
fn run_load_test(
    network: &Network,
    program: &Path,
    scenario: &Path,
    kind: ServerKind,
) -> anyhow::Result<Value> {
    let directory = tempfile::tempdir()?;
    let report_path = directory.path().join("report.json");
    let (address, secret) =
        (format!("{ROUTER_IP}:7500"), format!("{:032x}", rand::random::<u128>()));
    let config = kind.build_config();
    let create_command = || {
        let mut command = Command::new(program);
        bind_to_supervisor(&mut command).arg("loadtest").envs([
            ("QUAYVOX_LOADTEST_SECRET", secret.clone()),
            ("QUAYVOX_RELAY_BACKEND", config.backend.expect("each kind has one").to_string()),
            ("QUAYVOX_RELAY_XDP_RECEIVE", config.xdp_receive.to_string()),
            ("QUAYVOX_RELAY_INTERFACE", INTERFACE.into()),
            ("QUAYVOX_RELAY_WORKERS", WORKER_COUNT.to_string()),
        ]);
        command
    };
    let mut coordinator = create_command();
    coordinator.arg(scenario).args([
        "--listen",
        &address,
        "--workers",
        &network.hosts.len().to_string(),
    ]);
    let mut coordinator = network
        .router
        .run_inside(|| Ok(coordinator.arg("--report").arg(&report_path).spawn()?))?;
    let spawn_worker =
        || Ok(create_command().args(["--join", &address]).stdout(Stdio::null()).spawn()?);
    let workers = network.hosts.iter().map(|host| host.run_inside(spawn_worker));
    let workers = workers.collect::<anyhow::Result<Vec<_>>>()?;
    let status = coordinator.wait()?;
    for mut worker in workers {
        worker.kill()?;
        worker.wait()?;
    }
    let report = std::fs::read(&report_path)
        .with_context(|| format!("the load test of {kind} ended with {status}"))?;
    let report: Value = serde_json::from_slice(&report)?;
    let violations = report["violations"].as_object().context("the report lacks violations")?;
    ensure!(violations.values().all(|count| count == 0), "{kind} had violations: {violations:?}");
    Ok(report)
}
