//! Runs of missed pairs: gaps, which an on-time frame ends, and silences, which any frame ends.

use std::ops::AddAssign;

use super::index::HistoryIndex;
use super::route::Route;
use super::statistics::{Distribution, add_elementwise};
use crate::history::History;
use crate::time::{FRAME, FRAME_US, HarnessTime, Interval};

struct Gap {
    capture_times: Interval,
    pair_count: u64,
    /// Of the first pair.
    group_index: usize,
}

/// The runs of one route's pairs that were missed.
#[derive(Default)]
pub(super) struct Gaps {
    runs: Vec<Gap>,
    is_open: bool,
}

impl Gaps {
    #[inline]
    pub fn add_pair(&mut self, captured_at: HarnessTime, group_index: usize, is_missed: bool) {
        if !is_missed {
            self.is_open = false;
            return;
        }
        let capture_times = Interval::new(captured_at, captured_at + FRAME);
        match self.runs.last_mut().filter(|_| self.is_open) {
            Some(gap) => {
                (gap.capture_times.end, gap.pair_count) = (capture_times.end, gap.pair_count + 1)
            }
            None => self.runs.push(Gap { capture_times, pair_count: 1, group_index }),
        }
        self.is_open = true;
    }

    fn find_longest_us(&self, window: Interval) -> u64 {
        let overlapping = self.runs.iter().filter(|gap| gap.capture_times.overlaps(window));
        overlapping.map(|gap| gap.pair_count * FRAME_US).max().unwrap_or(0)
    }
}

#[derive(Default)]
pub(super) struct GapTotals {
    pub all: Distribution<FRAME_US>,
    pub by_event: Vec<Distribution<FRAME_US>>,
    pub by_group: Vec<Distribution<FRAME_US>>,
}

impl GapTotals {
    pub fn new(history: &History) -> Self {
        let [by_event, by_group] = [history.events.len(), history.scenario.channel_groups.len()]
            .map(|count| vec![Distribution::default(); count]);
        Self { all: Distribution::default(), by_event, by_group }
    }

    pub fn add_gaps(&mut self, index: &HistoryIndex, route: &Route, gaps: &Gaps) {
        for gap in &gaps.runs {
            self.all.record_micros(gap.pair_count * FRAME_US);
            self.by_group[gap.group_index].record_micros(gap.pair_count * FRAME_US);
        }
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
        add_elementwise(&mut self.by_group, other.by_group);
        add_elementwise(&mut self.by_event, other.by_event);
    }
}
