//! A bridge's side of the lease on each radio line. It does no I/O.
//!
//! A bridge holds a line while it has its own vote, and either that of every other bridge or those
//! of a majority of control nodes. Any two such sets share a voter. See `journal/radio-leases.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quayvox_protocol::lease::{LeaseRequest, LeaseVoter, PROMISE_DURATION, VOTE_DURATION};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, UserId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// A claim without a lease for this long releases its votes, which may be split with a rival's.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(1200);
const BACKOFF_RANGE_MS: std::ops::Range<u64> = 300..1000;

struct Claim {
    /// Votes for earlier requests may have been released.
    first_sequence: u64,
    abandon_at: LocalTime,
    /// When each vote expires.
    votes: BTreeMap<NodeId, LocalTime>,
}

pub struct LeaseCandidate {
    node: NodeId,
    run: u32,
    sequence: u64,
    /// It includes `node`, unless that has been removed.
    bridges: BTreeSet<NodeId>,
    control_nodes: BTreeSet<NodeId>,
    /// The bridges that are known to know this one.
    informed_bridges: BTreeSet<NodeId>,
    voter: LeaseVoter,
    claims: BTreeMap<UserId, Claim>,
    next_claim_times: BTreeMap<UserId, LocalTime>,
    /// A removed bridge may hold a lease until then.
    first_claim_at: LocalTime,
    send_times: VecDeque<(u64, LocalTime)>,
    rng: StdRng,
}

impl LeaseCandidate {
    /// `run` must be random. `informed_bridges` is the last [`Self::get_informed_bridges`] of the previous run.
    pub fn new(now: LocalTime, node: NodeId, run: u32, informed_bridges: BTreeSet<NodeId>) -> Self {
        Self {
            node,
            run,
            sequence: 0,
            bridges: BTreeSet::new(),
            control_nodes: BTreeSet::new(),
            informed_bridges,
            voter: LeaseVoter::new(now),
            claims: BTreeMap::new(),
            next_claim_times: BTreeMap::new(),
            first_claim_at: now,
            send_times: VecDeque::new(),
            rng: StdRng::seed_from_u64(run.into()),
        }
    }

    /// Store `bridges` before this call, so that a restart forgets none.
    pub fn set_voters(
        &mut self,
        now: LocalTime,
        bridges: BTreeSet<NodeId>,
        control_nodes: BTreeSet<NodeId>,
    ) {
        if !self.bridges.is_subset(&bridges) {
            self.first_claim_at = now + 2 * PROMISE_DURATION;
            let held = BTreeSet::from_iter(self.iter_held_lines(now));
            self.claims.retain(|line, _| held.contains(line));
        }
        (self.bridges, self.control_nodes) = (bridges, control_nodes);
    }

    pub fn get_informed_bridges(&self) -> &BTreeSet<NodeId> {
        &self.informed_bridges
    }

    /// Returns an older bridge that may still count itself as the only one. No line is claimed meanwhile.
    pub fn find_uninformed_bridge(&self) -> Option<NodeId> {
        self.bridges.range(..self.node).find(|id| !self.informed_bridges.contains(id)).copied()
    }

    /// Returns the request for every other voter. Call it each [`REQUEST_INTERVAL`], and stop
    /// transmitting on each line that it omits before it is sent.
    pub fn build_request(&mut self, now: LocalTime, eligible: &BTreeSet<UserId>) -> LeaseRequest {
        self.sequence += 1;
        self.send_times.retain(|(_, sent_at)| now - *sent_at < VOTE_DURATION);
        self.send_times.push_back((self.sequence, now));
        for line in Vec::from_iter(self.iter_held_lines(now)) {
            self.claims.entry(line).and_modify(|claim| claim.abandon_at = now + CLAIM_TIMEOUT);
        }
        self.next_claim_times.retain(|_, time| now < *time);
        for (line, _) in self.claims.extract_if(.., |_, claim| claim.abandon_at <= now) {
            let backoff = Duration::from_millis(self.rng.random_range(BACKOFF_RANGE_MS));
            self.next_claim_times.insert(line, now + backoff);
        }
        let may_claim = now >= self.first_claim_at && self.find_uninformed_bridge().is_none();
        let lines = eligible.iter().copied().filter(|line| {
            self.bridges.contains(&self.node)
                && (self.claims.contains_key(line)
                    || may_claim && !self.next_claim_times.contains_key(line))
        });
        let mut request =
            LeaseRequest { run: self.run, sequence: self.sequence, lines: lines.collect() };
        request.lines = self.voter.handle_request(now, self.node, &request);
        self.claims.retain(|line, _| request.lines.contains(line));
        for line in &request.lines {
            let claim = self.claims.entry(*line).or_insert_with(|| Claim {
                first_sequence: request.sequence,
                abandon_at: now + CLAIM_TIMEOUT,
                votes: BTreeMap::new(),
            });
            claim.votes.insert(self.node, now + VOTE_DURATION);
        }
        request
    }

    /// Returns this bridge's votes for another one, or `None` if it does not know that one.
    pub fn handle_request(
        &mut self,
        now: LocalTime,
        bridge: NodeId,
        request: &LeaseRequest,
    ) -> Option<BTreeSet<UserId>> {
        let is_known = bridge != self.node && self.bridges.contains(&bridge);
        is_known.then(|| self.voter.handle_request(now, bridge, request))
    }

    /// Records the answer of `voter` to this run's request `sequence`.
    pub fn handle_votes(&mut self, voter: NodeId, sequence: u64, lines: &BTreeSet<UserId>) {
        if self.bridges.contains(&voter) {
            self.informed_bridges.insert(voter);
        }
        let Some((_, sent_at)) = self.send_times.iter().find(|(sent, _)| *sent == sequence) else {
            return;
        };
        for (line, claim) in &mut self.claims {
            if lines.contains(line) && sequence >= claim.first_sequence {
                let expires_at = claim.votes.entry(voter).or_insert(*sent_at);
                *expires_at = (*sent_at + VOTE_DURATION).max(*expires_at);
            }
        }
    }

    /// Returns the time from which this bridge must not transmit on `line`.
    pub fn compute_deadline(&self, line: UserId) -> Option<LocalTime> {
        let votes = &self.claims.get(&line)?.votes;
        let by_bridges = self.bridges.iter().map(|id| votes.get(id)).min().flatten();
        let mut times = Vec::from_iter(self.control_nodes.iter().map(|id| votes.get(id)));
        times.sort_unstable_by(|left, right| right.cmp(left));
        let by_control_nodes = times.get(times.len() / 2).copied().flatten();
        by_bridges.max(by_control_nodes).min(votes.get(&self.node)).copied()
    }

    pub fn iter_held_lines(&self, now: LocalTime) -> impl Iterator<Item = UserId> {
        self.claims.keys().copied().filter(move |line| self.compute_deadline(*line) > Some(now))
    }
}
