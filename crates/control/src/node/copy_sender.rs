//! The leader's part in the relays' encrypted copy: it supplies the key, and sends the backlog no
//! faster than relays take it.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::signing::Keyring;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::Revision;

use super::Control;
use super::verification::build_request;
use crate::wire::{Forward, LogCommand};
use crate::{COPY_ACTOR, Command, Request, Rule, State};

const BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// A mute follows at most this many batches that a relay has not yet received.
const MAX_UNCONFIRMED_BATCH_COUNT: usize = 4;
/// A relay that is stuck delays each batch by this much.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct CopySender {
    /// The time of each recent batch, and the revision before it.
    batches: VecDeque<(LocalTime, Revision)>,
}

/// Returns the entry that must precede `request`, if the state needs another key. A request has the
/// newest rules only once every node implements them.
pub(super) fn build_key_entry(
    state: &State,
    request: &Request,
    keyring: &dyn Keyring,
) -> Option<LogCommand> {
    let current = state.relay_copy.key.as_ref();
    let key = keyring.select_copy_key(current).filter(|_| request.has_rule(Rule::RelayCopy))?;
    (Some(&key) != current).then(|| LogCommand::SetCopyKey(key.0.to_vec()))
}

impl Control {
    pub(super) fn send_copy_backlog(&mut self) {
        let (now, store) = (self.now, self.consensus.get_store());
        let Some(leadership) = &mut self.leadership else { return };
        let batches = &mut leadership.copy_sender.batches;
        if !store.state.relay_copy.has_backlog() || store.is_unverified() {
            return batches.clear();
        }
        let reports = self.relays.iter_reports(now);
        let slowest = reports.filter_map(|(_, report)| report.revision).map(Revision::from).min();
        batches.pop_front_if(|(sent_at, revision)| {
            now - *sent_at >= CONFIRMATION_TIMEOUT
                || now - *sent_at >= BATCH_INTERVAL
                    && slowest.unwrap_or(store.state.snapshot.revision) > *revision
        });
        if batches.len() >= MAX_UNCONFIRMED_BATCH_COUNT
            || batches.back().is_some_and(|(sent_at, _)| now - *sent_at < BATCH_INTERVAL)
            || store.applied != store.get_last_position()
        {
            return;
        }
        batches.push_back((now, store.state.snapshot.revision));
        // Nobody awaits this id, so a refusal is dropped, and a later batch takes the same entries.
        let (id, term) = (self.requests.allocate_id().0, self.consensus.get_term());
        // The id is random. A log position can repeat after a rollback.
        let mut request = build_request(store, &format!("copy-{id:x}"), Command::CopyBacklog(()));
        request.actor = COPY_ACTOR.into();
        // No node's time falls behind an audit record's, so this must not be the host's own clock.
        let cluster_time_ms = self.commit_times.clock_sample.map(|(_, time_ms)| time_ms);
        request.time_ms = cluster_time_ms.unwrap_or(request.time_ms);
        let forward = Forward { id, request: Some(request.into()), term };
        self.proposer.queue_request(now, self.consensus.get_node(), forward);
    }
}
