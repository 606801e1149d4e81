//! Raft with the recovery rules, as a transition system.
//!
//! A request and its answer are one step, but the requester uses the answer in a later step, which
//! covers answers that are delayed past a fault. An entry is its term.

pub const MAX_VOTER_COUNT: usize = 5;

/// A simpler rule, which the checker must refute.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Simplification {
    EarlyRuntimeRecord,
    LeaderWritesNoRuntimeRecord,
    CampaignBelowBound,
    KeepOldTerm,
    SinglePoll,
    FixedBound,

    AdmitWithoutCommit,
}

/// Four bits for each entry, the first entry lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u64);

impl Log {
    pub fn get_length(self) -> u8 {
        (u64::BITS - self.0.leading_zeros()).div_ceil(4) as u8
    }

    /// Returns the last term and the length.
    pub fn get_position(self) -> (u8, u8) {
        ((self.0 >> (4 * self.get_length().saturating_sub(1))) as u8, self.get_length())
    }

    fn with_entry(self, term: u8) -> Self {
        assert!(term < 16);
        Self(self.0 | u64::from(term) << (4 * self.get_length()))
    }

    fn get_prefix(self, length: u8) -> Self {
        Self(self.0 & ((1 << (4 * length)) - 1))
    }

    pub fn starts_with(self, prefix: Self) -> bool {
        self.get_prefix(prefix.get_length()) == prefix
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Follower,
    /// A voter that forgets its vote is counted once.
    Candidate {
        voters: u8,
    },
    Leader {
        matched: [u8; MAX_VOTER_COUNT],
        nonce_indexes: [u8; MAX_VOTER_COUNT],
    },
}

/// The first three fields are sets of voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Poll {
    pub answered: u8,
    /// Answered this poll, and has not restarted since.
    unchanged: u8,
    /// Answers this poll with the incarnation that answered the previous one.
    confirmed: u8,
    highest_term: u8,
    best_position: (u8, u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Recovery {
    pub poll: Poll,
    bound: Option<(u8, u8)>,
    /// A leader's term and checkpoint, in flight.
    admission: Option<(u8, Log)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub term: u8,
    has_voted: bool,
    pub log: Log,
    pub role: Role,
    pub recovery: Option<Recovery>,
}

impl Node {
    /// The peer at `order[index]` gets `index`; the others are forgotten.
    fn renumber_peers(mut self, order: &[usize]) -> Self {
        let renumber_set = |set: &mut u8| {
            *set = order.iter().enumerate().map(|(new, old)| (*set >> old & 1) << new).sum()
        };
        match &mut self.role {
            Role::Follower => {}
            Role::Candidate { voters } => renumber_set(voters),
            Role::Leader { matched, nonce_indexes } => {
                for values in [matched, nonce_indexes] {
                    *values =
                        std::array::from_fn(|new| order.get(new).map_or(0, |old| values[*old]));
                }
            }
        }
        if let Some(Recovery { poll, .. }) = &mut self.recovery {
            [&mut poll.answered, &mut poll.unchanged, &mut poll.confirmed]
                .into_iter()
                .for_each(renumber_set);
        }
        self
    }

    fn runs_raft(&self) -> bool {
        self.recovery.is_none_or(|recovery| recovery.bound.is_some())
    }

    fn observe_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
    }

    fn is_bound_reached(&self, log: Log) -> bool {
        self.runs_raft()
            && self.recovery.and_then(|recovery| recovery.bound) <= Some(log.get_position())
    }

    fn finish_recovery(&mut self) {
        if self.is_bound_reached(self.log) {
            self.recovery = None;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group {
    pub nodes: [Node; MAX_VOTER_COUNT],
    pub committed: Log,
    /// Two entries committed at one index, a new leader lacked a commit, or a term had two leaders.
    pub is_violated: bool,
    pub campaign_count: u8,
    pub fault_count: u8,
    pub admission_count: u8,
}

impl Group {
    /// Renumbers the nodes, so that most states that differ only in numbering become equal.
    pub fn sort_nodes(mut self, voter_count: usize) -> Self {
        let mut order: [usize; MAX_VOTER_COUNT] = std::array::from_fn(|index| index);
        let keys = order.map(|index| {
            let references = self.nodes.map(|node| node.renumber_peers(&[index]));
            let mut sorted = references;
            sorted.sort_unstable();
            (references[index], sorted)
        });
        order[..voter_count].sort_by_key(|index| &keys[*index]);
        self.nodes = order.map(|index| self.nodes[index].renumber_peers(&order));
        self
    }
}

/// What one node does; the index is the other node's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign,
    RequestVote(usize),
    Lead,
    BecomeFollower,
    Append(usize),
    Commit,
    ProposeNonce(usize),
    InstallAdmission,
    Poll(usize),
    FinishPoll,
    /// The process restarts.
    Restart,
    /// The runtime record is lost.
    Reboot,
    /// The disk returns to when the log had this length.
    RollBack(u8),
}

#[derive(Clone, Copy)]
pub struct Protocol {
    pub voter_count: usize,
    pub simplification: Option<Simplification>,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    fn uses(&self, simplification: Simplification) -> bool {
        self.simplification == Some(simplification)
    }

    /// Returns `None` if the step is not enabled.
    pub fn apply_step(&self, mut group: Group, index: usize, step: Step) -> Option<Group> {
        let mut node = group.nodes[index];
        match step {
            Step::Restart | Step::Reboot | Step::RollBack(_) => {
                return self.apply_fault(group, index, step);
            }
            Step::Campaign | Step::RequestVote(_) | Step::Lead => {
                self.step_election(&mut group, index, &mut node, step)?
            }
            Step::InstallAdmission | Step::Poll(_) | Step::FinishPoll => {
                self.step_recovery(&mut group, &mut node, step)?
            }
            _ => self.step_leader(&mut group, &mut node, step)?,
        }
        group.nodes[index] = node;
        Some(group)
    }

    fn step_election(
        &self,
        group: &mut Group,
        index: usize,
        node: &mut Node,
        step: Step,
    ) -> Option<()> {
        match (step, &mut node.role) {
            (Step::Campaign, Role::Follower | Role::Candidate { .. }) => {
                require(
                    node.recovery.is_none()
                        || node.runs_raft() && self.uses(Simplification::CampaignBelowBound),
                )?;
                (node.term, node.has_voted) = (node.term + 1, true);
                node.role = Role::Candidate { voters: 1 << index };
                group.campaign_count += 1;
            }
            (Step::RequestVote(other), Role::Candidate { voters }) => {
                let voter = &mut group.nodes[other];
                require(voter.is_bound_reached(node.log))?;
                voter.observe_term(node.term);
                if voter.term == node.term
                    && !voter.has_voted
                    && node.log.get_position() >= voter.log.get_position()
                {
                    voter.has_voted = true;
                    *voters |= 1 << other;
                }
                node.observe_term(voter.term);
            }
            (Step::Lead, Role::Candidate { voters }) => {
                require(voters.count_ones() as usize * 2 > self.voter_count)?;
                let is_rival = |other: &Node| {
                    other.term == node.term && matches!(other.role, Role::Leader { .. })
                };
                group.is_violated |= group.nodes.iter().any(is_rival)
                    || node.term >= group.committed.get_position().0
                        && !node.log.starts_with(group.committed);
                node.role =
                    Role::Leader { matched: Default::default(), nonce_indexes: Default::default() };
                node.log = node.log.with_entry(node.term);
                node.recovery = None;
            }
            _ => return None,
        }
        Some(())
    }

    fn step_leader(&self, group: &mut Group, node: &mut Node, step: Step) -> Option<()> {
        let Role::Leader { matched, nonce_indexes } = &mut node.role else { return None };
        match step {
            Step::Append(other) => {
                let follower = &mut group.nodes[other];
                require(follower.runs_raft() && follower.term <= node.term)?;
                follower.observe_term(node.term);
                follower.role = Role::Follower;
                let mut prefixes =
                    (1..=node.log.get_length()).map(|length| node.log.get_prefix(length));
                let missing = prefixes.find(|prefix| !follower.log.starts_with(*prefix));
                // The library panics if a follower lacks an entry that it has acknowledged.
                group.is_violated |=
                    missing.is_some_and(|prefix| prefix.get_length() <= matched[other]);
                follower.log = missing.unwrap_or(follower.log);
                matched[other] = missing.unwrap_or(node.log).get_length();
                follower.finish_recovery();
            }
            Step::Commit => {
                let is_replicated = |length: &u8| {
                    (matched.iter().filter(|matched| *matched >= length).count() + 1) * 2
                        > self.voter_count
                };
                let log = node.log.get_prefix((1..=node.log.get_length()).rfind(is_replicated)?);
                require(log.get_position().0 == node.term)?;
                if log.starts_with(group.committed) {
                    group.committed = log;
                }
                group.is_violated |= !group.committed.starts_with(log);
                for (index, other) in nonce_indexes.iter_mut().zip(&mut group.nodes) {
                    if (1..=log.get_length()).contains(index) {
                        *index = 0;
                        other
                            .recovery
                            .iter_mut()
                            .for_each(|recovery| recovery.admission = Some((node.term, log)));
                    }
                }
            }
            Step::ProposeNonce(other) => {
                require(!group.nodes[other].runs_raft() && nonce_indexes[other] == 0)?;
                group.admission_count += 1;
                node.log = node.log.with_entry(node.term);
                nonce_indexes[other] = node.log.get_length();
                matched[other] = 0;
                if self.uses(Simplification::AdmitWithoutCommit) {
                    group.nodes[other].recovery.as_mut()?.admission = Some((node.term, node.log));
                }
            }
            _ => node.role = Role::Follower,
        }
        Some(())
    }

    fn step_recovery(&self, group: &mut Group, node: &mut Node, step: Step) -> Option<()> {
        let recovery = node.recovery.as_mut()?;
        let (poll, peer_count) = (&mut recovery.poll, self.voter_count as u32 - 1);
        match step {
            Step::Poll(other) => {
                let peer = &mut group.nodes[other];
                // Only a leader that has stepped down answers.
                if matches!(peer.role, Role::Leader { .. }) {
                    peer.role = Role::Follower;
                }
                require(poll.answered & 1 << other == 0)?;
                require(recovery.bound.is_none() || !self.uses(Simplification::FixedBound))?;
                poll.answered |= 1 << other;
                poll.unchanged |= 1 << other;
                if poll.confirmed.count_ones() == peer_count
                    || self.uses(Simplification::SinglePoll)
                {
                    poll.highest_term = poll.highest_term.max(peer.term);
                    poll.best_position = poll.best_position.max(peer.log.get_position());
                } else if poll.answered.count_ones() == peer_count {
                    *poll = Poll { confirmed: poll.unchanged, ..Poll::default() };
                }
            }
            Step::FinishPoll => {
                require(poll.answered.count_ones() == peer_count)?;
                let poll =
                    std::mem::replace(poll, Poll { confirmed: poll.unchanged, ..Poll::default() });
                if poll.confirmed == poll.answered || self.uses(Simplification::SinglePoll) {
                    if recovery.bound.is_none() && !self.uses(Simplification::KeepOldTerm) {
                        (node.term, node.has_voted) = (poll.highest_term.max(node.term) + 1, true);
                    }
                    let bound = Some(poll.best_position.max(node.log.get_position()));
                    *recovery = Recovery { bound, ..Recovery::default() };
                    node.finish_recovery();
                }
            }
            _ => {
                let (term, log) = recovery.admission.filter(|_| recovery.bound.is_none())?;
                *node = Node { term: term.max(node.term), has_voted: true, log, ..Node::default() };
            }
        }
        Some(())
    }

    /// Any fault is allowed that leaves one copy of the committed log.
    fn apply_fault(&self, mut group: Group, index: usize, step: Step) -> Option<Group> {
        let node = &mut group.nodes[index];
        let was_leader = matches!(std::mem::take(&mut node.role), Role::Leader { .. });
        let is_current = match step {
            Step::Restart => {
                node.recovery?.bound.is_some() && self.uses(Simplification::EarlyRuntimeRecord)
            }
            Step::RollBack(length) => {
                node.log = node.log.get_prefix(length);
                (node.term, node.has_voted) = (node.log.get_position().0, false);
                was_leader && self.uses(Simplification::LeaderWritesNoRuntimeRecord)
            }
            _ => false,
        };
        node.recovery = (!is_current).then(Recovery::default);
        for other in &mut group.nodes {
            if let Role::Leader { nonce_indexes, .. } = &mut other.role {
                nonce_indexes[index] = 0;
            }
            if let Some(Recovery { poll, .. }) = &mut other.recovery {
                poll.unchanged &= !(1 << index);
                poll.confirmed &= poll.answered | !(1 << index);
            }
        }
        group.fault_count += 1;
        group.nodes.iter().any(|node| node.log.starts_with(group.committed)).then_some(group)
    }
}
