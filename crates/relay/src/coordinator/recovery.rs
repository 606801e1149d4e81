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
    pub started_at: LocalTime,
    /// The disk had no routes, so it may have lost a revision that this relay confirmed.
    has_started_empty: bool,
    /// The least revision that is known to include each one that this relay has confirmed.
    target: Option<Revision>,
    applied: Option<Revision>,
    /// The greatest revision that another node has advertised.
    advertised: Option<Revision>,
    /// The greatest revision of a view that a headset has presented.
    presented: Option<Revision>,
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
            presented: None,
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

    /// Returns whether a control minority may end recovery: the wait is over, and nothing shows a lag.
    pub fn accepts_minority(&self) -> bool {
        self.has_timed_out && self.applied >= self.advertised.max(self.presented)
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

    pub fn record_view(&mut self, revision: Option<Revision>) {
        self.presented = self.presented.max(revision);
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

#[test]
fn waits_longer_for_missing_routes_and_accepts_no_minority_that_a_view_contradicts() {
    let [old, new] = [1, 2].map(|version| Revision::new(1, version));
    for (stored, advertised, presented, timeout, expected) in [
        (Some(old), old, old, DISCOVERY_TIMEOUT, true),
        (Some(old), old, new, DISCOVERY_TIMEOUT, false),
        (Some(old), new, old, CATCH_UP_TIMEOUT, false),
        (None, old, old, CATCH_UP_TIMEOUT, true),
        (None, old, new, CATCH_UP_TIMEOUT, false),
    ] {
        let start = LocalTime::MIN_START;
        let mut recovery = Recovery::new(start, stored, false);
        recovery.record_application(old);
        recovery.record_advertisement(advertised);
        recovery.record_view(Some(presented));
        recovery.check_timeout(start + (timeout - Duration::from_millis(1)));
        assert!(!recovery.may_forward() && !recovery.accepts_minority());
        assert!(recovery.check_timeout(start + timeout) && recovery.may_forward());
        assert_eq!(recovery.accepts_minority(), expected);
    }
}
