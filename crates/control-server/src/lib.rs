//! The control node process. One thread drives the Raft state machine and publishes immutable
//! copies of its state; a Tokio runtime serves the HTTPS API from those copies.

mod administration_archive;
mod alerts;
mod analysis;
mod announcements;
mod archive_status;
mod archive_verification;
mod audit_archive;
mod audit_indexer;
mod authorities;
mod backup;
mod board;
mod bridges;
mod check_requests;
mod checkpoints;
mod cluster_clock;
mod compressed_file;
mod driver;
mod evacuations;
#[cfg(test)]
mod format_tests;
mod handle;
mod history;
mod http;
mod monitor;
mod openid;
mod outbound_http;
mod password_policy;
mod people;
mod previews;
mod quality_store;
mod recordings;
#[cfg(test)]
mod release_tests;
#[cfg(test)]
mod released_directory_tests;
mod route_archive;
mod route_archive_backfill;
mod route_expiry;
mod routes;
mod scheduled_work;
mod scheduler;
mod secrets;
mod sighting_exchange;
mod site_load;
mod site_sizing;
mod snapshot_cache;
mod soft_state;
mod state;
mod status;
mod webhooks;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use quayvox_control::{Config, Control};
use quayvox_node::config::is_local_address;
use quayvox_node::disk::DiskOwner;
use quayvox_node::monitoring::spawn_monitoring_server;
use quayvox_node::process::{abort_on_panic, raise_file_limit, register_shutdown_flag};
use quayvox_node::udp::{bind_server_socket, enable_reply_addresses};
use quayvox_node::{Clock, Credentials, Disk, EventLoop, NodeConfig, QuicTransport, Renewal};
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::transport::Identity;
use quayvox_routing::Node;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::authorities::Authorities;
pub use crate::backup::{restore_credentials, restore_disk};
use crate::driver::Driver;
use crate::handle::ControlHandle;
use crate::http::SignInLimiter;
pub use crate::http::{issue_session_token, verify_session_token};
use crate::quality_store::QualityStore;
pub use crate::secrets::ClusterSecret;

const API_THREAD_COUNT: usize = 2;
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit for the leadership transfer and open requests together.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// What all request handlers share.
struct Server {
    control: ControlHandle,
    data_directory: PathBuf,
    /// The DNS names and IP addresses at which clients reach this node.
    api_hosts: Vec<String>,
    authorities: Arc<Authorities>,
    board: board::Board,
    history: Arc<history::HistoryStore>,
    check_requests: check_requests::CheckRequests,
    previews: previews::PreviewSnapshots,
    audit_cache: analysis::audit_reader::AuditCache,
    sign_in_limiter: SignInLimiter,
    openid: Option<openid::Provider>,
    used_flows: routes::UsedFlows,
    recorders: recordings::RecorderClient,
    webhooks: webhooks::Webhooks,
}

/// Runs a control node until SIGINT or SIGTERM. `api_hosts` are further names for its HTTPS
/// certificate.
pub fn run_control_node(config: &NodeConfig, mut api_hosts: Vec<String>) -> anyhow::Result<()> {
    raise_file_limit()?;
    let shutdown_flag = register_shutdown_flag()?;
    let credentials = Credentials::load(&config.credentials)?;
    let (node, api_address) = find_own_node(&credentials)
        .with_context(|| format!("cannot use credentials {}", config.credentials.display()))?;
    let ca_key = config.control.ca_key.as_ref().context("control.ca_key must name the CA's key")?;
    let authorities = Arc::new(Authorities::load(&credentials.tls, ca_key)?);
    let openid = config.control.openid.as_ref().map(openid::Provider::new).transpose();
    let openid = openid.context("invalid [control.openid]")?;

    let clock = Clock::new();
    let (mut disk, disk_state) = open_disk(config, &credentials)?;
    abort_on_panic();
    // Every acknowledgement would wait for it.
    disk.disable_compaction();
    let is_disk_current = disk_state.is_current;
    let control_config = Config::new(node.id, credentials.topology.clone(), authorities.clone());
    let control = Control::new(control_config, disk_state, rand::random(), clock.now())
        .with_context(|| format!("cannot use data_dir {}", config.data_dir.display()))?;
    let (listed, mut api_address) = control.get_addresses().unwrap_or((node.address, api_address));
    let listed_node = Node { address: listed, ..node.clone() };
    let address = config.find_node_address(&listed_node);
    let mut api_host = api_address.ip();
    if api_host == listed.ip() {
        // Behind NAT, clients do not use the address of `listen`.
        api_host = address.ip();
        // `listen` names the new address of a host that has moved while the node was down.
        let moved = config.listen.filter(|_| !is_local_address(&address));
        if let Some(moved) = moved.filter(|_| api_address == listed) {
            api_address.set_port(moved.port());
        }
        api_address.set_ip(moved.unwrap_or(address).ip());
    }
    let bound_address = config.resolve_listen_address(address);
    let socket = enable_reply_addresses(bind_server_socket(bound_address)?)?;
    let (recorders, recorder_thread) =
        recordings::RecorderClient::bind(socket.local_addr()?.ip(), config.credentials.clone())?;
    let transport = QuicTransport::new(&credentials.tls, clock.now())?;
    let event_loop = EventLoop::new(clock, socket, transport, disk)?;
    let renewal = Renewal::spawn(
        config.credentials.clone(),
        credentials.clone(),
        Some(authorities.clone()),
        Some(&quayvox_node::HttpsControlApi),
    )?;
    if config.record_bound_address(&listed_node, bound_address) {
        renewal.report_address(bound_address);
    }
    let mut state = state::NodeState { seed_topology: credentials.topology, ..Default::default() };
    state.soft.quality = QualityStore::new(&config.data_dir).load_history();
    state.soft.sightings = soft_state::sightings::Sightings::load_file(&config.data_dir);
    let (driver, control) = Driver::new(control, clock, event_loop, renewal, state)?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(API_THREAD_COUNT)
        .thread_name("api")
        .enable_all()
        .build()?;
    let api_listen = config.control.api_listen.unwrap_or(api_address);
    let listener = runtime
        .block_on(TcpListener::bind(api_listen))
        .with_context(|| format!("cannot bind the API's address {api_listen}"))?;
    api_hosts.push(api_host.to_string());
    let server = Arc::new(Server {
        control,
        api_hosts,
        data_directory: config.data_dir.clone(),
        authorities,
        board: board::Board::default(),
        history: history::HistoryStore::open(&config.data_dir).into(),
        previews: previews::PreviewSnapshots::default(),
        check_requests: Default::default(),
        audit_cache: Default::default(),
        sign_in_limiter: SignInLimiter::default(),
        openid,
        used_flows: Default::default(),
        recorders,
        webhooks: webhooks::Webhooks::load(&config.data_dir),
    });
    recorder_thread.spawn(server.clone())?;
    let tls = http::build_acceptor(server.clone(), config)?;
    if let Some(address) = config.monitoring_listen {
        spawn_monitoring_server(address, server.clone())?;
    }
    tracing::info!(name = &*node.name, %api_listen, is_disk_current, "control node started");
    let archived_server = server.clone();
    runtime.spawn_blocking(|| audit_archive::archive_old_records(archived_server));
    let indexed_server = server.clone();
    std::thread::Builder::new()
        .name("audit-index".into())
        .spawn(|| audit_indexer::index_periodically(indexed_server))?;
    let credentials_path = config.credentials.clone();
    runtime.spawn(route_archive_backfill::backfill_periodically(server.clone(), credentials_path));
    runtime
        .spawn(sighting_exchange::fetch_periodically(server.clone(), config.credentials.clone()));
    runtime.spawn(history::fetch_periodically(server.clone(), config.credentials.clone()));
    runtime.spawn(webhooks::run_deliveries(server.clone(), config.credentials.clone()));
    let api_task = runtime.spawn(serve_api(server, listener, tls, shutdown_flag));
    driver.run_until(|| api_task.is_finished())?;
    let result = runtime.block_on(api_task)?;
    runtime.shutdown_background();
    result
}

fn open_disk(config: &NodeConfig, credentials: &Credentials) -> anyhow::Result<(Disk, DiskState)> {
    let owner = DiskOwner::new(credentials, quayvox_control::read_stored_topology)?;
    Ok(Disk::open(&config.data_dir, &config.runtime_dir, &owner)?)
}

fn find_own_node(credentials: &Credentials) -> anyhow::Result<(Node, SocketAddr)> {
    let identity = credentials.parse_identity()?;
    let Identity::Control(id) = identity else {
        bail!("expected a control node, got {identity:?}")
    };
    let node =
        credentials.topology.nodes.get(&id).context("the node was removed from its cluster")?;
    Ok((node.clone(), node.api_address.unwrap_or(node.address)))
}

async fn serve_api(
    server: Arc<Server>,
    listener: TcpListener,
    tls: tokio_rustls::TlsAcceptor,
    shutdown_flag: Arc<AtomicBool>,
) -> anyhow::Result<()> {
    tokio::spawn(board::publish_frames(server.clone()));
    tokio::spawn(quality_store::save_periodically(server.clone()));
    tokio::spawn(history::record_periodically(server.clone()));
    tokio::spawn(soft_state::sightings::save_periodically(server.clone()));
    tokio::spawn(openid::supervise_recorded_sessions(server.clone()));
    tokio::spawn(route_expiry::expire_routes(server.clone()));
    tokio::spawn(site_sizing::size_sites(server.clone()));
    tokio::spawn(bridges::calls::record_calls(server.clone()));
    tokio::spawn(bridges::emergencies::ring_numbers(server.clone()));
    tokio::spawn(scheduler::run_due_schedules(server.clone()));
    let wait_for_signal = || async {
        while !shutdown_flag.load(Ordering::Relaxed) {
            sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
    };
    let shutdown = async {
        wait_for_signal().await;
        tracing::info!("shutting down");
        let _ = tokio::time::timeout(LEADERSHIP_TRANSFER_TIMEOUT, server.control.begin_shutdown())
            .await;
    };
    let router = routes::build_router(server.clone());
    tokio::select! {
        result = http::serve_connections(listener, tls, router, shutdown) => result,
        () = async { wait_for_signal().await; sleep(SHUTDOWN_TIMEOUT).await } => Ok(()),
    }
}
