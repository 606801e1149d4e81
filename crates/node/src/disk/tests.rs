use std::fs;
use std::os::unix::fs::MetadataExt;

use quayvox_protocol::storage::{ClusterId, WriteOperation};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

use super::faulty_storage::FaultyStorage;
use super::*;

pub(super) fn create_batch(key: u8, value: Vec<u8>) -> WriteBatch {
    let operation = WriteOperation::Put { key: vec![key], value: value.into() };
    WriteBatch { operations: vec![operation], is_current: true, is_failure_tolerated: false }
}

fn draw_batch(random: &mut SmallRng) -> WriteBatch {
    let draw_operation = |_| {
        let [key, end] = [(); 2].map(|()| vec![random.random_range(0..20)]);
        if random.random_bool(0.2) {
            return WriteOperation::DeleteRange(key..end);
        }
        WriteOperation::Put {
            key,
            value: vec![random.random(); random.random_range(0..9000)].into(),
        }
    };
    WriteBatch {
        operations: (0..4).map(draw_operation).collect(),
        is_current: true,
        is_failure_tolerated: false,
    }
}

fn open_storage(storage: &FaultyStorage, runtime_directory: &TempDir) -> (Disk, DiskState) {
    Disk::open_with(Box::new(storage.clone()), runtime_directory.path(), &build_owner(1)).unwrap()
}

pub(super) fn build_owner(cluster: u64) -> DiskOwner {
    DiskOwner {
        cluster: ClusterId(cluster),
        is_control_node: false,
        known_topology: None,
        read_topology: |_| None,
    }
}

#[test]
fn power_loss_keeps_confirmed_batches_and_tears_none() {
    check_power_losses(40, draw_batch);
}

#[test]
fn power_loss_during_compaction_keeps_confirmed_batches() {
    check_power_losses(600, |random| {
        let size = LARGE_VALUE_SIZE + random.random_range(1..100_000);
        let mut batch = create_batch(20, vec![random.random(); size]);
        batch.operations.extend(draw_batch(random).operations);
        batch
    });
}

fn check_power_losses(max_operation_count: usize, draw_batch: fn(&mut SmallRng) -> WriteBatch) {
    for seed in 0..40 {
        let (mut random, runtime_directory) = (SmallRng::seed_from_u64(seed), tempdir().unwrap());
        let storage = FaultyStorage::default();
        let (mut disk, _) = open_storage(&storage, &runtime_directory);
        let mut confirmed = Entries::new();
        for _ in 0..10 {
            storage.lock_state().operation_budget =
                Some(random.random_range(0..max_operation_count));
            let mut attempted = confirmed.clone();
            loop {
                let batch = draw_batch(&mut random);
                batch.apply_to(&mut attempted);
                if disk.write(&batch).is_err() {
                    break;
                }
                batch.apply_to(&mut confirmed);
            }
            drop(disk);
            storage.lose_power(&mut random);
            let state;
            (disk, state) = open_storage(&storage, &runtime_directory);
            assert!(state.entries == confirmed || state.entries == attempted, "seed {seed}");
            confirmed = state.entries;
        }
    }
}

#[test]
fn full_disk_fails_writes_until_space_is_free() {
    let (storage, runtime_directory) = (FaultyStorage::default(), tempdir().unwrap());
    let (mut disk, _) = open_storage(&storage, &runtime_directory);
    let batches = [create_batch(1, vec![1]), create_batch(2, vec![2; 8 << 20])];
    disk.write(&batches[0]).unwrap();
    let size = storage.lock_state().cached.len();
    storage.lock_state().capacity = Some(size);
    assert!(disk.write(&batches[1]).is_err());
    // On a full file system, a write into a hole of the file fails too.
    storage.lock_state().capacity = None;
    for operation_budget in 0..4 {
        storage.lock_state().operation_budget = Some(operation_budget);
        assert!(disk.write(&batches[1]).is_err());
    }
    storage.lock_state().operation_budget = None;
    disk.write(&batches[1]).unwrap();
    drop(disk);

    let mut expected = Entries::new();
    batches.iter().for_each(|batch| batch.apply_to(&mut expected));
    let (_, state) = open_storage(&storage, &runtime_directory);
    assert!(state.is_current && state.entries == expected);
}

#[test]
fn disk_is_not_current_after_a_tolerated_failure() {
    for is_failure_tolerated in [false, true] {
        let (storage, runtime_directory) = (FaultyStorage::default(), tempdir().unwrap());
        let (mut disk, _) = open_storage(&storage, &runtime_directory);
        let batch = WriteBatch { is_failure_tolerated, ..create_batch(1, vec![1]) };
        disk.write(&batch).unwrap();
        storage.lock_state().operation_budget = Some(0);
        assert!(disk.write(&batch).is_err());
        storage.lock_state().operation_budget = None;
        drop(disk);
        assert_eq!(open_storage(&storage, &runtime_directory).1.is_current, !is_failure_tolerated);
    }
}

struct Directories {
    data: TempDir,
    runtime: TempDir,
}

impl Directories {
    fn with_one_batch() -> Self {
        let directories = Self { data: tempdir().unwrap(), runtime: tempdir().unwrap() };
        assert!(!directories.is_current());
        directories.write_batch(&create_batch(1, vec![1]));
        assert!(directories.is_current());
        directories
    }

    fn open_disk(&self) -> Result<(Disk, DiskState), OpenDiskError> {
        Disk::open(self.data.path(), self.runtime.path(), &build_owner(1))
    }

    fn write_batch(&self, batch: &WriteBatch) {
        self.open_disk().unwrap().0.write(batch).unwrap();
    }

    fn is_current(&self) -> bool {
        self.open_disk().unwrap().1.is_current
    }
}

#[test]
fn replaced_database_is_a_copy_until_the_node_is_current() {
    let directories = Directories::with_one_batch();
    let is_copy = || directories.open_disk().unwrap().1.is_copy;
    assert!(!is_copy());
    let [path, copy] = [DATABASE_FILE_NAME, "copy"].map(|name| directories.data.path().join(name));
    fs::copy(&path, &copy).unwrap();
    fs::rename(&copy, &path).unwrap();
    for is_current in [false, true] {
        assert!(is_copy());
        directories.write_batch(&WriteBatch { is_current, ..create_batch(2, vec![2]) });
    }
    assert!(!is_copy());
}

#[test]
fn stale_disk_is_not_current_even_after_more_writes() {
    let directories = Directories::with_one_batch();
    let path = directories.data.path().join(DATABASE_FILE_NAME);
    let stale_copy = fs::read(&path).unwrap();
    directories.write_batch(&create_batch(2, vec![2]));
    fs::write(&path, stale_copy).unwrap();
    for _ in 0..3 {
        assert!(!directories.is_current());
        directories.write_batch(&WriteBatch { is_current: false, ..create_batch(3, vec![3]) });
    }
    directories.write_batch(&create_batch(4, vec![4]));
    assert!(directories.is_current());
}

#[test]
fn starts_after_a_crash_while_the_database_was_created() {
    let complete = Directories::with_one_batch();
    let bytes = fs::read(complete.data.path().join(DATABASE_FILE_NAME)).unwrap();
    for partial_file in [&[], &bytes[..100], &bytes[..4096], &[0; 8192]] {
        let directories = Directories { data: tempdir().unwrap(), runtime: tempdir().unwrap() };
        let path = directories.data.path().join(DATABASE_FILE_NAME).with_extension("new");
        fs::write(&path, partial_file).unwrap();
        assert!(!directories.open_disk().unwrap().1.is_damaged);
        assert!(!path.exists(), "the database was not created as {path:?}");
        directories.write_batch(&create_batch(1, vec![1]));
        assert!(directories.is_current());
    }
}

#[test]
fn empty_disk_is_not_current() {
    let directories = Directories::with_one_batch();
    fs::remove_dir_all(&directories.data).unwrap();
    assert!(!directories.is_current());
}

#[test]
fn disk_is_not_current_without_runtime_record() {
    let directories = Directories::with_one_batch();
    fs::remove_dir_all(&directories.runtime).unwrap();
    assert!(!directories.is_current());
}

#[test]
fn disk_is_not_current_with_runtime_record_of_earlier_boot() {
    let directories = Directories::with_one_batch();
    let path = directories.runtime.path().join("write-counter");
    let record = fs::read_to_string(&path).unwrap();
    let (counter, _boot_id) = record.rsplit_once(' ').unwrap();
    fs::write(path, format!("{counter} 00000000-0000-0000-0000-000000000000\n")).unwrap();
    assert!(!directories.is_current());
}

#[test]
fn refuses_data_directory_that_is_in_use() {
    let directories = Directories::with_one_batch();
    let _first = directories.open_disk().unwrap();
    assert!(matches!(directories.open_disk(), Err(OpenDiskError::InUse(_))));
}

#[test]
fn refuses_newer_format_version() {
    let directories = Directories::with_one_batch();
    let database = Database::open(directories.data.path().join(DATABASE_FILE_NAME)).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(tables::METADATA).unwrap().insert("format_version", 4).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert!(matches!(directories.open_disk(), Err(OpenDiskError::UnsupportedVersion(4))));
}

#[test]
fn rewriting_a_growing_value_needs_little_more_than_two_copies() {
    let directories = Directories::with_one_batch();
    let (mut disk, _) = directories.open_disk().unwrap();
    disk.disable_compaction();
    check_disk_use(&directories, disk, (1_000_000..2_500_000).step_by(100_000));
}

#[test]
fn compaction_makes_disk_use_follow_a_value_that_grows_and_shrinks() {
    let directories = Directories::with_one_batch();
    let (disk, _) = directories.open_disk().unwrap();
    let sizes = (500_000..1_500_000).step_by(20_000);
    check_disk_use(&directories, disk, sizes.clone().chain(sizes.rev()));
}

fn check_disk_use(directories: &Directories, mut disk: Disk, sizes: impl Iterator<Item = usize>) {
    for size in sizes {
        disk.write(&create_batch(0, vec![1; size])).unwrap();
        (1..4).for_each(|key| disk.write(&create_batch(key, vec![key; 100])).unwrap());
        let metadata = fs::metadata(directories.data.path().join(DATABASE_FILE_NAME)).unwrap();
        assert!(metadata.blocks() * 512 < size as u64 * 5 / 2, "{metadata:?} for {size} bytes");
    }
}
