//! When a voter campaigns. The library's own timeout is drawn from a thread-local generator.

use std::ops::Range;

use raft::StateRole;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::store::Store;

pub(super) const ELECTION_TICKS: Range<usize> = 8..32;
/// Voters campaign this far apart, in an order that rotates with the term, so votes rarely split.
const STAGGER_TICKS: usize = 3;
const MAX_SLOWDOWN: u64 = 8;
const EXPEDITED_TICKS: usize = 2;

pub(super) struct ElectionTimer {
    rng: SmallRng,
    jitter_ticks: usize,
    tick_count: u64,
    /// The last counted term since this node knew a leader.
    leaderless_term: Option<u64>,
    /// The later terms in which it voted. Recovery polls raise the term with no election.
    failure_count: u64,
    /// Recovery polls have shown that there is no leader, and that this node has the best log.
    pub is_expedited: bool,
}

impl ElectionTimer {
    pub fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self {
            rng,
            jitter_ticks: 0,
            tick_count: 0,
            leaderless_term: None,
            failure_count: 0,
            is_expedited: false,
        }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.rng.random());
    }

    /// Returns whether to request pre-votes before the timeout. The request repeats until there is
    /// a leader, because the polls leave the voters in different terms.
    pub fn check_early_campaign(&mut self, raft: &raft::Raft<Store>) -> bool {
        self.is_expedited &=
            raft.leader_id == raft::INVALID_ID && [raft::INVALID_ID, raft.id].contains(&raft.vote);
        self.is_expedited
            && match raft.state {
                StateRole::Follower => true,
                StateRole::PreCandidate => raft.election_elapsed >= EXPEDITED_TICKS,
                StateRole::Candidate | StateRole::Leader => false,
            }
    }

    /// Returns the election timeout in ticks, or `None` to skip this tick. The timer slows down
    /// with each failed election, until one outlasts the syncs of slow disks.
    pub fn advance_tick(&mut self, raft: &raft::Raft<Store>) -> Option<usize> {
        self.tick_count += 1;
        if raft.leader_id != raft::INVALID_ID {
            (self.leaderless_term, self.failure_count) = (None, 0);
        } else if *self.leaderless_term.get_or_insert(raft.term) < raft.term
            && raft.vote != raft::INVALID_ID
        {
            (self.leaderless_term, self.failure_count) = (Some(raft.term), self.failure_count + 1);
        }
        let slowdown = if raft.state == StateRole::PreCandidate {
            1
        } else {
            self.failure_count.clamp(1, MAX_SLOWDOWN)
        };
        if raft.election_elapsed == 0 {
            self.jitter_ticks = self.rng.random_range(0..2);
        }
        let voters = &raft.store().voters;
        let rank = voters.iter().filter(|voter| u64::from(voter.0) < raft.id).count();
        let slot = (rank + raft.term as usize) % voters.len().max(1);
        let timeout = ELECTION_TICKS.start + slot * STAGGER_TICKS + self.jitter_ticks;
        self.tick_count.is_multiple_of(slowdown).then_some(timeout.min(ELECTION_TICKS.end - 1))
    }
}
