//! Batches the deltas that concern only other sites.
//!
//! Each relay gets every delta, and pays for a disk sync, a message to each subscriber and a new
//! snapshot in each forwarder. With many sites, few deltas need that at once. See
//! `journal/relay-scale.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{AppliedBatch, UserId};

use super::Coordinator;
use super::peers::Scope;
use super::timers::Timer;

/// Counted from the previous release, so a change after a quiet period never waits.
pub(super) const MAX_DEFERRAL: Duration = Duration::from_millis(250);

impl Coordinator {
    /// Releases the received deltas now or later. Those before `first_new_index` were already
    /// deferred.
    pub(super) fn schedule_release(&mut self, now: LocalTime, first_new_index: usize) {
        let release_at = self.replica.released_at + MAX_DEFERRAL;
        let mut new_deltas = self.replica.deferred.iter().skip(first_new_index);
        if now >= release_at
            || !self.readiness.is_current
            || new_deltas.any(|(batch, _)| self.concerns_site(batch))
        {
            self.release_deltas(now);
        } else {
            self.timers.schedule(Timer::Release, release_at);
        }
    }

    /// Called when a user's presence at this site changes, which a deferred delta may concern.
    pub(super) fn expedite_release(&mut self, now: LocalTime) {
        if !self.replica.deferred.is_empty() {
            self.timers.schedule(Timer::Release, now);
        }
    }

    /// Passes the deferred deltas to the disk, the subscribers and then the forwarders.
    pub(super) fn release_deltas(&mut self, now: LocalTime) {
        self.timers.cancel(Timer::Release);
        self.replica.release_deltas(now);
        self.update_subscribers(now);
        self.publish_revisions(now);
    }

    fn concerns_site(&self, AppliedBatch { snapshot, affected, .. }: &AppliedBatch) -> bool {
        let is_tracked = |channel| self.channels.is_tracked(channel);
        let concerns_user = |id: &UserId| {
            self.compute_presence(*id, Scope::Remote).is_some()
                || snapshot.users.get(id).is_some_and(|user| {
                    user.site == self.peers.own_site
                        || user.channels.iter().copied().any(is_tracked)
                })
        };
        affected.topology
            || affected.channels.iter().copied().any(is_tracked)
            || affected.users.iter().any(concerns_user)
    }
}
