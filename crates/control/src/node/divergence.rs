//! A node that resumes from a memory snapshot keeps its runtime record, so its rollback starts no
//! verification. The leader finds such a rollback, and any fork, in the relays' reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::distribution::{RelayReport, Update};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChainHash, Lineage, NodeId, Revision, Role, Snapshot};

use super::consensus::Consensus;
use super::revocation_fetcher::RevocationFetcher;
use super::verification::build_entry;
use crate::relays::Relays;
use crate::store::Store;
use crate::wire::LogCommand;
use crate::{Command, State, summarize_loss};

/// Requests wait this long for the signed routes of a relay that reports a newer revision.
const PROOF_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for several relays, which one fault does not explain. It allows for a slow line.
const CORROBORATED_PROOF_TIMEOUT: Duration = Duration::from_secs(30);

/// Reports are unsigned, so in one term each relay causes at most one wait and one new lineage.
#[derive(Default)]
pub(super) struct DivergenceDetector {
    /// When each relay was first ahead of the log.
    ahead_since: BTreeMap<NodeId, LocalTime>,
    /// A signed revision that the log lacks, and the index of an entry proposed after its receipt.
    /// A deposed leader lacks revisions too, but cannot commit that entry.
    barrier: Option<(Revision, u64)>,
    /// The last revision of each relay whose hash was compared.
    compared_revisions: BTreeMap<NodeId, Revision>,
    /// Relays that are ahead, with routes that do not extend the log.
    conflicting_relays: BTreeSet<NodeId>,
    forked_relays: BTreeSet<NodeId>,
    /// The lineage of the last fork that included a restore or a forced recovery.
    forked_lineage: Option<Lineage>,
}

impl DivergenceDetector {
    /// Returns whether a relay may already hold the next version.
    pub fn check_version_reuse(&mut self, now: LocalTime, store: &Store, relays: &Relays) -> bool {
        let times = iter_newer_relays(now, store, relays)
            .map(|relay| *self.ahead_since.entry(relay).or_insert(now));
        let times = Vec::from_iter(times);
        let timeout = if times.len() > 1 { CORROBORATED_PROOF_TIMEOUT } else { PROOF_TIMEOUT };
        times.iter().any(|since| now - *since < timeout) || self.barrier.is_some()
    }

    /// Takes the answer of `relay` to a fetch.
    pub fn observe_update(&mut self, relay: NodeId, update: &Update, own: &Snapshot) {
        let next = update.deltas.iter().find(|delta| delta.get_base_revision() == own.revision);
        if next.is_some_and(|delta| delta.get_base_hash().is_ok_and(|hash| hash != own.hash)) {
            self.conflicting_relays.insert(relay);
        }
    }

    pub fn handle_tick(
        &mut self,
        now: LocalTime,
        consensus: &mut Consensus,
        relays: &mut Relays,
        fetcher: &mut RevocationFetcher,
    ) {
        let store = consensus.get_store();
        let own = &store.state.snapshot;
        if let Some((missing, _)) = self.barrier.take_if(|(_, index)| *index <= store.applied.index)
        {
            if missing > own.revision {
                tracing::error!("a relay holds {missing}, which the log has lost; recovering it");
                let epoch = store.metadata.rollback_epoch.max(consensus.get_term()) + 1;
                consensus.get_store_mut().metadata.rollback_epoch = epoch;
            }
        } else if self.barrier.is_some() || store.is_unverified() {
        } else if let Some(relay) = self.find_forked_relay(now, &store.state, relays) {
            consensus.propose_commands(build_fork_commands(store, relay, own.revision.lineage));
        } else if iter_newer_relays(now, store, relays).next().is_some() {
            fetcher.fetch_routes(now, consensus.get_node(), store, relays);
            let newer = fetcher.get_state(&store.state).map(|state| &state.snapshot);
            if let Some(newer) = newer.filter(|newer| newer.may_descend_from(own)) {
                self.barrier = Some((newer.revision, consensus.get_last_index() + 1));
                consensus.propose_commands(vec![LogCommand::Verify(store.verified_epoch)]);
            } else if let Some(newer) = newer {
                let reports = relays.iter_reports(now);
                let holders =
                    reports.filter(|(_, report)| report.revision == Some(newer.revision.into()));
                let holders = Vec::from_iter(holders.map(|(relay, _)| relay));
                let lineage = newer.revision.lineage;
                if lineage == own.revision.lineage {
                    self.conflicting_relays.extend(holders);
                } else if let Some(relay) = holders.first()
                    && has_same_control_nodes(newer, own)
                    && self.forked_lineage.replace(lineage) != Some(lineage)
                {
                    consensus.propose_commands(build_fork_commands(store, *relay, lineage));
                }
            }
        }
    }

    fn find_forked_relay(
        &mut self,
        now: LocalTime,
        state: &State,
        relays: &Relays,
    ) -> Option<NodeId> {
        let own = state.snapshot.revision;
        let conflicting_relays = std::mem::take(&mut self.conflicting_relays);
        let forked = relays.iter_reports(now).filter(|(relay, report)| {
            let revision = report.revision.map(Revision::from);
            revision.is_some_and(|revision| {
                revision.lineage == own.lineage
                    && (report.has_detected_fork
                        || conflicting_relays.contains(relay)
                        || (revision <= own
                            && self.compared_revisions.insert(*relay, revision) != Some(revision)
                            && has_other_hash(state, revision, report)))
            }) && self.forked_relays.insert(*relay)
        });
        forked.map(|(relay, _)| relay).min()
    }
}

/// Yields nothing during a verification, or while a relay can be ahead through a faster follower.
fn iter_newer_relays(
    now: LocalTime,
    store: &Store,
    relays: &Relays,
) -> impl Iterator<Item = NodeId> {
    let is_comparable = !store.is_unverified() && store.has_applied_commits();
    relays.iter_reports(now).filter_map(move |(relay, report)| {
        let is_newer = Revision::from(report.revision?) > store.state.snapshot.revision;
        (is_comparable && is_newer).then_some(relay)
    })
}

fn has_other_hash(state: &State, revision: Revision, report: &RelayReport) -> bool {
    let record = state.find_audit_record(revision.version);
    let record = record.filter(|record| record.get_revision() == revision);
    let hash = record.and_then(|record| ChainHash::from_slice(&record.hash).ok());
    hash.is_some_and(|hash| ![0, hash.get_prefix()].contains(&report.hash_prefix))
}

/// Routes that list other control nodes may come from a rebuilt group, which is still running.
fn has_same_control_nodes(newer: &Snapshot, own: &Snapshot) -> bool {
    let [newer_nodes, own_nodes] = [newer, own].map(|routes| {
        let nodes = routes.topology.iter_nodes(Role::Control);
        nodes.map(|node| node.id)
    });
    newer_nodes.eq(own_nodes)
}

/// Headsets replace their views of a forked version only in a lineage after the fork's `lineage`.
fn build_fork_commands(store: &Store, relay: NodeId, lineage: Lineage) -> Vec<LogCommand> {
    let routes = &store.state.snapshot;
    let name = routes.topology.nodes.get(&relay).map_or("a relay", |node| &node.name);
    let loss =
        format!("the changes in a second history of lineage {lineage}, which {name} has seen");
    tracing::error!("lost {loss}; starting a new lineage");
    let record = build_entry(store, "fork", Command::LogAdministration(summarize_loss(&loss)));
    vec![LogCommand::EndFork(lineage.0.saturating_add(1)), record]
}
