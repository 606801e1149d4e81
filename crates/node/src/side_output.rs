//! Output that may be lost, and never blocks or fails its producer.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

const MAX_QUEUED_RECORD_COUNT: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
struct RecordCounts {
    unwritten: AtomicU64,
    lost: AtomicU64,
}

impl RecordCounts {
    fn finish_record(&self, is_written: bool) {
        self.lost.fetch_add(u64::from(!is_written), Ordering::Relaxed);
        self.unwritten.fetch_sub(1, Ordering::Release);
    }
}

pub struct SideOutput {
    records: SyncSender<Vec<u8>>,
    counts: Arc<RecordCounts>,
}

impl SideOutput {
    /// Starts a thread that writes each record to `output` with one call.
    pub fn spawn(thread_name: &str, mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (records, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_RECORD_COUNT);
        let side_output = Self { records, counts: Arc::default() };
        let counts = side_output.counts.clone();
        std::thread::Builder::new().name(thread_name.into()).spawn(move || {
            for record in receiver {
                counts.finish_record(output.write_all(&record).is_ok());
            }
        })?;
        Ok(side_output)
    }

    pub fn queue_record(&self, record: Vec<u8>) {
        self.counts.unwritten.fetch_add(1, Ordering::Relaxed);
        if self.records.try_send(record).is_err() {
            self.counts.finish_record(false);
        }
    }

    /// Returns the number of records that found the queue full, or whose write failed.
    pub fn get_lost_count(&self) -> u64 {
        self.counts.lost.load(Ordering::Relaxed)
    }

    /// Waits until the queued records are written, for at most `FLUSH_TIMEOUT`.
    pub fn flush_records(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.counts.unwritten.load(Ordering::Acquire) > 0 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Drop for SideOutput {
    fn drop(&mut self) {
        self.flush_records();
    }
}

/// Each call of `write` is one record.
impl Write for &SideOutput {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.queue_record(record.into());
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn an_unread_pipe_loses_records_and_does_not_block() {
    let (_reader, writer) = io::pipe().unwrap();
    let output = SideOutput::spawn("test", writer).unwrap();
    for _ in 0..3 * MAX_QUEUED_RECORD_COUNT {
        output.queue_record(vec![0; 1024]);
    }
    output.flush_records();
    assert!(output.get_lost_count() >= MAX_QUEUED_RECORD_COUNT as u64);
}
