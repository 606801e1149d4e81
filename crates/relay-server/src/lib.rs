//! The relay process: one coordinator thread, and workers that each own a socket and a forwarder.

mod coordinator;
pub mod datapath;
mod kernel_limits;
mod load;
mod mailbox;
mod mesh;
mod moderation;
mod monitor;
mod placement;
mod privileges;
mod realtime;
mod revision_log;
mod settings;
mod sockets;
mod ticker;
mod wake_limiter;
mod worker;
mod worker_thread;

use std::sync::Arc;

use anyhow::Context;
use quayvox_node::disk::DiskOwner;
use quayvox_node::monitoring::spawn_monitoring_server;
use quayvox_node::process::{
    abort_on_panic, get_affinity, lower_thread_priority, pin_thread, register_shutdown_flag,
};
use quayvox_node::{Clock, Credentials, Disk, EventLoop, NodeConfig, QuicTransport, Renewal};
use quayvox_relay::Coordinator;

use crate::coordinator::{CoordinatorInput, CoordinatorThread};
use crate::datapath::Datapath;
use crate::kernel_limits::KernelLimitMonitor;
use crate::mailbox::Mailbox;
use crate::monitor::RelayMonitor;
use crate::placement::Placement;
pub use crate::privileges::Privileges;
use crate::revision_log::RevisionLog;
use crate::settings::Settings;

/// Runs a relay until SIGINT or SIGTERM, then drains it and returns.
pub fn run_relay(config: &NodeConfig, privileges: Privileges) -> anyhow::Result<()> {
    let shutdown_flag = register_shutdown_flag()?;
    let credentials = Credentials::load(&config.credentials)?;
    let settings = Settings::resolve(config, &credentials)?;
    let placement = match config.relay.pin_threads {
        Some(false) => Placement::default(),
        _ => Placement::new(&get_affinity()?, settings.relay.worker_count),
    };
    placement.coordinator_cpu.into_iter().for_each(pin_thread);
    let clock = Clock::new();
    let transport = QuicTransport::new(&credentials.tls, clock.now())
        .with_context(|| format!("cannot use credentials {}", config.credentials.display()))?;
    let owner = DiskOwner::new(&credentials, quayvox_relay::read_stored_topology)?;
    let (disk, disk_state) = Disk::open(&config.data_dir, &config.runtime_dir, &owner)?;
    abort_on_panic();
    let revision_log = config.relay.revision_log.as_deref().map(RevisionLog::open).transpose()?;
    let (section, listen, worker_count) =
        (config.relay.clone(), settings.listen, settings.relay.worker_count);
    let (datapath, sockets, kernel_limits) = privileges.run_once(move || {
        let mut sockets = sockets::bind_socket_group(listen, worker_count)?;
        let kernel_limits = KernelLimitMonitor::new(sockets.voice.iter().chain([&sockets.quic]))?;
        let datapath = Datapath::open(&section, std::mem::take(&mut sockets.voice))?;
        anyhow::Ok((datapath, sockets, kernel_limits))
    })?;
    let (ports, datapath) = datapath.start()?;
    let event_loop = EventLoop::new(clock, sockets.quic, transport, disk)?;

    let mailbox = Mailbox::new(event_loop.get_waker());
    let (unstarted_workers, workers) = worker::create_workers(&settings, ports, clock, &mailbox)?;
    let busy_meter = load::BusyMeter { load: Arc::default(), window_start: clock.now() };
    let threads = worker_thread::spawn_threads(
        unstarted_workers,
        &placement.worker_cpus,
        settings.batch_interval,
        &busy_meter.load,
        clock,
    )?;
    if config.relay.realtime.unwrap_or_else(realtime::is_realtime_granted) {
        realtime::spawn_supervisor(threads)?;
    }
    // Each browser's tunnel has a socket.
    quayvox_node::process::raise_file_limit()?;
    let gateway = quayvox_gateway::spawn_gateway(sockets.gateway, credentials.get_device_key(), {
        let mailbox = mailbox.clone();
        move |hashes| mailbox.send(CoordinatorInput::GatewayCertificateHashes(hashes))
    })?;
    if config.relay.serves_page.unwrap_or(true) {
        quayvox_gateway::spawn_page_server(config, listen, &credentials, gateway.clone())?;
    }
    if placement.has_workers_on_all_cpus() {
        lower_thread_priority();
    }
    if let Some(address) = config.monitoring_listen {
        let name = credentials.name.clone();
        let monitor = RelayMonitor {
            name,
            data_directory: config.data_dir.clone(),
            coordinator: mailbox.clone(),
            gateway,
            datapath,
            workers: workers.clone(),
        };
        spawn_monitoring_server(address, Arc::new(monitor))?;
    }
    tracing::info!(
        name = credentials.name,
        address = %settings.listen,
        worker_count = workers.len(),
        is_disk_current = disk_state.is_current,
        "relay started"
    );
    let node = credentials.topology.nodes.get(&settings.relay.node).cloned();
    let mut coordinator = Coordinator::new(settings.relay, disk_state, rand::random(), clock.now());
    coordinator.offload_jobs();
    let topology = credentials.topology.clone();
    let renewal = Renewal::spawn(
        config.credentials.clone(),
        credentials,
        Some(settings.keyring),
        Some(&quayvox_node::HttpsControlApi),
    )?;
    if node.is_some_and(|node| config.record_bound_address(&node, settings.listen)) {
        renewal.report_address(settings.listen);
    }
    CoordinatorThread {
        coordinator,
        clock,
        jobs: quayvox_node::JobPool::spawn(&event_loop.get_waker(), 1)?,
        event_loop,
        inputs: mailbox,
        workers,
        revision_log,
        wake_limiter: Default::default(),
        kernel_limits,
        busy_meter,
        renewal,
        topology,
    }
    .run_until_drained(&shutdown_flag)
}
