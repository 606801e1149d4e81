//! One thread's real clients, behind the Wi-Fi link. Each frame's content and recipient are checked.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;

use quayvox_node::udp::MultiAddressSocket;
use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;
use quayvox_protocol::time::LocalTime;
use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::load::{Arrival, decode_payload, encode_payload};
use super::{Load, Participant};
use crate::network::{get_client_index, get_client_ip};

const POLL_INTERVAL: Duration = Duration::from_micros(200);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival(Box<(SocketAddr, Vec<u8>)>),
    Departure(Box<(SocketAddr, Vec<u8>)>),
    Frame,
    Timer,
}

struct Client {
    index: usize,
    participant: Box<dyn Participant>,
    time: LocalTime,
    wake_time: Option<LocalTime>,
    is_ready: bool,
    /// For each talker, the highest frame number and a bitmap of those before it.
    received: FxHashMap<usize, (u64, u64)>,
}

struct Shard<'a> {
    load: &'a Load,
    socket: MultiAddressSocket,
    rng: SmallRng,
    clients: Vec<Client>,
    /// Indices into `clients`, by client index.
    slots: FxHashMap<usize, usize>,
    events: BinaryHeap<Reverse<(LocalTime, usize, Event)>>,
    arrivals: Vec<Arrival>,
    played_count: u64,
}

pub fn run_shard(
    load: &Load,
    additions: mpsc::Receiver<(usize, Box<dyn Participant>)>,
) -> anyhow::Result<()> {
    let (clients, slots, events, arrivals) = Default::default();
    let (socket, rng) = (MultiAddressSocket::bind()?, rand::make_rng());
    let mut shard = Shard { load, socket, rng, clients, slots, events, arrivals, played_count: 0 };
    while !load.is_finished.load(Relaxed) {
        additions.try_iter().for_each(|(index, participant)| shard.add_client(index, participant));
        // Later timers wait, because a headset does not request a frame that is in its socket.
        let read_time = load.clock.now();
        while shard.receive_datagrams()? == MultiAddressSocket::BATCH_SIZE {}
        while shard.events.peek().is_some_and(|Reverse((time, ..))| *time <= read_time) {
            let Reverse((time, slot, event)) = shard.events.pop().expect("an event is due");
            shard.handle_event(time, slot, event, read_time - time);
        }
        load.arrivals.lock().expect("a panic aborts").append(&mut shard.arrivals);
        load.played_count.fetch_add(std::mem::take(&mut shard.played_count), Relaxed);
        std::thread::sleep(read_time + POLL_INTERVAL - load.clock.now());
    }
    Ok(())
}

impl Shard<'_> {
    fn add_client(&mut self, index: usize, participant: Box<dyn Participant>) {
        let (time, slot) = (self.load.clock.now(), self.clients.len());
        self.slots.insert(index, slot);
        self.events.push(Reverse((time, slot, Event::Timer)));
        if self.load.population.is_talker(index) {
            let first_time = time + FRAME_DURATION.mul_f32(self.rng.random());
            self.events.push(Reverse((first_time, slot, Event::Frame)));
        }
        let (wake_time, received) = (Some(time), FxHashMap::default());
        self.clients.push(Client {
            index,
            participant,
            time,
            wake_time,
            is_ready: false,
            received,
        });
    }

    fn receive_datagrams(&mut self) -> anyhow::Result<usize> {
        let datagrams = self.socket.receive_batch()?;
        for datagram in &datagrams {
            if let Some(&slot) = self.slots.get(&get_client_index(datagram.destination))
                && let Some(delay) = self.load.draw_downlink_delay(&mut self.rng)
            {
                let time =
                    self.load.clock.now() - datagram.time.elapsed().unwrap_or_default() + delay;
                let event = Event::Arrival(Box::new((datagram.source, datagram.payload.to_vec())));
                self.events.push(Reverse((time, slot, event)));
            }
        }
        Ok(datagrams.len())
    }

    fn handle_event(&mut self, time: LocalTime, slot: usize, event: Event, lateness: Duration) {
        let (load, client) = (self.load, &mut self.clients[slot]);
        client.time = time.max(client.time);
        let Client { index, participant, received, time: now, .. } = client;
        match event {
            Event::Departure(departure) => {
                load.record_lateness(lateness);
                return self.socket.send_datagram(get_client_ip(*index), departure.0, &departure.1);
            }
            Event::Timer if client.wake_time != Some(time) => return,
            Event::Timer => {
                client.wake_time = None;
                participant.handle_timeout(*now);
            }
            Event::Frame => {
                self.events.push(Reverse((time + FRAME_DURATION, slot, Event::Frame)));
                if client.is_ready && load.is_talking(*index) {
                    participant.capture_frame(*now, &encode_payload(*index, time));
                }
            }
            Event::Arrival(mut arrival) => {
                let previous_count = participant.count_played_frames();
                participant.handle_datagram(*now, arrival.0, &mut arrival.1, &mut |payload| {
                    let (talker, ended_at) = decode_payload(payload).expect("no frame is altered");
                    assert!(
                        load.population.is_heard(talker, *index),
                        "client {index} got a frame of talker {talker}"
                    );
                    if record_frame(received.entry(talker).or_default(), ended_at) {
                        let is_priority = load.population.has_priority_speech(talker);
                        self.arrivals.push(Arrival {
                            ended_at,
                            delay: time - ended_at,
                            is_priority,
                        });
                    }
                });
                self.played_count += participant.count_played_frames() - previous_count;
            }
        }
        self.advance_client(slot);
    }

    fn advance_client(&mut self, slot: usize) {
        let (client, mut buffer) = (&mut self.clients[slot], [0; MAX_DATAGRAM_SIZE]);
        while let Some(transmit) = client.participant.poll_transmit(client.time, &mut buffer) {
            if let Some(delay) = self.load.draw_uplink_delay(&mut self.rng) {
                let departure =
                    Box::new((transmit.destination, buffer[..transmit.length].to_vec()));
                self.events.push(Reverse((client.time + delay, slot, Event::Departure(departure))));
            }
        }
        if !client.is_ready && client.participant.is_ready() {
            client.is_ready = true;
            self.load.ready_count.fetch_add(1, Relaxed);
        }
        let earliest_time = client.time + Duration::from_micros(1);
        if let Some(deadline) =
            client.participant.poll_timeout().map(|time| time.max(earliest_time))
            && client.wake_time.is_none_or(|time| deadline < time)
        {
            client.wake_time = Some(deadline);
            self.events.push(Reverse((deadline, slot, Event::Timer)));
        }
    }
}

/// Returns whether this is the first copy of the frame that ended at `ended_at`.
fn record_frame((highest, bitmap): &mut (u64, u64), ended_at: LocalTime) -> bool {
    let number = ended_at.as_micros() / FRAME_DURATION.as_micros() as u64;
    if number > *highest {
        *bitmap = bitmap.unbounded_shl((number - *highest).min(64) as u32);
        *highest = number;
    }
    let bit = 1u64.unbounded_shl((*highest - number) as u32);
    std::mem::replace(bitmap, *bitmap | bit) & bit != bit
}

#[test]
fn counts_only_the_first_copy_of_each_frame() {
    let mut received = (0, 0);
    let results = [5, 5, 7, 6, 6, 200, 7]
        .map(|number| record_frame(&mut received, LocalTime::MIN_START + FRAME_DURATION * number));
    assert_eq!(results, [true, false, true, true, false, true, false]);
}
