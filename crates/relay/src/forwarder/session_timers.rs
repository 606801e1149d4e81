//! One timer for each session index.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use quayvox_protocol::time::LocalTime;

#[derive(Default)]
pub(super) struct SessionTimers {
    /// Deadlines with session indices. An entry is stale once it differs from `deadlines`. The
    /// first entry is never stale, so a cancelled timer causes no wake-up.
    queue: BinaryHeap<Reverse<(LocalTime, u32)>>,
    deadlines: Vec<Option<LocalTime>>,
}

impl SessionTimers {
    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.queue.peek().map(|Reverse((deadline, _))| *deadline)
    }

    /// Replaces the timer of `index`. A `deadline` of `None` cancels it.
    pub fn set_deadline(&mut self, index: u32, deadline: Option<LocalTime>) {
        self.deadlines.resize(self.deadlines.len().max(index as usize + 1), None);
        if std::mem::replace(&mut self.deadlines[index as usize], deadline) == deadline {
            return;
        }
        if let Some(deadline) = deadline {
            self.queue.push(Reverse((deadline, index)));
        }
        while let Some(&Reverse((deadline, index))) = self.queue.peek()
            && self.deadlines[index as usize] != Some(deadline)
        {
            self.queue.pop();
        }
    }

    /// Cancels the earliest timer that is due, and returns its session index.
    pub fn pop_due(&mut self, now: LocalTime) -> Option<u32> {
        let &Reverse((_, index)) = self.queue.peek().filter(|entry| entry.0.0 <= now)?;
        self.set_deadline(index, None);
        Some(index)
    }
}
