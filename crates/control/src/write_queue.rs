//! Group commit: operations queued during one write form the next. An action waits for every
//! operation that was queued before it.

use std::time::Duration;

use quayvox_protocol::storage::{WriteBatch, WriteError, WriteOperation};
use quayvox_protocol::time::LocalTime;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A write is slow once it has taken this long, plus the time for its values at `MIN_WRITE_RATE`.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(500);
/// In bytes per second.
const MIN_WRITE_RATE: f64 = 10e6;

struct Group<Action> {
    operations: Vec<WriteOperation>,
    actions: Vec<Action>,
}

impl<Action> Default for Group<Action> {
    fn default() -> Self {
        Self { operations: Vec::new(), actions: Vec::new() }
    }
}

pub(crate) struct WriteQueue<Action> {
    queued: Group<Action>,
    in_flight: Option<(Group<Action>, LocalTime)>,
    failure: Option<(WriteError, LocalTime)>,
    /// When the write in flight counts as slow.
    slow_at: LocalTime,
    /// Set while the last finished write was slow.
    slow_since: Option<LocalTime>,
}

impl<Action> WriteQueue<Action> {
    pub fn new() -> Self {
        Self {
            queued: Group::default(),
            in_flight: None,
            failure: None,
            slow_at: LocalTime::default(),
            slow_since: None,
        }
    }

    pub fn push_operations(&mut self, operations: Vec<WriteOperation>) {
        self.queued.operations.extend(operations);
    }

    /// Returns `action` if everything is synced already.
    pub fn defer_action(&mut self, action: Action) -> Option<Action> {
        let group = match &mut self.in_flight {
            _ if !self.queued.operations.is_empty() => &mut self.queued,
            Some((group, _)) => group,
            None => return Some(action),
        };
        group.actions.push(action);
        None
    }

    pub fn is_synced(&self) -> bool {
        self.in_flight.is_none() && self.queued.operations.is_empty()
    }

    pub fn get_error(&self) -> Option<&WriteError> {
        self.failure.as_ref().map(|(error, _)| error)
    }

    pub fn get_write_duration(&self, now: LocalTime) -> Duration {
        self.in_flight.as_ref().map_or(Duration::ZERO, |(_, started_at)| now - *started_at)
    }

    /// Returns since when each write has been slow.
    pub fn get_slow_since(&self, now: LocalTime) -> Option<LocalTime> {
        self.slow_since
            .or((self.in_flight.is_some() && now >= self.slow_at).then_some(self.slow_at))
    }

    pub fn start_write(&mut self, now: LocalTime, is_current: bool) -> Option<WriteBatch> {
        let is_backing_off =
            self.failure.as_ref().is_some_and(|(_, failed_at)| now - *failed_at < RETRY_INTERVAL);
        if self.in_flight.is_some() || self.queued.operations.is_empty() || is_backing_off {
            return None;
        }
        let operations = self.queued.operations.clone();
        let sizes = operations.iter().map(|operation| match operation {
            WriteOperation::Put { value, .. } => value.len() as f64,
            WriteOperation::DeleteRange(_) => 0.0,
        });
        let transfer_duration = Duration::from_secs_f64(sizes.sum::<f64>() / MIN_WRITE_RATE);
        self.slow_at = now + SLOW_WRITE_DURATION + transfer_duration;
        self.in_flight = Some((std::mem::take(&mut self.queued), now));
        Some(WriteBatch { operations, is_current, is_failure_tolerated: false })
    }

    /// Returns the actions that may now run. A failed write is queued again.
    pub fn finish_write(&mut self, now: LocalTime, result: Result<(), WriteError>) -> Vec<Action> {
        self.slow_since = self.get_slow_since(now).filter(|_| now >= self.slow_at);
        let Some((mut group, _)) = self.in_flight.take() else { return Vec::new() };
        self.failure = result.err().map(|error| (error, now));
        if self.failure.is_none() {
            return group.actions;
        }
        group.operations.append(&mut self.queued.operations);
        group.actions.append(&mut self.queued.actions);
        self.queued = group;
        Vec::new()
    }
}
