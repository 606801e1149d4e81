//! A voter's side of the lease that lets one bridge at a time transmit on a radio line. Control nodes
//! and bridges are voters. See `journal/radio-leases.md` for the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_routing::{NodeId, UserId};
use serde::{Deserialize, Serialize};

use crate::time::LocalTime;

/// A vote counts for this long after its request was sent.
pub const VOTE_DURATION: Duration = Duration::from_millis(2000);
/// A voter gives no other bridge its vote for this long after a request arrived. The excess over
/// `VOTE_DURATION` covers differing clock rates, and packets on their way to the radio.
pub const PROMISE_DURATION: Duration = Duration::from_millis(2500);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// Identifies one start of the bridge.
    pub run: u32,
    /// Increases with each request of a run.
    pub sequence: u64,
    /// The users of the radio lines. The bridge has stopped counting its votes for all others.
    pub lines: BTreeSet<UserId>,
}

struct Promise {
    holder: (NodeId, u32),
    sequence: u64,
    expires_at: LocalTime,
}

pub struct LeaseVoter {
    /// Promises are not stored, so those of the previous run must expire first.
    first_vote_at: LocalTime,
    promises: BTreeMap<UserId, Promise>,
}

impl LeaseVoter {
    pub fn new(now: LocalTime) -> Self {
        Self { first_vote_at: now + PROMISE_DURATION, promises: BTreeMap::new() }
    }

    /// Returns the lines of `request` for which `bridge` gets this vote.
    pub fn handle_request(
        &mut self,
        now: LocalTime,
        bridge: NodeId,
        request: &LeaseRequest,
    ) -> BTreeSet<UserId> {
        let (holder, expires_at) = ((bridge, request.run), now + PROMISE_DURATION);
        self.promises.retain(|line, promise| {
            let is_released = promise.holder == holder
                && promise.sequence < request.sequence
                && !request.lines.contains(line);
            now < promise.expires_at && !is_released
        });
        let lines = request.lines.iter().copied().filter(|_| now >= self.first_vote_at);
        let granted = lines.filter(|line| {
            let promise =
                self.promises.entry(*line).or_insert(Promise { holder, sequence: 0, expires_at });
            if promise.holder == holder {
                (promise.sequence, promise.expires_at) =
                    (promise.sequence.max(request.sequence), expires_at);
            }
            promise.holder == holder
        });
        granted.collect()
    }
}
