//! The committed record of emergency alerts.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use prost::Message;
use quayvox_protocol::access::{Alert, AlertId};

/// Past it, the alert that was acknowledged first is dropped. An open alert is never dropped.
const MAX_CLOSED_COUNT: usize = 100_000;
/// A greater age comes from a faulty headset.
const MAX_AGE_MS: u64 = 366 * 24 * 3600 * 1000;

/// An alert with the wall time of its press, in place of an age.
#[derive(Clone, PartialEq, Message)]
pub struct AlertRecord {
    #[prost(message, required, tag = 1)]
    pub alert: Alert,
    #[prost(int64, tag = 2)]
    pub raised_at_ms: i64,
    /// Its times replace later ones in the log. Only a request has it, from rules version 3.
    #[prost(bool, tag = 3)]
    pub is_correction: bool,
    /// The sender's channels at the press. The log has none below rules version 3.
    #[prost(message, optional, tag = 10)]
    pub channels: Option<ChannelNames>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ChannelNames {
    #[prost(string, repeated, tag = 1)]
    pub names: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct AlertRecords {
    #[prost(message, repeated, tag = 1)]
    pub records: Vec<AlertRecord>,
}

impl AlertRecord {
    pub fn new(time_ms: i64, alert: Alert) -> Self {
        let age_ms = alert.age_ms.min(MAX_AGE_MS);
        let response_time_ms = alert.response_time_ms.min(age_ms);
        Self::from_press_time(time_ms - age_ms as i64, Alert { response_time_ms, ..alert })
    }

    /// Returns the record of an alert that a log has held, with its original times.
    pub(crate) fn from_logged(alert: Alert) -> Option<Self> {
        Some(Self::from_press_time(alert.raised_at_ms?, alert))
    }

    fn from_press_time(raised_at_ms: i64, alert: Alert) -> Self {
        let alert = Alert {
            age_ms: 0,
            is_logged: false,
            raised_at_ms: None,
            is_age_measured: false,
            sender_channels: Vec::new(),
            ..alert
        };
        Self { raised_at_ms, alert, is_correction: false, channels: None }
    }

    pub fn build_message(&self, time_ms: i64) -> Alert {
        Alert {
            age_ms: (time_ms - self.raised_at_ms).max(0) as u64,
            raised_at_ms: self.alert.is_logged.then_some(self.raised_at_ms),
            ..self.alert.clone()
        }
    }

    pub fn get_acknowledgement_time_ms(&self) -> Option<i64> {
        (!self.alert.is_open()).then(|| self.raised_at_ms + self.alert.response_time_ms as i64)
    }

    /// Returns this record with the acknowledgement of `other`, whose time of the press may be late.
    pub(crate) fn add_acknowledgement(&self, other: &Self) -> Self {
        let time_ms = other.get_acknowledgement_time_ms().unwrap_or_default();
        let mut alert = Alert {
            acknowledged_by: other.alert.acknowledged_by.clone(),
            response_time_ms: (time_ms - self.raised_at_ms).max(0) as u64,
            is_logged: other.alert.is_logged,
            ..self.alert.clone()
        };
        alert.merge_details(&other.alert);
        Self { alert, ..self.clone() }
    }

    /// Returns this record with each time that `other` has earlier.
    pub(crate) fn correct_times(&self, other: &Self) -> Self {
        let raised_at_ms = self.raised_at_ms.min(other.raised_at_ms);
        let is_same = |record: &&Self| record.alert.acknowledged_by == self.alert.acknowledged_by;
        let records = [self, other].into_iter().filter(is_same);
        let time_ms = records.filter_map(Self::get_acknowledgement_time_ms).min();
        let response_time_ms = time_ms.map_or(0, |time_ms| (time_ms - raised_at_ms) as u64);
        let earlier_channels = other.channels.clone().filter(|_| raised_at_ms < self.raised_at_ms);
        Self {
            alert: Alert { response_time_ms, ..self.alert.clone() },
            channels: earlier_channels.or(self.channels.clone()),
            raised_at_ms,
            ..self.clone()
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AlertLog {
    records: OrdMap<AlertId, Arc<AlertRecord>>,
    open_ids: OrdSet<AlertId>,
    /// With the time of the acknowledgement, which a late offer can commit after a newer one.
    closed_ids: OrdSet<(i64, AlertId)>,
}

impl AlertLog {
    pub fn get_record(&self, id: AlertId) -> Option<&AlertRecord> {
        self.records.get(&id).map(Arc::as_ref)
    }

    /// Yields the open alerts of `user`.
    pub fn iter_open_ids(&self, user: u32) -> impl Iterator<Item = AlertId> {
        self.open_ids.range(AlertId::get_sender_range(user)).copied()
    }

    /// Yields the closed alerts, oldest first, and then the open ones.
    pub fn iter_records(&self) -> impl Iterator<Item = &AlertRecord> {
        self.iter_records_since(i64::MIN)
    }

    /// Like `iter_records`, without the alerts that were acknowledged before `since_ms`.
    pub fn iter_records_since(&self, since_ms: i64) -> impl Iterator<Item = &AlertRecord> {
        let closed_ids = self.closed_ids.range((since_ms, AlertId::default())..).map(|(_, id)| id);
        closed_ids.chain(&self.open_ids).map(|id| &*self.records[id])
    }

    /// If the log is full, returns the time before which it may have dropped acknowledged alerts.
    pub fn get_retention_start_ms(&self) -> Option<i64> {
        let oldest =
            self.closed_ids.get_min().filter(|_| self.closed_ids.len() >= MAX_CLOSED_COUNT);
        oldest.map(|(time_ms, _)| *time_ms)
    }

    pub fn iter_open_records(&self) -> impl Iterator<Item = &AlertRecord> {
        self.open_ids.iter().map(|id| &*self.records[id])
    }

    /// Yields the records that `older` lacks, or has in another state.
    pub fn iter_changes<'a>(&'a self, older: &'a Self) -> impl Iterator<Item = &'a AlertRecord> {
        use imbl::ordmap::DiffItem;
        older.records.diff(&self.records).filter_map(|item| match item {
            DiffItem::Add(_, record) | DiffItem::Update { new: (_, record), .. } => Some(&**record),
            DiffItem::Remove(..) => None,
        })
    }

    /// The audit log is append-only, so each corrected time gets a further event.
    fn apply_correction(&mut self, record: &AlertRecord) -> Vec<AlertEvent> {
        let id = record.alert.id;
        let known = self.records.get(&id).filter(|_| record.is_correction).cloned();
        let Some(known) = known else { return Vec::new() };
        let (corrected, mut events) = (known.correct_times(record), Vec::new());
        if corrected.raised_at_ms < known.raised_at_ms {
            let (actor, time_ms) = (known.alert.user_name.clone(), corrected.raised_at_ms);
            let summary = format!("correct the time of the press of emergency {id}");
            events.push(AlertEvent { actor, time_ms, summary });
        }
        if let Some(previous_ms) = known.get_acknowledgement_time_ms()
            && let Some(time_ms) = corrected.get_acknowledgement_time_ms()
            && time_ms < previous_ms
        {
            let actor = known.alert.acknowledged_by.clone().unwrap_or_default();
            let summary = format!("correct the time of the acknowledgement of emergency {id}");
            events.push(AlertEvent { actor, time_ms, summary });
            self.closed_ids.remove(&(previous_ms, id));
            self.closed_ids.insert((time_ms, id));
        }
        self.records.insert(id, Arc::new(corrected));
        events
    }

    /// Returns the time and the audit text of each event in `record` that is new.
    pub(crate) fn merge_record(&mut self, record: &AlertRecord) -> Vec<AlertEvent> {
        let (id, mut events) = (record.alert.id, self.apply_correction(record));
        let mut merged = match self.get_record(id) {
            None => {
                let (actor, time_ms) = (record.alert.user_name.clone(), record.raised_at_ms);
                let summary = format!("{actor:?} raised emergency {id}");
                events.push(AlertEvent { actor, time_ms, summary });
                record.clone()
            }
            Some(known) if known.alert.is_open() && !record.alert.is_open() => {
                known.add_acknowledgement(record)
            }
            Some(_) => return events,
        };
        (merged.alert.is_logged, merged.is_correction) = (true, false);
        // Before the insertion, so that even the oldest acknowledgement appears in the log.
        if !merged.alert.is_open()
            && self.closed_ids.len() >= MAX_CLOSED_COUNT
            && let Some((_, oldest)) = self.closed_ids.remove_min()
        {
            self.records.remove(&oldest);
        }
        match merged.alert.acknowledged_by.clone().zip(merged.get_acknowledgement_time_ms()) {
            Some((actor, time_ms)) => {
                let suffix = if merged.alert.is_escalated { ", which had escalated" } else { "" };
                let summary =
                    format!("acknowledge emergency {id} of {:?}{suffix}", merged.alert.user_name);
                events.push(AlertEvent { actor, time_ms, summary });
                self.open_ids.remove(&id);
                self.closed_ids.insert((time_ms, id));
            }
            None => drop(self.open_ids.insert(id)),
        }
        self.records.insert(id, Arc::new(merged));
        events
    }
}

impl<'a> FromIterator<&'a AlertRecord> for AlertLog {
    fn from_iter<I: IntoIterator<Item = &'a AlertRecord>>(records: I) -> Self {
        let mut log = Self::default();
        records.into_iter().for_each(|record| drop(log.merge_record(record)));
        log
    }
}

/// A press or an acknowledgement, as the audit log shows it.
pub(crate) struct AlertEvent {
    pub actor: String,
    pub time_ms: i64,
    pub summary: String,
}
