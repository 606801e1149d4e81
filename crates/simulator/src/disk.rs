//! A node's data directory and runtime directory, with their faults.

use std::time::Duration;

use quayvox_harness::random::SeededRng;
use quayvox_harness::scenario::DiskMode;
use quayvox_protocol::storage::{DiskState, Entries, WriteBatch, WriteCounter, WriteError};
use rand::RngExt;

const SYNC_LATENCY_US: std::ops::Range<u64> = 200..2_000;

#[derive(Clone, Default)]
struct Image {
    entries: Entries,
    counter: Option<WriteCounter>,
}

pub struct Disk {
    rng: SeededRng,
    image: Image,
    stale_copy: Image,
    runtime_record: Option<WriteCounter>,
    epoch: u64,
    pending: Option<WriteBatch>,
    pub extra_latency: Duration,
    pub is_full: bool,
}

impl Disk {
    pub fn new(rng: SeededRng, genesis: Option<&WriteBatch>) -> Self {
        let mut image = Image::default();
        genesis.inspect(|batch| batch.apply_to(&mut image.entries));
        Self {
            rng,
            stale_copy: image.clone(),
            image,
            runtime_record: None,
            epoch: 0,
            pending: None,
            extra_latency: Duration::ZERO,
            is_full: false,
        }
    }

    pub fn save_stale_copy(&mut self) {
        self.stale_copy = self.image.clone();
    }

    pub fn open(&mut self, mode: DiskMode) -> DiskState {
        match mode {
            DiskMode::Intact | DiskMode::Rebooted => {}
            DiskMode::Empty => self.image = Image::default(),
            DiskMode::Stale => self.image = self.stale_copy.clone(),
        }
        let runtime_record = self.runtime_record.filter(|_| mode == DiskMode::Intact);
        let is_current = WriteCounter::is_current(self.image.counter, runtime_record);
        if !is_current {
            (self.runtime_record, self.epoch) = (None, self.rng.random());
        }
        DiskState { entries: self.image.entries.clone(), is_current }
    }

    /// Returns the time until `complete_write` is due.
    pub fn start_write(&mut self, batch: WriteBatch) -> Duration {
        assert!(self.pending.replace(batch).is_none(), "a node started two writes at once");
        self.extra_latency + Duration::from_micros(self.rng.random_range(SYNC_LATENCY_US))
    }

    pub fn complete_write(&mut self) -> Result<(), WriteError> {
        if self.is_full {
            if self.pending.take().is_some_and(|batch| batch.is_failure_tolerated) {
                self.runtime_record = None;
            }
            return Err(WriteError("no space left on device".into()));
        }
        self.sync_pending(true);
        Ok(())
    }

    /// A crash comes before the sync, between the sync and the runtime record, or after both.
    pub fn interrupt_write(&mut self) {
        match self.rng.random_range(0..3) {
            step_count @ 1.. if !self.is_full => self.sync_pending(step_count == 2),
            _ => self.pending = None,
        }
    }

    fn sync_pending(&mut self, reaches_runtime_record: bool) {
        let Some(batch) = self.pending.take() else { return };
        batch.apply_to(&mut self.image.entries);
        let count = self.image.counter.map_or(0, |counter| counter.count) + 1;
        self.image.counter = Some(WriteCounter { epoch: self.epoch, count });
        if batch.is_current && reaches_runtime_record {
            self.runtime_record = self.image.counter;
        }
    }
}
