//! After a majority has recovered together, every control disk may be old. The leader then commits
//! what relays hold before it assigns another version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::AlertId;
use quayvox_protocol::distribution::{
    CatchUpRequest, ClosedAlerts, ControlToRelay, RejectionDigests, Update, VerifyUpdateError,
};
use quayvox_protocol::signing::Keyring;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::operation::{RemoveNode, UpdateNode};
use quayvox_routing::{
    Change, HashedSnapshot, Node, NodeId, Operation, Revision, Role, SiteId, Snapshot,
};

use super::consensus::Consensus;
use super::jobs::{JobOutput, Jobs};
use crate::relays::Relays;
use crate::store::Store;
use crate::wire::{Fence, LogCommand, LogPosition};
use crate::{AlertRecord, AlertRecords, Command, Request};

/// How long the leader waits for the remaining relays once each site has reported.
const REPORT_GRACE_PERIOD: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Verification {
    /// The rollback epoch for which an operator has stopped the wait for sites.
    forced_epoch: u64,
    forced_min_lineage: u32,
    sites_reported_at: Option<LocalTime>,
    /// The open request for routes: when it was sent, its relay, and that relay's revision.
    fetch: Option<(LocalTime, NodeId, Revision)>,
    is_checking_update: bool,
    /// Relays whose routes failed verification, with the revision that they reported.
    refused: BTreeMap<NodeId, (Revision, VerifyUpdateError)>,
    rejection_fetches: BTreeMap<NodeId, RejectionFetch>,
    /// Those in the relays' answers that the state lacks.
    rejections: BTreeSet<u64>,
    closed_alerts: BTreeMap<AlertId, AlertRecord>,
}

enum RejectionFetch {
    SentAt(LocalTime),
    Answered,
}

pub(super) struct CheckedUpdate {
    relay: NodeId,
    reported: Revision,
    /// Of the state that the update was checked against.
    position: LogPosition,
    result: Result<Update, VerifyUpdateError>,
}

impl Verification {
    /// Stops waiting for sites, and accepts unsigned routes, in the present rollback epoch.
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

    /// Returns the relays that have reported a credible revision, and those that have not.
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
        let reported: BTreeSet<_> = reports.map(|(relay, _)| relay).collect();
        snapshot.topology.iter_nodes(Role::Relay).partition(|relay| reported.contains(&relay.id))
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

    pub fn handle_tick(&mut self, now: LocalTime, consensus: &mut Consensus, relays: &mut Relays) {
        let store = consensus.get_store();
        if !store.is_unverified() || store.applied != store.get_last_position() {
            return;
        }
        let (epoch, revision) = (store.metadata.rollback_epoch, store.state.snapshot.revision);
        let has_all_rejections = self.fetch_rejections(now, relays);
        let has_all_sites = self.collect_awaited_sites(now, store, relays).is_empty();
        let has_all_relays = self.partition_relays(now, store, relays).1.is_empty();
        if self.is_checking_update {
            return;
        }
        let is_forced = self.forced_epoch == epoch;
        if is_forced {
            self.refused.retain(|_, (_, error)| *error != VerifyUpdateError::Unsigned);
        }
        let newest = relays
            .iter_reports(now)
            .filter_map(|(relay, report)| Some((report.revision?.into(), relay)))
            .filter(|(reported, relay)| {
                revision < *reported && !self.is_refused(*relay, Some(*reported))
            })
            .max();
        if let Some((reported, relay)) = newest {
            if self.fetch.is_none_or(|(sent_at, ..)| now - sent_at >= FETCH_TIMEOUT) {
                self.fetch = Some((now, relay, reported));
                let request = CatchUpRequest { revision: Some(revision.into()) };
                relays.send_message(relay, ControlToRelay::Fetch(request));
            }
        } else if is_forced || (has_all_sites && !self.needs_confirmation(revision)) {
            let is_overdue =
                now - *self.sites_reported_at.get_or_insert(now) >= REPORT_GRACE_PERIOD;
            if (has_all_rejections && (has_all_relays || is_overdue)) || (is_forced && is_overdue) {
                let commands = std::mem::take(self).into_commands(store, has_all_sites);
                consensus.propose_commands(commands);
            }
        }
    }

    /// Returns the entries that end the rollback epoch.
    fn into_commands(self, store: &Store, has_all_sites: bool) -> Vec<LogCommand> {
        let fence = store
            .metadata
            .fence
            .as_ref()
            .filter(|fence| fence.rollback_epoch > store.verified_epoch);
        let min_lineage = fence
            .map(|fence| fence.min_lineage)
            .max((!has_all_sites).then_some(self.forced_min_lineage));
        let digests = Vec::from_iter(self.rejections);
        let records = Vec::from_iter(self.closed_alerts.into_values());
        let alerts =
            (!records.is_empty()).then_some(Command::RecordAlerts(AlertRecords { records }));
        let commands = [
            Some(LogCommand::AdoptRejections(RejectionDigests { digests })),
            min_lineage.map(LogCommand::StartLineage),
            alerts.map(|command| build_entry(store, "alerts", command)),
            build_topology_change(store, fence)
                .map(|change| build_entry(store, "topology", (&change).into())),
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

    /// Starts a job that verifies `update` against `base`, if `relay` was asked for it.
    pub fn check_update(
        &mut self,
        relay: NodeId,
        update: Update,
        base: &HashedSnapshot,
        keyring: &Arc<dyn Keyring>,
        store: &Store,
        jobs: &mut Jobs,
    ) {
        let Some((.., reported)) = self.fetch.take_if(|(_, asked, _)| *asked == relay) else {
            return;
        };
        self.is_checking_update = true;
        let accepts_unsigned = self.forced_epoch == store.metadata.rollback_epoch;
        let (base, keyring, position) = (base.clone(), keyring.clone(), store.applied);
        let verify_update = move || {
            let deltas = match update.apply_verified(Some(&base), &*keyring) {
                Ok(verified) => {
                    verified.steps.map(|(deltas, _)| deltas.to_vec()).unwrap_or_default()
                }
                Err(VerifyUpdateError::Unsigned) if accepts_unsigned => match &update.snapshot {
                    Some(encoded) => Snapshot::decode(encoded).map(|_| Vec::new())?,
                    None => base.apply_deltas(&update.deltas).map(|_| update.deltas.clone())?,
                },
                Err(error) => return Err(error),
            };
            Ok(Update { deltas, ..update })
        };
        jobs.start_job(move || {
            JobOutput::Checked(
                CheckedUpdate { relay, reported, position, result: verify_update() }.into(),
            )
        });
    }

    pub fn adopt_update(&mut self, checked: CheckedUpdate, consensus: &mut Consensus) {
        let CheckedUpdate { relay, reported, position, result } = checked;
        self.is_checking_update = false;
        match result {
            // The next fetch starts from the newer state.
            _ if consensus.get_store().get_last_position() != position => {}
            Ok(update) => {
                tracing::warn!(%relay, "a relay is ahead of every control disk; committing its routes");
                consensus.propose_commands(vec![LogCommand::Adopt(update)]);
            }
            Err(error) => {
                tracing::error!(%relay, %error, "refusing a relay's {reported}");
                self.refused.insert(relay, (reported, error));
            }
        }
    }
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

fn build_entry(store: &Store, key_prefix: &str, command: Command) -> LogCommand {
    let Request { actor, time_ms, .. } = store.state.build_recovery_request();
    let key = format!("{key_prefix}-{}-{}", store.applied.term, store.applied.index);
    LogCommand::Request(Request { actor, time_ms, ..Request::new(key, command) }.into())
}
