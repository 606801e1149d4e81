//! Decides when a relay whose disk may be old has regained each revision that it has confirmed, and
//! what it serves until then. See `journal/relay-rollback.md`.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::Revision;

/// The time to hear from each running node. Only then do stored routes carry voice.
const DISCOVERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// Replaces `DISCOVERY_TIMEOUT` while routes are known to be missing.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Recovery {
    started_at: LocalTime,
    /// The disk had no routes, so it may have lost a revision that this relay confirmed.
    has_started_empty: bool,
    /// The least revision that is known to include each one that this relay has confirmed.
    target: Option<Revision>,
    applied: Option<Revision>,
    /// The greatest revision that another node has advertised.
    advertised: Option<Revision>,
    has_timed_out: bool,
}

impl Recovery {
    /// `is_current` says whether `stored` is the last revision that this relay has written.
    pub fn new(now: LocalTime, stored: Option<Revision>, is_current: bool) -> Self {
        Self {
            started_at: now,
            has_started_empty: stored.is_none(),
            target: stored.filter(|_| is_current),
            applied: None,
            advertised: None,
            has_timed_out: false,
        }
    }

    pub fn is_current(&self) -> bool {
        self.applied.is_some_and(|applied| self.is_current_at(applied))
    }

    pub fn is_current_at(&self, revision: Revision) -> bool {
        self.target.is_some_and(|target| target <= revision)
    }

    pub fn has_started_empty(&self) -> bool {
        self.has_started_empty
    }

    /// Returns whether the relay has stopped waiting for the nodes that it has not heard.
    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out
    }

    pub fn may_forward(&self) -> bool {
        self.is_current() || self.has_timed_out
    }

    /// Returns whether this call has made `may_forward` true.
    pub fn check_timeout(&mut self, now: LocalTime) -> bool {
        let lacks_routes = self.has_started_empty || self.applied < self.advertised;
        let timeout = if lacks_routes { CATCH_UP_TIMEOUT } else { DISCOVERY_TIMEOUT };
        let is_due = !self.may_forward() && now - self.started_at >= timeout;
        self.has_timed_out |= is_due;
        is_due
    }

    pub fn record_advertisement(&mut self, revision: Revision) {
        self.advertised = self.advertised.max(Some(revision));
    }

    /// Returns whether `revision` has become the target.
    pub fn offer_target(&mut self, revision: Revision) -> bool {
        let is_accepted = !self.is_current() && !self.is_current_at(revision);
        if is_accepted {
            self.target = Some(revision);
        }
        is_accepted
    }

    pub fn record_application(&mut self, revision: Revision) {
        if self.is_current() {
            // Verified routes may be older than the unverified ones that they replace.
            self.target = self.target.min(Some(revision));
        }
        self.applied = Some(revision);
    }
}
