//! Detects that this node receives entries long after their commit, as behind a slow line. It answers
//! a request only once it has applied it, so its clients are better served by another node.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use super::membership::Membership;

const MAX_LAG: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct LagDetector {
    /// An index that the leader has applied, and when this node learned of it.
    awaited: Option<(u64, LocalTime)>,
    is_lagging: bool,
}

impl LagDetector {
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    pub fn handle_tick(&mut self, Membership { now, consensus, peers }: Membership) {
        let received = consensus.get_last_index();
        let heartbeat = consensus.get_leader().and_then(|leader| peers.get_heartbeat(now, leader));
        let newest = heartbeat.map(|heartbeat| heartbeat.applied_index);
        let Some(newest) = newest.filter(|newest| *newest > received) else {
            return *self = Self::default();
        };
        let (awaited, since) = *self.awaited.get_or_insert((newest, now));
        if now - since >= MAX_LAG || received >= awaited {
            self.is_lagging = now - since >= MAX_LAG;
        }
        if received >= awaited {
            self.awaited = Some((newest, now));
        }
    }
}
