//! Sets of times.

/// The cluster's Unix time in milliseconds. An end of `i64::MAX` is open.
pub type Interval = std::ops::Range<i64>;

pub fn intersect_intervals(left: &Interval, right: &Interval) -> Option<Interval> {
    Some(left.start.max(right.start)..left.end.min(right.end)).filter(|common| !common.is_empty())
}

/// Returns the union as disjoint intervals, in order.
pub fn merge_intervals(intervals: impl IntoIterator<Item = Interval>) -> Vec<Interval> {
    let mut intervals = Vec::from_iter(intervals);
    intervals.sort_unstable_by_key(|interval| interval.start);
    intervals.dedup_by(|next, merged| {
        let is_adjacent = next.start <= merged.end;
        if is_adjacent {
            merged.end = merged.end.max(next.end);
        }
        is_adjacent
    });
    intervals
}

/// Returns the parts of `interval` outside `removed`, which is a result of [`merge_intervals`].
pub fn subtract_intervals(interval: &Interval, removed: &[Interval]) -> Vec<Interval> {
    let starts = [i64::MIN].into_iter().chain(removed.iter().map(|removed| removed.end));
    let ends = removed.iter().map(|removed| removed.start).chain([i64::MAX]);
    starts
        .zip(ends)
        .filter_map(|(start, end)| intersect_intervals(&(start..end), interval))
        .collect()
}
