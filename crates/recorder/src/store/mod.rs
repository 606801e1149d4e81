//! A recorder's data directory. See `journal/recording.md`.

mod backfill;
mod block;
mod gaps;
mod keys;
mod last_block;
mod layout;
mod predecessors;
mod retention;
mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub use backfill::{BackfillProgress, ReceivedPage, SourceKind};
pub use gaps::collect_late_minutes;
pub use gaps::{Gap, RecordSources};
pub use keys::SegmentKeys;
use prost::Message;
use quayvox_node::config::RecorderSection;
use quayvox_node::files::get_parent_directory;
use quayvox_node::process::read_available_space;
use quayvox_protocol::recording::{Damage, Evidence, Query, QueryResult};
pub use scan::Scan;

use self::block::{BlockId, Header, Section, compute_digest, encode_header};
use self::gaps::GapTracker;
use self::last_block::{read_last_block, write_last_block};
use self::layout::*;
use self::predecessors::{collect_predecessors, store_predecessors};
use self::retention::Retention;
use crate::StoreHealth;

/// Leaves space for the other programs of the host.
const DEFAULT_MIN_FREE_MB: u64 = 100;
const DAY_MS: i64 = 86_400_000;
/// In bytes: two hours of two simultaneous talkers.
const MAX_RESULT_SIZE: usize = 48 << 20;
/// The disk is nearly full if it lasts for less than this many minutes.
const WARNING_MINUTES: u64 = 6 * 60;
/// Records that are older by more minutes than this start a new file.
const OPEN_MINUTES: i64 = 2;

pub struct Store {
    directory: PathBuf,
    pub(crate) keys: SegmentKeys,
    retention: Retention,
    min_free_bytes: u64,
    /// The `time_ms` of the last write.
    time_ms: i64,
    /// The encoded records that are not on the disk, by minute and channel.
    unwritten: BTreeMap<i64, BTreeMap<Option<u32>, Vec<u8>>>,
    open_segments: BTreeMap<i64, (String, File)>,
    last_block: Option<BlockId>,
    /// The bytes written for each recent minute.
    written_sizes: BTreeMap<i64, u64>,
    /// No directory precedes this hour.
    oldest_hour: i64,
    /// The CA that had issued the certificate when the predecessors' keys were last stored.
    listed_authority_id: Option<u64>,
    /// The length of `SegmentKeys::removed_key_hashes` at that time.
    listed_hash_count: usize,
    /// Includes the pages in `unwritten`.
    backfill: BackfillProgress,
    stored_backfill: BackfillProgress,
    gap_tracker: GapTracker,
    stored_gap_tracker: GapTracker,
}

impl Store {
    /// Fails if `directory` belongs to another cluster. It alters no stored file.
    pub fn open(
        directory: &Path,
        mut keys: SegmentKeys,
        config: &RecorderSection,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(
            config.retention_days != Some(0),
            "recorder.retention_days must be at least 1, got 0"
        );
        claim_directory(directory, keys.cluster)?;
        collect_predecessors(directory, &mut keys)?;
        let mut scan = Scan::new(&keys);
        if let Some(&hour) = list_hours(directory)?.last()
            && let Some((minute, name)) = list_segments(directory, hour)?.last()
        {
            // A crash may have left its last block unsynced.
            let file = File::open(directory.join(name)).inspect(|file| _ = file.sync_data());
            scan.read_segment((*minute, name), file, |_| false, drop);
        }
        let backfill = BackfillProgress::read_file(directory);
        let gap_tracker = GapTracker::read_file(directory);
        Ok(Self {
            directory: directory.into(),
            last_block: read_last_block(directory, &keys).or(scan.last_block),
            keys,
            retention: Retention::new(directory, config.retention_days),
            min_free_bytes: config
                .min_free_mb
                .unwrap_or(DEFAULT_MIN_FREE_MB)
                .saturating_mul(1_000_000),
            time_ms: 0,
            unwritten: BTreeMap::new(),
            open_segments: BTreeMap::new(),
            written_sizes: BTreeMap::new(),
            oldest_hour: i64::MIN,
            listed_authority_id: None,
            listed_hash_count: 0,
            stored_backfill: backfill.clone(),
            backfill,
            stored_gap_tracker: gap_tracker.clone(),
            gap_tracker,
        })
    }

    /// Writes and syncs `evidence`. After a failure, the next call repeats what was not written.
    pub fn write_evidence(&mut self, evidence: Evidence, time_ms: i64) -> StoreHealth {
        self.time_ms = time_ms;
        self.start_backfill(&evidence);
        self.queue_evidence(evidence);
        let free_bytes = read_available_space(&self.directory).unwrap_or(u64::MAX);
        // A successor loses recordings without these small files, so they may use the reserve.
        let listed = self.update_predecessors().and(self.retention.write_file(&self.directory));
        let result = if free_bytes < self.min_free_bytes {
            let message =
                format!("free space is below recorder.min_free_mb, at {free_bytes} bytes");
            Err(io::Error::new(ErrorKind::StorageFull, message))
        } else {
            self.write_blocks()
                .and(listed)
                .and_then(|()| self.store_backfill_progress())
                .and_then(|()| self.store_gaps())
        };
        let is_recent = |minute: &i64| (time_ms / MINUTE_MS - minute).abs() <= OPEN_MINUTES;
        self.open_segments.retain(|minute, _| is_recent(minute));
        self.written_sizes.retain(|minute, _| is_recent(minute));
        let bytes_per_minute = self.written_sizes.values().copied().max().unwrap_or(0);
        let error = result.err();
        StoreHealth {
            is_full: error.as_ref().is_some_and(|error| {
                matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
            }),
            write_error: error.map(|error| error.to_string()),
            is_nearly_full: free_bytes.saturating_sub(self.min_free_bytes)
                < bytes_per_minute * WARNING_MINUTES,
            free_bytes,
            backfill: self.stored_backfill.clone(),
            gaps: self.stored_gap_tracker.gaps.clone(),
        }
    }

    /// Accepts the files of the removed recorders whose keys have `hashes`, whichever CA certified them.
    pub fn trust_key_hashes(&mut self, hashes: BTreeSet<Vec<u8>>) {
        self.keys.removed_key_hashes.extend(hashes);
    }

    /// Stores the keys of replaced recorders after a start, and during each rotation of the CA.
    fn update_predecessors(&mut self) -> io::Result<()> {
        let authority_id = Some(self.keys.certify_key().signature.authority_id);
        let hash_count = self.keys.removed_key_hashes.len();
        if (self.listed_authority_id, self.listed_hash_count) != (authority_id, hash_count) {
            let is_rotated = ![None, authority_id].contains(&self.listed_authority_id);
            if is_rotated || self.listed_hash_count != hash_count {
                // Files may have been moved here, or become verifiable, since the start.
                collect_predecessors(&self.directory, &mut self.keys)?;
                self.keys.initial_keyring.take_if(|_| is_rotated);
            }
            store_predecessors(&self.directory, &self.keys)?;
            (self.listed_authority_id, self.listed_hash_count) = (authority_id, hash_count);
        }
        Ok(())
    }

    /// Drops headsets' records that have expired, or that only a faulty clock can date. `time_ms` must
    /// be confirmed.
    pub fn drop_misdated_reports(&self, evidence: &mut Evidence, time_ms: i64) {
        let valid_times = time_ms - self.get_retention_ms()..time_ms + DAY_MS;
        evidence.receipts.retain(|receipt| valid_times.contains(&receipt.span.time_ms));
        evidence.alarms.retain(|alarm| valid_times.contains(&alarm.time_ms));
    }

    fn get_retention_ms(&self) -> i64 {
        i64::from(self.retention.days) * DAY_MS
    }

    fn get_first_retained_hour(&self) -> i64 {
        (self.time_ms - self.get_retention_ms()) / MINUTE_MS / 60
    }

    /// Deletes the oldest hour, if all of it was past the retention at the last write.
    pub fn remove_expired_hour(&mut self) -> io::Result<()> {
        let first_retained = self.get_first_retained_hour();
        if self.oldest_hour >= first_retained {
            return Ok(());
        }
        // After an error, the next attempt is an hour later.
        self.oldest_hour = first_retained;
        // Files may have been moved here since the start.
        self.retention.read_file(&self.directory)?;
        let first_retained = self.get_first_retained_hour();
        if let Some(&hour) =
            list_hours(&self.directory)?.first().filter(|hour| **hour < first_retained)
        {
            fs::remove_dir_all(self.directory.join(format_hour(hour)))?;
            self.oldest_hour = hour;
        }
        Ok(())
    }

    /// Returns the selected records of each minute that overlaps the query's interval.
    pub fn run_query(&self, query: &Query) -> QueryResult {
        let until_ms = query.until_ms.min(query.from_ms.saturating_add(DAY_MS));
        let minutes = query.from_ms / MINUTE_MS..=until_ms / MINUTE_MS;
        let (mut scan, mut evidence, mut size) = (Scan::new(&self.keys), Evidence::default(), 0);
        let is_selected =
            |channel: Option<u32>| channel.is_none_or(|id| query.channels.contains(&id));
        let has_user = |user: &u32| query.users.binary_search(user).is_ok();
        let segments = self.collect_segments(minutes.start() / 60..=minutes.end() / 60, &mut scan);
        for (minute, name) in segments.iter().filter(|(minute, _)| minutes.contains(minute)) {
            // Read-ahead would fetch the sections of all other channels.
            let file = File::open(self.directory.join(name))
                .inspect(|file| _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random));
            scan.read_segment((*minute, name), file, is_selected, |mut section| {
                section.alarms.retain(|alarm| has_user(&alarm.user));
                for coverage in &mut section.coverage {
                    coverage.presence.retain(|record| has_user(&record.user));
                    coverage.presence.shrink_to_fit();
                }
                for run in section.runs.iter_mut().filter(|_| !query.includes_payloads) {
                    if !run.payloads.is_empty() {
                        let digests = run.iter_frames().map(|(_, payload)| compute_digest(payload));
                        run.digests = digests
                            .flat_map(|digest| digest.first_chunk().copied())
                            .map(u32::from_be_bytes)
                            .collect();
                    }
                    run.payloads = Vec::new();
                }
                size += section.encoded_len();
                evidence.append_records(section);
            });
            evidence.merge_coverage();
            if size > MAX_RESULT_SIZE {
                return QueryResult { id: query.id, is_too_large: true, ..QueryResult::default() };
            }
        }
        // Earlier hours have expired, perhaps under another retention.
        let oldest_hour = self.find_chain_start(&list_hours(&self.directory).unwrap_or_default());
        scan.require_block(self.last_block.clone().filter(|_| oldest_hour.is_some()));
        let damage = scan
            .collect_damage(|minute| Some(minute / 60) >= oldest_hour && minutes.contains(&minute));
        QueryResult { id: query.id, evidence, damage, ..QueryResult::default() }
    }

    /// Calls `visit` with every intact section, and returns what is damaged, altered or missing.
    pub fn verify_segments(&self, mut visit: impl FnMut(Evidence)) -> io::Result<Vec<Damage>> {
        let (hours, mut scan) = (list_hours(&self.directory)?, Scan::new(&self.keys));
        for (minute, name) in self.collect_segments(hours.iter().copied(), &mut scan) {
            let file = File::open(self.directory.join(&name));
            scan.read_segment((minute, &name), file, |_| true, &mut visit);
        }
        // A running recorder has since deleted expired hours, and written blocks that the scan has missed.
        let hours = list_hours(&self.directory)?;
        scan.require_block(self.last_block.clone().filter(|_| !hours.is_empty()));
        for minute in scan.collect_incomplete_minutes() {
            for (_, name) in list_segments(&self.directory, minute / 60)?
                .iter()
                .filter(|segment| segment.0 == minute)
            {
                scan.add_block_ids((minute, name), File::open(self.directory.join(name)));
            }
        }
        let oldest_hour = self.find_chain_start(&hours);
        let mut damage = scan.collect_damage(|minute| Some(minute / 60) >= oldest_hour);
        let oldest_name = hours.first().copied().map(format_hour).unwrap_or_default();
        damage.retain(|damage| damage.file >= oldest_name);
        Ok(damage)
    }

    /// Returns the first of `hours`, apart from deleted ones that a late receipt has created again.
    fn find_chain_start(&self, hours: &[i64]) -> Option<i64> {
        let has_only_reports = |(minute, name): &(i64, String)| {
            let (mut scan, mut has_coverage) = (Scan::new(&self.keys), false);
            let file = File::open(self.directory.join(name));
            let visit = |section: Evidence| has_coverage |= !section.coverage.is_empty();
            scan.read_segment((*minute, name), file, |channel| channel.is_none(), visit);
            !has_coverage && scan.last_block.is_some()
        };
        let is_recreated = |hour: i64| {
            list_segments(&self.directory, hour)
                .is_ok_and(|segments| !segments.is_empty() && segments.iter().all(has_only_reports))
        };
        hours.iter().find(|hour| !is_recreated(**hour)).or(hours.first()).copied()
    }

    fn collect_segments(
        &self,
        hours: impl Iterator<Item = i64>,
        scan: &mut Scan,
    ) -> Vec<(i64, String)> {
        let list_hour = |hour| {
            let segments = list_segments(&self.directory, hour);
            segments.map_err(|error| scan.report_damage(&format_hour(hour), error))
        };
        hours.flat_map(list_hour).flatten().collect()
    }

    fn queue_evidence(&mut self, evidence: Evidence) {
        let mut sections = BTreeMap::<_, Evidence>::new();
        let get_key = |time_ms: i64, channel| (time_ms.max(0) / MINUTE_MS, channel);
        for run in evidence.runs {
            let key = get_key(run.span.time_ms, Some(run.span.source.channel));
            sections.entry(key).or_default().runs.push(run);
        }
        for receipt in evidence.receipts {
            let key = get_key(receipt.span.time_ms, Some(receipt.span.source.channel));
            sections.entry(key).or_default().receipts.push(receipt);
        }
        for alarm in evidence.alarms {
            sections.entry(get_key(alarm.time_ms, None)).or_default().alarms.push(alarm);
        }
        for coverage in evidence.coverage {
            sections.entry(get_key(coverage.until_ms, None)).or_default().coverage.push(coverage);
        }
        for ((minute, channel), section) in sections {
            section
                .encode_raw(self.unwritten.entry(minute).or_default().entry(channel).or_default());
        }
    }

    fn write_blocks(&mut self) -> io::Result<()> {
        while let Some((minute, sections)) = self.unwritten.pop_first() {
            if let Err(error) = self.write_block(minute, &sections) {
                self.unwritten.insert(minute, sections);
                return Err(error);
            }
        }
        Ok(())
    }

    fn write_block(
        &mut self,
        minute: i64,
        sections: &BTreeMap<Option<u32>, Vec<u8>>,
    ) -> io::Result<()> {
        // An operator may have deleted the file to free space.
        let open = self.open_segments.remove(&minute);
        let open = open.filter(|(name, _)| self.directory.join(name).exists());
        let key = open.is_none().then(|| self.keys.certify_key());
        let (name, mut file) = open.map_or_else(|| self.create_segment(minute), Ok)?;
        let describe_section = |(&channel, bytes): (_, &Vec<u8>)| Section {
            channel,
            size: bytes.len() as u32,
            digest: compute_digest(bytes),
        };
        let previous = self.last_block.clone();
        let header =
            Header { previous, key, sections: sections.iter().map(describe_section).collect() };
        let (mut bytes, digest) = encode_header(&header, &name, &self.keys);
        sections.values().for_each(|section| bytes.extend_from_slice(section));
        let previous_size = file.metadata()?.len();
        if let Err(error) = file.write_all(&bytes).and_then(|()| file.sync_data()) {
            // A reader ignores a partial block at the end, so this cleanup may fail too.
            let _ = match previous_size {
                0 => fs::remove_file(self.directory.join(&name)),
                _ => file.set_len(previous_size),
            };
            return Err(error);
        }
        *self.written_sizes.entry(minute).or_default() += bytes.len() as u64;
        let id = self.last_block.insert(BlockId { minute, digest }).clone();
        // The block is stored, so an error must not repeat it.
        let _ = write_last_block(&self.directory, &self.keys, id);
        self.open_segments.insert(minute, (name, file));
        Ok(())
    }

    fn create_segment(&self, minute: i64) -> io::Result<(String, File)> {
        let name = create_segment_name(minute);
        let path = self.directory.join(&name);
        let parent = get_parent_directory(&path);
        create_private_directory(parent)?;
        let file = File::options().append(true).create_new(true).mode(0o600).open(&path)?;
        for directory in [parent, &self.directory] {
            File::open(directory)?.sync_all()?;
        }
        Ok((name, file))
    }
}
