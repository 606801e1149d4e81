//! Collects the frames of a forwarder's own talkers that have passed the gate.

use std::time::Duration;

use quayvox_protocol::recording::EvidenceLevel;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Role, Route, Snapshot, Version};
use rustc_hash::FxHashMap;

use crate::worker::StoredFrame;

const FLUSH_INTERVAL: Duration = Duration::from_millis(50);
/// Leaves a round trip before the talker's copy expires.
const MAX_REPAIR_AGE: Duration = Duration::from_millis(250);
/// A talker chooses its grant, so this bounds the cache.
const MAX_CACHED_LEVEL_COUNT: usize = 16_384;

/// Both of a talker's relays collect its frames, so the crash of one loses none.
#[derive(Default)]
pub(crate) struct FrameTap {
    is_enabled: bool,
    levels: FxHashMap<(ChannelId, Version), EvidenceLevel>,
    frames: Vec<(StoredFrame, EvidenceLevel)>,
    flush_at: Option<LocalTime>,
}

impl FrameTap {
    pub fn apply_snapshot(&mut self, snapshot: &Snapshot) {
        self.is_enabled = snapshot.topology.iter_nodes(Role::Recorder).next().is_some();
        self.levels.clear();
    }

    #[inline]
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    fn get_level(&mut self, route: &Route, snapshot: &Snapshot) -> EvidenceLevel {
        if self.levels.len() == MAX_CACHED_LEVEL_COUNT {
            self.levels.clear();
        }
        *self.levels.entry((route.channel, route.grant)).or_insert_with(|| {
            EvidenceLevel::from_route(route, |id| Some(&*snapshot.channels.get(&id)?.slice))
        })
    }

    /// Returns the age up to which a lost frame is worth a repair for the recording alone.
    pub fn get_repair_age(&mut self, route: &Route, snapshot: &Snapshot) -> Option<Duration> {
        (self.is_enabled && self.get_level(route, snapshot) == EvidenceLevel::Audio)
            .then_some(MAX_REPAIR_AGE)
    }

    pub fn copy_frame(&mut self, now: LocalTime, frame: &StoredFrame, snapshot: &Snapshot) {
        let level = self.get_level(&frame.stamp.route, snapshot);
        if level > EvidenceLevel::Nothing {
            self.frames.push((*frame, level));
            self.flush_at.get_or_insert(now + FLUSH_INTERVAL);
        }
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.flush_at
    }

    pub fn take_due_frames(&mut self, now: LocalTime) -> Option<Vec<(StoredFrame, EvidenceLevel)>> {
        self.flush_at.take_if(|time| *time <= now)?;
        let next = Vec::with_capacity(self.frames.len() * 5 / 4);
        Some(std::mem::replace(&mut self.frames, next))
    }
}
