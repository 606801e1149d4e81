//! Which events one receiver still lacks, and which to post next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::events::Event;
use super::post::PostError;

const MAX_CONCURRENT_COUNT: usize = 8;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The events of one subject are posted one at a time, in order. A new event causes an attempt at
/// once; while the receiver fails, the other subjects take turns, with a growing delay.
#[derive(Default)]
pub(super) struct DeliveryQueue {
    /// By subject, with the time of each insertion.
    events: BTreeMap<String, VecDeque<(Arc<Event>, Instant)>>,
    /// The subjects whose attempt is due, ordered by `Event::is_problem` and then by serial.
    due_subjects: BTreeSet<(bool, u64, String)>,
    next_serial: u64,
    failed_subjects: VecDeque<String>,
    active_subjects: BTreeSet<String>,
    /// Set from a failure until a success.
    backoff: Option<Backoff>,
    /// When another node was last seen to deliver an event.
    peer_delivery_at: Option<Instant>,
}

struct Backoff {
    error: String,
    delay: Duration,
    retry_at: Instant,
}

impl DeliveryQueue {
    pub fn push_event(&mut self, now: Instant, event: Arc<Event>) {
        let events = self.events.entry(event.subject.clone()).or_default();
        events.push_back((event.clone(), now));
        self.mark_due(&event.subject);
    }

    fn mark_due(&mut self, subject: &str) {
        if let Some((event, _)) = self.events.get(subject).and_then(VecDeque::front) {
            self.next_serial += 1;
            self.due_subjects.insert((event.is_problem(), self.next_serial, subject.into()));
        }
    }

    pub fn remove_event(&mut self, event: &Event) {
        let Some(events) = self.events.get_mut(&event.subject) else { return };
        events.retain(|(other, _)| other.id != event.id);
        if events.is_empty() {
            self.events.remove(&event.subject);
        }
        if self.events.is_empty() {
            self.due_subjects.clear();
            self.failed_subjects.clear();
            self.backoff = None;
        }
    }

    pub fn record_peer_delivery(&mut self, now: Instant) {
        self.peer_delivery_at = Some(now);
    }

    pub fn count_events(&self) -> usize {
        self.events.values().map(VecDeque::len).sum()
    }

    pub fn get_error(&self) -> Option<&str> {
        self.backoff.as_ref().map(|backoff| backoff.error.as_str())
    }

    /// Returns for how long the oldest event has waited.
    pub fn compute_wait(&self, now: Instant) -> Duration {
        let times = self.events.values().flatten().map(|(_, time)| *time);
        now - times.min().unwrap_or(now)
    }

    /// Returns for how long events have waited while no other node has delivered one.
    pub fn compute_stall(&self, now: Instant) -> Duration {
        self.compute_wait(now).min(self.peer_delivery_at.map_or(Duration::MAX, |time| now - time))
    }

    /// Pass each result to `finish_attempt`. If other nodes also skipped their delay for a new event,
    /// all would find a recovered receiver at once, and post its whole backlog.
    pub fn start_attempt(&mut self, now: Instant, is_primary: bool) -> Option<Arc<Event>> {
        while self.active_subjects.len() < MAX_CONCURRENT_COUNT {
            let is_delayed = (self.backoff.as_ref())
                .is_some_and(|backoff| now < backoff.retry_at || !self.active_subjects.is_empty());
            if is_delayed && (!is_primary || self.due_subjects.is_empty()) {
                return None;
            }
            let due = self.due_subjects.pop_first().map(|(.., subject)| subject);
            let subject = due.or_else(|| self.failed_subjects.pop_front())?;
            // The end of an active attempt queues its subject again.
            if let Some((event, _)) = self.events.get(&subject).and_then(VecDeque::front)
                && self.active_subjects.insert(subject)
            {
                return Some(event.clone());
            }
        }
        None
    }

    pub fn finish_attempt(&mut self, now: Instant, event: &Event, result: &Result<(), PostError>) {
        self.active_subjects.remove(&event.subject);
        let Err(error) = result else {
            self.backoff = None;
            self.remove_event(event);
            return self.mark_due(&event.subject);
        };
        let Some(events) = self.events.get_mut(&event.subject) else { return };
        // A receiver that rejects one kind must still get the subject's later events.
        if error.is_rejection() {
            events.rotate_left(1);
        }
        self.failed_subjects.retain(|subject| *subject != event.subject);
        self.failed_subjects.push_back(event.subject.clone());
        let delay = self.backoff.as_ref().map_or(MIN_RETRY_DELAY, |backoff| backoff.delay * 2);
        let delay = delay.min(MAX_RETRY_DELAY);
        self.backoff = Some(Backoff { error: error.to_string(), delay, retry_at: now + delay });
    }
}
