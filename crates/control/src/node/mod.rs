//! One control node: its public interface, and the order of its steps.

mod application;
mod connections;
mod consensus;
mod election_timer;
mod jobs;
mod membership;
mod proposals;
mod recovery;
mod requests;
mod verification;

use std::collections::VecDeque;
use std::time::Duration;

pub use jobs::{Job, JobResult};
use quayvox_protocol::access::Alert;
use quayvox_protocol::distribution::ControlToRelay;
use quayvox_protocol::machine::{Persistent, Timed};
use quayvox_protocol::storage::{DiskHealth, DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;
use raft::{RawNode, StateRole};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::agreement::Agreement;
use crate::peers::Peers;
use crate::relays::Relays;
use crate::store::Store;
use crate::write_queue::WriteQueue;
use crate::*;

const TICK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Control {
    config: Config,
    now: LocalTime,
    next_tick_at: LocalTime,
    rng: SmallRng,
    /// Identifies this run of the process.
    incarnation: u64,
    has_found_damage: bool,
    raft: RawNode<Store>,
    /// How often recovery has replaced `raft`.
    raft_generation: u64,
    election_timer: election_timer::ElectionTimer,
    writes: WriteQueue<consensus::AfterSync>,
    application: application::Application,
    agreement: Agreement,
    jobs: jobs::Jobs,
    /// `None` once the node is current.
    recovery: Option<recovery::Recovery>,
    /// `Some` while the node leads.
    leadership: Option<proposals::Leadership>,
    requests: requests::Requests,
    peers: Peers,
    relays: Relays,
    announced: connections::Announced,
    events: VecDeque<Event>,
}

impl Control {
    /// `seed` must differ at each start. Fails if `disk` has an unknown format.
    pub fn new(
        config: Config,
        disk: DiskState,
        seed: u64,
        now: LocalTime,
    ) -> Result<Self, StoredDataError> {
        let store = Store::load(&disk)?;
        let is_current = disk.is_current && !store.metadata.has_lost_data;
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut control = Self {
            now,
            next_tick_at: now,
            incarnation: rng.random(),
            has_found_damage: store.is_damaged,
            raft: consensus::create_raft_node(config.node, store)?,
            election_timer: Default::default(),
            raft_generation: 0,
            writes: WriteQueue::new(),
            recovery: (!is_current).then(|| recovery::Recovery::new(rng.random())),
            application: Default::default(),
            agreement: Agreement::new(config.node, config.keyring.clone(), &disk.entries),
            jobs: Default::default(),
            leadership: None,
            requests: requests::Requests::new(rng.random()),
            peers: Peers::new(config.node),
            relays: Relays::default(),
            announced: connections::Announced::default(),
            events: VecDeque::new(),
            config,
            rng,
        };
        control.process_pending_work();
        Ok(control)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The state is old or empty while the node is recovering.
    pub fn get_state(&self) -> &State {
        &self.raft.store().state
    }

    /// Takes constant time.
    pub fn capture_evidence(&self) -> Evidence {
        self.relays.evidence.capture(self.now)
    }

    pub fn get_status(&self) -> Status {
        let peers = self.peers.iter_nodes().map(|node| {
            let heartbeat = self.peers.get_heartbeat(self.now, node);
            PeerStatus {
                node,
                requests_per_s: heartbeat.map_or(0, |heartbeat| heartbeat.requests_per_s),
                is_reachable: heartbeat.is_some(),
                is_recovering: heartbeat.is_some_and(|heartbeat| heartbeat.is_recovering),
                revision: heartbeat.map(|heartbeat| heartbeat.revision.into()),
                disk_health: heartbeat.unwrap_or_default().disk_health(),
            }
        });
        Status {
            node: self.config.node,
            leader: self.get_leader(),
            term: self.raft.raft.term,
            revision: self.get_state().snapshot.revision,
            is_recovering: self.is_recovering(),
            is_unverified: self.raft.store().is_unverified(),
            has_disputed_routes: self.agreement.is_disputed(),
            awaited_nodes: self.collect_awaited_nodes(),
            awaited_sites: self.collect_awaited_sites(),
            voters: self.raft.store().voters.iter().copied().collect(),
            requests_per_s: self.requests.rate_per_s,
            peers: peers.collect(),
            disk_error: self.writes.get_error().map(ToString::to_string),
            disk_health: self.get_disk_health(),
            needs_confirmation: self
                .recovery
                .as_ref()
                .is_some_and(|recovery| recovery.needs_confirmation)
                || self.leadership.as_ref().is_some_and(|leadership| {
                    leadership.verification.needs_confirmation(self.get_state().snapshot.revision)
                }),
            refusal: self.find_refusal(),
        }
    }

    fn get_disk_health(&self) -> DiskHealth {
        if self.writes.get_error().is_some() {
            DiskHealth::Failing
        } else if self.has_found_damage && self.is_recovering() {
            DiskHealth::Damaged
        } else if self.writes.get_slow_since(self.now).is_some() {
            DiskHealth::Slow
        } else if self.has_found_damage {
            DiskHealth::Repaired
        } else {
            DiskHealth::Healthy
        }
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raft.raft.leader_id as u32))
            .filter(|node| u64::from(node.0) != raft::INVALID_ID)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// Returns whether a change submitted now is expected to be acknowledged.
    pub fn is_ready(&self) -> bool {
        self.get_leader().is_some() && self.find_refusal().is_none()
    }

    /// Returns why this node can serve no request, whether or not there is a leader.
    fn find_refusal(&self) -> Option<Refusal> {
        if self.writes.get_error().is_some() {
            Some(Refusal::DiskFailure)
        } else if self.is_recovering() {
            Some(Refusal::Recovering)
        } else if self.agreement.is_disputed() {
            Some(Refusal::NoMajority)
        } else {
            self.raft.store().is_unverified().then_some(Refusal::AwaitingRelays)
        }
    }

    pub(crate) fn send_alert(&mut self, relay: NodeId, alert: Alert) {
        self.relays.send_message(relay, ControlToRelay::Alert(alert));
    }

    /// Sends `alert` to each connected relay. It needs no majority.
    pub fn publish_alert(&mut self, alert: Alert) {
        self.relays.broadcast_message(ControlToRelay::Alert(alert));
    }

    /// Runs after each input, until no step produces work for another.
    fn process_pending_work(&mut self) {
        loop {
            self.process_raft_output();
            self.advance_application();
            self.advance_recovery();
            self.compare_hashes();
            self.advance_requests();
            self.advance_leadership();
            if !self.run_inline_job() && !self.raft.has_ready() {
                break;
            }
        }
        self.queue_store_writes();
        self.announce_changes();
    }
}

impl Timed for Control {
    fn handle_timeout(&mut self, now: LocalTime) {
        self.now = now;
        if now < self.next_tick_at {
            return;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        self.tick_connections();
        self.tick_raft();
        self.tick_recovery();
        self.tick_requests();
        self.tick_leadership();
        self.process_pending_work();
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        Some(self.next_tick_at)
    }
}

impl Persistent for Control {
    fn poll_write(&mut self) -> Option<WriteBatch> {
        self.writes.start_write(self.now, self.recovery.is_none())
    }

    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        self.now = now;
        if let (Err(error), None) = (&result, self.writes.get_error()) {
            tracing::error!(%error, "refusing changes until a write succeeds");
        }
        for action in self.writes.finish_write(now, result) {
            self.run_action(action);
        }
        self.process_pending_work();
    }
}
