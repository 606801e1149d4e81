//! Runs the load test's scenarios across a veth pair, once for each send path.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use quayvox_cluster::process::bind_to_supervisor;
use serde_json::Value;

use super::Options;
use super::summary::Summary;
use crate::network::{INTERFACE, Namespace, SERVER_IP};
use crate::servers::ServerKind;

/// `af_xdp` takes one queue for each of the two workers of up to 12 relays.
const QUEUE_COUNT: usize = 24;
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
            let namespace = Namespace::create_hairpin(QUEUE_COUNT)?;
            let report = namespace.run_inside(|| run_load_test(options, scenario, backend))?;
            let counters = namespace.read_udp_counters()?;
            let bypass_count = counters.received_count.saturating_sub(counters.sent_count);
            println!("  {bypass_count} datagrams bypassed UDP");
            summary.add_figure(format!(
                "{}, {backend}: {:.2} us/pair, {:.3}% on time",
                scenario.display(),
                report["relay_cpu_us_per_pair"].as_f64().unwrap_or(f64::NAN),
                report["on_time_percent"]["all"].as_f64().unwrap_or(f64::NAN),
            ));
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
fn run_load_test(options: &Options, scenario: &Path, backend: &str) -> anyhow::Result<Value> {
    let directory = tempfile::tempdir()?;
    let report_path = directory.path().join("report.json");
    let (address, secret) =
        (format!("{SERVER_IP}:7500"), format!("{:032x}", rand::random::<u128>()));
    let program = options.find_program()?;
    let create_command = || {
        let mut command = Command::new(&program);
        bind_to_supervisor(&mut command).arg("loadtest").envs([
            ("QUAYVOX_LOADTEST_SECRET", secret.as_str()),
            ("QUAYVOX_RELAY_BACKEND", backend),
            ("QUAYVOX_RELAY_INTERFACE", INTERFACE),
            ("QUAYVOX_RELAY_WORKERS", "2"),
        ]);
        command
    };
    let mut coordinator = create_command()
        .arg(scenario)
        .args(["--listen", &address, "--workers", "1", "--report"])
        .arg(&report_path)
        .spawn()?;
    let mut worker = create_command().args(["--join", &address]).stdout(Stdio::null()).spawn()?;
    let status = coordinator.wait()?;
    worker.kill()?;
    worker.wait()?;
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
