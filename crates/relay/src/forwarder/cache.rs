//! The recent frames of each talker, for deduplication, redundancy and repair.

use std::collections::BTreeSet;
use std::time::Duration;

use quayvox_protocol::access::SESSION_TIMEOUT;
use quayvox_protocol::datagram::{FRAME_DURATION, FrameId, Stamp, StreamId, get_sequence_distance};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, NodeId, Revision, Route, Snapshot, UserId, Verdict};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::prefetch::prefetch_value;
use crate::DropReason;
use crate::worker::{Paths, StoredFrame};

/// Covers `MAX_FRAME_AGE`. A power of two, so that slots stay consecutive when a sequence wraps.
const SLOT_COUNT: usize = 16;
const STREAM_TIMEOUT: Duration = Duration::from_millis(500);
/// A relay that has missed this many uplink frames in a row is no longer the primary.
const MAX_EXPORT_GAP: u32 = 8;

/// Locates a frame without a hash lookup. The frame may have been evicted since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FrameHandle {
    stream_index: u32,
    sequence: u32,
}

impl FrameHandle {
    pub fn get_previous(self) -> Self {
        Self { sequence: self.sequence.wrapping_sub(1), ..self }
    }

    fn get_slot_index(self) -> usize {
        self.sequence as usize % SLOT_COUNT
    }
}

#[repr(C)] // The unused end of the payload comes last.
pub(super) struct CachedFrame {
    /// The last revision at which the talker passed the gate.
    passed_at: Revision,
    pub sent_paths: Paths,
    /// A listener has reported that it leaves the frame out.
    pub has_listener_notice: bool,
    pub mesh_source: Option<NodeId>,
    pub received_at: LocalTime,
    pub frame: StoredFrame,
}

struct Stream {
    /// Each slot's sequence, so that the lookup of a new frame does not wait for its cold slot.
    sequences: [u32; SLOT_COUNT],
    /// The route of the last inserted frame, and the revision at which it passed the gate.
    passed: (Route, Revision),
    last_insert: LocalTime,
    /// `None` if no session has listened since the last counted frame, so that a gap is no loss.
    highest_sequence: Option<u32>,
    /// The final sequence of the latest burst that has ended.
    end_sequence: Option<u32>,
    /// The latest frame that this relay sent to other sites as the talker's primary, and its paths.
    exported: (u32, Paths),
}

#[derive(Default)]
pub(super) struct FrameCache {
    indices: FxHashMap<(UserId, StreamId), u32>,
    streams: Slab<Stream>,
    /// Indexed like `streams`, which stays small enough for the processor's cache.
    slots: Vec<[Option<CachedFrame>; SLOT_COUNT]>,
    /// The highest sequence, last insertion and route of each stream that was evicted within a burst.
    interrupted_streams: FxHashMap<(UserId, StreamId), (u32, LocalTime, Route)>,
}

impl FrameCache {
    /// Returns `None` if no recent frame has the same stream.
    pub fn find_handle(&self, id: FrameId) -> Option<FrameHandle> {
        let stream_index = *self.indices.get(&(id.talker, id.stream))?;
        Some(FrameHandle { stream_index, sequence: id.sequence })
    }

    /// Returns the channel of the latest frame of the stream of `id`.
    pub fn find_channel(&self, id: FrameId) -> Option<ChannelId> {
        Some(self.streams[self.find_handle(id)?.stream_index as usize].passed.0.channel)
    }

    pub fn get_entry(&mut self, handle: FrameHandle) -> Option<&mut CachedFrame> {
        let entry = self.slots[handle.stream_index as usize][handle.get_slot_index()].as_mut()?;
        (entry.frame.stamp.sequence == handle.sequence).then_some(entry)
    }

    /// Returns the handle of `id` if that frame is cached.
    pub fn find_cached(&mut self, id: FrameId) -> Option<FrameHandle> {
        let handle = self.find_handle(id)?;
        let (stream_index, slot_index) = (handle.stream_index as usize, handle.get_slot_index());
        if self.streams[stream_index].sequences[slot_index] != id.sequence {
            prefetch_value(&self.slots[stream_index][slot_index]);
            return None;
        }
        self.get_entry(handle).map(|_| handle)
    }

    /// Starts to load what `find_cached` and `insert` need for `id`.
    pub fn prefetch_frame(&self, id: FrameId) {
        if let Some(handle) = self.find_handle(id) {
            prefetch_value(&self.slots[handle.stream_index as usize][handle.get_slot_index()]);
            prefetch_value(&self.streams[handle.stream_index as usize]);
        }
    }

    /// Iterates backwards over the gap that directly precedes `stamp` in its burst, for at most `span`.
    pub fn iter_missing_predecessors(
        &mut self,
        stamp: Stamp,
        span: Duration,
    ) -> impl Iterator<Item = FrameId> {
        (1..=u32::from(stamp.burst_index))
            .take_while(move |offset| FRAME_DURATION * *offset <= span)
            .map(move |offset| FrameId {
                sequence: stamp.sequence.wrapping_sub(offset),
                ..stamp.get_id()
            })
            .take_while(|id| self.find_cached(*id).is_none())
    }

    /// Returns a frame that has not expired, and whose talker passes the gate of `snapshot`.
    pub fn get_sendable(
        &mut self,
        now: LocalTime,
        handle: FrameHandle,
        snapshot: &Snapshot,
    ) -> Result<&StoredFrame, DropReason> {
        let slot = &mut self.slots[handle.stream_index as usize][handle.get_slot_index()];
        let entry = slot.as_mut().filter(|entry| entry.frame.stamp.sequence == handle.sequence);
        let entry = entry.ok_or(DropReason::NotCached)?;
        if entry.frame.capture.is_expired(now) {
            return Err(DropReason::TooOld);
        }
        if entry.passed_at != snapshot.revision {
            let stream = self.streams.get(handle.stream_index as usize);
            if check_route(stream, &entry.frame.stamp.route, snapshot) != Verdict::Pass {
                return Err(DropReason::NotRouted);
            }
            entry.passed_at = snapshot.revision;
        }
        Ok(&entry.frame)
    }

    pub fn check_talker(&self, stamp: &Stamp, snapshot: &Snapshot) -> Verdict {
        let stream = self
            .find_handle(stamp.get_id())
            .map(|handle| &self.streams[handle.stream_index as usize]);
        check_route(stream, &stamp.route, snapshot)
    }

    /// Keeps the verdicts that a new snapshot cannot have changed. Within a lineage, a speak right
    /// depends only on its channel, except that of a radio check.
    pub fn renew_verdicts(
        &mut self,
        [previous, next]: [Revision; 2],
        changed_channels: &BTreeSet<ChannelId>,
    ) {
        for (_, Stream { passed: (route, revision), .. }) in &mut self.streams {
            if *revision == previous
                && route.lineage == next.lineage
                && route.channel != ChannelId::RADIO_CHECK
                && !changed_channels.contains(&route.channel)
            {
                *revision = next;
            } else {
                // Stated rights change the routes within one revision.
                *revision = Revision::default();
            }
        }
    }

    /// Stores a frame that is not cached, and that passed the gate at revision `passed_at`.
    pub fn insert(
        &mut self,
        now: LocalTime,
        frame: &StoredFrame,
        passed_at: Revision,
    ) -> Result<FrameHandle, DropReason> {
        let FrameId { talker, stream, sequence } = frame.stamp.get_id();
        let passed = (frame.stamp.route, passed_at);
        let stream_index = *self.indices.entry((talker, stream)).or_insert_with(|| {
            let sequences = [0; SLOT_COUNT];
            let highest_sequence = (self.interrupted_streams.remove(&(talker, stream)))
                .map_or(sequence.wrapping_sub(1), |(sequence, ..)| sequence);
            let stream = Stream {
                sequences,
                passed,
                last_insert: now,
                highest_sequence: Some(highest_sequence),
                end_sequence: None,
                exported: (sequence, Paths::empty()),
            };
            let index = self.streams.insert(stream);
            self.slots.resize_with(self.slots.len().max(index + 1), Default::default);
            index as u32
        });
        let handle = FrameHandle { stream_index, sequence };
        let stream = &mut self.streams[stream_index as usize];
        let slot = &mut self.slots[stream_index as usize][handle.get_slot_index()];
        let slot_sequence = &mut stream.sequences[handle.get_slot_index()];
        if get_sequence_distance(*slot_sequence, sequence) > 0
            && slot.as_ref().is_some_and(|occupant| !occupant.frame.capture.is_expired(now))
        {
            return Err(DropReason::TooOld);
        }
        *slot_sequence = sequence;
        let sent_paths = Paths::empty();
        *slot = Some(CachedFrame {
            passed_at,
            sent_paths,
            has_listener_notice: false,
            mesh_source: None,
            received_at: now,
            frame: *frame,
        });
        (stream.passed, stream.last_insert) = (passed, now);
        if frame.stamp.is_last {
            stream.end_sequence = Some(sequence);
        }
        Ok(handle)
    }

    /// Returns by how many frames the inserted frame with `handle` and `stamp` extends its burst:
    /// more than 1 after a gap, and 0 if it fills one.
    pub fn advance_burst(&mut self, handle: FrameHandle, stamp: &Stamp) -> u32 {
        let stream = &mut self.streams[handle.stream_index as usize];
        let highest_sequence =
            stream.highest_sequence.get_or_insert(stamp.sequence.wrapping_sub(1));
        let advance = get_sequence_distance(stamp.sequence, *highest_sequence).max(0) as u32;
        *highest_sequence = highest_sequence.wrapping_add(advance);
        advance.min(match stamp.burst_index {
            u8::MAX => SESSION_TIMEOUT.div_duration_f32(FRAME_DURATION) as u32,
            burst_index => u32::from(burst_index) + 1,
        })
    }

    pub fn record_export(&mut self, handle: FrameHandle, paths: Paths) {
        self.streams[handle.stream_index as usize].exported = (handle.sequence, paths);
    }

    /// Returns the paths to other sites of the frames next to `handle`, if this relay sent them.
    pub fn get_export_paths(&self, handle: FrameHandle) -> Paths {
        let (sequence, paths) = self.streams[handle.stream_index as usize].exported;
        let is_near =
            get_sequence_distance(handle.sequence, sequence).unsigned_abs() <= MAX_EXPORT_GAP;
        if is_near { paths } else { Paths::empty() }
    }

    pub fn mark_burst_end(&mut self, id: FrameId) {
        if let Some(handle) = self.find_handle(id) {
            self.streams[handle.stream_index as usize].end_sequence = Some(id.sequence);
        }
    }

    /// Returns the final frame of a burst that ended shortly before `id`.
    pub fn find_burst_end(&self, id: FrameId) -> Option<FrameId> {
        let sequence = self.streams[self.find_handle(id)?.stream_index as usize].end_sequence?;
        let distance = get_sequence_distance(id.sequence, sequence);
        (1..=3).contains(&distance).then_some(FrameId { sequence, ..id })
    }

    pub fn evict_idle_streams(&mut self, now: LocalTime, has_listener: impl Fn(&Route) -> bool) {
        self.interrupted_streams.retain(|_, (_, last_insert, route)| {
            now - *last_insert < SESSION_TIMEOUT && has_listener(route)
        });
        self.indices.retain(|key, index| {
            let stream = &mut self.streams[*index as usize];
            stream.highest_sequence.take_if(|_| !has_listener(&stream.passed.0));
            let is_idle = now - stream.last_insert > STREAM_TIMEOUT;
            if is_idle {
                let stream = self.streams.remove(*index as usize);
                if let Some(sequence) = stream.highest_sequence
                    && stream.end_sequence != Some(sequence)
                {
                    let position = (sequence, stream.last_insert, stream.passed.0);
                    self.interrupted_streams.insert(*key, position);
                }
                self.slots[*index as usize].fill_with(|| None);
            }
            !is_idle
        });
    }

    pub fn is_empty(&self) -> bool {
        self.indices.is_empty()
    }
}

/// Evaluates the gate, unless the latest frame of `stream` passed it with the same arguments.
fn check_route(stream: Option<&Stream>, route: &Route, snapshot: &Snapshot) -> Verdict {
    if stream.is_some_and(|stream| stream.passed == (*route, snapshot.revision)) {
        debug_assert_eq!(snapshot.check_talker(route), Verdict::Pass);
        return Verdict::Pass;
    }
    snapshot.check_talker(route)
}
