//! One machine's share of a run: its servers, their proxy, and its headsets.

mod cores;
mod messages;

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
pub use cores::MachineLoad;
pub use messages::{Request, Response, ResponseSender};
use quayvox_cluster::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use quayvox_node::process::get_affinity;
use quayvox_routing::{Role, Topology};
use tempfile::TempDir;

use self::cores::CorePlan;
use crate::clock::HarnessClock;
use crate::headsets::{DeviceCommand, HeadsetPool, HeadsetSpec};
use crate::network::{AddressTable, Environment, RunEvent, UdpProxy, start_stray_sender};
use crate::record::{MachineRecord, WorkerRecord, read_steal_time_s};
use crate::servers::{ServerSpec, SupervisorCommand, SupervisorEvent, start_supervisor};
use crate::threads::{CommandThread, count_cores};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);
const BALANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Several shards for each thread let the threads' loads be equal.
const SHARDS_PER_CORE: usize = 3;
/// Each shard adds a system call to each poll.
const MIN_HEADSETS_PER_SHARD: usize = 25;

/// The options of each machine that runs headsets or servers.
#[derive(Clone, Debug, clap::Args)]
pub struct MachineOptions {
    /// The number of threads that run headsets [default: what the warm-up shows that the load needs]
    #[arg(long = "threads", value_name = "N")]
    pub thread_count: Option<std::num::NonZeroUsize>,
    /// Keep the servers' files and logs in a new subdirectory of DIR [default: a temporary one]
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
    /// The lowest port that a server may use
    #[arg(long, value_name = "PORT", default_value_t = *DEFAULT_PORT_RANGE.start())]
    pub min_port: u16,
    /// The highest port that a server may use
    #[arg(long, value_name = "PORT", default_value_t = *DEFAULT_PORT_RANGE.end())]
    pub max_port: u16,
    /// Send N stray datagrams a second to each relay that this machine starts
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    pub stray_datagrams_per_s: Option<u32>,
}

impl MachineOptions {
    fn get_port_range(&self) -> RangeInclusive<u16> {
        self.min_port..=self.max_port
    }

    fn create_directory(&self) -> anyhow::Result<TempDir> {
        use std::os::unix::fs::PermissionsExt;
        let parent = self.data_directory.clone().unwrap_or_else(std::env::temp_dir);
        let mut builder = tempfile::Builder::new();
        builder.prefix("quayvox-loadtest-").permissions(PermissionsExt::from_mode(0o700));
        builder.disable_cleanup(self.data_directory.is_some());
        std::fs::create_dir_all(&parent)
            .and_then(|()| builder.tempdir_in(&parent))
            .with_context(|| format!("cannot create a directory in {}", parent.display()))
    }
}

/// Dropping it stops the worker, and waits until its servers are gone.
pub struct WorkerHandle {
    requests: Sender<Request>,
    thread: Option<JoinHandle<()>>,
}

impl WorkerHandle {
    /// Starts a worker whose servers listen on `ip`.
    pub fn start(
        options: &MachineOptions,
        ip: IpAddr,
        clock: HarnessClock,
        responses: ResponseSender,
    ) -> anyhow::Result<Self> {
        let (requests, receiver) = channel();
        let worker = Worker {
            ip,
            clock,
            thread_count: options.thread_count.map(usize::from),
            server_count: 0,
            load: MachineLoad::default(),
            balanced_at: None,
            server_cpu_time: Duration::ZERO,
            max_relay_thread_count: 0,
            ports: PortAllocator::new(ip, options.get_port_range()),
            directory: options.create_directory()?,
            responses,
            environment: None,
            servers: None,
            stray_datagrams_per_s: options.stray_datagrams_per_s,
            stray_senders: Vec::new(),
            headsets: None,
            clock_error: Duration::ZERO,
            steal_time_s: 0.0,
        };
        let builder = std::thread::Builder::new().name("worker".into());
        Ok(Self { requests, thread: Some(builder.spawn(move || worker.run_worker(&receiver))?) })
    }

    pub fn send_request(&self, request: Request) {
        // A worker that has ended has sent `Response::Failed`.
        let _ = self.requests.send(request);
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.send_request(Request::Finish);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Worker {
    ip: IpAddr,
    clock: HarnessClock,
    thread_count: Option<usize>,
    server_count: usize,
    load: MachineLoad,
    /// Set during the warm-up.
    balanced_at: Option<Instant>,
    /// At `balanced_at`.
    server_cpu_time: Duration,
    max_relay_thread_count: usize,
    ports: PortAllocator,
    directory: TempDir,
    responses: ResponseSender,
    environment: Option<Environment>,
    servers: Option<(CommandThread<SupervisorCommand>, UdpProxy)>,
    stray_datagrams_per_s: Option<u32>,
    stray_senders: Vec<CommandThread<RunEvent>>,
    headsets: Option<HeadsetPool>,
    /// The greatest bound during measured time.
    clock_error: Duration,
    /// The counter at the start of measured time, and its increase after the end.
    steal_time_s: f64,
}

impl Worker {
    fn run_worker(mut self, requests: &Receiver<Request>) {
        let result = self.handle_requests(requests);
        let thread_count = self.headsets.as_ref().map_or(0, |pool| pool.active_thread_count);
        let mut records = Vec::from_iter(self.headsets.map(HeadsetPool::finish_run));
        records.extend(self.stray_senders.into_iter().map(CommandThread::finish_run));
        if let Some((supervisor, proxy)) = self.servers {
            records.extend([supervisor.finish_run(), proxy.finish_run()]);
        }
        let mut record: WorkerRecord = records.into_iter().sum();
        record.load.clock_error = self.clock_error;
        record.machines =
            vec![MachineRecord::new(self.ip, &record, thread_count, self.steal_time_s)];
        self.responses.send_response(match result {
            Ok(()) => Response::Finished(Box::new(record)),
            Err(error) => Response::Failed(format!("{error:#}")),
        });
    }

    fn handle_requests(&mut self, requests: &Receiver<Request>) -> anyhow::Result<()> {
        let mut reported_at = Instant::now();
        loop {
            match requests.recv_timeout(STATUS_INTERVAL) {
                Ok(Request::Finish) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Ok(request) => self.handle_request(request)?,
                Err(RecvTimeoutError::Timeout) => {}
            }
            if let Some(elapsed) = self.balanced_at.map(|time| time.elapsed())
                && elapsed >= BALANCE_INTERVAL
            {
                self.balanced_at = Some(Instant::now());
                let busy_times = self.take_busy_times();
                self.load.apply_measurement(busy_times, elapsed);
                self.apply_plan(self.plan_cores()?)?;
            }
            if let Some(headsets) = &self.headsets
                && reported_at.elapsed() >= STATUS_INTERVAL
            {
                reported_at = Instant::now();
                self.responses.send_response(Response::Status(headsets.get_status()));
            }
        }
    }

    fn handle_request(&mut self, request: Request) -> anyhow::Result<()> {
        match request {
            Request::AllocateAddresses { count } => {
                let addresses = (0..count).map(|_| self.ports.allocate_address());
                self.responses
                    .send_response(Response::Addresses(addresses.collect::<Result<_, _>>()?));
            }
            Request::Configure { nodes, conditions, wan_queues, seed, tunnel_layout } => {
                self.environment = Some(Environment {
                    clock: self.clock.clone(),
                    addresses: Arc::new(AddressTable::new(nodes)),
                    conditions,
                    wan_queues,
                    seed,
                    tunnel_layout,
                });
            }
            Request::StartServers { servers, sample_interval } => {
                self.start_servers(servers, sample_interval)?;
            }
            Request::StartHeadsets { topology, headsets } => {
                self.start_headsets(&topology, headsets)?;
            }
            Request::StartBalancing => {
                self.take_busy_times();
                self.balanced_at = Some(Instant::now());
            }
            Request::Event(event) => self.handle_event(&event),
            Request::Headset { headset_index, command } => {
                let headsets = self.headsets.as_ref().context("no StartHeadsets request came")?;
                headsets.send_command(headset_index, DeviceCommand::Scheduled(command));
            }
            Request::Node { node_index, command } => {
                let (supervisor, _) =
                    self.servers.as_ref().context("no StartServers request came")?;
                supervisor.send_command(SupervisorCommand::Node { node_index, command });
            }
            Request::ClockReply { .. } | Request::Finish => {}
        }
        Ok(())
    }

    fn start_servers(
        &mut self,
        servers: Vec<ServerSpec>,
        sample_interval: Duration,
    ) -> anyhow::Result<()> {
        let environment = self.environment.as_ref().context("no Configure request came")?;
        let mut proxy_addresses = Vec::new();
        for (index, node) in environment.addresses.nodes.iter().enumerate() {
            let is_local = servers.iter().any(|server| server.node_index == index);
            proxy_addresses.push(if is_local {
                node.advertised
            } else {
                self.ports.allocate_address()?
            });
        }
        let node_indexes = Vec::from_iter(servers.iter().map(|server| server.node_index));
        let proxy = UdpProxy::start(environment, &proxy_addresses, &node_indexes)?;
        self.server_count = servers.len();
        let relays = servers.iter().filter(|server| server.role == Role::Relay);
        if let Some(rate) = self.stray_datagrams_per_s {
            for relay in relays.clone() {
                let address = environment.addresses.nodes[relay.node_index].bound;
                self.stray_senders.push(start_stray_sender(address, rate)?);
            }
        }
        self.max_relay_thread_count =
            relays.map(|server| server.relay_thread_count).max().unwrap_or(0);
        let (directory, responses) = (self.directory.path(), self.responses.clone());
        let report_event = move |event| {
            responses.send_response(match event {
                SupervisorEvent::NodeExited(message) => Response::NodeExited(message),
                SupervisorEvent::Failed(message) => Response::Failed(message),
            })
        };
        self.load = MachineLoad::new(&[], self.server_count);
        let plan = self.plan_cores()?;
        proxy.set_affinity(&plan.proxy_cpus);
        let supervisor =
            start_supervisor(directory, servers, sample_interval, plan.server_cpus, report_event)?;
        self.servers = Some((supervisor, proxy));
        Ok(())
    }

    fn start_headsets(
        &mut self,
        topology: &Arc<Topology>,
        specs: Vec<HeadsetSpec>,
    ) -> anyhow::Result<()> {
        let environment = self.environment.as_ref().context("no Configure request came")?;
        let has_tunnel = environment.tunnel_layout.is_some();
        self.load = MachineLoad::new(&specs, self.server_count);
        if has_tunnel && self.max_relay_thread_count > 1 {
            self.load.shared_relay_thread_count = self.max_relay_thread_count;
        }
        let plan = self.plan_cores()?;
        let thread_count = plan.headset_cpus.len();
        // Each shard packs its own tunnel packets, so more shards would send more of them.
        let limit = count_cores() * if has_tunnel { 1 } else { SHARDS_PER_CORE };
        let shard_count =
            (specs.len() / MIN_HEADSETS_PER_SHARD).min(limit).max(1).next_multiple_of(thread_count);
        self.headsets =
            Some(HeadsetPool::new(environment, topology, specs, shard_count, thread_count)?);
        self.apply_plan(plan)
    }

    fn plan_cores(&self) -> anyhow::Result<CorePlan> {
        Ok(self.load.divide_cores(&get_affinity()?, count_cores(), self.thread_count))
    }

    fn apply_plan(&mut self, plan: CorePlan) -> anyhow::Result<()> {
        if let Some((supervisor, proxy)) = &self.servers {
            supervisor.send_command(SupervisorCommand::SetAffinity(plan.server_cpus));
            proxy.set_affinity(&plan.proxy_cpus);
        }
        self.headsets
            .as_mut()
            .context("no StartHeadsets request came")?
            .assign_shards(plan.headset_cpus)
    }

    /// Returns the busy times of the headsets, the proxy and the servers since the previous call.
    fn take_busy_times(&mut self) -> [Duration; 3] {
        let headset_time =
            self.headsets.as_mut().map(HeadsetPool::take_busy_time).unwrap_or_default();
        let Some((supervisor, proxy)) = &self.servers else {
            return [headset_time, Duration::ZERO, Duration::ZERO];
        };
        let (sender, receiver) = channel();
        supervisor.send_command(SupervisorCommand::ReportCpuTime(sender));
        let total = receiver.recv().unwrap_or_default();
        let previous = std::mem::replace(&mut self.server_cpu_time, total);
        [headset_time, proxy.take_busy_time(), total.saturating_sub(previous)]
    }

    fn handle_event(&mut self, event: &RunEvent) {
        if let Some(headsets) = &self.headsets {
            headsets.send_event(event);
        }
        self.stray_senders.iter().for_each(|sender| sender.send_command(event.clone()));
        let command = match event {
            RunEvent::BeginMeasurement => Some(SupervisorCommand::BeginMeasurement),
            RunEvent::EndMeasurement => Some(SupervisorCommand::EndMeasurement),
            RunEvent::SetNetwork(_) => None,
        };
        if command.is_some() {
            self.balanced_at = None;
            self.clock_error = self.clock.take_max_error();
            self.steal_time_s = read_steal_time_s() - self.steal_time_s;
        }
        if let Some((supervisor, proxy)) = &self.servers {
            proxy.send_event(event);
            command.into_iter().for_each(|command| supervisor.send_command(command));
        }
    }
}
