//! After a majority has recovered together, every control disk may be old. The leader then commits
//! what relays hold before it assigns another version.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_protocol::distribution::{
    CatchUpRequest, ControlToRelay, RejectionDigests, Update, VerifyUpdateError,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Node, NodeId, Revision, Role, SiteId, Snapshot};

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
    /// The open request for routes: when it was sent, its relay, and that relay's revision.
    fetch: Option<(LocalTime, NodeId, Revision)>,
    is_checking_update: bool,
    /// Relays whose routes failed verification, with the revision that they reported.
    refused: BTreeMap<NodeId, (Revision, VerifyUpdateError)>,
    rejection_fetches: BTreeMap<NodeId, RejectionFetch>,
    /// Those in the relays' answers that the state lacks.
    rejections: BTreeSet<u64>,
}

impl Verification {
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
}

enum RejectionFetch {
    SentAt(LocalTime),
    Answered,
}

impl Control {
    /// Returns the relays that have reported a credible revision, and those that have not.
    fn partition_relays(&self) -> (Vec<&Node>, Vec<&Node>) {
        let verification = self.leadership.as_ref().map(|leadership| &leadership.verification);
        let reports = self.relays.iter_reports(self.now).filter(|(relay, report)| {
            let reported = report.revision.map(Into::into);
            reported <= Some(self.get_state().snapshot.revision)
                || !verification
                    .is_some_and(|verification| verification.is_refused(*relay, reported))
        });
        let reported: BTreeSet<_> = reports.map(|(relay, _)| relay).collect();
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
        let Some(leadership) = &mut self.leadership else { return };
        let verification = &mut leadership.verification;
        if verification.is_checking_update {
            return;
        }
        let is_forced = verification.forced_epoch == epoch;
        if is_forced {
            verification.refused.retain(|_, (_, error)| *error != VerifyUpdateError::Unsigned);
        }
        let is_candidate = |(reported, relay): &(Revision, NodeId)| {
            revision < *reported && !verification.is_refused(*relay, Some(*reported))
        };
        if let Some((reported, relay)) = reports.filter(is_candidate).max() {
            if verification.fetch.is_none_or(|(sent_at, ..)| now - sent_at >= FETCH_TIMEOUT) {
                verification.fetch = Some((now, relay, reported));
                let request = CatchUpRequest { revision: Some(revision.into()) };
                self.relays.send_message(relay, ControlToRelay::Fetch(request));
            }
        } else if is_forced || (has_all_sites && !verification.needs_confirmation(revision)) {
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

    pub(super) fn handle_relay_update(&mut self, relay: NodeId, update: Update) {
        let (store, Some(leadership)) = (self.raft.store(), &mut self.leadership) else { return };
        let verification = &mut leadership.verification;
        let fetch = verification.fetch.take_if(|(_, asked, _)| *asked == relay);
        let (Some((.., reported)), Some(base)) = (fetch, self.application.hashed.clone()) else {
            return;
        };
        verification.is_checking_update = true;
        let accepts_unsigned = verification.forced_epoch == store.metadata.rollback_epoch;
        let (keyring, position) = (self.config.keyring.clone(), store.applied);
        let check_update = move || {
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
        self.start_job(check_update, move |control, result| {
            let Some(leadership) = &mut control.leadership else { return };
            leadership.verification.is_checking_update = false;
            match result {
                // The next fetch starts from the newer state.
                _ if control.raft.store().get_last_position() != position => {}
                Ok(update) => {
                    tracing::warn!(%relay, "a relay is ahead of every control disk; committing its routes");
                    control.propose_commands(vec![LogCommand::Adopt(update)]);
                }
                Err(error) => {
                    tracing::error!(%relay, %error, "refusing a relay's {reported}");
                    leadership.verification.refused.insert(relay, (reported, error));
                }
            }
        });
    }
}
