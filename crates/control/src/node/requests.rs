//! Requests at the node that received them: forwarding, retries and outcomes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Revision};

use crate::agreement::Agreement;
use crate::store::Store;
use crate::wire::{Forward, ForwardReply};
use crate::*;

/// A request waits this long for an election.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1400);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_PENDING_COUNT: usize = 50_000;

/// What decides a request's result.
#[derive(Clone, Copy)]
pub(super) struct CommittedState<'a> {
    store: &'a Store,
    signed_revision: Option<Revision>,
}

impl<'a> CommittedState<'a> {
    pub fn new(store: &'a Store, agreement: &Agreement) -> Self {
        Self { store, signed_revision: agreement.get_signed_revision() }
    }
}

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

    pub fn poll_response(&mut self) -> Option<Response> {
        self.responses.pop_front()
    }

    pub fn allocate_id(&mut self) -> RequestId {
        self.next_id += 1;
        RequestId(self.next_id - 1)
    }

    /// `request` is `None` for a read barrier.
    pub fn add_request(&mut self, now: LocalTime, request: Option<Request>) -> RequestId {
        let RequestId(id) = self.allocate_id();
        self.rate_window.1 += 1;
        let has_valid_size = request.as_ref().is_none_or(|request| {
            (1..=MAX_KEY_LENGTH).contains(&request.key.len())
                && request.encoded_len() <= MAX_REQUEST_SIZE
        });
        if let Some(request) = &request {
            self.ids_by_key.entry(request.key.clone()).or_default().push(id);
        }
        self.pending.insert(id, Pending { request, submitted_at: now, open_attempt_count: 0 });
        if !has_valid_size {
            self.abandon_request(id, Refusal::InvalidSize);
        } else if self.pending.len() > MAX_PENDING_COUNT {
            self.abandon_request(id, Refusal::Overloaded);
        } else {
            self.unsent.push(id);
        }
        RequestId(id)
    }

    /// Returns the id of a request that is refused before any attempt.
    pub fn refuse_request(&mut self, now: LocalTime, refusal: Refusal) -> RequestId {
        let id = self.add_request(now, None);
        self.abandon_request(id.0, refusal);
        id
    }

    /// Takes the leader and its term.
    pub fn set_leader(&mut self, leader: Option<(NodeId, u64)>) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.repeat_attempts();
        }
    }

    /// Returns the messages for the leader of `term`, which is `None` if there is no connection to
    /// it. A new connection repeats the attempts.
    pub fn start_attempts(&mut self, term: Option<u64>, committed: CommittedState) -> Vec<Forward> {
        let attempts = std::mem::take(&mut self.unsent).into_iter().filter_map(|id| {
            self.finish_if_committed(id, committed);
            let (pending, term) = self.pending.get_mut(&id).zip(term)?;
            pending.open_attempt_count += 1;
            Some(Forward { id, request: pending.request.clone().map(Box::new), term })
        });
        attempts.collect()
    }

    /// Called when an entry with `key` has applied.
    pub fn finish_key(&mut self, key: &str, committed: CommittedState) {
        for id in self.ids_by_key.get(key).cloned().unwrap_or_default() {
            self.finish_if_committed(id, committed);
        }
    }

    fn finish_if_committed(&mut self, id: u64, committed: CommittedState) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        match pending
            .request
            .as_ref()
            .and_then(|request| committed.store.state.find_result(request))
        {
            Some(Ok(revision)) if Some(revision) > committed.signed_revision => {
                // No refusal may follow, whatever the other attempts' results.
                pending.open_attempt_count += 1;
                self.unsigned.insert((revision, id));
            }
            Some(result) => self
                .finish_request(id, result.map_or_else(Outcome::Rejected, Outcome::Acknowledged)),
            None => {}
        }
    }

    /// Answers the reads whose index has applied, and the changes whose revision is signed.
    pub fn finish_waiting_requests(&mut self, committed: CommittedState) {
        let store = committed.store;
        let applied = self.reads.extract_if(.., |read| read.read_index <= store.applied.index);
        for read in Vec::from_iter(applied) {
            self.finish_request(read.id, Outcome::Acknowledged(store.state.snapshot.revision));
        }
        while let Some(&(revision, id)) = self.unsigned.first()
            && Some(revision) <= committed.signed_revision
        {
            self.unsigned.pop_first();
            self.finish_if_committed(id, committed);
        }
    }

    pub fn handle_reply(&mut self, reply: ForwardReply) {
        let Some(pending) = self.pending.get_mut(&reply.id) else { return };
        if reply.refusal.is_none() {
            self.reads.extend(pending.request.is_none().then_some(reply));
            return;
        }
        pending.open_attempt_count = pending.open_attempt_count.saturating_sub(1);
        if reply.refusal() == Refusal::NoMajority {
            self.refused.push(reply.id);
        } else if pending.open_attempt_count == 0 {
            self.abandon_request(reply.id, reply.refusal());
        }
    }

    /// `refusal` is `None` while the node is ready.
    pub fn handle_tick(&mut self, now: LocalTime, refusal: Option<Refusal>) {
        if now - self.rate_window.0 >= Duration::from_secs(1) {
            self.rate_per_s = std::mem::replace(&mut self.rate_window, (now, 0)).1;
        }
        self.unready_since = refusal.and(self.unready_since.or(Some(now)));
        let refusal = refusal.unwrap_or(Refusal::NoMajority);
        let timeout = match self.unready_since {
            None => COMMIT_TIMEOUT,
            // The other nodes can serve, so the client's time is better spent on them.
            _ if matches!(refusal, Refusal::SlowDisk | Refusal::SendFailure | Refusal::Lagging) => {
                Duration::ZERO
            }
            Some(since) if now - since < LEADER_TIMEOUT => LEADER_TIMEOUT,
            Some(_) => Duration::ZERO,
        };
        while let Some((&id, oldest)) = self.pending.first_key_value()
            && now - oldest.submitted_at >= timeout
        {
            self.abandon_request(id, refusal);
        }
        self.unsent.retain(|id| self.pending.contains_key(id));
        for id in std::mem::take(&mut self.refused) {
            if self
                .pending
                .get(&id)
                .is_some_and(|pending| now - pending.submitted_at < LEADER_TIMEOUT)
            {
                self.unsent.push(id);
            } else {
                self.abandon_request(id, refusal);
            }
        }
    }
}
