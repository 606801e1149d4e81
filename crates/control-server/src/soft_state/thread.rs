//! The thread that owns the `SoftState`, so that relays' reports cannot delay Raft's heartbeats.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arc_swap::ArcSwap;
use quayvox_node::Waker;

use super::SoftState;

/// Each publication wakes the driver, and makes the next edits copy shared parts.
const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_millis(2);
/// A longer queue blocks the driver.
const MAX_QUEUED_EDIT_COUNT: usize = 16_384;

type Edit = Box<dyn FnOnce(&mut SoftState) + Send>;

pub struct SoftStateThread {
    edits: mpsc::SyncSender<Edit>,
    published: Arc<ArcSwap<SoftState>>,
}

impl SoftStateThread {
    /// The thread calls `waker` after each publication.
    pub fn spawn(mut state: SoftState, waker: Waker) -> io::Result<Self> {
        let (edits, receiver) = mpsc::sync_channel::<Edit>(MAX_QUEUED_EDIT_COUNT);
        let published = Arc::new(ArcSwap::from_pointee(state.clone()));
        let thread = Self { edits, published: published.clone() };
        std::thread::Builder::new().name("soft-state".into()).spawn(move || {
            for edit in &receiver {
                edit(&mut state);
                receiver.try_iter().take(MAX_QUEUED_EDIT_COUNT).for_each(|edit| edit(&mut state));
                published.store(Arc::new(state.clone()));
                waker.wake();
                std::thread::sleep(MIN_PUBLICATION_INTERVAL);
            }
        })?;
        Ok(thread)
    }

    pub fn submit_edit(&self, edit: impl FnOnce(&mut SoftState) + Send + 'static) {
        self.edits.send(Box::new(edit)).expect("a panic in an edit aborts the process");
    }

    pub fn get_state(&self) -> SoftState {
        SoftState::clone(&self.published.load())
    }
}
