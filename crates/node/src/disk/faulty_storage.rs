//! An in-memory redb back end that can be full, and can lose power.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use quayvox_protocol::storage::Manifest;
use rand::RngExt;
use rand::rngs::SmallRng;
use redb::{BackendError, Database, StorageBackend};

use super::directory::DatabaseFiles;

const SECTOR_SIZE: usize = 512;

#[derive(Clone, Debug, Default)]
pub struct FaultyStorage(Arc<Mutex<State>>);

#[derive(Debug, Default)]
pub struct State {
    /// The number of writes, resizes and syncs after which all of them fail.
    pub operation_budget: Option<usize>,
    pub capacity: Option<usize>,
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    manifest_copy: Option<Manifest>,
}

impl FaultyStorage {
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Keeps a random subset of the sectors written since the last sync, and either length.
    pub fn lose_power(&self, random: &mut SmallRng) {
        let State { cached, durable, operation_budget, .. } = &mut *self.lock_state();
        if random.random() {
            durable.resize(cached.len(), 0);
        }
        for (old, new) in durable.chunks_mut(SECTOR_SIZE).zip(cached.chunks(SECTOR_SIZE)) {
            if random.random_bool(0.8) {
                old.copy_from_slice(new);
            }
        }
        cached.clone_from(durable);
        *operation_budget = None;
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock_state();
        if let Some(budget) = &mut state.operation_budget {
            *budget = budget.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(state)
    }
}

impl StorageBackend for FaultyStorage {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_state().cached.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        let state = self.lock_state();
        let mut bytes = state.cached.get(offset as usize..).unwrap_or_default();
        Ok(io::Read::read_exact(&mut bytes, output)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut state = self.start_operation()?;
        if state.capacity.is_some_and(|capacity| length as usize > capacity) {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        state.cached.resize(length as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let State { cached, durable, .. } = &mut *self.start_operation()?;
        durable.clone_from(cached);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.start_operation()?.cached[offset as usize..][..data.len()].copy_from_slice(data);
        Ok(())
    }
}

impl DatabaseFiles for FaultyStorage {
    fn read_database(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(Some(self.lock_state().cached.clone()).filter(|file| !file.is_empty()))
    }

    fn has_database(&self) -> bool {
        !self.lock_state().cached.is_empty()
    }

    fn open_database(&self) -> Result<Database, redb::Error> {
        Ok(Database::builder()
            .set_check_integrity_on_open(true)
            .create_with_backend(self.clone())?)
    }

    fn set_database_aside(&self) -> io::Result<std::path::PathBuf> {
        panic!("a power loss or a full disk was reported as damage")
    }

    fn read_manifest_copy(&self) -> Option<Manifest> {
        self.lock_state().manifest_copy
    }

    fn write_manifest_copy(&self, manifest: Manifest) -> io::Result<()> {
        self.lock_state().manifest_copy = Some(manifest);
        Ok(())
    }
}
