//! Consecutive frames of one burst.

use std::collections::BTreeMap;

use crate::datagram::{FRAME_DURATION, Stamp};

pub const FRAME_MS: i64 = FRAME_DURATION.as_millis() as i64;

/// The fields of a stamp that are constant within a burst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message)]
pub struct Source {
    #[prost(uint32, tag = 1)]
    pub talker: u32,
    #[prost(fixed32, tag = 2)]
    pub stream: u32,
    #[prost(uint32, tag = 3)]
    pub channel: u32,
    #[prost(uint32, tag = 4)]
    pub lineage: u32,
    #[prost(uint64, tag = 5)]
    pub grant: u64,
}

/// The stamps of `frame_count` consecutive frames of one burst.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Span {
    #[prost(message, required, tag = 1)]
    pub source: Source,
    #[prost(fixed32, tag = 2)]
    pub first_sequence: u32,
    #[prost(uint32, tag = 3)]
    pub frame_count: u32,
    /// `Stamp::burst_index` of the first frame.
    #[prost(uint32, tag = 4)]
    pub burst_index: u32,
    /// The last frame ends the burst.
    #[prost(bool, tag = 5)]
    pub is_last: bool,
    /// The capture time of the first frame.
    #[prost(int64, tag = 6)]
    pub time_ms: i64,
}

impl Span {
    /// 30 s.
    pub const MAX_FRAME_COUNT: u32 = 1500;
    /// The value at which `burst_index` saturates.
    pub const MAX_BURST_INDEX: u32 = u8::MAX as u32;

    pub fn from_stamp(stamp: &Stamp, time_ms: i64) -> Self {
        let route = &stamp.route;
        Self {
            source: Source {
                talker: route.talker.0,
                stream: stamp.stream.0,
                channel: route.channel.0,
                lineage: route.lineage.0,
                grant: route.grant.0,
            },
            first_sequence: stamp.sequence,
            frame_count: 1,
            burst_index: stamp.burst_index.into(),
            is_last: stamp.is_last,
            time_ms,
        }
    }

    pub fn is_valid(&self) -> bool {
        (1..=Self::MAX_FRAME_COUNT).contains(&self.frame_count)
            && self.burst_index <= Self::MAX_BURST_INDEX
            && (0..i64::MAX / 2).contains(&self.time_ms)
    }

    pub fn get_end_ms(&self) -> i64 {
        self.time_ms + i64::from(self.frame_count) * FRAME_MS
    }

    /// Returns the span of the frame at `index`, which may be past the end.
    pub fn get_frame(&self, index: u32) -> Self {
        Self {
            source: self.source,
            first_sequence: self.first_sequence.wrapping_add(index),
            frame_count: 1,
            burst_index: self.burst_index.saturating_add(index).min(Self::MAX_BURST_INDEX),
            is_last: self.is_last && index + 1 == self.frame_count,
            time_ms: self.time_ms + i64::from(index) * FRAME_MS,
        }
    }

    /// Extends this span up to the single frame `next`, and returns true, if that belongs to the
    /// same burst and follows after at most `max_gap` other frames.
    pub fn try_extend(&mut self, next: &Self, max_gap: u32) -> bool {
        let index = next.first_sequence.wrapping_sub(self.first_sequence);
        let is_continuation = self.source == next.source
            && !self.is_last
            && index < Self::MAX_FRAME_COUNT
            && (self.frame_count..=self.frame_count + max_gap).contains(&index)
            && self.get_frame(index).burst_index == next.burst_index;
        if is_continuation {
            (self.frame_count, self.is_last) = (index + 1, next.is_last);
        }
        is_continuation
    }
}

/// Frames that passed a relay's gate, undecoded.
#[derive(Clone, PartialEq, prost::Message)]
pub struct FrameRun {
    #[prost(message, required, tag = 1)]
    pub span: Span,
    /// The size of each frame's payload; 0 if its channel was not recorded.
    #[prost(bytes = "vec", tag = 2)]
    pub sizes: Vec<u8>,
    /// The concatenated payloads. A query can omit them.
    #[prost(bytes = "vec", tag = 3)]
    pub payloads: Vec<u8>,
    /// Only in the result of a query that omits the payloads: the start of each one's SHA-256 hash.
    #[prost(fixed32, repeated, tag = 4)]
    pub digests: Vec<u32>,
    /// By how much the first frame is later than its burst's start and its sequence imply, on the
    /// monotonic clock of a relay. `None` if that relay missed the start, or is of an earlier release.
    #[prost(sint64, optional, tag = 5)]
    pub delay_ms: Option<i64>,
}

impl FrameRun {
    /// Yields the span and payload of each frame. An omitted payload is empty.
    pub fn iter_frames(&self) -> impl Iterator<Item = (Span, &[u8])> {
        let mut payloads = &self.payloads[..];
        (0..self.span.frame_count).zip(&self.sizes).map(move |(index, size)| {
            let payload = payloads.split_off(..usize::from(*size));
            (self.span.get_frame(index), payload.unwrap_or_default())
        })
    }
}

/// Groups the frames of many talkers into runs.
#[derive(Default)]
pub struct RunBuilder {
    runs: Vec<FrameRun>,
    /// The index of the newest run of each talker and stream.
    open_indices: BTreeMap<(u32, u32), usize>,
}

impl RunBuilder {
    /// A frame whose time differs more from that of its index starts a new run.
    pub const MAX_TIME_ERROR_MS: u64 = 100;

    pub fn push_frame(&mut self, span: Span, payload: &[u8]) {
        self.push_delayed_frame(span, payload, None)
    }

    /// See [`FrameRun::delay_ms`].
    pub fn push_delayed_frame(&mut self, span: Span, payload: &[u8], delay_ms: Option<i64>) {
        let key = (span.source.talker, span.source.stream);
        let index = self.open_indices.entry(key).or_insert(self.runs.len());
        let run = self
            .runs
            .get_mut(*index)
            .filter(|run| run.span.get_end_ms().abs_diff(span.time_ms) <= Self::MAX_TIME_ERROR_MS)
            .filter(|run| {
                run.delay_ms
                    .zip(delay_ms)
                    .is_none_or(|(own, next)| own.abs_diff(next) <= Self::MAX_TIME_ERROR_MS)
            });
        if !run.is_some_and(|run| run.span.try_extend(&span, 0)) {
            *index = self.runs.len();
            self.runs.push(FrameRun { span, delay_ms, ..FrameRun::default() });
        }
        let run = &mut self.runs[*index];
        run.sizes.push(payload.len() as u8);
        run.payloads.extend_from_slice(payload);
    }

    pub fn take_runs(&mut self) -> Vec<FrameRun> {
        std::mem::take(self).runs
    }
}
