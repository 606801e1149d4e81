//! The frames, pings, NACKs and repairs of synthetic headsets, at the rates of real ones in `peak`.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::datagram::{
    ClockEcho, DatagramWriter, Delivery, FRAME_DURATION, Frame, FrameAge, FrameId, Link, Ping,
    Record, RepairPolicy, SpeechLevel, Stamp, StreamId,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{NodeId, Revision, Route, SiteId};
use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use crate::clients::Load;
use crate::clients::load::encode_payload;

const NACKS_PER_PAIR: f64 = 0.17;
const PING_INTERVAL: Duration = Duration::from_millis(645);
/// A new link measures its clock with this many pings, at `FIRST_PING_INTERVAL`.
const FIRST_PING_COUNT: u8 = 10;
const FIRST_PING_INTERVAL: Duration = Duration::from_millis(50);
/// A talker repairs a frame of which no copy has arrived after this time.
const REPAIR_DELAY: Duration = Duration::from_micros(6500);
/// The least delay of the Wi-Fi link that a real headset observes.
const MIN_LINK_DELAY_MICROS: u64 = 700;
const TICK_MICROS: u64 = 100;
const WHEEL_SIZE: u64 = 1 << 14;

#[derive(Default)]
pub(super) struct Voice {
    pub index: usize,
    /// By relay.
    pub links: [Option<Box<Link>>; 2],
    pub primary: usize,
    pub applied: Option<Revision>,
    pub route: Option<Route>,
    first_sequence: Option<u32>,
    ping_counts: [u8; 2],
}

#[derive(Clone, Copy)]
pub(super) enum Event {
    Capture {
        ended_at: LocalTime,
    },
    PingTimer {
        relay: usize,
    },
    /// The datagram has crossed the Wi-Fi link.
    Datagram {
        relay: usize,
        sent_at: LocalTime,
        content: Content,
    },
}

#[derive(Clone, Copy)]
pub(super) enum Content {
    Frame { ended_at: LocalTime, delivery: Delivery },
    Ping,
    Nack(FrameId),
}

pub(super) struct VoiceGenerator<'a> {
    load: &'a Load,
    pub rng: SmallRng,
    pub relays: Vec<(NodeId, SocketAddr)>,
    /// Each relay's clock minus ours, from its least delayed datagram.
    pub clock_offsets: [Option<i64>; 2],
    pub voices: Vec<Voice>,
    /// Indices into `voices`, by client index.
    pub slots: FxHashMap<usize, usize>,
    wheel: Vec<Vec<(usize, Event)>>,
    tick: u64,
    /// For each relay, the slot, the send time and the content of each datagram that is due.
    pub due_datagrams: [Vec<(usize, LocalTime, Content)>; 2],
}

fn get_sequence(ended_at: LocalTime) -> u32 {
    (ended_at.as_micros() / FRAME_DURATION.as_micros() as u64) as u32
}

impl<'a> VoiceGenerator<'a> {
    pub fn new(load: &'a Load) -> Self {
        let (relays, clock_offsets, voices, slots, due_datagrams) = Default::default();
        let (wheel, tick) =
            (vec![Vec::new(); WHEEL_SIZE as usize], load.clock.now().as_micros() / TICK_MICROS);
        Self {
            load,
            rng: rand::make_rng(),
            relays,
            clock_offsets,
            voices,
            slots,
            wheel,
            tick,
            due_datagrams,
        }
    }

    pub fn add_voice(&mut self, index: usize) {
        self.slots.insert(index, self.voices.len());
        let primary = self.rng.random_range(0..self.relays.len());
        self.voices.push(Voice { index, primary, ..Default::default() });
    }

    pub fn schedule_event(&mut self, time: LocalTime, slot: usize, event: Event) {
        let tick =
            (time.as_micros() / TICK_MICROS).clamp(self.tick + 1, self.tick + WHEEL_SIZE - 1);
        self.wheel[(tick % WHEEL_SIZE) as usize].push((slot, event));
    }

    pub fn advance_time(&mut self, now: LocalTime) {
        while self.tick < now.as_micros() / TICK_MICROS {
            self.tick += 1;
            let time = LocalTime::from_micros(self.tick * TICK_MICROS);
            self.load.record_lateness(now - time);
            for (slot, event) in std::mem::take(&mut self.wheel[(self.tick % WHEEL_SIZE) as usize])
            {
                match event {
                    Event::Capture { ended_at } => self.capture_frame(slot, ended_at),
                    Event::PingTimer { relay } => self.send_ping(time, slot, relay),
                    Event::Datagram { relay, sent_at, content } => {
                        self.due_datagrams[relay].push((slot, sent_at, content))
                    }
                }
            }
        }
    }

    /// Returns the delay of the datagram, or `None` if the link loses it.
    fn send_datagram(
        &mut self,
        sent_at: LocalTime,
        (slot, relay): (usize, usize),
        content: Content,
    ) -> Option<Duration> {
        let delay = self.load.draw_uplink_delay(&mut self.rng)?;
        self.schedule_event(sent_at + delay, slot, Event::Datagram { relay, sent_at, content });
        Some(delay)
    }

    fn send_ping(&mut self, now: LocalTime, slot: usize, relay: usize) {
        let count = &mut self.voices[slot].ping_counts[relay];
        *count = count.saturating_add(1);
        let interval = if *count < FIRST_PING_COUNT { FIRST_PING_INTERVAL } else { PING_INTERVAL };
        let next_time = now + interval.mul_f32(self.rng.random_range(0.9..1.1));
        self.schedule_event(next_time, slot, Event::PingTimer { relay });
        // A real headset repeats an unanswered ping, so no run of losses ends its presence.
        let mut sent_at = now;
        while self.send_datagram(sent_at, (slot, relay), Content::Ping).is_none() {
            sent_at += FRAME_DURATION;
        }
    }

    fn capture_frame(&mut self, slot: usize, ended_at: LocalTime) {
        let next_time = ended_at + FRAME_DURATION;
        self.schedule_event(next_time, slot, Event::Capture { ended_at: next_time });
        let (load, relay_count, voice) = (self.load, self.relays.len(), &mut self.voices[slot]);
        let Some(route) = voice.route.filter(|_| load.is_talking(voice.index)) else { return };
        let (index, sequence) = (voice.index, get_sequence(ended_at));
        voice.first_sequence.get_or_insert(sequence);
        let paths = [0, 1].map(|copy| (slot, (voice.primary + copy) % relay_count));
        let delays =
            [(paths[0], Delivery::First), (paths[1], Delivery::Second)].map(|(path, delivery)| {
                self.send_datagram(ended_at, path, Content::Frame { ended_at, delivery })
            });
        if delays.into_iter().flatten().all(|delay| delay > REPAIR_DELAY) {
            for (path, delay_ms) in paths.into_iter().zip([8, 10]) {
                let content = Content::Frame { ended_at, delivery: Delivery::Repair };
                self.send_datagram(ended_at + Duration::from_millis(delay_ms), path, content);
            }
        }
        // A Poisson process over the channel's members.
        let id = FrameId { talker: route.talker, stream: StreamId(index as u32), sequence };
        let draw_distance = |rng: &mut SmallRng| -(1.0 - rng.random::<f64>()).ln() / NACKS_PER_PAIR;
        let mut distance = draw_distance(&mut self.rng);
        for member in load.population.iter_members(load.population.get_home_channel(index)) {
            while distance < 1.0 {
                distance += draw_distance(&mut self.rng);
                if let Some(&listener) = self.slots.get(&member).filter(|_| member != index) {
                    let sent_at =
                        ended_at + Duration::from_micros(self.rng.random_range(9000..19_000));
                    let relay = self.rng.random_range(0..relay_count);
                    self.send_datagram(sent_at, (listener, relay), Content::Nack(id));
                }
            }
            distance -= 1.0;
        }
    }

    /// Seals one of `due_datagrams` into `buffer`, and returns its length.
    pub fn write_datagram(
        &mut self,
        relay: usize,
        (slot, sent_at, content): (usize, LocalTime, Content),
        buffer: &mut [u8],
    ) -> Option<usize> {
        let (mut writer, voice) = (DatagramWriter::new(buffer), &mut self.voices[slot]);
        match content {
            Content::Ping => {
                if let Some(offset) = self.clock_offsets[relay] {
                    let received_at_micros = sent_at.as_micros() - 1000;
                    let sent_at_micros =
                        (received_at_micros - MIN_LINK_DELAY_MICROS).wrapping_add_signed(offset);
                    writer.push(&Record::Clock(ClockEcho { sent_at_micros, received_at_micros }));
                }
                let policy = RepairPolicy {
                    has_redundancy: true,
                    has_simultaneous_copies: true,
                    start_frame_count: 1,
                    nack_count: 4,
                    nack_delay_micros: 6500,
                    nack_interval_micros: 5300,
                    frames_per_datagram: 1,
                    hold_millis: 4,
                    ..Default::default()
                };
                let (primary, standby) = (
                    self.relays[voice.primary].0,
                    self.relays.get(1 - voice.primary).map(|relay| relay.0),
                );
                writer.push(&Record::Ping(Ping {
                    primary,
                    standby,
                    applied: voice.applied,
                    policy,
                    mode: Default::default(),
                }));
            }
            Content::Nack(id) => drop(writer.push(&Record::Nack(id))),
            Content::Frame { ended_at, delivery } => {
                if delivery != Delivery::Repair {
                    voice.write_frame(
                        &mut writer,
                        sent_at,
                        ended_at - FRAME_DURATION,
                        Delivery::Redundant,
                    );
                }
                voice.write_frame(&mut writer, sent_at, ended_at, delivery)?;
            }
        }
        Some(voice.links[relay].as_mut()?.seal(sent_at, writer))
    }
}

impl Voice {
    /// Returns `None` for a frame before the first one.
    fn write_frame(
        &self,
        writer: &mut DatagramWriter,
        sent_at: LocalTime,
        ended_at: LocalTime,
        delivery: Delivery,
    ) -> Option<bool> {
        let (sequence, captured_at) = (get_sequence(ended_at), ended_at - FRAME_DURATION);
        let stamp = Stamp {
            route: self.route?,
            stream: StreamId(self.index as u32),
            sequence,
            capture_micros: captured_at.as_micros() as u32,
            next_due_micros: 40_000,
            site: Some(SiteId(0)),
            burst_index: sequence.checked_sub(self.first_sequence?)?.min(255) as u8,
            is_last: false,
            level: SpeechLevel::UNKNOWN,
        };
        let age = FrameAge { micros: (sent_at - captured_at).as_micros() as u32, error_micros: 0 };
        let payload = &encode_payload(self.index, ended_at);
        Some(writer.push(&Record::Frame(Frame {
            stamp,
            age,
            delivery,
            is_recovered: false,
            payload,
        })))
    }
}
