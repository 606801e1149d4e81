//! The CPU time and delay of one site at the traffic mix of `peak`, for a rising number of headsets.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::clients::{Clients, Load};
use crate::cpus::{Cpus, read_thread_time};
use crate::population::{BLOCK_SIZE, Population};
use crate::report::{LevelReport, Totals};
use crate::servers::{Server, ServerKind};
use crate::testbed::Testbed;

/// Frames at the end of a measurement can arrive for this long.
const DRAIN_DURATION: Duration = Duration::from_millis(350);

#[derive(clap::Args)]
pub struct Options {
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "mumble,bare,relay-socket,relay,relay-xdp-receive"
    )]
    pub servers: Vec<ServerKind>,
    /// The talking headsets of each measurement, in multiples of 500
    #[arg(long, value_delimiter = ',', default_value = "1500,3000,5500")]
    pub levels: Vec<usize>,
    /// Mumble skips higher levels, because it saturates and takes minutes to accept its clients
    #[arg(long, default_value_t = 1500)]
    pub max_mumble_level: usize,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub relays: u8,
    /// The workers, and the CPUs, of each relay
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=16))]
    pub workers: u8,
    /// Runs the real engine for all headsets, and not only for those that are checked
    #[arg(long)]
    pub real: bool,
    /// Omits the Wi-Fi link's loss and delay; implies --real
    #[arg(long)]
    pub clean_link: bool,
    /// Makes about a quarter of the speech priority or safety-critical
    #[arg(long)]
    pub priority: bool,
    /// Repeats each measurement while offline users move between crews at this rate
    #[arg(long, default_value_t = 0)]
    pub moves_per_second: u32,
    /// Users who are enrolled, but do not connect
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub offline_users: u32,
    #[arg(long, default_value_t = 800, value_parser = clap::value_parser!(u32).range(1..))]
    pub connections_per_second: u32,
    /// The duration of each measurement
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    pub seconds: u64,
    #[arg(long, default_value_t = 3)]
    pub warm_up_seconds: u64,
    /// Overrides each relay's `relay.batch_interval_us`
    #[arg(long)]
    pub batch_interval_us: Option<u64>,
    /// Writes a profile of the servers' CPUs for each phase to PREFIX-PHASE.data
    #[arg(long, value_name = "PREFIX")]
    pub profile: Option<String>,
    /// Also prints each thread's time and each counter, per pair
    #[arg(long)]
    pub verbose: bool,
}

pub fn measure_capacity(options: &Options, program: &Path) -> anyhow::Result<()> {
    let invalid_level = options.levels.iter().find(|level| **level == 0 || *level % BLOCK_SIZE > 0);
    if let Some(level) = invalid_level {
        anyhow::bail!("--levels must be positive multiples of {BLOCK_SIZE}, got {level}");
    }
    let all_cpus = Cpus(quayvox_node::process::get_affinity()?);
    let mut reports = Vec::new();
    for &kind in &options.servers {
        let mut levels = options.levels.clone();
        levels.retain(|level| kind != ServerKind::Mumble || *level <= options.max_mumble_level);
        let Some(&max_level) = levels.iter().max() else { continue };
        let shape = match kind {
            ServerKind::Mumble => (1, 2),
            _ => (options.relays.into(), options.workers.into()),
        };
        let testbed = Testbed::create(&all_cpus, shape)?;
        testbed.client_cpus.set_affinity()?;
        testbed.network.router.run_inside(|| {
            let population = Population::new(max_level, options.priority);
            let server = kind.start_server(&testbed, &population, options, program)?;
            let load = Load::new(testbed.clock, population, options.clean_link);
            let has_synthetic = kind != ServerKind::Mumble && !options.real && !options.clean_link;
            let clients = Clients::spawn(load, &testbed.client_cpus, has_synthetic);
            let run = Run { options, kind, testbed: &testbed, server: &*server, clients };
            run.measure_levels(&levels, &mut reports)
        })?;
    }
    println!("\n{}", LevelReport::format_table(&reports));
    Ok(())
}

struct Run<'a> {
    options: &'a Options,
    kind: ServerKind,
    testbed: &'a Testbed,
    server: &'a dyn Server,
    clients: Clients,
}

impl Run<'_> {
    fn measure_levels(
        &self,
        levels: &[usize],
        reports: &mut Vec<LevelReport>,
    ) -> anyhow::Result<()> {
        let Self { options, kind, server, clients, .. } = self;
        let mut connected_count = 0;
        for &level in levels {
            if level > connected_count {
                clients.load.set_talking_count(0);
                let indices = std::mem::replace(&mut connected_count, level)..level;
                let totals = self.measure_phase(&format!("connect-{level}"), || {
                    server.connect_clients(clients, indices, options.connections_per_second)
                })?;
                if totals.get("sessions") > 0.0 {
                    let cost_ms = totals.sum("thread.") * 1e3 / totals.get("sessions");
                    println!(
                        "{kind}: {level} connected in {:.1} s, {cost_ms:.2} ms of CPU per session",
                        totals.get("time")
                    );
                }
            }
            clients.load.set_talking_count(level);
            server.start_speech(clients, level);
            std::thread::sleep(Duration::from_secs(options.warm_up_seconds));
            let report = self.measure_speech(level, 0)?;
            if options.moves_per_second > 0 && kind.is_relay() {
                let moves = self.measure_speech(level, options.moves_per_second)?.totals;
                let get_share = |totals: &Totals| totals.get("thread.main") / totals.get("time");
                let added_share =
                    (get_share(&moves) - get_share(&report.totals)) / f64::from(options.relays);
                let cost_us = added_share * 1e6 / f64::from(options.moves_per_second);
                println!("{kind}: a move costs each coordinator {cost_us:.0} us");
            }
            reports.push(report);
        }
        Ok(())
    }

    fn measure_speech(&self, level: usize, moves_per_second: u32) -> anyhow::Result<LevelReport> {
        let (clock, duration) = (self.testbed.clock, Duration::from_secs(self.options.seconds));
        let mut window = clock.now()..clock.now();
        let totals = self.measure_phase(&level.to_string(), || {
            window = clock.now()..clock.now() + duration;
            for index in 0..moves_per_second * self.options.seconds as u32 {
                let time = window.start + Duration::from_secs(1) * index / moves_per_second;
                std::thread::sleep(time - clock.now());
                self.server.move_offline_user()?;
            }
            std::thread::sleep(window.end - clock.now());
            Ok(())
        })?;
        std::thread::sleep(DRAIN_DURATION);
        let report = LevelReport::new(self.kind, level, totals, &self.clients, window);
        println!("{report}");
        if self.options.verbose {
            println!("{}", report.format_details());
        }
        Ok(report)
    }

    /// Returns the increase of each total during `action`.
    fn measure_phase(
        &self,
        name: &str,
        action: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<Totals> {
        let start_profiler = |prefix| {
            let cpus = self.testbed.list_server_cpus().0;
            let cpus = Vec::from_iter(cpus.iter().map(usize::to_string)).join(",");
            let path = format!("{prefix}-{name}.data");
            let arguments =
                ["record", "-qg", "-e", "cpu-clock", "-F", "1499", "-C", &cpus, "-o", &path];
            Command::new("perf").args(arguments).spawn().context("cannot run perf")
        };
        let profiler = self.options.profile.as_ref().map(start_profiler).transpose()?;
        let start_totals = self.read_totals()?;
        let result = action().and_then(|()| self.read_totals());
        if let Some(mut profiler) = profiler {
            kill(Pid::from_raw(profiler.id() as i32), Signal::SIGINT)?;
            profiler.wait()?;
        }
        Ok(result?.subtract(&start_totals))
    }

    fn read_totals(&self) -> anyhow::Result<Totals> {
        let Self { testbed, server, clients, .. } = self;
        // An overloaded server answers late, so the clocks are read afterwards.
        let mut totals = server.read_counters()?;
        let (server_cpus, clock) = (testbed.list_server_cpus(), testbed.clock);
        totals.add("time", clock.now().as_micros() as f64 / 1e6);
        totals.add("busy", server_cpus.read_busy_seconds(clock)?);
        totals.add("steal", server_cpus.read_steal_seconds()?);
        let threads = server.list_threads()?;
        ensure!(!threads.is_empty(), "the server has exited");
        for (role, thread) in threads {
            // A thread that answered a request may have exited.
            let time = read_thread_time(thread).unwrap_or_default();
            totals.add(&format!("thread.{role}"), time.as_secs_f64());
        }
        for &thread in &testbed.interrupt_threads {
            totals.add("thread.interrupts", read_thread_time(thread)?.as_secs_f64());
        }
        clients.load.add_counts(&mut totals);
        Ok(totals)
    }
}
