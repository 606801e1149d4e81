//! After a majority has recovered together, every control disk may be old. The leader then commits
//! what relays hold before it assigns another version.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::distribution::{CatchUpRequest, ControlToRelay, RejectionDigests, Update};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, NodeId, Role, SiteId};

use crate::Control;
use crate::wire::LogCommand;

/// How long the leader waits for the remaining relays once each site has reported.
const REPORT_GRACE_PERIOD: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Verification {
    /// The rollback epoch for which an operator has stopped the wait for sites.
    pub forced_epoch: u64,
    pub forced_min_lineage: u32,
    sites_reported_at: Option<LocalTime>,
    fetch_sent_at: Option<LocalTime>,
    rejection_fetches: BTreeMap<NodeId, RejectionFetch>,
    /// Those in the relays' answers that the state lacks.
    rejections: BTreeSet<u64>,
}

enum RejectionFetch {
    SentAt(LocalTime),
    Answered,
}

impl Control {
    /// Returns the relays that have reported, and those that have not.
    fn partition_relays(&self) -> (Vec<&Node>, Vec<&Node>) {
        let reported: BTreeSet<_> =
            self.relays.iter_reports(self.now).map(|(relay, _)| relay).collect();
        let relays = self.get_state().snapshot.topology.iter_nodes(Role::Relay);
        relays.partition(|relay| reported.contains(&relay.id))
    }

    pub(super) fn collect_awaited_sites(&self) -> Vec<SiteId> {
        if !self.raft.store().is_unverified() {
            return Vec::new();
        }
        let (reported, silent) = self.partition_relays();
        let [reported, silent] = [reported, silent]
            .map(|relays| BTreeSet::from_iter(relays.iter().map(|relay| relay.site)));
        silent.difference(&reported).copied().collect()
    }

    pub(super) fn advance_verification(&mut self) {
        let (now, store) = (self.now, self.raft.store());
        if !store.is_unverified() || store.applied != store.get_last_position() {
            return;
        }
        let (epoch, revision) = (store.metadata.rollback_epoch, store.state.snapshot.revision);
        let fence = store.metadata.fence.as_ref();
        let fenced_min_lineage = fence
            .filter(|fence| fence.rollback_epoch > store.verified_epoch)
            .map(|fence| fence.min_lineage);
        let has_all_rejections = self.fetch_rejections();
        let has_all_sites = self.collect_awaited_sites().is_empty();
        let has_all_relays = self.partition_relays().1.is_empty();
        let reports = self
            .relays
            .iter_reports(now)
            .filter_map(|(relay, report)| Some((report.revision?.into(), relay)));
        let newest = reports.filter(|(reported, _)| revision < *reported).max();
        let Some(leadership) = &mut self.leadership else { return };
        let verification = &mut leadership.verification;
        let is_forced = verification.forced_epoch == epoch;
        if let Some((_, relay)) = newest {
            if verification.fetch_sent_at.is_none_or(|sent_at| now - sent_at >= FETCH_TIMEOUT) {
                verification.fetch_sent_at = Some(now);
                let request = CatchUpRequest { revision: Some(revision.into()) };
                self.relays.send_message(relay, ControlToRelay::Fetch(request));
            }
        } else if has_all_sites || is_forced {
            let reported_at = *verification.sites_reported_at.get_or_insert(now);
            let is_overdue = now - reported_at >= REPORT_GRACE_PERIOD;
            if (has_all_rejections && (has_all_relays || is_overdue)) || (is_forced && is_overdue) {
                let min_lineage = fenced_min_lineage
                    .max((!has_all_sites).then_some(verification.forced_min_lineage));
                let digests = Vec::from_iter(std::mem::take(verification).rejections);
                let adoption = LogCommand::AdoptRejections(RejectionDigests { digests });
                let commands =
                    [adoption].into_iter().chain(min_lineage.map(LogCommand::StartLineage));
                self.propose_commands(commands.chain([LogCommand::Verify(epoch)]).collect());
            }
        }
    }

    /// Asks each reachable relay that holds rejections, and returns whether all have answered.
    fn fetch_rejections(&mut self) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let fetches = &mut leadership.verification.rejection_fetches;
        let holders =
            self.relays.iter_reports(self.now).filter(|(_, report)| report.has_rejections);
        let mut is_complete = true;
        for (relay, _) in Vec::from_iter(holders) {
            match fetches.get(&relay) {
                Some(RejectionFetch::Answered) => continue,
                Some(RejectionFetch::SentAt(time)) if self.now - *time < FETCH_TIMEOUT => {}
                _ => {
                    fetches.insert(relay, RejectionFetch::SentAt(self.now));
                    self.relays.send_message(relay, ControlToRelay::FetchRejections(()));
                }
            }
            is_complete = false;
        }
        is_complete
    }

    pub(super) fn handle_relay_rejections(&mut self, relay: NodeId, rejections: RejectionDigests) {
        let unknown = self.get_state().results.select_unknown(rejections.digests);
        if let Some(leadership) = &mut self.leadership {
            leadership.verification.rejection_fetches.insert(relay, RejectionFetch::Answered);
            leadership.verification.rejections.extend(unknown);
        }
    }

    pub(super) fn handle_relay_update(&mut self, update: Update) {
        let verification = self.leadership.as_mut().map(|leadership| &mut leadership.verification);
        if verification.and_then(|verification| verification.fetch_sent_at.take()).is_some() {
            tracing::warn!("a relay is ahead of every control disk; committing its routes");
            self.propose_commands(vec![LogCommand::Adopt(update)]);
        }
    }
}
