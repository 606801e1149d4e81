//! When a headset's connection yields to speech. The headsets of a cell connect or migrate together,
//! and in the voice category their datagrams would collide. See `journal/handshake-airtime.md`.

use std::time::Duration;

use crate::time::LocalTime;

/// Speech or an upload can starve best effort, so a connection then moves up to voice.
const MAX_DURATION: Duration = Duration::from_secs(1);

/// The time in which one end of a connection is best effort: from its start until its first
/// message arrives, and after a change of address.
pub struct BestEffortWindow {
    ends_at: LocalTime,
    has_received_message: bool,
}

impl BestEffortWindow {
    pub fn new(now: LocalTime) -> Self {
        Self { ends_at: now + MAX_DURATION, has_received_message: false }
    }

    pub fn contains(&self, now: LocalTime) -> bool {
        now < self.ends_at
    }

    pub fn record_received_message(&mut self) {
        if !std::mem::replace(&mut self.has_received_message, true) {
            self.ends_at = LocalTime::default();
        }
    }

    pub fn record_migration(&mut self, now: LocalTime) {
        self.ends_at = now + MAX_DURATION;
    }

    /// Call it at the headset, whose new message may be an alert.
    pub fn record_sent_message(&mut self) {
        if self.has_received_message {
            self.ends_at = LocalTime::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LocalTime = LocalTime::MIN_START;

    #[test]
    fn a_handshake_is_best_effort_until_it_is_answered_or_has_waited() {
        let mut window = BestEffortWindow::new(NOW);
        window.record_sent_message();
        assert_eq!([NOW, NOW + MAX_DURATION].map(|time| window.contains(time)), [true, false]);
        window.record_received_message();
        assert!(!window.contains(NOW));
    }

    #[test]
    fn a_migration_is_best_effort_until_the_headset_sends_a_message() {
        let mut window = BestEffortWindow::new(NOW);
        window.record_received_message();
        window.record_migration(NOW);
        window.record_received_message();
        assert!(window.contains(NOW));
        window.record_sent_message();
        assert!(!window.contains(NOW));
    }
}
