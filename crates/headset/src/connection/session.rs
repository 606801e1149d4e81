//! One attached relay: its encrypted link, its path, and what it reports about itself.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{Link, RelayWarning};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{NodeId, SiteId};

use super::path::Path;

/// After this long, a headset with no other relay starts a handshake that it would otherwise defer.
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
    /// The relay has answered with `SESSION_RESET`.
    pub(super) is_reset: bool,
    pub(super) is_isolated: bool,
    pub(super) defers_standby: bool,
    /// `RepairPolicy::has_slow_pings` of the latest ping.
    pub(super) expects_slow_pings: bool,
    /// From the relay's newest datagram.
    pub(super) warning: RelayWarning,
    pub(super) warned_at: LocalTime,
    pub(super) overloaded_until: LocalTime,
    pub(super) attached_at: LocalTime,
    /// From `Attach` to its reply.
    pub(super) attach_round_trip: Duration,
    /// See `Attached::standby_delay_ms`.
    pub(super) standby_delay: Duration,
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

    /// Returns whether the relay answers, and is not about to stop.
    pub(super) fn is_usable(&self, now: LocalTime) -> bool {
        self.path.is_live(now) && !self.is_draining
    }

    pub(super) fn can_serve_site(&self, now: LocalTime, site: SiteId) -> bool {
        self.site == site
            && self.is_usable(now)
            && self.path.get_unanswered_duration(now) < SUSPICION_TIMEOUT
    }
}
