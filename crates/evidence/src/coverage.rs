//! The intervals in which whole bursts may be missing.

use quayvox_protocol::access::WireRevision;
use quayvox_protocol::recording::Coverage;

use crate::{Interval, intersect_intervals, merge_intervals};

/// A frame enters a batch up to this long after its capture.
const MAX_BATCHING_DELAY_MS: i64 = 400;

/// Returns the parts of `interval` for which the frames of `relay` are not known to be stored.
pub fn find_uncovered(coverage: &[Coverage], relay: u32, interval: &Interval) -> Vec<Interval> {
    let covered = coverage.iter().filter(|coverage| coverage.relay == relay);
    let covered = merge_intervals(covered.map(|coverage| coverage.from_ms..coverage.until_ms));
    let starts = covered.iter().map(|covered| covered.end - MAX_BATCHING_DELAY_MS);
    let ends = covered.iter().map(|covered| covered.start).chain([i64::MAX]);
    let gaps = [i64::MIN].into_iter().chain(starts).zip(ends);
    merge_intervals(gaps.filter_map(|(start, end)| intersect_intervals(&(start..end), interval)))
}

/// Each frame passes two of its site's `relays`, so a hole needs two that are uncovered at once, or
/// the only one.
pub fn find_site_holes(
    coverage: &[Coverage],
    relays: &[u32],
    interval: &Interval,
) -> Vec<Interval> {
    let gaps = relays.iter().flat_map(|relay| find_uncovered(coverage, *relay, interval));
    let mut gaps = Vec::from_iter(gaps);
    if relays.len() == 1 {
        return gaps;
    }
    gaps.sort_unstable_by_key(|gap| gap.start);
    let mut earlier_end = i64::MIN;
    merge_intervals(gaps.into_iter().filter_map(|gap| {
        let overlap = intersect_intervals(&gap, &(i64::MIN..earlier_end));
        earlier_end = earlier_end.max(gap.end);
        overlap
    }))
}

/// Yields each revision that the relay had applied, with an interval that is late by up to one batch.
pub fn iter_applied_revisions(
    coverage: &Coverage,
) -> impl Iterator<Item = (WireRevision, Interval)> {
    let changes = coverage.revisions.iter().skip(1).map(|record| record.since_ms);
    let bounds = [coverage.from_ms]
        .into_iter()
        .chain(changes.clone())
        .zip(changes.chain([coverage.until_ms]));
    coverage
        .revisions
        .iter()
        .zip(bounds)
        .map(|(record, (start, end))| (record.revision, start..end))
}
