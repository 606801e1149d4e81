//! The path of a received frame: gate, cache, listeners, other forwarders and trunks.

use std::net::SocketAddr;

use quayvox_protocol::datagram::{
    Deadline, Delivery, FrameId, HeaderCodec, Record, Stamp, SupervisionRecord,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::Verdict;
use smallvec::SmallVec;

use super::cache::FrameHandle;
use super::held_frames::HeldFrame;
use super::hold::FrameTiming;
use super::load::LoadLevel;
use super::remote_listeners::{RemoteAdmission, find_group};
use super::scheduler::TrafficClass;
use super::session::{Listener, Pending, find_audience};
use super::trunk_receiver::{TrunkDatagram, TrunkReceiver};
use super::trunk_table::OutgoingFrame;
use super::{Forwarder, supervision};
use crate::DropReason;
use crate::worker::{
    Condition, LineLevel, Observation, Origin, Paths, SpeechClass, StoredFrame, TRUNK_WORKER,
    Transfer, TrunkId,
};

/// A talker who is left out is told so for one in this many frames.
pub(super) const NOT_FORWARDED_INTERVAL: u32 = 16;

impl Forwarder {
    pub(super) fn receive_from_trunk(
        &mut self,
        now: LocalTime,
        (id, source): (TrunkId, SocketAddr),
        datagram: &mut [u8],
    ) -> Result<(), DropReason> {
        let Some(datagram) = self.create_trunk_receiver().open_datagram(now, id, datagram)? else {
            return Ok(());
        };
        let TrunkDatagram { trunk_index: index, clock, sent_at, records, .. } = datagram;
        if datagram.is_newest_direct && self.trunks.trunks[index].follow_source(now, source) {
            self.trunks.queue_heartbeat(now, index);
            self.observations.push_back(Observation::TrunkRoamed(id.node, source));
        }
        let origin = match self.trunks.trunks[index].remote_site {
            // Other sites send to each relay that has lost its mesh.
            Some(_) => Origin {
                paths: Paths::MESH,
                is_second_copy: self.liveness.has_lost_mesh,
                ..Origin::default()
            },
            None => Origin { mesh_source: Some(id.node), ..Origin::default() },
        };
        if datagram.may_change_trunk_state {
            self.report_trunk_changes(now, index);
        }
        for record in records {
            let frame = match record? {
                Record::Frame(frame) => frame,
                Record::Extension { kind, body } if HeaderCodec::FRAME_KINDS.contains(&kind) => {
                    let headers = &mut self.trunks.trunks[index].headers;
                    let Some(frame) = headers.read_frame(kind, body)? else {
                        self.counters.count_drop(DropReason::Malformed);
                        continue;
                    };
                    frame
                }
                Record::Nack(id) => {
                    let result = self.create_trunk_receiver().answer_nack(index, id);
                    self.counters.count_error(result);
                    continue;
                }
                Record::Supervision(body) => {
                    let result = supervision::receive_record(&clock, now, sent_at, body).and_then(
                        |record| self.accept_supervision_record(now, &record, origin, true),
                    );
                    self.counters.count_error(result);
                    continue;
                }
                Record::NotForwarded(id) => {
                    self.accept_shed_notice(now, id, origin.paths, true);
                    continue;
                }
                _ => continue,
            };
            if origin.mesh_source.is_none() {
                self.liveness.is_ingress = true;
            }
            let result =
                super::estimate_capture_time(&clock, now, sent_at, frame.age).and_then(|capture| {
                    let cached = self.cache.find_cached(frame.stamp.get_id());
                    self.accept_frame(
                        now,
                        &StoredFrame::new(&frame, capture),
                        cached,
                        origin,
                        true,
                    )?;
                    if origin.mesh_source.is_none()
                        && let Some(round_trip) = clock.get_best_round_trip()
                    {
                        self.create_trunk_receiver().request_missing_frames(
                            index,
                            &frame.stamp,
                            now - capture.estimate + round_trip,
                        );
                    }
                    Ok(())
                });
            self.counters.count_frame(result);
        }
        Ok(())
    }

    fn create_trunk_receiver(&mut self) -> TrunkReceiver<'_> {
        let Self { trunks, lines, cache, counters, table, snapshot, .. } = self;
        TrunkReceiver { trunks, lines, cache, counters, table, topology: &snapshot.topology }
    }

    /// Forwards `frame` to each destination that has not had it. `cached` is the result of
    /// `find_cached`. `is_from_network` is false if another forwarder has already shared it.
    pub(super) fn accept_frame(
        &mut self,
        now: LocalTime,
        frame: &StoredFrame,
        cached: Option<FrameHandle>,
        origin: Origin,
        is_from_network: bool,
    ) -> Result<(), DropReason> {
        if let Some(handle) = cached {
            self.propagate_frame(now, handle, origin, is_from_network, false);
            return Err(DropReason::Duplicate);
        }
        match self.cache.check_talker(&frame.stamp, &self.snapshot) {
            Verdict::Deny(_) => Err(DropReason::NotRouted),
            Verdict::Hold => self.held_frames.push_frame(
                now,
                HeldFrame { frame: *frame, origin, is_from_network },
                &mut self.counters,
            ),
            Verdict::Pass => {
                if self.tap.is_enabled()
                    && self.table.user_sessions.contains_key(&frame.stamp.route.talker)
                {
                    self.tap.copy_frame(now, frame, &self.snapshot);
                }
                if let Some(channel) = self.table.channels.get_mut(&frame.stamp.route.channel)
                    && !channel.destinations.is_priority()
                    && !channel.talker_limiter.admit_frame(
                        now,
                        &frame.stamp,
                        frame.capture.estimate,
                    )
                {
                    return Err(DropReason::TalkerLimit);
                }
                let handle = self.cache.insert(now, frame, self.snapshot.revision)?;
                self.liveness.schedule_sweep(now);
                self.queue_for_listeners(now, frame, handle, origin.mesh_source.is_some());
                self.propagate_frame(now, handle, origin, is_from_network, true);
                Ok(())
            }
        }
    }

    /// Stores `record`, and passes it on along the paths that its sender's frames take.
    pub(super) fn accept_supervision_record(
        &mut self,
        now: LocalTime,
        record: &SupervisionRecord,
        origin: Origin,
        is_from_network: bool,
    ) -> Result<(), DropReason> {
        let is_recent_departure =
            self.supervision.insert_record(now, record, origin.paths, &self.snapshot)?;
        if is_recent_departure && is_from_network {
            let (user, device_tag) = (record.route.talker, record.stream.get_device_tag());
            self.observations.push_back(Observation::HeadsetDeparted(user, device_tag, record.run));
        }
        let Some(channel) = self.table.channels.get(&record.route.channel) else { return Ok(()) };
        // Above `MAX_SUPERVISED_HEADSETS`, no headset asks for records.
        if is_recent_departure {
            for &index in &channel.listeners {
                let listener = &mut self.table.listeners[index as usize];
                if listener.user == record.route.talker {
                    continue;
                }
                self.supervision.queue_departure(index, record);
                if !listener.pending.contains(&Pending::Supervision) {
                    let (class, reply) = (TrafficClass::Signalling, Pending::Supervision);
                    let result = self.scheduler.push_record(now, class, (index, listener), reply);
                    self.counters.count_error(result);
                }
            }
        }
        if self.worker_index == TRUNK_WORKER {
            self.trunks.queue_supervision_record(
                now,
                record,
                &channel.destinations,
                origin.paths,
                &self.lines,
            );
        }
        if is_from_network {
            self.share_transfer(
                channel.destinations.worker_mask,
                Transfer::Supervision(*record, origin),
            );
        }
        Ok(())
    }

    /// Tells the talker of a frame that a listener does not get it, if the talker is attached here.
    /// Otherwise passes the notice along `paths`, and if `is_from_network` to other forwarders.
    pub(super) fn accept_shed_notice(
        &mut self,
        now: LocalTime,
        id: FrameId,
        paths: Paths,
        is_from_network: bool,
    ) {
        let Some(channel_id) = self.cache.find_channel(id) else { return };
        let mut indices = self.table.user_sessions.get(&id.talker).into_iter().flatten().copied();
        let is_talking = |index: &u32| {
            let activity = self.table.activities[*index as usize].as_ref();
            activity.is_some_and(|activity| activity.state.talk_channel == Some(channel_id))
        };
        if let Some(index) = indices.find(is_talking) {
            let listener = (index, &mut self.table.listeners[index as usize]);
            let result = self.scheduler.push_record(
                now,
                TrafficClass::Signalling,
                listener,
                Pending::NotForwarded(id),
            );
            return self.counters.count_error(result);
        }
        let Some(channel) = self.table.channels.get(&channel_id) else { return };
        if self.worker_index == TRUNK_WORKER {
            for index in self.trunks.select_trunks(&channel.destinations, paths, &self.lines) {
                self.trunks.queue_signal(index, Record::NotForwarded(id));
            }
        }
        if is_from_network {
            self.share_transfer(channel.destinations.worker_mask, Transfer::ShedNotice(id, paths));
        }
    }

    /// Sends `transfer` to the trunk worker and to the forwarders in `worker_mask`, except this one.
    fn share_transfer(&mut self, worker_mask: u64, transfer: Transfer) {
        let worker_mask = (worker_mask | 1 << TRUNK_WORKER) & !(1 << self.worker_index);
        let others = crate::worker::iter_worker_indices(worker_mask);
        self.transfers.extend(others.map(|worker_index| (worker_index, transfer)));
    }

    fn report_shed_frame(&mut self, now: LocalTime, stamp: &Stamp) {
        // The talker's session counts as talking from the second frame.
        if stamp.burst_index == 1 || stamp.sequence.is_multiple_of(NOT_FORWARDED_INTERVAL) {
            self.accept_shed_notice(now, stamp.get_id(), Paths::all(), true);
        }
    }

    pub(super) fn retry_held_frames(&mut self, now: LocalTime) {
        for HeldFrame { frame, origin, is_from_network } in self.held_frames.take_frames() {
            let result = if frame.capture.is_expired(now) {
                Err(DropReason::NotRouted)
            } else {
                let cached = self.cache.find_cached(frame.stamp.get_id());
                self.accept_frame(now, &frame, cached, origin, is_from_network)
            };
            self.counters.count_error(result);
        }
    }

    fn queue_for_listeners(
        &mut self,
        now: LocalTime,
        frame: &StoredFrame,
        handle: FrameHandle,
        is_from_mesh: bool,
    ) {
        let route = &frame.stamp.route;
        let audience = find_audience(&self.table.channels, &self.table.user_sessions, route);
        let Some((indices, speech_class)) = audience else { return };
        let is_priority = speech_class > SpeechClass::Ordinary;
        let class = TrafficClass::from_fan_out(indices.len(), is_priority);
        let level = self.scheduler.get_load_level(now);
        // No NACK timer covers the first frame of a burst, so its copies are its repair.
        let has_capacity = level == LoadLevel::Normal
            || (is_priority && frame.stamp.burst_index == 0 && level.permits_repair(true));
        let deadline = Deadline::from_sites(frame.stamp.site, self.site);
        let mut timing = FrameTiming::new(now, frame, deadline, speech_class);
        let routed_frame_count = self.cache.advance_burst(handle, &frame.stamp);

        self.standby_log.remove_old_records(now);
        let mut talker_indices = SmallVec::<[u32; 2]>::new();
        let (mut remote_admission, mut is_shed) = (None, false);
        for &index in indices {
            let line_level = self.table.listeners[index as usize].remote_site.map_or(
                Some(LineLevel::Clear),
                |site| {
                    let sessions = (indices, &self.table.listeners[..]);
                    remote_admission
                        .get_or_insert_with(|| {
                            RemoteAdmission::new(
                                now,
                                (frame, speech_class),
                                sessions,
                                &mut self.lines,
                            )
                        })
                        .get_level(site, find_group(index, indices.len()))
                },
            );
            let listener = &mut self.table.listeners[index as usize];
            self.slack.record_frame(now, listener.hold_planner.get_slack(now, &timing));
            if is_priority {
                listener.priority_speech_until = now + Deadline::CrossSite.get_duration();
            }
            if !route.addresses_listener(listener.user, true) {
                talker_indices.push(index);
                continue;
            }
            if route.channel.is_emergency() {
                let floor = listener.emergency_floor.get_or_insert_default();
                if !floor.admit_frame(now, &frame.stamp, listener.user) {
                    self.counters.count_drop(DropReason::TalkerLimit);
                    continue;
                }
            }
            if let Some(limiter) = listener.talker_limiter.as_mut().filter(|_| !is_priority)
                && !limiter.admit_frame(now, &frame.stamp, frame.capture.estimate)
            {
                self.counters.count_drop(DropReason::TalkerLimit);
                is_shed |= listener.is_primary;
                continue;
            }
            let condition = (listener.partner.filter(|_| !listener.is_primary))
                .map_or(Condition::Running, |partner| self.partners.check_condition(now, partner));
            let delivery = if listener.is_primary {
                listener.routed_frame_count =
                    listener.routed_frame_count.wrapping_add(routed_frame_count);
                Delivery::First
            } else if self.cover_policy.should_cover(now, condition, listener, &self.scheduler) {
                Delivery::Takeover
            } else {
                Delivery::Second
            };
            let required_count = u8::from(delivery != Delivery::Second);
            let Some(line_level) = line_level else {
                if required_count > 0 {
                    self.counters.count_drop(DropReason::LineFull);
                    is_shed = true;
                }
                continue;
            };
            timing.is_line_limited = line_level > LineLevel::Clear;
            if required_count > 0
                && !timing.is_line_limited
                && self.scheduler.permits_repair(now, listener)
            {
                let result = self.backups.copy_frame(now, index, handle, frame.stamp.burst_index);
                self.counters.count_error(result);
            }
            let copy_count = if has_capacity && !timing.is_line_limited {
                required_count.max(count_requested_copies(listener, frame.stamp.burst_index))
            } else {
                required_count
            };
            if copy_count == 0 && listener.remote_site.is_none() {
                let held_until = listener.hold_planner.plan_hold(now, &timing, None);
                self.standby_log.push_frame(index, handle, held_until.unwrap_or(now));
            }
            for copy_index in 0..copy_count {
                let listener = (index, &mut *listener);
                self.counters.count_error(if copy_index < required_count {
                    let record = Pending::Frame(handle, delivery);
                    self.scheduler.push_frame(now, class, listener, record, &timing)
                } else {
                    let record = Pending::Frame(handle, Delivery::Second);
                    self.scheduler.push_record(now, TrafficClass::Copy, listener, record)
                });
            }
        }
        for index in talker_indices {
            self.await_next_frame(now, index, frame, is_from_mesh);
        }
        if is_shed {
            self.report_shed_frame(now, &frame.stamp);
        }
    }

    /// Passes a cached frame to other forwarders, and to the trunk paths that have not had it.
    fn propagate_frame(
        &mut self,
        now: LocalTime,
        handle: FrameHandle,
        mut origin: Origin,
        is_from_network: bool,
        is_new: bool,
    ) {
        // A limited line carries only the primary's copy, so that relay also sends what it missed on
        // the uplink and got from the standby.
        if origin.mesh_source.is_some() && is_new && is_from_network {
            origin.paths = self.cache.get_export_paths(handle);
        } else if !origin.is_second_copy
            && !(origin.paths - Paths::MESH).is_empty()
            && origin.mesh_source.is_none()
        {
            self.cache.record_export(handle, origin.paths - Paths::MESH);
        }
        let Some(entry) = self.cache.get_entry(handle) else { return };
        let paths = origin.paths - entry.sent_paths;
        entry.sent_paths |= paths;
        entry.mesh_source = entry.mesh_source.or(origin.mesh_source);
        if paths.is_empty() && !is_new {
            return;
        }
        let Some(channel) = self.table.channels.get(&entry.frame.stamp.route.channel) else {
            return;
        };
        let destinations = &channel.destinations;
        let origin = Origin { paths, mesh_source: entry.mesh_source, ..origin };
        let mut mesh_peers = destinations
            .mesh_peers
            .iter()
            .copied()
            .filter(|peer| paths.contains(Paths::MESH) && Some(*peer) != origin.mesh_source);
        let has_ingress_path = !(paths - Paths::MESH).is_empty();
        let remote_sites = if has_ingress_path { &destinations.remote_sites[..] } else { &[] };

        let mut worker_mask = if is_new { destinations.worker_mask } else { 0 };
        let mut is_shed = false;
        if self.worker_index == TRUNK_WORKER {
            let (class, is_second_copy) = (destinations.class, origin.is_second_copy);
            let frame = OutgoingFrame { handle, frame: &entry.frame, class, is_second_copy };
            let mut count_result = |result| {
                is_shed |= result == Err(DropReason::LineFull);
                self.counters.count_error(result);
            };
            // A frame from another site has a later deadline, and one that a peer has already
            // copied within the site, or gets from the talker at the same time, is only a backup.
            let is_urgent = has_ingress_path && origin.mesh_source.is_none();
            for peer in mesh_peers {
                let is_urgent = is_urgent && Some(peer) != origin.simultaneous_peer;
                count_result(self.trunks.queue_for_mesh_peer(
                    now,
                    peer,
                    frame,
                    is_urgent,
                    &mut self.lines,
                ));
            }
            for &site in remote_sites {
                count_result(self.trunks.queue_for_site(
                    now,
                    site,
                    paths,
                    frame,
                    &mut self.lines,
                    &mut self.slack,
                ));
            }
        } else if mesh_peers.next().is_some() || !remote_sites.is_empty() {
            worker_mask |= 1 << TRUNK_WORKER;
        }
        if is_from_network {
            for worker_index in
                crate::worker::iter_worker_indices(worker_mask & !(1 << self.worker_index))
            {
                let (frame, is_priority) = (entry.frame, destinations.is_priority());
                self.transfers
                    .push_back((worker_index, Transfer::Frame { frame, origin, is_priority }));
            }
        }
        if is_shed {
            let stamp = entry.frame.stamp;
            self.report_shed_frame(now, &stamp);
        }
    }
}

/// Returns how many datagrams of this relay the listener's repair policy requests for one frame.
fn count_requested_copies(listener: &Listener, burst_index: u8) -> u8 {
    let is_start = burst_index < listener.start_frame_count;
    if !is_start && !listener.is_mirror {
        return 0;
    }
    1 + u8::from(is_start && burst_index == 0) + u8::from(listener.is_single_homed)
}
