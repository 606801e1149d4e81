//! Runs a load test's fault scenario across the veth pair, once for each send path.

use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use quayvox_cluster::process::bind_to_supervisor;

use super::Options;
use crate::network::{INTERFACE, Namespace, Network, SERVER_IP};

/// Twice the port's sites, so that each site's headsets are split over two load-test workers.
const LOAD_WORKER_COUNT: usize = 8;
/// `af_xdp` takes one queue for each of the two workers of up to 12 relays.
const QUEUE_COUNT: usize = 24;

pub fn run_fault_scenario(options: &Options) -> anyhow::Result<Vec<String>> {
    let run_backend = |backend| {
        println!("Faults: {backend}");
        let network = Network::create(QUEUE_COUNT)?;
        run_load_test(options, &network, backend)?;
        let count =
            count_surplus_datagrams(&network.server)? + count_surplus_datagrams(&network.client)?;
        Ok(format!("Faults, {backend}: valid, no violations; {count} datagrams bypassed UDP"))
    };
    ["socket", "af_packet", "af_xdp"].into_iter().map(run_backend).collect()
}

fn run_load_test(options: &Options, network: &Network, backend: &str) -> anyhow::Result<()> {
    let (address, secret) =
        (format!("{SERVER_IP}:7500"), format!("{:032x}", rand::random::<u128>()));
    let program = options.find_program()?;
    let create_command = || {
        let mut command = Command::new(&program);
        bind_to_supervisor(&mut command).args(["loadtest", "--threads", "1"]).envs([
            ("QUAYVOX_LOADTEST_SECRET", secret.as_str()),
            ("QUAYVOX_RELAY_BACKEND", backend),
            ("QUAYVOX_RELAY_INTERFACE", INTERFACE),
            ("QUAYVOX_RELAY_WORKERS", "2"),
        ]);
        command
    };
    let mut coordinator = network.server.run_inside(|| {
        let arguments = ["--listen", &address, "--workers", &LOAD_WORKER_COUNT.to_string()];
        Ok(create_command().arg(&options.scenario).args(arguments).spawn()?)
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
    ensure!(status.success(), "the load test with back end {backend} ended with {status}");
    Ok(())
}

/// Returns how many more datagrams the namespace's UDP layer has received than sent.
fn count_surplus_datagrams(namespace: &Namespace) -> anyhow::Result<i64> {
    let text =
        namespace.run_inside(|| Ok(std::fs::read_to_string("/proc/thread-self/net/snmp")?))?;
    let line = text.lines().rev().find_map(|line| line.strip_prefix("Udp: ")).unwrap_or_default();
    let counts: Vec<i64> = line.split(' ').filter_map(|count| count.parse().ok()).collect();
    let [received, without_port, failed, sent] =
        counts.first_chunk().context("the kernel reports no UDP counters")?;
    Ok(received + without_port + failed - sent)
}
