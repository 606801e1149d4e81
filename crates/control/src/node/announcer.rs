//! Tracks what peers, relays and the shell were last told.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::distribution::STATUS_INTERVAL;
use quayvox_protocol::signing::SignedSnapshot;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Revision};
use quayvox_staging::Staging;

use super::consensus::Consensus;
use super::job_output::JobOutput;
use super::jobs::Jobs;
use crate::Event;
use crate::relays::{Relays, encode_snapshot_message};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Announcer {
    pub events: VecDeque<Event>,
    pub wall_clock_ms: Option<i64>,
    revision: Revision,
    leader: Option<(NodeId, u64)>,
    has_current_routes: bool,
    next_heartbeat_at: LocalTime,
    next_status_at: LocalTime,
}

impl Announcer {
    pub fn announce_leader(&mut self, consensus: &Consensus) {
        let (node, leader, term) =
            (consensus.get_node(), consensus.get_leader(), consensus.get_term());
        if std::mem::replace(&mut self.leader, leader.zip(Some(term))) != self.leader {
            tracing::info!(%node, ?leader, term, "leader changed");
            self.events.push_back(Event::LeaderChanged { leader, term });
        }
    }

    /// Passes `snapshot` to the subscribed relays and, if `is_current`, to the shell.
    pub fn announce_snapshot(
        &mut self,
        snapshot: &SignedSnapshot,
        is_current: bool,
        relays: &mut Relays,
        staging: &mut Staging,
        jobs: &mut Jobs,
    ) {
        if relays.distribute_snapshot(snapshot, staging) {
            let head = snapshot.clone();
            jobs.start_job(move || {
                JobOutput::RelaySnapshot(head.revision, encode_snapshot_message(&head))
            });
        }
        if is_current && std::mem::replace(&mut self.revision, snapshot.revision) != self.revision {
            self.events.push_back(Event::Applied { revision: self.revision, hash: snapshot.hash });
        }
    }

    /// Returns whether a heartbeat is due.
    pub fn poll_heartbeat(&mut self, now: LocalTime) -> bool {
        let is_due = now >= self.next_heartbeat_at;
        if is_due {
            self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
        }
        is_due
    }

    /// Returns whether a status message to the relays is due.
    pub fn poll_relay_status(&mut self, now: LocalTime, is_current: bool) -> bool {
        let is_due = self.has_current_routes != is_current || now >= self.next_status_at;
        if is_due {
            (self.has_current_routes, self.next_status_at) = (is_current, now + STATUS_INTERVAL);
        }
        is_due
    }
}
