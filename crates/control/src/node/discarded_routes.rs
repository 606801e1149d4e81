//! Records the loss of changes that only a relay held, which was absent when a lineage started.

use std::collections::BTreeMap;

use quayvox_protocol::distribution::{ControlToRelay, DiscardedRoutes};
use quayvox_routing::{NodeId, Revision};

use super::Control;
use super::verification::build_request;
use crate::wire::LogCommand;
use crate::{Command, RECOVERY_ACTOR, Request, summarize_loss};

/// Reports are unsigned, so in one term a relay causes at most this many entries.
const MAX_PROPOSAL_COUNT: u8 = 16;

/// The number of entries that this leader has proposed for each relay's reports.
pub(super) type LossProposalCounts = BTreeMap<NodeId, u8>;

impl Control {
    pub(super) fn handle_discarded_routes(&mut self, relay: NodeId, routes: DiscardedRoutes) {
        let (store, revision) = (self.consensus.get_store(), Revision::from(routes.revision));
        let key = format!("discarded-{}-{}", revision.lineage, revision.version);
        if store.state.has_key(RECOVERY_ACTOR, &key) {
            return self.relays.send_message(relay, ControlToRelay::LossRecorded(routes.revision));
        }
        let is_writable = self.consensus.can_propose() && !store.is_unverified();
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_writable) else { return };
        let count = leadership.loss_proposal_counts.entry(relay).or_default();
        *count = count.saturating_add(1);
        if *count > MAX_PROPOSAL_COUNT {
            return;
        }
        let own = &store.state.snapshot;
        let name = own.topology.nodes.get(&relay).map_or("a relay", |node| &node.name);
        let first = own
            .find_lineage_end(revision)
            .filter(|end| *end < revision)
            .map(|end| format!(" after version {}", end.version));
        let mut loss =
            format!("the changes{} up to {revision}, which {name} held", first.unwrap_or_default());
        if !routes.summary.is_empty() {
            let summary = routes.summary.chars().take(DiscardedRoutes::MAX_SUMMARY_LENGTH);
            loss += &format!(", including: {}", String::from_iter(summary));
        }
        tracing::error!("lost {loss}");
        let command = Command::LogAdministration(summarize_loss(&loss));
        let request = Request { key, ..build_request(store, "discarded", command) };
        self.consensus.propose_commands(vec![LogCommand::Request(request.into())]);
    }
}
