//! Feeds the `DutyTable` from headsets and peers, and passes its changes on.

use std::time::Duration;

use quayvox_protocol::access::{Duty, RelayMessage, get_device_tag};
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::{Availability, DutyRecord};
use quayvox_routing::UserId;

use super::Coordinator;
use super::duty_table::{DutyTable, HeadsetKey, Origin, create_record, get_record_key};
use super::peers::Scope;

const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const PRUNE_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds the disk writes while many headsets start.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

const OWN_SESSION: Origin = Origin { is_on_site: true, is_live: true };

#[derive(Default)]
pub(super) struct Duties {
    pub table: DutyTable,
    sweep_at: LocalTime,
    prune_at: LocalTime,
    write_at: LocalTime,
}

/// What has passed between one session and the table.
#[derive(Default)]
pub(super) struct SessionDuty {
    /// The latest statement that was merged: its user and its value. For a headset that states no
    /// duty, the run is 0.
    merged: Option<(UserId, Duty)>,
    /// The latest `RelayMessage::Duty`.
    sent: Option<Duty>,
    /// The headset states no duty, and the previous sweep found it reachable, but off duty.
    was_contradicted: bool,
}

impl Duties {
    pub fn load(now: LocalTime, entries: &Entries) -> Self {
        Self { table: DutyTable::load(now, entries), ..Self::default() }
    }
}

impl Coordinator {
    fn find_session_key(&self, connection: ConnectionId) -> Option<HeadsetKey> {
        let session = self.sessions.by_connection.get(&connection)?;
        let user = self.snapshot.as_ref()?.users.get(&session.user)?;
        Some((user.id, get_device_tag(user, (session.subject, session.headset))))
    }

    /// Merges the statements of the sessions of `user`. A headset gets its register in return if
    /// that confirms a power-off, or is ahead, as after the loss of the headset's stored state.
    pub(super) fn exchange_duties(&mut self, now: LocalTime, user: UserId) {
        for connection in Vec::from_iter(self.sessions.iter_connections(user)) {
            let key = self.find_session_key(connection).filter(|key| key.0 == user);
            let session = self.sessions.by_connection.get_mut(&connection);
            let (Some(key), Some(session)) = (key, session) else { continue };
            let Some(details) = session.device_details else { continue };
            let stated = details.duty.unwrap_or(Duty { run: 0, is_off: details.is_locked });
            let is_new = session.duty.merged.replace((user, stated)) != Some((user, stated));
            if details.duty.is_some() {
                let merged = self.duties.table.get_duty(key).unwrap_or_default().max(stated);
                if (merged > stated || merged.is_off)
                    && session.duty.sent.replace(merged) != Some(merged)
                {
                    self.send_to_headset(connection, RelayMessage::Duty(merged));
                }
                if is_new {
                    self.merge_duty(now, &create_record(key, stated), OWN_SESSION, true);
                }
            } else if is_new {
                self.assume_duty(now, key, stated.is_off, true);
            }
        }
    }

    /// Takes a supervision record with `MemberRole::Departed`.
    pub(super) fn record_departure(&mut self, now: LocalTime, key: HeadsetKey, run: Option<u32>) {
        let Some(run) = run else { return self.assume_duty(now, key, true, false) };
        let record = create_record(key, Duty { run, is_off: true });
        self.merge_duty(now, &record, Origin { is_on_site: false, is_live: true }, false);
    }

    /// Outside a lift, the close is the only sign of power-off from a headset that states no duty.
    pub(super) fn record_session_end(&mut self, now: LocalTime, connection: ConnectionId) {
        if let Some(key) = self.find_session_key(connection)
            && self.is_reachable_without_duty(connection)
            && !self.is_in_lift(key.0)
        {
            self.assume_duty(now, key, true, true);
        }
    }

    fn is_reachable_without_duty(&self, connection: ConnectionId) -> bool {
        let session = &self.sessions.by_connection[&connection];
        session.state.is_reachable
            && session
                .device_details
                .is_some_and(|details| details.duty.is_none() && !details.is_locked)
    }

    /// Writes the register of a headset whose duty no one states: the headset, or its relay, runs
    /// release 0.2.1.
    pub(super) fn assume_duty(
        &mut self,
        now: LocalTime,
        key: HeadsetKey,
        is_off: bool,
        is_own_session: bool,
    ) {
        let known = self.duties.table.get_duty(key).unwrap_or_default();
        let run = known.run.saturating_add((known.is_off && !is_off).into());
        let origin = Origin { is_on_site: is_own_session, is_live: true };
        self.merge_duty(now, &create_record(key, Duty { run, is_off }), origin, is_own_session);
    }

    pub(super) fn merge_peer_duties(
        &mut self,
        now: LocalTime,
        records: &[DutyRecord],
        Origin { is_on_site, is_live }: Origin,
    ) {
        for record in records {
            let origin = Origin { is_on_site: is_on_site && !record.is_remote, is_live };
            if self.merge_duty(now, record, origin, false) && record.duty.is_off {
                self.exchange_duties(now, UserId(record.user));
            }
        }
    }

    /// Returns whether the register has changed.
    fn merge_duty(
        &mut self,
        now: LocalTime,
        record: &DutyRecord,
        origin: Origin,
        is_own_session: bool,
    ) -> bool {
        let is_changed = self.duties.table.merge_record(now, record, origin);
        let key = get_record_key(record);
        if is_changed {
            self.mark_lifts_dirty(key.0);
        }
        if is_own_session {
            self.announce_duty(now, key, Scope::Mesh);
        }
        if is_changed && origin.is_on_site {
            self.announce_duty(now, key, Scope::Remote);
        }
        is_changed
    }

    fn mark_lifts_dirty(&mut self, user: UserId) {
        let Some(snapshot) = &self.snapshot else { return };
        let Some(user) = snapshot.users.get(&user) else { return };
        for channel in snapshot.iter_user_channels(user).filter(|channel| channel.safety_critical) {
            self.channels.mark_dirty(channel.id, false);
        }
    }

    pub(super) fn maintain_duties(&mut self, now: LocalTime) {
        if now >= self.duties.sweep_at {
            self.duties.sweep_at = now + SWEEP_INTERVAL;
            let mut table = std::mem::take(&mut self.duties.table);
            let is_reachable = |key| self.get_headset_availability(key) > Availability::Unreachable;
            let users = table.update_recency(now, is_reachable);
            self.duties.table = table;
            users.into_iter().for_each(|user| self.mark_lifts_dirty(user));
            self.correct_assumed_duties(now);
        }
        if let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.lifecycle.is_current())
            && now >= self.duties.prune_at
        {
            self.duties.prune_at = now + PRUNE_INTERVAL;
            self.duties.table.remove_unenrolled(now, |(user, device_tag)| {
                snapshot.users.get(&user).is_some_and(|user| {
                    let mut headsets = snapshot.iter_headsets(user);
                    headsets.any(|headset| get_device_tag(user, headset) == device_tag)
                })
            });
        }
        if now >= self.duties.write_at {
            for (key, value) in self.duties.table.take_writes(now) {
                self.duties.write_at = now + WRITE_INTERVAL;
                self.replica.store.set_entry(key, value);
            }
        }
    }

    /// A headset that states no duty may have closed only one of its sessions.
    fn correct_assumed_duties(&mut self, now: LocalTime) {
        for connection in self.sessions.collect_connections() {
            let key = (self.is_reachable_without_duty(connection))
                .then(|| self.find_session_key(connection))
                .flatten()
                .filter(|key| self.duties.table.get_duty(*key).is_some_and(|duty| duty.is_off));
            if let Some(session) = self.sessions.by_connection.get_mut(&connection)
                && std::mem::replace(&mut session.duty.was_contradicted, key.is_some())
                && let Some(key) = key
            {
                self.assume_duty(now, key, false, true);
            }
        }
    }
}
