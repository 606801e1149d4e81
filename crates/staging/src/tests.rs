use quayvox_protocol::transfer::MessageClass;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const VERSION: u8 = 1;
const TICK: Duration = Duration::from_millis(50);

fn create_text(seed: u64) -> Bytes {
    let mut rng = SmallRng::seed_from_u64(seed);
    String::from_iter((0..2000).map(|_| format!("move user {};", rng.random::<u32>()))).into()
}

/// Each node offers a payload to all of its neighbours. A connection has the id of its far end.
struct Network {
    now: LocalTime,
    nodes: Vec<Staging>,
    links: Vec<[usize; 2]>,
    /// This node's chunks are lost.
    stalled_node: Option<usize>,
    /// This node never finishes its work.
    busy_node: Option<usize>,
    chunk_size: usize,
    bulk_size: usize,
    events: Vec<TransportEvent>,
}

impl Network {
    fn new(links: &[[usize; 2]]) -> Self {
        Self {
            now: LocalTime::default(),
            nodes: (0..5).map(|_| Staging::default()).collect(),
            links: links.into(),
            stalled_node: None,
            busy_node: None,
            chunk_size: 0,
            bulk_size: 0,
            events: Vec::new(),
        }
    }

    fn insert_payload(&mut self, node: usize, payload: Payload) -> PayloadId {
        let (id, staging) = (payload.get_id(), &mut self.nodes[node]);
        staging.insert_payload(self.now, payload);
        for [left, right] in self.links.iter().filter(|link| link.contains(&node)) {
            staging.offer_payload(
                self.now,
                id,
                ConnectionId((left + right - node) as u64),
                VERSION,
            );
        }
        if self.busy_node != Some(node) {
            staging.finish_work(self.now, id);
        }
        id
    }

    fn deliver_command(&mut self, node: usize, command: TransportCommand) {
        use TransportCommand::*;
        let class = command.get_message_class();
        let (Send { connection, message }
        | SendBulk { connection, message }
        | SendBackground { connection, message }) = command
        else {
            return;
        };
        match class {
            MessageClass::Background if self.stalled_node == Some(node) => return,
            MessageClass::Background => self.chunk_size += message.len(),
            _ => self.bulk_size = message.len(),
        }
        let event = TransportEvent::Message { connection: ConnectionId(node as u64), message };
        if let Some(receiver) = self.nodes.get_mut(connection.0 as usize) {
            self.events.extend(receiver.filter_event(self.now, event, |_| true));
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.now += TICK;
            for node in 0..self.nodes.len() {
                self.nodes[node].handle_tick(self.now);
                while let Some(event) = self.nodes[node].poll_event() {
                    if let StagingEvent::Received(id, compressed) = event {
                        self.insert_payload(node, Payload::decompress(id, compressed).unwrap());
                    }
                }
                while let Some(command) = self.nodes[node].poll_command() {
                    self.deliver_command(node, command);
                }
            }
        }
    }

    /// Asserts that `message` arrives intact, and returns its size on the wire.
    fn send_bulk(&mut self, [from, to]: [usize; 2], message: &Bytes) -> usize {
        let connection = ConnectionId(to as u64);
        let command = TransportCommand::SendBulk { connection, message: message.clone() };
        let command = self.nodes[from].translate_command(command);
        self.deliver_command(from, command);
        let event = self.events.pop();
        assert!(
            matches!(event, Some(TransportEvent::Message { message: actual, .. }) if actual == message)
        );
        self.bulk_size
    }
}

#[test]
fn each_node_fetches_a_payload_once_and_forgets_it_after_its_release() {
    let mut network = Network::new(&[[0, 1], [0, 2], [1, 2], [2, 3]]);
    let (text, payload) = (create_text(1), Payload::new(create_text(1)));
    let compressed_size = payload.get_compressed_size();
    let id = network.insert_payload(0, payload);
    assert!(!network.nodes[0].is_ready(network.now, id));
    network.run_for(TICK * 15);
    assert!(network.nodes[0].is_ready(network.now, id));
    assert!(network.chunk_size < compressed_size * 31 / 10);
    for link in [[0, 1], [1, 0], [1, 2], [2, 3]] {
        assert!(network.send_bulk(link, &text) < 100);
    }
    assert_eq!(network.send_bulk([0, 4], &text), text.len());

    network.nodes[0].release_payload(network.now, id);
    network.run_for(RETIREMENT_DELAY * 4);
    assert!(network.nodes.iter().all(Staging::is_idle));
    assert_eq!(network.send_bulk([0, 1], &text), text.len());
}

#[test]
fn the_origin_waits_for_a_distant_nodes_work_but_not_for_a_silent_node() {
    let mut network = Network { busy_node: Some(2), ..Network::new(&[[0, 1], [1, 2], [0, 9]]) };
    let id = network.insert_payload(0, Payload::new(create_text(2)));
    network.run_for(SILENCE_TIMEOUT * 5);
    assert!(network.nodes[0].is_delivered(network.now, id));
    assert!(!network.nodes[0].is_ready(network.now, id));
    network.nodes[2].finish_work(network.now, id);
    network.run_for(TICK * 3);
    assert!(network.nodes[0].is_ready(network.now, id));
}

#[test]
fn a_stalled_transfer_continues_from_another_source() {
    let mut network = Network { stalled_node: Some(0), ..Network::new(&[[0, 2], [1, 2]]) };
    for node in [0, 1] {
        network.insert_payload(node, Payload::new(create_text(3)));
    }
    network.run_for(STALL_TIMEOUT * 2);
    assert!(network.send_bulk([1, 2], &create_text(3)) < 100);
    assert_eq!(network.send_bulk([0, 2], &create_text(3)), create_text(3).len());
}

#[test]
fn a_reference_to_an_unknown_payload_closes_the_connection() {
    let mut network = Network::new(&[[0, 1]]);
    network.insert_payload(0, Payload::new(create_text(4)));
    network.run_for(TICK * 10);
    network.nodes[1] = Staging::default();
    let command =
        TransportCommand::SendBulk { connection: ConnectionId(1), message: create_text(4) };
    let command = network.nodes[0].translate_command(command);
    network.deliver_command(0, command);
    assert!(matches!(network.events[..], [TransportEvent::Closed { connection: ConnectionId(0) }]));
    assert!(matches!(network.nodes[1].poll_command(), Some(TransportCommand::Close { .. })));
}

#[test]
fn a_rapid_series_of_payloads_is_staged_and_one_message_refers_to_several() {
    let mut network = Network::new(&[[0, 1]]);
    for seed in 0..20 {
        let id = network.insert_payload(0, Payload::new(create_text(seed)));
        network.run_for(TICK * 4);
        assert!(network.nodes[0].is_ready(network.now, id));
    }
    assert!(network.send_bulk([0, 1], &[19, 17, 18].map(create_text).concat().into()) < 300);
}

#[test]
fn a_payload_must_match_its_id() {
    let [first, second] = [5, 6].map(|seed| Payload::new(create_text(seed)));
    assert!(Payload::decompress(first.get_id(), second.compressed).is_none());
    assert!(Payload::decompress(first.get_id(), first.compressed.slice(..100)).is_none());
}

#[test]
fn a_message_with_omissions_and_insertions_is_short_and_expands_to_itself() {
    for seed in 0..200 {
        let (mut rng, payload) =
            (SmallRng::seed_from_u64(seed), Payload::new(create_text(seed % 4)));
        let (mut message, edit_count) = (payload.get_bytes().to_vec(), rng.random_range(0..10));
        for _ in 0..edit_count {
            let start = rng.random_range(0..message.len() - 50);
            let inserted = vec![b'#'; rng.random_range(0..20)];
            message.splice(start..start + rng.random_range(0..50), inserted);
        }
        let abbreviation = payload.abbreviate_message(&message.clone().into()).unwrap();
        assert_eq!(payload.expand_message(&abbreviation).unwrap(), message);
        assert!(prost::Message::encoded_len(&abbreviation) <= 20 + 400 * edit_count, "seed {seed}");
    }
}

#[test]
fn a_range_outside_the_payload_does_not_expand() {
    let payload = Payload::new(create_text(7));
    for (start, length) in [(0, u32::MAX), (u32::MAX, 0), (1, payload.get_bytes().len() as u32)] {
        let pieces = vec![message::Piece { literal: Bytes::new(), start, length }];
        assert!(payload.expand_message(&message::Abbreviation { pieces }).is_none());
    }
}
