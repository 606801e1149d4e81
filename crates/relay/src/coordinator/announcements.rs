//! Spreads the news of a drain or of a new topology. A headset answers either by changing relays,
//! and the headsets of one access point make speech late if they all do so at once.

use std::time::Duration;

use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;

use super::Coordinator;
use super::timers::Timer;

/// An access point carries one headset's change of relays this often beside its speech.
const PERIOD_PER_SESSION: Duration = Duration::from_millis(40);
/// A relay with more sessions serves several access points.
const MAX_CELL_SIZE: usize = 40;

impl Coordinator {
    /// Makes `send_announcement` run for `connection` in its slot.
    pub(super) fn request_announcement(&mut self, now: LocalTime, connection: ConnectionId) {
        let session = self.sessions.by_connection.get_mut(&connection);
        let session = session.or_else(|| self.sessions.dormant.get_session(connection));
        let Some(user) = session.map(|session| session.user) else { return };
        let session_count = self.sessions.by_connection.len().clamp(1, MAX_CELL_SIZE);
        let period = PERIOD_PER_SESSION * session_count as u32;
        self.announcements.schedule(now, connection, user, period);
        self.schedule_announcements();
    }

    pub(super) fn send_due_announcements(&mut self, now: LocalTime) {
        // Once its partner has failed, a stopping relay is the only one of its headsets.
        let is_urgent = self.lifecycle.is_draining() && self.has_lost_mesh_peer();
        let due_at = now + PERIOD_PER_SESSION * MAX_CELL_SIZE as u32 * is_urgent.into();
        while let Some(connection) = self.announcements.pop_due(due_at) {
            self.send_announcement(connection);
        }
        self.schedule_announcements();
    }

    fn schedule_announcements(&mut self) {
        if let Some(slot) = self.announcements.get_next_deadline() {
            self.timers.schedule(Timer::Announcements, slot);
        }
    }

    /// Sends what holds now: `connection` may have closed, and a drain ended, since the request.
    fn send_announcement(&mut self, connection: ConnectionId) {
        self.update_topology(connection, false, true);
        if self.lifecycle.is_draining() {
            self.send_to_headset(connection, RelayMessage::Drain(()));
        }
    }
}
