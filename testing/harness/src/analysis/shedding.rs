//! Finds the bursts that did not reach another site, and whether their talkers were told.

use std::collections::BTreeSet;
use std::ops::AddAssign;

use quayvox_routing::UserId;
use rustc_hash::FxHashMap;

use super::index::HistoryIndex;
use super::route::Route;
use super::statistics::PairCounts;
use crate::report::ShedBurstReport;
use crate::time::Interval;

/// Half a second.
const MIN_FRAME_COUNT: u64 = 25;
/// A cue for a burst's last frames arrives this many frames after its end.
const CUE_DELAY_FRAME_COUNT: u32 = 5;

/// For each (talker, burst index, other site), the pairs there.
#[derive(Default)]
pub(super) struct CrossingTotals(FxHashMap<(UserId, u32, usize), PairCounts>);

impl CrossingTotals {
    pub fn add_pairs(&mut self, route: &Route, burst_index: u32, counts: PairCounts) {
        if route.is_cross_site() && counts.total >= MIN_FRAME_COUNT {
            let key = (route.talker.spec.id, burst_index, route.listener.spec.site);
            *self.0.entry(key).or_default() += counts;
        }
    }

    pub fn count_shed_bursts(&self, index: &HistoryIndex) -> ShedBurstReport {
        let unplayed = self.0.iter().filter(|(_, counts)| counts.played == 0);
        let bursts = BTreeSet::from_iter(
            unplayed.map(|((talker, burst_index, _), _)| (talker, *burst_index)),
        );
        let uncued = bursts.iter().filter(|(talker, burst_index)| {
            let talker = &index.headsets[*talker];
            let burst = talker.get_burst(*burst_index);
            let end = burst.get_capture_time(burst.frame_count + CUE_DELAY_FRAME_COUNT);
            !talker
                .record
                .not_heard_cues
                .iter()
                .any(|time| Interval::new(burst.start, end).contains(*time))
        });
        let cut = self
            .0
            .values()
            .filter(|counts| (5..95).contains(&(100 * counts.played / counts.total)));
        ShedBurstReport {
            uncued_count: uncued.count(),
            count: bursts.len(),
            partial_count: cut.count(),
        }
    }
}

impl AddAssign for CrossingTotals {
    fn add_assign(&mut self, other: Self) {
        for (key, counts) in other.0 {
            *self.0.entry(key).or_default() += counts;
        }
    }
}
