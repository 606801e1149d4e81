//! Each forwarder's copy of the health of the site's other relays.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

use crate::worker::{Condition, PeerHealth};

const MONITOR_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// After a relay's return, sessions get their turn to attach this far apart, by index. One cell
/// can carry that rate of attachments beside its speech.
const RETURN_INTERVAL: Duration = Duration::from_millis(100);
/// The turns repeat after about one cell's sessions, so that all end within 8 s.
const RETURN_TURN_COUNT: u32 = 73;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PartnerIndex(u16);

struct Partner {
    node: NodeId,
    health: PeerHealth,
    renew_monitor_at: LocalTime,
}

impl Partner {
    fn has_failed(&self) -> bool {
        self.health.condition == Condition::Failed
    }
}

#[derive(Default)]
pub(super) struct Partners {
    partners: Vec<Partner>,
    /// Relays that the trunk worker must monitor.
    pub monitor_requests: Vec<NodeId>,
    pub is_isolated: bool,
    /// When a partner returned, unless one has failed since.
    returned_at: Option<LocalTime>,
}

impl Partners {
    pub fn find_index(&self, node: NodeId) -> Option<PartnerIndex> {
        let index = self.partners.iter().position(|partner| partner.node == node)?;
        u16::try_from(index).ok().map(PartnerIndex)
    }

    /// Returns the id of a partner that is at most `Condition::Stalled`, and keeps it monitored.
    pub fn find_healthy_node(&mut self, now: LocalTime, index: PartnerIndex) -> Option<NodeId> {
        let condition = self.check_condition(now, index);
        (condition <= Condition::Stalled).then(|| self.partners[usize::from(index.0)].node)
    }

    /// Returns the partner's index and previous condition.
    pub fn set_health(
        &mut self,
        now: LocalTime,
        node: NodeId,
        health: PeerHealth,
    ) -> (PartnerIndex, Condition) {
        let index = self.find_index(node).unwrap_or_else(|| {
            self.partners.push(Partner { node, health, renew_monitor_at: LocalTime::default() });
            PartnerIndex(self.partners.len() as u16 - 1)
        });
        let partner = &mut self.partners[usize::from(index.0)];
        let had_failed = partner.has_failed();
        let previous = std::mem::replace(&mut partner.health, health);
        if partner.has_failed() != had_failed {
            self.returned_at = had_failed.then_some(now);
        }
        (index, previous.condition)
    }

    /// Returns `Pong::defers_standby` for the session with `session_index`.
    pub fn defers_standby(&self, now: LocalTime, session_index: u32) -> bool {
        match self.returned_at {
            Some(time) => now < time + RETURN_INTERVAL * (session_index % RETURN_TURN_COUNT),
            None => !self.partners.is_empty() && self.partners.iter().all(Partner::has_failed),
        }
    }

    pub fn get_health(&self, index: PartnerIndex) -> &PeerHealth {
        &self.partners[usize::from(index.0)].health
    }

    /// Returns the partner's condition, and keeps it monitored.
    #[inline]
    pub fn check_condition(&mut self, now: LocalTime, index: PartnerIndex) -> Condition {
        let partner = &mut self.partners[usize::from(index.0)];
        if now >= partner.renew_monitor_at {
            partner.renew_monitor_at = now + MONITOR_RENEWAL_INTERVAL;
            self.monitor_requests.push(partner.node);
        }
        partner.health.condition
    }
}
