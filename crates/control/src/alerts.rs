//! Commits the emergency alerts that relays offer, and answers them from the log.

use std::collections::VecDeque;
use std::time::Duration;

use imbl::OrdMap;
use quayvox_protocol::access::{Alert, AlertId, Location, OfferTimer};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Change, NodeId, UserId};

use crate::{AlertLog, AlertRecord, AlertRecords, Command, Control, Request, RequestId, State};

/// A greater change between the Unix time and the monotonic clock is a correction of the former.
const CLOCK_STEP_THRESHOLD_MS: i64 = 2000;
/// A follower that catches up may apply an alert's acknowledgement just after its press.
const FOLLOWER_PUBLICATION_DELAY: Duration = Duration::from_millis(500);
/// The number of recent changes that are searched for the routes at a press.
const MAX_SEARCHED_RECORD_COUNT: usize = 10_000;
/// Of the closed alerts that a restore adds, only this many of the newest are sent, as relays keep no more.
const MAX_PUBLISHED_CLOSED_COUNT: usize = 4096;

#[derive(Clone, Copy, Default, PartialEq)]
struct AlertDetails {
    location: Option<Location>,
    is_escalated: bool,
}

/// The alerts that a node knows in a later state than its log has. Cloned in constant time.
#[derive(Clone, Default)]
pub struct UnloggedAlerts {
    /// Each is on a relay's disk.
    offered: OrdMap<AlertId, AlertRecord>,
    /// Acknowledgements through this node's API, which a crash would lose.
    unconfirmed: OrdMap<AlertId, AlertRecord>,
    /// Of open alerts. They change too often for the log, which gets them with the acknowledgement.
    details: OrdMap<AlertId, AlertDetails>,
}

impl UnloggedAlerts {
    /// Ignores an acknowledgement that neither the log nor a relay has.
    pub fn find_record<'a>(&'a self, log: &'a AlertLog, id: AlertId) -> Option<&'a AlertRecord> {
        let records = log.get_record(id).into_iter().chain(self.offered.get(&id));
        records.max_by_key(|record| record.alert.get_progress())
    }

    /// Returns the alert of `record` at `time_ms`, with its latest location and its escalation.
    pub fn build_current_alert(&self, state: &State, record: &AlertRecord, time_ms: i64) -> Alert {
        let mut alert = record.build_message(time_ms);
        let details = self.details.get(&alert.id).copied().unwrap_or_default();
        alert.location = Location::merge(alert.location, details.location);
        // No relay may be in reach.
        alert.is_escalated |=
            details.is_escalated || alert.is_escalation_due(&state.snapshot.topology);
        alert
    }

    fn merge_details(&mut self, log: &AlertLog, offer: &Alert) {
        let is_open = log.get_record(offer.id).is_none_or(|record| record.alert.is_open());
        if is_open && (offer.location.is_some() || offer.is_escalated) {
            let details = self.details.entry(offer.id).or_default();
            details.location = Location::merge(details.location, offer.location);
            details.is_escalated |= offer.is_escalated;
        }
    }

    /// Returns the ids of `record` and of its sender's earlier open alerts.
    pub fn collect_covered_ids(&self, log: &AlertLog, record: &AlertRecord) -> Vec<AlertId> {
        let id = record.alert.id;
        let offered = self.offered.range(AlertId::get_sender_range(id.user)).map(|(id, _)| *id);
        let earlier = log.iter_open_ids(id.user).chain(offered).filter(|other| {
            self.find_record(log, *other).is_some_and(|earlier| {
                earlier.alert.is_open()
                    && (earlier.raised_at_ms, *other) < (record.raised_at_ms, id)
            })
        });
        earlier.chain([id]).collect()
    }

    /// Returns the open alerts, and those that were acknowledged after `since_ms`; oldest first.
    pub fn collect_records<'a>(&'a self, log: &'a AlertLog, since_ms: i64) -> Vec<&'a AlertRecord> {
        let is_recent = |record: &&AlertRecord| {
            record.get_acknowledgement_time_ms().is_none_or(|time_ms| time_ms > since_ms)
        };
        let candidates = log.iter_records_since(since_ms).chain(self.offered.values());
        let merged = candidates.filter_map(|record| self.find_record(log, record.alert.id));
        let mut records: Vec<_> = merged.filter(is_recent).collect();
        records.sort_by_key(|record| (record.raised_at_ms, record.alert.id));
        records.dedup();
        records
    }

    /// Moves the times that this node's clock gave before it stepped by `step_ms`.
    fn shift_times(&mut self, log: &AlertLog, step_ms: i64) {
        for records in [&mut self.offered, &mut self.unconfirmed] {
            let shifted = std::mem::take(records).into_iter().filter_map(|(id, record)| {
                let logged = log.get_record(id).map(|logged| logged.alert.get_progress());
                let raised_at_ms = record.raised_at_ms + step_ms;
                (logged < Some(record.alert.get_progress()))
                    .then_some((id, AlertRecord { raised_at_ms, is_correction: false, ..record }))
            });
            *records = shifted.collect();
        }
    }

    fn iter_records(&self) -> impl Iterator<Item = &AlertRecord> {
        self.offered.values().chain(self.unconfirmed.values())
    }
}

/// Returns the names of the channels that the user `id` had at `time_ms`. An alert from a headset or a
/// site that was cut off arrives after later changes, which this reverts.
fn collect_channels_at(state: &State, id: UserId, time_ms: i64) -> Option<Vec<String>> {
    let mut snapshot = state.snapshot.clone();
    let records = state.audit.iter().rev().take(MAX_SEARCHED_RECORD_COUNT);
    for record in records.take_while(|record| record.get_commit_time_ms() > time_ms) {
        let inverse = record.inverse.as_ref().and_then(|bytes| Change::decode(bytes).ok());
        for operation in inverse.unwrap_or_default().operations {
            let is_relevant = match operation.get_user_name() {
                Some(name) => snapshot.find_user(name).is_some_and(|user| user.id == id),
                None => true,
            };
            if is_relevant
                && let Ok(applied) = snapshot.apply_change(&operation.into())
                && applied.snapshot.users.contains_key(&id)
            {
                snapshot = applied.snapshot;
            }
        }
    }
    let channels = snapshot.iter_user_channels(snapshot.users.get(&id)?);
    Some(channels.map(|channel| channel.name.to_string()).collect())
}

fn add_channels(state: &State, mut record: AlertRecord) -> AlertRecord {
    if let Some(names) =
        collect_channels_at(state, UserId(record.alert.id.user), record.raised_at_ms)
    {
        record.channels.get_or_insert_default().names = names;
    }
    record
}

/// The shell passes it each relay message and response, and calls `synchronize` after any input.
/// Each `time_ms` is the Unix time.
pub struct AlertRecorder {
    unlogged: UnloggedAlerts,
    /// The log at the previous `synchronize`.
    known_log: AlertLog,
    /// Runs while any alert is unlogged.
    offer_timer: Option<OfferTimer>,
    /// The logged alerts that a follower passes on to relays, which the leader may not reach.
    due_publications: VecDeque<(LocalTime, AlertId)>,
    needs_commit: bool,
    pending_request: Option<RequestId>,
    next_key: u64,
    /// The Unix time minus the monotonic time, at the previous `synchronize`.
    clock_offset_ms: Option<i64>,
}

impl AlertRecorder {
    /// `seed` must differ at each start.
    pub fn new(seed: u64) -> Self {
        Self {
            unlogged: UnloggedAlerts::default(),
            known_log: AlertLog::default(),
            offer_timer: None,
            due_publications: VecDeque::new(),
            needs_commit: false,
            pending_request: None,
            next_key: seed,
            clock_offset_ms: None,
        }
    }

    pub fn get_unlogged(&self) -> &UnloggedAlerts {
        &self.unlogged
    }

    pub fn handle_relay_message(
        &mut self,
        control: &mut Control,
        time_ms: i64,
        relay: NodeId,
        message: &RelayToControl,
    ) {
        let log = &control.get_state().alerts;
        let answers: Vec<_> = match message {
            RelayToControl::Alert(alert) => {
                Vec::from_iter(self.merge_offer(control.get_state(), time_ms, alert))
            }
            // The relay has just connected.
            RelayToControl::Sessions(reports) if reports.is_complete => {
                let records = log.iter_open_records().chain(self.unlogged.iter_records());
                records.map(|record| record.build_message(time_ms)).collect()
            }
            _ => return,
        };
        answers.into_iter().for_each(|alert| control.send_alert(relay, alert));
    }

    /// Returns this node's state of the alert, if it is later than `offer`.
    fn merge_offer(&mut self, state: &State, time_ms: i64, offer: &Alert) -> Option<Alert> {
        self.unlogged.merge_details(&state.alerts, offer);
        let offered = AlertRecord::new(time_ms, offer.clone());
        let record = match self.unlogged.find_record(&state.alerts, offer.id) {
            None => add_channels(state, offered),
            Some(known) if offer.corrects_times(&known.build_message(time_ms)) => {
                let is_acknowledgement = known.alert.is_open() && !offer.is_open();
                let mut record = known.correct_times(&add_channels(state, offered.clone()));
                if is_acknowledgement {
                    record = record.add_acknowledgement(&offered);
                } else if record == *known {
                    return None;
                }
                (record.alert.is_logged, record.is_correction) = (false, true);
                record
            }
            Some(known) if known.alert.is_open() && !offer.is_open() => {
                let mut record = known.add_acknowledgement(&offered);
                record
                    .alert
                    .merge_details(&self.unlogged.build_current_alert(state, &record, time_ms));
                record
            }
            Some(known) => {
                let is_later = known.alert.get_progress() > offer.get_progress();
                return is_later.then(|| known.build_message(time_ms));
            }
        };
        self.unlogged.offered.insert(offer.id, record);
        self.needs_commit = true;
        None
    }

    /// Has no effect unless the alert is open. It needs no majority.
    pub fn acknowledge_alert(
        &mut self,
        control: &mut Control,
        time_ms: i64,
        id: AlertId,
        name: &str,
    ) {
        let known = self.unlogged.find_record(&control.get_state().alerts, id);
        let Some(known) = known.filter(|record| record.alert.is_open()) else { return };
        let alert = self.unlogged.build_current_alert(control.get_state(), known, time_ms);
        let alert = alert.into_acknowledged(name);
        let record = AlertRecord {
            channels: known.channels.clone(),
            ..AlertRecord::new(time_ms, alert.clone())
        };
        self.unlogged.unconfirmed.insert(id, record);
        self.needs_commit = true;
        control.publish_alert(alert);
    }

    /// Returns whether `id` is a request of this recorder.
    pub fn handle_response(&mut self, id: RequestId) -> bool {
        self.pending_request.take_if(|pending| *pending == id).is_some()
    }

    pub fn synchronize(&mut self, control: &mut Control, now: LocalTime, time_ms: i64) {
        self.publish_log_changes(control, now, time_ms);
        let offset_ms = time_ms - (now.as_micros() / 1000) as i64;
        let step_ms = offset_ms - self.clock_offset_ms.replace(offset_ms).unwrap_or(offset_ms);
        if step_ms.abs() > CLOCK_STEP_THRESHOLD_MS {
            self.unlogged.shift_times(&self.known_log, step_ms);
        }
        if self.unlogged.iter_records().next().is_none() {
            self.offer_timer = None;
            return;
        }
        // A follower waits for the timer, because the leader has normally had the same offer.
        let is_due = self.offer_timer.get_or_insert(OfferTimer::new(now)).take_due(now);
        if is_due {
            for record in self.unlogged.iter_records() {
                control.publish_alert(record.build_message(time_ms));
            }
        }
        if !control.is_ready() {
            self.needs_commit = true;
        } else if self.pending_request.is_none()
            && (is_due || (self.needs_commit && control.is_leader()))
        {
            self.needs_commit = false;
            self.next_key = self.next_key.wrapping_add(1);
            let records = self.unlogged.iter_records().cloned().collect();
            let command = Command::RecordAlerts(AlertRecords { records });
            let request = Request::new(format!("alerts-{:016x}", self.next_key), command);
            self.pending_request = Some(control.submit(now, Request { time_ms, ..request }));
        }
    }

    fn publish_log_changes(&mut self, control: &mut Control, now: LocalTime, time_ms: i64) {
        let log = control.get_state().alerts.clone();
        let previous = std::mem::replace(&mut self.known_log, log.clone());
        let mut changes = Vec::from_iter(log.iter_changes(&previous));
        let first_recent_index = changes.len().saturating_sub(MAX_PUBLISHED_CLOSED_COUNT);
        if first_recent_index > 0 {
            changes.sort_by_key(|record| record.raised_at_ms);
        }
        for (index, record) in changes.into_iter().enumerate() {
            let id = record.alert.id;
            let was_known = self.unlogged.find_record(&previous, id).is_some();
            for records in [&mut self.unlogged.offered, &mut self.unlogged.unconfirmed] {
                if records
                    .get(&id)
                    .is_some_and(|held| held.alert.get_progress() < record.alert.get_progress())
                {
                    records.remove(&id);
                }
            }
            if !record.alert.is_open() {
                self.unlogged.details.remove(&id);
            }
            let is_needed = was_known || record.alert.is_open();
            if control.is_leader() && (is_needed || index >= first_recent_index) {
                control.publish_alert(record.build_message(time_ms));
            } else if is_needed {
                self.due_publications.push_back((now + FOLLOWER_PUBLICATION_DELAY, id));
            }
        }
        while control.is_ready()
            && let Some((_, id)) = self.due_publications.pop_front_if(|(time, _)| *time <= now)
        {
            log.get_record(id)
                .inspect(|record| control.publish_alert(record.build_message(time_ms)));
        }
    }
}
