//! A node's log of events and receipts. Nodes merge their logs by union, so none needs a majority.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use quayvox_api::types::{Problem, WebhookEventKind};
use quayvox_control::{Webhook, Webhooks};
use serde::{Deserialize, Serialize};

use super::events::Event;
use super::post::PostError;
use super::queue::DeliveryQueue;

/// An older event is dropped, delivered or not.
pub(super) const RETENTION_MS: i64 = 24 * 3600 * 1000;
const MAX_EVENT_COUNT: usize = 100_000;

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Record {
    Event(Arc<Event>),
    /// It follows its event in each log.
    Receipt {
        event: String,
        webhook: String,
    },
}

pub(super) struct Receiver {
    pub webhook: Arc<Webhook>,
    pub queue: DeliveryQueue,
}

#[derive(Default)]
pub(super) struct Outbox {
    records: VecDeque<Record>,
    /// The index of the first of `records`.
    start_index: u64,
    /// By id, with the ids of the webhooks that have received it.
    events: HashMap<String, (Arc<Event>, BTreeSet<String>)>,
    /// The latest event of each problem, by subject.
    problems: BTreeMap<String, Arc<Event>>,
    /// By the webhook's id.
    pub receivers: BTreeMap<String, Receiver>,
}

impl Outbox {
    pub fn get_end_index(&self) -> u64 {
        self.start_index + self.records.len() as u64
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    /// Yields the records from `index` on, each with the index that follows it.
    pub fn iter_records(&self, index: u64) -> impl Iterator<Item = (&Record, u64)> {
        let index = index.clamp(self.start_index, self.get_end_index());
        self.records.range((index - self.start_index) as usize..).zip(index + 1..)
    }

    pub fn has_event(&self, id: &str) -> bool {
        self.events.contains_key(id)
    }

    /// Yields the problems that have started and not ended, by subject.
    pub fn iter_open_problems(&self) -> impl Iterator<Item = (&String, &Problem)> {
        let open = self
            .problems
            .iter()
            .filter(|(_, event)| event.kind == WebhookEventKind::ProblemStarted);
        open.filter_map(|(subject, event)| Some((subject, event.problem.as_ref()?)))
    }

    pub fn set_webhooks(&mut self, now: Instant, webhooks: &Webhooks) {
        self.receivers.retain(|id, receiver| webhooks.find_webhook(id) == Some(&receiver.webhook));
        for webhook in webhooks.iter_webhooks() {
            self.receivers.entry(webhook.id.clone()).or_insert_with(|| {
                let mut queue = DeliveryQueue::default();
                for record in &self.records {
                    if let Record::Event(event) = record
                        && event.time_ms >= webhook.added_at_ms
                        && !self.events[&event.id].1.contains(&webhook.id)
                    {
                        queue.push_event(now, event.clone());
                    }
                }
                Receiver { webhook: webhook.clone(), queue }
            });
        }
    }

    /// Has no effect if the event is known, or has expired at `time_ms`.
    pub fn add_event(&mut self, now: Instant, time_ms: i64, event: Arc<Event>) {
        if self.has_event(&event.id) || time_ms - event.time_ms > RETENTION_MS {
            return;
        }
        for Receiver { webhook, queue } in self.receivers.values_mut() {
            if event.time_ms >= webhook.added_at_ms {
                queue.push_event(now, event.clone());
            }
        }
        if event.is_problem()
            && self.problems.get(&event.subject).is_none_or(|last| last.time_ms <= event.time_ms)
        {
            self.problems.insert(event.subject.clone(), event.clone());
        }
        self.events.insert(event.id.clone(), (event.clone(), BTreeSet::new()));
        self.records.push_back(Record::Event(event));
    }

    /// `record` is from the disk or from another node.
    pub fn merge_record(&mut self, now: Instant, time_ms: i64, record: Record) {
        match record {
            Record::Event(event) => self.add_event(now, time_ms, event),
            Record::Receipt { event, webhook } => {
                if self.add_receipt(event, &webhook)
                    && let Some(receiver) = self.receivers.get_mut(&webhook)
                {
                    receiver.queue.record_peer_delivery(now);
                }
            }
        }
    }

    /// Returns whether the receipt is new.
    fn add_receipt(&mut self, id: String, webhook: &str) -> bool {
        let Some((event, receipts)) = self.events.get_mut(&id) else { return false };
        let is_new = receipts.insert(webhook.into());
        if is_new {
            if let Some(receiver) = self.receivers.get_mut(webhook) {
                receiver.queue.remove_event(event);
            }
            self.records.push_back(Record::Receipt { event: id, webhook: webhook.into() });
        }
        is_new
    }

    pub fn finish_attempt(
        &mut self,
        now: Instant,
        webhook: &str,
        event: &Event,
        result: &Result<(), PostError>,
    ) {
        if let Some(receiver) = self.receivers.get_mut(webhook) {
            receiver.queue.finish_attempt(now, event, result);
        }
        if result.is_ok() {
            self.add_receipt(event.id.clone(), webhook);
        }
    }

    pub fn remove_expired(&mut self, time_ms: i64) {
        while let Some(record) = self.records.front() {
            if let Record::Event(event) = record {
                if time_ms - event.time_ms <= RETENTION_MS && self.events.len() <= MAX_EVENT_COUNT {
                    return;
                }
                self.events.remove(&event.id);
                if self.problems.get(&event.subject).is_some_and(|last| last.id == event.id) {
                    self.problems.remove(&event.subject);
                }
                self.receivers.values_mut().for_each(|receiver| receiver.queue.remove_event(event));
            }
            self.records.pop_front();
            self.start_index += 1;
        }
    }
}
