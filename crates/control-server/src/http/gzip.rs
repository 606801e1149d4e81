//! Compresses a response that is a live stream.

use std::convert::Infallible;
use std::io::Write;

use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures_util::{Stream, StreamExt};
use tokio::task::block_in_place;

/// A larger chunk takes over a millisecond.
const MAX_INLINE_SIZE: usize = 64 << 10;

/// Each output chunk lets the client decode all of its input chunk.
pub fn compress_stream(
    chunks: impl Stream<Item = Result<Bytes, Infallible>>,
) -> impl Stream<Item = Result<Bytes, std::io::Error>> {
    let encoder = GzEncoder::new(Vec::new(), Compression::new(2));
    futures_util::stream::unfold(Some((Box::pin(chunks), encoder)), |state| async {
        let (mut chunks, mut encoder) = state?;
        let Some(Ok(chunk)) = chunks.next().await else {
            return Some((encoder.finish().map(Bytes::from), None));
        };
        let mut compress_chunk = || encoder.write_all(&chunk).and_then(|()| encoder.flush());
        let result = match chunk.len() {
            ..=MAX_INLINE_SIZE => compress_chunk(),
            _ => block_in_place(compress_chunk),
        };
        let output = result.map(|()| std::mem::take(encoder.get_mut()).into());
        Some((output, Some((chunks, encoder))))
    })
}
