//! Chooses the primary and the standby among the attached relays, and makes the other sessions dormant.

use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::access::{DORMANT_SESSION_TIMEOUT, SESSION_TIMEOUT};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;
use rand::RngExt;

use super::dialer::RACE_DELAY;
use super::{Connections, RelaySession};
use crate::Event;
use crate::outputs::Outputs;

/// Headsets return to a restarted relay at random times in this range, so its load rises gradually.
const REBALANCE_DELAY: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(40);
/// A replaced session stays active this long, for the frames that are in flight.
const CLOSE_DELAY: Duration = Duration::from_millis(500);

impl Connections {
    /// Returns the reasons to avoid `session`, the most severe first. A lesser value is better.
    pub(super) fn get_penalty(&self, session: &RelaySession) -> [bool; 4] {
        [
            session.is_draining,
            session.site != self.sites.site,
            session.is_isolated,
            session.is_slow(),
        ]
    }

    /// Returns the best live session, other than the one with `excluded`.
    fn find_best_session(&self, now: LocalTime, excluded: Option<NodeId>) -> Option<&RelaySession> {
        let candidates = self.iter_active().filter(|session| Some(session.node) != excluded);
        candidates
            .filter(|session| session.path.is_live(now))
            .min_by_key(|session| (self.get_penalty(session), self.sites.get_rank(session.node)))
    }

    /// Returns whether `candidate`, which is live, takes over the role of `current`.
    fn should_replace(
        &self,
        now: LocalTime,
        current: &RelaySession,
        candidate: &RelaySession,
    ) -> bool {
        let silent_duration = current.path.get_unanswered_duration(now);
        let get_order = |session: &RelaySession| {
            let rank = self.is_rebalancing(now).then(|| self.sites.get_rank(session.node));
            (self.get_penalty(session), rank)
        };
        // The survivor of two relays reports isolation before the other one is known to be dead.
        let is_confirmed =
            current.is_draining || candidate.path.pong_at >= current.path.datagram_at;
        // A draining relay exits when it has no other relay left to hand over to.
        let is_leaving = current.is_draining && candidate.site != current.site;
        current.path.has_failed()
            || (current.is_reset && !candidate.is_reset)
            || (current.path.is_silent(now) && now - candidate.attached_at < silent_duration)
            || ((candidate.path.is_synchronized() || is_leaving)
                && is_confirmed
                && get_order(candidate) < get_order(current))
    }

    /// Returns the session for a role that `current` holds.
    fn select_session(
        &self,
        now: LocalTime,
        current: Option<NodeId>,
        excluded: Option<NodeId>,
    ) -> Option<&RelaySession> {
        let current = current.filter(|_| current != excluded);
        let current = self.iter_active().find(|session| Some(session.node) == current);
        self.find_best_session(now, excluded)
            .filter(|best| current.is_none_or(|current| self.should_replace(now, current, best)))
            .or(current)
    }

    /// Returns whether the first relay in rendezvous order is about to become live.
    fn is_first_choice_pending(&self, now: LocalTime) -> bool {
        let is_overdue = self.iter_active().any(|session| now - session.attached_at > RACE_DELAY);
        let first_choice = self.sites.ranked_relays.first().filter(|_| !is_overdue);
        first_choice.is_some_and(|&node| match self.find_session(node) {
            Some(session) => session.is_working(now) && !session.path.is_live(now),
            None => self.relays.get_relay(node).is_pending(now),
        })
    }

    pub(super) fn is_rebalancing(&self, now: LocalTime) -> bool {
        !self.has_been_balanced || self.rebalance_at.is_some_and(|time| time <= now)
    }

    pub(super) fn assign_roles(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let Some(primary) = self.select_session(now, self.primary, None) else {
            self.standby = None;
            return;
        };
        let (node, site) = (primary.node, primary.site);
        if self.primary.is_none() && self.is_first_choice_pending(now) {
            return;
        }
        let standby = self
            .select_session(now, self.standby, Some(node))
            .filter(|standby| standby.site == site && !standby.path.has_failed())
            .filter(|standby| !standby.is_draining || primary.is_draining)
            .map(|standby| standby.node);
        if Some(node) != self.primary || standby.is_some() && standby != self.standby {
            self.announce_change(now);
        }
        if self.primary != Some(node) {
            outputs.emit_event(Event::PrimaryChanged { previous: self.primary, current: node });
        }
        let (previous, had_standby) = ((self.primary, self.standby), self.standby.is_some());
        (self.primary, self.standby) = (Some(node), standby);
        if previous != (self.primary, self.standby) {
            self.announce_roles_to_dormant(now);
        }
        for session in &mut self.sessions {
            let is_alone = session.node == node && standby.is_none();
            session.path.is_last_of_site =
                is_alone && (had_standby || session.path.is_last_of_site);
        }
        if self.sites.set_serving_site(site, outputs) {
            self.link.estimator.reset_round_trip();
        }

        let mut roles = self.sites.ranked_relays.iter().zip([self.primary, self.standby]);
        if roles.all(|(expected, actual)| Some(*expected) == actual) {
            self.rebalance_at = None;
            self.has_been_balanced |= self.is_ready();
        } else if self.rebalance_at.is_none() {
            self.postpone_rebalance(now);
        }
    }

    pub(super) fn postpone_rebalance(&mut self, now: LocalTime) {
        self.rebalance_at = Some(now + self.rng.random_range(REBALANCE_DELAY));
    }

    /// Makes each session that has had no role for `CLOSE_DELAY` dormant, or closes it.
    pub(super) fn retire_unused_sessions(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let roles = [self.primary, self.standby];
        let is_served = self
            .get_primary()
            .is_some_and(|primary| primary.path.is_synchronized() && !primary.path.is_silent(now));
        for session in self.sessions.iter_mut().take_while(|session| !session.is_dormant) {
            // A failed relay may only be paused, so its session stays active until it is replaced.
            let is_unused = !roles.contains(&Some(session.node))
                && if session.path.is_silent(now) {
                    self.standby.is_some()
                        || is_served
                            && (session.is_discovery || self.sites.serving_site != session.site)
                } else {
                    self.primary.is_some() && session.path.is_synchronized()
                };
            session.closes_at = is_unused.then(|| session.closes_at.unwrap_or(now + CLOSE_DELAY));
            if session.closes_at.is_some_and(|time| time <= now) {
                if session.is_discovery && session.path.is_silent(now) {
                    self.sites.queue_next_discovery(session.node);
                }
                // It may be slow or isolated, and must not be activated again at once to rebalance.
                let retry_at = &mut self.relays.edit_relay(session.node).retry_at;
                *retry_at =
                    (*retry_at).max(now + CLOSE_DELAY * 4 * (!session.path.is_silent(now)).into());
                session.is_dormant = true;
                session.path.announce_change(now);
            }
        }
        self.sessions.sort_by_key(|session| session.is_dormant);
        self.close_sessions(outputs, |session| {
            // Such a relay makes a silent session dormant, and the next ping activates it.
            let timeout =
                if session.accepts_dormant { DORMANT_SESSION_TIMEOUT } else { SESSION_TIMEOUT };
            session.path.get_unanswered_duration(now) > timeout
                || session.is_dormant && !session.accepts_dormant
        });
    }
}
