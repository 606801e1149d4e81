//! The state that a headset keeps across restarts, and the writes that store it.

mod record;

use std::time::Duration;

use quayvox_protocol::time::LocalTime;

use crate::HeadsetConfig;
pub(crate) use record::StateRecord;
pub use record::{DecodeStateError, StoredState};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The number of edits to the record since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(u64);

/// Has at most one write outstanding. Edits during a write are coalesced into the next one.
#[derive(Default)]
pub(crate) struct StateStore {
    record: StateRecord,
    /// The state at the start may have been older than the last edit before it.
    pub is_outdated: bool,
    /// Another program with the same credentials now owns the storage, so nothing is written.
    pub is_replaced: bool,
    /// False if the shell stores nothing. Each edit then counts as stored at once.
    pub has_storage: bool,
    edited: Generation,
    writing: Option<Generation>,
    stored: Generation,
    retry_at: Option<LocalTime>,
}

impl StateStore {
    /// Ignores a `state` that belongs to another user or headset than `config`.
    pub fn new(config: &HeadsetConfig, state: Option<StoredState>) -> Self {
        let has_storage = state.is_some();
        let StoredState { mut record, is_outdated } = state.unwrap_or_default();
        let (user, headset) = (config.user.0, config.headset.0);
        if (record.user, record.headset) != (user, headset) {
            record = StateRecord { user, headset, ..StateRecord::default() };
        }
        if is_outdated {
            // Any write makes the storage valid again, so the record itself must show the loss.
            record.lock.mark_outdated();
            record.is_selection_outdated = true;
        }
        Self { record, is_outdated, has_storage, ..Self::default() }
    }

    pub fn get_record(&self) -> &StateRecord {
        &self.record
    }

    /// Applies `edit`, schedules a write, and returns the argument for `is_stored`.
    pub fn edit_record(&mut self, edit: impl FnOnce(&mut StateRecord)) -> Generation {
        edit(&mut self.record);
        self.edited.0 += 1;
        self.edited
    }

    /// Returns whether all edits up to `generation` are durable.
    pub fn is_stored(&self, generation: Generation) -> bool {
        !self.has_storage || generation <= self.stored
    }

    pub fn get_generation(&self) -> Generation {
        self.edited
    }

    pub fn is_writable(&self) -> bool {
        self.retry_at.is_none() && !self.is_replaced
    }

    /// Returns whether a write is running, or none can start.
    pub fn is_busy(&self) -> bool {
        self.writing.is_some() || !self.is_writable()
    }

    pub fn poll_write(&mut self) -> Option<Vec<u8>> {
        if self.is_stored(self.edited) || self.is_busy() {
            return None;
        }
        self.writing = Some(self.edited);
        Some(self.record.encode_with_checksum())
    }

    pub fn handle_write_result(&mut self, now: LocalTime, is_stored: bool) {
        match self.writing.take() {
            Some(generation) if is_stored => self.stored = generation,
            Some(_) => self.retry_at = Some(now + RETRY_INTERVAL),
            None => {}
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.retry_at
    }

    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.retry_at.take_if(|time| *time <= now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_is_stored_only_by_a_successful_write_that_began_after_it() {
        let now = LocalTime::MIN_START;
        let mut store = StateStore { has_storage: true, ..StateStore::default() };
        let first = store.edit_record(|record| record.user = 1);
        store.poll_write().unwrap();
        let second = store.edit_record(|record| record.user = 2);
        assert_eq!(store.poll_write(), None);
        store.handle_write_result(now, true);
        assert!(store.is_stored(first) && !store.is_stored(second));

        store.poll_write().unwrap();
        store.handle_write_result(now, false);
        assert!(!store.is_stored(second) && store.poll_write().is_none());
        store.handle_timeout(store.poll_timeout().unwrap());
        assert_eq!(StoredState::decode(&store.poll_write().unwrap()).unwrap().record.user, 2);
        store.handle_write_result(now, true);
        assert!(store.is_stored(second) && store.poll_write().is_none());
    }
}
