//! A relay asks its headsets for their checks one at a time, because a rotation's phase reaches all of
//! them at once. See `journal/ca-rotation.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::RotationPhase;
use rand::seq::SliceRandom;

const PROMPT_INTERVAL: Duration = Duration::from_millis(100);
/// How often to look for new connections, once all others have had their prompt.
const RESCAN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Prompter {
    /// Headsets must renew now, so each new connection gets a prompt.
    is_overlap: bool,
    needs_scan: bool,
    known: BTreeSet<ConnectionId>,
    queue: Vec<ConnectionId>,
    next_prompt_at: LocalTime,
}

impl Prompter {
    /// Only two phases change a headset's credentials.
    pub fn new(phase: RotationPhase) -> Self {
        let is_overlap = phase == RotationPhase::RenewingHeadsets;
        Self {
            is_overlap,
            needs_scan: is_overlap || phase == RotationPhase::Finished,
            ..Self::default()
        }
    }

    /// Returns whether it has queued any of `connections`.
    pub fn queue_if_idle(&mut self, connections: impl Iterator<Item = ConnectionId>) -> bool {
        let is_idle = self.queue.is_empty();
        self.queue.extend(connections.filter(|_| is_idle));
        is_idle && !self.queue.is_empty()
    }

    pub fn poll_connection(
        &mut self,
        now: LocalTime,
        collect_connections: impl FnOnce() -> Vec<ConnectionId>,
    ) -> Option<ConnectionId> {
        if now < self.next_prompt_at {
            return None;
        }
        if self.queue.is_empty() && std::mem::replace(&mut self.needs_scan, self.is_overlap) {
            let previous =
                std::mem::replace(&mut self.known, BTreeSet::from_iter(collect_connections()));
            self.queue.extend(self.known.difference(&previous));
            self.queue.shuffle(&mut rand::rng());
            // A connection may be replaced before its turn.
            self.needs_scan |= !self.queue.is_empty();
        }
        self.next_prompt_at =
            now + if self.queue.is_empty() { RESCAN_INTERVAL } else { PROMPT_INTERVAL };
        self.queue.pop()
    }
}

#[test]
fn prompts_each_connection_once_at_ten_a_second() {
    for (phase, expected_count) in [
        (RotationPhase::AddingTrust, 0),
        (RotationPhase::RenewingHeadsets, 102),
        (RotationPhase::RenewingNodes, 0),
        (RotationPhase::Finished, 101),
    ] {
        let (mut prompter, mut prompted) = (Prompter::new(phase), BTreeSet::new());
        for time_ms in 0..30_000 {
            let connection_count = 100 + u64::from(time_ms > 5000) + u64::from(time_ms > 20_000);
            let now = LocalTime::MIN_START + Duration::from_millis(time_ms);
            let connection =
                prompter.poll_connection(now, || (0..connection_count).map(ConnectionId).collect());
            assert!(connection.is_none_or(|connection| prompted.insert(connection)));
            assert!(prompted.len() as u64 <= 1 + time_ms / 100);
        }
        assert_eq!(prompted.len(), expected_count, "{phase:?}");
    }
}
