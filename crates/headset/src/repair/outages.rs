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
}

impl OutageDetector {
    pub fn record_losses(&mut self, lost_count: u32) {
        self.add_deficit(lost_count.saturating_mul(LOSS_WEIGHT));
    }

    pub fn record_late_datagram(&mut self) {
        self.add_deficit(LATENESS_WEIGHT);
    }

    pub fn record_timely_datagram(&mut self) {
        self.deficit = self.deficit.saturating_sub(1);
    }

    pub fn needs_copies(&self) -> bool {
        self.deficit > 0
    }

    fn add_deficit(&mut self, count: u32) {
        self.deficit = self.deficit.saturating_add(count).min(MAX_DEFICIT);
    }
}
