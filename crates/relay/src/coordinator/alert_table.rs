//! The emergency alerts that a relay holds, and who still has to be told about each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use prost::Message;
use quayvox_protocol::access::{
    Alert, AlertId, AlertProgress, HeldAlert, OfferTimer, STALE_ALERT_AGE_MS,
    compute_open_alert_limit,
};
use quayvox_protocol::distribution::ClosedAlerts;
use quayvox_protocol::recording::ClockOffset;
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_protocol::trunk::AlertRecipients;
use quayvox_routing::{ChannelId, Revision, SiteId, Snapshot, UserId};

use super::alert_downtime::{AGE_TOLERANCE_MS, Downtime};
use super::alert_routes::AlertAudience;

pub(super) const ALERTS_KEY: &[u8] = b"alerts";
/// A closed alert is delivered for this long, to headsets that were out of reach, and then archived.
const CLOSED_RETENTION: Duration = Duration::from_secs(600);
const MAX_ARCHIVED_COUNT: usize = 4096;
/// How long a stale alert waits for the audit log's answer before it sounds.
const LOG_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a relay that lacks a revision waits for it, before it alerts the crew of its own routes.
const CREW_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Message)]
struct StoredAlerts {
    #[prost(message, repeated, tag = "1")]
    alerts: Vec<Alert>,
    #[prost(message, repeated, tag = "2")]
    archive: Vec<Alert>,
    /// The time of the press of each of `alerts`, by the host's wall clock.
    #[prost(int64, repeated, tag = "3")]
    press_times_ms: Vec<i64>,
    /// The alerts whose correction for an earlier downtime is not yet due.
    #[prost(message, repeated, tag = "4")]
    uncorrected_ids: Vec<AlertId>,
    #[prost(message, repeated, tag = "5")]
    recipients: Vec<AlertRecipients>,
}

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
    /// A headset of this relay has become a holder, and the peers have not been told.
    has_unsent_holder: bool,
    /// The revision from which the crew is derived, and when an older one suffices.
    crew_condition: Option<(Revision, LocalTime)>,
    /// The connections that were sent the alert since it was raised or acknowledged.
    notified_connections: BTreeSet<ConnectionId>,
    /// Set if the alert was loaded from the disk.
    downtime: Option<Downtime>,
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
    /// Closed alerts that have left `entries`, oldest first.
    archive: VecDeque<Alert>,
    /// The alerts that may have a pending offer, or a recipient who lacks them.
    pending_ids: BTreeSet<AlertId>,
    evaluated_revision: Option<Revision>,
    maintained_at: LocalTime,
    has_unwritten_change: bool,
    are_audiences_stale: bool,
    wall_offset: Option<ClockOffset>,
}

#[derive(Default)]
pub(super) struct AlertOutput {
    pub offers: Vec<(OfferCause, Alert)>,
    pub deliveries: Vec<(ConnectionId, Alert)>,
}

impl AlertTable {
    pub fn load(now: LocalTime, entries: &Entries) -> Self {
        let stored = StoredAlerts::decode(entries.get(ALERTS_KEY).cloned().unwrap_or_default())
            .inspect_err(|error| tracing::error!(%error, "ignoring the stored emergency alerts"));
        let StoredAlerts { alerts, archive, press_times_ms, uncorrected_ids, recipients } =
            stored.unwrap_or_default();
        let mut table = Self { archive: archive.into(), ..Self::default() };
        for (index, alert) in alerts.into_iter().enumerate() {
            let downtime = press_times_ms.get(index).map(|time_ms| {
                Downtime::new(now, &alert, *time_ms, uncorrected_ids.contains(&alert.id))
            });
            table.insert_alert(now, alert, Some(now + LOG_ANSWER_TIMEOUT)).downtime = downtime;
        }
        recipients.iter().for_each(|recipients| table.merge_recipients(recipients));
        table.has_unwritten_change = false;
        table
    }

    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        let offset = ClockOffset::from_sample(now, time_ms);
        if self.wall_offset.get_or_insert(offset).0.abs_diff(offset.0) > AGE_TOLERANCE_MS / 2 {
            self.wall_offset = Some(offset);
            self.has_unwritten_change |= !self.entries.is_empty();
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
        let changed = self.entries.values_mut().filter_map(|entry| {
            std::mem::take(&mut entry.has_unsent_holder).then(|| entry.build_recipients())
        });
        changed.collect()
    }

    pub fn merge_recipients(&mut self, recipients: &AlertRecipients) {
        let Some(entry) = self.entries.get_mut(&recipients.id) else { return };
        if entry.add_holders(recipients.users.iter().copied().map(UserId)) {
            self.pending_ids.insert(recipients.id);
            self.has_unwritten_change = true;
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
        ClosedAlerts { alerts: self.archive.iter().cloned().chain(recent).collect() }
    }

    pub fn has_capacity(&self, now: LocalTime, user: u32) -> bool {
        let ids = AlertId { user, nonce: 0 }..=AlertId { user, nonce: u64::MAX };
        let open = self.entries.range(ids).filter(|(_, entry)| entry.alert.is_open());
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
        if !self.entries.contains_key(&id)
            && let Some(index) = self.archive.iter().position(|archived| archived.id == id)
            && let Some(archived) = self.archive.remove(index)
        {
            self.insert_alert(now, archived, None);
        }
        let was_open = self.entries.get(&id).map(|entry| entry.alert.is_open());
        if was_open.is_none() {
            let sounds_at = (alert.age_ms >= STALE_ALERT_AGE_MS).then(|| now + LOG_ANSWER_TIMEOUT);
            self.insert_alert(now, alert.clone(), sounds_at);
        }
        self.merge_sites(id, alert.iter_sites(), cause);
        let entry = self.entries.get_mut(&id)?;
        entry.observe_age(now, &alert);
        if entry.alert.merge_alert(now, alert) || was_open.is_none() {
            (entry.changed_at, self.has_unwritten_change) = (now, true);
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
        }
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
            self.has_unwritten_change = true;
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
            has_unsent_holder: false,
            crew_condition: None,
            alert: HeldAlert::new(now, alert),
            changed_at: now,
            sounds_at,
            pending_offer: None,
            offer_timer: OfferTimer::new(now),
            notified_connections: BTreeSet::new(),
            downtime: None,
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
            (entry.has_unsent_holder, self.has_unwritten_change) = (true, true);
        }
        (entry.sounds_at.is_none() || !entry.alert.is_open()).then(|| {
            entry.notified_connections.insert(connection);
            entry.build_estimate(now, self.wall_offset)
        })
    }

    /// Call it when the device on `connection` has a new holder, and so discards its alerts.
    pub fn invalidate_connection(&mut self, connection: ConnectionId) {
        for entry in self.entries.values_mut() {
            entry.notified_connections.remove(&connection);
        }
        self.invalidate_deliveries();
    }

    /// Call it when a headset attaches.
    pub fn invalidate_deliveries(&mut self) {
        self.evaluated_revision = None;
    }

    /// `revision` is that of the applied snapshot.
    pub fn run_maintenance(&mut self, now: LocalTime, revision: Option<Revision>) {
        self.are_audiences_stale = true;
        let has_new_audience =
            std::mem::replace(&mut self.evaluated_revision, revision) != revision;
        let previous_time = std::mem::replace(&mut self.maintained_at, now);
        self.entries.retain(|id, entry| {
            self.has_unwritten_change |= entry.apply_due_estimate(now, self.wall_offset);
            // The stored age must show a restart that the voice has ended.
            self.has_unwritten_change |= entry
                .alert
                .get_voice_deadline()
                .is_some_and(|time| previous_time < time && time <= now);
            let is_closed = entry.alert.get_progress() == AlertProgress::Closed;
            if !is_closed && entry.offer_timer.take_due(now) {
                entry.pending_offer = entry.pending_offer.max(Some(OfferCause::Repeated));
            }
            if has_new_audience || entry.pending_offer.is_some() || entry.sounds_at.is_some() {
                self.pending_ids.insert(*id);
            }
            let is_expired = is_closed && now - entry.changed_at >= CLOSED_RETENTION;
            if is_expired {
                self.archive.push_back(entry.alert.build_message(now));
                self.has_unwritten_change = true;
            }
            !is_expired
        });
        self.archive.drain(..self.archive.len().saturating_sub(MAX_ARCHIVED_COUNT));
    }

    /// Returns the audience of each sender whose alert carries voice, if any may have changed.
    pub fn poll_audiences(&mut self, now: LocalTime) -> Option<BTreeMap<UserId, AlertAudience>> {
        std::mem::take(&mut self.are_audiences_stale).then(|| {
            let mut audiences = BTreeMap::<_, AlertAudience>::new();
            for entry @ Entry { alert, recipients, .. } in self.entries.values() {
                if entry.carries_voice(now) {
                    let audience = audiences.entry(UserId(alert.id.user)).or_default();
                    audience.sites.extend(alert.iter_sites());
                    audience.recipients.extend(recipients);
                }
            }
            audiences
        })
    }

    /// Returns the value for `ALERTS_KEY`, if it has changed.
    pub fn poll_write(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_unwritten_change).then(|| {
            let change_times = self.entries.values().map(|entry| entry.changed_at);
            let now = change_times.fold(self.maintained_at, Ord::max);
            let archive = self.archive.clone().into();
            let press_times_ms = Vec::from_iter(self.entries.values().filter_map(|entry| {
                let age_ms = entry.build_estimate(now, self.wall_offset).age_ms;
                Some(self.wall_offset?.convert_time(now).saturating_sub_unsigned(age_ms))
            }));
            let uncorrected = self.entries.values().filter(|entry| {
                entry.downtime.as_ref().is_some_and(|downtime| downtime.corrects_at.is_some())
                    && entry.build_estimate(now, self.wall_offset) != entry.alert.build_message(now)
            });
            let uncorrected_ids = uncorrected.map(|entry| entry.alert.id).collect();
            let alerts = self.iter_alerts(now).collect();
            let recipients = self.iter_recipients(now).collect();
            StoredAlerts { alerts, archive, press_times_ms, uncorrected_ids, recipients }
                .encode_to_vec()
        })
    }

    /// Returns whether `poll_output` has work; between calls, that is a wait for a revision.
    pub fn has_pending_alerts(&self) -> bool {
        !self.pending_ids.is_empty()
    }

    /// `snapshot` has each change of this site up to `complete_revision`, and `missing_revision` is
    /// yet to arrive. `get_connections` returns the connections of a user's headsets.
    pub fn poll_output<C: Iterator<Item = ConnectionId>>(
        &mut self,
        now: LocalTime,
        snapshot: &Snapshot,
        (complete_revision, missing_revision): (Revision, Option<Revision>),
        attached_users: impl Iterator<Item = UserId>,
        get_connections: impl Fn(UserId) -> C,
    ) -> Option<AlertOutput> {
        self.pending_ids.first()?;
        self.are_audiences_stale = true;
        let users = attached_users.filter_map(|user| snapshot.users.get(&user));
        let dispatchers: Vec<_> = users.filter(|user| user.dispatcher).collect();
        let mut output = AlertOutput::default();
        for id in std::mem::take(&mut self.pending_ids) {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let sender = UserId(id.user);
            // The alert must still reach the home site after its sender's removal.
            let home_site = snapshot.users.get(&sender).and_then(|user| user.site);
            self.has_unwritten_change |=
                entry.alert.is_open() && entry.alert.merge_sites(home_site);
            let alert = entry.alert.build_message(now);
            output.offers.extend(entry.pending_offer.take().map(|cause| (cause, alert.clone())));
            if alert.is_open() && Some(now) < entry.sounds_at {
                continue;
            }
            entry.sounds_at = None;
            let alerted = dispatchers.iter().filter(|user| {
                alert.iter_sites().any(|site| snapshot.is_dispatcher_alerted(user, sender, site))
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
            let alert = entry.build_estimate(now, self.wall_offset);
            output.deliveries.extend(lacking.map(|connection| (*connection, alert.clone())));
        }
        Some(output)
    }
}

#[test]
fn a_restart_restores_only_voice_that_has_not_expired() {
    let audience_counts = [30, 65].map(|elapsed_s| {
        let (mut table, start_time) = (AlertTable::default(), LocalTime::MIN_START);
        let alert = Alert::default().into_acknowledged("dora");
        table.merge_alert(start_time, alert, OfferCause::Forwarded);
        let stored = table.poll_write();
        table.run_maintenance(start_time + Duration::from_secs(elapsed_s), None);
        let stored = table.poll_write().or(stored).unwrap();
        let entries = Entries::from_iter([(ALERTS_KEY.into(), stored.into())]);
        let mut table = AlertTable::load(start_time, &entries);
        table.run_maintenance(start_time, None);
        table.poll_audiences(start_time).unwrap().len()
    });
    assert_eq!(audience_counts, [1, 0]);
}

#[test]
fn a_restart_keeps_the_recipients() {
    let (mut table, now, id) = (AlertTable::default(), LocalTime::MIN_START, AlertId::default());
    table.merge_alert(now, Alert::default(), OfferCause::Forwarded);
    table.poll_write();
    table.merge_recipients(&AlertRecipients { id, users: vec![7] });
    let entries = Entries::from_iter([(ALERTS_KEY.into(), table.poll_write().unwrap().into())]);
    let mut table = AlertTable::load(now, &entries);
    table.run_maintenance(now, None);
    assert!(table.poll_audiences(now).unwrap()[&UserId(id.user)].recipients.contains(&UserId(7)));
}
