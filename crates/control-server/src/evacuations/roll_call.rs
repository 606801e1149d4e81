//! Derives a roll call from the stored rows and, while the evacuation is active, from the relays' reports.

use std::collections::{BTreeMap, HashSet};

use quayvox_api::types::{Evacuation, EvacuationStatus, Position, RollCallEntry, RollCallState};
use quayvox_control::{EvacuationRecord, Mark, RollCallRow};
use quayvox_protocol::access::format_bssid;
use quayvox_protocol::evacuation::{EvacuationId, RollCallEntry as StoredEntry, RollCallProgress};
use quayvox_routing::{HeadsetId, Role, SiteId, UserId, UserKind, fold_name};

use crate::analysis::to_timestamp;
use crate::state::NodeState;

/// The records of one incident, oldest first. Each side of a partition may have started one.
pub struct Incident<'a>(Vec<&'a EvacuationRecord>);

impl<'a> Incident<'a> {
    /// Returns the incidents of `site`: the ended ones by age, then an active drill, then an active
    /// real one.
    pub fn collect_at_site(state: &'a NodeState, site: SiteId) -> Vec<Self> {
        let get_key = |record: &'a EvacuationRecord| {
            let end = record.evacuation.end.as_ref();
            (end.map(|end| (&end.name, end.time_ms)), record.evacuation.is_drill)
        };
        let mut incidents = Vec::<Self>::new();
        for record in state.known_evacuations.collect_site_records(site) {
            match incidents.iter_mut().find(|other| get_key(other.0[0]) == get_key(record)) {
                Some(incident) => incident.0.push(record),
                None => incidents.push(Self(vec![record])),
            }
        }
        incidents.sort_by_key(|incident| incident.is_active().then(|| !incident.is_drill()));
        incidents
    }

    /// With no `id`, returns the active one, or else the last.
    pub fn find(state: &'a NodeState, site: SiteId, id: Option<&str>) -> Option<Self> {
        let has_id = |incident: &Self, id| incident.iter_ids().any(|own| own.to_string() == id);
        let mut incidents = Self::collect_at_site(state, site).into_iter();
        incidents.rfind(|incident| id.is_none_or(|id| has_id(incident, id)))
    }

    pub fn get_id(&self) -> EvacuationId {
        self.0[0].evacuation.id
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = EvacuationId> {
        self.0.iter().map(|record| record.evacuation.id)
    }

    pub fn is_active(&self) -> bool {
        self.0[0].evacuation.is_active()
    }

    pub fn is_drill(&self) -> bool {
        self.0[0].evacuation.is_drill
    }

    pub fn find_latest_mark(&self, user: UserId) -> Option<Mark> {
        let marks = self.0.iter().filter_map(|record| record.find_latest_mark(user));
        marks.max_by_key(|mark| mark.serial)
    }

    pub fn describe(&self, state: &NodeState) -> Evacuation {
        let evacuation = &self.0[0].evacuation;
        Evacuation {
            id: evacuation.id.to_string(),
            site: state.get_site_name(evacuation.get_site()),
            drill: evacuation.is_drill,
            started_by: evacuation.start.name.clone(),
            started_at: to_timestamp(evacuation.start.time_ms),
            ended_by: evacuation.end.as_ref().map(|end| end.name.clone()),
            ended_at: evacuation.end.as_ref().map(|end| to_timestamp(end.time_ms)),
            logged: self.0.iter().all(|record| record.evacuation.is_logged),
        }
    }

    /// Returns the entries in the order of their users' ids.
    pub fn collect_entries(&self, state: &NodeState) -> Vec<RollCallEntry> {
        let iter_rows = || self.0.iter().flat_map(|record| record.rows.values());
        let worn = iter_rows().filter(|row| row.entry.user != row.entry.subject);
        let worn_devices: HashSet<_> = worn.map(|row| row.entry.subject).collect();
        let mut users = BTreeMap::<_, Vec<&RollCallRow>>::new();
        for row in iter_rows().filter(|row| !worn_devices.contains(&row.entry.user)) {
            users.entry(row.entry.user).or_default().push(row);
        }
        users.into_values().map(|rows| self.build_entry(state, &rows)).collect()
    }

    /// `rows` are those of one user.
    fn build_entry(&self, state: &NodeState, rows: &[&RollCallRow]) -> RollCallEntry {
        let (id, site) = (UserId(rows[0].entry.user), SiteId(self.get_id().site));
        let valid_mark = self.find_latest_mark(id).filter(|mark| mark.is_safe());
        let mut merged = StoredEntry { user: id.0, ..StoredEntry::default() };
        for RollCallRow { entry, .. } in rows {
            if Mark::from_entry(entry).is_none_or(|mark| Some(mark) == valid_mark) {
                merged.merge_entry(entry);
            }
        }
        // Later, a restore may have given the id to somebody else.
        let user = state.snapshot.users.get(&id).filter(|_| self.is_active());
        // A pooled device says nothing about a holder who has handed it on.
        let live_rows = rows.iter().filter(|row| {
            let subject = UserId(row.entry.subject);
            self.is_active() && (subject == id || state.snapshot.get_acting_user(subject) == id)
        });
        let (mut online, time_ms) = (false, state.clock.get_time().as_millisecond());
        for row in live_rows {
            let (subject, headset) = (UserId(row.entry.subject), HeadsetId(row.entry.headset));
            online |= state.soft.iter_sessions(subject).any(|session| session.headset == headset);
            let Some(contact) = state.evidence.find_last_contact(subject, headset) else {
                continue;
            };
            let silence = contact.measure_max_silence(state.evidence.get_capture_time());
            // Whole seconds, so that two clocks' rounding does not change the entry at each read.
            let seen_at_ms = (time_ms - silence.as_millis() as i64) / 1000 * 1000;
            let sighting = state.soft.sightings.find_sighting(subject).filter(|sighting| {
                sighting.site == site
                    && (merged.bssid.is_none()
                        || sighting.time.as_millisecond() >= merged.seen_at_ms)
            });
            merged.bssid = sighting.and_then(|sighting| sighting.bssid).or(merged.bssid);
            merged.seen_at_ms = merged.seen_at_ms.max(seen_at_ms);
        }
        let named = rows.iter().find(|row| !row.name.is_empty());
        let stored_name = || named.map_or_else(|| format!("user {id}"), |row| row.name.clone());
        let worn = rows.iter().filter(|row| row.device.is_some());
        let worn = worn.max_by_key(|row| row.entry.seen_at_ms);
        let describe_place = |bssid| match state.places.find_place(bssid) {
            Some(place) => place.name.clone(),
            None => format!("access point {}", format_bssid(bssid)),
        };
        let convert_time = |time_ms| (time_ms != 0).then(|| to_timestamp(time_ms));
        RollCallEntry {
            user: id,
            name: user.map_or_else(stored_name, |user| user.name.to_string()),
            number: named.and_then(|row| row.number.clone()),
            vacant: user.is_some_and(|user| user.kind == UserKind::Device)
                || worn.is_some_and(|row| row.entry.subject == merged.user),
            guest: named.is_some_and(|row| row.is_guest),
            device: worn.and_then(|row| row.device.clone()),
            state: match merged.progress() {
                RollCallProgress::Unreached => RollCallState::NotReached,
                RollCallProgress::Reached => RollCallState::Reached,
                RollCallProgress::Played => RollCallState::Played,
                RollCallProgress::Confirmed => RollCallState::Confirmed,
                RollCallProgress::MarkedSafe => RollCallState::MarkedSafe,
            },
            state_at: convert_time(merged.progress_at_ms),
            online,
            last_seen: convert_time(merged.seen_at_ms),
            place: merged.bssid.map(describe_place),
            position: merged.position.map(|position| {
                let age_ms = time_ms - merged.position_at_ms;
                Position { age_ms: age_ms.max(0) as u64, ..position.into() }
            }),
            position_at: merged.position.and(convert_time(merged.position_at_ms)),
            marked_by: merged.marked_by,
        }
    }
}

impl NodeState {
    /// Returns the evacuations of the existing sites, newest first.
    pub fn list_evacuations(&self, is_only_active: bool) -> Vec<Evacuation> {
        let sites = self.get_topology().sites.keys();
        let incidents = sites.flat_map(|site| Incident::collect_at_site(self, *site));
        let listed = incidents.filter(|incident| incident.is_active() || !is_only_active);
        let mut evacuations = Vec::from_iter(listed.map(|incident| incident.describe(self)));
        evacuations.sort_by_key(|evacuation| std::cmp::Reverse(evacuation.started_at));
        evacuations
    }

    pub fn hears_site(&self, site: SiteId) -> bool {
        let mut relays = self.get_topology().iter_nodes(Role::Relay);
        relays.any(|relay| relay.site == site && self.soft.get_relay_report(relay.id).is_some())
    }

    pub fn build_evacuation_status(
        &self,
        site: SiteId,
        incident: Option<&Incident>,
    ) -> EvacuationStatus {
        let mut entries =
            incident.map(|incident| incident.collect_entries(self)).unwrap_or_default();
        entries.sort_by_cached_key(|entry| {
            (entry.state.min(RollCallState::Confirmed), fold_name(&entry.name))
        });
        let confirmed = entries.split_off(entries.partition_point(|entry| !entry.state.is_safe()));
        EvacuationStatus {
            site: self.get_site_name(site),
            active: incident.is_some_and(Incident::is_active),
            site_reachable: self.hears_site(site),
            has_ended: None,
            evacuation: incident.map(|incident| incident.describe(self)),
            confirmed,
            unconfirmed: entries,
        }
    }
}
