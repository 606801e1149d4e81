//! Computes the report from a history alone.

mod changes;
mod checkers;
mod false_alarms;
mod figures;
mod gaps;
mod index;
mod model;
mod route;
mod shedding;
mod statistics;
#[cfg(test)]
mod tests;
mod totals;

use index::{HistoryIndex, IndexedHeadset};
use totals::Totals;

use crate::history::History;
use crate::report::Report;

const MAX_THREAD_COUNT: usize = 8;
/// A smaller history is analyzed on the calling thread.
const MIN_LISTENERS_PER_THREAD: usize = 200;

/// Checks each promise, and measures the run.
pub fn analyze(history: &History) -> Report {
    let index = HistoryIndex::new(history);
    let mut listeners: Vec<&IndexedHeadset> = index.iter_headsets().collect();
    listeners.sort_by_key(|listener| listener.spec.id);
    map_chunks(&listeners, |chunk| {
        chunk.iter().for_each(|listener| index.mark_played_frames(listener))
    });
    let chunk_totals = map_chunks(&listeners, |chunk| {
        let mut totals = Totals::new(history);
        chunk.iter().for_each(|listener| totals.add_listener(&index, listener));
        totals
    });
    let mut totals =
        chunk_totals.into_iter().reduce(Totals::merge_totals).expect("there is at least one chunk");
    checkers::durability::check_durability(history, &index.model, &mut totals.violations);
    checkers::alerts::check_alerts(history, &mut totals.violations);
    checkers::escalation::check_escalations(history, &mut totals.violations);
    checkers::evacuations::check_evacuations(&index, &mut totals.violations);
    checkers::effect::check_effects(history, &index.model, &mut totals.violations);
    checkers::talk_channel::check_talk_channels(history, &index.model, &mut totals.violations);
    checkers::recording::check_recording(history, &mut totals.violations);
    checkers::versions::check_versions(history, &mut totals.violations);
    checkers::liveness::check_change_liveness(&index, &mut totals.violations);
    checkers::liveness::check_cell_liveness(history, &totals.by_time, &mut totals.violations);
    figures::build_report(&index, totals)
}

fn map_chunks<T: Sync, R: Send>(items: &[T], process: impl Fn(&[T]) -> R + Sync) -> Vec<R> {
    if items.len() <= MIN_LISTENERS_PER_THREAD {
        return vec![process(items)];
    }
    let chunk_size = items.len().div_ceil(MAX_THREAD_COUNT).max(MIN_LISTENERS_PER_THREAD);
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            items.chunks(chunk_size).map(|chunk| scope.spawn(|| process(chunk))).collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
