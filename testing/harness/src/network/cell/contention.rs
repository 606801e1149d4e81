//! EDCA channel access: carrier sense, AIFS and backoff.

use rand::RngExt;

use super::phy::{SIFS_US, SLOT_US};
use crate::random::SeededRng;
use crate::scenario::AccessCategory;

/// The channel as the nodes at one position sense it.
#[derive(Clone, Copy, Default)]
pub struct Carrier {
    /// One bit for each hidden group that these nodes hear, and are heard by.
    pub group_mask: u64,
    pub idle_at: u64,
    /// The end of the reservation in the network allocation vector.
    pub nav_end: u64,
    /// The radio that made the reservation, and is not bound by it.
    pub nav_holder: usize,
}

impl Carrier {
    pub fn get_busy_end(&self, radio_index: usize) -> u64 {
        if self.nav_holder == radio_index { self.idle_at } else { self.idle_at.max(self.nav_end) }
    }
}

pub struct Backoff {
    aifs_us: u64,
    min_window: u64,
    max_window: u64,
    window: u64,
    pub txop_limit_us: u64,
    pub slot_count: u64,
    /// When the queue last became non-empty.
    pub requested_at: u64,
    /// The latest acknowledgement timeout.
    pub failed_at: u64,
}

impl Backoff {
    pub fn new(category: AccessCategory) -> Self {
        let (aifsn, min_window, max_window, txop_limit_us) = match category {
            AccessCategory::Voice => (2, 3, 7, 1504),
            AccessCategory::Video => (2, 7, 15, 3008),
            AccessCategory::BestEffort => (3, 15, 1023, 0),
        };
        Self {
            aifs_us: SIFS_US + aifsn * SLOT_US,
            min_window,
            max_window,
            window: min_window,
            txop_limit_us,
            slot_count: 0,
            requested_at: 0,
            failed_at: 0,
        }
    }

    /// Returns the start of the next transmission, if the channel stays idle after `busy_end`.
    pub fn compute_access_time(&self, busy_end: u64) -> u64 {
        let start = self.get_countdown_start(busy_end);
        let request_slot = self.requested_at.saturating_sub(start).div_ceil(SLOT_US);
        start + SLOT_US * self.slot_count.max(request_slot)
    }

    /// Subtracts the idle slots up to `now`. EDCA also decrements at the boundary that ends AIFS.
    pub fn subtract_idle_slots(&mut self, now: u64, busy_end: u64) {
        if let Some(elapsed_us) = now.checked_sub(self.get_countdown_start(busy_end)) {
            self.slot_count = self.slot_count.saturating_sub(elapsed_us / SLOT_US + 1);
        }
    }

    pub fn draw_slots(&mut self, rng: &mut SeededRng) {
        self.slot_count = rng.random_range(0..=self.window);
    }

    pub fn reset_window(&mut self) {
        self.window = self.min_window;
    }

    pub fn double_window(&mut self) {
        self.window = (2 * self.window + 1).min(self.max_window);
    }

    fn get_countdown_start(&self, busy_end: u64) -> u64 {
        busy_end.max(self.failed_at) + self.aifs_us
    }
}
