//! A server's CPU budget: input waits while earlier work runs. See `journal/load-level.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_harness::HarnessTime;

use super::SOCKET_BUFFER_PACKET_COUNT;
use crate::network::{HostEvent, Payload};

const RECEIVE_COST: Duration = Duration::from_micros(3);
const SEND_COST: Duration = Duration::from_micros(7);
const SEGMENT_COST: Duration = Duration::from_micros(10);
pub(super) const HANDSHAKE_COST: Duration = Duration::from_micros(400);
/// As in the relay process. They scale with the speed, so that a tenth of a core behaves like a
/// whole one with ten times the load.
const RECEIVE_BATCH_SIZE: usize = 256;
const SEND_BATCH_SIZE: usize = 32;
const OVERLOAD_BATCH_COUNT: usize = 6;

pub struct CpuBudget {
    /// Relative to the core on which the costs were measured.
    speed: f64,
    busy_until: HarnessTime,
    inputs: VecDeque<HostEvent>,
    full_batch_count: usize,
}

/// One batch of input, and what may be sent after it.
pub(super) struct Round {
    pub inputs: Vec<HostEvent>,
    pub is_overloaded: bool,
    pub max_datagram_count: usize,
}

impl CpuBudget {
    /// Returns `None` if `cpu_percent` is 0, which means unlimited.
    pub fn new(cpu_percent: f64) -> Option<Self> {
        (cpu_percent > 0.0).then(|| Self {
            speed: cpu_percent / 100.0,
            busy_until: HarnessTime::default(),
            inputs: VecDeque::new(),
            full_batch_count: 0,
        })
    }

    pub(super) fn push_input(&mut self, event: HostEvent) {
        match event {
            // Each round runs the timers.
            HostEvent::Timer => {}
            HostEvent::Packet(_) if self.inputs.len() >= SOCKET_BUFFER_PACKET_COUNT => {}
            event => self.inputs.push_back(event),
        }
    }

    pub(super) fn clear_inputs(&mut self) {
        self.inputs.clear();
    }

    /// Returns `None` while the previous round runs.
    pub(super) fn start_round(&mut self, now: HarnessTime) -> Option<Round> {
        self.busy_until = Some(now).filter(|now| *now >= self.busy_until)?;
        let [receive_size, send_size] = [RECEIVE_BATCH_SIZE, SEND_BATCH_SIZE]
            .map(|size| (size as f64 * self.speed).ceil() as usize);
        let is_full = self.inputs.len() >= receive_size;
        self.full_batch_count = if is_full { self.full_batch_count + 1 } else { 0 };
        let is_overloaded = self.full_batch_count >= OVERLOAD_BATCH_COUNT;
        let max_input_count = receive_size * if is_overloaded { 4 } else { 1 };
        Some(Round {
            inputs: self.inputs.drain(..self.inputs.len().min(max_input_count)).collect(),
            is_overloaded,
            max_datagram_count: if is_full { receive_size } else { send_size },
        })
    }

    pub(super) fn charge_time(&mut self, cost: Duration) {
        self.busy_until = self.busy_until + cost.div_f64(self.speed);
    }

    pub(super) fn charge_packet(&mut self, payload: &Payload, is_sent: bool) {
        self.charge_time(match payload {
            Payload::Voice(_) if is_sent => SEND_COST,
            Payload::Voice(_) => RECEIVE_COST,
            _ => SEGMENT_COST,
        });
    }

    /// Returns when the next round starts, given the process's own `deadline`.
    pub(super) fn get_next_round_time(&self, deadline: Option<HarnessTime>) -> Option<HarnessTime> {
        if self.inputs.is_empty() {
            deadline.map(|time| time.max(self.busy_until))
        } else {
            Some(self.busy_until)
        }
    }
}
