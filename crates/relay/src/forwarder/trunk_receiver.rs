//! Opens datagrams from other relays, and handles the records that concern only their trunk.

use std::iter::Peekable;
use std::time::Duration;

use quayvox_protocol::datagram::{
    Deadline, FrameId, Header, HeaderCodec, LinkClock, PeerTime, Record, Records, Stamp,
    is_voice_datagram,
};
use quayvox_protocol::machine::{MAX_DATAGRAM_SIZE, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::trunk::{
    ENCAPSULATION_SIZE, EncapsulatedDatagram, Feedback, Heartbeat, Routing,
};
use quayvox_routing::{NodeId, Role, Topology};

use super::cache::FrameCache;
use super::line::Lines;
use super::session::SessionTable;
use super::trunk_table::{TrunkTable, get_recipient};
use crate::worker::{Condition, TrunkId};
use crate::{Counter, Counters, DropReason};

/// A trunk within a site carries second copies for this long after a lost datagram.
const COPY_DURATION: Duration = Duration::from_secs(10);
/// More lost datagrams in a row show an outage or a full socket, which copies would not repair.
const MAX_REPAIRABLE_GAP: u64 = 2;

/// What remains of a datagram after its clock, heartbeat and feedback records.
pub(super) struct TrunkDatagram<'a> {
    pub trunk_index: usize,
    pub clock: LinkClock,
    pub sent_at: PeerTime,
    pub records: Peekable<Records<'a>>,
    pub may_change_trunk_state: bool,
    /// No later datagram or handshake has arrived, and no other relay carried it.
    pub is_newest_direct: bool,
}

pub(super) struct TrunkReceiver<'a> {
    pub trunks: &'a mut TrunkTable,
    pub lines: &'a mut Lines,
    pub cache: &'a mut FrameCache,
    pub counters: &'a mut Counters,
    pub table: &'a SessionTable,
    pub topology: &'a Topology,
}

impl TrunkReceiver<'_> {
    /// Returns `None` for a datagram that this relay only carries to another.
    pub fn open_datagram<'a>(
        &mut self,
        now: LocalTime,
        id: TrunkId,
        datagram: &'a mut [u8],
    ) -> Result<Option<TrunkDatagram<'a>>, DropReason> {
        let index = self.trunks.find_index(id.node).ok_or(DropReason::UnknownSession)?;
        let trunk = &mut self.trunks.trunks[index];
        // Each connection has its own counters, so a counter orders no datagram of another.
        let has_current_keys = id.generation == trunk.id.generation;
        let is_superseded = !has_current_keys
            && (trunk.get_receiving_link(trunk.id.generation))
                .is_some_and(|link| link.get_received_count() > 0);
        let link = trunk.get_receiving_link(id.generation).ok_or(DropReason::UnknownSession)?;
        let expected_counter = link.get_expected_count();
        let opened = link.open(now, datagram)?;
        let is_newest = opened.is_newest && !is_superseded;
        let lost_count = opened.counter.saturating_sub(expected_counter);
        if let Some(datagram) = EncapsulatedDatagram::from_records(opened.records.clone()) {
            return self.carry_datagram(now, id.node, &datagram).map(|()| None);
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
                Record::Extension { kind: Heartbeat::RECORD_KIND, body } if is_newest => {
                    heartbeat = Some(Heartbeat::parse(body)?);
                }
                Record::Extension { kind: Feedback::RECORD_KIND, body } if is_newest => {
                    feedback = Some(Feedback::parse(body)?);
                }
                Record::Extension { kind: HeaderCodec::ACKNOWLEDGEMENT_KIND, body } => {
                    acknowledgements = Some(body);
                }
                _ => {}
            }
        }
        let clock = link.clock.clone();

        // An immediate reply brings a new or healed trunk up within one round trip.
        let mut needs_reply = opened.counter == 0;
        let was_receiving = trunk.detector.is_receiving() || !was_synchronized;
        needs_reply |= trunk.inbound_path.record_datagram(
            now,
            routing.via,
            heartbeat.is_some(),
            was_receiving,
        );
        if trunk.line.is_none()
            && trunk.is_up()
            && was_synchronized
            && (1..=MAX_REPAIRABLE_GAP).contains(&lost_count)
        {
            needs_reply |= trunk.needs_copies_until <= now;
            trunk.needs_copies_until = now + COPY_DURATION;
        }
        let was_stalled = trunk.detector.silence_condition > Condition::Running;
        if let Some(round_trip) = clock.get_best_round_trip() {
            needs_reply |= !trunk.detector.is_receiving();
            trunk.detector.record_datagram(now, round_trip);
        }
        if let Some(heartbeat) = heartbeat {
            needs_reply |= heartbeat.requests_fast_rate && trunk.detector.grant_fast_rate(now);
            needs_reply |= heartbeat.requests_reply;
            needs_reply |= heartbeat.requests_keep_alives && !trunk.heartbeat.requests_keep_alives;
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
        Ok(Some(TrunkDatagram {
            trunk_index: index,
            clock,
            sent_at: opened.sent_at,
            records,
            may_change_trunk_state: needs_reply || heartbeat.is_some() || was_stalled,
            is_newest_direct: is_newest && has_current_keys && routing.via.is_none(),
        }))
    }

    /// Passes on a datagram between two relays that do not reach each other. Only the first
    /// carrier may use a detour of its own, so no datagram loops.
    fn carry_datagram(
        &mut self,
        now: LocalTime,
        sender: NodeId,
        datagram: &EncapsulatedDatagram,
    ) -> Result<(), DropReason> {
        let relay = self.topology.nodes.get(&datagram.destination);
        let relay = relay.filter(|node| node.role == Role::Relay).ok_or(DropReason::NotRouted)?;
        if !is_voice_datagram(datagram.as_bytes()) {
            return Err(DropReason::Malformed);
        }
        self.counters.increment(Counter::DetourDatagramsCarried);
        let datagram = datagram.as_bytes();
        let Some(index) = self.trunks.find_index(relay.id) else {
            return self.trunks.sealed_datagrams.push_datagram(relay.address, datagram);
        };
        let origin = TrunkId::from_session_index(Header::parse(datagram)?.session.index);
        let via = self.trunks.trunks[index].via.filter(|via| {
            *via != sender
                && origin.is_some_and(|origin| origin.node == sender)
                && datagram.len() + ENCAPSULATION_SIZE <= MAX_DATAGRAM_SIZE
        });
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        buffer[..datagram.len()].copy_from_slice(datagram);
        let Transmit { destination, length } =
            self.trunks.route_datagram(now, (index, via), &mut buffer, datagram.len());
        self.trunks.sealed_datagrams.push_datagram(destination, &buffer[..length])
    }

    /// Queues one NACK for each missing frame that directly precedes `stamp`. `repair_age` is the
    /// age of `stamp`'s frame one round trip from now.
    pub fn request_missing_frames(
        &mut self,
        trunk_index: usize,
        stamp: &Stamp,
        repair_age: Duration,
    ) {
        for id in self.cache.iter_missing_predecessors(
            *stamp,
            Deadline::CrossSite.get_max_arrival_age().saturating_sub(repair_age),
        ) {
            self.trunks.queue_signal(trunk_index, Record::Nack(id));
        }
    }

    pub fn answer_nack(&mut self, trunk_index: usize, id: FrameId) -> Result<(), DropReason> {
        let handle = self.cache.find_cached(id).ok_or(DropReason::NotCached)?;
        let trunk = &self.trunks.trunks[trunk_index];
        if let Some((line, entry)) =
            self.lines.find_line(trunk.line).zip(self.cache.get_entry(handle))
        {
            let stamp = &entry.frame.stamp;
            let (_, class) = self.table.find_audience(&stamp.route).unwrap_or_default();
            if !line.admits_repair((stamp, get_recipient(trunk)), class) {
                return Err(DropReason::LineFull);
            }
        }
        self.trunks.queue_trunk(trunk_index);
        self.trunks.queue_frame(trunk_index, handle)
    }
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::datagram::{ClockEcho, DatagramWriter, Link, SessionAddress};
    use quayvox_protocol::transport::VoiceKeys;

    use super::*;
    use crate::worker::TrunkSetup;

    const NOW: LocalTime = LocalTime::MIN_START;

    fn create_link(generation: u8) -> Link {
        let keys = VoiceKeys { send: [generation; 16], receive: [generation; 16] };
        Link::new(&keys, SessionAddress::default())
    }

    /// Returns the peer's end of the new link.
    fn connect_peer(trunks: &mut TrunkTable, generation: u8) -> (TrunkId, Link) {
        let id = TrunkId { node: NodeId(2), generation };
        let setup = TrunkSetup {
            id,
            remote_site: None,
            ingress_rank: Default::default(),
            incarnation: 1,
            address: ([192, 0, 2, 1], generation.into()).into(),
            link: create_link(generation),
        };
        trunks.set_trunk(NOW, setup);
        (id, create_link(generation))
    }

    /// Returns whether the trunk has adopted the heartbeat, and whether it may follow its source.
    fn deliver_heartbeat(trunks: &mut TrunkTable, (id, link): &mut (TrunkId, Link)) -> [bool; 2] {
        let heartbeat = Heartbeat { accepts_ingress: true, ..Heartbeat::default() };
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        let mut writer = DatagramWriter::new(&mut buffer);
        let echo =
            ClockEcho { sent_at_micros: NOW.as_micros(), received_at_micros: NOW.as_micros() };
        writer.push(&Record::Clock(echo));
        heartbeat.write_record(&mut writer);
        let length = link.seal(NOW, writer);
        trunks.trunks[0].heartbeat = Heartbeat::default();
        let mut receiver = TrunkReceiver {
            trunks,
            lines: &mut Lines::default(),
            cache: &mut FrameCache::default(),
            counters: &mut Counters::default(),
            table: &SessionTable::default(),
            topology: &Topology::default(),
        };
        let datagram = receiver.open_datagram(NOW, *id, &mut buffer[..length]).unwrap().unwrap();
        [trunks.trunks[0].heartbeat.accepts_ingress, datagram.is_newest_direct]
    }

    #[test]
    fn a_delayed_datagram_under_previous_keys_overrides_nothing_newer() {
        let trunks = &mut TrunkTable::default();
        let mut previous = connect_peer(trunks, 1);
        assert_eq!(deliver_heartbeat(trunks, &mut previous), [true, true]);
        let mut current = connect_peer(trunks, 2);
        assert_eq!(deliver_heartbeat(trunks, &mut previous), [true, false]);
        assert_eq!(deliver_heartbeat(trunks, &mut current), [true, true]);
        assert_eq!(deliver_heartbeat(trunks, &mut previous), [false, false]);
    }
}
