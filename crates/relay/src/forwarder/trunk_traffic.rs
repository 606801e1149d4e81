//! Datagrams to and from other relays.

use quayvox_protocol::datagram::{DatagramWriter, Delivery, Record};
use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::Heartbeat;

use super::{Forwarder, supervision};
use crate::worker::{Origin, Paths, StoredFrame, TrunkId};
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

        // Clock and heartbeat records precede the others.
        let mut records = opened.records.peekable();
        let mut heartbeat = None;
        while let Some(record) = records.next_if(|record| {
            !matches!(record, Ok(Record::Frame(_) | Record::Nack(_) | Record::Supervision(_)))
        }) {
            match record? {
                Record::Clock(echo) => link.clock.handle_echo(now, opened.sent_at, echo),
                Record::Extension { kind: Heartbeat::RECORD_KIND, body } if opened.is_newest => {
                    heartbeat = Some(Heartbeat::parse(body)?);
                }
                _ => {}
            }
        }
        let clock = link.clock.clone();
        let origin = match trunk.remote_site {
            Some(_) => Origin { paths: Paths::MESH, mesh_source: None, simultaneous_peer: None },
            None => Origin {
                paths: Paths::empty(),
                mesh_source: Some(id.node),
                simultaneous_peer: None,
            },
        };

        // An immediate reply brings a new or healed trunk up within one round trip.
        let mut needs_reply = opened.counter == 0;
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
        if needs_reply {
            self.trunks.queue_heartbeat(now, index);
        }
        if needs_reply || heartbeat.is_some() {
            self.report_trunk_changes(now, index);
        }

        for record in records {
            let frame = match record? {
                Record::Frame(frame) => frame,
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

    pub(super) fn poll_trunks(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let index = self.trunks.pop_queued_trunk()?;
            let trunk = &mut self.trunks.trunks[index];
            let mut writer = DatagramWriter::new(buffer);
            if std::mem::take(&mut trunk.needs_heartbeat)
                || trunk.detector.is_heartbeat_imminent(now)
            {
                trunk.detector.record_heartbeat_sent(now);
                if let Some(echo) = trunk.get_sending_link(now).clock.take_echo() {
                    writer.push(&Record::Clock(echo));
                }
                let heartbeat = Heartbeat {
                    revision: self.has_snapshot.then(|| self.snapshot.revision.into()),
                    is_current: self.readiness.is_current,
                    accepts_ingress: self.readiness.accepts_ingress && !self.liveness.has_lost_mesh,
                    has_lost_headsets: self.liveness.has_lost_headsets,
                    is_receiving: trunk.detector.is_receiving(),
                    requests_reply: trunk.detector.is_suspecting(now),
                    requests_fast_rate: trunk.detector.is_monitoring(now),
                };
                heartbeat.write_record(&mut writer);
            }
            let records = &mut trunk.pending_supervision;
            while records.pop_front_if(|record| record.write_record(&mut writer)).is_some() {}
            while trunk.pending_nacks.pop_front_if(|id| writer.push(&Record::Nack(*id))).is_some() {
            }
            let mut frame_count = 0;
            while let Some(&handle) = trunk.pending_frames.front() {
                // The peer may have sent its own copy while this one waited.
                let source = self.cache.get_entry(handle).and_then(|entry| entry.mesh_source);
                match self.cache.get_sendable(now, handle, &self.snapshot) {
                    _ if source == Some(trunk.id.node) => {}
                    Ok(frame)
                        if writer.push(&Record::Frame(frame.as_frame(now, Delivery::First))) =>
                    {
                        frame_count += 1;
                    }
                    Ok(_) => break,
                    Err(reason) => self.counters.count_drop(reason),
                }
                trunk.pending_frames.pop_front();
            }
            if writer.is_empty() {
                trunk.pending_copies.clear();
                continue;
            }
            let length = trunk.get_sending_link(now).seal(now, writer);
            let transmit = Transmit { destination: trunk.address, length };
            if !trunk.pending_frames.is_empty()
                || !trunk.pending_nacks.is_empty()
                || !trunk.pending_supervision.is_empty()
            {
                self.trunks.queue_trunk(index);
            } else if !trunk.pending_copies.is_empty() {
                trunk.pending_frames.append(&mut trunk.pending_copies);
                self.trunks.add_to_remote_batch(now, index);
            }
            self.counters.increment(Counter::TrunkDatagramsSent);
            self.counters.add(Counter::TrunkFramesSent, frame_count);
            self.counters.add(Counter::TrunkHeartbeatsSent, (frame_count == 0).into());
            return Some(transmit);
        }
    }
}
