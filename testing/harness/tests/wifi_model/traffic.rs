//! Plain forwarding of crews of 4 through one cell, with no repair. Times are microseconds.

use quayvox_harness::network::Direction::{self, Downlink, Uplink};
use quayvox_harness::random::create_rng;
use quayvox_harness::{HarnessTime, TimerQueue};
use rand::RngExt;
use rand::seq::SliceRandom;

const FRAME_US: u64 = 20_000;
const PING_INTERVAL_US: u64 = 330_000;
/// From the access point to the relay and back.
const RELAY_DELAY_US: u64 = 500;
/// What the 60 ms deadline leaves for both Wi-Fi legs.
const DELAY_BUDGET_US: u64 = 25_000;
const VOICE_SIZE: usize = 112;
const PING_SIZE: usize = 66;
const HANDSHAKE_SIZE: usize = 1200;
const CREW_SIZE: usize = 4;
const TALKERS_PER_HEADSET: f64 = 0.158;

#[derive(Clone, Copy)]
pub struct Datagram {
    pub station: usize,
    pub direction: Direction,
    pub byte_count: usize,
    pub is_best_effort: bool,
}

pub trait Medium {
    fn send_datagram(&mut self, now: u64, id: usize, datagram: Datagram);
    /// Advances to the next delivery and returns its time and id, or else advances to `until`.
    fn poll_delivery(&mut self, until: u64) -> Option<(u64, usize)>;
}

#[derive(Clone, Copy)]
pub struct Workload {
    pub headset_count: usize,
    /// The talkers of a channel that every headset hears.
    pub dispatch_talkers: f64,
    pub duration_s: u64,
    pub best_effort: BestEffortTraffic,
}

/// What is sent as best effort, beside the voice category.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BestEffortTraffic {
    Nothing,
    /// The talkers' frames, as among hidden headsets.
    UplinkFrames,
    /// Once a second, all headsets together send 1,200 bytes, and get as many in reply.
    Handshakes,
}

#[derive(Debug)]
pub struct Outcome {
    pub on_time_percent: f64,
    pub uplink_loss_percent: f64,
    /// The mean time until a best-effort handshake has its reply, or a frame reaches the access point.
    pub best_effort_delay_ms: f64,
}

#[derive(Clone)]
struct Packet {
    datagram: Datagram,
    captured_at: u64,
    /// The members of a voice uplink's channel.
    members: std::ops::Range<usize>,
}

impl Workload {
    pub fn run_on(self, medium: &mut impl Medium) -> Outcome {
        self.run_with_overhead(medium, VOICE_SIZE, true)
    }

    pub fn run_with_overhead(
        self,
        medium: &mut impl Medium,
        voice_size: usize,
        has_pings: bool,
    ) -> Outcome {
        let (mut pending, mut sent) =
            (self.schedule_uplinks(voice_size, has_pings), Vec::<Packet>::new());
        let (mut uplink_count, mut received_count, mut pair_count, mut on_time_count) =
            (0, 0, 0, 0);
        let mut best_effort_delays_us = Vec::new();
        loop {
            let until = pending
                .peek_deadline()
                .map_or(self.duration_s * 1_000_000 + 600_000, |time| time.0);
            if let Some((now, id)) = medium.poll_delivery(until) {
                let packet @ Packet { datagram, .. } = &sent[id];
                let is_voice = datagram.byte_count == voice_size;
                if datagram.is_best_effort && is_voice == (datagram.direction == Uplink) {
                    best_effort_delays_us.push((now - packet.captured_at) as f64);
                }
                if datagram.direction == Downlink {
                    on_time_count +=
                        usize::from(is_voice && now - packet.captured_at <= DELAY_BUDGET_US);
                    continue;
                }
                received_count += 1;
                let listeners =
                    packet.members.clone().filter(|&station| station != datagram.station);
                for station in listeners.chain((!is_voice).then_some(datagram.station)) {
                    let is_best_effort = datagram.is_best_effort && !is_voice;
                    let datagram =
                        Datagram { station, direction: Downlink, is_best_effort, ..*datagram };
                    pending.push(
                        HarnessTime(now + RELAY_DELAY_US),
                        Packet { datagram, members: 0..0, ..*packet },
                    );
                }
            } else if let Some((_, packet)) = pending.pop_due(HarnessTime(until)) {
                uplink_count += usize::from(packet.datagram.direction == Uplink);
                pair_count += packet.members.len().saturating_sub(1);
                medium.send_datagram(until, sent.len(), packet.datagram);
                sent.push(packet);
            } else {
                return Outcome {
                    best_effort_delay_ms: best_effort_delays_us.iter().sum::<f64>()
                        / 1e3
                        / best_effort_delays_us.len() as f64,
                    on_time_percent: 100.0 * on_time_count as f64 / pair_count as f64,
                    uplink_loss_percent: 100.0
                        - 100.0 * f64::from(received_count) / uplink_count as f64,
                };
            }
        }
    }

    /// Each second has new talkers, at new phases.
    fn schedule_uplinks(self, voice_size: usize, has_pings: bool) -> TimerQueue<Packet> {
        let (mut packets, mut rng) = (TimerQueue::new(), create_rng(1, "traffic", 0));
        let mut push_packet = |time, station, byte_count, members| {
            let is_best_effort = byte_count == HANDSHAKE_SIZE
                || byte_count == voice_size && self.best_effort == BestEffortTraffic::UplinkFrames;
            let datagram = Datagram { station, direction: Uplink, byte_count, is_best_effort };
            packets.push(HarnessTime(time), Packet { datagram, captured_at: time, members });
        };
        let crew_talkers = TALKERS_PER_HEADSET * self.headset_count as f64;
        let starts = (0..self.headset_count - 1).step_by(CREW_SIZE);
        let mut crews =
            Vec::from_iter(starts.map(|start| start..self.headset_count.min(start + CREW_SIZE)));
        let dispatch = vec![0..self.headset_count; self.dispatch_talkers.ceil() as usize];
        for second in 0..self.duration_s {
            if self.best_effort == BestEffortTraffic::Handshakes {
                for station in 0..self.headset_count {
                    push_packet(second * 1_000_000, station, HANDSHAKE_SIZE, 0..0);
                }
            }
            crews.shuffle(&mut rng);
            for (channels, talkers) in [(&crews, crew_talkers), (&dispatch, self.dispatch_talkers)]
            {
                for (index, members) in channels[..talkers.ceil() as usize].iter().enumerate() {
                    let talker = rng.random_range(members.clone());
                    let start = second * 1_000_000 + rng.random_range(0..FRAME_US);
                    for sequence in 0..(50.0 * (talkers - index as f64).min(1.0)).round() as u64 {
                        let time = start + sequence * FRAME_US + rng.random_range(0..200);
                        push_packet(time, talker, voice_size, members.clone());
                    }
                }
            }
        }
        for station in (0..self.headset_count).filter(|_| has_pings) {
            let times = rng.random_range(0..PING_INTERVAL_US)..self.duration_s * 1_000_000;
            for time in times.step_by(PING_INTERVAL_US as usize) {
                push_packet(time + rng.random_range(0..FRAME_US), station, PING_SIZE, 0..0);
            }
        }
        packets
    }
}
