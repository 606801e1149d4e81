//! Ends the sessions of expired users by the host's wall clock, and so with no control node. The
//! control group removes such a user by the cluster's time.

use quayvox_protocol::access::RefusalReason;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;

use super::Coordinator;

impl Coordinator {
    pub(super) fn has_expired(&self, user: UserId) -> bool {
        let is_in_danger = || {
            self.evacuations.has_active_evacuation()
                || self.alert_routes.iter_recipients().any(|(sender, _)| sender == user)
        };
        let user = self.snapshot.as_ref().and_then(|snapshot| snapshot.users.get(&user));
        user.zip(self.reports.wall_clock_ms)
            .is_some_and(|(user, time_ms)| user.has_access_ended(time_ms, is_in_danger))
    }

    pub(super) fn end_expired_sessions(&mut self, now: LocalTime) {
        let users = self.snapshot.iter().flat_map(|snapshot| snapshot.iter_external_users());
        let connections = users.filter(|user| self.has_expired(user.id)).flat_map(|user| {
            let dormant = &self.sessions.dormant;
            (user.headsets.iter().filter_map(|headset| dormant.find_connection(user.id, *headset)))
                .chain(self.sessions.iter_connections(user.id))
        });
        for connection in Vec::from_iter(connections) {
            self.refuse_headset(now, connection, RefusalReason::NotEnrolled);
        }
    }
}
