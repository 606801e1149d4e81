//! Delays the acknowledgement of a control node's removal until the node has left the voters, which
//! takes a later entry. Stopping it earlier can cost the majority.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::requests::Requests;
use crate::store::Store;
use crate::{Outcome, RequestId, Response};

/// Lets the other voters learn and store the commit index of the voter change.
const COMMIT_PROPAGATION_DELAY: Duration = Duration::from_millis(250);
/// The removed node itself may never receive that commit index.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Removals {
    /// The pending requests that may remove a node.
    pub request_ids: BTreeSet<RequestId>,
    /// Acknowledgements, each with its deadline.
    delayed: VecDeque<(LocalTime, Response)>,
    release_at: LocalTime,
}

impl Removals {
    pub fn poll_response(
        &mut self,
        now: LocalTime,
        store: &Store,
        requests: &mut Requests,
    ) -> Option<Response> {
        let topology = &store.state.snapshot.topology;
        if store.voters.iter().any(|voter| !topology.nodes.contains_key(voter)) {
            self.release_at = now + COMMIT_PROPAGATION_DELAY;
        }
        while let Some(response) = requests.poll_response() {
            if !self.request_ids.remove(&response.id)
                || now >= self.release_at
                || !matches!(response.outcome, Outcome::Acknowledged(revision) if revision <= topology.revision)
            {
                return Some(response);
            }
            self.delayed.push_back((now + MAX_ACKNOWLEDGEMENT_DELAY, response));
        }
        let due = self.delayed.pop_front_if(|(deadline, _)| now >= self.release_at.min(*deadline));
        due.map(|(_, response)| response)
    }
}
