//! After a majority has recovered together, every control disk may be old. The leader then commits
//! what relays hold before it assigns another version. Any one relay may hold the only copy of a
//! version, so each must answer a request of this epoch, or else a new lineage starts: on an
//! operator's confirmation, or after a timeout if nothing shows the disks to be old.
//! `tests/integration/resumption_model.rs` checks that rule.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::AlertId;
use quayvox_protocol::distribution::{
    ClosedAlerts, ControlToRelay, RejectionDigests, Update, VerifyUpdateError,
};
use quayvox_protocol::signing::{CopyKey, Keyring};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::operation::{RemoveNode, UpdateNode};
use quayvox_routing::{
    Change, HashedSnapshot, Node, NodeId, Operation, Revision, Role, SiteId, Snapshot,
};

use super::consensus::Consensus;
use super::job_output::{CheckedUpdate, JobOutput};
use super::jobs::Jobs;
use super::membership::Membership;
use super::recovery::build_fence;
use crate::peers::Peers;
use crate::poll::Confirmation;
use crate::relays::Relays;
use crate::store::Store;
use crate::wire::{Fence, LogCommand, RelayContact};
use crate::{AlertRecord, AlertRecords, Command, RULES_VERSION, Request, State, summarize_loss};

/// How long the leader waits for the remaining relays at a first start, or in a forced recovery.
const REPORT_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// After this, the group resumes without the relays that have not answered.
const RELAY_TIMEOUT: Duration = Duration::from_secs(24);
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const LOST_RECORDS: &str = "the newest administration records";
/// Follows `LOST_RECORDS` if the relays have no copy, in which each of these would take a version.
const LOST_CREATIONS: &str = ", and any accounts, tokens and scheduled changes that they created";

#[derive(Default)]
pub(super) struct Verification {
    epoch: u64,
    /// Answers to earlier fetches prove nothing about `epoch`.
    started_at: Option<LocalTime>,
    /// The rollback epoch for which an operator has stopped the wait for relays.
    forced_epoch: u64,
    forced_min_lineage: u32,
    sites_reported_at: Option<LocalTime>,
    /// Since when another voter has had better contact with the relays.
    outranked_since: Option<LocalTime>,
    /// The open request for routes: when it was sent, its relay, and that relay's revision.
    fetch: Option<(LocalTime, NodeId, Revision)>,
    /// When each relay was last asked to confirm that it is not ahead.
    confirmation_fetches: BTreeMap<NodeId, LocalTime>,
    confirmed_relays: BTreeSet<NodeId>,
    /// The control nodes in a relay's routes that the log lacks. They were not polled, so they
    /// may hold a longer log, or serve as a majority.
    unpolled_nodes: BTreeMap<NodeId, Node>,
    /// The polled nodes are no majority of the control nodes in those routes.
    needs_rebuild: bool,
    is_checking_update: bool,
    /// Relays whose routes failed verification, with the revision that they reported.
    refused: BTreeMap<NodeId, (Revision, VerifyUpdateError)>,
    rejection_fetches: BTreeMap<NodeId, RejectionFetch>,
    /// Those in the relays' answers that the state lacks.
    rejections: BTreeSet<u64>,
    closed_alerts: BTreeMap<AlertId, AlertRecord>,
    /// The greatest that a relay has reported.
    administration_time_ms: Option<i64>,
}

enum RejectionFetch {
    SentAt(LocalTime),
    Answered,
}

impl Verification {
    /// Stops waiting for relays, and accepts unsigned routes, in the present rollback epoch.
    pub fn force_completion(&mut self, store: &Store, min_lineage: u32) {
        (self.forced_epoch, self.forced_min_lineage) = (store.metadata.rollback_epoch, min_lineage);
    }

    /// Returns whether a relay is ahead of `revision` with routes that predate signatures. They may
    /// be genuine, so only an operator can decide.
    pub fn needs_confirmation(&self, revision: Revision) -> bool {
        let mut refused = self.refused.values();
        refused
            .any(|(reported, error)| *reported > revision && *error == VerifyUpdateError::Unsigned)
    }

    fn is_refused(&self, relay: NodeId, revision: Option<Revision>) -> bool {
        self.refused.get(&relay).is_some_and(|(refused, _)| Some(*refused) == revision)
    }

    pub fn iter_unpolled_nodes(&self) -> impl Iterator<Item = &Node> {
        self.unpolled_nodes.values()
    }

    /// Returns the relays that have confirmed or reported a credible revision, and the others.
    fn partition_relays<'a>(
        &self,
        now: LocalTime,
        store: &'a Store,
        relays: &Relays,
    ) -> (Vec<&'a Node>, Vec<&'a Node>) {
        let snapshot = &store.state.snapshot;
        let reports = relays.iter_reports(now).filter(|(relay, report)| {
            let reported = report.revision.map(Into::into);
            reported <= Some(snapshot.revision) || !self.is_refused(*relay, reported)
        });
        let reported: BTreeSet<_> =
            reports.map(|(relay, _)| relay).chain(self.confirmed_relays.iter().copied()).collect();
        iter_enrolled_relays(store).partition(|relay| reported.contains(&relay.id))
    }

    /// Disks from before the first start look new, unless a relay has had a current control node.
    fn is_first_start(&self, store: &Store) -> bool {
        store.is_first_start() && self.administration_time_ms.is_none()
    }

    pub fn collect_awaited_sites(
        &self,
        now: LocalTime,
        store: &Store,
        relays: &Relays,
    ) -> Vec<SiteId> {
        if !store.is_unverified() {
            return Vec::new();
        }
        let (reported, silent) = self.partition_relays(now, store, relays);
        let [reported, silent] = [reported, silent]
            .map(|relays| BTreeSet::from_iter(relays.iter().map(|relay| relay.site)));
        silent.difference(&reported).copied().collect()
    }

    /// Returns the silent relays of the sites that have reported.
    pub fn collect_awaited_relays(
        &self,
        now: LocalTime,
        store: &Store,
        relays: &Relays,
    ) -> Vec<NodeId> {
        if !store.is_unverified() || self.is_first_start(store) {
            return Vec::new();
        }
        let (reported, silent) = self.partition_relays(now, store, relays);
        let sites = BTreeSet::from_iter(reported.iter().map(|relay| relay.site));
        silent.iter().filter(|relay| sites.contains(&relay.site)).map(|relay| relay.id).collect()
    }

    /// `contact` is this node's, and it has awaited the relays for `wait_duration`.
    pub fn handle_tick(
        &mut self,
        now: LocalTime,
        wait_duration: Duration,
        contact: RelayContact,
        consensus: &mut Consensus,
        peers: &mut Peers,
        relays: &mut Relays,
    ) {
        let store = consensus.get_store();
        if !store.is_unverified() || store.applied != store.get_last_position() {
            return;
        }
        let (epoch, revision) = (store.metadata.rollback_epoch, store.state.snapshot.revision);
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.started_at = Some(now);
            (self.confirmation_fetches, self.confirmed_relays) = Default::default();
        }
        let times = relays.iter_reports(now).map(|(_, report)| report.administration_time_ms);
        self.administration_time_ms = times.fold(self.administration_time_ms, Option::max);
        let has_all_rejections = self.fetch_rejections(now, relays);
        if self.is_checking_update {
            return;
        }
        if !self.unpolled_nodes.is_empty() {
            return self.exclude_unpolled_nodes(now, consensus, peers, relays);
        }
        let is_forced = self.forced_epoch == epoch;
        if is_forced {
            self.refused.retain(|_, (_, error)| *error != VerifyUpdateError::Unsigned);
        }
        if self.fetch_routes(now, revision, relays) {
            return consensus.get_store_mut().metadata.has_rollback_sign = true;
        }
        let (confirmed, unconfirmed): (Vec<_>, Vec<_>) = iter_enrolled_relays(store)
            .partition(|relay| self.confirmed_relays.contains(&relay.id));
        let sites = BTreeSet::from_iter(confirmed.iter().map(|relay| relay.site));
        let has_all_relays = unconfirmed.is_empty();
        let keeps_lineage = unconfirmed
            .iter()
            .all(|relay| self.is_first_start(store) && sites.contains(&relay.site));
        let may_resume = wait_duration >= RELAY_TIMEOUT
            && confirmed.len() >= unconfirmed.len()
            && self.has_no_sign_of_rollback(store)
            && relays.evidence.find_newest_view() <= Some(revision);
        let membership = Membership { now, consensus, peers };
        if !has_all_relays && self.has_unreachable_newer_relay(revision, contact, membership) {
            // A confirmation that stayed could take effect much later, unattended.
            self.forced_epoch = 0;
        } else if is_forced || ((keeps_lineage || may_resume) && !self.needs_confirmation(revision))
        {
            let is_overdue =
                now - *self.sites_reported_at.get_or_insert(now) >= REPORT_GRACE_PERIOD;
            let awaits_answer = relays.iter_reports(now).any(|(relay, _)| {
                !self.confirmed_relays.contains(&relay) && !self.refused.contains_key(&relay)
            });
            let is_complete =
                (has_all_rejections && (has_all_relays || is_overdue)) || (is_forced && is_overdue);
            if is_complete && !awaits_answer {
                let new_lineage = match get_open_fence(store).map(|fence| fence.min_lineage) {
                    None if keeps_lineage
                        && Self::may_lack_applied_versions(now, store, relays) =>
                    {
                        Some(LogCommand::StartLineageWithNewCallIds(estimate_unix_time_s(
                            now, relays,
                        )))
                    }
                    None if keeps_lineage => None,
                    None if !is_forced => {
                        let names = Vec::from_iter(unconfirmed.iter().map(|relay| &relay.name));
                        tracing::warn!("resuming in a new lineage, without the relays {names:?}");
                        Some(LogCommand::ResumeWithoutRelays(estimate_unix_time_s(now, relays)))
                    }
                    min_lineage => min_lineage
                        .max((!keeps_lineage).then_some(self.forced_min_lineage))
                        .map(LogCommand::StartLineageWithNewCallIds),
                };
                let commands = std::mem::take(self).into_commands(store, new_lineage);
                consensus.propose_commands(commands);
            }
            return;
        }
        self.sites_reported_at = None;
        let successor = find_better_verifier(revision, contact, membership);
        self.outranked_since = successor.and(self.outranked_since.or(Some(now)));
        if self.outranked_since.is_some_and(|since| now - since >= REPORT_GRACE_PERIOD) {
            consensus.transfer_leadership(Vec::from_iter(successor));
        }
    }

    /// Returns whether the state is a backup's, and a relay has lost its disk too. Headsets may then
    /// hold versions that no node has, and replace them only in a new lineage.
    fn may_lack_applied_versions(now: LocalTime, store: &Store, relays: &Relays) -> bool {
        let is_from_backup = store.verified_epoch == 0 && !store.is_first_start();
        let mut reports = relays.iter_reports(now);
        is_from_backup && reports.any(|(_, report)| report.administration_time_ms.is_none())
    }

    /// Returns whether the relays that kept their disks know nothing that the log lacks. Only an
    /// upgraded relay reports the routes that a new lineage makes it discard.
    fn has_no_sign_of_rollback(&self, store: &Store) -> bool {
        let known_time_ms = store.state.administration_log.get_max_time_ms();
        store.state.rules_version >= RULES_VERSION
            && get_open_fence(store).is_none()
            && !store.metadata.has_rollback_sign
            && self.rejections.is_empty()
            && self.administration_time_ms.is_some_and(|time_ms| time_ms <= known_time_ms)
    }

    /// Returns whether a running relay, from which this node cannot fetch, is ahead of `revision`.
    fn has_unreachable_newer_relay(
        &self,
        revision: Revision,
        own: RelayContact,
        membership: Membership,
    ) -> bool {
        let heartbeats = membership.peers.iter_heartbeats(membership.now);
        let contacts = heartbeats.filter_map(|(_, heartbeat)| heartbeat.relay_contact).chain([own]);
        let reported = contacts.flat_map(|contact| [Some(contact.revision), contact.removed_at]);
        reported.flatten().map(Revision::from).any(|reported| {
            reported > revision && self.refused.values().all(|(refused, _)| *refused != reported)
        })
    }

    /// Fetches from the newest relay, and returns true, if one is ahead of `revision`. Otherwise it
    /// asks the relays to confirm that, because a report can be older than the rollback.
    fn fetch_routes(&mut self, now: LocalTime, revision: Revision, relays: &mut Relays) -> bool {
        let reports = relays
            .iter_reports(now)
            .map(|(relay, report)| (report.revision.map(Revision::from), relay));
        let credible = Vec::from_iter(reports.filter(|(reported, relay)| {
            *reported <= Some(revision) || !self.is_refused(*relay, *reported)
        }));
        if let Some(&(Some(reported), relay)) = credible.iter().max()
            && reported > revision
        {
            if self.fetch.is_none_or(|(sent_at, ..)| now - sent_at >= FETCH_TIMEOUT)
                && relays.start_fetch(now, relay, revision)
            {
                self.fetch = Some((now, relay, reported));
            }
            self.confirmation_fetches.clear();
            return true;
        }
        for (_, relay) in credible {
            if !self.confirmed_relays.contains(&relay)
                && self
                    .confirmation_fetches
                    .get(&relay)
                    .is_none_or(|sent_at| now - *sent_at >= FETCH_TIMEOUT)
                && relays.start_fetch(now, relay, revision)
            {
                self.confirmation_fetches.insert(relay, now);
            }
        }
        false
    }

    /// On an operator's confirmation, fences off the unpolled nodes as the polls do for missing voters.
    fn exclude_unpolled_nodes(
        &mut self,
        now: LocalTime,
        consensus: &mut Consensus,
        peers: &mut Peers,
        relays: &Relays,
    ) {
        let heard = relays.collect_heard_control_nodes(now);
        let is_partitioned =
            |node: &NodeId| heard.contains(node) && peers.get_heartbeat(now, *node).is_none();
        if std::mem::take(&mut self.forced_epoch) != self.epoch
            || self.unpolled_nodes.keys().any(is_partitioned)
        {
            return;
        }
        let (store, unpolled) =
            (consensus.get_store_mut(), std::mem::take(&mut self.unpolled_nodes));
        unpolled.values().for_each(|node| peers.set_address(node.id, node.address));
        let earlier = get_open_fence(store).into_iter().flat_map(|fence| &fence.excluded);
        let excluded = earlier.copied().map(NodeId).chain(unpolled.into_keys()).collect();
        tracing::warn!(?excluded, "continuing without control nodes that the relays list");
        let confirmation =
            Confirmation { excluded, min_lineage: self.forced_min_lineage, allows_rebuild: true };
        // A fence replaces only one of an earlier epoch.
        store.metadata.rollback_epoch += 1;
        self.forced_epoch = store.metadata.rollback_epoch;
        let mut fence = build_fence(store, &confirmation, self.needs_rebuild, peers);
        // Raft keeps running, so its voters leave through the log.
        fence.expelled.retain(|node| !store.voters.contains(&node.get_node()));
        store.set_fence(fence);
    }

    /// Returns the entries that end the rollback epoch.
    fn into_commands(self, store: &Store, new_lineage: Option<LogCommand>) -> Vec<LogCommand> {
        let fence = get_open_fence(store);
        let digests = Vec::from_iter(self.rejections);
        let records = Vec::from_iter(self.closed_alerts.into_values());
        let alerts =
            (!records.is_empty()).then_some(Command::RecordAlerts(AlertRecords { records }));
        let rejections = RejectionDigests { digests, administration_time_ms: None };
        let known_time_ms = store.state.administration_log.get_max_time_ms();
        // With the relays' time, the record keeps the next reboot from reporting this loss again.
        let lost_time_ms = self.administration_time_ms.filter(|time_ms| *time_ms > known_time_ms);
        let loss = lost_time_ms.map(|time_ms| {
            let has_copy = !store.state.snapshot.recovery.copy.is_empty();
            let loss = [LOST_RECORDS, if has_copy { "" } else { LOST_CREATIONS }].concat();
            let command = Command::LogAdministration(summarize_loss(&loss));
            LogCommand::Request(Request { time_ms, ..build_request(store, "loss", command) }.into())
        });
        let commands = [
            Some(LogCommand::AdoptRejections(rejections)),
            new_lineage,
            alerts.map(|command| build_entry(store, "alerts", command)),
            build_topology_change(store, fence)
                .map(|change| build_entry(store, "topology", (&change).into())),
            loss,
            Some(LogCommand::Verify(store.metadata.rollback_epoch)),
        ];
        commands.into_iter().flatten().collect()
    }

    /// Asks each reachable relay that holds rejections, and returns whether all have answered.
    fn fetch_rejections(&mut self, now: LocalTime, relays: &mut Relays) -> bool {
        let holders = relays.iter_reports(now).filter(|(_, report)| report.has_recovery_data);
        let mut is_complete = true;
        for relay in Vec::from_iter(holders.map(|(relay, _)| relay)) {
            match self.rejection_fetches.get(&relay) {
                Some(RejectionFetch::Answered) => continue,
                Some(RejectionFetch::SentAt(time)) if now - *time < FETCH_TIMEOUT => {}
                _ => {
                    self.rejection_fetches.insert(relay, RejectionFetch::SentAt(now));
                    relays.send_message(relay, ControlToRelay::FetchRejections(()));
                }
            }
            is_complete = false;
        }
        is_complete
    }

    pub fn add_closed_alerts(&mut self, closed: ClosedAlerts, store: &Store) {
        for record in closed.alerts.into_iter().filter_map(AlertRecord::from_logged) {
            let id = record.alert.id;
            if store.state.alerts.get_record(id).is_none_or(|known| known.alert.is_open()) {
                self.closed_alerts.insert(id, record);
            }
        }
    }

    pub fn add_rejections(&mut self, relay: NodeId, rejections: RejectionDigests, store: &Store) {
        self.rejection_fetches.insert(relay, RejectionFetch::Answered);
        self.rejections.extend(store.state.results.select_unknown(rejections.digests));
    }

    /// Takes the answer to the fetch that was sent to `relay` at `fetched_at`. If that asked for
    /// newer routes, it starts a job that verifies `update` against `base`.
    pub fn check_update(
        &mut self,
        (relay, fetched_at): (NodeId, LocalTime),
        update: Update,
        base: &HashedSnapshot,
        keyring: &Arc<dyn Keyring>,
        store: &Store,
        jobs: &mut Jobs,
    ) {
        let fetch = self.fetch.take_if(|(_, asked, _)| *asked == relay);
        if update == Update::default() {
            return self.confirm_relay(relay, fetched_at);
        }
        let Some((.., reported)) = fetch else { return };
        self.is_checking_update = true;
        let accepts_unsigned = self.forced_epoch == store.metadata.rollback_epoch;
        let (base, keyring, position) = (base.clone(), keyring.clone(), store.applied);
        let state = store.state.clone();
        let verify_update = move |keyring: &dyn Keyring| {
            let (deltas, head) = match update.apply_verified(Some(&base), keyring) {
                Ok(verified) => (
                    verified.steps.map(|(deltas, _)| deltas).unwrap_or_default(),
                    Snapshot::clone(&verified.head),
                ),
                Err(VerifyUpdateError::Unsigned) if accepts_unsigned => match &update.snapshot {
                    Some(encoded) => (Vec::new(), Snapshot::decode(encoded)?),
                    None => (update.deltas.clone(), base.apply_deltas(&update.deltas)?.snapshot),
                },
                Err(error) => return Err(error),
            };
            Ok((Update { deltas, ..update }, head))
        };
        jobs.start_urgent_job(move || {
            let result = verify_update(&*keyring);
            let (copy_key, repairs) =
                result.as_ref().map_or((None, Vec::new()), |(update, head)| {
                    let copy_key = state.find_copy_key(head, &*keyring);
                    (copy_key.clone(), build_repairs(&state, update, copy_key))
                });
            let result = result.map(|(update, head)| (update, head.topology));
            let checked = CheckedUpdate { relay, reported, position, result, copy_key, repairs };
            JobOutput::Checked(checked.into())
        });
    }

    fn confirm_relay(&mut self, relay: NodeId, fetched_at: LocalTime) {
        if self.started_at.is_some_and(|started_at| fetched_at >= started_at) {
            self.confirmed_relays.insert(relay);
        }
    }

    pub fn adopt_update(&mut self, checked: CheckedUpdate, consensus: &mut Consensus) {
        let CheckedUpdate { relay, reported, position, result, copy_key, repairs } = checked;
        self.is_checking_update = false;
        match result {
            // The next fetch starts from the newer state.
            _ if consensus.get_store().get_last_position() != position => {}
            Ok((update, topology)) => {
                let store = consensus.get_store();
                let excluded = get_open_fence(store).map_or(&[][..], |fence| &fence.excluded);
                let included = topology
                    .iter_nodes(Role::Control)
                    .filter(|node| !excluded.contains(&node.id.0));
                let (polled, unpolled): (Vec<_>, Vec<_>) = included
                    .partition(|node| store.state.snapshot.topology.nodes.contains_key(&node.id));
                if !unpolled.is_empty() {
                    tracing::warn!(%relay, "a relay lists control nodes that this log predates; waiting for them");
                    self.needs_rebuild =
                        polled.len() * 2 <= topology.iter_nodes(Role::Control).count();
                    return self
                        .unpolled_nodes
                        .extend(unpolled.into_iter().map(|node| (node.id, node.clone())));
                }
                tracing::warn!(%relay, "a relay is ahead of every control disk; committing its routes");
                let repairs = (repairs.into_iter().enumerate()).map(|(index, command)| {
                    build_entry(store, &format!("repair-{index}"), command)
                });
                let key = copy_key.map(|key| LogCommand::SetCopyKey(key.0.to_vec()));
                let adoption = key.into_iter().chain([LogCommand::Adopt(update)]);
                consensus.propose_commands(adoption.chain(repairs).collect());
            }
            Err(error) => {
                tracing::error!(%relay, %error, "refusing a relay's {reported}");
                self.refused.insert(relay, (reported, error));
            }
        }
    }
}

/// Returns the commands that follow an adoption of `update`, for what that does not recover.
fn build_repairs(state: &State, update: &Update, copy_key: Option<CopyKey>) -> Vec<Command> {
    let mut adopted = state.clone();
    adopted.relay_copy.key = copy_key;
    adopted.adopt_update(update);
    let loss = adopted
        .describe_losses(state)
        .map(|loss| Command::LogAdministration(summarize_loss(&loss)));
    let mut ids = state.collect_lost_suspensions(update);
    ids.retain(|id| {
        adopted.snapshot.recovery.copy.is_empty() && adopted.schedules.records.contains_key(id)
    });
    ids.into_iter().map(Command::SuspendScheduled).chain(loss).collect()
}

/// Omits each relay that has not enrolled. An enrolment takes a version, so the other relays show
/// whether the log has lost one. With no other relay, nothing shows that.
fn iter_enrolled_relays(store: &Store) -> impl Iterator<Item = &Node> {
    let iter_relays = || store.state.snapshot.topology.iter_nodes(Role::Relay);
    let is_enrolled = |relay: &Node| !store.state.is_unenrolled(relay);
    let has_enrolled_relay = iter_relays().any(is_enrolled);
    iter_relays().filter(move |relay| is_enrolled(relay) || !has_enrolled_relay)
}

/// Returns the median of the relays' clocks, which exceeds any lineage that a rollback has lost.
fn estimate_unix_time_s(now: LocalTime, relays: &Relays) -> u32 {
    let times_ms = relays.iter_reports(now).filter_map(|(_, report)| report.wall_clock_ms);
    let mut times =
        Vec::from_iter(times_ms.filter_map(|time_ms| u32::try_from(time_ms / 1000).ok()));
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

/// Returns the fence of a forced recovery that has not ended.
fn get_open_fence(store: &Store) -> Option<&Fence> {
    store.metadata.fence.as_ref().filter(|fence| fence.rollback_epoch > store.verified_epoch)
}

/// Returns a voter that hears a newer relay than this node, whose contact is `own`, or more relays.
fn find_better_verifier(
    revision: Revision,
    own: RelayContact,
    membership: Membership,
) -> Option<NodeId> {
    let get_rank =
        |contact: RelayContact| (revision.max(contact.revision.into()), contact.relay_count);
    let ranks = membership.collect_successors().into_iter().filter_map(|node| {
        let contact = membership.peers.get_heartbeat(membership.now, node)?.relay_contact?;
        Some((get_rank(contact), node))
    });
    ranks.max().filter(|(rank, _)| *rank > get_rank(own)).map(|(_, node)| node)
}

/// Returns the change that removes the control nodes that a rebuild left out, so that relays refuse
/// them, and that records the new addresses of restored ones.
fn build_topology_change(store: &Store, fence: Option<&Fence>) -> Option<Change> {
    let mut excluded = fence.into_iter().flat_map(|fence| &fence.excluded);
    let is_rebuilt = excluded.any(|node| store.metadata.is_expelled(NodeId(*node)));
    let operations = store.state.snapshot.topology.iter_nodes(Role::Control).filter_map(|listed| {
        let node = listed.name.to_string();
        if is_rebuilt && !store.voters.contains(&listed.id) {
            return Some(Operation::from(RemoveNode { node }));
        }
        let address =
            store.metadata.find_new_address(listed.id).filter(|new| *new != listed.address);
        let address = Some(address?.to_string());
        Some(
            UpdateNode { node, api_address: address.clone(), address, ..UpdateNode::default() }
                .into(),
        )
    });
    Some(Change::from_iter(operations)).filter(|change| !change.operations.is_empty())
}

pub(super) fn build_entry(store: &Store, key_prefix: &str, command: Command) -> LogCommand {
    LogCommand::Request(build_request(store, key_prefix, command).into())
}

pub(super) fn build_request(store: &Store, key_prefix: &str, command: Command) -> Request {
    let Request { actor, time_ms, .. } = store.state.build_recovery_request();
    let key = format!("{key_prefix}-{}-{}", store.applied.term, store.applied.index);
    let rules_version = store.state.rules_version.max(super::upgrade::PREVIOUS_RULES_VERSION);
    Request { actor, time_ms, rules_version, ..Request::new(key, command) }
}
