//! What this relay has seen of each evacuation's devices. It stores that, and sends it to the control nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::access::{PRESENCE_TIMEOUT, Recency, get_device_tag};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::evacuation::{
    Evacuation, EvacuationId, EvacuationReport, RollCall, RollCallEntry, RollCallKey,
    RollCallProgress,
};
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{HeadsetId, UserId};

use super::decode_entry;
use crate::coordinator::Coordinator;
use crate::coordinator::duty_table::get_record_key;
use crate::coordinator::sessions::AttachedSession;
use crate::coordinator::store::Store;

/// Followed by the evacuation's id and the entry's key.
const KEY_PREFIX: &[u8] = b"roll/";
const KEY_END: &[u8] = b"roll0";
/// Followed by the evacuation's id.
const ARCHIVE_KEY_PREFIX: &[u8] = b"roll-archive/";
const ARCHIVE_KEY_END: &[u8] = b"roll-archive0";
/// A roll call is archived once its end is logged, and a control majority has been reachable this long.
const RETENTION: Duration = Duration::from_secs(60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct HeldRollCall {
    entries: BTreeMap<RollCallKey, RollCallEntry>,
    /// Those that are neither written nor sent.
    changed_keys: BTreeSet<RollCallKey>,
    expires_at: Option<LocalTime>,
}

#[derive(Default)]
pub(super) struct RollCalls {
    by_evacuation: BTreeMap<EvacuationId, HeldRollCall>,
    /// Kept as long as their evacuations, and not sent unless they are reopened.
    archive: BTreeMap<EvacuationId, RollCall>,
    /// The latest access point of each headset that has reported one to this relay.
    bssids: BTreeMap<(UserId, HeadsetId), u64>,
    sweep_at: LocalTime,
}

fn build_key(id: EvacuationId, (user, subject, headset): RollCallKey) -> Vec<u8> {
    let words = [id.site, user, subject, headset].map(u32::to_be_bytes);
    [KEY_PREFIX, &id.nonce.to_be_bytes(), words.as_flattened()].concat()
}

fn build_archive_key(id: EvacuationId) -> Vec<u8> {
    [ARCHIVE_KEY_PREFIX, &id.nonce.to_be_bytes(), &id.site.to_be_bytes()].concat()
}

fn write_entry(store: &mut Store, id: EvacuationId, entry: &RollCallEntry) {
    let value = RollCall { id, entries: vec![entry.clone()] }.encode_to_vec();
    store.set_entry(build_key(id, entry.get_key()), value);
}

/// Its close may not have arrived. A pooled device with no holder states the same duty while it runs.
fn has_powered_off(session: &AttachedSession) -> bool {
    let duty = session.device_details.and_then(|details| details.duty);
    duty.is_some_and(|duty| duty.is_off) && !session.state.is_reachable
}

impl RollCalls {
    pub fn load(entries: &Entries) -> Self {
        let mut roll_calls = Self::default();
        let values = entries.range(KEY_PREFIX.to_vec()..KEY_END.to_vec());
        for RollCall { id, entries } in values.filter_map(|(_, value)| decode_entry(value)) {
            let held = roll_calls.by_evacuation.entry(id).or_default();
            held.entries.extend(entries.into_iter().map(|entry| (entry.get_key(), entry)));
        }
        let values = entries.range(ARCHIVE_KEY_PREFIX.to_vec()..ARCHIVE_KEY_END.to_vec());
        let archived = values.filter_map(|(_, value)| decode_entry::<RollCall>(value));
        roll_calls.archive = archived.map(|roll_call| (roll_call.id, roll_call)).collect();
        roll_calls
    }

    pub fn iter_complete(&self) -> impl Iterator<Item = RollCall> {
        (self.by_evacuation.iter()).map(|(id, held)| RollCall {
            id: *id,
            entries: held.entries.values().cloned().collect(),
        })
    }

    /// A control node announces each end that enters its log. For an archived roll call, that is the
    /// second time, so the control disks have rolled back and lack its entries.
    pub fn reopen_archived(&mut self, announced: &[Evacuation]) {
        for copy in announced.iter().filter(|copy| !copy.is_active()) {
            let Some(RollCall { id, entries }) = self.archive.remove(&copy.id) else { continue };
            entries.into_iter().for_each(|entry| self.merge_entry(id, entry));
        }
    }

    fn has_entry(&self, id: EvacuationId, key: RollCallKey) -> bool {
        self.by_evacuation.get(&id).is_some_and(|held| held.entries.contains_key(&key))
    }

    fn merge_entry(&mut self, id: EvacuationId, entry: RollCallEntry) {
        let (held, key) = (self.by_evacuation.entry(id).or_default(), entry.get_key());
        if held.entries.get_mut(&key).is_none_or(|known| known.merge_entry(&entry)) {
            held.entries.entry(key).or_insert(entry);
            held.changed_keys.insert(key);
        }
    }
}

impl Coordinator {
    /// Returns the entry of a session that has reported nothing; `None` unless its user is on roll calls.
    fn build_sighting(&self, now: LocalTime, session: &AttachedSession) -> Option<RollCallEntry> {
        let snapshot = self.snapshot.as_ref()?;
        let is_locked = session.device_details.is_some_and(|details| details.is_locked);
        let user =
            if is_locked { session.subject } else { snapshot.get_acting_user(session.subject) };
        let seen_at = session.evacuations.silent_since.unwrap_or(now);
        snapshot.users.get(&user)?.is_on_roll_calls().then(|| RollCallEntry {
            user: user.0,
            subject: session.subject.0,
            headset: session.headset.0,
            seen_at_ms: self.evacuations.convert_to_unix_ms(seen_at),
            bssid: self
                .evacuations
                .roll_calls
                .bssids
                .get(&(session.subject, session.headset))
                .copied(),
            ..RollCallEntry::default()
        })
    }

    /// Records a sighting of the session in the roll calls of its sites.
    pub(super) fn update_roll_calls(&mut self, now: LocalTime, connection: ConnectionId) {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        let active = self.evacuations.table.iter_active();
        let ids =
            active.filter(|active| session.is_at_site(active.get_site())).map(|active| active.id);
        for id in Vec::from_iter(ids) {
            let Some(entry) = self.build_sighting(now, session) else { return };
            let roll_calls = &mut self.evacuations.roll_calls;
            if !has_powered_off(session) || roll_calls.has_entry(id, entry.get_key()) {
                roll_calls.merge_entry(id, entry);
            }
        }
    }

    /// Call it when the session has become reachable or unreachable.
    pub(in crate::coordinator) fn record_reachability_change(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
    ) {
        let Some(session) = self.sessions.by_connection.get_mut(&connection) else { return };
        session.evacuations.silent_since =
            (!session.state.is_reachable).then(|| now - PRESENCE_TIMEOUT);
        self.update_roll_calls(now, connection);
    }

    pub(in crate::coordinator) fn record_access_point(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        bssid: Option<u64>,
    ) {
        let Some((session, bssid)) = self.sessions.by_connection.get(&connection).zip(bssid) else {
            return;
        };
        let bssids = &mut self.evacuations.roll_calls.bssids;
        if bssids.insert((session.subject, session.headset), bssid) != Some(bssid) {
            self.update_roll_calls(now, connection);
        }
    }

    /// A headset reports only for itself and its present holder.
    pub(in crate::coordinator) fn accept_evacuation_report(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        report: EvacuationReport,
    ) {
        self.record_access_point(now, connection, report.bssid);
        let (session, state) = (&self.sessions.by_connection[&connection], &self.evacuations);
        let is_known = state.table.get_evacuation(report.id).is_some_and(|held| {
            held.is_active() && session.is_at_site(held.get_site())
                || state.roll_calls.by_evacuation.contains_key(&report.id)
        });
        if is_known
            && [session.user, session.subject].contains(&UserId(report.user))
            && report.progress() <= RollCallProgress::Confirmed
            && let Some(sighting) = self.build_sighting(now, session)
        {
            let seen_at_ms = state.convert_to_unix_ms(now);
            let mut position = report.position.filter(|position| position.is_valid());
            let position_at_ms = position.as_mut().map_or(0, |position| {
                seen_at_ms.saturating_sub_unsigned(std::mem::take(&mut position.age_ms))
            });
            let entry = RollCallEntry {
                position,
                position_at_ms,
                user: report.user,
                progress: report.progress().into(),
                progress_at_ms: seen_at_ms - i64::from(report.age_ms),
                seen_at_ms,
                ..sighting
            };
            self.evacuations.roll_calls.merge_entry(report.id, entry);
        }
    }

    /// Takes entries from a control node, whose caller waits for their echo if there is no majority.
    pub(in crate::coordinator) fn merge_roll_call(&mut self, roll_call: RollCall) {
        if self.evacuations.table.get_evacuation(roll_call.id).is_some() {
            for entry in &roll_call.entries {
                self.evacuations.roll_calls.merge_entry(roll_call.id, entry.clone());
                write_entry(&mut self.replica.store, roll_call.id, entry);
            }
            self.send_to_controls(RelayToControl::RollCall(roll_call));
        }
    }

    /// Lists the headsets that are on duty at this relay's site, and that no relay has heard lately.
    fn list_lost_headsets(&mut self, now: LocalTime) {
        let Some((site, snapshot)) = self.peers.own_site.zip(self.snapshot.as_ref()) else {
            return;
        };
        let ids = Vec::from_iter(self.evacuations.iter_active(site).map(|active| active.id));
        let duties = &self.duties.table;
        for record in duties.iter_records(now).take_while(|_| !ids.is_empty()) {
            let key = get_record_key(&record);
            let is_lost = !record.duty.is_off
                && duties.is_on_site(key)
                && duties.get_recency(now, key) == Recency::Recent
                && self.get_headset_availability(key) == Availability::Unreachable;
            let user = snapshot.users.get(&key.0).filter(|user| is_lost && user.is_on_roll_calls());
            let Some((subject, headset)) = user.and_then(|user| {
                snapshot.iter_headsets(user).find(|headset| get_device_tag(user, *headset) == key.1)
            }) else {
                continue;
            };
            let seen_at_ms =
                self.evacuations.convert_to_unix_ms(now) - i64::from(record.silence_s) * 1000;
            let roll_calls = &mut self.evacuations.roll_calls;
            let entry = RollCallEntry {
                user: record.user,
                subject: subject.0,
                headset: headset.0,
                seen_at_ms: if record.is_restored { 0 } else { seen_at_ms },
                bssid: roll_calls.bssids.get(&(subject, headset)).copied(),
                ..RollCallEntry::default()
            };
            for id in &ids {
                if !roll_calls.has_entry(*id, entry.get_key()) {
                    roll_calls.merge_entry(*id, entry.clone());
                }
            }
        }
    }

    pub(super) fn maintain_roll_calls(&mut self, now: LocalTime) {
        // A relay that has just started has no presence yet, so it would list each headset as lost.
        if !self.evacuations.channels.is_empty()
            && now >= self.evacuations.roll_calls.sweep_at
            && self.presence.start_deadline.is_none()
        {
            self.evacuations.roll_calls.sweep_at = now + SWEEP_INTERVAL;
            self.list_lost_headsets(now);
        }
        let (state, store) = (&mut self.evacuations, &mut self.replica.store);
        let archive = &mut state.roll_calls.archive;
        archive.retain(|id, _| {
            let is_known = state.table.get_evacuation(*id).is_some();
            if !is_known {
                store.set_entry(build_archive_key(*id), Vec::new());
            }
            is_known
        });
        state.roll_calls.by_evacuation.retain(|id, held| {
            let evacuation = state.table.get_evacuation(*id);
            let is_closed = evacuation.is_none_or(|held| !held.is_active() && held.is_logged);
            held.expires_at = (is_closed && self.controls.has_majority(now))
                .then(|| held.expires_at.unwrap_or(now + RETENTION));
            if held.expires_at.is_some_and(|time| time <= now) {
                held.entries
                    .keys()
                    .for_each(|key| store.set_entry(build_key(*id, *key), Vec::new()));
                // A mark after the end may reopen a roll call.
                let archived =
                    archive.entry(*id).or_insert(RollCall { id: *id, entries: Vec::new() });
                archived.entries.extend(std::mem::take(&mut held.entries).into_values());
                store.set_entry(build_archive_key(*id), archived.encode_to_vec());
                return false;
            }
            if held.changed_keys.is_empty() || state.unreported.contains_key(id) {
                return true;
            }
            let keys = std::mem::take(&mut held.changed_keys);
            let entries = Vec::from_iter(keys.iter().map(|key| held.entries[key].clone()));
            entries.iter().for_each(|entry| write_entry(store, *id, entry));
            let message = RelayToControl::RollCall(RollCall { id: *id, entries }).into_bytes();
            for connection in self.controls.iter_connections() {
                self.outbox.send_bulk_message(connection, message.clone());
            }
            true
        });
    }
}
