//! The emergency alerts that a relay holds, and who still has to be told about each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::access::{
    Alert, AlertId, AlertProgress, HeldAlert, Location, OfferTimer, STALE_ALERT_AGE_MS,
    compute_open_alert_limit,
};
use quayvox_protocol::distribution::ClosedAlerts;
use quayvox_protocol::recording::ClockOffset;
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::AlertRecipients;
use quayvox_routing::{Affected, ChannelId, Revision, SiteId, Snapshot, Topology, User, UserId};

use super::alert_archive::AlertArchive;
use super::alert_downtime::{AGE_TOLERANCE_MS, Downtime};
use super::alert_invalidation::Invalidation;
use super::alert_location::{LocationReport, MAX_LOCATION_REPORT_COUNT};
use super::alert_records::{self, StoredAlert};
use super::alert_routes::AlertAudience;

/// A closed alert is delivered for this long, to headsets that were out of reach, and then archived.
const CLOSED_RETENTION: Duration = Duration::from_secs(600);
/// For each `run_maintenance`, unlogged alerts first. A repetition only covers the loss of a node, and
/// those of a mass emergency would fill a slow line between sites.
const MAX_REPEATED_OFFER_COUNT: usize = 4;
/// How long a stale alert waits for the audit log's answer before it sounds.
const LOG_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a relay that lacks a revision waits for it, before it alerts the crew of its own routes.
const CREW_TIMEOUT: Duration = Duration::from_millis(500);

/// Why an alert is sent to other nodes, in order of the number of recipients.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum OfferCause {
    /// Another node raised or acknowledged it.
    Forwarded,
    /// An earlier offer may have been lost with a node.
    Repeated,
    /// A headset of this relay raised or acknowledged it.
    Originated,
}

struct Entry {
    alert: HeldAlert,
    changed_at: LocalTime,
    /// Set while the alert waits for the audit log's answer.
    sounds_at: Option<LocalTime>,
    pending_offer: Option<OfferCause>,
    offer_timer: OfferTimer,
    /// Everyone who may hold the alert. It only grows, so that a former crew's siren ends too.
    recipients: BTreeSet<UserId>,
    /// Those whose headsets have offered it. Only they are stored and passed on, because the others
    /// may come from outdated routes.
    holders: BTreeSet<UserId>,
    /// The result of `carries_voice` for the sender's latest audience.
    has_voice_route: bool,
    /// The revision from which the crew is derived, and when an older one suffices.
    crew_condition: Option<(Revision, LocalTime)>,
    /// The connections that were sent the alert since it was raised or acknowledged.
    notified_connections: BTreeSet<ConnectionId>,
    /// Set if the alert was loaded from the disk.
    downtime: Option<Downtime>,
    /// Set once the sender has reported a location to this relay.
    location_report: Option<LocationReport>,
}

impl Entry {
    fn build_recipients(&self) -> AlertRecipients {
        AlertRecipients {
            id: self.alert.id,
            users: self.holders.iter().map(|user| user.0).collect(),
        }
    }

    fn carries_voice(&self, now: LocalTime) -> bool {
        self.alert.get_voice_deadline().is_none_or(|deadline| now < deadline)
    }

    /// Returns whether any of `users` is new.
    fn add_holders(&mut self, users: impl IntoIterator<Item = UserId>) -> bool {
        let previous_count = self.holders.len();
        self.holders.extend(users);
        self.recipients.extend(&self.holders);
        self.holders.len() > previous_count
    }

    /// Returns the alert with the relay's downtime in its age, which headsets get at once.
    fn build_estimate(&self, now: LocalTime, wall_offset: Option<ClockOffset>) -> Alert {
        let alert = self.alert.build_message(now);
        let inputs = self.downtime.as_ref().zip(wall_offset);
        inputs
            .and_then(|(downtime, offset)| downtime.extend_age(&alert, offset.convert_time(now)))
            .unwrap_or(alert)
    }

    /// Returns whether the alert has escalated now. Each relay decides by itself, so that needs no
    /// message and no control node.
    fn escalate_if_due(
        &mut self,
        now: LocalTime,
        wall_offset: Option<ClockOffset>,
        topology: &Topology,
    ) -> bool {
        let is_due = !self.alert.is_escalated
            && self.alert.is_open()
            && self.sounds_at.is_none()
            && self.build_estimate(now, wall_offset).is_escalation_due(topology);
        if is_due {
            self.alert.escalate();
        }
        is_due
    }

    fn observe_age(&mut self, now: LocalTime, other: &Alert) {
        if let Some(downtime) = &mut self.downtime
            && !(downtime.is_log_late && other.is_logged)
            && other.age_ms.saturating_sub(self.alert.build_message(now).age_ms) > AGE_TOLERANCE_MS
        {
            downtime.corrects_at = None;
        }
    }

    /// Returns whether the estimate has become the age that other nodes get.
    fn apply_due_estimate(&mut self, now: LocalTime, wall_offset: Option<ClockOffset>) -> bool {
        let downtime = self.downtime.as_mut();
        if downtime.and_then(|downtime| downtime.corrects_at.take_if(|time| *time <= now)).is_none()
        {
            return false;
        }
        let estimate = Alert { is_age_measured: true, ..self.build_estimate(now, wall_offset) };
        let is_correction = estimate.corrects_times(&self.alert.build_message(now));
        if is_correction {
            self.alert = HeldAlert::new(now, estimate);
            self.pending_offer = Some(OfferCause::Originated);
        }
        is_correction
    }
}

#[derive(Default)]
pub(super) struct AlertTable {
    entries: BTreeMap<AlertId, Entry>,
    /// Closed alerts that have left `entries`.
    archive: AlertArchive,
    /// The alerts that may have a pending offer, or a recipient who lacks them.
    pending_ids: BTreeSet<AlertId>,
    invalidation: Invalidation,
    maintained_at: LocalTime,
    /// The alerts of which a headset of this relay has become a holder, unknown to the peers.
    new_holder_ids: BTreeSet<AlertId>,
    unwritten_ids: BTreeSet<AlertId>,
    /// The disk has `alert_records::TABLE_KEY`, which the next write replaces.
    has_stored_table: bool,
    /// The senders whose audience may have changed.
    stale_senders: BTreeSet<UserId>,
    wall_offset: Option<ClockOffset>,
}

#[derive(Default)]
pub(super) struct AlertOutput {
    pub offers: Vec<(OfferCause, Alert)>,
    pub deliveries: Vec<(ConnectionId, Alert)>,
}

impl AlertTable {
    pub fn load(now: LocalTime, entries: &Entries) -> Self {
        let mut table = Self::default();
        alert_records::iter_stored_alerts(entries)
            .for_each(|stored| table.restore_alert(now, stored));
        if let Some((alerts, archive)) = alert_records::read_table(entries) {
            table.has_stored_table = true;
            for alert in archive {
                table.entries.remove(&alert.id);
                table.unwritten_ids.insert(alert.id);
                table.unwritten_ids.extend(table.archive.push_alert(alert));
            }
            for stored in alerts {
                table.archive.remove_alert(stored.alert.id);
                table.unwritten_ids.insert(stored.alert.id);
                table.restore_alert(now, stored);
            }
        }
        table
    }

    fn restore_alert(&mut self, now: LocalTime, stored: StoredAlert) {
        let StoredAlert { alert, pressed_at_ms, is_uncorrected, holders, archive_serial } = stored;
        if let Some(serial) = archive_serial {
            return self.archive.restore_entry(serial, alert);
        }
        self.pending_ids.insert(alert.id);
        let downtime =
            pressed_at_ms.map(|time_ms| Downtime::new(now, &alert, time_ms, is_uncorrected));
        let entry = self.insert_alert(now, alert, Some(now + LOG_ANSWER_TIMEOUT));
        entry.add_holders(holders.into_iter().map(UserId));
        (entry.downtime, entry.has_voice_route) = (downtime, entry.carries_voice(now));
    }

    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        let offset = ClockOffset::from_sample(now, time_ms);
        if self.wall_offset.get_or_insert(offset).0.abs_diff(offset.0) > AGE_TOLERANCE_MS / 2 {
            self.wall_offset = Some(offset);
            self.unwritten_ids.extend(self.entries.keys());
        }
    }

    pub fn get_alert(&self, now: LocalTime, id: AlertId) -> Option<Alert> {
        Some(self.entries.get(&id)?.alert.build_message(now))
    }

    pub fn iter_alerts(&self, now: LocalTime) -> impl Iterator<Item = Alert> {
        self.entries.values().map(move |entry| entry.alert.build_message(now))
    }

    /// Yields the holders of each alert that carries voice.
    pub fn iter_recipients(&self, now: LocalTime) -> impl Iterator<Item = AlertRecipients> {
        self.entries
            .values()
            .filter(move |entry| entry.carries_voice(now))
            .map(Entry::build_recipients)
    }

    /// Returns the holders of each alert that has gained one at this relay.
    pub fn take_changed_recipients(&mut self) -> Vec<AlertRecipients> {
        let ids = std::mem::take(&mut self.new_holder_ids);
        ids.iter().filter_map(|id| self.entries.get(id)).map(Entry::build_recipients).collect()
    }

    pub fn merge_recipients(&mut self, recipients: &AlertRecipients) {
        let Some(entry) = self.entries.get_mut(&recipients.id) else { return };
        if entry.add_holders(recipients.users.iter().copied().map(UserId)) {
            self.pending_ids.insert(recipients.id);
            self.unwritten_ids.insert(recipients.id);
        }
    }

    pub fn has_closed_alerts(&self) -> bool {
        !self.archive.is_empty()
            || self
                .entries
                .values()
                .any(|entry| entry.alert.get_progress() == AlertProgress::Closed)
    }

    pub fn collect_closed_alerts(&self, now: LocalTime) -> ClosedAlerts {
        let recent =
            self.iter_alerts(now).filter(|alert| alert.get_progress() == AlertProgress::Closed);
        ClosedAlerts { alerts: self.archive.iter_alerts().cloned().chain(recent).collect() }
    }

    pub fn has_capacity(&self, now: LocalTime, user: u32) -> bool {
        let open = self
            .entries
            .range(AlertId::get_sender_range(user))
            .filter(|(_, entry)| entry.alert.is_open());
        let ages_ms = open.clone().map(|(_, entry)| entry.alert.build_message(now).age_ms);
        open.count() < compute_open_alert_limit(ages_ms)
    }

    /// Returns the held alert if it ends one that `alert`'s sender still has open.
    pub fn merge_alert(
        &mut self,
        now: LocalTime,
        alert: Alert,
        cause: OfferCause,
    ) -> Option<Alert> {
        let (id, is_offer_open) = (alert.id, alert.is_open());
        if let Some(archived) = self.archive.remove_alert(id) {
            self.insert_alert(now, archived, None);
            self.unwritten_ids.insert(id);
        }
        let was_open = self.entries.get(&id).map(|entry| entry.alert.is_open());
        if was_open.is_none() {
            let sounds_at = (alert.age_ms >= STALE_ALERT_AGE_MS).then(|| now + LOG_ANSWER_TIMEOUT);
            self.insert_alert(now, alert.clone(), sounds_at);
        }
        self.merge_sites(id, alert.iter_sites(), cause);
        let entry = self.entries.get_mut(&id)?;
        entry.observe_age(now, &alert);
        let was_escalated = entry.alert.is_escalated;
        if entry.alert.merge_alert(now, alert) || was_open.is_none() {
            entry.changed_at = now;
            self.unwritten_ids.insert(id);
        }
        if entry.alert.is_escalated != was_escalated {
            self.pending_ids.insert(id);
            self.unwritten_ids.insert(id);
        }
        if was_open != Some(entry.alert.is_open()) {
            entry.pending_offer = entry.pending_offer.max(Some(cause));
            entry.offer_timer = OfferTimer::new(now);
            entry.notified_connections.clear();
            self.pending_ids.insert(id);
        }
        (is_offer_open && !entry.alert.is_open()).then(|| entry.alert.build_message(now))
    }

    /// Offers the alert again if `offer` shows that the first copy had waited in a queue.
    pub fn merge_age(&mut self, now: LocalTime, offer: &Alert) {
        let Some(entry) = self.entries.get_mut(&offer.id) else { return };
        if offer.is_age_measured {
            entry.observe_age(now, offer);
        }
        if entry.alert.merge_age(now, offer) {
            // `run_maintenance` sends it, so a queue of offers causes one correction.
            entry.pending_offer = Some(OfferCause::Originated);
            self.unwritten_ids.insert(offer.id);
        }
    }

    /// `location` is the sender's own report.
    pub fn merge_location(&mut self, now: LocalTime, id: AlertId, location: Location) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.alert.is_open()) {
            let report = LocationReport { location: entry.alert.location, sent_at: now };
            entry.location_report.get_or_insert(report);
            entry.alert.merge_location(Some(location));
        }
    }

    /// Returns the alerts whose newer location is due for the control nodes and the disk.
    pub fn take_location_reports(&mut self, now: LocalTime) -> Vec<Alert> {
        let open = self.entries.iter().filter(|(_, entry)| entry.alert.is_open());
        let mut due = Vec::from_iter(open.filter_map(|(id, entry)| {
            let time = entry.location_report.as_ref()?.find_due_time(entry.alert.location)?;
            (time <= now).then_some((time, *id))
        }));
        if due.len() > MAX_LOCATION_REPORT_COUNT {
            due.select_nth_unstable(MAX_LOCATION_REPORT_COUNT);
        }
        let reports = due.into_iter().take(MAX_LOCATION_REPORT_COUNT).filter_map(|(_, id)| {
            let entry = self.entries.get_mut(&id)?;
            let location = entry.alert.location;
            entry.location_report = Some(LocationReport { location, sent_at: now });
            self.unwritten_ids.insert(id);
            Some(entry.alert.build_message(now))
        });
        reports.collect()
    }

    /// Alerts the dispatchers of `sites` too, if the alert is open.
    pub fn merge_sites(
        &mut self,
        id: AlertId,
        sites: impl IntoIterator<Item = SiteId>,
        cause: OfferCause,
    ) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.alert.is_open())
            && entry.alert.merge_sites(sites)
        {
            entry.pending_offer = entry.pending_offer.max(Some(cause));
            self.pending_ids.insert(id);
            self.unwritten_ids.insert(id);
        }
    }

    fn insert_alert(
        &mut self,
        now: LocalTime,
        alert: Alert,
        sounds_at: Option<LocalTime>,
    ) -> &mut Entry {
        let entry = Entry {
            recipients: [UserId(alert.id.user)].into(),
            holders: BTreeSet::new(),
            has_voice_route: false,
            crew_condition: None,
            alert: HeldAlert::new(now, alert),
            changed_at: now,
            sounds_at,
            pending_offer: None,
            offer_timer: OfferTimer::new(now),
            notified_connections: BTreeSet::new(),
            downtime: None,
            location_report: None,
        };
        self.entries.entry(entry.alert.id).insert_entry(entry).into_mut()
    }

    /// Makes `user` a recipient, and returns the answer for `connection`.
    pub fn add_holder(
        &mut self,
        now: LocalTime,
        id: AlertId,
        user: UserId,
        connection: ConnectionId,
    ) -> Option<Alert> {
        let entry = self.entries.get_mut(&id)?;
        if entry.add_holders([user]) && entry.carries_voice(now) {
            self.new_holder_ids.insert(id);
            self.unwritten_ids.insert(id);
            self.stale_senders.insert(UserId(id.user));
        }
        (entry.sounds_at.is_none() || !entry.alert.is_open()).then(|| {
            entry.notified_connections.insert(connection);
            entry.build_estimate(now, self.wall_offset)
        })
    }

    /// Call it when a headset of `user` attaches, or has a new holder and so discards its alerts.
    pub fn invalidate_connection(
        &mut self,
        connection: ConnectionId,
        user: UserId,
        routes: Option<&Snapshot>,
    ) {
        if let Some(routes) = routes.filter(|_| !self.entries.is_empty()) {
            self.invalidation.add_session(connection, user, routes);
        }
    }

    /// `routes` are those before and after the change.
    pub fn invalidate_routes(&mut self, affected: &Affected, routes: [&Snapshot; 2]) {
        if !self.entries.is_empty() {
            self.invalidation.add_change(affected, routes);
        }
    }

    pub fn run_maintenance(&mut self, now: LocalTime, routes: Option<&Snapshot>) {
        let invalidation = std::mem::take(&mut self.invalidation);
        self.maintained_at = now;
        let mut due_offers = Vec::new();
        self.entries.retain(|id, entry| {
            // The stored age must also show a restart that the voice has ended.
            if entry.apply_due_estimate(now, self.wall_offset)
                || entry.has_voice_route != entry.carries_voice(now)
            {
                self.unwritten_ids.insert(*id);
                self.stale_senders.insert(UserId(id.user));
            }
            if routes.is_some_and(|routes| {
                entry.escalate_if_due(now, self.wall_offset, &routes.topology)
            }) {
                self.pending_ids.insert(*id);
                self.unwritten_ids.insert(*id);
            }
            let is_closed = entry.alert.get_progress() == AlertProgress::Closed;
            if !is_closed && entry.offer_timer.get_due_time() <= now {
                due_offers.push((entry.alert.is_logged, entry.offer_timer.get_due_time(), *id));
            }
            let notified_count = entry.notified_connections.len();
            entry.notified_connections.retain(|known| !invalidation.connections.contains(known));
            let has_new_audience = entry.notified_connections.len() < notified_count
                || routes.is_some_and(|routes| {
                    invalidation.concerns_alert(&entry.alert, &entry.recipients, routes)
                });
            if has_new_audience || entry.pending_offer.is_some() || entry.sounds_at.is_some() {
                self.pending_ids.insert(*id);
            }
            let is_expired = is_closed && now - entry.changed_at >= CLOSED_RETENTION;
            if is_expired {
                let evicted_id = self.archive.push_alert(entry.alert.build_message(now));
                self.unwritten_ids.extend([*id].into_iter().chain(evicted_id));
            }
            !is_expired
        });
        if due_offers.len() > MAX_REPEATED_OFFER_COUNT {
            due_offers.select_nth_unstable(MAX_REPEATED_OFFER_COUNT);
        }
        for (.., id) in due_offers.into_iter().take(MAX_REPEATED_OFFER_COUNT) {
            let entry = self.entries.get_mut(&id).expect("only a closed alert expires");
            entry.offer_timer.take_due(now);
            entry.pending_offer = entry.pending_offer.max(Some(OfferCause::Repeated));
            self.pending_ids.insert(id);
        }
    }

    /// Returns a sender whose audience may have changed, with that audience if an alert of the
    /// sender carries voice.
    pub fn poll_audience(&mut self, now: LocalTime) -> Option<(UserId, Option<AlertAudience>)> {
        let (sender, mut audience) = (self.stale_senders.pop_first()?, None::<AlertAudience>);
        for (id, entry) in self.entries.range_mut(AlertId::get_sender_range(sender.0)) {
            let has_voice = entry.carries_voice(now);
            if std::mem::replace(&mut entry.has_voice_route, has_voice) && !has_voice {
                entry.changed_at = entry.changed_at.max(now);
                self.unwritten_ids.insert(*id);
            } else if has_voice {
                let audience = audience.get_or_insert_default();
                audience.sites.extend(entry.alert.iter_sites());
                audience.is_escalated |= entry.alert.is_escalated;
                audience.recipients.extend(&entry.recipients);
            }
        }
        Some((sender, audience))
    }

    /// Returns the key and the value of an entry that has changed. An empty value deletes it.
    pub fn poll_write(&mut self) -> Option<(Vec<u8>, Vec<u8>)> {
        if std::mem::take(&mut self.has_stored_table) {
            return Some((alert_records::TABLE_KEY.into(), Vec::new()));
        }
        let id = self.unwritten_ids.pop_first()?;
        let value = self.build_stored_alert(id).map(|stored| stored.encode_to_vec());
        Some((alert_records::build_key(id), value.unwrap_or_default()))
    }

    fn build_stored_alert(&self, id: AlertId) -> Option<StoredAlert> {
        let Some(entry) = self.entries.get(&id) else {
            let (serial, alert) = self.archive.get_entry(id)?;
            let (alert, archive_serial) = (alert.clone(), Some(serial));
            return Some(StoredAlert { alert, archive_serial, ..StoredAlert::default() });
        };
        let now = entry.changed_at.max(self.maintained_at);
        let (alert, estimate) =
            (entry.alert.build_message(now), entry.build_estimate(now, self.wall_offset));
        let holders = entry.carries_voice(now).then(|| entry.build_recipients().users);
        Some(StoredAlert {
            pressed_at_ms: (self.wall_offset)
                .map(|offset| offset.convert_time(now).saturating_sub_unsigned(estimate.age_ms)),
            is_uncorrected: estimate != alert
                && entry.downtime.as_ref().is_some_and(|downtime| downtime.corrects_at.is_some()),
            holders: holders.unwrap_or_default(),
            archive_serial: None,
            alert,
        })
    }

    /// Returns whether `poll_output` has work; between calls, that is a wait for a revision.
    pub fn has_pending_alerts(&self) -> bool {
        !self.pending_ids.is_empty()
    }

    /// `snapshot` has each change of this site up to `complete_revision`, and `missing_revision` is
    /// yet to arrive. `dispatchers` are attached here, and `get_connections` returns the connections of a user's headsets.
    pub fn poll_output<C: Iterator<Item = ConnectionId>>(
        &mut self,
        now: LocalTime,
        snapshot: &Snapshot,
        (complete_revision, missing_revision): (Revision, Option<Revision>),
        dispatchers: &[&User],
        get_connections: impl Fn(UserId) -> C,
    ) -> AlertOutput {
        let mut output = AlertOutput::default();
        for id in std::mem::take(&mut self.pending_ids) {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let sender = UserId(id.user);
            self.stale_senders.insert(sender);
            // The alert must still reach the home site after its sender's removal.
            let home_site = snapshot.users.get(&sender).and_then(|user| user.site);
            if entry.alert.is_open() && entry.alert.merge_sites(home_site) {
                self.unwritten_ids.insert(id);
            }
            let alert = entry.alert.build_message(now);
            output.offers.extend(entry.pending_offer.take().map(|cause| (cause, alert.clone())));
            if alert.is_open() && Some(now) < entry.sounds_at {
                continue;
            }
            entry.sounds_at = None;
            let alerted = dispatchers.iter().filter(|user| {
                alert.is_escalated
                    || alert
                        .iter_sites()
                        .any(|site| snapshot.is_dispatcher_alerted(user, sender, site))
            });
            entry.recipients.extend(alerted.map(|user| user.id));
            // The sender may have left the crew of outdated routes before the press.
            let (revision, deadline) = *(entry.crew_condition)
                .get_or_insert((missing_revision.unwrap_or_default(), now + CREW_TIMEOUT));
            if complete_revision >= revision || now >= deadline {
                let channels = Vec::from_iter(alert.sender_channels.iter().copied().map(ChannelId));
                entry.recipients.extend(snapshot.collect_crew_or_former(sender, &channels));
            } else {
                self.pending_ids.insert(id);
            }
            let connections =
                entry.recipients.iter().flat_map(|user| get_connections(*user)).collect();
            let notified = std::mem::replace(&mut entry.notified_connections, connections);
            let lacking = entry.notified_connections.difference(&notified);
            let build_delivery = |connection: &ConnectionId| {
                (*connection, entry.build_estimate(now, self.wall_offset))
            };
            output.deliveries.extend(lacking.map(build_delivery));
        }
        output
    }
}

#[cfg(test)]
mod tests;
