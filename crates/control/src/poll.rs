//! The two polls from which a recovering node derives a lower bound for its log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quayvox_routing::NodeId;

use crate::store::RESTORED_TERM;
use crate::wire::{BackupId, LogPosition, PollReply};

pub(crate) struct PollResult {
    pub highest_term: u64,
    pub bound: LogPosition,
    /// The first voter whose log is at `bound`, and which can therefore win an election.
    pub best_voter: Option<NodeId>,
    /// The local log is a restored backup, and the best log is not that backup.
    pub has_superseded_backup: bool,
    /// A majority was recovering, so every copy of a committed entry may be gone.
    pub may_have_lost_commits: bool,
    /// A majority of the disks is known to be empty or damaged.
    pub has_lost_majority: bool,
    /// The voters with no damage can elect a leader by themselves.
    pub has_undamaged_majority: bool,
    /// The result depends on the operator's confirmation.
    pub is_forced: bool,
    /// The voters that remain are no majority, so the excluded ones must be expelled.
    pub needs_rebuild: bool,
}

/// An operator's consent to lose acknowledged changes.
#[derive(Default)]
pub(crate) struct Confirmation {
    /// The voters that the operator has declared lost.
    pub excluded: BTreeSet<NodeId>,
    pub min_lineage: u32,
    /// No relay heard an excluded voter.
    pub allows_rebuild: bool,
}

pub(crate) enum PollProgress {
    Waiting,
    NextPollStarted,
    Finished(PollResult),
}

#[derive(Default)]
pub(crate) struct Poller {
    pub nonce: u64,
    /// Includes this node's own.
    replies: BTreeMap<NodeId, PollReply>,
    /// The incarnation ids in the previous complete poll.
    previous: BTreeMap<NodeId, u64>,
}

/// Of restored backups, the one that a node already serves is best, and otherwise the newest.
fn get_log_rank(reply: &PollReply) -> (LogPosition, Option<(bool, &BackupId)>) {
    (reply.position, reply.backup.as_ref().map(|backup| (!reply.is_recovering, backup)))
}

impl Poller {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, ..Self::default() }
    }

    pub fn restart_polls(&mut self) {
        *self = Self::new(self.nonce.wrapping_add(1));
    }

    pub fn record_reply(&mut self, node: NodeId, reply: PollReply) {
        if reply.nonce == self.nonce {
            self.replies.insert(node, reply);
        }
    }

    pub fn forget_reply(&mut self, node: NodeId) {
        self.replies.remove(&node);
    }

    pub fn has_reply(&self, node: NodeId) -> bool {
        self.replies.contains_key(&node)
    }

    fn collect_from_best_logs(&self, get_nodes: fn(&PollReply) -> &[u32]) -> BTreeSet<NodeId> {
        let best = self.replies.values().map(get_log_rank).max();
        let replies = self.replies.values().filter(|reply| Some(get_log_rank(reply)) == best);
        replies.flat_map(get_nodes).map(|node| NodeId(*node)).collect()
    }

    /// Returns the voters according to the best logs, which an old disk may not know.
    pub fn collect_voters(&self) -> BTreeSet<NodeId> {
        self.collect_from_best_logs(|reply| &reply.voters)
    }

    pub fn collect_listed_nodes(&self) -> BTreeSet<NodeId> {
        self.collect_from_best_logs(|reply| &reply.listed_nodes)
    }

    pub fn evaluate_replies(
        &mut self,
        local: NodeId,
        reachable_peers: impl Iterator<Item = NodeId>,
        confirmation: Option<&Confirmation>,
    ) -> PollProgress {
        let voters = self.collect_voters();
        let is_included = |node: &&NodeId| {
            confirmation.is_none_or(|confirmation| !confirmation.excluded.contains(node))
        };
        let replies =
            voters.iter().filter(is_included).map(|node| Some((*node, self.replies.get(node)?)));
        let Some(replies) =
            replies.collect::<Option<BTreeMap<_, _>>>().filter(|_| voters.contains(&local))
        else {
            return PollProgress::Waiting;
        };
        let incarnations = replies.iter().map(|(node, reply)| (*node, reply.incarnation)).collect();
        let current_count = replies.values().filter(|reply| !reply.is_recovering).count();
        let may_have_lost_commits = (voters.len() - current_count) * 2 > voters.len();
        // The lost commits may have made any other control node a voter.
        let mut others = self.collect_listed_nodes().into_iter().chain(reachable_peers);
        if may_have_lost_commits && others.any(|node| is_included(&&node) && !self.has_reply(node))
        {
            return PollProgress::Waiting;
        }
        let count_replies = |predicate: fn(&PollReply) -> bool| {
            replies.values().filter(|reply| predicate(reply)).count()
        };
        // A restored disk has lost its log too. Restoring a majority is the operator's consent.
        let restored_count = count_replies(|reply| {
            !reply.has_lost_data && (reply.backup.is_some() || reply.position.term == RESTORED_TERM)
        });
        let lost_count = count_replies(|reply| reply.has_lost_data) + restored_count;
        let has_lost_majority = lost_count * 2 > voters.len() && restored_count * 2 <= voters.len();
        let is_forced = confirmation
            .is_some_and(|confirmation| has_lost_majority || !confirmation.excluded.is_empty());
        let usable = replies.iter().filter(|(_, reply)| is_forced || !reply.is_damaged);
        let best = usable
            .min_by_key(|(_, reply)| (Reverse(get_log_rank(reply)), reply.lost_segment_count));
        let result = PollResult {
            highest_term: replies.values().map(|reply| reply.term).max().unwrap_or(0),
            bound: best.map(|(_, reply)| reply.position).unwrap_or_default(),
            best_voter: best.map(|(node, _)| *node),
            has_superseded_backup: replies.get(&local).zip(best).is_some_and(|(own, (_, best))| {
                own.position.term == RESTORED_TERM && own.backup != best.backup
            }),
            may_have_lost_commits,
            has_lost_majority,
            has_undamaged_majority: count_replies(|reply| !reply.is_damaged) * 2 > voters.len(),
            is_forced,
            needs_rebuild: replies.len() * 2 <= voters.len()
                && confirmation.is_some_and(|confirmation| confirmation.allows_rebuild),
        };
        let is_confirmed = self.previous == incarnations;
        self.restart_polls();
        if is_confirmed {
            return PollProgress::Finished(result);
        }
        self.previous = incarnations;
        PollProgress::NextPollStarted
    }
}
