//! All trunks of a relay: their timers and send queue, and the choice of ingress.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use quayvox_protocol::datagram::SupervisionRecord;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, SiteId};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use super::cache::FrameHandle;
use super::failure_detector::MESH_FAST_INTERVAL;
use super::trunk::Trunk;
use crate::DropReason;
use crate::worker::{Destinations, INGRESS_COUNT, IngressRank, Paths, TrunkSetup};

const MAX_PENDING_FRAME_COUNT: usize = 16_384;
/// A mesh peer that has been silent this long gets no more frames.
const MESH_SEND_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest that a frame with time to spare waits to share a mesh datagram.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(4);
/// Frames for other sites leave in batches. The interval after a batch grows with its datagrams, so
/// only a relay with many busy trunks delays a frame. See `journal/relay-scale.md`.
const REMOTE_INTERVAL_PER_DATAGRAM: Duration = Duration::from_micros(600);
const MAX_REMOTE_INTERVAL: Duration = Duration::from_millis(18);
/// The longest that a supervision record waits to share a datagram.
const SUPERVISION_BATCH_DELAY: Duration = Duration::from_millis(20);
const MAX_PENDING_SUPERVISION_COUNT: usize = 4096;
/// About as many frames as one datagram holds.
const FULL_DATAGRAM_FRAME_COUNT: usize = 9;

#[derive(Default)]
pub(super) struct TrunkTable {
    pub trunks: Slab<Trunk>,
    indices: FxHashMap<NodeId, usize>,
    /// Each site's trunks, the preferred ingress first. The key `None` is this relay's site.
    rankings: FxHashMap<Option<SiteId>, Vec<usize>>,
    send_queue: VecDeque<usize>,
    /// When to send the mesh frames that still wait for a datagram.
    flush_at: Option<LocalTime>,
    last_flush_at: LocalTime,
    /// The remote trunks whose frames wait for the next batch.
    remote_batch: Vec<usize>,
    remote_batch_at: LocalTime,
    supervision_batch_at: Option<LocalTime>,
    /// An entry is stale once it differs from the trunk's `timer_at`.
    timers: BinaryHeap<Reverse<(LocalTime, usize)>>,
}

impl TrunkTable {
    pub fn find_index(&self, node: NodeId) -> Option<usize> {
        self.indices.get(&node).copied()
    }

    pub fn get_mesh_indices(&self) -> &[usize] {
        self.rankings.get(&None).map_or(&[], Vec::as_slice)
    }

    /// Adds a trunk or replaces its link, and returns its index.
    pub fn set_trunk(&mut self, now: LocalTime, setup: TrunkSetup) -> usize {
        let (node, site, rank) = (setup.id.node, setup.remote_site, setup.ingress_rank);
        if let Some(index) = self.find_index(node) {
            self.trunks[index].replace_link(now, setup);
            return index;
        }
        let index = self.trunks.insert(Trunk::new(now, setup));
        self.indices.insert(node, index);
        self.rankings.entry(site).or_default().push(index);
        self.set_ingress_rank(node, rank);
        index
    }

    pub fn set_ingress_rank(&mut self, node: NodeId, rank: IngressRank) {
        let Some(index) = self.find_index(node) else { return };
        self.trunks[index].ingress_rank = rank;
        let ranking = self.rankings.entry(self.trunks[index].remote_site).or_default();
        ranking.sort_by_key(|index| self.trunks[*index].ingress_rank.index);
    }

    pub fn remove_trunk(&mut self, node: NodeId) -> Option<Trunk> {
        let index = self.indices.remove(&node)?;
        self.rankings.values_mut().for_each(|ranking| ranking.retain(|other| *other != index));
        Some(self.trunks.remove(index))
    }

    pub fn queue_for_mesh_peer(
        &mut self,
        now: LocalTime,
        node: NodeId,
        handle: FrameHandle,
        is_urgent: bool,
    ) -> Result<(), DropReason> {
        match self.find_index(node) {
            Some(index) if self.trunks[index].detector.get_silence(now) < MESH_SEND_TIMEOUT => {
                if is_urgent {
                    self.queue_trunk(index);
                } else {
                    // After a pause the frame leaves at once, which saves both relays a wake-up.
                    self.flush_at.get_or_insert(now.max(self.last_flush_at + MAX_BATCH_DELAY));
                }
                self.queue_frame(index, handle)
            }
            _ => Ok(()),
        }
    }

    pub fn queue_for_site(
        &mut self,
        now: LocalTime,
        site: SiteId,
        paths: Paths,
        handle: FrameHandle,
    ) -> Result<(), DropReason> {
        let mut result = Ok(());
        let ingresses = self.select_ingresses(site, paths);
        // Between two lone relays, both paths use one trunk.
        if let [index] = ingresses[..]
            && paths.contains(Paths::FIRST_INGRESS | Paths::SECOND_INGRESS)
            && self.trunks[index].pending_copies.len() < MAX_PENDING_FRAME_COUNT
        {
            self.trunks[index].pending_copies.push_back(handle);
        }
        for index in ingresses {
            self.monitor_trunk(now, index);
            result = self.queue_frame(index, handle).and(result);
            let trunk = &self.trunks[index];
            // The previous batch's copies are in `pending_frames`, and do not end this batch early.
            match (trunk.pending_frames.len(), trunk.pending_copies.len()) {
                (1, _) => self.add_to_remote_batch(now, index),
                (FULL_DATAGRAM_FRAME_COUNT.., 0) | (_, FULL_DATAGRAM_FRAME_COUNT..) => {
                    self.queue_trunk(index)
                }
                _ => {}
            }
        }
        result
    }

    pub fn queue_supervision_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        destinations: &Destinations,
        paths: Paths,
    ) {
        let mut indices = SmallVec::<[usize; 16]>::new();
        if paths.contains(Paths::MESH) {
            indices
                .extend(destinations.mesh_peers.iter().filter_map(|peer| self.find_index(*peer)));
        }
        for &site in destinations.remote_sites.iter().filter(|_| paths.is_all()) {
            indices.extend(self.select_ingresses(site, paths));
        }
        for index in indices {
            let records = &mut self.trunks[index].pending_supervision;
            if records.len() == MAX_PENDING_SUPERVISION_COUNT {
                records.pop_front();
            }
            records.push_back(*record);
            self.supervision_batch_at.get_or_insert(now + SUPERVISION_BATCH_DELAY);
        }
    }

    fn flush_supervision_batch(&mut self, now: LocalTime) {
        if self.supervision_batch_at.take_if(|batch_at| *batch_at <= now).is_some() {
            for index in 0..self.trunks.capacity() {
                if self.trunks.get(index).is_some_and(|trunk| !trunk.pending_supervision.is_empty())
                {
                    self.queue_trunk(index);
                }
            }
        }
    }

    pub fn add_to_remote_batch(&mut self, now: LocalTime, index: usize) {
        if self.remote_batch.is_empty() {
            self.remote_batch_at = self.remote_batch_at.max(now);
        }
        self.remote_batch.push(index);
    }

    fn select_ingresses(&self, site: SiteId, paths: Paths) -> SmallVec<[usize; 4]> {
        let ranking = self.rankings.get(&Some(site)).into_iter().flatten().copied();
        let is_healthy = |index: &usize| self.trunks[*index].is_healthy_ingress();
        let mut selected: SmallVec<_> =
            ranking.clone().filter(is_healthy).take(INGRESS_COUNT).collect();
        if selected.is_empty() {
            // Sending regardless makes speech resume at the instant that a partition heals.
            selected.extend(ranking.clone().take(INGRESS_COUNT));
            // The last relay of a site has no mesh, and so is never healthy.
            let substitutes =
                ranking.skip(INGRESS_COUNT).filter(|index| self.trunks[*index].is_up());
            selected.extend(substitutes.take(INGRESS_COUNT));
            return selected;
        }
        // A substitute may be the partner's ingress too, so a relay that needs one sends to both.
        let get_rank = |index: &usize| self.trunks[*index].ingress_rank;
        if get_rank(&selected[0]).is_exclusive {
            if !paths.contains(Paths::FIRST_INGRESS | Paths::SECOND_INGRESS) {
                selected.truncate(1);
            }
        } else if selected.iter().map(|index| get_rank(index).index).eq(0..INGRESS_COUNT) {
            if !paths.contains(Paths::FIRST_INGRESS) {
                selected.remove(0);
            } else if !paths.contains(Paths::SECOND_INGRESS) {
                selected.truncate(1);
            }
        }
        // An ingress that has lost its mesh still has its own listeners.
        let is_degraded = |index: &usize| self.trunks[*index].is_up() && !is_healthy(index);
        selected.extend(ranking.take(INGRESS_COUNT).filter(is_degraded));
        selected
    }

    pub fn queue_frame(&mut self, index: usize, handle: FrameHandle) -> Result<(), DropReason> {
        let frames = &mut self.trunks[index].pending_frames;
        if frames.len() >= MAX_PENDING_FRAME_COUNT {
            return Err(DropReason::QueueFull);
        }
        frames.push_back(handle);
        Ok(())
    }

    pub fn queue_trunk(&mut self, index: usize) {
        if !std::mem::replace(&mut self.trunks[index].is_queued, true) {
            self.send_queue.push_back(index);
        }
    }

    pub fn pop_queued_trunk(&mut self) -> Option<usize> {
        loop {
            let index = self.send_queue.pop_front()?;
            if let Some(trunk) = self.trunks.get_mut(index) {
                trunk.is_queued = false;
                return Some(index);
            }
        }
    }

    pub fn monitor_trunk(&mut self, now: LocalTime, index: usize) {
        if self.trunks[index].detector.renew_monitoring(now) {
            self.queue_heartbeat(now, index);
        }
    }

    pub fn is_mesh_silent(&self, now: LocalTime) -> bool {
        self.get_mesh_indices()
            .iter()
            .all(|index| self.trunks[*index].detector.get_silence(now) >= MESH_FAST_INTERVAL * 2)
    }

    /// Monitors up to `count` mesh trunks that are up.
    pub fn monitor_mesh(&mut self, now: LocalTime, count: usize) {
        let indices = self.get_mesh_indices().iter().copied();
        let indices: SmallVec<[_; 32]> =
            indices.filter(|index| self.trunks[*index].is_up()).take(count).collect();
        for index in indices {
            self.monitor_trunk(now, index);
        }
    }

    pub fn queue_heartbeat(&mut self, now: LocalTime, index: usize) {
        let trunk = &mut self.trunks[index];
        trunk.needs_heartbeat = true;
        trunk.detector.record_heartbeat_sent(now);
        self.queue_trunk(index);
        self.schedule_timer(now, index);
    }

    pub fn queue_heartbeats(&mut self, now: LocalTime, is_recipient: impl Fn(&Trunk) -> bool) {
        for index in 0..self.trunks.capacity() {
            if self.trunks.get(index).is_some_and(&is_recipient) {
                self.queue_heartbeat(now, index);
            }
        }
    }

    fn schedule_timer(&mut self, now: LocalTime, index: usize) {
        let trunk_count = self.trunks.len() as u32;
        let trunk = &mut self.trunks[index];
        trunk.detector.trunk_count = trunk_count;
        let deadline = trunk.detector.get_next_deadline(now);
        if trunk.timer_at.is_none_or(|timer_at| deadline < timer_at) {
            trunk.timer_at = Some(deadline);
            self.timers.push(Reverse((deadline, index)));
        }
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        let remote_batch_at = (!self.remote_batch.is_empty()).then_some(self.remote_batch_at);
        [self.get_timer_deadline(), self.flush_at, remote_batch_at, self.supervision_batch_at]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_timer_deadline(&self) -> Option<LocalTime> {
        self.timers.peek().map(|Reverse((deadline, _))| *deadline)
    }

    pub fn flush_overdue_frames(&mut self, now: LocalTime) {
        self.flush_mesh_frames(now);
        self.flush_remote_batch(now);
        self.flush_supervision_batch(now);
    }

    fn flush_remote_batch(&mut self, now: LocalTime) {
        if now < self.remote_batch_at {
            return;
        }
        let queued_count = self.send_queue.len();
        while let Some(index) = self.remote_batch.pop() {
            if self.trunks.get(index).is_some_and(|trunk| !trunk.pending_frames.is_empty()) {
                self.queue_trunk(index);
            }
        }
        let interval = REMOTE_INTERVAL_PER_DATAGRAM * (self.send_queue.len() - queued_count) as u32;
        self.remote_batch_at = now + interval.min(MAX_REMOTE_INTERVAL);
    }

    fn flush_mesh_frames(&mut self, now: LocalTime) {
        if self.flush_at.take_if(|flush_at| *flush_at <= now).is_none() {
            return;
        }
        self.last_flush_at = now;
        for position in 0..self.get_mesh_indices().len() {
            let index = self.get_mesh_indices()[position];
            if !self.trunks[index].pending_frames.is_empty() {
                self.queue_trunk(index);
            }
        }
    }

    /// Runs one timer that is due, and returns its trunk's index.
    pub fn run_due_timer(&mut self, now: LocalTime) -> Option<usize> {
        while self.get_timer_deadline()? <= now {
            let Reverse((deadline, index)) = self.timers.pop()?;
            let Some(trunk) = self.trunks.get_mut(index) else { continue };
            if trunk.timer_at.take_if(|timer_at| *timer_at == deadline).is_none() {
                continue;
            }
            trunk.detector.check_silence(now);
            if trunk.detector.is_heartbeat_due(now) {
                self.queue_heartbeat(now, index);
            } else {
                self.schedule_timer(now, index);
            }
            return Some(index);
        }
        None
    }
}
