//! A control node's process.

use std::collections::BTreeMap;

use quayvox_control::{
    AlertRecorder, Config, Control, EvacuationRecorder, EvacuationRequest, Outcome, Request,
    RequestId,
};
use quayvox_harness::history::LoggedEvacuation;
use quayvox_harness::scheduler::ChangeOutcome;
use quayvox_protocol::evacuation::{EvacuationId, RollCallProgress};
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_routing::{Snapshot, UserId};

use super::*;
use crate::network::ApiPacket;

/// Small, so that short runs compact the log and transfer snapshots.
const COMPACTION_ENTRY_COUNTS: [u64; 3] = [8, 64, 10_000];
/// The wall time at which virtual time starts.
const START_UNIX_MS: i64 = 1_800_000_000_000;

pub fn create_genesis(snapshot: &Snapshot) -> WriteBatch {
    quayvox_control::create_genesis(snapshot, "simulated-admin-token")
}

pub struct ControlProgram {
    control: Control,
    alerts: AlertRecorder,
    evacuations: EvacuationRecorder,
    headset_requests: quayvox_control::HeadsetRequests,
    /// The client and call id of each pending request.
    callers: BTreeMap<RequestId, (std::net::SocketAddr, u64)>,
    wall_clock_offset_us: i64,
    is_terminating: bool,
    effects: effects::EffectPoller,
}

impl ControlProgram {
    pub fn get_leader_term(&self) -> Option<u64> {
        self.control.is_leader().then(|| self.control.get_status().term)
    }

    fn get_wall_time_ms(&self, now: HarnessTime) -> i64 {
        START_UNIX_MS + (now.0 as i64 + self.wall_clock_offset_us) / 1000
    }

    pub fn collect_closed_alerts(&self) -> Vec<String> {
        let alerts = self.control.get_state().alerts.iter_records().map(|record| &record.alert);
        alerts.filter(|alert| !alert.is_open()).map(|alert| alert.id.to_string()).collect()
    }

    pub fn collect_logged_evacuations(&self) -> Vec<LoggedEvacuation> {
        let records = self.control.get_state().evacuations.iter_records();
        Vec::from_iter(records.map(|record| {
            let entries = record.rows.values().map(|row| &row.entry);
            let confirmed = entries.filter(|entry| entry.progress() >= RollCallProgress::Confirmed);
            LoggedEvacuation {
                id: record.evacuation.id.to_string(),
                is_active: record.evacuation.is_active(),
                confirmed_users: confirmed.map(|entry| UserId(entry.user)).collect(),
            }
        }))
    }

    pub fn is_current(&self) -> bool {
        !self.control.is_recovering()
    }

    pub fn is_ready(&self) -> bool {
        self.control.is_ready()
    }

    pub fn get_snapshot(&self) -> &Snapshot {
        &self.control.get_state().snapshot
    }
}

impl Program for ControlProgram {
    type Machine = Control;

    fn get_identity(node: NodeId) -> Identity {
        Identity::Control(node)
    }

    fn start(environment: &Environment, disk: DiskState, seed: u64, now: LocalTime) -> Self {
        let mut config = Config::new(
            environment.node,
            environment.topology.clone(),
            SimulatedKeyring::new(Signer::Authority),
        );
        config.min_compaction_interval = std::time::Duration::ZERO;
        config.compaction_entry_count =
            COMPACTION_ENTRY_COUNTS[seed as usize % COMPACTION_ENTRY_COUNTS.len()];
        let control = Control::new(config, disk, seed, now).expect("a node reads what it wrote");
        Self {
            control,
            alerts: AlertRecorder::new(seed),
            evacuations: EvacuationRecorder::new(seed),
            headset_requests: Default::default(),
            callers: BTreeMap::new(),
            wall_clock_offset_us: 0,
            is_terminating: false,
            effects: Default::default(),
        }
    }

    fn get_machine(&mut self) -> &mut Control {
        &mut self.control
    }

    fn handle_packet(&mut self, now: HarnessTime, packet: Packet, shell: &mut Shell) {
        let Payload::Api(payload) = packet.payload else { return };
        match *payload {
            ApiPacket::Probe if self.is_ready() => {
                shell.outgoing.push((packet.source, Payload::Api(ApiPacket::Ready.into())))
            }
            ApiPacket::Request { call_id, request } => {
                let mut request = Request::new(&request.idempotency_key, &request.change);
                request.time_ms = self.get_wall_time_ms(now);
                let id = self.control.submit(shell.clock.to_local(now), request);
                self.callers.insert(id, (packet.source, call_id));
            }
            ApiPacket::Evacuation(order) => {
                let site = order.site as u32;
                let active =
                    self.evacuations.get_known().iter_active().map(|record| record.evacuation.id);
                let ids = active.filter(|id| id.site == site).collect();
                let request = match order.start_key {
                    Some(nonce) => EvacuationRequest::Start {
                        id: EvacuationId { site, nonce },
                        is_drill: false,
                    },
                    None => EvacuationRequest::End { ids, request_digest: None },
                };
                let times = (shell.clock.to_local(now), self.get_wall_time_ms(now));
                self.evacuations.submit_request(&mut self.control, times, "admin", request);
            }
            _ => {}
        }
    }

    fn handle_sigterm(&mut self, now: LocalTime) {
        self.is_terminating = true;
        self.control.transfer_leadership(now);
    }

    fn flush_output(
        &mut self,
        now: HarnessTime,
        shell: &mut Shell,
        environment: &mut Environment,
    ) -> bool {
        self.wall_clock_offset_us = environment.wall_clock_offset_us;
        let time_ms = self.get_wall_time_ms(now);
        let times = (shell.clock.to_local(now), time_ms);
        while let Some(event) = self.control.poll_event() {
            tracing::debug!(time_us = now.0, node = %environment.node, ?event);
            if let quayvox_control::Event::RelayMessage { relay, message } = &event {
                self.alerts.handle_relay_message(&mut self.control, time_ms, *relay, message);
                self.evacuations.handle_relay_message(&mut self.control, times.0, *relay, message);
                self.headset_requests.handle_relay_message(
                    &mut self.control,
                    times,
                    *relay,
                    message,
                );
            }
        }
        self.alerts.synchronize(&mut self.control, shell.clock.to_local(now), time_ms);
        self.evacuations.synchronize(&mut self.control, times, |_, _| None);
        self.effects.poll_effects(now, &self.control, &mut environment.effects);
        while let Some(response) = self.control.poll_response() {
            if self.alerts.handle_response(response.id)
                || self.evacuations.handle_response(response.id)
                || self.headset_requests.handle_response(&mut self.control, times, &response)
            {
                continue;
            }
            let (client, call_id) =
                self.callers.remove(&response.id).expect("a request has one response");
            tracing::debug!(time_us = now.0, node = %environment.node, call_id, ?response.outcome);
            let outcome = match response.outcome {
                Outcome::Acknowledged(revision) => ChangeOutcome::Acknowledged(revision),
                Outcome::Rejected(_) => ChangeOutcome::Invalid,
                Outcome::Refused(_) => ChangeOutcome::Refused,
                Outcome::Unknown => ChangeOutcome::Unknown,
            };
            shell
                .outgoing
                .push((client, Payload::Api(ApiPacket::Response { call_id, outcome }.into())));
        }
        self.is_terminating && !self.control.is_leader()
    }
}
