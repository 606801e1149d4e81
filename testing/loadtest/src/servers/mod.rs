//! Runs the control and relay processes of one machine, and performs the faults on them.

mod server;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use quayvox_harness::scheduler::NodeCommand;
use quayvox_routing::Role;
pub use server::{REVISION_LOG, ServerSpec};

use self::server::Server;
use crate::record::WorkerRecord;
use crate::threads::{CommandThread, count_cores};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub enum SupervisorCommand {
    Node {
        node_index: usize,
        command: NodeCommand,
    },
    /// Confines the servers to these CPUs.
    SetAffinity(Vec<usize>),
    /// Asks for the CPU time of all servers so far.
    ReportCpuTime(Sender<Duration>),
    BeginMeasurement,
    EndMeasurement,
}

pub enum SupervisorEvent {
    /// A server ended by itself.
    NodeExited(String),
    Failed(String),
}

/// Starts each server in a subdirectory of `directory`. The thread samples their usage every
/// `sample_interval` of measured time, reports an unexpected exit, and kills them when it ends.
pub fn start_supervisor(
    directory: &Path,
    specs: Vec<ServerSpec>,
    sample_interval: Duration,
    cpus: Vec<usize>,
    report_event: impl Fn(SupervisorEvent) + Send + 'static,
) -> anyhow::Result<CommandThread<SupervisorCommand>> {
    let directory = std::path::absolute(directory)?;
    // The relays share at most half of the cores.
    let relay_count = specs.iter().filter(|spec| spec.role == Role::Relay).count();
    let max_thread_count = (count_cores() / 2 / relay_count.max(1)).max(1);
    CommandThread::spawn("supervisor", move |commands| {
        quayvox_node::process::set_affinity(&cpus)?;
        let start_server = |mut spec: ServerSpec| {
            spec.relay_thread_count = spec.relay_thread_count.min(max_thread_count);
            anyhow::Ok((spec.node_index, Server::start(&directory, spec)?))
        };
        let result =
            specs.into_iter().map(start_server).collect::<Result<_, _>>().and_then(|servers| {
                supervise_servers(servers, &commands, sample_interval, &report_event)
            });
        result.inspect_err(|error| report_event(SupervisorEvent::Failed(format!("{error:#}"))))
    })
}

fn supervise_servers(
    mut servers: BTreeMap<usize, Server>,
    commands: &Receiver<SupervisorCommand>,
    sample_interval: Duration,
    report_event: impl Fn(SupervisorEvent),
) -> anyhow::Result<WorkerRecord> {
    let mut record = WorkerRecord::default();
    let mut next_sample: Option<Instant> = None;
    loop {
        match commands.recv_timeout(EXIT_POLL_INTERVAL) {
            Ok(SupervisorCommand::Node { node_index, command }) => {
                let server = servers.get_mut(&node_index).expect("the node is on this machine");
                server.perform_command(command)?;
            }
            Ok(SupervisorCommand::SetAffinity(cpus)) => {
                // A restarted server inherits this thread's affinity.
                quayvox_node::process::set_affinity(&cpus)?;
                servers.values().for_each(|server| server.set_affinity(&cpus));
            }
            Ok(SupervisorCommand::ReportCpuTime(sender)) => {
                _ = sender.send(servers.values_mut().map(Server::read_cpu_time).sum());
            }
            Ok(SupervisorCommand::BeginMeasurement) => {
                next_sample = Some(Instant::now());
                servers.values_mut().try_for_each(Server::begin_measurement)?;
            }
            Ok(SupervisorCommand::EndMeasurement) => {
                next_sample = None;
                record.usage = servers.values_mut().map(Server::take_usage).collect();
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
        if let Some(deadline) = next_sample.as_mut().filter(|time| **time <= Instant::now()) {
            *deadline += sample_interval;
            servers.values_mut().for_each(Server::record_sample);
        }
        for message in servers.values_mut().filter_map(Server::poll_unexpected_exit) {
            report_event(SupervisorEvent::NodeExited(message));
        }
    }
    for server in servers.into_values() {
        record.relay_revisions.extend(server.into_revisions()?);
    }
    Ok(record)
}
