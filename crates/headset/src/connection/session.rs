//! One attached relay: its encrypted link, its path, and what it reports about itself.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::datagram::{Link, RelayWarning};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{NodeId, SiteId};

use super::dormant::LineTest;
use super::path::Path;

/// After this long, a headset with no other relay searches for one.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
/// How long one `Record::Overloaded` holds.
const OVERLOAD_HOLD_TIME: Duration = Duration::from_millis(100);
/// How much longer it holds while the relay sends nothing else.
const MAX_OVERLOAD_EXTENSION: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(crate) struct RelaySession {
    pub node: NodeId,
    pub site: SiteId,
    pub address: SocketAddr,
    pub connection: ConnectionId,
    /// The `SessionAddress::index` in datagrams from the relay.
    pub local_index: u32,
    pub link: Link,
    pub path: Path,
    pub is_draining: bool,
    /// See `Attach::is_discovery`.
    pub is_discovery: bool,
    pub is_dormant: bool,
    pub(super) accepts_dormant: bool,
    /// What the headset has stated while the session was dormant.
    pub(super) deferred_messages: Vec<HeadsetMessage>,
    pub line_test: Option<LineTest>,
    /// The relay has answered with `SESSION_RESET`.
    pub(super) is_reset: bool,
    pub(super) is_isolated: bool,
    /// See `Pong::session_count`.
    pub(super) session_count: u32,
    /// `RepairPolicy::has_slow_pings` of the latest ping.
    pub(super) expects_slow_pings: bool,
    /// From the relay's newest datagram.
    pub(super) warning: RelayWarning,
    pub(super) warned_at: LocalTime,
    pub(super) overloaded_until: LocalTime,
    pub(super) connected_at: LocalTime,
    /// When it attached, or was last activated.
    pub(super) attached_at: LocalTime,
    /// From `Attach` to its reply.
    pub(super) attach_round_trip: Duration,
    /// Set while the session is neither primary nor standby.
    pub(super) closes_at: Option<LocalTime>,
    /// `Pong::routed_frame_count` of the newest pong.
    pub(super) routed_frame_count: u32,
}

impl RelaySession {
    pub fn record_overload(&mut self, now: LocalTime) {
        self.overloaded_until = now + OVERLOAD_HOLD_TIME;
    }

    /// Returns whether the relay sheds this headset's repair. In a deep overload it sends no frames,
    /// which would repeat the notice, so its silence after a notice prolongs that notice.
    pub(super) fn is_overloaded(&self, now: LocalTime) -> bool {
        let is_latest_datagram =
            self.path.datagram_at + OVERLOAD_HOLD_TIME <= self.overloaded_until;
        now < self.overloaded_until + MAX_OVERLOAD_EXTENSION * is_latest_datagram.into()
    }

    pub(super) fn is_slow(&self) -> bool {
        self.warning.is_slow || self.path.is_slow()
    }

    /// Returns whether the relay has stopped answering, or has forgotten the session.
    pub(super) fn is_lost(&self, now: LocalTime) -> bool {
        self.is_reset || self.path.is_silent(now)
    }

    /// Returns whether the session has a role, or could soon take one.
    pub(super) fn is_working(&self, now: LocalTime) -> bool {
        !(self.is_dormant || self.is_draining || self.path.is_silent(now))
    }

    /// Returns false if the relay is known to stop, or to have stopped.
    pub(super) fn may_answer(&self) -> bool {
        !(self.is_draining || self.is_reset || self.path.has_failed())
    }

    pub(super) fn can_activate(&self) -> bool {
        self.is_dormant && !self.is_reset
    }
}
