//! A mock headset. It runs no gate and removes no duplicate, so it shows what relays send.

use std::collections::{BTreeMap, VecDeque};

use quayvox_protocol::access::{Alert, Reachability, RefusalReason, RelayMessage};
use quayvox_protocol::datagram::*;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::signing::SignedRights;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{ConnectionId, VoiceKeys};
use quayvox_routing::{NodeId, Topology, UserId, View};

#[derive(Clone, Copy, Debug)]
pub struct ReceivedFrame {
    pub relay: NodeId,
    pub stamp: Stamp,
    pub delivery: Delivery,
    /// The position of its datagram among all that the cluster delivered.
    pub datagram_index: u64,
}

#[derive(Default)]
pub struct MockHeadset {
    pub user: UserId,
    /// The primary, then the standby.
    pub relays: Vec<NodeId>,
    pub connections: BTreeMap<NodeId, ConnectionId>,
    pub links: BTreeMap<NodeId, Link>,
    pub outbox: VecDeque<(NodeId, Vec<u8>)>,
    pub policy: RepairPolicy,
    pub next_sequence: u32,
    pub view: Option<View>,
    pub rights: Option<SignedRights>,
    pub topologies: Vec<Topology>,
    pub ignores_views: bool,
    pub frames: Vec<ReceivedFrame>,
    pub nacks: Vec<FrameId>,
    pub redirects: Vec<(NodeId, FrameId)>,
    pub warnings: Vec<RelayWarning>,
    pub burst_ends: Vec<FrameId>,
    pub refusals: Vec<RefusalReason>,
    pub alerts: Vec<Alert>,
    /// The latest from the primary.
    pub reachability: Reachability,
    pub drain_count: usize,
    pub alert_channel_update_count: usize,
}

impl MockHeadset {
    pub fn send_records(&mut self, now: LocalTime, relay: NodeId, records: &[Record<'_>]) {
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        let mut writer = DatagramWriter::new(&mut buffer);
        assert!(records.iter().all(|record| writer.push(record)));
        if let Some(link) = self.links.get_mut(&relay) {
            let length = link.seal(now, writer);
            self.outbox.push_back((relay, buffer[..length].to_vec()));
        }
    }

    pub fn send_frame(&mut self, now: LocalTime, stamp: Stamp) {
        let age = FrameAge { micros: 20_000, error_micros: 0 };
        let frame =
            Frame { stamp, age, delivery: Delivery::First, is_recovered: false, payload: &[7; 60] };
        let copy_count = if self.policy.has_single_copy { 1 } else { 2 };
        for relay in self.relays.clone().into_iter().take(copy_count) {
            self.send_records(now, relay, &[Record::Frame(frame)]);
        }
    }

    pub fn send_pings(&mut self, now: LocalTime) {
        let applied = self.view.as_ref().map(|view| view.revision);
        let ping = Ping {
            primary: self.relays[0],
            standby: self.relays.get(1).copied(),
            applied,
            policy: self.policy,
            mode: Default::default(),
        };
        for relay in self.relays.clone() {
            let echo = self.links.get_mut(&relay).and_then(|link| link.clock.take_echo());
            let records: Vec<_> =
                echo.map(Record::Clock).into_iter().chain([Record::Ping(ping)]).collect();
            self.send_records(now, relay, &records);
        }
    }

    /// Returns the next stamp for the middle of a burst on the user's first channel.
    pub fn create_stamp(&mut self) -> Stamp {
        let view = self.view.as_ref().unwrap();
        let sequence = self.next_sequence;
        self.next_sequence = sequence.wrapping_add(1);
        Stamp {
            route: view.get_talk_route(view.channels[0].id).unwrap(),
            stream: StreamId(1),
            sequence,
            capture_micros: 0,
            next_due_micros: 40_000,
            site: None,
            burst_index: 100,
            is_last: false,
            level: Default::default(),
        }
    }

    pub fn handle_message(&mut self, relay: NodeId, keys: &VoiceKeys, message: &[u8]) {
        match RelayMessage::decode(message).unwrap() {
            RelayMessage::Attached(attached) => {
                self.links
                    .insert(relay, Link::new(keys, SessionAddress::from_bits(attached.session)));
            }
            RelayMessage::View(update) if !self.ignores_views => {
                self.view =
                    View::apply_update(self.view.as_ref(), &update).ok().or(self.view.take());
            }
            RelayMessage::Topology(bytes) => {
                self.topologies.push(Topology::decode(&bytes).unwrap())
            }
            RelayMessage::AlertChannels(_) => self.alert_channel_update_count += 1,
            RelayMessage::Rights(signed) => self.rights = Some(signed),
            RelayMessage::Refused(refused) => self.refusals.push(refused.reason()),
            RelayMessage::Alert(alert) => self.alerts.push(alert),
            RelayMessage::Reachability(reachability) if relay == self.relays[0] => {
                self.reachability = *reachability
            }
            RelayMessage::Drain(()) => self.drain_count += 1,
            _ => {}
        }
    }

    pub fn handle_datagram(
        &mut self,
        now: LocalTime,
        relay: NodeId,
        datagram_index: u64,
        datagram: &mut [u8],
    ) {
        let Some(Ok(opened)) = self.links.get_mut(&relay).map(|link| link.open(now, datagram))
        else {
            return;
        };
        for record in opened.records {
            match record.unwrap() {
                Record::Frame(Frame { stamp, delivery, .. }) => {
                    self.frames.push(ReceivedFrame { relay, stamp, delivery, datagram_index });
                }
                Record::Nack(id) => self.nacks.push(id),
                Record::Redirect(id) => self.redirects.push((relay, id)),
                Record::Warning(warning) => self.warnings.push(warning),
                Record::End(id) => self.burst_ends.push(id),
                _ => {}
            }
        }
    }
}
