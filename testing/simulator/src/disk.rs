//! A node's data directory and runtime directory, with their faults.

use std::time::Duration;

use quayvox_harness::random::SeededRng;
use quayvox_harness::scenario::DiskMode;
use quayvox_protocol::storage::*;
use rand::RngExt;
use rand::seq::IteratorRandom;

const SYNC_LATENCY_US: std::ops::Range<u64> = 200..2_000;
const CLUSTER: ClusterId = ClusterId(1);

pub struct Disk {
    rng: SeededRng,
    records: Entries,
    stale_copy: Entries,
    runtime_record: Option<WriteCounter>,
    manifest: Manifest,
    pending: Option<WriteBatch>,
    pub extra_latency: Duration,
    pub is_full: bool,
}

impl Disk {
    pub fn new(rng: SeededRng, genesis: Option<&WriteBatch>) -> Self {
        let (mut records, manifest) = (Entries::new(), Manifest::new(CLUSTER));
        let operations = genesis.iter().flat_map(|batch| &batch.operations);
        let Ok(()) = write_records(&mut records, manifest, operations);
        Self {
            rng,
            stale_copy: records.clone(),
            records,
            runtime_record: None,
            manifest,
            pending: None,
            extra_latency: Duration::ZERO,
            is_full: false,
        }
    }

    pub fn save_stale_copy(&mut self) {
        self.stale_copy = self.records.clone();
    }

    pub fn open(&mut self, mode: DiskMode) -> DiskState {
        match mode {
            DiskMode::Intact | DiskMode::Rebooted => {}
            DiskMode::Empty => self.records.clear(),
            DiskMode::Stale => self.records = self.stale_copy.clone(),
            DiskMode::Corrupt => self.corrupt_record(),
        }
        let VerifiedRecords { entries, manifest, has_damage } =
            verify_records(CLUSTER, self.records.clone());
        let manifest = manifest.filter(|_| !has_damage);
        let runtime_record =
            self.runtime_record.filter(|_| matches!(mode, DiskMode::Intact | DiskMode::Corrupt));
        let is_current =
            WriteCounter::is_current(manifest.as_ref().map(Manifest::get_counter), runtime_record);
        self.manifest = manifest.unwrap_or(Manifest::new(CLUSTER));
        if !is_current {
            (self.runtime_record, self.manifest.write_epoch) = (None, self.rng.random());
        }
        if has_damage {
            (self.records, self.manifest.is_damaged) = (Entries::new(), true);
            let Ok(()) = write_records(&mut self.records, self.manifest, &build_puts(&entries));
        }
        DiskState {
            // A stale disk is a snapshot of a block device.
            is_copy: false,
            entries,
            is_current,
            is_damaged: self.manifest.is_damaged,
            has_damaged_files: false,
        }
    }

    fn corrupt_record(&mut self) {
        let Some(mut key) = self.records.keys().choose(&mut self.rng).cloned() else { return };
        let mut record = self.records.remove(&key).unwrap_or_default().to_vec();
        if self.rng.random_ratio(1, 4) {
            record.truncate(self.rng.random_range(0..record.len()));
        } else if let Some(byte) = key.iter_mut().chain(&mut record).choose(&mut self.rng) {
            *byte ^= 1 << self.rng.random_range(0..8);
        }
        self.records.insert(key, record.into());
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
        self.manifest.write_count += 1;
        self.manifest.is_damaged &= !batch.is_current;
        let Ok(()) = write_records(&mut self.records, self.manifest, &batch.operations);
        if batch.is_current && reaches_runtime_record {
            self.runtime_record = Some(self.manifest.get_counter());
        }
    }
}
