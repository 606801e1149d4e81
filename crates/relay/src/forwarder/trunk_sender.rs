//! Builds the datagrams to other relays.

use quayvox_protocol::datagram::{ClockEcho, DatagramWriter, Delivery, Record};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{ENCAPSULATION_SIZE, Heartbeat, Routing};
use quayvox_routing::Snapshot;

use super::cache::FrameCache;
use super::line::Lines;
use super::stall_monitor::SHORT_MAX_SILENCE;
use super::trunk_table::TrunkTable;
use crate::worker::{Condition, LineLevel};
use crate::{Counter, Counters};

pub(super) struct TrunkSender<'a> {
    pub trunks: &'a mut TrunkTable,
    pub lines: &'a mut Lines,
    pub cache: &'a mut FrameCache,
    pub counters: &'a mut Counters,
    pub snapshot: &'a Snapshot,
    /// The fields that are the same in the heartbeats of all trunks.
    pub own_state: Heartbeat,
}

impl TrunkSender<'_> {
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

    pub fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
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
                    is_receiving: trunk.detector.is_receiving(),
                    requests_reply: trunk.detector.is_suspecting(now),
                    requests_fast_rate: trunk.detector.is_monitoring(now),
                    requests_keep_alives: now < trunk.detector.watched_until,
                    requests_feedback: line
                        .as_ref()
                        .is_some_and(|line| line.get_level() > LineLevel::Clear),
                    requests_copies: now < trunk.needs_copies_until,
                    detour: trunk.inbound_path.via.map(|node| node.0),
                    covers_stall: trunk.detector.silence_condition > Condition::Running,
                    max_silence_millis: match trunk.heartbeat.requests_copies {
                        true => SHORT_MAX_SILENCE.as_millis() as u32,
                        false => self.own_state.max_silence_millis,
                    },
                    ..self.own_state
                };
                trunk.announced_max_silence = heartbeat.get_max_silence();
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
            let sends_keep_alives = trunk.heartbeat.requests_keep_alives && !is_limited;
            trunk.detector.schedule_keep_alive(now, sends_keep_alives);
            let records = &mut trunk.pending_supervision;
            while records.pop_front_if(|record| record.write_record(&mut writer)).is_some() {}
            while trunk.pending_signals.pop_front_if(|record| writer.push(record)).is_some() {}
            let mut frame_count = 0;
            while let Some(&handle) = trunk.pending_frames.front() {
                // The peer may have sent its own copy while this one waited.
                let source = self.cache.get_entry(handle).and_then(|entry| entry.mesh_source);
                match self.cache.get_sendable(now, handle, self.snapshot) {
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
            trunk.last_sent = now;
            let length = trunk.get_sending_link(now).seal(now, writer);
            if needs_padding || trunk.has_pending_records() {
                self.trunks.queue_trunk(index);
            } else if !trunk.pending_copies.is_empty() {
                trunk.pending_frames.append(&mut trunk.pending_copies);
                if trunk.line.is_some() {
                    self.trunks.add_to_remote_batch(now, index);
                } else {
                    self.trunks.queue_trunk(index);
                }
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
