//! The thread that keeps syncs off the event loop.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use quayvox_protocol::storage::{WriteBatch, WriteError};

use super::Disk;
use crate::Waker;
use crate::logging::log_if_slow;

pub(crate) struct DiskWriter {
    /// `None` stops the thread.
    batches: Sender<Option<WriteBatch>>,
    results: Receiver<Result<(), WriteError>>,
    thread: Option<JoinHandle<()>>,
}

impl DiskWriter {
    /// Starts the thread, which calls `waker` after each result.
    pub fn spawn(mut disk: Disk, waker: Waker) -> io::Result<Self> {
        let (batches, batch_receiver) = channel::<Option<WriteBatch>>();
        let (result_sender, results) = channel();
        let thread = std::thread::Builder::new().name("disk".into()).spawn(move || {
            let mut is_failing = false;
            while let Ok(Some(batch)) = batch_receiver.recv() {
                let result = log_if_slow("disk write", || disk.write(&batch));
                match &result {
                    Err(error) if !is_failing => tracing::error!("{error}"),
                    Ok(()) if is_failing => tracing::info!("disk writes succeed again"),
                    _ => {}
                }
                is_failing = result.is_err();
                let _ = result_sender.send(result);
                waker.wake();
            }
        })?;
        Ok(Self { batches, results, thread: Some(thread) })
    }

    pub fn submit_batch(&self, batch: WriteBatch) -> io::Result<()> {
        self.batches.send(Some(batch)).map_err(|_| io::Error::other("the disk thread has exited"))
    }

    pub fn poll_result(&self) -> Option<Result<(), WriteError>> {
        self.results.try_recv().ok()
    }
}

impl Drop for DiskWriter {
    /// Closes the database and releases the lock on the data directory.
    fn drop(&mut self) {
        let _ = self.batches.send(None);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
