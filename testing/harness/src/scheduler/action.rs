//! What the scheduler asks of an executor, and what it needs to know in return.

use std::sync::Arc;
use std::time::Duration;

use quayvox_routing::{Change, ChannelId};
use serde::{Deserialize, Serialize};

use crate::history::DeviceKind;
use crate::network::NetworkConditions;
use crate::scenario::DiskMode;
use crate::time::HarnessTime;

#[derive(Clone, Debug)]
pub enum Action {
    /// Measured time begins: reset traffic and CPU counters, and copy disks for `DiskMode::Stale`.
    BeginMeasurement,
    /// Measured time ends: read traffic and CPU counters, and keep running.
    EndMeasurement,
    /// The last action: frames in flight have been played, and changes have their results.
    Finish,
    /// A user's first headset has the user's index.
    Headset {
        headset_index: usize,
        command: HeadsetCommand,
    },
    /// `node_index` is an index into `Population::nodes`.
    Node {
        node_index: usize,
        command: NodeCommand,
    },
    /// Submit the change, and call `ScenarioScheduler::handle_change_result` once, within 5 s.
    SubmitChange(ChangeRequest),
    /// Send the order to the API, and ignore the result. The scheduler repeats it.
    OrderEvacuation(EvacuationOrder),
    SetNetwork(Arc<NetworkConditions>),
}

/// The executor passes each command to `Agent::handle_command`, then does its own part, if any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeadsetCommand {
    /// The burst's first sample enters the engine at `start`.
    StartBurst { channel: ChannelId, start: HarnessTime, frame_count: u32 },
    /// The talker's move or mute is acknowledged: the burst ends when the engine ends its burst.
    CancelBurst,
    /// The executor drops the engine and its connections without closing them.
    PowerOff,
    /// The executor creates a new engine, at `Agent::get_local_time`.
    PowerOn,
    /// The executor calls `WirelessNetwork::start_roam`, and gives the headset a new source address.
    Roam { until: HarnessTime },
    /// The agent does all of it.
    FailDevice { device: DeviceKind, until: HarnessTime },
    /// The wearer presses the emergency button.
    RaiseEmergency,
    /// The wearer acknowledges each alert of `sender` that sounds at `from` or later.
    AnswerEmergencies { sender: quayvox_routing::UserId, from: HarnessTime },
    /// The wearer starts or ends the evacuation of the site, and repeats that until it takes effect.
    /// With `None`, the wearer gives no further order.
    OrderEvacuation { is_start: Option<bool> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCommand {
    /// SIGKILL.
    Kill,
    /// SIGTERM: the node drains, then exits.
    Terminate,
    /// Follows `Kill`, `Terminate` or `TearWrite`. A process that is still running is killed first.
    Start {
        disk: DiskMode,
    },
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Adds this latency to each write; zero ends the fault. It persists across restarts.
    SetDiskDelay(Duration),
    /// While true, each write fails. It persists across restarts.
    SetDiskFull(bool),
    /// Kills the node during its next write, which reaches the disk or not, at random.
    TearWrite,
    StepWallClock {
        step_us: i64,
    },
}

#[derive(Clone, Debug)]
pub struct ChangeRequest {
    pub change_index: usize,
    /// The scheduler submits the same key again after an unknown outcome.
    pub idempotency_key: String,
    /// The site from which the change is submitted.
    pub site: usize,
    pub change: Change,
}

#[derive(Clone, Copy, Debug)]
pub struct EvacuationOrder {
    pub site: usize,
    /// Identifies a start among the run's; `None` ends each evacuation of the site.
    pub start_key: Option<u64>,
}

/// The executor's latest knowledge of the nodes.
pub trait ClusterStatus {
    /// Returns the node index of the control leader.
    fn get_leader(&self) -> Option<usize>;
    /// Returns the leader's Raft term.
    fn get_term(&self) -> Option<u64>;
    /// Returns whether the node runs, and has caught up since its start.
    fn is_current(&self, node_index: usize) -> bool;
    /// Returns the number of headsets whose primary relay is `node_index`.
    fn get_listener_count(&self, node_index: usize) -> usize;
}
