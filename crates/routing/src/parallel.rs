//! Spreads one pass over a large change across threads.

const MAX_THREAD_COUNT: usize = 6;

/// Returns the result for each chunk of `items`, in order. There is at least one chunk, and only
/// chunks of `min_chunk_length` items get their own threads.
pub fn map_chunks<T: Sync, R: Send>(
    items: &[T],
    min_chunk_length: usize,
    map_chunk: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    let thread_count = (items.len() / min_chunk_length).min(MAX_THREAD_COUNT);
    if thread_count < 2 {
        return vec![map_chunk(items)];
    }
    let map_chunk = &map_chunk;
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(thread_count));
        let threads = Vec::from_iter(chunks.map(|chunk| {
            std::thread::Builder::new()
                .spawn_scoped(scope, move || map_chunk(chunk))
                .map_err(|_| chunk)
        }));
        let join_thread = |thread: std::thread::ScopedJoinHandle<R>| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        threads.into_iter().map(|thread| thread.map_or_else(map_chunk, join_thread)).collect()
    })
}
