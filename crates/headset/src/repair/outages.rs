//! Whether a link has had outages so recently that a backup link must carry copies in advance.
//! Datagrams measure recency, because an idle link gives no evidence and costs no copies.
//! See `journal/two-links.md`.

/// The timely datagrams that outweigh a lost one, and a late one.
const LOSS_WEIGHT: u32 = 60;
const LATENESS_WEIGHT: u32 = 20;
/// Five seconds of one talker's speech.
const MAX_DEFICIT: u32 = 250;

#[derive(Default)]
pub(crate) struct OutageDetector {
    /// The link is clean after this many more timely datagrams.
    deficit: u32,
    timely_count: u32,
}

impl OutageDetector {
    pub fn record_losses(&mut self, lost_count: u32) {
        self.add_deficit(lost_count.saturating_mul(LOSS_WEIGHT));
    }

    /// Records losses from before `get_timely_count` returned `timely_count`. The timely datagrams
    /// since then count towards `MAX_DEFICIT`, so that a delayed report does not prolong the copies.
    pub fn record_earlier_losses(&mut self, lost_count: u32, timely_count: u32) {
        let elapsed_count = self.timely_count.wrapping_sub(timely_count);
        let max_deficit = self.deficit.max(MAX_DEFICIT.saturating_sub(elapsed_count));
        self.record_losses(lost_count);
        self.deficit = self.deficit.min(max_deficit);
    }

    pub fn record_late_datagram(&mut self) {
        self.add_deficit(LATENESS_WEIGHT);
    }

    pub fn record_timely_datagram(&mut self) {
        self.deficit = self.deficit.saturating_sub(1);
        self.timely_count = self.timely_count.wrapping_add(1);
    }

    /// Returns the wrapping total of timely datagrams.
    pub fn get_timely_count(&self) -> u32 {
        self.timely_count
    }

    pub fn needs_copies(&self) -> bool {
        self.deficit > 0
    }

    fn add_deficit(&mut self, count: u32) {
        self.deficit = self.deficit.saturating_add(count).min(MAX_DEFICIT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_report_does_not_prolong_copies() {
        for (lost_count, expected_deficit) in [(0, 0), (1, LOSS_WEIGHT), (10, MAX_DEFICIT - 40)] {
            let mut detector = OutageDetector::default();
            let timely_count = detector.get_timely_count();
            (0..40).for_each(|_| detector.record_timely_datagram());
            detector.record_earlier_losses(lost_count, timely_count);
            assert_eq!(detector.deficit, expected_deficit);

            detector.record_losses(10);
            detector.record_earlier_losses(lost_count, timely_count);
            assert_eq!(detector.deficit, MAX_DEFICIT);
        }
    }
}
