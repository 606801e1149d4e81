//! The emergency alerts that a headset holds. It offers each to its relays until they end it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quayvox_protocol::access::{
    Alert, AlertId, AlertProgress, HeadsetMessage, HeldAlert, Location, STALE_ALERT_AGE_MS,
    compute_open_alert_limit,
};
use quayvox_protocol::recording::ClockOffset;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, SiteId, UserId};

/// The interval doubles from this value. Early repeats expose a lost packet to the transport's loss
/// detection sooner than its own timeout does.
const MIN_OFFER_INTERVAL: Duration = Duration::from_millis(50);
/// While the user's press or acknowledgement is unanswered.
const MAX_URGENT_OFFER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(10);
/// A press that follows another sooner is deferred, and shares its id with any further ones.
const MIN_PRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds the time for which a relay waits for the routes that give the crew.
const UNHEARD_TIMEOUT: Duration = Duration::from_millis(700);
/// Exceeds the alerts of a mass emergency, whose acknowledgements one relay may deliver late.
const ENDED_HISTORY_LENGTH: usize = 32_768;
const STORED_ENDED_COUNT: usize = 64;
/// Bounds the error from a wall clock that was set between two starts, as on a device with no RTC.
const MAX_DOWNTIME_MS: u64 = 3_600_000;

/// An alert that this user raised or acknowledged, until the audit log has closed it.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct StoredAlert {
    #[prost(message, required, tag = "1")]
    alert: Alert,
    #[prost(bool, tag = "2")]
    is_acknowledging: bool,
    /// The opposite of `Entry::has_local_press`.
    #[prost(bool, tag = "240")]
    is_received: bool,
    /// The Unix time of the press, until a relay has the alert.
    #[prost(int64, optional, tag = "440")]
    pressed_at_ms: Option<i64>,
}

struct Entry {
    alert: HeldAlert,
    /// A relay has reported the alert since this engine started.
    is_confirmed: bool,
    /// This user has acknowledged the alert.
    is_acknowledging: bool,
    /// It was raised on this headset, whose holder may have changed since.
    is_own: bool,
    /// Like `is_own`, which a restart sets for each stored alert.
    has_local_press: bool,
    /// See `StoredAlert::pressed_at_ms`.
    pressed_at_ms: Option<i64>,
    arrived_at: LocalTime,
    offer_at: LocalTime,
    offer_interval: Duration,
}

impl Entry {
    fn new(now: LocalTime, alert: Alert, offer_at: LocalTime) -> Self {
        Self {
            alert: HeldAlert::new(now, alert),
            is_confirmed: false,
            is_acknowledging: false,
            is_own: false,
            has_local_press: false,
            pressed_at_ms: None,
            arrived_at: now,
            offer_at,
            offer_interval: MIN_OFFER_INTERVAL,
        }
    }

    fn schedule_offer(&mut self, time: LocalTime, queue: &mut BTreeSet<(LocalTime, AlertId)>) {
        queue.remove(&(std::mem::replace(&mut self.offer_at, time), self.alert.id));
        queue.insert((time, self.alert.id));
    }

    fn is_stored(&self, user: UserId) -> bool {
        self.is_acknowledging || self.is_own || self.alert.id.user == user.0
    }
}

pub(crate) struct Emergencies {
    /// The user of the certificate: for a pooled device, the device.
    subject: UserId,
    user: UserId,
    entries: BTreeMap<AlertId, Entry>,
    /// The `offer_at` of each entry.
    offer_queue: BTreeSet<(LocalTime, AlertId)>,
    /// The entries that were raised or acknowledged on this headset.
    local_ids: BTreeSet<AlertId>,
    /// The own alert that has not been offered yet, so that no acknowledgement can precede a press.
    deferred_id: Option<AlertId>,
    next_press_at: LocalTime,
    /// Newest first.
    ended_history: VecDeque<AlertId>,
    /// The ids of `ended_history`.
    ended_ids: BTreeSet<AlertId>,
    /// Those of `ended_ids` whose voice deadline was lost to a restart or a new holder.
    restorable_ids: BTreeSet<AlertId>,
    /// When the voice of each sender's acknowledged alerts ends.
    voice_deadlines: BTreeMap<UserId, LocalTime>,
    /// `voice_deadlines`, by time.
    voice_queue: BTreeSet<(LocalTime, UserId)>,
    next_offer_at: Option<LocalTime>,
    /// Set while the user has an open alert that reaches no other headset.
    unheard_since: Option<LocalTime>,
    has_unstored_change: bool,
    wall_offset: Option<ClockOffset>,
}

impl Emergencies {
    pub fn new(now: LocalTime, user: UserId, stored: &[StoredAlert]) -> Self {
        let entries = stored.iter().cloned().map(|stored| {
            let StoredAlert { mut alert, is_acknowledging, is_received, pressed_at_ms } = stored;
            // The time for which the headset was off is unknown.
            alert.is_age_measured &= alert.age_ms >= STALE_ALERT_AGE_MS;
            alert.age_ms = alert.age_ms.max(STALE_ALERT_AGE_MS);
            let (id, entry) = (alert.id, Entry::new(now, alert, now));
            (
                id,
                Entry {
                    is_acknowledging,
                    is_own: true,
                    has_local_press: !is_received,
                    pressed_at_ms,
                    ..entry
                },
            )
        });
        Self {
            subject: user,
            user,
            entries: entries.collect(),
            offer_queue: stored.iter().map(|stored| (now, stored.alert.id)).collect(),
            local_ids: stored.iter().map(|stored| stored.alert.id).collect(),
            deferred_id: None,
            next_press_at: now,
            ended_history: VecDeque::new(),
            ended_ids: BTreeSet::new(),
            restorable_ids: BTreeSet::new(),
            voice_deadlines: BTreeMap::new(),
            voice_queue: BTreeSet::new(),
            // Without a relay, only this timer stores the age of an undelivered alert.
            next_offer_at: (stored.iter().any(|stored| stored.alert.is_open()))
                .then(|| now + MAX_URGENT_OFFER_INTERVAL),
            unheard_since: None,
            has_unstored_change: false,
            wall_offset: None,
        }
    }

    /// Adds the time for which the headset was off to each alert that no relay had before its restart.
    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        if self.wall_offset.replace(ClockOffset::from_sample(now, time_ms)).is_some() {
            return;
        }
        for entry in self.entries.values_mut() {
            let alert = entry.alert.build_message(now);
            let age_ms = entry.pressed_at_ms.and_then(|time| time_ms.checked_sub(time));
            if let Some(age_ms) = age_ms.and_then(|age_ms| u64::try_from(age_ms).ok())
                && age_ms.checked_sub(alert.age_ms).is_some_and(|time| time < MAX_DOWNTIME_MS)
            {
                entry.alert =
                    HeldAlert::new(now, Alert { age_ms, is_age_measured: false, ..alert });
            }
        }
    }

    /// Returns the alerts to store, if they have changed.
    pub fn poll_write(&mut self, now: LocalTime) -> Option<Vec<StoredAlert>> {
        std::mem::take(&mut self.has_unstored_change).then(|| {
            let mut ids = self.local_ids.clone();
            ids.extend(self.iter_entries(self.user).map(|entry| entry.alert.id));
            let entries = ids.iter().map(|id| &self.entries[id]);
            let stored =
                entries.filter(|entry| entry.is_stored(self.user)).map(|entry| StoredAlert {
                    alert: entry.alert.build_message(now),
                    is_acknowledging: entry.is_acknowledging,
                    is_received: !entry.has_local_press,
                    pressed_at_ms: entry.pressed_at_ms,
                });
            stored.collect()
        })
    }

    /// Returns the ids to store with the result of `poll_write`, because a relay may have missed
    /// their acknowledgement.
    pub fn collect_ended_ids(&self) -> Vec<AlertId> {
        self.ended_history.iter().copied().take(STORED_ENDED_COUNT).collect()
    }

    pub fn restore_ended_ids(&mut self, ids: &[AlertId]) {
        self.ended_history.extend(ids);
        self.ended_ids.extend(ids);
        self.restorable_ids.extend(ids);
    }

    /// Yields the alerts for which the siren sounds.
    pub fn iter_open(&self) -> impl Iterator<Item = &HeldAlert> {
        let entries = self.entries.values().filter(|entry| entry.is_confirmed);
        entries.map(|entry| &entry.alert).filter(|alert| alert.is_open())
    }

    /// Returns an open alert that was raised on this headset, and whether a relay has it.
    pub fn find_local_press(&self) -> Option<(&HeldAlert, bool)> {
        let open =
            self.entries.values().filter(|entry| entry.has_local_press && entry.alert.is_open());
        open.max_by_key(|entry| entry.arrived_at).map(|entry| (&entry.alert, entry.is_confirmed))
    }

    /// Ends the siren, until a relay reports the alert again.
    pub fn clear_confirmations(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_confirmed = false);
    }

    /// `has_listeners` is the primary's report on the user's emergency channel. Returns whether the
    /// user's open alert has had none for `UNHEARD_TIMEOUT`. Its offers cause a call each second.
    pub fn track_listeners(&mut self, now: LocalTime, has_listeners: bool) -> bool {
        let is_unheard = !has_listeners && self.has_open_alert(self.user);
        self.unheard_since = is_unheard.then(|| self.unheard_since.unwrap_or(now));
        self.unheard_since.is_some_and(|time| now - time >= UNHEARD_TIMEOUT)
    }

    /// Returns whether an open alert of `sender` has escalated.
    pub fn has_escalated_alert(&self, sender: UserId) -> bool {
        let mut confirmed = self.iter_entries(sender).filter(|entry| entry.is_confirmed);
        confirmed.any(|entry| entry.alert.is_open() && entry.alert.is_escalated)
    }

    /// Returns when this headset got the latest open alert of `sender`.
    pub fn find_arrival_time(&self, sender: UserId) -> Option<LocalTime> {
        let open = self.iter_entries(sender).filter(|entry| entry.alert.is_open());
        open.map(|entry| entry.arrived_at).max()
    }

    /// Returns the newest open alert of each sender.
    pub fn collect_open_by_sender(&self, now: LocalTime) -> Vec<Alert> {
        let mut alerts = Vec::from_iter(self.iter_open().map(|alert| alert.build_message(now)));
        alerts.sort_by_key(|alert| (alert.id.user, alert.age_ms));
        alerts.dedup_by_key(|alert| alert.id.user);
        alerts
    }

    pub fn set_user(&mut self, user: UserId) {
        if std::mem::replace(&mut self.user, user) != user {
            // The next press must not share the id of another user's.
            self.deferred_id = None;
        }
    }

    /// Stops repeating the acknowledgements that no relay has answered.
    pub fn cancel_acknowledgements(&mut self) {
        for id in &self.local_ids {
            if let Some(entry) = self.entries.get_mut(id).filter(|entry| entry.alert.is_open()) {
                self.has_unstored_change |= std::mem::take(&mut entry.is_acknowledging);
            }
        }
    }

    pub fn discard_received_alerts(&mut self) {
        // The relay would record an unanswered acknowledgement in the next holder's name.
        self.cancel_acknowledgements();
        self.has_unstored_change |= !self.entries.is_empty();
        let is_kept = |entry: &Entry| entry.is_stored(self.user);
        self.entries.retain(|_, entry| is_kept(entry));
        self.offer_queue.retain(|(_, id)| self.entries.contains_key(id));
        self.local_ids.retain(|id| self.entries.contains_key(id));
        self.voice_deadlines.clear();
        self.voice_queue.clear();
        self.restorable_ids = self.ended_ids.clone();
        self.update_next_offer();
    }

    /// Returns whether no relay has answered a press or an acknowledgement of this headset.
    pub fn has_unanswered_command(&self) -> bool {
        let mut open = self.entries.values().filter(|entry| entry.alert.is_open());
        open.any(|entry| entry.is_acknowledging || !entry.is_confirmed)
    }

    /// Returns whether `sender` is the wearer: the user, or a pooled device before its sign-in. A
    /// previous holder may be elsewhere.
    pub fn is_own_sender(&self, sender: UserId) -> bool {
        [self.user, self.subject].contains(&sender)
    }

    pub fn has_own_open_alert(&self) -> bool {
        self.has_open_alert(self.user) || self.has_open_alert(self.subject)
    }

    pub fn get_user(&self) -> UserId {
        self.user
    }

    /// Returns whether an alert of `sender` is open, or was acknowledged recently.
    pub fn carries_voice(&self, sender: UserId) -> bool {
        self.voice_deadlines.contains_key(&sender) || self.has_open_alert(sender)
    }

    /// Yields the senders who satisfy `carries_voice`, those with an open alert first. A sender may
    /// appear twice.
    pub fn iter_voice_senders(&self) -> impl Iterator<Item = UserId> {
        let mut previous = None;
        let senders = self.iter_open().map(|alert| UserId(alert.id.user));
        let distinct = senders.filter(move |sender| previous.replace(*sender) != Some(*sender));
        distinct.chain(self.voice_deadlines.keys().copied())
    }

    fn extend_voice(&mut self, sender: UserId, deadline: LocalTime) {
        let latest = self.voice_deadlines.entry(sender).or_default();
        self.voice_queue.remove(&(*latest, sender));
        *latest = deadline.max(*latest);
        self.voice_queue.insert((*latest, sender));
    }

    /// Returns whether `alert` makes `carries_voice` true although it is acknowledged, as it does after
    /// a restart.
    pub fn restore_voice(&mut self, now: LocalTime, alert: &Alert) -> bool {
        // A restarted relay reports an age that lacks its downtime.
        if alert.is_open()
            || self.ended_ids.contains(&alert.id) && !self.restorable_ids.remove(&alert.id)
        {
            return false;
        }
        let sender = UserId(alert.id.user);
        let deadline = HeldAlert::new(now, alert.clone()).get_voice_deadline();
        let deadline = deadline.filter(|time| now < *time && !self.carries_voice(sender));
        deadline.map(|time| self.extend_voice(sender, time)).is_some()
    }

    pub fn get_voice_timeout(&self) -> Option<LocalTime> {
        self.voice_queue.first().map(|(time, _)| *time)
    }

    /// Returns whether `carries_voice` may have changed.
    pub fn expire_voice(&mut self, now: LocalTime) -> bool {
        let expired = self.voice_queue.extract_if(..=(now, UserId(u32::MAX)), |_| true);
        expired.filter_map(|(_, sender)| self.voice_deadlines.remove(&sender)).count() > 0
    }

    pub fn raise_alert(
        &mut self,
        now: LocalTime,
        nonce: u64,
        site: SiteId,
        channels: &[ChannelId],
    ) {
        if self.deferred_id.is_none() {
            let id = AlertId { user: self.user.0, nonce };
            let sender_channels = channels.iter().map(|id| id.0).collect();
            let alert = Alert {
                id,
                site: site.0,
                sender_channels,
                is_age_measured: true,
                ..Alert::default()
            };
            let offer_at = if self.count_own_open() == 0 { now } else { self.next_press_at };
            let pressed_at_ms = self.wall_offset.map(|offset| offset.convert_time(now));
            self.entries.insert(
                id,
                Entry {
                    is_own: true,
                    has_local_press: true,
                    pressed_at_ms,
                    ..Entry::new(now, alert, offer_at)
                },
            );
            self.offer_queue.insert((offer_at, id));
            self.local_ids.insert(id);
            (self.deferred_id, self.next_offer_at) = (Some(id), Some(now));
            self.has_unstored_change = true;
        }
    }

    /// Also acknowledges the sender's other open alerts, which the dispatcher has heard too.
    pub fn acknowledge_alert(&mut self, now: LocalTime, id: AlertId) {
        for (id, entry) in self.entries.range_mut(AlertId::get_sender_range(id.user)) {
            if entry.is_confirmed && entry.alert.is_open() {
                (entry.is_acknowledging, entry.offer_interval) = (true, MIN_OFFER_INTERVAL);
                entry.schedule_offer(now, &mut self.offer_queue);
                self.local_ids.insert(*id);
                (self.next_offer_at, self.has_unstored_change) = (Some(now), true);
            }
        }
    }

    /// Offers each alert at once, because a relay has attached.
    pub fn expedite_offers(&mut self, now: LocalTime) {
        for (_, entry) in self.entries.iter_mut().filter(|(id, _)| Some(**id) != self.deferred_id) {
            entry.schedule_offer(now, &mut self.offer_queue);
            self.next_offer_at = Some(now);
        }
    }

    /// Returns whether the user must be told, because `alert` has started or ended.
    pub fn merge_alert(&mut self, now: LocalTime, alert: &Alert) -> bool {
        let id = alert.id;
        if self.ended_ids.contains(&id) {
            return false;
        }
        // The other relay may compute another audience, so it must learn of this holder soon.
        let create_entry = || Entry::new(now, alert.clone(), now + MAX_URGENT_OFFER_INTERVAL);
        let entry = self.entries.entry(id).or_insert_with(create_entry);
        self.offer_queue.insert((entry.offer_at, id));
        entry.pressed_at_ms = None;
        let was_open = entry.alert.is_open();
        let was_confirmed = std::mem::replace(&mut entry.is_confirmed, true);
        if was_open && !was_confirmed {
            // The relay has added the name and the site.
            let own = std::mem::replace(&mut entry.alert, HeldAlert::new(now, alert.clone()));
            entry.alert.merge_age(now, &own.build_message(now));
        }
        let has_changed = entry.alert.merge_alert(now, alert.clone()) || !was_confirmed;
        self.has_unstored_change |= has_changed && entry.is_stored(self.user);
        let is_open = entry.alert.is_open();
        let voice_deadline =
            entry.alert.get_voice_deadline().filter(|time| was_open && now < *time);
        let is_closed = entry.alert.get_progress() == AlertProgress::Closed;
        if is_closed || !(is_open || entry.is_stored(self.user)) {
            self.offer_queue.remove(&(entry.offer_at, id));
            self.local_ids.remove(&id);
            self.entries.remove(&id);
            self.record_end(id);
        }
        if let Some(deadline) = voice_deadline {
            self.extend_voice(UserId(id.user), deadline);
        }
        self.update_next_offer();
        was_open && !(is_open && was_confirmed)
    }

    fn record_end(&mut self, id: AlertId) {
        if self.ended_history.len() == ENDED_HISTORY_LENGTH
            && let Some(oldest) = self.ended_history.pop_back()
        {
            self.ended_ids.remove(&oldest);
        }
        self.ended_history.push_front(id);
        self.ended_ids.insert(id);
        self.has_unstored_change = true;
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.next_offer_at
    }

    /// Passes each due offer to `broadcast_message`. Only that of an open alert which an own sender raised
    /// on this headset gets `location`.
    pub fn handle_timeout(
        &mut self,
        now: LocalTime,
        location: Option<Location>,
        mut broadcast_message: impl FnMut(HeadsetMessage),
    ) {
        if self.next_offer_at.is_none_or(|time| time > now) {
            return;
        }
        let ages_ms = self.iter_own_open().map(|alert| alert.build_message(now).age_ms);
        let is_at_limit = self.count_own_open() > compute_open_alert_limit(ages_ms);
        let due = self.offer_queue.iter().take_while(|(time, _)| *time <= now);
        for id in BTreeSet::from_iter(due.map(|(_, id)| *id)) {
            let is_own_sender = self.is_own_sender(UserId(id.user));
            let entry = self.entries.get_mut(&id).expect("each queued offer has an entry");
            // No relay has the alert, so a restart must keep its age.
            self.has_unstored_change |=
                entry.is_own && !entry.is_confirmed && entry.alert.is_open();
            let is_urgent = entry.alert.is_open() && entry.is_stored(self.user);
            let interval = if is_urgent { entry.offer_interval } else { MAX_OFFER_INTERVAL };
            entry.schedule_offer(now + interval, &mut self.offer_queue);
            entry.offer_interval = (entry.offer_interval * 2).min(MAX_URGENT_OFFER_INTERVAL);
            if self.deferred_id == Some(id) {
                if is_at_limit {
                    continue;
                }
                (self.deferred_id, self.next_press_at) = (None, now + MIN_PRESS_INTERVAL);
            }
            let mut offer = entry.alert.build_message(now);
            let is_located = is_own_sender && entry.has_local_press && offer.is_open();
            offer.location = (location.filter(|_| is_located))
                .map(|location| Location { alert_age_ms: offer.age_ms, ..location });
            broadcast_message(HeadsetMessage::OfferAlert(offer));
            if entry.is_acknowledging {
                broadcast_message(HeadsetMessage::AcknowledgeAlert(id));
            }
        }
        self.update_next_offer();
    }

    fn update_next_offer(&mut self) {
        self.next_offer_at = self.offer_queue.first().map(|(time, _)| *time);
    }

    fn count_own_open(&self) -> usize {
        self.iter_own_open().count()
    }

    fn iter_own_open(&self) -> impl Iterator<Item = &HeldAlert> {
        self.iter_entries(self.user).map(|entry| &entry.alert).filter(|alert| alert.is_open())
    }

    fn has_open_alert(&self, sender: UserId) -> bool {
        self.iter_entries(sender).any(|entry| entry.is_confirmed && entry.alert.is_open())
    }

    fn iter_entries(&self, sender: UserId) -> impl Iterator<Item = &Entry> {
        self.entries.range(AlertId::get_sender_range(sender.0)).map(|(_, entry)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USER: UserId = UserId(1);

    fn get_time(millis: u64) -> LocalTime {
        LocalTime::MIN_START + Duration::from_millis(millis)
    }

    fn build_alert(nonce: u64) -> Alert {
        Alert { id: AlertId { user: USER.0, nonce }, ..Alert::default() }
    }

    fn build_closed_alert(nonce: u64) -> Alert {
        Alert { is_logged: true, ..build_alert(nonce).into_acknowledged("dora") }
    }

    fn take_offered_nonces(table: &mut Emergencies, millis: u64) -> Vec<u64> {
        let mut nonces = Vec::new();
        table.handle_timeout(get_time(millis), None, |message| {
            if let HeadsetMessage::OfferAlert(alert) = message {
                nonces.push(alert.id.nonce);
            }
        });
        nonces
    }

    #[test]
    fn repeated_presses_share_one_id_that_an_earlier_acknowledgement_cannot_end() {
        let mut table = Emergencies::new(get_time(0), USER, &[]);
        for nonce in 0..4 {
            table.raise_alert(get_time(400 * nonce), nonce, SiteId(0), &[]);
            assert_eq!(take_offered_nonces(&mut table, 400 * nonce), [0]);
        }
        table.merge_alert(get_time(1500), &build_closed_alert(0));
        assert_eq!(take_offered_nonces(&mut table, 2000), [1]);
    }

    #[test]
    fn only_an_open_alert_of_a_local_press_has_the_location_even_after_a_restart() {
        let mut table = Emergencies::new(get_time(0), USER, &[]);
        for nonce in [1, 2] {
            table.raise_alert(get_time(2000 * nonce), nonce, SiteId(0), &[]);
            take_offered_nonces(&mut table, 2000 * nonce);
        }
        let acknowledged = build_alert(1).into_acknowledged("dora");
        let of_other_user = Alert { id: AlertId { user: 2, nonce: 4 }, ..Alert::default() };
        // The user has raised alert 3 on another headset.
        for alert in [acknowledged, build_alert(3), of_other_user] {
            table.merge_alert(get_time(4000), &alert);
        }
        let stored = table.poll_write(get_time(4000)).unwrap();
        for mut table in [table, Emergencies::new(get_time(4000), USER, &stored)] {
            let mut nonces = Vec::new();
            table.handle_timeout(get_time(20_000), Some(Location::default()), |message| {
                if let HeadsetMessage::OfferAlert(alert) = message {
                    nonces.extend(alert.location.map(|_| alert.id.nonce));
                }
            });
            assert_eq!(nonces, [2]);
        }
    }

    #[test]
    fn a_press_past_the_limit_needs_no_acknowledgement() {
        for is_acknowledged in [false, true] {
            let mut table = Emergencies::new(get_time(0), USER, &[]);
            for nonce in 0..12 {
                table.raise_alert(get_time(2000 * nonce), nonce, SiteId(0), &[]);
                let expected = Vec::from_iter(0..=nonce.min(8));
                assert_eq!(take_offered_nonces(&mut table, 2000 * nonce), expected);
            }
            if is_acknowledged {
                table.merge_alert(get_time(23_000), &build_closed_alert(0));
                assert_eq!(take_offered_nonces(&mut table, 24_000), Vec::from_iter(1..=9));
            } else {
                assert_eq!(take_offered_nonces(&mut table, 32_000), Vec::from_iter(0..=9));
            }
        }
    }

    #[test]
    fn an_acknowledgement_at_a_restarted_relay_keeps_the_voice() {
        let mut table = Emergencies::new(get_time(0), UserId(2), &[]);
        table.merge_alert(get_time(0), &build_alert(1));
        table.merge_alert(get_time(90_000), &build_alert(1).into_acknowledged("dora"));
        assert!(table.carries_voice(USER));
    }

    #[test]
    fn a_restored_alert_is_offered_as_stale_and_stored_until_it_is_logged() {
        let mut table = Emergencies::new(get_time(0), USER, &[]);
        table.raise_alert(get_time(0), 7, SiteId(0), &[]);
        let stored = table.poll_write(get_time(0)).unwrap();
        let mut table = Emergencies::new(get_time(0), USER, &stored);
        table.expedite_offers(get_time(0));
        assert_eq!(take_offered_nonces(&mut table, 0), [7]);
        assert_eq!(table.entries[&build_alert(7).id].alert.age_ms, STALE_ALERT_AGE_MS);
        assert_eq!(table.iter_open().count(), 0);

        assert!(table.merge_alert(get_time(1), &build_alert(7).into_acknowledged("dora")));
        assert_eq!(table.poll_write(get_time(1)).unwrap().len(), 1);
        assert!(!table.merge_alert(get_time(2), &build_closed_alert(7)));
        assert!(table.poll_write(get_time(2)).unwrap().is_empty());
        assert_eq!(table.poll_timeout(), None);
    }

    #[test]
    fn a_late_copy_does_not_reopen_an_ended_alert() {
        for holder in [USER, UserId(2)] {
            for ended in [build_alert(1).into_acknowledged("dora"), build_closed_alert(1)] {
                let mut table = Emergencies::new(get_time(0), holder, &[]);
                let results = [&build_alert(1), &build_alert(1), &ended, &build_alert(1)]
                    .map(|alert| table.merge_alert(get_time(0), alert));
                assert_eq!(results, [true, false, true, false]);
                assert_eq!(table.iter_open().count(), 0);
            }
        }
    }

    #[test]
    fn a_copy_with_an_outdated_age_does_not_restore_expired_voice() {
        for is_restarted in [false, true] {
            let (mut table, alert) =
                (Emergencies::new(get_time(0), USER, &[]), build_closed_alert(1));
            if is_restarted {
                table.restore_ended_ids(&[alert.id]);
            }
            assert!(table.restore_voice(get_time(0), &alert));
            table.merge_alert(get_time(0), &alert);
            assert!(table.expire_voice(get_time(65_000)));
            assert!(!table.restore_voice(get_time(65_000), &alert));
        }
    }
}
