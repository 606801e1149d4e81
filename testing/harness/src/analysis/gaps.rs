//! Runs of missed pairs: gaps, which an on-time frame ends, and silences, which any frame ends.

use std::ops::AddAssign;

use super::index::HistoryIndex;
use super::route::Route;
use super::statistics::{Distribution, add_elementwise};
use crate::time::{FRAME, FRAME_US, HarnessTime, Interval};

/// The runs of one route's pairs that were missed.
#[derive(Default)]
pub(super) struct Gaps {
    /// (capture times, pair count) of each gap.
    runs: Vec<(Interval, u64)>,
    is_open: bool,
}

impl Gaps {
    #[inline]
    pub fn add_pair(&mut self, captured_at: HarnessTime, is_missed: bool) {
        if !is_missed {
            self.is_open = false;
            return;
        }
        match self.runs.last_mut().filter(|_| self.is_open) {
            Some((interval, pair_count)) => {
                (interval.end, *pair_count) = (captured_at + FRAME, *pair_count + 1)
            }
            None => self.runs.push((Interval::new(captured_at, captured_at + FRAME), 1)),
        }
        self.is_open = true;
    }

    fn find_longest_us(&self, window: Interval) -> u64 {
        let overlapping = self.runs.iter().filter(|(interval, _)| interval.overlaps(window));
        overlapping.map(|(_, pair_count)| pair_count * FRAME_US).max().unwrap_or(0)
    }
}

#[derive(Default)]
pub(super) struct GapTotals {
    pub all: Distribution<FRAME_US>,
    pub by_event: Vec<Distribution<FRAME_US>>,
}

impl GapTotals {
    pub fn new(event_count: usize) -> Self {
        Self { all: Distribution::default(), by_event: vec![Distribution::default(); event_count] }
    }

    pub fn add_gaps(&mut self, index: &HistoryIndex, route: &Route, gaps: &Gaps) {
        gaps.runs.iter().for_each(|(_, pair_count)| self.all.record_micros(pair_count * FRAME_US));
        for faults in
            index.site_faults.chunk_by(|left, right| left.event_index == right.event_index)
        {
            let affecting = faults.iter().filter(|fault| route.is_affected_by(fault));
            // A frame that was captured up to one deadline before the fault is still in transit.
            let windows = affecting.map(|fault| {
                Interval::new(fault.window.start - (route.get_deadline() - FRAME), fault.window.end)
            });
            let active_windows = windows.filter(|&window| route.count_pairs(window) > 0);
            if let Some(longest_us) =
                active_windows.map(|window| gaps.find_longest_us(window)).max()
            {
                self.by_event[faults[0].event_index].record_micros(longest_us);
            }
        }
    }
}

impl AddAssign for GapTotals {
    fn add_assign(&mut self, other: Self) {
        self.all += other.all;
        add_elementwise(&mut self.by_event, other.by_event);
    }
}
