//! Group commit: operations queued during one write form the next. An action waits for every
//! operation that was queued before it.

use std::time::Duration;

use quayvox_protocol::storage::{WriteBatch, WriteError, WriteOperation};
use quayvox_protocol::time::LocalTime;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
}

impl<Action> WriteQueue<Action> {
    pub fn new() -> Self {
        Self { queued: Group::default(), in_flight: None, failure: None }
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

    pub fn start_write(&mut self, now: LocalTime, is_current: bool) -> Option<WriteBatch> {
        let is_backing_off =
            self.failure.as_ref().is_some_and(|(_, failed_at)| now - *failed_at < RETRY_INTERVAL);
        if self.in_flight.is_some() || self.queued.operations.is_empty() || is_backing_off {
            return None;
        }
        let operations = self.queued.operations.clone();
        self.in_flight = Some((std::mem::take(&mut self.queued), now));
        Some(WriteBatch { operations, is_current, is_failure_tolerated: false })
    }

    /// Returns the actions that may now run. A failed write is queued again.
    pub fn finish_write(&mut self, now: LocalTime, result: Result<(), WriteError>) -> Vec<Action> {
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
