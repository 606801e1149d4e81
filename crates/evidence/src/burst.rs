//! Joins runs of frames, and receipts, into bursts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quayvox_protocol::recording::{
    Evidence, FRAME_MS, FrameRun, MAX_SKEW_MS, Receipt, RunBuilder, Source, Span,
};

use crate::Interval;

/// Past its 255th frame, a span belongs to a burst if its time agrees with its sequence this well.
const MAX_TIME_ERROR_MS: u64 = 1000;
/// A run that is this much later than its sequence implies follows a pause of its talker. It exceeds
/// the difference between two relays' times for one frame.
const MIN_PAUSE_MS: i64 = 300;
/// Replaces `MIN_PAUSE_MS` for a run with `delay_ms`, which one clock has measured.
const MIN_MEASURED_PAUSE_MS: i64 = RunBuilder::MAX_TIME_ERROR_MS as i64;

/// Whatever a relay, the talker or any listener knows of one burst.
pub struct Burst<'a> {
    pub source: Source,
    pub start_ms: i64,
    pub frame_count: u32,
    pub first_sequence: u32,
    /// Payloads are stored, even if the query has omitted them.
    pub has_audio: bool,
    has_last_frame: bool,
    /// `burst_index` of the frame at index 0: 0, or its saturated value if earlier frames are unknown.
    first_burst_index: u32,
    /// The index of the first frame after each pause, the sum of all pauses up to it, and whether it
    /// is a step of the cluster's time.
    delays: Vec<(u32, i64, bool)>,
    /// Converts `FrameRun::delay_ms` to such a sum.
    delay_offset_ms: Option<i64>,
    digests: BTreeMap<u32, u32>,
    /// The indexes of the frames that have a stored payload, even if the query has omitted it.
    audio_indexes: BTreeSet<u32>,
    /// The payload of each stored frame, by index. It is empty if the channel was not recorded.
    pub payloads: BTreeMap<u32, &'a [u8]>,
    /// Two recorders hold different payloads for one frame.
    pub has_conflict: bool,
    /// By user, headset and the index of the first frame.
    receipts: BTreeMap<(u32, u32, u32), &'a Receipt>,
}

/// The sum of one user's receipts for a burst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlayedCount {
    pub played_count: u32,
    pub late_count: u32,
    pub inaudible_count: u32,
}

enum Record<'a> {
    Run(&'a FrameRun),
    Receipt(&'a Receipt),
}

/// Returns the bursts in the order of their start.
pub fn assemble_bursts(evidence: &Evidence) -> Vec<Burst<'_>> {
    let runs = evidence.runs.iter().map(|run| (run.span, Record::Run(run)));
    let receipts = evidence.receipts.iter().map(|receipt| (receipt.span, Record::Receipt(receipt)));
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for (span, record) in runs.chain(receipts).filter(|(span, _)| span.is_valid()) {
        // A safety-critical burst continues under a renewed grant.
        streams.entry(Source { grant: 0, ..span.source }).or_default().push((span, record));
    }
    let mut bursts: Vec<Burst> = Vec::new();
    for mut records in streams.into_values() {
        let (base, first_index) = (records[0].0.first_sequence, bursts.len());
        records.sort_by_key(|(span, _)| span.first_sequence.wrapping_sub(base) as i32);
        for (span, record) in records {
            if !bursts[first_index..].last().is_some_and(|burst| burst.includes_span(&span)) {
                bursts.push(Burst::from_span(&span));
            }
            bursts.last_mut().expect("a burst was added").add_record(&span, record);
        }
    }
    bursts.sort_by_key(|burst| burst.start_ms);
    bursts
}

impl<'a> Burst<'a> {
    fn from_span(span: &Span) -> Self {
        let index = span.burst_index % Span::MAX_BURST_INDEX;
        Self {
            source: span.source,
            start_ms: span.time_ms - i64::from(index) * FRAME_MS,
            frame_count: 0,
            first_sequence: span.first_sequence.wrapping_sub(index),
            has_audio: false,
            has_last_frame: false,
            first_burst_index: span.burst_index - index,
            delays: Vec::new(),
            delay_offset_ms: None,
            digests: BTreeMap::new(),
            audio_indexes: BTreeSet::new(),
            payloads: BTreeMap::new(),
            has_conflict: false,
            receipts: BTreeMap::new(),
        }
    }

    fn get_index(&self, span: &Span) -> u32 {
        span.first_sequence.wrapping_sub(self.first_sequence)
    }

    fn includes_span(&self, span: &Span) -> bool {
        let index = self.get_index(span);
        index < self.frame_count
            || !self.has_last_frame
                && span.burst_index
                    == index.saturating_add(self.first_burst_index).min(Span::MAX_BURST_INDEX)
                && (index <= self.frame_count.max(Span::MAX_BURST_INDEX - self.first_burst_index)
                    || span.time_ms.abs_diff(self.get_time_ms(index)) < MAX_TIME_ERROR_MS)
    }

    fn add_record(&mut self, span: &Span, record: Record<'a>) {
        let first_index = self.get_index(span);
        self.frame_count = self.frame_count.max(first_index + span.frame_count);
        self.has_last_frame |= span.is_last;
        match record {
            Record::Receipt(receipt) => {
                self.receipts.insert((receipt.user, receipt.headset, first_index), receipt);
            }
            Record::Run(run) => {
                self.record_time(first_index, run);
                let digests = (first_index..).zip(&run.digests).zip(&run.sizes);
                for ((index, digest), _) in digests.filter(|(_, size)| **size > 0) {
                    self.has_conflict |= self.digests.entry(index).or_insert(*digest) != digest;
                }
                let sizes = (first_index..).zip(&run.sizes).filter(|(_, size)| **size > 0);
                self.audio_indexes.extend(sizes.map(|(index, _)| index));
                self.has_audio = !self.audio_indexes.is_empty();
                for (index, (_, payload)) in (first_index..).zip(run.iter_frames()) {
                    let stored = self.payloads.entry(index).or_default();
                    if stored.is_empty() {
                        *stored = payload;
                    }
                    self.has_conflict |= !payload.is_empty() && *stored != payload;
                }
            }
        }
    }

    /// Only runs date a burst that has any, because a receipt's time comes from another clock.
    fn record_time(&mut self, index: u32, run: &FrameRun) {
        let start_ms = run.span.time_ms - i64::from(index) * FRAME_MS;
        if self.payloads.is_empty() {
            self.start_ms = start_ms;
        }
        let (mut delay_ms, mut min_pause_ms) = (start_ms - self.start_ms, MIN_PAUSE_MS);
        let mut is_step = false;
        if let Some(measured_ms) = run.delay_ms.filter(|delay_ms| i32::try_from(*delay_ms).is_ok())
        {
            let offset_ms = self.delay_offset_ms.get_or_insert(delay_ms - measured_ms);
            is_step = delay_ms - measured_ms - *offset_ms > MAX_SKEW_MS as i64;
            if is_step {
                *offset_ms = delay_ms - measured_ms;
            }
            (delay_ms, min_pause_ms) = (*offset_ms + measured_ms, MIN_MEASURED_PAUSE_MS);
        }
        // A pause that a later run contradicts was one misdated run.
        while self.delays.pop_if(|last| last.1 - delay_ms >= min_pause_ms).is_some() {}
        if delay_ms - self.delays.last().map_or(0, |last| last.1) >= min_pause_ms && index > 0 {
            self.delays.push((index, delay_ms, is_step));
        }
    }

    pub fn get_time_ms(&self, index: u32) -> i64 {
        let earlier = &self.delays[..self.delays.partition_point(|delay| delay.0 <= index)];
        self.start_ms + i64::from(index) * FRAME_MS + earlier.last().map_or(0, |delay| delay.1)
    }

    /// Yields the intervals within the burst in which the talker's headset captured nothing.
    pub fn iter_pauses(&self) -> impl Iterator<Item = Interval> {
        self.iter_delay_intervals(false)
    }

    /// Yields the intervals within the burst that the cluster's time skipped.
    pub fn iter_clock_steps(&self) -> impl Iterator<Item = Interval> {
        self.iter_delay_intervals(true)
    }

    fn iter_delay_intervals(&self, is_step: bool) -> impl Iterator<Item = Interval> {
        self.delays
            .iter()
            .filter(move |delay| delay.2 == is_step)
            .map(|&(index, ..)| self.get_time_ms(index - 1) + FRAME_MS..self.get_time_ms(index))
    }

    /// Returns false if an unknown number of frames, at least 255, precedes index 0.
    pub fn has_known_start(&self) -> bool {
        self.first_burst_index == 0
    }

    /// Returns whether only estimates of restarted headsets date the burst.
    pub fn is_time_estimated(&self) -> bool {
        self.payloads.is_empty() && self.receipts.values().any(|receipt| receipt.is_time_estimated)
    }

    pub fn get_interval(&self) -> Interval {
        self.start_ms..self.get_time_ms(self.frame_count)
    }

    /// Returns false if the burst may have had more than `frame_count` frames.
    pub fn has_known_end(&self) -> bool {
        // A mute or a move ends a burst with no last frame.
        self.has_last_frame
            || self.iter_receipts(self.source.talker).any(|Receipt { span, .. }| {
                span.frame_count < Span::MAX_FRAME_COUNT
                    && self.get_index(span) + span.frame_count == self.frame_count
            })
    }

    /// Returns whether the relays and the talker both omit frames, as all headsets do while their
    /// channel has no receipts.
    pub fn has_uncounted_frames(&self) -> bool {
        let talker = self.source.talker;
        let ends = self
            .iter_receipts(talker)
            .map(|sent| self.get_index(&sent.span) + sent.span.frame_count);
        ends.max().zip(self.count_played(talker)).is_some_and(|(end_index, sent)| {
            sent.played_count.max(self.payloads.range(..end_index).count() as u32) < end_index
        })
    }

    /// Returns the indexes of the frames that no recorder holds.
    pub fn collect_gaps(&self) -> Vec<Range<u32>> {
        let starts = [0].into_iter().chain(self.payloads.keys().map(|index| index + 1));
        let ends = self.payloads.keys().copied().chain([self.frame_count]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    /// Yields the interval of each frame that is stored without its payload.
    pub fn iter_stamp_only_intervals(&self) -> impl Iterator<Item = Interval> {
        let indexes = self.payloads.keys().filter(|index| !self.audio_indexes.contains(index));
        indexes.map(|index| self.get_time_ms(*index)).map(|time_ms| time_ms..time_ms + FRAME_MS)
    }

    /// Returns the users that have a receipt, which can include the talker.
    pub fn collect_reporting_users(&self) -> BTreeSet<u32> {
        self.receipts.keys().map(|(user, ..)| *user).collect()
    }

    fn iter_receipts(&self, user: u32) -> impl Iterator<Item = &Receipt> {
        self.receipts.range((user, 0, 0)..=(user, u32::MAX, u32::MAX)).map(|(_, receipt)| *receipt)
    }

    /// Sums the receipts of all headsets of `user`. A frame that two may have played counts once.
    pub fn count_played(&self, user: u32) -> Option<PlayedCount> {
        let mut receipts = Vec::from_iter(self.iter_receipts(user));
        let headsets = receipts.chunk_by(|left, right| left.headset == right.headset);
        let get_audible_count = |sum: &PlayedCount| sum.played_count - sum.inaudible_count;
        let best =
            headsets.map(|receipts| self.sum_receipts(receipts)).max_by_key(get_audible_count)?;
        receipts.sort_by_key(|receipt| self.get_index(&receipt.span));
        Some(std::cmp::max_by_key(self.sum_receipts(&receipts), best, get_audible_count))
    }

    /// `receipts` are in the order of their first frame.
    fn sum_receipts(&self, receipts: &[&Receipt]) -> PlayedCount {
        let (mut sum, mut end_index) = (PlayedCount::default(), 0u32);
        for receipt in receipts {
            let index = self.get_index(&receipt.span);
            let added_count = receipt.played_count.saturating_sub(end_index.saturating_sub(index));
            sum.played_count += added_count;
            sum.late_count += receipt.late_count.min(added_count);
            sum.inaudible_count += receipt.inaudible_count.min(added_count);
            end_index = end_index.max(index + receipt.span.frame_count);
        }
        sum
    }
}
