//! The bridge process. Its main thread keeps the lines, their certificates and the radios' leases up
//! to date. Calls and radios have their own threads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail};
use quayvox_api::types::{BridgeReport, BridgeUpdate, LineDirectory};
use quayvox_node::monitoring::spawn_monitoring_server;
use quayvox_node::process::{raise_file_limit, register_shutdown_flag};
use quayvox_node::udp::bind_server_socket;
use quayvox_node::{Clock, Credentials, EventLoop, NodeConfig, QuicTransport, Renewal};
use quayvox_protocol::access::SoftwareVersion;
use quayvox_protocol::diskless::Diskless;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{NodeId, Revision, Role, Topology};

use crate::control_link::{Answer, ControlLink, OwnCredentials};
use crate::lease::{LeaseCandidate, REQUEST_INTERVAL};
use crate::lines::Lines;
use crate::monitor::{BridgeMonitor, Status};
use crate::peers::{PeerRequest, Peers};
use crate::radio::Radios;
use crate::store::{Store, StoredLines};

/// Limits the reports that starting and ending calls cause.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(20);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(2);
/// With no answer from a control node, it looks for new addresses of theirs at this interval.
const TOPOLOGY_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// If a majority has only older routes for this long, the cluster has lost the newer ones.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(10);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

struct Bridge {
    lines: Arc<Lines>,
    peers: Diskless<Peers>,
    control: ControlLink,
    store: Store,
    radios: Radios,
    monitor: Arc<BridgeMonitor>,
    /// That of the directory.
    revision: Revision,
    /// At least as new as the directory's.
    topology: Arc<Topology>,
    is_fetching_credentials: bool,
    is_stopping: bool,
    /// A control node has refused this bridge, and none has answered since.
    is_refused: bool,
    stored_informed_count: usize,
    reported_at: Option<LocalTime>,
    answered_at: Option<LocalTime>,
    /// Since then, each control node with a majority has answered with a lower revision than `revision`.
    ahead_since: Option<LocalTime>,
    last_warning: String,
}

/// Runs a bridge until SIGINT or SIGTERM, which end its calls and release its radio lines.
pub fn run_bridge(config: &NodeConfig) -> anyhow::Result<()> {
    let shutdown_flag = register_shutdown_flag()?;
    raise_file_limit()?;
    let credentials = Credentials::load(&config.credentials)?;
    let identity = credentials.parse_identity()?;
    let Identity::Bridge(id) = identity else {
        let path = config.credentials.display();
        bail!("credentials must belong to a bridge, but {path} belongs to {identity:?}");
    };
    let (store, stored) = Store::open(&config.data_dir, id)
        .with_context(|| format!("cannot create data_dir {:?}", config.data_dir))?;
    let mut stored = stored.unwrap_or_default();
    if credentials.topology.revision >= stored.directory.topology.revision {
        stored.directory.topology = credentials.topology.clone();
    }
    let topology = stored.directory.topology.clone();
    let node = topology.nodes.get(&id).context("the bridge was removed from its cluster")?;
    let address = config.resolve_listen_address(config.find_node_address(node));
    let clock = Clock::new();
    let transport = QuicTransport::new(&credentials.tls, clock.now())?;
    let mut event_loop = EventLoop::without_disk(clock, bind_server_socket(address)?, transport)?;
    let own_credentials = Arc::new(OwnCredentials(credentials.tls.clone().into()));
    let mut renewal = Renewal::spawn(
        config.credentials.clone(),
        credentials,
        Some(own_credentials.clone()),
        Some(&quayvox_node::HttpsControlApi),
    )?;
    if config.record_bound_address(node, address) {
        renewal.report_address(address);
    }

    let lines = Arc::new(Lines::new(id, clock, event_loop.get_waker()));
    let candidate = LeaseCandidate::new(clock.now(), id, lines.run, stored.informed_bridges);
    let mut bridge = Bridge {
        lines: lines.clone(),
        peers: Diskless(Peers::new(candidate)),
        control: ControlLink::new(own_credentials, event_loop.get_waker())?,
        store,
        radios: Radios::new(lines.clone(), config.bridge.multicast_interface, address),
        monitor: Arc::new(BridgeMonitor { lines: lines.clone(), status: Default::default() }),
        revision: stored.revision.max(topology.revision),
        topology: topology.clone(),
        is_fetching_credentials: false,
        is_stopping: false,
        is_refused: false,
        stored_informed_count: 0,
        reported_at: None,
        answered_at: None,
        ahead_since: None,
        last_warning: String::new(),
    };
    lines.add_credentials(stored.credentials);
    bridge.apply_directory(stored.directory);
    let telephony =
        crate::calls::spawn_telephony(&config.bridge, lines.clone(), shutdown_flag.clone())?;
    if telephony.is_none() {
        lines.set_trunk_problem(Some("its configuration has no bridge.sip section".into()));
    }
    if let Some(address) = config.monitoring_listen {
        spawn_monitoring_server(address, bridge.monitor.clone())?;
    }
    tracing::info!(name = &*node.name, address = %node.address, "bridge started");

    let (mut next_poll_at, mut exit_deadline) = (clock.now() + CONTROL_TIMEOUT, None);
    loop {
        let now = clock.now();
        bridge.is_stopping = shutdown_flag.load(Ordering::Relaxed);
        bridge.handle_answers();
        if !bridge.has_control_connection(now) && now >= next_poll_at {
            next_poll_at = now + TOPOLOGY_POLL_INTERVAL;
            bridge.topology = renewal.poll_topology().unwrap_or(bridge.topology);
        }
        renewal.synchronize(now, &bridge.topology, event_loop.get_transport());
        let is_closing = lines.drive_closing_headsets();
        let interval = match bridge.is_stopping || lines.has_unreported_change() {
            true => MIN_REPORT_INTERVAL,
            false => REQUEST_INTERVAL,
        };
        if bridge.reported_at.is_none_or(|time| now - time >= interval) {
            let report = bridge.send_reports();
            let transport = event_loop.get_transport().get_statistics();
            let has_control_connection = bridge.has_control_connection(now);
            *bridge.monitor.lock_status() = Status { report, transport, has_control_connection };
        }
        let has_telephony = telephony.as_ref().is_some_and(|thread| !thread.is_finished());
        if bridge.is_stopping {
            let deadline = exit_deadline.get_or_insert(now + SHUTDOWN_TIMEOUT);
            if !has_telephony && !is_closing {
                // The last reports, which release the leases, need this time to leave.
                *deadline = (now + REQUEST_INTERVAL).min(*deadline);
            }
            if now >= *deadline {
                break;
            }
        }
        let next_report_at = bridge.reported_at.unwrap_or(now) + interval;
        let max_wait = if is_closing { MIN_REPORT_INTERVAL } else { next_report_at - clock.now() };
        event_loop.run_once(&mut bridge.peers, max_wait)?;
    }
    event_loop.shut_down();
    Ok(())
}

impl Bridge {
    fn has_control_connection(&self, now: LocalTime) -> bool {
        self.answered_at.is_some_and(|time| now - time < CONTROL_TIMEOUT)
    }

    fn log_warning(&mut self, message: String) {
        if message != self.last_warning {
            tracing::warn!("{message}");
            self.last_warning = message;
        }
    }

    fn handle_answers(&mut self) {
        while let Ok(answer) = self.control.answers.try_recv() {
            match answer {
                Answer::Update { node, sequence, sent_digest, update } => {
                    (self.answered_at, self.is_refused) = (Some(self.lines.clock.now()), false);
                    self.detect_rollback(&update);
                    let digest = self.lines.lock_state().directory.digest;
                    let node_digest =
                        update.directory.as_ref().map_or(sent_digest, |new| new.digest);
                    if update.revision >= self.revision {
                        if let Some(directory) = update.directory.filter(|_| node_digest != digest)
                        {
                            self.revision = update.revision;
                            self.apply_directory(directory);
                        } else if node_digest == digest {
                            self.revision = update.revision;
                        }
                        self.request_credentials(node);
                    }
                    self.peers.0.candidate.handle_votes(node, sequence, &update.votes);
                }
                Answer::Credentials(credentials) => {
                    self.is_fetching_credentials = false;
                    self.lines.add_credentials(credentials);
                    self.save_lines();
                }
                Answer::Rejection(message) => {
                    self.is_refused = true;
                    self.control.close_connections();
                    self.log_warning(format!("a control node refuses this bridge: {message}"))
                }
            }
        }
    }

    /// After a rollback, forgets the lost revision, so that `update` applies.
    fn detect_rollback(&mut self, update: &BridgeUpdate) {
        let now = self.lines.clock.now();
        if update.revision >= self.revision {
            self.ahead_since = None;
        } else if update.is_ready && now - *self.ahead_since.get_or_insert(now) > ROLLBACK_TIMEOUT {
            tracing::warn!(lost = %self.revision, adopted = %update.revision, "the routes have rolled back");
            (self.revision, self.ahead_since) = (update.revision, None);
            if let Some(directory) = &update.directory {
                self.topology = directory.topology.clone();
            }
        }
    }

    fn apply_directory(&mut self, directory: LineDirectory) {
        let topology = directory.topology.clone();
        self.lines.apply_directory(directory);
        self.save_lines();
        let [bridges, control_nodes] = [Role::Bridge, Role::Control]
            .map(|role| topology.iter_nodes(role).map(|node| node.id).collect());
        self.peers.0.candidate.set_voters(self.lines.clock.now(), bridges, control_nodes);
        if topology.revision >= self.topology.revision {
            self.topology = topology;
        }
    }

    fn save_lines(&mut self) {
        let state = self.lines.lock_state();
        let lines = StoredLines {
            node: self.lines.node,
            revision: self.revision,
            directory: LineDirectory::clone(&state.directory),
            credentials: state.credentials.clone(),
            informed_bridges: self.peers.0.candidate.get_informed_bridges().clone(),
        };
        drop(state);
        self.stored_informed_count = lines.informed_bridges.len();
        if let Err(error) = self.store.save_lines(lines) {
            self.log_warning(format!("cannot store the lines: {error:#}"));
        }
    }

    /// Asks control node `node` for the certificates that are missing, or else for those that are old.
    fn request_credentials(&mut self, node: NodeId) {
        if self.is_fetching_credentials {
            return;
        }
        let (epoch, state) = (self.control.build_epoch(&self.topology), self.lines.lock_state());
        let slots = state.directory.lines.iter().flat_map(|line| &line.slots);
        let mut users = Vec::from_iter(slots.map(|slot| slot.user));
        users.retain(|user| state.credentials.get(user).is_none_or(|own| own.epoch != epoch));
        users.sort_by_key(|user| state.credentials.contains_key(user));
        if !users.is_empty() {
            self.is_fetching_credentials = true;
            self.control.request_credentials(node, users, epoch);
        }
    }

    fn send_reports(&mut self) -> BridgeReport {
        let (now, id) = (self.lines.clock.now(), self.lines.node);
        self.reported_at = Some(now);
        // A removed bridge is never told so in a directory.
        let is_removed = self.is_refused && !self.has_control_connection(now);
        let Diskless(peers) = &mut self.peers;
        let is_draining = self.is_stopping
            || is_removed
            || self.topology.nodes.get(&id).is_none_or(|node| node.draining);
        let mut state = self.lines.lock_state();
        state.is_draining = is_draining;
        state.peer_slots =
            peers.iter_requests(now).flat_map(|peer| peer.busy_slots.clone()).collect();
        drop(state);
        // A draining bridge keeps a radio line that no other can take.
        let has_successor = peers.iter_requests(now).any(|peer| !peer.is_draining);
        let radios = self.lines.lock_state().collect_radios(|radio| {
            !self.is_stopping
                && radio.bridge.map_or(!(is_draining && has_successor), |bridge| bridge == id.0)
        });
        let lease = peers.candidate.build_request(now, &radios.keys().copied().collect());
        self.radios.apply_leases(&peers.candidate, radios);
        let uninformed = peers.candidate.find_uninformed_bridge();
        let radio_problem = uninformed.and_then(|id| self.topology.nodes.get(&id)).map(|node| {
            format!("it has never reached the older bridge {}; start or remove that one", node.name)
        });
        let report = BridgeReport {
            lease: lease.clone(),
            software_version: SoftwareVersion::CURRENT.to_string(),
            revision: self.revision,
            radios: self.radios.collect_faults(),
            radio_problem,
            ..self.lines.build_report()
        };
        let request =
            PeerRequest { lease, busy_slots: report.calls.keys().copied().collect(), is_draining };
        let others = self.topology.iter_nodes(Role::Bridge).filter(|node| node.id != id);
        peers.send_request(now, others, &request);
        self.control.send_report(&self.topology, &report);
        if self.peers.0.candidate.get_informed_bridges().len() != self.stored_informed_count {
            self.save_lines();
        }
        report
    }
}
