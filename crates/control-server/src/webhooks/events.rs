//! Derives the events from the node's state. Every node gives an emergency's and an evacuation's
//! events the same ids; only the primary node derives those of problems.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use data_encoding::HEXLOWER;
use jiff::Timestamp;
use quayvox_api::types::{Alert, Problem, WebhookDetails, WebhookEvent, WebhookEventKind as Kind};
use quayvox_control::{AlertLog, AlertRecord, EvacuationRecord};
use quayvox_routing::SiteId;
use ring::digest;
use serde::{Deserialize, Serialize};

use super::outbox::{Outbox, RETENTION_MS};
use crate::alerts::describe_records;
use crate::state::NodeState;

/// An alert that the log lacks is examined until this long after its acknowledgement.
const UNLOGGED_WINDOW_MS: i64 = 600_000;
/// A problem must be present, or absent, for this long. An election or a restart is shorter.
const PROBLEM_DEBOUNCE: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Event {
    pub id: String,
    pub kind: Kind,
    /// The events of one subject are posted in order.
    pub subject: String,
    /// It decides which webhooks get the event, and when that expires.
    pub time_ms: i64,
    /// An encoded `WebhookEvent`.
    pub body: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Problem>,
}

impl Event {
    /// `occurrence` distinguishes the events of one `kind`. The body shows `timestamp_ms`.
    pub fn new(
        (kind, occurrence): (Kind, &str),
        subject: String,
        [time_ms, timestamp_ms]: [i64; 2],
        text: String,
        details: Option<WebhookDetails>,
    ) -> Arc<Self> {
        let problem = match &details {
            Some(WebhookDetails::Problem(problem)) => Some(problem.clone()),
            _ => None,
        };
        let (id, timestamp) = (
            format_id(kind, occurrence),
            Timestamp::from_millisecond(timestamp_ms).unwrap_or_default(),
        );
        let body = WebhookEvent { id: id.clone(), kind, timestamp, text, details };
        let body = serde_json::to_string(&body).expect("an event serializes to JSON");
        Arc::new(Self { id, kind, subject, time_ms, body, problem })
    }

    pub fn is_problem(&self) -> bool {
        self.problem.is_some()
    }
}

fn format_id(kind: Kind, occurrence: &str) -> String {
    format!("{kind}-{occurrence}")
}

pub(super) struct StepFilter<'a> {
    pub outbox: &'a Outbox,
    /// From the first webhook's addition, or the start of the retention, until now.
    pub window: RangeInclusive<i64>,
}

impl StepFilter<'_> {
    /// Returns the new ones of the `steps` of the alert or evacuation `id`, each with the times for
    /// `Event::new`. Neither a long outage nor a wrong clock may hide what goes on, or its end.
    pub fn select_steps(
        &self,
        id: &str,
        is_ongoing: bool,
        steps: Vec<(Kind, i64)>,
    ) -> Vec<(Kind, [i64; 2])> {
        let is_known = |kind| self.outbox.has_event(&format_id(kind, id));
        let is_followed = is_ongoing || steps.first().is_some_and(|(kind, _)| is_known(*kind));
        let new = steps.into_iter().filter(|(kind, _)| !is_known(*kind));
        let selected = new.filter_map(|(kind, timestamp_ms)| {
            let time_ms = self.window.contains(&timestamp_ms).then_some(timestamp_ms);
            Some((kind, [time_ms.or(is_followed.then_some(*self.window.end()))?, timestamp_ms]))
        });
        selected.collect()
    }
}

#[derive(Default)]
pub(super) struct EventSource {
    /// The log at the previous `derive_events`.
    known_log: AlertLog,
    /// Since when each problem's presence has differed from its latest event, by subject.
    changed_problems: BTreeMap<String, Instant>,
}

impl EventSource {
    /// Returns the events of evacuations and alerts that `outbox` lacks, in order for each subject.
    pub fn derive_events(&mut self, state: &NodeState, outbox: &Outbox) -> Vec<Arc<Event>> {
        let now_ms = state.clock.get_time().as_millisecond();
        let webhooks = state.webhooks.iter_webhooks();
        let added_at_ms = webhooks.map(|webhook| webhook.added_at_ms).min().unwrap_or(i64::MAX);
        let window = added_at_ms.max(now_ms - RETENTION_MS)..=now_ms;
        let (filter, mut events) = (StepFilter { outbox, window }, Vec::new());
        let mut evacuations = Vec::from_iter(state.known_evacuations.iter_records());
        evacuations.sort_by_key(|record| record.evacuation.serial);
        for record in evacuations {
            events.extend(derive_evacuation_events(record, &filter));
        }
        let previous = std::mem::replace(&mut self.known_log, state.alerts.clone());
        let recent =
            state.unlogged_alerts.collect_records(&state.alerts, now_ms - UNLOGGED_WINDOW_MS);
        for record in recent.into_iter().chain(state.alerts.iter_changes(&previous)) {
            let (id, steps) = (record.alert.id.to_string(), list_alert_steps(state, record));
            for (kind, times) in filter.select_steps(&id, record.alert.is_open(), steps) {
                let alert = describe_records(state, vec![record]).remove(0);
                let text = describe_alert_step(kind, &alert);
                let details = Some(WebhookDetails::Emergency(Box::new(alert)));
                events.push(Event::new((kind, &id), id.clone(), times, text, details));
            }
        }
        events
    }

    /// Call it on a node that is not the primary.
    pub fn forget_problems(&mut self) {
        self.changed_problems.clear();
    }

    pub fn derive_problem_events(
        &mut self,
        now: Instant,
        time_ms: i64,
        problems: &[Problem],
        outbox: &Outbox,
    ) -> Vec<Arc<Event>> {
        let mut changes = BTreeMap::from_iter(problems.iter().map(|problem| {
            (format!("{} {}", problem.kind, problem.subject), (Kind::ProblemStarted, problem))
        }));
        for (subject, problem) in outbox.iter_open_problems() {
            if changes.remove(subject).is_none() {
                changes.insert(subject.clone(), (Kind::ProblemEnded, problem));
            }
        }
        self.changed_problems.retain(|subject, _| changes.contains_key(subject));
        let events = changes.into_iter().filter_map(|(subject, (kind, problem))| {
            if now - *self.changed_problems.entry(subject.clone()).or_insert(now) < PROBLEM_DEBOUNCE
            {
                return None;
            }
            self.changed_problems.remove(&subject);
            let hash = digest::digest(&digest::SHA256, subject.as_bytes());
            let occurrence = format!("{}-{time_ms}", HEXLOWER.encode(&hash.as_ref()[..6]));
            let prefix = if kind == Kind::ProblemEnded { "Ended: " } else { "" };
            let text = format!("{prefix}{}", problem.message);
            let details = Some(WebhookDetails::Problem(problem.clone()));
            Some(Event::new((kind, &occurrence), subject, [time_ms; 2], text, details))
        });
        events.collect()
    }
}

fn derive_evacuation_events(record: &EvacuationRecord, filter: &StepFilter) -> Vec<Arc<Event>> {
    let EvacuationRecord { evacuation, site_name: site, .. } = record;
    let (id, drill) = (evacuation.id.to_string(), evacuation.is_drill);
    let mut steps = vec![(Kind::EvacuationStarted, evacuation.start.time_ms)];
    steps.extend(evacuation.end.as_ref().map(|end| (Kind::EvacuationEnded, end.time_ms)));
    let steps = filter.select_steps(&id, evacuation.is_active(), steps).into_iter();
    let events = steps.map(|(kind, times)| {
        let end = evacuation.end.as_ref().filter(|_| kind == Kind::EvacuationEnded);
        let (verb, order) = end.map_or(("started", &evacuation.start), |end| ("ended", end));
        let noun = if drill { "an evacuation drill" } else { "an evacuation" };
        let (text, by) = (format!("{} {verb} {noun} of {site}.", order.name), order.name.clone());
        let details = WebhookDetails::Evacuation { id: id.clone(), site: site.clone(), drill, by };
        Event::new((kind, &id), format!("evacuation {site}"), times, text, Some(details))
    });
    events.collect()
}

fn list_alert_steps(state: &NodeState, record: &AlertRecord) -> Vec<(Kind, i64)> {
    let alert = state.build_current_alert(record);
    let acknowledged_at_ms = record.get_acknowledgement_time_ms();
    let timeout = state.snapshot.topology.get_escalation_timeout(SiteId(alert.site));
    let escalated_at_ms = (record.raised_at_ms + timeout.as_millis() as i64)
        .min(acknowledged_at_ms.unwrap_or(state.clock.get_time().as_millisecond()));
    let steps = [
        Some((Kind::EmergencyRaised, record.raised_at_ms)),
        alert.is_escalated.then_some((Kind::EmergencyEscalated, escalated_at_ms)),
        acknowledged_at_ms.map(|time_ms| (Kind::EmergencyAcknowledged, time_ms)),
    ];
    steps.into_iter().flatten().collect()
}

fn describe_alert_step(kind: Kind, alert: &Alert) -> String {
    let subject = format!("{} at {}", alert.user_name, alert.place);
    match (kind, &alert.acknowledged_by) {
        (Kind::EmergencyAcknowledged, Some(dispatcher)) => {
            format!("{dispatcher} acknowledged the emergency of {subject}.")
        }
        (Kind::EmergencyEscalated, _) => {
            format!("No one acknowledged the emergency of {subject} in time.")
        }
        _ => format!("Emergency: {subject}."),
    }
}
