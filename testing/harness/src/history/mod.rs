//! The record of a run: what clients sent, were told, applied and played. See
//! `docs/development/history.md`.

mod emergencies;
mod evacuations;
mod files;
mod headset;
mod merge;
mod recording;
mod talk;

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use quayvox_routing::{ChannelId, Revision, Snapshot, UserId};
use serde::{Deserialize, Serialize};

pub use emergencies::{AlertEvent, EmergencyRecord};
pub use evacuations::{EvacuationRecord, LoggedEvacuation, OrderedEvacuation, Sounding};
pub use files::{FORMAT_VERSION, HistoryError};
pub use headset::{
    AlarmKind, AlarmRecord, BurstRecord, CaptureRun, Contact, DeviceFailure, DeviceKind,
    FrameStamp, HeadsetRecord, PlayRun, Tone, ToneWindow, ViewRecord,
};
pub use merge::LoadRecord;
pub use recording::{RecordingRecord, StoredBurst};
pub use talk::TalkEvent;

pub use crate::network::Traffic;
use crate::network::WirelessUsage;
use crate::population::Population;
use crate::scenario::{LinkKind, Scenario};
use crate::time::{HarnessTime, Interval};

/// `ScenarioScheduler::into_history` fills the fields down to `elections`, and the executor the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub scenario: Scenario,
    pub population: Arc<Population>,
    pub measured: Interval,
    /// The end of recording.
    pub finished_at: HarnessTime,
    pub changes: Vec<ChangeRecord>,
    pub events: Vec<EventRecord>,
    #[serde(default)]
    pub evacuations: Vec<OrderedEvacuation>,
    /// The index of each node that restarted after a reboot, or with a changed disk.
    #[serde(default)]
    pub rebooted_nodes: Vec<usize>,
    #[serde(default)]
    pub recoveries: Vec<Recovery>,
    /// When a leader of a later term was first seen.
    #[serde(default)]
    pub elections: Vec<HarnessTime>,
    /// The results of `Agent::into_record`, in any order.
    #[serde(skip)]
    pub headsets: Vec<HeadsetRecord>,
    /// In the order in which each relay applied them.
    pub relay_revisions: Vec<RelayRevision>,
    /// When each control node first reported a change as in effect. Only the simulator asks.
    #[serde(default)]
    pub effects: Vec<EffectRecord>,
    /// A linearizable read after the run; `None` without a control majority.
    pub final_state: Option<FinalState>,
    /// The ids of the emergencies whose acknowledgement the audit log has, at the same read.
    #[serde(default)]
    pub closed_alerts: Vec<String>,
    /// At the same read; `None` if the executor could not read them.
    #[serde(default)]
    pub logged_evacuations: Option<Vec<LoggedEvacuation>>,
    /// What the recorders hold at the end. Only the simulator reads them.
    #[serde(default)]
    pub recording: Option<RecordingRecord>,
    pub resources: Resources,
    /// The lateness of the executor's own timers, such as those of delayed packets.
    pub timers: TimerStats,
    /// Failures that the executor saw, such as a node that exited. Each makes the run invalid.
    pub errors: Vec<String>,
    /// A bound on the difference between the clocks of any two load machines.
    pub clock_error_us: u64,
    /// By site, in a load test.
    #[serde(default)]
    pub site_machines: Vec<MachineHealth>,
    /// The executor's own figures, which are copied to the report.
    pub extra: serde_json::Map<String, serde_json::Value>,
}

/// The worst figures among the machines that ran a site's headsets and relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineHealth {
    pub late_timer_percent: f64,
    /// Of the CPUs' time, which a hypervisor withheld.
    pub steal_percent: f64,
}

impl History {
    pub fn new(scenario: Scenario, population: Arc<Population>, measured: Interval) -> Self {
        Self {
            scenario,
            population,
            measured,
            finished_at: measured.end,
            changes: Vec::new(),
            events: Vec::new(),
            rebooted_nodes: Vec::new(),
            recoveries: Vec::new(),
            elections: Vec::new(),
            headsets: Vec::new(),
            relay_revisions: Vec::new(),
            effects: Vec::new(),
            final_state: None,
            closed_alerts: Vec::new(),
            evacuations: Vec::new(),
            logged_evacuations: None,
            recording: None,
            resources: Resources::default(),
            timers: TimerStats::default(),
            errors: Vec::new(),
            clock_error_us: 0,
            site_machines: Vec::new(),
            extra: serde_json::Map::new(),
        }
    }

    /// Returns the last `liveness_s` of measured time.
    pub(crate) fn get_liveness_phase(&self) -> Option<Interval> {
        let start = self.measured.end - Duration::from_secs_f64(self.scenario.liveness_s);
        self.measured.intersect(Interval::new(start, self.measured.end))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
pub enum OperationRecord {
    Move {
        user: UserId,
        from: ChannelId,
        to: ChannelId,
        can_speak: bool,
    },
    SetMuted {
        user: UserId,
        muted: bool,
    },
    /// Joins with a speak right, or leaves.
    SetMember {
        user: UserId,
        channel: ChannelId,
        is_member: bool,
    },
}

impl OperationRecord {
    pub fn get_user(self) -> UserId {
        match self {
            Self::Move { user, .. }
            | Self::SetMuted { user, .. }
            | Self::SetMember { user, .. } => user,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeOutcome {
    Acknowledged(Revision),
    /// Refused for lack of a majority; it must never apply.
    Refused,
    /// Rejected as inconsistent with the routing state. The scheduler submits only valid changes.
    Invalid,
    /// Timed out.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRecord {
    pub idempotency_key: String,
    pub operations: Vec<OperationRecord>,
    pub requested_at: HarnessTime,
    pub attempt_count: u32,
    /// `None` while `outcome` is unknown.
    pub completed_at: Option<HarnessTime>,
    pub outcome: ChangeOutcome,
}

impl ChangeRecord {
    pub fn get_acknowledgement(&self) -> Option<(HarnessTime, Revision)> {
        match self.outcome {
            ChangeOutcome::Acknowledged(revision) => Some((self.completed_at?, revision)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub node_index: usize,
    /// From the node's restart until it had caught up.
    pub interval: Interval,
}

/// One occurrence of a scenario event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventRecord {
    pub at_s: f64,
    pub action: String,
    pub faults: Vec<FaultRecord>,
    /// Targets that the event asked for and that did not exist, such as a live relay.
    pub skipped_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// Empty if the event has no `for_s`.
    pub interval: Interval,
    pub target: FaultTarget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FaultTarget {
    Node {
        node_index: usize,
    },
    Partition {
        site: usize,
        one_way: bool,
    },
    /// A network fault at `site` during which its pairs still count.
    Site {
        site: usize,
    },
    /// A `set_network` event.
    Links {
        link: LinkKind,
        site: Option<usize>,
        /// See `LinkOverride::is_severe`.
        is_severe: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRevision {
    pub node_index: usize,
    /// Differs for each start of the process.
    pub incarnation: u32,
    pub revision: Revision,
    /// `ChainHash::get_prefix` of the snapshot.
    pub hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectRecord {
    pub revision: Revision,
    pub reported_at: HarnessTime,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalState {
    pub revision: Revision,
    pub users: Vec<UserState>,
}

impl FinalState {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        let users = snapshot.users.values().map(|user| UserState {
            user: user.id,
            channels: user.channels.clone(),
            muted: user.muted,
        });
        Self { revision: snapshot.revision, users: users.collect() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserState {
    pub user: UserId,
    pub channels: Vec<ChannelId>,
    pub muted: bool,
}

/// Totals over measured time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    #[serde(flatten)]
    pub wireless: WirelessUsage,
    /// The sum over all relays.
    pub relay_cpu_us: Option<u64>,
    /// The maximum over all relays.
    pub relay_peak_rss_bytes: Option<u64>,
}

/// How well the harness kept its own timers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerStats {
    pub timer_count: u64,
    /// Timers that fired more than `TimerStats::TOLERANCE` after their deadline.
    pub late_count: u64,
    pub max_lateness_us: u64,
}

impl TimerStats {
    /// A quarter of a frame. Lateness below it is still included in the measured delay.
    pub const TOLERANCE: Duration = Duration::from_millis(5);

    #[inline]
    pub fn record_timer(&mut self, deadline: HarnessTime, now: HarnessTime) {
        *self += Self {
            timer_count: 1,
            late_count: u64::from(now > deadline + Self::TOLERANCE),
            max_lateness_us: now.micros_since(deadline),
        };
    }
}

impl AddAssign for TimerStats {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.timer_count += other.timer_count;
        self.late_count += other.late_count;
        self.max_lateness_us = self.max_lateness_us.max(other.max_lateness_us);
    }
}
