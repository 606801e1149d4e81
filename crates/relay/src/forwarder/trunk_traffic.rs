//! Datagrams to and from other relays.

use quayvox_protocol::datagram::{
    ClockEcho, DatagramWriter, Delivery, HeaderCodec, Record, is_voice_datagram,
};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{
    ENCAPSULATION_SIZE, EncapsulatedDatagram, Feedback, Heartbeat, Routing,
};
use quayvox_routing::Role;

use super::{Forwarder, supervision};
use crate::worker::{LineLevel, Origin, Paths, StoredFrame, TrunkId};
use crate::{Counter, DropReason};

impl Forwarder {
    pub(super) fn receive_from_trunk(
        &mut self,
        now: LocalTime,
        id: TrunkId,
        datagram: &mut [u8],
    ) -> Result<(), DropReason> {
        let index = self.trunks.find_index(id.node).ok_or(DropReason::UnknownSession)?;
        let trunk = &mut self.trunks.trunks[index];
        let link = trunk.get_receiving_link(id.generation).ok_or(DropReason::UnknownSession)?;
        let opened = link.open(now, datagram)?;
        if let Some(datagram) = EncapsulatedDatagram::from_records(opened.records.clone()) {
            return self.carry_datagram(&datagram);
        }
        let routing = Routing::from_records(opened.records.clone())?;
        let was_synchronized = link.clock.is_synchronized();

        // Clock, heartbeat and feedback records precede the others.
        let mut records = opened.records.peekable();
        let (mut heartbeat, mut feedback, mut acknowledgements) = (None, None, None);
        while let Some(record) = records.next_if(|record| {
            if let Ok(Record::Extension { kind, .. }) = record {
                return !HeaderCodec::FRAME_KINDS.contains(kind);
            }
            !matches!(
                record,
                Ok(Record::Frame(_)
                    | Record::Nack(_)
                    | Record::NotForwarded(_)
                    | Record::Padding(_)
                    | Record::Supervision(_))
            )
        }) {
            match record? {
                Record::Clock(echo) => link.clock.handle_echo(now, opened.sent_at, echo),
                Record::Extension { kind: Heartbeat::RECORD_KIND, body } if opened.is_newest => {
                    heartbeat = Some(Heartbeat::parse(body)?);
                }
                Record::Extension { kind: Feedback::RECORD_KIND, body } if opened.is_newest => {
                    feedback = Some(Feedback::parse(body)?);
                }
                Record::Extension { kind: HeaderCodec::ACKNOWLEDGEMENT_KIND, body } => {
                    acknowledgements = Some(body);
                }
                _ => {}
            }
        }
        let clock = link.clock.clone();
        let origin = match trunk.remote_site {
            // Other sites send to each relay that has lost its mesh.
            Some(_) => Origin {
                paths: Paths::MESH,
                is_second_copy: self.liveness.has_lost_mesh,
                ..Origin::default()
            },
            None => Origin { mesh_source: Some(id.node), ..Origin::default() },
        };

        // An immediate reply brings a new or healed trunk up within one round trip.
        let mut needs_reply = opened.counter == 0;
        let was_receiving = trunk.detector.is_receiving() || !was_synchronized;
        needs_reply |= trunk.inbound_path.record_datagram(
            now,
            routing.via,
            heartbeat.is_some(),
            was_receiving,
        );
        if let Some(round_trip) = clock.get_best_round_trip() {
            needs_reply |= !trunk.detector.is_receiving();
            trunk.detector.record_datagram(now, round_trip);
        }
        if let Some(heartbeat) = heartbeat {
            needs_reply |= heartbeat.requests_fast_rate && trunk.detector.grant_fast_rate(now);
            needs_reply |= heartbeat.requests_reply;
            needs_reply |= !heartbeat.is_receiving && trunk.detector.is_receiving();
            trunk.heartbeat = heartbeat;
        }
        if let Some(body) = acknowledgements {
            trunk.headers.read_acknowledgements(body);
        }
        if !routing.is_probe {
            trunk.feedback.record_arrival(now, opened.sent_at);
        }
        if let Some(feedback) = feedback {
            let line = self.lines.find_line(trunk.line);
            let valid_from = line.as_ref().map(|line| line.get_rebase_time()).unwrap_or_default();
            let sample = trunk.feedback.convert_feedback(now, feedback, valid_from);
            if let Some(line) = line {
                line.record_sample(now, sample);
            }
        }
        if trunk.heartbeat.requests_feedback && records.peek().is_some() {
            self.trunks.add_to_remote_batch(now, index);
        }
        if needs_reply {
            self.trunks.queue_heartbeat(now, index);
        }
        if needs_reply || heartbeat.is_some() {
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
                    let result = self.answer_trunk_nack(index, id);
                    self.counters.count_error(result);
                    continue;
                }
                Record::Supervision(body) => {
                    let result = supervision::receive_record(&clock, now, opened.sent_at, body)
                        .and_then(|record| {
                            self.accept_supervision_record(now, &record, origin, true)
                        });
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
            let result = super::estimate_capture_time(&clock, now, opened.sent_at, frame.age)
                .and_then(|capture| {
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
                        self.request_missing_frames(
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

    /// Passes on a datagram between two relays that do not reach each other.
    fn carry_datagram(&mut self, datagram: &EncapsulatedDatagram) -> Result<(), DropReason> {
        let relay = self.snapshot.topology.nodes.get(&datagram.destination);
        let relay = relay.filter(|node| node.role == Role::Relay).ok_or(DropReason::NotRouted)?;
        if !is_voice_datagram(datagram.as_bytes()) {
            return Err(DropReason::Malformed);
        }
        let trunk = self.trunks.find_index(relay.id).map(|index| &self.trunks.trunks[index]);
        let address = trunk.map_or(relay.address, |trunk| trunk.address);
        self.counters.increment(Counter::DetourDatagramsCarried);
        self.trunks.sealed_datagrams.push_datagram(address, datagram.as_bytes())
    }

    /// Repeats a heartbeat on another path: directly while the trunk with `index` takes a detour,
    /// and through a third relay while it is down.
    fn queue_probe(
        &mut self,
        now: LocalTime,
        index: usize,
        (heartbeat, echo): (Heartbeat, Option<ClockEcho>),
    ) {
        let trunk = &self.trunks.trunks[index];
        let via = match trunk.via {
            Some(_) => None,
            None if trunk.is_up() => return,
            None => match self.trunks.choose_detour_candidate(now, index) {
                None => return,
                candidate => candidate,
            },
        };
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        let mut writer = DatagramWriter::new(&mut buffer);
        Routing { via, is_probe: true }.write_record(&mut writer);
        write_heartbeat(&mut writer, (heartbeat, echo));
        let length = self.trunks.trunks[index].get_sending_link(now).seal(now, writer);
        let Transmit { destination, length } =
            self.trunks.route_datagram(now, (index, via), &mut buffer, length);
        let result = self.trunks.sealed_datagrams.push_datagram(destination, &buffer[..length]);
        self.counters.count_error(result);
    }

    pub(super) fn poll_trunks(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        if let Some(transmit) = self.trunks.sealed_datagrams.pop_datagram(buffer) {
            self.counters.increment(Counter::TrunkDatagramsSent);
            return Some(transmit);
        }
        loop {
            let index = self.trunks.pop_queued_trunk()?;
            let trunk = &mut self.trunks.trunks[index];
            trunk.detector.is_peer_stopped = !trunk.is_up()
                && trunk.remote_site.is_some_and(|site| self.lines.has_headsets(site));
            let (via, line) = (trunk.via, self.lines.find_line(trunk.line));
            let mut writer =
                DatagramWriter::with_reserve(buffer, via.map_or(0, |_| ENCAPSULATION_SIZE));
            Routing { via, is_probe: false }.write_record(&mut writer);
            let (prefix_size, mut sent_heartbeat) = (writer.len(), None);
            if std::mem::take(&mut trunk.needs_heartbeat)
                || trunk.detector.is_heartbeat_imminent(now)
            {
                trunk.detector.record_heartbeat_sent(now);
                let heartbeat = Heartbeat {
                    revision: self.has_snapshot.then(|| self.snapshot.revision.into()),
                    is_current: self.readiness.is_current,
                    accepts_ingress: self.readiness.accepts_ingress && !self.liveness.has_lost_mesh,
                    has_lost_headsets: self.liveness.has_lost_headsets,
                    is_receiving: trunk.detector.is_receiving(),
                    requests_reply: trunk.detector.is_suspecting(now),
                    requests_fast_rate: trunk.detector.is_monitoring(now),
                    requests_feedback: line
                        .as_ref()
                        .is_some_and(|line| line.get_level() > LineLevel::Clear),
                    detour: trunk.inbound_path.via.map(|node| node.0),
                };
                let echo = trunk.get_sending_link(now).clock.take_echo();
                write_heartbeat(&mut writer, *sent_heartbeat.insert((heartbeat, echo)));
            }
            let crosses_line = trunk.remote_site.is_some() || trunk.inbound_path.via.is_some();
            if (trunk.heartbeat.requests_feedback || crosses_line)
                && let Some(feedback) =
                    trunk.feedback.take_feedback(now, trunk.heartbeat.requests_feedback)
            {
                feedback.write_record(&mut writer);
                if trunk.heartbeat.requests_feedback {
                    trunk.headers.write_acknowledgements(&mut writer);
                }
            }
            let is_limited = line.as_ref().is_some_and(|line| line.get_level() > LineLevel::Clear);
            let records = &mut trunk.pending_supervision;
            while records.pop_front_if(|record| record.write_record(&mut writer)).is_some() {}
            while trunk.pending_signals.pop_front_if(|record| writer.push(record)).is_some() {}
            let mut frame_count = 0;
            while let Some(&handle) = trunk.pending_frames.front() {
                // The peer may have sent its own copy while this one waited.
                let source = self.cache.get_entry(handle).and_then(|entry| entry.mesh_source);
                match self.cache.get_sendable(now, handle, &self.snapshot) {
                    _ if source == Some(trunk.id.node) => {}
                    Ok(frame)
                        if trunk.headers.write_frame(
                            &mut writer,
                            frame.as_frame(now, Delivery::First),
                            is_limited,
                        ) =>
                    {
                        frame_count += 1;
                    }
                    Ok(_) => break,
                    Err(reason) => self.counters.count_drop(reason),
                }
                trunk.pending_frames.pop_front();
            }
            if writer.len() == prefix_size && line.as_ref().is_none_or(|line| !line.needs_padding())
            {
                trunk.pending_copies.clear();
                continue;
            }
            let needs_padding = line.is_some_and(|line| {
                line.finish_datagram(now, &mut writer);
                line.needs_padding()
            });
            trunk.feedback.record_departure(now);
            let length = trunk.get_sending_link(now).seal(now, writer);
            if needs_padding || trunk.has_pending_records() {
                self.trunks.queue_trunk(index);
            } else if !trunk.pending_copies.is_empty() {
                trunk.pending_frames.append(&mut trunk.pending_copies);
                self.trunks.add_to_remote_batch(now, index);
            }
            self.counters.increment(Counter::TrunkDatagramsSent);
            self.counters.add(Counter::TrunkFramesSent, frame_count);
            self.counters.add(Counter::TrunkHeartbeatsSent, (frame_count == 0).into());
            if let Some(heartbeat) = sent_heartbeat {
                self.queue_probe(now, index, heartbeat);
            }
            return Some(self.trunks.route_datagram(now, (index, via), buffer, length));
        }
    }
}

fn write_heartbeat(
    writer: &mut DatagramWriter<'_>,
    (heartbeat, echo): (Heartbeat, Option<ClockEcho>),
) {
    if let Some(echo) = echo {
        writer.push(&Record::Clock(echo));
    }
    heartbeat.write_record(writer);
}
