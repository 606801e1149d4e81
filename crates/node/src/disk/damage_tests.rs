//! Damaged database files, and those of another cluster.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

use super::tests::{build_owner, create_batch};
use super::*;

const PAGE_SIZE: usize = 4096;
const RECORD_COUNT: usize = 40;

type Files = BTreeMap<String, Vec<u8>>;

fn open_disk(directory: &TempDir, cluster: u64) -> Result<(Disk, DiskState), OpenDiskError> {
    Disk::open(directory.path(), directory.path(), &build_owner(cluster))
}

fn read_files(directory: &TempDir) -> Files {
    let entries = fs::read_dir(directory).unwrap().flatten();
    entries
        .map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap()))
        .collect()
}

fn write_files(files: &Files) -> TempDir {
    let directory = tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.path().join(name), bytes).unwrap());
    directory
}

/// Returns the entries, and the files after a crash and after a clean shutdown.
fn build_directories() -> (Entries, [Files; 2]) {
    let (directory, mut entries) = (tempdir().unwrap(), Entries::new());
    let (mut disk, _) = open_disk(&directory, 1).unwrap();
    for index in 1..=RECORD_COUNT + 20 {
        let value = vec![index as u8; [40, 900, 9000][index % 3]];
        let batch = create_batch((index % RECORD_COUNT) as u8, value);
        batch.apply_to(&mut entries);
        disk.write(&batch).unwrap();
    }
    let crashed = read_files(&directory);
    drop(disk);
    (entries, [crashed, read_files(&directory)])
}

/// Returns the state that a node starts with, after `damage_file` has changed its database.
fn open_damaged_copy(
    files: &Files,
    expected: &Entries,
    damage_file: impl FnOnce(&mut Vec<u8>),
) -> DiskState {
    let mut files = files.clone();
    damage_file(files.get_mut(DATABASE_FILE_NAME).unwrap());
    let directory = write_files(&files);
    let (_, state) = open_disk(&directory, 1).unwrap();
    if state.is_damaged {
        assert!(!state.is_current);
        assert!(read_files(&directory)["state.redb.damaged-1"] == files[DATABASE_FILE_NAME]);
        for (key, value) in &state.entries {
            let index = usize::from(value[0]);
            assert_eq!(*key, [(index % RECORD_COUNT) as u8]);
            assert!(*value == vec![value[0]; [40, 900, 9000][index % 3]], "{key:?} is altered");
        }
    } else {
        assert!(state.is_current && state.entries == *expected, "the damage was not detected");
    }

    let (mut disk, reopened) = open_disk(&directory, 1).unwrap();
    assert!(reopened.is_damaged == state.is_damaged && reopened.entries == state.entries);
    disk.write(&create_batch(100, vec![1])).unwrap();
    drop(disk);
    let (_, repaired) = open_disk(&directory, 1).unwrap();
    assert!(repaired.is_current && !repaired.is_damaged);
    assert_eq!(count_damaged_files(directory.path()), usize::from(state.is_damaged));
    state
}

fn check_random_damage(seed_count: u64) {
    let (expected, directories) = build_directories();
    // For each kind of damage: cases, detections, and the records that the latter kept.
    let mut counts = [[0; 3]; 3];
    for seed in 0..seed_count {
        let (mut random, kind) = (SmallRng::seed_from_u64(seed), (seed / 2 % 3) as usize);
        println!("seed {seed}");
        let state = open_damaged_copy(&directories[seed as usize % 2], &expected, |file| {
            // Most of the file is unused pages or repeated bytes.
            let offsets = Vec::from_iter((1..file.len()).filter(|&end| file[end - 1] != file[end]));
            let offset = *offsets.choose(&mut random).unwrap();
            match kind {
                0 => file[offset] ^= 1 << random.random_range(0..8),
                1 => file.truncate(offset),
                _ => file[offset / PAGE_SIZE * PAGE_SIZE..][..PAGE_SIZE].fill(0),
            }
        });
        counts[kind][0] += 1;
        if state.is_damaged {
            counts[kind][1] += 1;
            counts[kind][2] += state.entries.len();
        }
    }
    println!("flips, truncations, zeroed pages: {counts:?}");
    assert!(counts.iter().all(|[_, detected_count, _]| *detected_count > 0));
}

#[test]
fn random_damage_is_detected_or_harmless() {
    check_random_damage(60);
}

#[test]
#[ignore = "takes several minutes"]
fn much_random_damage_is_detected_or_harmless() {
    check_random_damage(6000);
}

#[test]
#[ignore = "takes several minutes"]
fn each_header_bit_flip_is_detected_or_harmless() {
    const HEADER_SIZE: usize = 320;
    let (expected, directories) = build_directories();
    for files in &directories {
        for bit_index in 0..8 * HEADER_SIZE {
            println!("bit {bit_index}");
            open_damaged_copy(files, &expected, |file| file[bit_index / 8] ^= 1 << (bit_index % 8));
        }
    }
}

#[test]
fn keeps_each_other_record_after_a_bit_flip_in_an_old_or_the_last_commit() {
    let (expected, directories) = build_directories();
    for files in &directories {
        for index in [30, 60] {
            let state = open_damaged_copy(files, &expected, |file| {
                while let Some(offset) = file.windows(40).position(|bytes| bytes == [index; 40]) {
                    file[offset] ^= 1;
                }
            });
            let kept = state.entries.iter().filter(|(key, value)| expected[*key] == value);
            assert_eq!((state.is_damaged, kept.count()), (true, RECORD_COUNT - 1));
        }
    }
}

#[test]
fn file_of_zero_length_is_damaged() {
    let (expected, [files, _]) = build_directories();
    assert!(open_damaged_copy(&files, &expected, Vec::clear).is_damaged);
}

#[test]
fn refuses_the_directory_of_another_cluster_and_changes_nothing() {
    let (_, [crashed, closed]) = build_directories();
    let mut truncated = closed.clone();
    truncated.get_mut(DATABASE_FILE_NAME).unwrap().truncate(100);
    for files in [crashed, closed, truncated] {
        let directory = write_files(&files);
        assert!(matches!(open_disk(&directory, 2), Err(OpenDiskError::OtherCluster)));
        assert!(read_files(&directory) == files);
    }
}

#[test]
fn no_write_succeeds_after_the_open_database_is_deleted() {
    let directory = tempdir().unwrap();
    let (mut disk, _) = open_disk(&directory, 1).unwrap();
    disk.write(&create_batch(1, vec![1])).unwrap();
    fs::remove_file(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    assert!((2..4).all(|key| disk.write(&create_batch(key, vec![1])).is_err()));
    drop(disk);
    assert!(!open_disk(&directory, 1).unwrap().1.is_current);
}
