//! The recorder process: one thread for QUIC, and one for the disk.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, bail};
use quayvox_node::monitoring::spawn_monitoring_server;
use quayvox_node::process::{abort_on_panic, register_shutdown_flag};
use quayvox_node::renewal::{ControlApi, collect_api_addresses};
use quayvox_node::udp::bind_server_socket;
use quayvox_node::{Clock, Credentials, EventLoop, NodeConfig, QuicTransport, Renewal};
use quayvox_protocol::diskless::Diskless;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Node, Topology};

use crate::monitor::RecorderMonitor;
use crate::store::SegmentKeys;
use crate::{Job, JobResult, Recorder, Store};

/// Bounds the delay of a signal.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// A recorder refuses control nodes that its topology lacks, so without any it asks at this interval.
const TOPOLOGY_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// The saved topology can lack a new address of this recorder, and every present control node.
fn fetch_newest_topology(Credentials { topology, tls, .. }: &Credentials) -> Arc<Topology> {
    let fetched =
        quayvox_node::HttpsControlApi.fetch_topology(&collect_api_addresses(topology, false), tls);
    fetched
        .ok()
        .filter(|fetched| fetched.revision > topology.revision)
        .map_or(topology.clone(), Arc::new)
}

fn load_credentials(config: &NodeConfig) -> anyhow::Result<(Credentials, Option<Node>)> {
    let credentials = Credentials::load(&config.credentials)?;
    let identity = credentials.parse_identity()?;
    let Identity::Recorder(id) = identity else {
        let path = config.credentials.display();
        bail!("credentials must belong to a recorder, but {path} belongs to {identity:?}");
    };
    let node = credentials.topology.nodes.get(&id).cloned();
    Ok((credentials, node))
}

/// Opens the store of the recorder that `config` describes, whether or not that is running.
pub fn open_store(config: &NodeConfig) -> anyhow::Result<Store> {
    let keys = SegmentKeys::from_credentials(&load_credentials(config)?.0)?;
    Store::open(&config.data_dir, keys, &config.recorder)
}

/// Runs a recorder until SIGINT or SIGTERM. Relays keep what it has not confirmed.
pub fn run_recorder(config: &NodeConfig) -> anyhow::Result<()> {
    let shutdown_flag = register_shutdown_flag()?;
    let (credentials, node) = load_credentials(config)?;
    let topology = fetch_newest_topology(&credentials);
    let node = node.and_then(|node| topology.nodes.get(&node.id).cloned());
    let node = node.context("the recorder was removed from its cluster")?;
    let address = config.find_node_address(&node);
    let address = config.resolve_listen_address(address);
    let socket = bind_server_socket(address)?;
    let store = open_store(config)?;
    abort_on_panic();
    let clock = Clock::new();
    let transport = QuicTransport::new(&credentials.tls, clock.now())?;
    let mut event_loop = EventLoop::without_disk(clock, socket, transport)?;
    let wall_time_ms = jiff::Timestamp::now().as_millisecond();
    let mut machine = Diskless(Recorder::new(node.id, topology, clock.now(), wall_time_ms));
    let mut renewal = Renewal::spawn(
        config.credentials.clone(),
        credentials,
        Some(store.keys.keyring.clone()),
        Some(&quayvox_node::HttpsControlApi),
    )?;
    if config.record_bound_address(&node, address) {
        renewal.report_address(address);
    }
    let monitor = Arc::new(RecorderMonitor::default());
    if let Some(address) = config.monitoring_listen {
        spawn_monitoring_server(address, monitor.clone())?;
    }

    let ((job_sender, jobs), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
    let (waker, store_monitor) = (event_loop.get_waker(), monitor.clone());
    std::thread::Builder::new().name("store".into()).spawn(move || {
        run_jobs(store, jobs, &store_monitor, |result| {
            // The receiver is gone only while the process exits.
            let _ = result_sender.send(result);
            waker.wake();
        })
    })?;
    tracing::info!(name = &*node.name, address = %node.address, "recorder started");
    let mut next_poll_at = clock.now() + TOPOLOGY_POLL_INTERVAL;
    while !shutdown_flag.load(Ordering::Relaxed) {
        let Diskless(recorder) = &mut machine;
        results.try_iter().for_each(|result| recorder.handle_job_result(result));
        while let Some(job) = recorder.poll_job() {
            job_sender.send(job).ok().context("the store's thread has ended")?;
        }
        if !recorder.has_control_connection() && clock.now() >= next_poll_at {
            next_poll_at = clock.now() + TOPOLOGY_POLL_INTERVAL;
            if let Some(topology) = renewal.poll_topology() {
                recorder.adopt_topology(clock.now(), topology);
            }
        }
        renewal.synchronize(clock.now(), recorder.get_topology(), event_loop.get_transport());
        let mut report = monitor.lock_report();
        report.health = recorder.get_health(clock.now());
        report.transport = event_loop.get_transport().get_statistics();
        drop(report);
        event_loop.run_once(&mut machine, MAX_WAIT)?;
    }
    event_loop.shut_down();
    Ok(())
}

fn run_jobs(
    mut store: Store,
    jobs: mpsc::Receiver<Job>,
    monitor: &RecorderMonitor,
    send_result: impl Fn(JobResult),
) {
    let (mut frame_count, mut receipt_count, mut was_failing) = (0, 0, false);
    for job in jobs {
        send_result(match job {
            Job::Query(connection, query) => {
                JobResult::Answered(connection, store.run_query(&query))
            }
            Job::ReadBackfillPage(connection, until_ms) => {
                JobResult::BackfillPageRead(connection, store.read_backfill_page(until_ms))
            }
            Job::ReadGapPage(connection, request) => {
                JobResult::BackfillPageRead(connection, store.read_gap_page(request))
            }
            Job::Write {
                mut evidence,
                time_ms,
                removes_expired,
                backfill_page,
                sources,
                removed_key_hashes,
            } => {
                store.trust_key_hashes(removed_key_hashes);
                if let Some(page) = backfill_page {
                    store.queue_backfill_page(*page, time_ms);
                }
                store.update_gaps(&evidence.coverage, &sources, removes_expired.then_some(time_ms));
                if removes_expired {
                    store.drop_misdated_reports(&mut evidence, time_ms);
                }
                frame_count += evidence.runs.iter().map(|run| run.sizes.len() as u64).sum::<u64>();
                receipt_count += evidence.receipts.len() as u64;
                let health = store.write_evidence(evidence, time_ms);
                match &health.write_error {
                    Some(error) if !was_failing => {
                        tracing::error!(error, "cannot write recordings")
                    }
                    Some(_) => {}
                    None => {
                        let mut report = monitor.lock_report();
                        report.stored_frame_count = frame_count;
                        report.stored_receipt_count = receipt_count;
                    }
                }
                was_failing = health.write_error.is_some();
                if removes_expired && let Err(error) = store.remove_expired_hour() {
                    tracing::warn!(%error, "cannot delete expired recordings");
                }
                JobResult::Written(health)
            }
        });
    }
}
