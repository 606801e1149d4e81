//! The audit records in revision order: compressed segments, and then the newest as they are.

use std::sync::{Arc, OnceLock};

use imbl::{OrdMap, Vector};
use prost::Message;
use quayvox_routing::{DecodeError, Revision, Snapshot};

use super::audit_base::AuditBase;
use crate::{AuditRecord, AuditSegment};

/// In bytes before compression. The oldest records leave the state past it.
pub const MAX_AUDIT_SIZE: usize = 64 << 20;
/// The encoded bytes of the records that form one segment.
const SEGMENT_SIZE: usize = 64 << 10;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AuditLog {
    segments: Vector<Arc<AuditSegment>>,
    /// Before compression, in bytes.
    segments_size: usize,
    pub(super) tail: Vector<Arc<AuditRecord>>,
    tail_size: usize,
    /// The snapshot at the start of each consecutive run of records.
    pub(super) bases: OrdMap<Revision, AuditBase>,
    /// Displaced by new records, and not yet passed to the archive. They are not stored.
    displaced_segments: Vector<Arc<AuditSegment>>,
    next_segment: NextSegment,
}

/// A record that fills a segment by itself, and that segment. It is no part of the log's value.
#[derive(Clone, Debug, Default)]
struct NextSegment(Option<Arc<(Arc<AuditRecord>, LazySegment)>>);

type LazySegment = OnceLock<Arc<AuditSegment>>;

impl PartialEq for NextSegment {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn compress_record(record: &AuditRecord) -> Arc<AuditSegment> {
    Arc::new(AuditSegment::new(vec![record.clone()]))
}

/// The segments of a log, and its encoded bases.
#[derive(Message)]
struct SegmentsRecord {
    #[prost(message, repeated, tag = 1)]
    segments: Vec<AuditSegment>,
    #[prost(bytes = "vec", repeated, tag = 2)]
    bases: Vec<Vec<u8>>,
}

impl AuditLog {
    pub(super) fn new(segments: Vec<AuditSegment>, tail: Vec<AuditRecord>) -> Self {
        Self {
            segments_size: segments.iter().map(|segment| segment.plain_size as usize).sum(),
            segments: segments.into_iter().map(Arc::new).collect(),
            tail_size: tail.iter().map(Message::encoded_len).sum(),
            tail: tail.into_iter().map(Arc::new).collect(),
            ..Self::default()
        }
    }

    /// Returns the bytes before compression, which are equal on all nodes.
    pub fn get_size(&self) -> usize {
        self.segments_size + self.tail_size
    }

    pub fn get_segments(&self) -> &Vector<Arc<AuditSegment>> {
        &self.segments
    }

    /// Returns the segments that precede the newest `size` bytes, oldest first.
    pub fn iter_segments_beyond(&self, size: usize) -> impl Iterator<Item = &Arc<AuditSegment>> {
        let mut remaining_size = self.get_size();
        self.segments.iter().take_while(move |segment| {
            remaining_size -= segment.plain_size as usize;
            remaining_size + segment.plain_size as usize > size
        })
    }

    pub fn encode_segments(&self) -> Vec<u8> {
        let segments = self.segments.iter().map(|segment| AuditSegment::clone(segment)).collect();
        let bases = self.iter_bases().map(Snapshot::encode).collect();
        SegmentsRecord { segments, bases }.encode_to_vec()
    }

    /// Adds the part of a result of [`Self::encode_segments`] that precedes this log. It is for
    /// reading only: the log then exceeds [`MAX_AUDIT_SIZE`], and differs between nodes.
    pub fn prepend_segments(&mut self, encoded: &[u8]) -> Result<(), DecodeError> {
        let SegmentsRecord { segments, bases } = SegmentsRecord::decode(encoded)?;
        let Some(&(first, _)) = self.bases.get_min() else { return Ok(()) };
        for base in bases {
            let base = Snapshot::decode(&base)?;
            let revision = base.revision;
            self.bases.extend((revision < first).then(|| (revision, AuditBase::from(base))));
        }
        for segment in segments.into_iter().rev() {
            if segment.get_last_revision() <= first {
                self.segments_size += segment.plain_size as usize;
                self.segments.push_front(Arc::new(segment));
            }
        }
        Ok(())
    }

    pub(super) fn iter_bases(&self) -> impl Iterator<Item = &Snapshot> {
        self.bases.values().filter_map(AuditBase::get_routes)
    }

    /// Returns the work that compresses the newest record, if it is large, which would otherwise delay the change that
    /// makes it a segment.
    pub fn start_compression(&self) -> Option<impl FnOnce() + Send + use<>> {
        let next = self.next_segment.0.clone().filter(|_| self.tail.len() == 1)?;
        Some(move || _ = next.1.get_or_init(|| compress_record(&next.0)))
    }

    pub fn last(&self) -> Option<&Arc<AuditRecord>> {
        self.tail.last()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Arc<AuditRecord>> {
        self.iter_selected(|_| true)
    }

    /// Skips the segments that `is_selected` rejects, without decompressing them.
    pub fn iter_selected(
        &self,
        is_selected: impl Fn(&AuditSegment) -> bool,
    ) -> impl DoubleEndedIterator<Item = Arc<AuditRecord>> {
        let segments = self.segments.iter().filter(move |segment| is_selected(segment));
        segments.flat_map(|segment| segment.decode_records()).chain(self.tail.iter().cloned())
    }

    pub fn iter_from(&self, first: Revision) -> impl Iterator<Item = Arc<AuditRecord>> {
        let (Ok(segment_index) | Err(segment_index)) =
            self.segments.binary_search_by(|segment| segment.get_last_revision().cmp(&first));
        let (Ok(tail_index) | Err(tail_index)) =
            self.tail.binary_search_by(|record| record.get_revision().cmp(&first));
        (segment_index..self.segments.len())
            .flat_map(|index| self.segments[index].decode_records())
            .skip_while(move |record| record.get_revision() < first)
            .chain((tail_index..self.tail.len()).map(|index| self.tail[index].clone()))
    }

    /// Returns the time of `revision`, if that is after `time_ms`. It decodes a segment only if the
    /// whole tail is after `time_ms`.
    pub(super) fn find_time_after(&self, revision: Revision, time_ms: i64) -> Option<i64> {
        self.tail
            .front()
            .filter(|first| first.time_ms > time_ms || first.get_revision() <= revision)?;
        let record = self.iter_from(revision).next()?;
        (record.get_revision() == revision && record.time_ms > time_ms).then_some(record.time_ms)
    }

    /// Leaves at least `SEGMENT_SIZE` bytes in the tail, because recent records are read often.
    pub(super) fn push_record(&mut self, record: AuditRecord) {
        self.tail_size += record.encoded_len();
        self.tail.push_back(Arc::new(record));
        while self.tail_size >= 2 * SEGMENT_SIZE + self.tail[0].encoded_len() {
            self.seal_segment();
        }
        if self.tail.len() == 1 && self.tail_size >= SEGMENT_SIZE {
            self.next_segment =
                NextSegment(Some(Arc::new((self.tail[0].clone(), OnceLock::new()))));
        }
        let displaced = Vector::from_iter(self.iter_segments_beyond(MAX_AUDIT_SIZE).cloned());
        self.displaced_segments.append(displaced);
        self.trim_segments(MAX_AUDIT_SIZE);
    }

    /// Does nothing if the record is already in a segment.
    pub(crate) fn set_commit_time(&mut self, revision: Revision, time_ms: i64) {
        if let Ok(index) = self.tail.binary_search_by_key(&revision, |record| record.get_revision())
        {
            let record = Arc::make_mut(&mut self.tail[index]);
            self.tail_size -= record.encoded_len();
            record.commit_time_ms = Some(time_ms);
            self.tail_size += record.encoded_len();
        }
    }

    /// Returns `revision`, without the changes that were requested, but not committed, by `time_ms`.
    pub fn find_committed_revision(&self, mut revision: Revision, time_ms: i64) -> Revision {
        while let Some(record) = self.iter_from(revision).next()
            && record.get_revision() == revision
            && record.commit_time_ms > Some(time_ms)
        {
            revision = record.delta.get_base_revision();
        }
        revision
    }

    pub fn take_displaced_segments(&mut self) -> Vector<Arc<AuditSegment>> {
        std::mem::take(&mut self.displaced_segments)
    }

    /// Replays the records up to `revision`, so its time is linear in the log's length.
    pub(super) fn rebuild_revision(&self, revision: Revision) -> Option<Snapshot> {
        let base =
            self.bases.get_prev(&revision).filter(|(base, _)| base.lineage == revision.lineage);
        let mut snapshot = base?.1.get_routes()?.clone();
        let base = snapshot.revision;
        let mut records = self.iter_from(base).filter(|record| record.get_revision() > base);
        while snapshot.revision != revision {
            snapshot = snapshot.apply_delta(&records.next()?.delta).ok()?.snapshot;
        }
        Some(snapshot)
    }

    /// Drops the oldest segments until none is left, or the log has at most `max_size` bytes.
    pub(super) fn trim_segments(&mut self, max_size: usize) {
        while self.get_size() > max_size
            && let Some(oldest) = self.pop_segment()
        {
            let base = self.bases.remove(&oldest.get_base_revision());
            // Earlier bases belong to runs that have ended.
            self.bases = self.bases.split(&oldest.get_base_revision()).1;
            self.bases
                .extend(base.map(|base| (oldest.get_last_revision(), base.advance_lazily(oldest))));
        }
    }

    fn seal_segment(&mut self) {
        let (mut records, mut size) = (Vec::<AuditRecord>::new(), 0);
        while let Some(next) = self.tail.front()
            && size < SEGMENT_SIZE
            && self.tail_size - size - next.encoded_len() >= SEGMENT_SIZE
            && records
                .last()
                .is_none_or(|last| last.get_revision() == next.delta.get_base_revision())
        {
            size += next.encoded_len();
            records.extend(self.tail.pop_front().map(Arc::unwrap_or_clone));
        }
        let segment = match self.next_segment.0.take() {
            Some(next) if records[..] == *std::slice::from_ref(&*next.0) => {
                next.1.get_or_init(|| compress_record(&next.0)).clone()
            }
            _ => Arc::new(AuditSegment::new(records)),
        };
        self.tail_size -= size;
        self.segments_size += segment.plain_size as usize;
        self.segments.push_back(segment);
    }

    fn pop_segment(&mut self) -> Option<Arc<AuditSegment>> {
        self.segments.pop_front().inspect(|oldest| self.segments_size -= oldest.plain_size as usize)
    }
}
