//! Requests at the node that received them: forwarding, retries and outcomes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Revision};

use crate::wire::{Forward, ForwardReply, PeerMessage};
use crate::*;

/// A request waits this long for an election.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1400);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_PENDING_COUNT: usize = 50_000;

struct Pending {
    /// `None` for a read barrier.
    request: Option<Request>,
    submitted_at: LocalTime,
    /// Attempts that no leader has refused. While there is one, the request may apply.
    open_attempt_count: u32,
}

#[derive(Default)]
pub(super) struct Requests {
    /// Starts at random, so that a reply to an earlier incarnation matches nothing.
    next_id: u64,
    pending: BTreeMap<u64, Pending>,
    ids_by_key: BTreeMap<String, Vec<u64>>,
    unsent: Vec<u64>,
    /// Refused by a node that lost leadership; repeated at the next tick.
    refused: Vec<u64>,
    /// Committed at a revision that is not signed yet, so that no relay can have it.
    unsigned: BTreeSet<(Revision, u64)>,
    /// Read barriers that wait for the state to reach their read index.
    reads: Vec<ForwardReply>,
    leader: Option<(NodeId, u64)>,
    unready_since: Option<LocalTime>,
    responses: VecDeque<Response>,
    /// The start of the current second, and the requests received in it.
    rate_window: (LocalTime, u32),
    pub rate_per_s: u32,
}

impl Requests {
    pub fn new(first_id: u64) -> Self {
        Self { next_id: first_id >> 1, ..Self::default() }
    }

    /// Repeating is safe, because only the first entry with a key applies.
    pub fn repeat_attempts(&mut self) {
        self.unsent = self.pending.keys().copied().collect();
    }

    fn finish_request(&mut self, id: u64, outcome: Outcome) {
        let Some(pending) = self.pending.remove(&id) else { return };
        if let Some(request) = pending.request
            && let Some(ids) = self.ids_by_key.get_mut(&request.key)
        {
            ids.retain(|other| *other != id);
            if ids.is_empty() {
                self.ids_by_key.remove(&request.key);
            }
        }
        self.responses.push_back(Response { id: RequestId(id), outcome });
    }

    fn abandon_request(&mut self, id: u64, refusal: Refusal) {
        let Some(pending) = self.pending.get(&id) else { return };
        let may_apply = pending.request.is_some() && pending.open_attempt_count > 0;
        self.finish_request(
            id,
            if may_apply { Outcome::Unknown } else { Outcome::Refused(refusal) },
        );
    }
}

impl Control {
    /// Yields exactly one response.
    pub fn submit(&mut self, now: LocalTime, request: Request) -> RequestId {
        self.add_request(now, Some(request))
    }

    /// After its acknowledgement, `get_state` includes each change acknowledged before this call.
    pub fn submit_read(&mut self, now: LocalTime) -> RequestId {
        self.add_request(now, None)
    }

    pub fn poll_response(&mut self) -> Option<Response> {
        self.requests.responses.pop_front()
    }

    fn add_request(&mut self, now: LocalTime, request: Option<Request>) -> RequestId {
        self.now = now;
        let requests = &mut self.requests;
        let id = requests.next_id;
        requests.next_id += 1;
        requests.rate_window.1 += 1;
        let has_valid_size = request.as_ref().is_none_or(|request| {
            (1..=MAX_KEY_LENGTH).contains(&request.key.len())
                && request.encoded_len() <= MAX_REQUEST_SIZE
        });
        if let Some(request) = &request {
            requests.ids_by_key.entry(request.key.clone()).or_default().push(id);
        }
        requests.pending.insert(id, Pending { request, submitted_at: now, open_attempt_count: 0 });
        if !has_valid_size {
            requests.abandon_request(id, Refusal::InvalidSize);
        } else if requests.pending.len() > MAX_PENDING_COUNT {
            requests.abandon_request(id, Refusal::Overloaded);
        } else {
            requests.unsent.push(id);
        }
        self.process_pending_work();
        RequestId(id)
    }

    pub(super) fn advance_requests(&mut self) {
        let leader = self.get_leader().zip(Some(self.raft.raft.term));
        if leader != self.requests.leader {
            self.requests.leader = leader;
            self.requests.repeat_attempts();
        }
        if let Some((leader, term)) = leader.filter(|_| self.find_refusal().is_none()) {
            for id in std::mem::take(&mut self.requests.unsent) {
                self.start_attempt(id, leader, term);
            }
        }
        self.finish_reads();
        while let Some(&(revision, id)) = self.requests.unsigned.first()
            && Some(revision) <= self.agreement.get_signed_revision()
        {
            self.requests.unsigned.pop_first();
            self.finish_if_committed(id);
        }
    }

    fn start_attempt(&mut self, id: u64, leader: NodeId, term: u64) {
        self.finish_if_committed(id);
        let Some(pending) = self.requests.pending.get_mut(&id) else { return };
        let is_local = leader == self.config.node;
        if !is_local && self.peers.get_connection(leader).is_none() {
            return;
        }
        pending.open_attempt_count += 1;
        let forward = Forward { id, request: pending.request.clone().map(Box::new), term };
        if is_local {
            self.handle_forward(leader, forward);
        } else {
            self.send_message(leader, PeerMessage::Forward(forward));
        }
    }

    pub(super) fn finish_requests(&mut self, key: &str) {
        for id in self.requests.ids_by_key.get(key).cloned().unwrap_or_default() {
            self.finish_if_committed(id);
        }
    }

    fn finish_if_committed(&mut self, id: u64) {
        let Some(pending) = self.requests.pending.get_mut(&id) else { return };
        match pending
            .request
            .as_ref()
            .and_then(|request| self.raft.store().state.find_result(request))
        {
            Some(Ok(revision)) if Some(revision) > self.agreement.get_signed_revision() => {
                // No refusal may follow, whatever the other attempts' results.
                pending.open_attempt_count += 1;
                self.requests.unsigned.insert((revision, id));
            }
            Some(result) => self
                .requests
                .finish_request(id, result.map_or_else(Outcome::Rejected, Outcome::Acknowledged)),
            None => {}
        }
    }

    fn finish_reads(&mut self) {
        let store = self.raft.store();
        let applied =
            self.requests.reads.extract_if(.., |read| read.read_index <= store.applied.index);
        for read in applied.collect::<Vec<_>>() {
            self.requests
                .finish_request(read.id, Outcome::Acknowledged(store.state.snapshot.revision));
        }
    }

    pub(super) fn handle_forward_reply(&mut self, reply: ForwardReply) {
        let Some(pending) = self.requests.pending.get_mut(&reply.id) else { return };
        if reply.refusal.is_none() {
            self.requests.reads.extend(pending.request.is_none().then_some(reply));
            return;
        }
        pending.open_attempt_count = pending.open_attempt_count.saturating_sub(1);
        if reply.refusal() == Refusal::NoMajority {
            self.requests.refused.push(reply.id);
        } else if pending.open_attempt_count == 0 {
            self.requests.abandon_request(reply.id, reply.refusal());
        }
    }

    pub(super) fn tick_requests(&mut self) {
        let (now, is_ready) = (self.now, self.is_ready());
        let refusal = self.find_refusal().unwrap_or(Refusal::NoMajority);
        let requests = &mut self.requests;
        if now - requests.rate_window.0 >= Duration::from_secs(1) {
            requests.rate_per_s = std::mem::replace(&mut requests.rate_window, (now, 0)).1;
        }
        requests.unready_since = requests.unready_since.or(Some(now)).filter(|_| !is_ready);
        let timeout = match requests.unready_since {
            None => COMMIT_TIMEOUT,
            Some(since) if now - since < LEADER_TIMEOUT => LEADER_TIMEOUT,
            Some(_) => Duration::ZERO,
        };
        while let Some((&id, oldest)) = requests.pending.first_key_value()
            && now - oldest.submitted_at >= timeout
        {
            requests.abandon_request(id, refusal);
        }
        requests.unsent.retain(|id| requests.pending.contains_key(id));
        for id in std::mem::take(&mut requests.refused) {
            if requests
                .pending
                .get(&id)
                .is_some_and(|pending| now - pending.submitted_at < LEADER_TIMEOUT)
            {
                requests.unsent.push(id);
            } else {
                requests.abandon_request(id, refusal);
            }
        }
    }
}
