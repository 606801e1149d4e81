//! A timer queue that is first-in, first-out among equal deadlines.

use std::collections::BTreeMap;

use crate::time::HarnessTime;

pub struct TimerQueue<T> {
    entries: BTreeMap<(HarnessTime, u64), T>,
    next_sequence: u64,
}

impl<T> Default for TimerQueue<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> TimerQueue<T> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), next_sequence: 0 }
    }

    pub fn push(&mut self, deadline: HarnessTime, value: T) {
        self.entries.insert((deadline, self.next_sequence), value);
        self.next_sequence += 1;
    }

    pub fn peek_deadline(&self) -> Option<HarnessTime> {
        self.entries.first_key_value().map(|((deadline, _), _)| *deadline)
    }

    pub fn pop_due(&mut self, now: HarnessTime) -> Option<(HarnessTime, T)> {
        let entry = self.entries.first_entry().filter(|entry| entry.key().0 <= now)?;
        Some((entry.key().0, entry.remove()))
    }
}
