//! Feeds the `DutyTable` from headsets and peers, and passes its changes on.

use std::time::Duration;

use quayvox_protocol::access::{Duty, LOST_CONTACT_LIFETIME, RelayMessage, get_device_tag};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::{Availability, DutyRecord, Presence, TrunkMessage};
use quayvox_routing::{NodeId, UserId};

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
    /// Until then, a control node may know of a loss that precedes this relay's start.
    fetches_until: LocalTime,
}

/// What has passed between one session and the table.
#[derive(Default)]
pub(super) struct SessionDuty {
    /// The latest statement that was merged: its user and its value. For a headset that states no
    /// duty, the run is 0.
    merged: Option<(UserId, Duty)>,
    /// The device has got a holder since that statement, and is presumed to be unlocking.
    is_unlocking: bool,
    /// The latest `RelayMessage::Duty`.
    sent: Option<Duty>,
    /// The headset states no duty, and the previous sweep found it reachable, but off duty.
    was_contradicted: bool,
}

impl Duties {
    pub fn load(now: LocalTime, entries: &Entries) -> Self {
        let (table, fetches_until) = (DutyTable::load(now, entries), now + LOST_CONTACT_LIFETIME);
        Self { table, fetches_until, ..Self::default() }
    }
}

impl Coordinator {
    fn find_session_key(&self, connection: ConnectionId) -> Option<HeadsetKey> {
        let session = self.sessions.by_connection.get(&connection)?;
        let user = self.snapshot.as_ref()?.users.get(&session.user)?;
        Some((user.id, get_device_tag(user, (session.subject, session.headset))))
    }

    /// Merges the statements of the sessions of `user`. A headset gets its register in return if
    /// that confirms a power-off or is ahead, or if it is in a lift with no stored run.
    pub(super) fn exchange_duties(&mut self, now: LocalTime, user: UserId) {
        let is_in_lift = self.is_in_lift(user);
        for connection in Vec::from_iter(self.sessions.iter_connections(user)) {
            let key = self.find_session_key(connection).filter(|key| key.0 == user);
            let session = self.sessions.by_connection.get_mut(&connection);
            let (Some(key), Some(session)) = (key, session) else { continue };
            let Some(details) = session.device_details else { continue };
            let stated = details.duty.unwrap_or(Duty { run: 0, is_off: details.is_locked });
            let previous = session.duty.merged.replace((user, stated));
            let is_new = previous != Some((user, stated));
            if details.duty.is_none() {
                if is_new {
                    self.assume_duty(now, key, stated.is_off, true);
                }
                continue;
            }
            // The link may fail before the device can state the run of its new holder.
            let has_holder = user != session.subject && session.state.is_reachable;
            let is_unlocking = &mut session.duty.is_unlocking;
            if is_new {
                *is_unlocking =
                    has_holder && stated.is_off && previous.is_some_and(|old| old.1 == stated);
            }
            *is_unlocking &= !(details.is_locked || details.is_powering_off);
            let next_run = Duty { run: stated.run.saturating_add(1), is_off: false };
            let duty = if *is_unlocking { next_run } else { stated };
            let merged = self.duties.table.get_duty(key).unwrap_or_default().max(duty);
            if (merged > duty || merged.is_off || stated.run == 0 && is_in_lift)
                && session.duty.sent.replace(merged) != Some(merged)
            {
                self.send_to_headset(connection, RelayMessage::Duty(merged));
            }
            if is_new {
                self.merge_duty(now, &create_record(key, duty), OWN_SESSION, true);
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

    /// A peer that holds a lesser duty gets the register in return, so that the headset learns of it.
    pub(super) fn merge_peer_duties(&mut self, now: LocalTime, node: NodeId, presence: &Presence) {
        let scope = self.peers.by_node.get(&node).and_then(|peer| peer.scope);
        let mut reply = Presence::new(false, []);
        for record in &presence.duties {
            let key = get_record_key(record);
            let is_on_site = scope == Some(Scope::Mesh) && !record.is_remote;
            let origin = Origin { is_on_site, is_live: !presence.is_complete };
            let was_on_site = self.duties.table.is_on_site(key);
            if self.merge_duty(now, record, origin, false) {
                if record.duty.is_off {
                    self.exchange_duties(now, key.0);
                }
                if was_on_site && scope == Some(Scope::Remote) {
                    self.announce_duty(now, key, Scope::Mesh);
                }
            }
            let register = self.duties.table.build_record(now, key);
            reply
                .duties
                .extend(register.filter(|own| own.duty > record.duty && !record.duty.is_off));
        }
        if !reply.duties.is_empty() {
            self.send_to_peer(node, TrunkMessage::Presence(reply));
        }
        self.adopt_loss_ages(now, presence);
    }

    /// The relays of this site may all have lost their disks.
    pub(super) fn fetch_duties(&mut self, now: LocalTime, connection: ConnectionId) {
        if now < self.duties.fetches_until {
            self.outbox.send_message(connection, RelayToControl::FetchDuties(()).into_bytes());
        }
    }

    /// Of an equal duty, a relay knows the time and the replacement better than a control node.
    pub(super) fn adopt_control_duties(&mut self, now: LocalTime, records: &[DutyRecord]) {
        for record in records {
            if self.duties.table.get_duty(get_record_key(record)) < Some(record.duty) {
                self.merge_duty(now, record, Origin { is_on_site: true, is_live: false }, false);
            }
        }
    }

    /// The ages name no headset, so they count for users who have one.
    fn adopt_loss_ages(&mut self, now: LocalTime, presence: &Presence) {
        let Some(snapshot) = self.snapshot.clone() else { return };
        for (user, age_ms) in &presence.loss_ages_ms {
            let Some(user) = snapshot.users.get(&UserId(*user)) else { continue };
            if let [headset] = Vec::from_iter(snapshot.iter_headsets(user))[..] {
                let record =
                    create_record((user.id, get_device_tag(user, headset)), Duty::default());
                let record = DutyRecord { silence_s: age_ms / 1000, ..record };
                self.merge_duty(now, &record, Origin { is_on_site: true, is_live: false }, false);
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

    pub(super) fn mark_lifts_dirty(&mut self, user: UserId) {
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
            self.correct_duties(now);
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

    /// Corrects what a reachable session contradicts: a stated duty is behind its register, or a
    /// headset that states none has closed only one of its sessions.
    fn correct_duties(&mut self, now: LocalTime) {
        for connection in self.sessions.collect_connections() {
            if let Some((user, stated)) = self.sessions.by_connection[&connection].duty.merged
                && (self
                    .find_session_key(connection)
                    .and_then(|key| self.duties.table.get_duty(key))
                    > Some(stated)
                    || stated.run == 0 && self.is_in_lift(user))
            {
                self.exchange_duties(now, user);
            }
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
