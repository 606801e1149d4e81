//! Reads and stores the pages by which a recorder gets its partner's records.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use prost::Message;
use quayvox_node::files::{parse_file, write_private_file};
use quayvox_protocol::recording::{BackfillPage, Evidence, GapRequest, Span};
use quayvox_routing::NodeId;
use serde::{Deserialize, Serialize};

use super::gaps::MAX_RECORD_AGE_MS;
use super::layout::{MINUTE_MS, list_hours, list_segments};
use super::{Scan, Store};

const PROGRESS_NAME: &str = "backfill.json";
/// About 10 MB at 100 talkers. It divides a minute.
const PAGE_MS: i64 = 30_000;
/// A site's relays learn of a new recorder within this time of each other.
const MAX_START_SPREAD_MS: i64 = 2000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackfillProgress {
    /// No relay has sent to this directory yet.
    Unstarted,
    /// The records before `start_ms` are copied from each partner. `positions` has the end of the next page
    /// by the partner's id, or `None` after its last page.
    Copying {
        start_ms: i64,
        positions: BTreeMap<u32, Option<i64>>,
        #[serde(default)]
        remote_history: Option<RemoteHistory>,
    },
    #[default]
    Complete,
}

/// `relay` may have sent batches before `until_ms` to other recorders, and none of this site has shown one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RemoteHistory {
    relay: u32,
    until_ms: i64,
    /// A recorder of another site has one.
    is_found: bool,
}

impl BackfillProgress {
    /// Returns whether recorders that are no partners must be asked too.
    pub fn has_remote_history(&self) -> bool {
        matches!(self, Self::Copying { remote_history: Some(_), .. })
    }

    /// Returns the end of the next page to copy from `partner`.
    pub fn get_position(&self, partner: NodeId) -> Option<i64> {
        let Self::Copying { start_ms, positions, .. } = self else { return None };
        positions.get(&partner.0).copied().unwrap_or(Some(*start_ms))
    }

    pub(super) fn read_file(directory: &Path) -> Self {
        let path = directory.join(PROGRESS_NAME);
        if !path.exists() {
            return Self::Complete;
        }
        // Readers remove duplicates, so starting again is safe.
        parse_file(&path, "backfill progress", |text| serde_json::from_str(text))
            .inspect_err(|error| tracing::warn!(%error, "restarting the backfill"))
            .unwrap_or(Self::Unstarted)
    }

    pub(super) fn write_file(&self, directory: &Path) -> io::Result<()> {
        write_private_file(&directory.join(PROGRESS_NAME), &serde_json::to_vec(self)?)
            .map_err(io::Error::other)
    }
}

pub struct ReceivedPage {
    pub page: BackfillPage,
    pub source: NodeId,
    pub is_last_source: bool,
    pub source_kind: SourceKind,
}

#[derive(Clone, Copy, PartialEq)]
pub enum SourceKind {
    SameSite,
    RemotePartner,
    /// It is asked only for a [`RemoteHistory`].
    Other,
}

impl Store {
    /// Returns the newest intact records before `until_ms`.
    pub fn read_backfill_page(&self, until_ms: i64) -> io::Result<BackfillPage> {
        let from_ms = self.find_page_start(until_ms)?;
        let evidence = from_ms.map(|from_ms| self.read_records(from_ms..until_ms, |_| true));
        let (evidence, has_damage) = evidence.transpose()?.unwrap_or_default();
        let retention_days = self.retention.days;
        let former_relays = self.gap_tracker.former_relays.clone();
        Ok(BackfillPage {
            from_ms,
            until_ms,
            evidence,
            gap: None,
            retention_days,
            has_damage,
            former_relays,
        })
    }

    /// A relay's restart is a gap on each recorder, so a page has records only if this store has a
    /// batch of the gap.
    pub fn read_gap_page(&self, gap: GapRequest) -> io::Result<BackfillPage> {
        let (from_ms, until_ms) = (self.find_page_start(gap.position_ms)?, gap.position_ms);
        let mut page = BackfillPage { from_ms, until_ms, gap: Some(gap), ..Default::default() };
        let Some(from_ms) = from_ms else { return Ok(page) };
        if gap.relay == GapRequest::LATE_REPORTS {
            let (stored, has_damage) = self.read_records(from_ms..until_ms, |_| true)?;
            let evidence = Evidence { runs: Vec::new(), coverage: Vec::new(), ..stored };
            return Ok(BackfillPage { evidence, has_damage, ..page });
        }
        for minute in from_ms / MINUTE_MS..=(from_ms + MAX_RECORD_AGE_MS) / MINUTE_MS {
            let start_ms = (minute * MINUTE_MS).max(gap.from_ms.saturating_add(1));
            let interval = start_ms..gap.until_ms.saturating_add(1);
            let (stored, _) = self.read_records(interval, |channel| channel.is_none())?;
            if stored.coverage.iter().any(|coverage| coverage.relay == gap.relay) {
                (page.evidence, page.has_damage) =
                    self.read_records(from_ms..until_ms, |_| true)?;
                break;
            }
        }
        Ok(page)
    }

    fn find_page_start(&self, until_ms: i64) -> io::Result<Option<i64>> {
        let last_minute = until_ms.saturating_sub(1).div_euclid(MINUTE_MS);
        let hours = list_hours(&self.directory)?.into_iter().rev();
        for hour in hours.filter(|hour| hour * 60 <= last_minute) {
            let segments = list_segments(&self.directory, hour)?;
            let mut minutes = segments.iter().map(|(minute, _)| *minute);
            let Some(minute) = minutes.rfind(|minute| *minute <= last_minute) else { continue };
            return Ok(Some((until_ms.min((minute + 1) * MINUTE_MS) - 1) / PAGE_MS * PAGE_MS));
        }
        Ok(None)
    }

    /// Returns the records of `interval` that are in its first minute, in the sections whose channel
    /// `is_selected`, and whether any of that minute are damaged.
    fn read_records(
        &self,
        interval: Range<i64>,
        is_selected: fn(Option<u32>) -> bool,
    ) -> io::Result<(Evidence, bool)> {
        let minute = interval.start / MINUTE_MS;
        let (mut evidence, mut scan) = (Evidence::default(), Scan::new(&self.keys));
        let segments = list_segments(&self.directory, minute / 60)?;
        for (_, name) in segments.iter().filter(|segment| segment.0 == minute) {
            let append_section = |mut section: Evidence| {
                section.runs.retain(|run| interval.contains(&run.span.time_ms));
                section.receipts.retain(|receipt| interval.contains(&receipt.span.time_ms));
                section.alarms.retain(|alarm| interval.contains(&alarm.time_ms));
                section.coverage.retain(|coverage| interval.contains(&coverage.until_ms));
                evidence.append_records(section);
            };
            let file = File::open(self.directory.join(name));
            scan.read_segment((minute, name), file, is_selected, append_section);
        }
        Ok((evidence, !scan.collect_damage(|other| other == minute).is_empty()))
    }

    /// Leaves the records of a page to the next write, unless it is not the next page. `time_ms`
    /// must be confirmed.
    pub fn queue_backfill_page(&mut self, received: ReceivedPage, time_ms: i64) {
        let ReceivedPage { mut page, source, is_last_source, source_kind } = received;
        if source_kind != SourceKind::Other {
            self.retention.inherit_days(page.retention_days);
        }
        let retained = time_ms - self.get_retention_ms()..page.until_ms;
        let mut position = page.from_ms.filter(|from_ms| retained.contains(from_ms));
        if let Some(request) = page.gap {
            if !self.gap_tracker.set_position(source, request, position) {
                return;
            }
            self.gap_tracker.add_late_minutes(source, request, &page.evidence.coverage);
        } else if self.backfill.get_position(source) != Some(page.until_ms) {
            return;
        } else if let BackfillProgress::Copying { positions, remote_history, .. } =
            &mut self.backfill
        {
            let batches = &page.evidence.coverage;
            remote_history.take_if(|history| {
                source_kind == SourceKind::SameSite
                    && batches.iter().any(|batch| batch.until_ms < history.until_ms)
            });
            if let Some(history) =
                remote_history.as_mut().filter(|_| source_kind != SourceKind::SameSite)
            {
                history.is_found |= page.former_relays.contains_key(&history.relay)
                    || batches.iter().any(|batch| batch.relay == history.relay);
                // A site that has lost both of its disks must not copy all other sites' recordings.
                if !history.is_found && source_kind == SourceKind::Other {
                    position.take_if(|from_ms| *from_ms < history.until_ms.saturating_sub(PAGE_MS));
                    page.evidence = Evidence::default();
                }
            }
            positions.insert(source.0, position);
        }
        if let Some(from_ms) = position {
            // After a read error, a duplicate is better than a gap.
            let (stored, _) =
                self.read_records(from_ms..page.until_ms, |_| true).unwrap_or_default();
            drop_stored_records(&mut page.evidence, &stored);
            self.queue_evidence(page.evidence);
        } else if is_last_source && page.gap.is_none() {
            self.backfill = BackfillProgress::Complete;
        }
    }

    /// Relays send whatever follows their first records.
    pub(super) fn start_backfill(&mut self, evidence: &Evidence) {
        if self.backfill == BackfillProgress::Unstarted
            && let Some(until_ms) = evidence.coverage.iter().map(|coverage| coverage.until_ms).max()
        {
            let start_ms = until_ms.max(self.time_ms);
            let earliest = evidence.coverage.iter().min_by_key(|batch| batch.from_ms);
            let remote_history = earliest.map(|batch| {
                let until_ms = batch.from_ms.saturating_sub(MAX_START_SPREAD_MS);
                RemoteHistory { relay: batch.relay, until_ms, is_found: false }
            });
            self.backfill =
                BackfillProgress::Copying { start_ms, positions: BTreeMap::new(), remote_history };
        }
    }

    /// Call it only after the queued pages are synced.
    pub(super) fn store_backfill_progress(&mut self) -> io::Result<()> {
        if self.stored_backfill != self.backfill {
            self.backfill.write_file(&self.directory)?;
            self.stored_backfill = self.backfill.clone();
        }
        Ok(())
    }
}

/// Without it, the copies from several partners would multiply with each replacement.
fn drop_stored_records(evidence: &mut Evidence, stored: &Evidence) {
    fn drop_equal_records<T: Message>(records: &mut Vec<T>, stored: &[T]) {
        let mut known = HashSet::<_>::from_iter(stored.iter().map(T::encode_to_vec));
        records.retain(|record| known.insert(record.encode_to_vec()));
    }
    drop_equal_records(&mut evidence.receipts, &stored.receipts);
    drop_equal_records(&mut evidence.alarms, &stored.alarms);
    drop_equal_records(&mut evidence.coverage, &stored.coverage);
    let build_key = |(span, payload): (Span, &[u8])| {
        (span.source.encode_to_vec(), span.first_sequence, payload.to_vec())
    };
    let known = HashSet::<_>::from_iter(
        stored.runs.iter().flat_map(|run| run.iter_frames()).map(build_key),
    );
    evidence.runs.retain(|run| run.iter_frames().any(|frame| !known.contains(&build_key(frame))));
}
