//! Derives the events from the node's state. Every node gives an emergency's and an evacuation's
//! events the same ids; only the primary node derives those of problems.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use data_encoding::HEXLOWER;
use jiff::Timestamp;
use quayvox_api::types::{Alert, Problem, WebhookDetails, WebhookEvent, WebhookEventKind as Kind};
use quayvox_control::{AlertLog, AlertRecord};
use quayvox_routing::SiteId;
use ring::digest;
use serde::{Deserialize, Serialize};

use super::outbox::{Outbox, RETENTION_MS};
use crate::routes::alerts::describe_records;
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
    pub time_ms: i64,
    /// An encoded `WebhookEvent`.
    pub body: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Problem>,
}

impl Event {
    /// `occurrence` distinguishes the events of one `kind`.
    pub fn new(
        (kind, occurrence): (Kind, &str),
        subject: String,
        time_ms: i64,
        text: String,
        details: Option<WebhookDetails>,
    ) -> Arc<Self> {
        let problem = match &details {
            Some(WebhookDetails::Problem(problem)) => Some(problem.clone()),
            _ => None,
        };
        let (id, timestamp) =
            (format_id(kind, occurrence), Timestamp::from_millisecond(time_ms).unwrap_or_default());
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

#[derive(Default)]
pub(super) struct EventSource {
    /// The log at the previous `derive_alert_events`.
    known_log: AlertLog,
    /// Since when each problem's presence has differed from its latest event, by subject.
    changed_problems: BTreeMap<String, Instant>,
}

impl EventSource {
    /// Returns the events that `outbox` lacks, in the order of their times for each alert.
    pub fn derive_alert_events(&mut self, state: &NodeState, outbox: &Outbox) -> Vec<Arc<Event>> {
        let now_ms = state.clock.get_time().as_millisecond();
        let previous = std::mem::replace(&mut self.known_log, state.alerts.clone());
        let recent =
            state.unlogged_alerts.collect_records(&state.alerts, now_ms - UNLOGGED_WINDOW_MS);
        let webhooks = state.webhooks.iter_webhooks();
        let first_ms = webhooks.map(|webhook| webhook.added_at_ms).min().unwrap_or(i64::MAX);
        let mut events = Vec::new();
        for record in recent.into_iter().chain(state.alerts.iter_changes(&previous)) {
            let id = record.alert.id.to_string();
            for (kind, time_ms) in list_alert_steps(state, record) {
                if time_ms >= first_ms.max(now_ms - RETENTION_MS)
                    && !outbox.has_event(&format_id(kind, &id))
                {
                    let alert = describe_records(state, vec![record]).remove(0);
                    let text = describe_alert_step(kind, &alert);
                    let details = Some(WebhookDetails::Emergency(Box::new(alert)));
                    events.push(Event::new((kind, &id), id.clone(), time_ms, text, details));
                }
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
            Some(Event::new((kind, &occurrence), subject, time_ms, text, details))
        });
        events.collect()
    }
}

fn list_alert_steps(state: &NodeState, record: &AlertRecord) -> impl Iterator<Item = (Kind, i64)> {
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
    steps.into_iter().flatten()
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
