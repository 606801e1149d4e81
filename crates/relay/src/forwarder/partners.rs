//! Each forwarder's copy of the health of the site's other relays.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::NodeId;

const MONITOR_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// After a relay's return, sessions get their turn to attach this far apart, by index. One cell
/// can carry that rate of attachments beside its speech.
const RETURN_INTERVAL: Duration = Duration::from_millis(100);
/// The turns repeat after about one cell's sessions, so that all end within 8 s.
const RETURN_TURN_COUNT: u32 = 73;

#[derive(Clone, Copy)]
pub(super) struct PartnerIndex(u16);

struct Partner {
    node: NodeId,
    has_failed: bool,
    renew_monitor_at: LocalTime,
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

    /// Like `check_failure`, but returns the id of a partner that has not failed.
    pub fn find_healthy_node(&mut self, now: LocalTime, index: PartnerIndex) -> Option<NodeId> {
        (!self.check_failure(now, index)).then(|| self.partners[usize::from(index.0)].node)
    }

    /// Returns whether the partner was healthy, and has now failed.
    pub fn set_health(&mut self, now: LocalTime, node: NodeId, has_failed: bool) -> bool {
        if let Some(PartnerIndex(index)) = self.find_index(node) {
            let partner = &mut self.partners[usize::from(index)];
            if partner.has_failed != has_failed {
                self.returned_at = (!has_failed).then_some(now);
            }
            return !std::mem::replace(&mut partner.has_failed, has_failed) && has_failed;
        }
        self.partners.push(Partner { node, has_failed, renew_monitor_at: LocalTime::default() });
        false
    }

    /// Returns `Pong::defers_standby` for the session with `session_index`.
    pub fn defers_standby(&self, now: LocalTime, session_index: u32) -> bool {
        match self.returned_at {
            Some(time) => now < time + RETURN_INTERVAL * (session_index % RETURN_TURN_COUNT),
            None => {
                !self.partners.is_empty() && self.partners.iter().all(|partner| partner.has_failed)
            }
        }
    }

    pub fn has_failed(&self, index: PartnerIndex) -> bool {
        self.partners[usize::from(index.0)].has_failed
    }

    /// Returns whether the partner has failed, and keeps it monitored.
    #[inline]
    pub fn check_failure(&mut self, now: LocalTime, index: PartnerIndex) -> bool {
        let partner = &mut self.partners[usize::from(index.0)];
        if now >= partner.renew_monitor_at {
            partner.renew_monitor_at = now + MONITOR_RENEWAL_INTERVAL;
            self.monitor_requests.push(partner.node);
        }
        partner.has_failed
    }
}
