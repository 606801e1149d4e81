//! One control node. Each submodule owns a part of its state; this file has the public interface,
//! and `dispatch` passes inputs and outputs between the parts.

mod addresses;
mod announcer;
mod application;
mod commit_times;
mod consensus;
mod copy_sender;
mod discarded_routes;
mod dispatch;
mod divergence;
mod election_timer;
mod expulsion;
mod job_output;
mod jobs;
mod lag;
mod large_requests;
mod leadership;
mod membership;
mod proposer;
mod readiness;
mod recovery;
mod relay_access;
mod removals;
mod requests;
mod revocation_fetcher;
mod stalls;
mod upgrade;
mod verification;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use addresses::Addresses;
use announcer::Announcer;
use application::Application;
use commit_times::CommitTimes;
use consensus::Consensus;
use expulsion::Expulsion;
use jobs::Jobs;
pub use jobs::{Job, JobResult};
use lag::LagDetector;
use large_requests::{LargeRequests, Recipients};
use leadership::Leadership;
use membership::Membership;
use proposer::Proposer;
use quayvox_protocol::access::Alert;
use quayvox_protocol::distribution::ControlToRelay;
use quayvox_protocol::signing::Keyring;
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Role};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use readiness::Readiness;
use recovery::Recovery;
use removals::Removals;
use requests::Requests;
use revocation_fetcher::RevocationFetcher;
use stalls::StallDetector;
use verification::Verification;

use crate::agreement::Agreement;
use crate::peers::Peers;
use crate::poll::Confirmation;
use crate::relays::Relays;
use crate::store::Store;
use crate::wire::RelayContact;
use crate::*;

/// A node that has run for less may not have heard from every live voter yet.
const MIN_UPTIME_FOR_REBUILD: Duration = Duration::from_secs(3);
/// After this uptime, a rebuild no longer waits for the first relay to report whom it hears.
const RELAY_REPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// The witnesses of missing voters expire within this time after this node and its relays lose them.
const WITNESS_EXPIRY_DELAY: Duration = Duration::from_secs(3);
/// A node that has run for less may not have heard from every running relay yet.
const MIN_UPTIME_TO_OMIT_RELAYS: Duration = Duration::from_secs(5);

pub struct Control {
    keyring: Arc<dyn Keyring>,
    now: LocalTime,
    started_at: LocalTime,
    next_tick_at: LocalTime,
    /// When there last was a leader, or a relay heard a control node that this one did not.
    majority_seen_at: LocalTime,
    /// The last tick at which this node was recovering, awaited no relay, or had a sign of a rollback.
    verification_started_at: LocalTime,
    consensus: Consensus,
    recovery: Recovery,
    application: Application,
    commit_times: CommitTimes,
    agreement: Agreement,
    /// `Some` while the node leads.
    leadership: Option<Leadership>,
    proposer: Proposer,
    requests: Requests,
    large_requests: LargeRequests,
    removals: Removals,
    jobs: Jobs,
    addresses: Addresses,
    expulsion: Expulsion,
    lag: LagDetector,
    stalls: StallDetector,
    peers: Peers,
    relays: Relays,
    announcer: Announcer,
    revocations: RevocationFetcher,
    is_archive_failing: bool,
}

impl Control {
    /// `seed` must differ at each start. Fails if `disk` has an unknown format.
    pub fn new(
        config: Config,
        disk: DiskState,
        seed: u64,
        now: LocalTime,
    ) -> Result<Self, StoredDataError> {
        let (node, store) = (config.node, Store::load(&disk)?);
        let metadata = &store.metadata;
        let is_current = disk.is_current && !metadata.has_lost_data && !metadata.is_expelled(node);
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut control = Self {
            now,
            started_at: now,
            next_tick_at: now,
            majority_seen_at: now,
            verification_started_at: now,
            recovery: Recovery::new(&store, is_current, &disk, rng.random()),
            consensus: Consensus::new(node, store, rng.random())?,
            application: Application::new(&config),
            commit_times: CommitTimes::default(),
            agreement: Agreement::new(node, config.keyring.clone(), &disk.entries),
            leadership: None,
            proposer: Proposer::default(),
            requests: Requests::new(rng.random()),
            large_requests: LargeRequests::default(),
            removals: Removals::default(),
            jobs: Jobs::default(),
            addresses: Addresses::new(config.topology),
            expulsion: Expulsion::default(),
            lag: LagDetector::default(),
            stalls: StallDetector::default(),
            peers: Peers::new(node),
            relays: Relays::default(),
            announcer: Announcer::default(),
            revocations: RevocationFetcher::default(),
            is_archive_failing: false,
            keyring: config.keyring,
        };
        control.addresses.update_peers(control.consensus.get_store(), &mut control.peers);
        control.process_pending_work();
        // The replayed log may have changed this node's own address, which the shell binds next.
        control.addresses.update_peers(control.consensus.get_store(), &mut control.peers);
        Ok(control)
    }

    /// Yields exactly one response.
    pub fn submit(&mut self, now: LocalTime, mut request: Request) -> RequestId {
        if !self.is_upgrade_complete(now) {
            if upgrade::needs_newest_rules(&request) {
                return self.requests.refuse_request(now, crate::Refusal::UpgradeIncomplete);
            }
            upgrade::use_previous_rules(&mut request);
        }
        self.now = now;
        let id = if LargeRequests::is_large(&request) && self.is_ready() {
            let id = self.requests.allocate_id();
            self.large_requests.delay_request(now, id, request, &mut self.jobs);
            id
        } else {
            self.add_write_request(request)
        };
        self.process_pending_work();
        id
    }

    fn add_write_request(&mut self, request: Request) -> RequestId {
        let may_remove_node = proposer::may_alter_nodes(&request);
        let id = self.requests.add_request(self.now, Some(request));
        self.removals.request_ids.extend(may_remove_node.then_some(id));
        id
    }

    /// After its acknowledgement, `get_state` includes each change acknowledged before this call.
    pub fn submit_read(&mut self, now: LocalTime) -> RequestId {
        self.now = now;
        let id = self.requests.add_request(now, None);
        self.process_pending_work();
        id
    }

    pub fn poll_response(&mut self) -> Option<Response> {
        let store = self.consensus.get_store();
        let response = self.removals.poll_response(self.now, store, &mut self.requests)?;
        Some(self.large_requests.translate_response(self.now, response))
    }

    /// Returns the size in bytes of the largest change that is being prepared, or 0.
    pub fn get_preparing_size(&self) -> usize {
        self.large_requests.get_preparing_size()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.announcer.events.pop_front()
    }

    /// Leaves all further jobs to [`Self::poll_job`]. Until this call, the node runs them itself.
    pub fn offload_jobs(&mut self) {
        self.jobs.is_offloaded = true;
    }

    /// Jobs may run concurrently, and finish in any order.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.poll_job()
    }

    pub fn handle_job_result(&mut self, now: LocalTime, result: JobResult) {
        self.now = now;
        self.finish_job(result);
        self.process_pending_work();
    }

    pub(crate) fn send_alert(&mut self, relay: NodeId, alert: Alert) {
        self.relays.send_message(relay, ControlToRelay::Alert(alert));
    }

    pub(crate) fn send_request_reply(
        &mut self,
        relay: NodeId,
        reply: quayvox_protocol::access::ForwardedReply,
    ) {
        self.relays.send_message(relay, ControlToRelay::Reply(reply));
    }

    /// Sends `alert` to each connected relay. It needs no majority.
    pub fn publish_alert(&mut self, alert: Alert) {
        self.relays.broadcast_message(ControlToRelay::Alert(alert));
    }

    /// Hands leadership to the most up-to-date reachable voter, before a shutdown.
    pub fn transfer_leadership(&mut self, now: LocalTime) {
        self.now = now;
        self.consensus.transfer_leadership(self.get_membership().collect_successors());
        self.process_pending_work();
    }

    /// Stops waiting for the voters and relays that are unreachable now, and for lost data. If no
    /// majority is reachable, it rebuilds the group without the others, unless a relay hears one.
    /// Acknowledged changes may be lost, so a new lineage starts, of at least `min_lineage`. Call it
    /// on each reachable node until the group is ready.
    pub fn force_recovery(&mut self, now: LocalTime, min_lineage: u32) {
        self.now = now;
        // With no majority for any node's routes, the operator accepts the leader's.
        if self.agreement.is_disputed() && self.get_leader().is_some() && !self.is_leader() {
            self.discard_log();
        }
        self.expulsion.is_confirmed |= self.get_leader().is_some();
        let excluded = self.collect_unreachable_voters();
        tracing::warn!(?excluded, "forcing recovery");
        let voters = self.collect_voters();
        let needs_rebuild = excluded.intersection(&voters).count() * 2 >= voters.len();
        let is_accepted = if needs_rebuild {
            let has_report = self.relays.iter_reports(now).next().is_some();
            let min_uptime = if has_report { MIN_UPTIME_FOR_REBUILD } else { RELAY_REPORT_TIMEOUT };
            self.get_leader().is_none()
                && now - self.started_at >= min_uptime
                && now - self.majority_seen_at >= WITNESS_EXPIRY_DELAY
                && self.collect_partitioned_nodes().is_empty()
        } else {
            self.is_recovering()
        };
        if is_accepted {
            self.recovery.accept_confirmation(
                now,
                Confirmation { excluded, min_lineage, allows_rebuild: needs_rebuild },
            );
        }
        if let Some(leadership) = &mut self.leadership
            && now - self.started_at >= MIN_UPTIME_TO_OMIT_RELAYS
        {
            leadership.verification.force_completion(self.consensus.get_store(), min_lineage);
        }
    }

    /// The state is old or empty while the node is recovering.
    pub fn get_state(&self) -> &State {
        &self.consensus.get_store().state
    }

    /// Returns a copy of the state with the revocations that relays hold and the log lacks, if there
    /// are newer versions. It is only for authentication.
    pub fn get_revocation_preview(&self) -> Option<&State> {
        self.revocations.get_state(self.get_state())
    }

    /// Heartbeats carry `is_failing`, for the status of each node.
    pub fn set_archive_failing(&mut self, is_failing: bool) {
        self.is_archive_failing = is_failing;
    }

    /// Returns this node's UDP and HTTPS addresses, unless it was removed from the topology.
    pub fn get_addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        let node = self.addresses.get_topology().nodes.get(&self.consensus.get_node())?;
        let new_address = self.consensus.get_store().metadata.find_new_address(node.id);
        Some((
            new_address.unwrap_or(node.address),
            new_address.or(node.api_address).unwrap_or(node.address),
        ))
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        self.consensus.get_leader()
    }

    pub fn is_leader(&self) -> bool {
        self.consensus.is_leader()
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_recovering()
    }

    /// Returns whether a change submitted now is expected to be acknowledged.
    pub fn is_ready(&self) -> bool {
        self.get_readiness().is_ready()
    }

    /// Heartbeats carry `time_ms`, a Unix time, so that peers can measure their clocks' skew.
    pub fn set_wall_clock(&mut self, time_ms: i64) {
        self.announcer.wall_clock_ms = Some(time_ms);
    }

    /// `time_ms` is the Unix time by which requests are dated. It also dates a late commit.
    pub fn set_cluster_time(&mut self, now: LocalTime, time_ms: i64) {
        self.commit_times.clock_sample = Some((now, time_ms));
    }

    /// Takes constant time.
    pub fn capture_evidence(&self) -> Evidence {
        self.relays.evidence.capture(self.now)
    }

    pub fn get_status(&self) -> Status {
        let (node, store) = (self.consensus.get_node(), self.consensus.get_store());
        let peers = self.peers.iter_nodes().map(|node| {
            let heartbeat = self.peers.get_heartbeat(self.now, node);
            PeerStatus {
                node,
                requests_per_s: heartbeat.map_or(0, |heartbeat| heartbeat.requests_per_s),
                is_reachable: heartbeat.is_some(),
                software_version: heartbeat.and_then(|heartbeat| heartbeat.software_version),
                is_archive_failing: heartbeat.is_some_and(|heartbeat| heartbeat.is_archive_failing),
                is_recovering: heartbeat.is_some_and(|heartbeat| heartbeat.is_recovering),
                revision: heartbeat.map(|heartbeat| heartbeat.revision.into()),
                disk_health: heartbeat.unwrap_or_default().disk_health(),
            }
        });
        let unstarted = Verification::default();
        let verification =
            self.leadership.as_ref().map_or(&unstarted, |leadership| &leadership.verification);
        let revision = store.state.snapshot.revision;
        let awaited_nodes = match self.is_recovering() {
            true => Vec::from_iter(self.collect_unreachable_voters()),
            false => verification.collect_awaited_relays(self.now, store, &self.relays),
        };
        let removed_at = self.build_relay_contact().and_then(|contact| contact.removed_at);
        Status {
            node,
            leader: self.get_leader(),
            term: self.consensus.get_term(),
            revision,
            is_recovering: self.is_recovering(),
            is_unverified: store.is_unverified(),
            is_upgrade_complete: self.is_upgrade_complete(self.now),
            is_expelled: store.metadata.is_expelled(node) || self.expulsion.is_reported,
            has_disputed_routes: self.agreement.is_disputed(),
            awaited_nodes,
            unpolled_nodes: verification
                .iter_unpolled_nodes()
                .map(|node| node.name.to_string())
                .collect(),
            removed_at: removed_at.map(Into::into).filter(|removed_at| *removed_at > revision),
            stalled_nodes: self.stalls.collect_stalled_nodes(self.now),
            awaited_sites: verification.collect_awaited_sites(self.now, store, &self.relays),
            partitioned_nodes: self.collect_partitioned_nodes(),
            voters: store.voters.iter().copied().collect(),
            requests_per_s: self.requests.rate_per_s,
            peers: peers.collect(),
            disk_error: self.consensus.get_write_error().map(ToString::to_string),
            disk_health: self.get_readiness().get_disk_health(),
            needs_confirmation: self.recovery.needs_confirmation
                || verification.needs_confirmation(revision),
            needs_backup: self.recovery.needs_backup(node, &self.peers),
            refusal: self.get_readiness().find_refusal(),
        }
    }

    fn list_staging_recipients(&self) -> Recipients {
        let nodes = &self.get_state().snapshot.topology.nodes;
        let get_site = |node: NodeId| nodes.get(&node).map(|node| node.site);
        let peers = self.peers.iter_heartbeats(self.now).filter(|(_, peer)| !peer.is_recovering);
        let mut recipients = Recipients {
            peers: peers.filter_map(|(node, _)| self.peers.get_connection(node)).collect(),
            ..Recipients::default()
        };
        for (relay, connection) in self.relays.iter_subscribers(self.now) {
            match get_site(relay) == get_site(self.consensus.get_node()) {
                true => recipients.local_relays.push(connection),
                false => recipients.remote_relays.push(connection),
            }
        }
        recipients
    }

    fn build_relay_contact(&self) -> Option<RelayContact> {
        let is_unverified = self.consensus.get_store().is_unverified();
        is_unverified.then(|| self.expulsion.build_relay_contact(self.now, &self.relays))
    }

    fn get_membership(&self) -> Membership<'_> {
        Membership { now: self.now, consensus: &self.consensus, peers: &self.peers }
    }

    fn get_readiness(&self) -> Readiness<'_> {
        let Self { consensus, recovery, agreement, expulsion, lag, .. } = self;
        Readiness {
            membership: self.get_membership(),
            consensus,
            recovery,
            agreement,
            expulsion,
            lag,
        }
    }

    /// An old or empty disk does not know the voters, so the polled logs come first.
    fn collect_voters(&self) -> BTreeSet<NodeId> {
        let mut voters = self.recovery.collect_polled_voters();
        if voters.is_empty() {
            voters.extend(
                self.consensus.get_store().collect_possible_voters().into_iter().map(NodeId),
            );
        }
        if voters.is_empty() {
            voters.extend(
                self.addresses.get_topology().iter_nodes(Role::Control).map(|node| node.id),
            );
        }
        voters
    }

    /// Includes the polled nodes that may have become voters.
    fn collect_unreachable_voters(&self) -> BTreeSet<NodeId> {
        let voters = self.collect_voters().into_iter().chain(self.recovery.collect_listed_nodes());
        voters.filter(|node| !self.get_membership().is_reachable(*node)).collect()
    }

    /// See [`Status::partitioned_nodes`].
    fn collect_partitioned_nodes(&self) -> Vec<NodeId> {
        if self.get_leader().is_some() {
            return Vec::new();
        }
        let heard = self.relays.collect_heard_control_nodes(self.now).into_iter();
        heard.filter(|node| !self.get_membership().is_reachable(*node)).collect()
    }
}
