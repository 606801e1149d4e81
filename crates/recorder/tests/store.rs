use std::fs;
use std::path::{Path, PathBuf};

use quayvox_node::Credentials;
use quayvox_node::config::RecorderSection;
use quayvox_node::pki::{CertificateAuthority, Subject};
use quayvox_protocol::recording::*;
use quayvox_protocol::transport::Identity;
use quayvox_recorder::store::{
    ReceivedPage, RecordSources, SegmentKeys, SourceKind, Store, collect_late_minutes,
};
use quayvox_routing::{NodeId, SiteId};

/// The start of an hour.
const START_MS: i64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;

fn issue_credentials(authority: &CertificateAuthority, identity: Identity) -> Credentials {
    let tls = authority.issue_credentials(&Subject::new(identity)).unwrap();
    Credentials::new("node", SiteId(0), Default::default(), tls)
}

fn open_store(directory: &Path, credentials: &Credentials) -> anyhow::Result<Store> {
    Store::open(directory, SegmentKeys::from_credentials(credentials)?, &Default::default())
}

fn create_store() -> (tempfile::TempDir, CertificateAuthority, Credentials, Store) {
    let (directory, authority) =
        (tempfile::tempdir().unwrap(), CertificateAuthority::generate().unwrap());
    let credentials = issue_credentials(&authority, Identity::Recorder(NodeId(1)));
    let store = open_store(directory.path(), &credentials).unwrap();
    (directory, authority, credentials, store)
}

/// Returns one frame of channel 1, and the coverage that vouches for it.
fn build_frame(time_ms: i64) -> Evidence {
    let source = Source { channel: 1, ..Source::default() };
    let span = Span { source, frame_count: 1, time_ms, ..Span::default() };
    Evidence {
        runs: vec![FrameRun {
            span,
            sizes: vec![3],
            payloads: b"QVR".into(),
            ..FrameRun::default()
        }],
        coverage: vec![Coverage {
            incarnation: time_ms as u64,
            until_ms: time_ms,
            ..Coverage::default()
        }],
        ..Evidence::default()
    }
}

fn write_frame(store: &mut Store, time_ms: i64, written_at_ms: i64) {
    assert_eq!(store.write_evidence(build_frame(time_ms), written_at_ms).write_error, None);
}

/// Returns each frame's time after `START_MS`, and whether damage was reported.
fn query_frames(store: &Store) -> (Vec<i64>, bool) {
    let query = Query {
        from_ms: START_MS,
        until_ms: START_MS + 600_000,
        channels: vec![1],
        includes_payloads: true,
        ..Query::default()
    };
    let QueryResult { evidence, damage, .. } = store.run_query(&query);
    assert!(evidence.runs.iter().all(|run| run.payloads == b"QVR"));
    assert_eq!(evidence.runs.len(), evidence.coverage.len());
    let mut times = Vec::from_iter(evidence.runs.iter().map(|run| run.span.time_ms - START_MS));
    times.sort_unstable();
    (times, !damage.is_empty())
}

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let list_paths =
        |path| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(list_paths(directory.into()).flat_map(list_paths));
    paths.sort();
    paths
}

#[test]
fn any_altered_byte_costs_only_its_block_and_is_reported() {
    let (directory, _, _, mut store) = create_store();
    for offset_ms in [0, 1, 60_000] {
        write_frame(&mut store, START_MS + offset_ms, START_MS);
    }
    let path = &list_segments(directory.path())[0];
    let intact = fs::read(path).unwrap();
    assert_eq!(query_frames(&store), (vec![0, 1, 60_000], false));
    for index in 0..intact.len() {
        let mut altered = intact.clone();
        altered[index] ^= 1 << (index % 8);
        fs::write(path, altered).unwrap();
        let (times, has_damage) = query_frames(&store);
        assert!(has_damage && times.len() == 2, "flip at {index}: {times:?}");
        fs::write(path, &intact[..index]).unwrap();
        assert!(query_frames(&store).1, "truncation at {index}");
    }
}

#[test]
fn a_deleted_or_renamed_file_is_reported_across_a_restart() {
    let (directory, _, credentials, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS);
    let mut store = open_store(directory.path(), &credentials).unwrap();
    write_frame(&mut store, START_MS + 60_000, START_MS);
    let path = &list_segments(directory.path())[0];
    let renamed = path.with_file_name("05-0.qvr");
    fs::rename(path, &renamed).unwrap();
    assert_eq!(store.verify_segments(drop).unwrap().len(), 2);
    fs::remove_file(renamed).unwrap();
    assert_eq!(query_frames(&store), (vec![60_000], true));
}

#[test]
fn a_write_that_a_crash_interrupted_is_no_damage() {
    let (directory, _, credentials, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS);
    let path = &list_segments(directory.path())[0];
    let confirmed_size = fs::read(path).unwrap().len();
    let last_block_path = directory.path().join("last_block");
    let last_block = fs::read(&last_block_path).unwrap();
    write_frame(&mut store, START_MS + 1, START_MS);
    let whole = fs::read(path).unwrap();
    fs::write(path, &whole[..confirmed_size]).unwrap();
    assert_eq!(query_frames(&store), (vec![0], true), "the block was confirmed");
    // A crash precedes the update of this file, and ends the process.
    fs::write(last_block_path, last_block).unwrap();
    let store = open_store(directory.path(), &credentials).unwrap();
    for size in confirmed_size..whole.len() {
        fs::write(path, &whole[..size]).unwrap();
        assert_eq!(query_frames(&store), (vec![0], false), "size {size}");
    }
    let mut store = open_store(directory.path(), &credentials).unwrap();
    write_frame(&mut store, START_MS + 1, START_MS);
    assert_eq!(query_frames(&store), (vec![0, 1], false));
}

#[test]
fn only_recorders_of_the_cluster_can_write_its_files() {
    let (directory, authority, _, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS);
    let open_as =
        |authority, identity| open_store(directory.path(), &issue_credentials(authority, identity));
    let successor = open_as(&authority, Identity::Recorder(NodeId(2))).unwrap();
    assert_eq!(query_frames(&successor), (vec![0], false));

    write_frame(
        &mut open_as(&authority, Identity::Relay(NodeId(3))).unwrap(),
        START_MS + 1,
        START_MS,
    );
    assert_eq!(query_frames(&successor), (vec![0], true));
    let other_authority = CertificateAuthority::generate().unwrap();
    let error = open_as(&other_authority, Identity::Recorder(NodeId(1))).err().unwrap();
    assert!(error.to_string().contains("belongs to cluster"));
}

#[test]
fn a_late_record_is_found_by_its_time_and_expires_after_30_days() {
    let (_directory, _, _, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS + 29 * DAY_MS);
    for (day_count, expected) in [(30, vec![0]), (31, vec![])] {
        write_frame(&mut store, START_MS + day_count * DAY_MS, START_MS + day_count * DAY_MS);
        store.remove_expired_hour().unwrap();
        assert_eq!(query_frames(&store), (expected, false));
    }
    assert_eq!(store.verify_segments(drop).unwrap(), []);
}

#[test]
fn a_frame_is_stored_whatever_the_clock_of_the_recorder_says() {
    let (_directory, _, _, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS - 3650 * DAY_MS);
    write_frame(&mut store, START_MS + 1, START_MS + 40 * DAY_MS);
    assert_eq!(query_frames(&store), (vec![0, 1], false));
}

#[test]
fn an_hour_that_expired_under_a_shorter_retention_is_no_damage() {
    let (directory, _, _, mut store) = create_store();
    [START_MS - 1, START_MS]
        .into_iter()
        .for_each(|time_ms| write_frame(&mut store, time_ms, START_MS));
    fs::remove_dir_all(list_segments(directory.path())[0].parent().unwrap()).unwrap();
    let query = Query { from_ms: START_MS - 1, until_ms: START_MS, ..Query::default() };
    assert_eq!(store.run_query(&query).damage, []);
    let alarms = vec![AlarmRecord { time_ms: START_MS - 1, ..AlarmRecord::default() }];
    store.write_evidence(Evidence { alarms, ..Evidence::default() }, START_MS);
    assert_eq!(store.run_query(&query).damage, [], "a late report has created the hour again");
    assert_eq!(store.verify_segments(drop).unwrap(), []);
}

#[test]
fn writes_and_deletions_during_a_verification_are_no_damage() {
    let (directory, _, credentials, mut store) = create_store();
    for time_ms in [START_MS - 120_000, START_MS - 60_000, START_MS] {
        write_frame(&mut store, time_ms, START_MS);
    }
    let mut is_first = true;
    let damage = open_store(directory.path(), &credentials).unwrap().verify_segments(|_| {
        if std::mem::take(&mut is_first) {
            write_frame(&mut store, START_MS + 60_000, START_MS);
            write_frame(&mut store, START_MS + 1, START_MS + 30 * DAY_MS);
            store.remove_expired_hour().unwrap();
        }
    });
    assert_eq!(damage.unwrap(), []);
}

#[test]
fn the_files_of_replaced_recorders_verify_after_each_rotation_of_the_ca() {
    let (directory, first_authority, _, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS);
    let second_authority = first_authority.generate_successor(&[]).unwrap();
    let third_authority = second_authority.generate_successor(&[]).unwrap();
    let authorities = [&first_authority, &second_authority, &third_authority];
    for (index, pair) in (1..).zip(authorities.windows(2)) {
        let identity = Identity::Recorder(NodeId(index as u32 + 1));
        let mut credentials = issue_credentials(pair[0], identity);
        write_frame(
            &mut open_store(directory.path(), &credentials).unwrap(),
            START_MS + index,
            START_MS,
        );
        credentials.replace_tls(issue_credentials(pair[1], identity).tls);
        store = open_store(directory.path(), &credentials).unwrap();
        write_frame(&mut store, START_MS + DAY_MS, START_MS);
        assert_eq!(query_frames(&store), (Vec::from_iter(0..=index), false));
    }
    // A retired CA certifies no further key.
    let forged = issue_credentials(&first_authority, Identity::Recorder(NodeId(9)));
    write_frame(&mut open_store(directory.path(), &forged).unwrap(), START_MS + 9, START_MS);
    let successor = issue_credentials(&third_authority, Identity::Recorder(NodeId(4)));
    assert_eq!(
        query_frames(&open_store(directory.path(), &successor).unwrap()),
        (vec![0, 1, 2], true)
    );
}

#[test]
fn the_deletion_of_the_newest_file_is_reported_after_a_restart() {
    let (directory, authority, credentials, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS);
    write_frame(&mut store, START_MS + 60_000, START_MS);
    fs::remove_file(&list_segments(directory.path())[1]).unwrap();
    let (times, has_damage) = query_frames(&open_store(directory.path(), &credentials).unwrap());
    assert_eq!(times, [0]);
    assert!(has_damage, "the deletion is not reported");
    let successor = issue_credentials(&authority, Identity::Recorder(NodeId(2)));
    let mut store = open_store(directory.path(), &successor).unwrap();
    assert_eq!(store.verify_segments(drop).unwrap().len(), 1);
    write_frame(&mut store, START_MS + 120_000, START_MS);
    assert_eq!(query_frames(&store), (vec![0, 120_000], true));
}

#[test]
#[should_panic(expected = "known limit:")]
fn the_deletion_of_the_newest_file_and_last_block_is_reported() {
    let (directory, _, credentials, mut store) = create_store();
    write_frame(&mut store, START_MS, START_MS);
    write_frame(&mut store, START_MS + 60_000, START_MS);
    fs::remove_file(&list_segments(directory.path())[1]).unwrap();
    fs::remove_file(directory.path().join("last_block")).unwrap();
    let (times, has_damage) = query_frames(&open_store(directory.path(), &credentials).unwrap());
    assert_eq!(times, [0]);
    assert!(has_damage, "known limit: the deletion is not reported");
}

/// Copies one page at `time_ms`, and returns whether one was missing.
fn copy_page(source: &Store, target: &mut Store, time_ms: i64) -> bool {
    let progress = target.write_evidence(Evidence::default(), time_ms).backfill;
    let Some(until_ms) = progress.get_position(NodeId(1)) else { return false };
    // A page can arrive again after a reconnection.
    for _ in 0..2 {
        let page = source.read_backfill_page(until_ms).unwrap();
        target.queue_backfill_page(
            ReceivedPage {
                page,
                source: NodeId(1),
                is_last_source: true,
                source_kind: SourceKind::SameSite,
            },
            time_ms,
        );
    }
    assert_eq!(target.write_evidence(Evidence::default(), time_ms).write_error, None);
    true
}

#[test]
fn a_new_store_copies_each_older_record_once_across_restarts() {
    let (_source_directory, authority, _, mut source) = create_store();
    let times = [0, 29_999, 30_000, 60_000, 400_000, 410_000];
    write_frame(&mut source, START_MS - 31 * DAY_MS, START_MS);
    times.iter().for_each(|time_ms| write_frame(&mut source, START_MS + time_ms, START_MS));
    let credentials = issue_credentials(&authority, Identity::Recorder(NodeId(2)));
    let (directory, now_ms) = (tempfile::tempdir().unwrap(), START_MS + 410_000);
    let open_target = || open_store(directory.path(), &credentials).unwrap();
    write_frame(&mut open_target(), now_ms, now_ms);
    while copy_page(&source, &mut open_target(), now_ms) {}
    assert_eq!(query_frames(&open_target()), (times.to_vec(), false));
    let mut run_count = 0;
    assert_eq!(
        open_target().verify_segments(|section| run_count += section.runs.len()).unwrap(),
        []
    );
    assert_eq!(run_count, times.len(), "an expired frame must not be copied");
}

const BATCH_MS: i64 = 50_000;

fn build_sources(partner: u32, is_silent: bool) -> RecordSources {
    RecordSources { partners: vec![NodeId(partner)], relays: [(NodeId(0), is_silent)].into() }
}

/// Writes the batch that ends `index` times `BATCH_MS` after `START_MS`, with a frame at its start.
fn write_batch(store: &mut Store, index: i64, (incarnation, number): (u64, u64)) {
    let (from_ms, until_ms) = (START_MS + (index - 1) * BATCH_MS, START_MS + index * BATCH_MS);
    let mut evidence = build_frame(from_ms);
    let (first_number, last_number) = (number, number);
    evidence.coverage = vec![Coverage {
        incarnation,
        first_number,
        last_number,
        from_ms,
        until_ms,
        ..Coverage::default()
    }];
    store.update_gaps(&evidence.coverage, &build_sources(1, false), Some(until_ms));
    assert_eq!(store.write_evidence(evidence, until_ms).write_error, None);
}

/// Copies one page of a gap, and returns its frame count, or `None` if no gap is left.
fn copy_gap_page(source: &Store, target: &mut Store, sources: &RecordSources) -> Option<usize> {
    let time_ms = START_MS + 600_000;
    target.update_gaps(&[], sources, Some(time_ms));
    let gap = *target.write_evidence(Evidence::default(), time_ms).gaps.first()?;
    assert_eq!([NodeId(gap.partner)], sources.partners[..]);
    let page = source.read_gap_page(gap.to_request()).unwrap();
    let frame_count = page.evidence.runs.len();
    let page = ReceivedPage {
        page,
        source: NodeId(gap.partner),
        is_last_source: true,
        source_kind: SourceKind::SameSite,
    };
    target.queue_backfill_page(page, time_ms);
    assert_eq!(target.write_evidence(Evidence::default(), time_ms).write_error, None);
    Some(frame_count)
}

#[test]
fn missed_batches_are_copied_once_across_restarts() {
    // The relay's backlog overflows, it restarts, or it never returns. Partner 3 replaces partner 1.
    for (last_batch, partner) in [(Some((1, 9)), 1), (Some((2, 1)), 3), (None, 1)] {
        let (_source_directory, _, _, mut source) = create_store();
        let (directory, _, credentials, mut target) = create_store();
        let open_target = || open_store(directory.path(), &credentials).unwrap();
        (1..=8).for_each(|index| write_batch(&mut source, index, (1, index as u64)));
        (1..=2).for_each(|index| write_batch(&mut target, index, (1, index as u64)));
        if let Some(batch) = last_batch {
            write_batch(&mut open_target(), 9, batch);
        }
        let sources = build_sources(partner, last_batch.is_none());
        while copy_gap_page(&source, &mut open_target(), &sources).is_some() {}
        let mut run_count = 0;
        let damage = open_target().verify_segments(|section| run_count += section.runs.len());
        assert_eq!((run_count, damage.unwrap()), (8 + usize::from(last_batch.is_some()), vec![]));
    }
}

#[test]
fn a_repeated_batch_or_the_restart_of_a_relay_copies_nothing() {
    let (_source_directory, _, _, mut source) = create_store();
    let (_directory, _, _, mut target) = create_store();
    for store in [&mut source, &mut target] {
        for (index, batch) in [(1, (1, 1)), (2, (1, 2)), (1, (1, 1)), (3, (1, 3)), (6, (2, 1))] {
            write_batch(store, index, batch);
        }
    }
    while let Some(frame_count) = copy_gap_page(&source, &mut target, &build_sources(1, false)) {
        assert_eq!(frame_count, 0);
    }
}

#[test]
fn a_longer_retention_is_inherited_unless_another_is_configured() {
    let (directory, _, credentials, _) = create_store();
    let open_source = |retention_days| {
        let config = RecorderSection { retention_days, ..Default::default() };
        let keys = SegmentKeys::from_credentials(&credentials).unwrap();
        Store::open(directory.path(), keys, &config).unwrap()
    };
    let now_ms = START_MS + 40 * DAY_MS;
    let is_frame_kept = |store: &mut Store| {
        write_frame(store, now_ms, now_ms);
        store.remove_expired_hour().unwrap();
        query_frames(store).0 == [0]
    };
    write_frame(&mut open_source(Some(365)), START_MS, START_MS);
    assert!(is_frame_kept(&mut open_source(None)));
    let (target_directory, _, target_credentials, mut target) = create_store();
    write_frame(&mut target, now_ms, now_ms);
    while copy_page(&open_source(None), &mut target, now_ms) {}
    assert!(is_frame_kept(&mut open_store(target_directory.path(), &target_credentials).unwrap()));
    assert!(!is_frame_kept(&mut open_source(Some(30))));
}

#[test]
fn an_old_report_in_a_missed_batch_is_copied() {
    let (_source_directory, _, _, mut source) = create_store();
    let (_directory, _, _, mut target) = create_store();
    let (time_ms, until_ms) = (START_MS - DAY_MS, START_MS + 2 * BATCH_MS);
    let late_minutes = collect_late_minutes([time_ms].into_iter(), until_ms);
    let coverage = vec![Coverage { until_ms, late_minutes, ..Coverage::default() }];
    let alarms = vec![AlarmRecord { time_ms, ..AlarmRecord::default() }];
    source.write_evidence(Evidence { alarms, coverage, ..Evidence::default() }, until_ms);
    write_batch(&mut target, 1, (1, 1));
    write_batch(&mut target, 4, (2, 1));
    while copy_gap_page(&source, &mut target, &build_sources(1, false)).is_some() {}
    let mut alarm_count = 0;
    target.verify_segments(|section| alarm_count += section.alarms.len()).unwrap();
    assert_eq!(alarm_count, 1);
}

/// Leaves the files of `count` recorders as 0.2.0 does, and returns the last one's store after a rotation.
/// With `is_chained`, each has started on the files of the previous one.
fn rotate_without_key_lists(count: i64, is_chained: bool) -> (tempfile::TempDir, Store) {
    let (directory, authority, mut credentials, _) = create_store();
    let remove_newer_files = || {
        for path in fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path()) {
            if path.ends_with("last_block") || path.extension() == Some("keys".as_ref()) {
                fs::remove_file(path).unwrap();
            }
        }
    };
    let mut running_stores = Vec::new();
    for index in 0..count {
        credentials = issue_credentials(&authority, Identity::Recorder(NodeId(index as u32 + 1)));
        running_stores.push((index, credentials.clone(), None));
        if !is_chained {
            running_stores[index as usize].2 = open_store(directory.path(), &credentials).ok();
        }
    }
    for (index, credentials, store) in running_stores {
        let mut store =
            store.unwrap_or_else(|| open_store(directory.path(), &credentials).unwrap());
        // The chain alternates between two files, and the next recorder starts in another hour.
        for offset_ms in [0, 60_000, 1, 60_001, 60_002] {
            let time_ms = START_MS + index * 7_200_000 + offset_ms;
            write_frame(&mut store, time_ms, time_ms);
        }
        remove_newer_files();
    }
    let identity = Identity::Recorder(NodeId(count as u32));
    let authority = authority.generate_successor(&[]).unwrap();
    credentials.replace_tls(issue_credentials(&authority, identity).tls);
    let store = open_store(directory.path(), &credentials).unwrap();
    (directory, store)
}

#[test]
fn files_that_a_rotation_under_an_earlier_release_orphaned_verify_through_the_hash_chain() {
    let (_directory, store) = rotate_without_key_lists(3, true);
    assert_eq!(query_frames(&store), (vec![0, 1, 60_000, 60_001, 60_002], false));
    assert_eq!(store.verify_segments(drop).unwrap(), []);
}

#[test]
#[should_panic(expected = "known issue:")]
fn orphaned_files_that_no_trusted_block_follows_are_read() {
    let (_directory, store) = rotate_without_key_lists(2, false);
    let (times, _) = query_frames(&store);
    assert!(times.len() == 5, "known issue: the frames are {times:?}");
}

#[test]
fn an_outdated_or_torn_last_block_file_is_no_damage() {
    for kept_index in 0..5 {
        let (directory, _, credentials, mut store) = create_store();
        let path = directory.path().join("last_block");
        let mut contents = vec![Vec::new(), vec![0; 100]];
        for offset_ms in [0, 60_000, 1] {
            write_frame(&mut store, START_MS + offset_ms, START_MS);
            contents.push(fs::read(&path).unwrap());
        }
        fs::write(path, &contents[kept_index]).unwrap();
        let mut store = open_store(directory.path(), &credentials).unwrap();
        assert_eq!(store.verify_segments(drop).unwrap(), []);
        write_frame(&mut store, START_MS + 2, START_MS);
        assert_eq!(query_frames(&store), (vec![0, 1, 2, 60_000], false));
        assert_eq!(store.verify_segments(drop).unwrap(), []);
    }
}

/// A new store's first batch of relay 0 has `number`. Returns how many frames it copies from a recorder
/// of `source_kind` with eight earlier batches of `relay`, and whether it then asks other sites.
fn copy_earlier_batches(number: u64, source_kind: SourceKind, relay: u32) -> (usize, bool) {
    let (_source_directory, _, _, mut source) = create_store();
    let (_directory, _, _, mut target) = create_store();
    for time_ms in (0..8).map(|index| START_MS + index * BATCH_MS) {
        let mut evidence = build_frame(time_ms);
        evidence.coverage[0].relay = relay;
        source.write_evidence(evidence, time_ms);
    }
    write_batch(&mut target, 9, (1, number));
    loop {
        let time_ms = START_MS + 600_000;
        let progress = target.write_evidence(Evidence::default(), time_ms).backfill;
        let position = progress.get_position(NodeId(1));
        let Some(until_ms) =
            position.filter(|_| source_kind != SourceKind::Other || progress.has_remote_history())
        else {
            return (query_frames(&target).0.len() - 1, progress.has_remote_history());
        };
        let page = source.read_backfill_page(until_ms).unwrap();
        let page = ReceivedPage { page, source: NodeId(1), is_last_source: false, source_kind };
        target.queue_backfill_page(page, time_ms);
    }
}

#[test]
fn another_site_is_copied_only_if_it_alone_has_the_earlier_batches_of_a_relay() {
    assert_eq!(copy_earlier_batches(9, SourceKind::Other, 0), (8, true));
    assert_eq!(copy_earlier_batches(9, SourceKind::Other, 5), (0, true));
    assert_eq!(copy_earlier_batches(9, SourceKind::RemotePartner, 5), (8, true));
    assert_eq!(copy_earlier_batches(9, SourceKind::SameSite, 0), (8, false));
}

#[test]
fn another_site_is_copied_after_a_restart_of_the_relay() {
    assert_eq!(copy_earlier_batches(1, SourceKind::Other, 0), (8, true));
}

#[test]
fn another_site_is_copied_although_the_relay_left_it_long_before() {
    let (source_directory, _, credentials, mut source) = create_store();
    let (_directory, _, _, mut target) = create_store();
    let now_ms = START_MS + 3_600_000;
    let earlier = build_frame(START_MS);
    source.update_gaps(&earlier.coverage, &RecordSources::default(), Some(START_MS));
    source.write_evidence(earlier, START_MS);
    for time_ms in [now_ms - 600_000, now_ms - 300_000] {
        let mut other_relay = build_frame(time_ms);
        other_relay.coverage[0].relay = 5;
        source.write_evidence(other_relay, time_ms);
    }
    let source = open_store(source_directory.path(), &credentials).unwrap();
    write_frame(&mut target, now_ms, now_ms);
    while let Some(until_ms) =
        target.write_evidence(Evidence::default(), now_ms).backfill.get_position(NodeId(1))
    {
        let page = source.read_backfill_page(until_ms).unwrap();
        let page = ReceivedPage {
            page,
            source: NodeId(1),
            is_last_source: true,
            source_kind: SourceKind::Other,
        };
        target.queue_backfill_page(page, now_ms);
    }
    assert_eq!(query_frames(&target).0[0], 0);
}

#[test]
#[should_panic(expected = "known limit:")]
fn recordings_outlast_a_source_that_is_lost_during_the_copy() {
    let (_source_directory, _, _, mut source) = create_store();
    let (_directory, _, _, mut target) = create_store();
    let now_ms = START_MS + 400_000;
    for time_ms in [START_MS, START_MS + 60_000] {
        write_frame(&mut source, time_ms, time_ms);
    }
    write_frame(&mut target, now_ms, now_ms);
    assert!(copy_page(&source, &mut target, now_ms));
    let (times, _) = query_frames(&target);
    assert!(times == [0, 60_000, 400_000], "known limit: the frames are {times:?}");
}
