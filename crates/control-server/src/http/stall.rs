//! Closes the connection of a client that has stopped reading.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use tokio::sync::mpsc::error::SendTimeoutError;
use tokio::sync::{Notify, mpsc};

/// Applies to a closed or shrinking TCP window, an unanswered HTTP/2 ping, and a closed HTTP/2 stream window.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(12);

/// A request extension. A response body cannot end its stream while hyper does not poll it.
#[derive(Clone, Default)]
pub struct ConnectionCloser {
    stream_opened: Arc<Notify>,
    stream_stalled: Arc<Notify>,
}

impl ConnectionCloser {
    pub async fn wait_for_request(&self) {
        self.stream_stalled.notified().await;
    }

    /// Completes once a stream's data has accumulated in the client's kernel for `STALL_TIMEOUT`.
    /// A quiet stream takes over a minute to fill that buffer, and HTTP/1.1 has no ping.
    pub async fn wait_for_shrinking_window(&self, socket: RawFd) {
        self.stream_opened.notified().await;
        let mut windows = VecDeque::from([0; STALL_TIMEOUT.as_secs() as usize + 1]);
        while !is_shrinking(windows.make_contiguous()) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            windows.pop_front();
            windows.push_back(read_peer_window(socket));
        }
    }

    /// Returns the items of `stream`, and closes the connection if one waits for `STALL_TIMEOUT`.
    pub fn close_if_stalled<T: Send + 'static>(
        self,
        stream: impl Stream<Item = T> + Send + 'static,
    ) -> impl Stream<Item = T> {
        self.stream_opened.notify_one();
        let (sender, mut receiver) = mpsc::channel(1);
        tokio::spawn(async move {
            let mut stream = std::pin::pin!(stream);
            while let Some(item) = stream.next().await {
                match sender.send_timeout(item, STALL_TIMEOUT).await {
                    Ok(()) => {}
                    Err(SendTimeoutError::Timeout(_)) => return self.stream_stalled.notify_one(),
                    Err(SendTimeoutError::Closed(_)) => return,
                }
            }
        });
        futures_util::stream::poll_fn(move |context| receiver.poll_recv(context))
    }
}

/// Returns the receive window that the peer advertises, or 0 before Linux 5.4.
fn read_peer_window(socket: RawFd) -> u32 {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: zeros are a valid `tcp_info`, and the kernel writes at most `length` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info.tcpi_snd_wnd
    }
}

/// Window scaling rounds the samples, so a decrease is required only within each five.
fn is_shrinking(windows: &[u32]) -> bool {
    windows.iter().rev().is_sorted() && windows.windows(5).all(|samples| samples[4] < samples[0])
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn a_window_that_recovers_or_settles_is_not_shrinking() {
        assert!(is_shrinking(&[9, 9, 8, 8, 7, 7, 6, 6, 5]));
        assert!(!is_shrinking(&[9, 8, 7, 8, 6, 5, 4, 3, 2]));
        assert!(!is_shrinking(&[9, 8, 7, 6, 6, 6, 6, 6, 6]));
    }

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
