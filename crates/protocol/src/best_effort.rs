//! When a headset's connection yields to speech. The headsets of a cell connect or migrate together,
//! and in the voice category their datagrams would collide. See `journal/handshake-airtime.md`.

use std::time::Duration;

use crate::time::LocalTime;

/// Speech or an upload can starve best effort, so a connection then moves up to voice.
const MAX_DURATION: Duration = Duration::from_secs(1);
/// For the same reason, one in this many probes of a silent peer is in the voice category.
const VOICE_PROBE_PERIOD: u32 = 5;

/// The time in which one end of a connection is best effort: from its start until its first
/// message arrives, after a change of address, and while its peer is silent.
pub struct BestEffortWindow {
    ends_at: LocalTime,
    has_received_message: bool,
    /// Since the peer's latest packet, or the headset's latest message.
    probe_count: u32,
}

impl BestEffortWindow {
    pub fn new(now: LocalTime) -> Self {
        Self { ends_at: now + MAX_DURATION, has_received_message: false, probe_count: 0 }
    }

    pub fn contains(&self, now: LocalTime) -> bool {
        now < self.ends_at || !self.probe_count.is_multiple_of(VOICE_PROBE_PERIOD)
    }

    /// Call it for each probe that the transport adds once QUIC's own timeout has backed off.
    pub fn record_probe(&mut self) {
        self.probe_count = self.probe_count.wrapping_add(1);
    }

    pub fn record_received_packet(&mut self) {
        self.probe_count = 0;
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
            (self.ends_at, self.probe_count) = (LocalTime::default(), 0);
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

    #[test]
    fn probes_of_a_silent_peer_are_mostly_best_effort_until_a_packet_or_a_message() {
        for end_silence in
            [BestEffortWindow::record_received_packet, BestEffortWindow::record_sent_message]
        {
            let mut window = BestEffortWindow::new(NOW);
            window.record_received_message();
            let marks = [(); 6].map(|()| {
                window.record_probe();
                window.contains(NOW)
            });
            assert_eq!(marks, [true, true, true, true, false, true]);
            end_silence(&mut window);
            assert!(!window.contains(NOW));
        }
    }
}
