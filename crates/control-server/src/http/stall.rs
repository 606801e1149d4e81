//! Closes the connection of a client that has stopped reading.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use tokio::sync::mpsc::error::SendTimeoutError;
use tokio::sync::{Notify, mpsc};

/// Applies to a closed TCP window, an unanswered HTTP/2 ping, and a closed HTTP/2 stream window.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(12);

/// A request extension. A response body cannot end its stream while hyper does not poll it.
#[derive(Clone, Default)]
pub struct ConnectionCloser(Arc<Notify>);

impl ConnectionCloser {
    pub async fn wait_for_request(&self) {
        self.0.notified().await;
    }

    /// Returns the items of `stream`, and closes the connection if one waits for `STALL_TIMEOUT`.
    pub fn close_if_stalled<T: Send + 'static>(
        self,
        stream: impl Stream<Item = T> + Send + 'static,
    ) -> impl Stream<Item = T> {
        let (sender, mut receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let mut stream = std::pin::pin!(stream);
            while let Some(item) = stream.next().await {
                match sender.send_timeout(item, STALL_TIMEOUT).await {
                    Ok(()) => {}
                    Err(SendTimeoutError::Timeout(_)) => return self.0.notify_one(),
                    Err(SendTimeoutError::Closed(_)) => return,
                }
            }
        });
        futures_util::stream::poll_fn(move |context| receiver.poll_recv(context))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn closes_only_after_the_stream_is_unread_for_the_timeout() {
        let closer = ConnectionCloser::default();
        let mut stream =
            std::pin::pin!(closer.clone().close_if_stalled(futures_util::stream::iter(0..)));
        for expected in 0..3 {
            assert_eq!(stream.next().await, Some(expected));
            sleep(STALL_TIMEOUT - Duration::from_secs(1)).await;
            assert!(closer.wait_for_request().now_or_never().is_none());
        }
        sleep(Duration::from_secs(2)).await;
        assert!(closer.wait_for_request().now_or_never().is_some());
    }
}
