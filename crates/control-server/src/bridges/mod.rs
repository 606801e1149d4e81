//! What a control node knows of the bridges: their reports, its votes for their radio lines, and the
//! state of each line. See `journal/bridge-lines.md`.

pub mod calls;
pub mod emergencies;
pub mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use quayvox_api::types::{BridgeReport, DirectoryLine, DirectorySlot, LineDirectory};
use quayvox_node::Clock;
use quayvox_protocol::lease::LeaseVoter;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{LineTarget, NodeId, SlotUser, Snapshot, UserId};

/// A bridge whose last report is older is unreachable.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

struct Table {
    voter: LeaseVoter,
    reports: BTreeMap<NodeId, (LocalTime, Arc<BridgeReport>)>,
}

pub struct Bridges {
    clock: Clock,
    started_at: LocalTime,
    table: Mutex<Table>,
    report_arrival: tokio::sync::Notify,
}

impl Default for Bridges {
    fn default() -> Self {
        let clock = Clock::new();
        let table = Table { voter: LeaseVoter::new(clock.now()), reports: BTreeMap::new() };
        Self {
            clock,
            started_at: clock.now(),
            table: table.into(),
            report_arrival: Default::default(),
        }
    }
}

impl Bridges {
    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no panic while locked")
    }

    /// Returns the radio lines for which `bridge` gets this node's vote.
    pub fn record_report(&self, bridge: NodeId, report: BridgeReport) -> BTreeSet<UserId> {
        let (mut table, now) = (self.lock_table(), self.clock.now());
        let votes = table.voter.handle_request(now, bridge, &report.lease);
        let is_overtaken = table.reports.get(&bridge).is_some_and(|(_, last)| {
            last.lease.run == report.lease.run && last.lease.sequence > report.lease.sequence
        });
        if !is_overtaken {
            table.reports.insert(bridge, (now, Arc::new(report)));
            self.report_arrival.notify_one();
        }
        votes
    }

    /// Returns `None` unless `bridge` is reachable.
    pub fn get_report(&self, bridge: NodeId) -> Option<Arc<BridgeReport>> {
        let (arrived_at, report) = self.lock_table().reports.get(&bridge)?.clone();
        (self.clock.now() - arrived_at < REPORT_TIMEOUT).then_some(report)
    }

    /// Returns the time since the last report of `bridge`, or else since this node's start.
    fn measure_silence(&self, bridge: NodeId) -> Duration {
        let arrived_at = self.lock_table().reports.get(&bridge).map(|(time, _)| *time);
        self.clock.now() - arrived_at.unwrap_or(self.started_at)
    }
}

/// Returns a value that changes whenever the result of [`build_directory`] does.
pub fn compute_directory_digest(snapshot: &Snapshot) -> u64 {
    let mut hasher = DefaultHasher::new();
    (snapshot.revision.lineage, snapshot.topology.revision).hash(&mut hasher);
    for entry @ SlotUser { user, slot } in snapshot.iter_line_slots() {
        let has_target = snapshot.find_target_name(slot.line.target).is_some();
        (user.id, user.changed_at, has_target, find_callee(snapshot, entry)).hash(&mut hasher);
    }
    hasher.finish()
}

fn find_callee(snapshot: &Snapshot, entry: SlotUser) -> Option<String> {
    snapshot.find_target_name(LineTarget { channel: None, ..entry.slot.call.as_ref()?.target })
}

pub fn build_directory(snapshot: &Snapshot) -> LineDirectory {
    let describe_slot = |entry: &SlotUser| DirectorySlot {
        user: entry.user.id,
        call: entry.slot.call.clone(),
        callee: find_callee(snapshot, *entry),
    };
    let lines = snapshot.collect_lines().into_iter().map(|slots| DirectoryLine {
        line: slots[0].slot.line.clone(),
        has_target: snapshot.find_target_name(slots[0].slot.line.target).is_some(),
        slots: slots.iter().map(describe_slot).collect(),
    });
    LineDirectory {
        digest: compute_directory_digest(snapshot),
        topology: snapshot.topology.clone(),
        lines: lines.collect(),
    }
}
