//! All trunks of a relay: their timers and send queue, and the choice of ingress.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use quayvox_protocol::datagram::{
    DatagramWriter, Deadline, FRAME_DURATION, Record, SupervisionRecord,
};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::encapsulate_datagram;
use quayvox_routing::{NodeId, SiteId};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use super::cache::FrameHandle;
use super::detour::DatagramQueue;
use super::failure_detector::MESH_FAST_INTERVAL;
use super::line::{FRAME_OVERHEAD, Lines, Recipient};
use super::slack::{Slack, SlackMonitor};
use super::trunk::Trunk;
use crate::DropReason;
use crate::worker::{
    Destinations, INGRESS_COUNT, IngressRank, LineLevel, Paths, SpeechClass, StoredFrame,
    TrunkSetup,
};

const MAX_PENDING_FRAME_COUNT: usize = 16_384;
/// A mesh peer that has been silent this long gets no more frames.
const MESH_SEND_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest that a frame with time to spare waits to share a mesh datagram.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(4);
/// Frames for other sites leave in batches. The interval after a batch grows with its datagrams.
/// See `journal/relay-scale.md`.
const REMOTE_INTERVAL_PER_DATAGRAM: Duration = Duration::from_micros(600);
const MIN_REMOTE_INTERVAL: Duration = Duration::from_millis(8);
const MAX_REMOTE_INTERVAL: Duration = Duration::from_millis(18);
/// The longest that a supervision record waits to share a datagram.
const SUPERVISION_BATCH_DELAY: Duration = Duration::from_millis(20);
const MAX_PENDING_SUPERVISION_COUNT: usize = 4096;
/// About as many frames as one datagram holds.
const FULL_DATAGRAM_FRAME_COUNT: usize = 9;
const MAX_PENDING_SIGNAL_COUNT: usize = 1024;
/// One attempt in this many seeks a detour through a relay at one of the trunk's own two sites.
const NEARBY_DETOUR_PERIOD: usize = 3;
/// While the peer's probes arrive, one attempt in this many still tries another carrier than theirs.
const OTHER_CARRIER_PERIOD: usize = 5;

/// A cached frame on its way to other relays.
#[derive(Clone, Copy)]
pub(super) struct OutgoingFrame<'a> {
    pub handle: FrameHandle,
    pub frame: &'a StoredFrame,
    pub class: SpeechClass,
    pub is_second_copy: bool,
}

impl OutgoingFrame<'_> {
    /// Returns whether half of the transit remains after `trunk`, so that a batch may use some.
    fn has_slack(&self, now: LocalTime, trunk: &Trunk) -> bool {
        let arrival_at = now + trunk.detector.round_trip / 2;
        arrival_at
            < self.frame.capture.estimate
                + FRAME_DURATION
                + Deadline::CrossSite.get_max_transit() / 2
    }

    /// Returns whether `trunk` carries the frame, or an error if its burst is shed.
    fn request_admission(
        &self,
        now: LocalTime,
        trunk: &Trunk,
        lines: &mut Lines,
    ) -> Result<bool, DropReason> {
        let Some(line) = trunk.line.map(|id| lines.use_line(now, id)) else { return Ok(true) };
        // The peer cannot date a frame before the first round trip, which frames would only delay.
        if !trunk.is_synchronized() {
            return Ok(false);
        }
        line.record_trunk_round_trip(trunk.detector.round_trip);
        if self.is_second_copy {
            return Ok(line.get_level() == LineLevel::Clear && trunk.is_up());
        }
        let size = self.frame.get_payload_size() + FRAME_OVERHEAD;
        let is_admitted =
            line.admit_frame(now, (&self.frame.stamp, get_recipient(trunk)), self.class, size);
        is_admitted.then_some(true).ok_or(DropReason::LineFull)
    }
}

pub(super) fn get_recipient(trunk: &Trunk) -> Recipient {
    if trunk.remote_site.is_some() { Recipient::Site } else { Recipient::MeshPeer(trunk.id.node) }
}

#[derive(Default)]
pub(super) struct TrunkTable {
    pub sealed_datagrams: DatagramQueue,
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

    /// Makes the trunk with `index` send on the path that its peer has chosen.
    pub fn update_detour(&mut self, index: usize) {
        let trunk = &self.trunks[index];
        let via = trunk
            .heartbeat
            .detour
            .filter(|_| trunk.is_up())
            .and_then(|node| self.find_index(NodeId(node)));
        let via = via.map(|index| (self.trunks[index].id.node, self.trunks[index].remote_site));
        self.trunks[index].set_detour(via);
    }

    /// Returns the next relay through which to probe the trunk with `index`, which is down. A relay
    /// at a third site shares the least with the failed path.
    pub fn choose_detour_candidate(&mut self, now: LocalTime, index: usize) -> Option<NodeId> {
        let attempt_index = self.trunks[index].detour_search.start_attempt(now)?;
        let Trunk { remote_site, id, .. } = self.trunks[index];
        // The relay that delivers the peer's probes probably reaches the peer too.
        let Trunk { inbound_path, detector, .. } = &self.trunks[index];
        if let Some(carrier) = inbound_path.via.and_then(|node| self.find_index(node))
            && detector.is_receiving()
            && self.trunks[carrier].is_directly_up()
            && !attempt_index.is_multiple_of(OTHER_CARRIER_PERIOD)
        {
            return inbound_path.via;
        }
        let iter_candidates = |is_at_third_site: bool| {
            self.trunks.iter().map(|(_, trunk)| trunk).filter(move |trunk| {
                trunk.is_directly_up()
                    && is_at_third_site != [None, remote_site].contains(&trunk.remote_site)
            })
        };
        let (round, position) =
            (attempt_index / NEARBY_DETOUR_PERIOD, attempt_index % NEARBY_DETOUR_PERIOD);
        let prefers_third_site = position < NEARBY_DETOUR_PERIOD - 1;
        let turn = if prefers_third_site { attempt_index - round } else { round };
        [prefers_third_site, !prefers_third_site].into_iter().find_map(|kind| {
            let position =
                (id.node.0 as usize + turn).checked_rem(iter_candidates(kind).count())?;
            Some(iter_candidates(kind).nth(position)?.id.node)
        })
    }

    /// Addresses the sealed datagram in `buffer[..length]` to the peer of the trunk with `index`.
    /// With `via`, replaces it by a datagram to that relay, which contains it.
    #[inline]
    pub fn route_datagram(
        &mut self,
        now: LocalTime,
        (index, via): (usize, Option<NodeId>),
        buffer: &mut [u8],
        length: usize,
    ) -> Transmit {
        let Trunk { id, address, .. } = self.trunks[index];
        let Some(carrier) = via.and_then(|node| self.find_index(node)) else {
            return Transmit { destination: address, length };
        };
        let (carrier, mut datagram) = (&mut self.trunks[carrier], [0; MAX_DATAGRAM_SIZE]);
        datagram[..length].copy_from_slice(&buffer[..length]);
        let mut writer = DatagramWriter::new(buffer);
        encapsulate_datagram(&mut writer, id.node, &datagram[..length]);
        Transmit {
            destination: carrier.address,
            length: carrier.get_sending_link(now).seal(now, writer),
        }
    }

    pub fn queue_for_mesh_peer(
        &mut self,
        now: LocalTime,
        node: NodeId,
        frame: OutgoingFrame<'_>,
        is_urgent: bool,
        lines: &mut Lines,
    ) -> Result<(), DropReason> {
        let Some(index) = self.find_index(node) else { return Ok(()) };
        let trunk = &self.trunks[index];
        if trunk.detector.get_silence(now) >= MESH_SEND_TIMEOUT
            || !frame.request_admission(now, trunk, lines)?
        {
            return Ok(());
        }
        if trunk.line.is_some() {
            self.add_to_remote_batch(now, index);
        } else if is_urgent || !frame.has_slack(now, trunk) {
            self.queue_trunk(index);
        } else {
            // After a pause the frame leaves at once, which saves both relays a wake-up.
            self.flush_at.get_or_insert(now.max(self.last_flush_at + MAX_BATCH_DELAY));
        }
        let trunk = &mut self.trunks[index];
        if trunk.heartbeat.requests_copies
            && trunk.line.is_none()
            && trunk.pending_copies.len() < MAX_PENDING_FRAME_COUNT
        {
            trunk.pending_copies.push_back(frame.handle);
        }
        self.queue_frame(index, frame.handle)
    }

    pub fn queue_for_site(
        &mut self,
        now: LocalTime,
        site: SiteId,
        paths: Paths,
        frame: OutgoingFrame<'_>,
        lines: &mut Lines,
        slack: &mut SlackMonitor,
    ) -> Result<(), DropReason> {
        let mut result = Ok(());
        let ingresses = self.select_ingresses(site, paths, lines);
        // Between two lone relays, both paths use one trunk.
        if let [index] = ingresses[..]
            && paths.contains(Paths::FIRST_INGRESS | Paths::SECOND_INGRESS)
            && lines.get_level(self.trunks[index].line) == LineLevel::Clear
            && self.trunks[index].is_up()
            && self.trunks[index].pending_copies.len() < MAX_PENDING_FRAME_COUNT
        {
            self.trunks[index].pending_copies.push_back(frame.handle);
        }
        for index in ingresses {
            self.monitor_trunk(now, index);
            let admission = frame.request_admission(now, &self.trunks[index], lines);
            if admission != Ok(true) {
                result = admission.and(result);
                continue;
            }
            result = self.queue_frame(index, frame.handle).and(result);
            let trunk = &self.trunks[index];
            if !frame.has_slack(now, trunk) && !frame.frame.is_recovered {
                slack.record_frame(now, Slack::None);
            }
            // The previous batch's copies are in `pending_frames`, and do not end this batch early.
            match (trunk.pending_frames.len(), trunk.pending_copies.len()) {
                (FULL_DATAGRAM_FRAME_COUNT.., 0) | (_, FULL_DATAGRAM_FRAME_COUNT..) => {
                    self.queue_trunk(index)
                }
                _ if !frame.has_slack(now, trunk)
                    && lines.get_level(trunk.line) == LineLevel::Clear =>
                {
                    self.queue_trunk(index)
                }
                _ => self.add_to_remote_batch(now, index),
            }
        }
        result
    }

    /// Returns the trunks by which `paths` reach `destinations`.
    pub fn select_trunks(
        &self,
        destinations: &Destinations,
        paths: Paths,
        lines: &Lines,
    ) -> SmallVec<[usize; 16]> {
        let mut indices = SmallVec::new();
        if paths.contains(Paths::MESH) {
            indices
                .extend(destinations.mesh_peers.iter().filter_map(|peer| self.find_index(*peer)));
        }
        for &site in destinations.remote_sites.iter().filter(|_| paths.is_all()) {
            indices.extend(self.select_ingresses(site, paths, lines));
        }
        indices
    }

    pub fn queue_signal(&mut self, index: usize, record: Record<'static>) {
        let signals = &mut self.trunks[index].pending_signals;
        if signals.len() < MAX_PENDING_SIGNAL_COUNT {
            signals.push_back(record);
            self.queue_trunk(index);
        }
    }

    pub fn queue_supervision_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        destinations: &Destinations,
        paths: Paths,
        lines: &Lines,
    ) {
        for index in self.select_trunks(destinations, paths, lines) {
            let records = &mut self.trunks[index].pending_supervision;
            if records.len() == MAX_PENDING_SUPERVISION_COUNT {
                records.pop_front();
            }
            records.push_back(*record);
            if lines.get_level(self.trunks[index].line) == LineLevel::Clear {
                self.supervision_batch_at.get_or_insert(now + SUPERVISION_BATCH_DELAY);
            } else {
                self.add_to_remote_batch(now, index);
            }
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
        if !std::mem::replace(&mut self.trunks[index].is_in_remote_batch, true) {
            self.remote_batch.push(index);
        }
    }

    fn select_ingresses(&self, site: SiteId, paths: Paths, lines: &Lines) -> SmallVec<[usize; 4]> {
        let ranking = self.rankings.get(&Some(site)).into_iter().flatten().copied();
        let is_healthy = |index: &usize| self.trunks[*index].is_healthy_ingress();
        let is_limited = |index: usize| lines.get_level(self.trunks[index].line) > LineLevel::Clear;
        let mut selected: SmallVec<_> =
            ranking.clone().filter(is_healthy).take(INGRESS_COUNT).collect();
        if selected.is_empty() {
            // Sending regardless makes speech resume at the instant that a partition heals.
            selected.extend(ranking.clone().take(INGRESS_COUNT));
            // The last relay of a site has no mesh, and so is never healthy.
            let substitutes =
                ranking.skip(INGRESS_COUNT).filter(|index| self.trunks[*index].is_up());
            selected.extend(substitutes.take(INGRESS_COUNT));
            // A site whose headsets are attached here has lost its relays, and not its line.
            let is_line_up = selected.iter().any(|index| self.trunks[*index].is_up());
            selected.retain(|index| {
                self.trunks[*index].is_up()
                    || !(lines.has_headsets(site) || is_line_up && is_limited(*index))
            });
            // A flood takes a line's trunks down too. The relay that was heard last is most likely to run.
            if !is_line_up && selected.iter().any(|index| is_limited(*index)) {
                selected.sort_by_key(|index| Reverse(self.trunks[*index].detector.last_received));
                selected.truncate(1);
            }
            return selected;
        }
        // A substitute may be the partner's ingress too, so a relay that needs one sends to both.
        let get_rank = |index: &usize| self.trunks[*index].ingress_rank;
        if is_limited(selected[0]) {
            selected.truncate(1);
        } else if get_rank(&selected[0]).is_exclusive {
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
        selected.extend(ranking.clone().take(INGRESS_COUNT).filter(is_degraded));
        for index in ranking.filter(|index| self.trunks[*index].heartbeat.requests_frames) {
            if self.trunks[index].is_up() && !selected.contains(&index) {
                selected.push(index);
            }
        }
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
        trunk.detector.schedule_keep_alive(now, trunk.heartbeat.requests_keep_alives);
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

    pub fn flush_overdue_frames(&mut self, now: LocalTime, lines: &Lines) {
        self.flush_mesh_frames(now);
        self.flush_remote_batch(now, lines);
        self.flush_supervision_batch(now);
    }

    fn flush_remote_batch(&mut self, now: LocalTime, lines: &Lines) {
        if now < self.remote_batch_at {
            return;
        }
        let mut interval = Duration::ZERO;
        while let Some(index) = self.remote_batch.pop() {
            let Some(trunk) = self.trunks.get_mut(index) else { continue };
            trunk.is_in_remote_batch = false;
            if lines.get_level(trunk.line) > LineLevel::Clear {
                interval = MAX_REMOTE_INTERVAL;
            }
            if trunk.has_pending_records() && !trunk.is_queued {
                interval += REMOTE_INTERVAL_PER_DATAGRAM;
                self.queue_trunk(index);
            }
        }
        self.remote_batch_at = now
            + if interval.is_zero() {
                interval
            } else {
                interval.clamp(MIN_REMOTE_INTERVAL, MAX_REMOTE_INTERVAL)
            };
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
