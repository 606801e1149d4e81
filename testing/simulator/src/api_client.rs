//! A model of one site's API client. As the real one does, it probes for a ready node, retries with
//! the same key, and reports a refusal only if every attempt was refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_harness::scheduler::{ChangeOutcome, ChangeRequest};

use crate::network::{ApiPacket, HostEvent, HostId, Network, Packet, Payload, Timer};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// An attempt stays open after this, while the next one starts.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(750);
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(1700);
const CALL_TIMEOUT: Duration = Duration::from_millis(4500);

struct Call {
    request: Arc<ChangeRequest>,
    started_at: HarnessTime,
    retry_at: HarnessTime,
    /// Attempts that may apply.
    unrefused_count: u32,
}

pub struct ApiClient {
    id: HostId,
    control_count: usize,
    preferred_node: Option<HostId>,
    calls: BTreeMap<u64, Call>,
    next_call_id: u64,
    timer: Timer,
    /// The completion time, change index and outcome of each finished call.
    pub results: Vec<(HarnessTime, usize, ChangeOutcome)>,
}

impl ApiClient {
    pub fn new(id: HostId, control_count: usize) -> Self {
        let (calls, timer, results) = Default::default();
        Self { id, control_count, preferred_node: None, calls, next_call_id: 0, timer, results }
    }

    pub fn handle_event(&mut self, now: HarnessTime, event: HostEvent, network: &mut Network) {
        match event {
            HostEvent::Submit(request) => {
                self.next_call_id += 1;
                self.calls.insert(
                    self.next_call_id,
                    Call { request, started_at: now, retry_at: now, unrefused_count: 0 },
                );
                self.send_attempts(now, network);
            }
            // Any node takes it, with or without a majority.
            HostEvent::OrderEvacuation(order) => (0..self.control_count).for_each(|index| {
                ApiPacket::Evacuation(*order).send(now, self.id, HostId(index), network)
            }),
            HostEvent::Timer if self.timer.take_if_due(now) => {
                self.expire_calls(now);
                self.preferred_node
                    .take_if(|_| self.calls.values().any(|call| call.retry_at <= now));
                self.send_attempts(now, network);
            }
            HostEvent::Packet(packet) => self.receive_packet(now, *packet, network),
            _ => {}
        }
        let deadline = (!self.calls.is_empty()).then_some(now + PROBE_INTERVAL);
        self.timer.set_deadline(deadline, now, self.id, network);
    }

    fn receive_packet(&mut self, now: HarnessTime, packet: Packet, network: &mut Network) {
        let Payload::Api(payload) = packet.payload else { return };
        let ApiPacket::Response { call_id, outcome } = *payload else {
            self.preferred_node.get_or_insert(HostId::from_address(packet.source));
            return self.send_attempts(now, network);
        };
        let Some(call) = self.calls.get_mut(&call_id) else { return };
        call.retry_at = now;
        match outcome {
            ChangeOutcome::Unknown => {}
            ChangeOutcome::Refused => call.unrefused_count -= 1,
            ChangeOutcome::Acknowledged(_) | ChangeOutcome::Invalid => {
                self.results.push((now, call.request.change_index, outcome));
                self.calls.remove(&call_id);
            }
        }
    }

    fn send_attempts(&mut self, now: HarnessTime, network: &mut Network) {
        for (&call_id, call) in self.calls.iter_mut().filter(|(_, call)| call.retry_at <= now) {
            let Some(node) = self.preferred_node else {
                return (0..self.control_count)
                    .for_each(|index| ApiPacket::Probe.send(now, self.id, HostId(index), network));
            };
            call.unrefused_count += 1;
            call.retry_at = now + ATTEMPT_TIMEOUT;
            ApiPacket::Request { call_id, request: call.request.clone() }
                .send(now, self.id, node, network);
        }
    }

    fn expire_calls(&mut self, now: HarnessTime) {
        self.calls.retain(|_, call| {
            let (timeout, outcome) = match call.unrefused_count {
                0 => (REFUSAL_TIMEOUT, ChangeOutcome::Refused),
                _ => (CALL_TIMEOUT, ChangeOutcome::Unknown),
            };
            let is_expired = now >= call.started_at + timeout;
            self.results.extend(is_expired.then_some((now, call.request.change_index, outcome)));
            !is_expired
        });
    }
}
