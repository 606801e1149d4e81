//! Messages between control nodes and relays.
//!
//! Each relay connects to every control node. Both ends send their status first, and then every
//! [`STATUS_INTERVAL`]. A relay's newest connection that has carried a message replaces any other.

mod catch_up;
mod control;
mod rejections;
mod relay;

use std::time::Duration;

pub use catch_up::{CatchUpRequest, DeltaLog, Update, VerifiedUpdate, VerifyUpdateError};
pub use control::{ControlStatus, ControlToRelay};
pub use rejections::RejectionDigests;
pub use relay::{
    ClosedAlerts, DiscardedRoutes, KernelLimit, RelayHealth, RelayReport, RelayToControl,
    SessionReport, SessionReports,
};

/// The first byte of each message.
pub const DISTRIBUTION_VERSION: u8 = 1;
/// The newest rules for log entries and routing operations that this build implements.
pub const RULES_VERSION: u32 = 4;
pub const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// A node whose status is overdue by this long is unreachable.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
