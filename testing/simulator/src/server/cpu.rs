//! A server's CPU budget: input waits while earlier work runs. As in the real process, voice and
//! reliable messages have a thread each. See `journal/load-level.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_protocol::transport::CONNECT_TIMEOUT;

use super::SOCKET_BUFFER_PACKET_COUNT;
use crate::network::{HostEvent, Payload};

const RECEIVE_COST: Duration = Duration::from_micros(3);
const SEND_COST: Duration = Duration::from_micros(7);
const SEGMENT_COST: Duration = Duration::from_micros(10);
const HANDSHAKE_COST: Duration = Duration::from_micros(400);
/// As in the relay process. They scale with the speed, so that a tenth of a core behaves like a
/// whole one with ten times the load.
pub(super) const RECEIVE_BATCH_SIZE: usize = 256;
const SEND_BATCH_SIZE: usize = 32;
const OVERLOAD_BATCH_COUNT: usize = 6;

#[derive(Default)]
struct ThreadQueue {
    busy_until: HarnessTime,
    inputs: VecDeque<HostEvent>,
}

impl ThreadQueue {
    fn take_inputs(&mut self, max_count: usize) -> impl Iterator<Item = HostEvent> {
        self.inputs.drain(..self.inputs.len().min(max_count))
    }
}

#[derive(Default)]
pub struct CpuBudget {
    /// Relative to the core on which the costs were measured.
    speed: f64,
    voice: ThreadQueue,
    messages: ThreadQueue,
    /// The first segments of connections, with their arrival times. As in the real transport, they
    /// get idle time, the newest first.
    handshakes: VecDeque<(HarnessTime, HostEvent)>,
    full_batch_count: usize,
    round_start: Option<HarnessTime>,
}

/// One batch of input, and what may be sent after it.
pub(super) struct Round {
    pub inputs: Vec<HostEvent>,
    pub is_overloaded: bool,
    pub max_datagram_count: usize,
    /// The voice thread's work in the previous round.
    pub previous_busy_time: Duration,
}

impl CpuBudget {
    /// Returns `None` if `cpu_percent` is 0, which means unlimited.
    pub fn new(cpu_percent: f64) -> Option<Self> {
        (cpu_percent > 0.0).then(|| Self { speed: cpu_percent / 100.0, ..Self::default() })
    }

    pub(super) fn push_input(&mut self, now: HarnessTime, event: HostEvent) {
        let thread = match &event {
            // Each round runs the timers.
            HostEvent::Timer => return,
            HostEvent::Packet(packet) => match &packet.payload {
                Payload::Voice { .. } => &mut self.voice,
                Payload::Segment(segment) if segment.is_first() => {
                    return self.handshakes.push_back((now, event));
                }
                _ => &mut self.messages,
            },
            _ => return self.messages.inputs.push_back(event),
        };
        if thread.inputs.len() < SOCKET_BUFFER_PACKET_COUNT {
            thread.inputs.push_back(event);
        }
    }

    pub(super) fn clear_inputs(&mut self) {
        *self = Self { speed: self.speed, ..Self::default() };
    }

    /// Returns `None` while the previous round runs.
    pub(super) fn start_round(&mut self, now: HarnessTime, is_shedding: bool) -> Option<Round> {
        let round_end = self.voice.busy_until;
        self.voice.busy_until = Some(now).filter(|now| *now >= round_end)?;
        let previous_busy_time = round_end - self.round_start.replace(now).unwrap_or(round_end);
        let [receive_size, send_size] = [RECEIVE_BATCH_SIZE, SEND_BATCH_SIZE]
            .map(|size| (size as f64 * self.speed).ceil() as usize);
        let is_full = self.voice.inputs.len() >= receive_size;
        self.full_batch_count = if is_full { self.full_batch_count + 1 } else { 0 };
        let is_overloaded = self.full_batch_count >= OVERLOAD_BATCH_COUNT;
        let mut inputs = Vec::from_iter(
            self.voice.take_inputs(receive_size * if is_overloaded || is_shedding { 4 } else { 1 }),
        );
        while self.handshakes.pop_front_if(|(time, _)| now - *time > CONNECT_TIMEOUT).is_some() {}
        if now >= self.messages.busy_until {
            self.messages.busy_until = now;
            if self.messages.inputs.len() < send_size {
                inputs.extend(self.handshakes.pop_back().map(|(_, event)| event));
            }
            inputs.extend(self.messages.take_inputs(send_size));
        }
        let max_datagram_count = if is_full { receive_size } else { send_size };
        Some(Round { inputs, is_overloaded, max_datagram_count, previous_busy_time })
    }

    pub(super) fn charge_handshakes(&mut self, count: u32) {
        self.messages.busy_until =
            self.messages.busy_until + (HANDSHAKE_COST * count).div_f64(self.speed);
    }

    pub(super) fn charge_packet(&mut self, payload: &Payload, is_sent: bool) {
        let (thread, cost) = match payload {
            Payload::Voice { .. } => {
                (&mut self.voice, if is_sent { SEND_COST } else { RECEIVE_COST })
            }
            _ => (&mut self.messages, SEGMENT_COST),
        };
        thread.busy_until = thread.busy_until + cost.div_f64(self.speed);
    }

    /// Returns when the next round starts, given the process's own `deadline`.
    pub(super) fn get_next_round_time(&self, deadline: Option<HarnessTime>) -> Option<HarnessTime> {
        let has_messages = !self.messages.inputs.is_empty() || !self.handshakes.is_empty();
        let times = [
            deadline,
            has_messages.then_some(self.messages.busy_until),
            (!self.voice.inputs.is_empty()).then_some(self.voice.busy_until),
        ];
        Some(times.into_iter().flatten().min()?.max(self.voice.busy_until))
    }
}
