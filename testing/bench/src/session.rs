//! A server with its connected clients, and the measurement of one run.

use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quayvox_node::Clock;
use quayvox_protocol::time::LocalTime;

use crate::client_pool::ClientPool;
use crate::cpus::{Cpus, read_main_thread_time};
use crate::measurement::{DropCounts, Measurement};
use crate::network::Network;
use crate::reception::Reception;
use crate::servers::Server;
use crate::workload::{RunPlan, Workload};

const CONNECT_INTERVAL: Duration = Duration::from_micros(600);

pub struct Testbed {
    pub network: Network,
    pub server_cpus: Cpus,
    pub client_cpus: Cpus,
    pub clock: Clock,
    /// The `quayvox` binary.
    pub program: PathBuf,
}

impl Testbed {
    /// Calls `experiment` in the clients' namespace, on the CPUs after the first `server_cpu_count`.
    pub fn run_experiment(
        program: PathBuf,
        server_cpu_count: usize,
        reception: Reception,
        experiment: impl FnOnce(&Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let all_cpus = Cpus(quayvox_node::process::get_affinity()?);
        let other_count = all_cpus.0.len().saturating_sub(server_cpu_count);
        ensure!(
            server_cpu_count >= 2 && other_count >= 3,
            "--server-cpus must be at least 2 and leave 3 of the {} CPUs, got {server_cpu_count}",
            all_cpus.0.len()
        );
        let poller_count = server_cpu_count.min(other_count / 3);
        let server_cpus = all_cpus.select(0, server_cpu_count);
        let poller_cpus = all_cpus.select(server_cpu_count, poller_count);
        let client_cpus =
            all_cpus.select(server_cpu_count + poller_count, other_count - poller_count);
        let network = Network::create(server_cpu_count)?;
        reception.configure_network(&network, &server_cpus, &poller_cpus)?;
        client_cpus.set_affinity()?;
        let testbed = Self { network, server_cpus, client_cpus, clock: Clock::new(), program };
        testbed.network.client.run_inside(|| experiment(&testbed))?;
        all_cpus.set_affinity()
    }

    /// Threads and processes that `action` starts stay in the server's namespace and on `cpus`.
    pub fn run_as_server<T>(
        &self,
        cpus: &Cpus,
        action: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        cpus.set_affinity()?;
        let result = self.network.server.run_inside(action);
        self.client_cpus.set_affinity()?;
        result
    }

    pub fn sleep_until(&self, time: LocalTime) {
        std::thread::sleep(time - self.clock.now());
    }
}

pub struct BenchmarkSession<'a> {
    pub testbed: &'a Testbed,
    pub server: Rc<dyn Server>,
    pub workload: Arc<Workload>,
    pub client_pool: ClientPool,
}

impl<'a> BenchmarkSession<'a> {
    pub fn connect(
        testbed: &'a Testbed,
        server: Rc<dyn Server>,
        workload: &Arc<Workload>,
    ) -> anyhow::Result<Self> {
        let (start_time, client_count) = (Instant::now(), workload.count_clients());
        let participants =
            server.create_participants(client_count)?.into_iter().enumerate().collect();
        let client_pool =
            ClientPool::spawn(participants, workload, testbed.clock, &testbed.client_cpus)?;
        client_pool.connect_clients(CONNECT_INTERVAL * client_count as u32)?;
        println!("  {client_count} clients created and connected in {:.2?}", start_time.elapsed());
        Ok(Self { testbed, server, workload: workload.clone(), client_pool })
    }

    pub fn warm_up(&self) -> anyhow::Result<()> {
        let plan =
            self.start_run(self.workload.default_talker_count, self.server.get_warm_up_duration());
        self.testbed.sleep_until(plan.end_time);
        ensure!(
            self.client_pool.collect_deliveries().wrong_count == 0,
            "the warm-up had wrong deliveries"
        );
        Ok(())
    }

    pub fn signal_server(&self, signal: Signal) -> nix::Result<()> {
        let process_ids = self.server.list_process_ids();
        process_ids.into_iter().try_for_each(|id| kill(Pid::from_raw(id as i32), signal))
    }

    fn start_run(&self, talker_count: usize, duration: Duration) -> RunPlan {
        let plan = self.workload.plan_run(talker_count, self.testbed.clock.now(), duration);
        self.client_pool.start_run(&plan);
        self.server.start_run(&plan, &self.client_pool.addresses);
        plan
    }

    pub fn measure_run(
        &self,
        talker_count: usize,
        duration: Duration,
    ) -> anyhow::Result<Measurement> {
        self.measure_run_during(talker_count, duration, || Ok(()))
    }

    /// Calls `action` at the start of the measurement window, which must outlast it.
    pub fn measure_run_during(
        &self,
        talker_count: usize,
        duration: Duration,
        action: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<Measurement> {
        let earlier_drop_counts = self.read_drop_counts()?;
        let plan = self.start_run(talker_count, duration);
        let start_times = self.read_cpu_times(plan.window.start)?;
        action()?;
        let excess = self.testbed.clock.now() - plan.window.end;
        ensure!(excess.is_zero(), "the action outlasted the run by {excess:.1?}; raise --seconds");
        let end_times = self.read_cpu_times(plan.window.end)?;
        self.testbed.sleep_until(plan.end_time);
        let memory_sizes = self.server.list_process_ids().into_iter().map(read_peak_memory_mb);
        let mut drop_counts = self.read_drop_counts()?;
        drop_counts.retain(|reason, count| {
            *count -= earlier_drop_counts[reason];
            *count > 0
        });
        let measurement = Measurement {
            drop_counts,
            plan,
            deliveries: self.client_pool.collect_deliveries(),
            total_cpu_seconds: end_times[0] - start_times[0],
            process_cpu_seconds: end_times[1] - start_times[1],
            control_cpu_seconds: end_times[4] - start_times[4],
            steal_seconds: end_times[2] - start_times[2],
            client_utilization: (end_times[3] - start_times[3]) / duration.as_secs_f64(),
            peak_memory_mb: memory_sizes.collect::<anyhow::Result<Vec<_>>>()?.into_iter().max(),
        };
        println!("  {measurement}");
        let wrong_count = measurement.deliveries.wrong_count;
        ensure!(wrong_count == 0, "{wrong_count} frames were altered or reached the wrong client");
        Ok(measurement)
    }

    fn read_drop_counts(&self) -> anyhow::Result<DropCounts> {
        let Testbed { network, server_cpus, client_cpus, .. } = self.testbed;
        let mut counts = self.server.read_drop_counts()?;
        for (side, namespace, cpus) in
            [("server", &network.server, server_cpus), ("client", &network.client, client_cpus)]
        {
            counts.insert(format!("{side}_socket"), namespace.read_udp_counters()?.error_count);
            counts.insert(format!("{side}_backlog"), cpus.count_backlog_drops()?);
        }
        Ok(counts)
    }

    /// Returns, at `time`, the seconds behind the five CPU fields of `Measurement`.
    fn read_cpu_times(&self, time: LocalTime) -> anyhow::Result<[f64; 5]> {
        let Testbed { server_cpus, client_cpus, clock, .. } = self.testbed;
        self.testbed.sleep_until(time);
        let clocks = self.server.list_cpu_clocks()?;
        let process_time: nix::Result<Duration> =
            clocks.iter().map(|clock| clock.now().map(Duration::from)).sum();
        let process_ids = self.server.list_process_ids().into_iter();
        let control_time: anyhow::Result<Duration> = process_ids.map(read_main_thread_time).sum();
        Ok([
            server_cpus.read_busy_seconds(*clock)?,
            process_time?.as_secs_f64(),
            server_cpus.read_steal_seconds()?,
            client_cpus.read_busy_seconds(*clock)? / client_cpus.0.len() as f64,
            control_time?.as_secs_f64(),
        ])
    }
}

fn read_peak_memory_mb(process_id: u32) -> anyhow::Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let size = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(size.context("the server has exited")?.trim().parse::<u64>()? * 1024 / 1_000_000)
}
