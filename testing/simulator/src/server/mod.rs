//! A server's machine: its process, its disk, and the faults that act on them.

mod control;
mod cpu;
mod effects;
mod recorder;
mod relay;

use std::sync::Arc;

pub use control::{ControlProgram, create_genesis};
use cpu::CpuBudget;
use quayvox_harness::history::{EffectRecord, RelayRevision, Traffic};
use quayvox_harness::random::{SeededRng, create_rng};
use quayvox_harness::scenario::DiskMode;
use quayvox_harness::scheduler::NodeCommand;
use quayvox_harness::time::DriftingClock;
use quayvox_harness::{HarnessTime, Scenario};
use quayvox_protocol::machine::{MessageEndpoint, Persistent, Timed};
use quayvox_protocol::storage::{DiskState, WriteBatch};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{NodeId, Topology};
use rand::RngExt;
pub use recorder::{RecorderProgram, collect_recording};
pub use relay::RelayProgram;

use crate::disk::Disk;
use crate::network::{HostEvent, HostId, Network, Packet, Payload, Timer};
use crate::shell::Shell;

/// The tolerance of a server's crystal.
const MAX_DRIFT_PPM: f64 = 50.0;
/// The packets that a paused process's socket buffer holds.
const SOCKET_BUFFER_PACKET_COUNT: usize = 5_000;

/// The part of a server's process that depends on its role.
pub trait Program {
    type Machine: Timed + MessageEndpoint + Persistent;

    fn get_identity(node: NodeId) -> Identity;
    fn start(environment: &Environment, disk: DiskState, seed: u64, now: LocalTime) -> Self;
    fn get_machine(&mut self) -> &mut Self::Machine;
    /// Handles a packet that is not a segment.
    fn handle_packet(&mut self, now: HarnessTime, packet: Packet, shell: &mut Shell);
    fn handle_sigterm(&mut self, now: LocalTime);
    fn is_overloaded(&self, _now: LocalTime) -> bool {
        false
    }
    fn report_overload(&mut self, _now: LocalTime) {}
    fn record_busy_time(&mut self, _now: LocalTime, _duration: std::time::Duration) {}
    /// Returns whether the process exits.
    fn flush_output(
        &mut self,
        now: HarnessTime,
        shell: &mut Shell,
        environment: &mut Environment,
    ) -> bool;
}

/// What outlives a process, besides the disk.
pub struct Environment {
    host: HostId,
    node: NodeId,
    topology: Arc<Topology>,
    incarnation: u32,
    wall_clock_offset_us: i64,
    has_cpu_budget: bool,
    pub revisions: Vec<RelayRevision>,
    pub effects: Vec<EffectRecord>,
    /// A recorder's store.
    evidence: quayvox_protocol::recording::Evidence,
}

pub struct Server<P> {
    rng: SeededRng,
    process: Option<(P, Shell)>,
    /// The events that arrived while the process is paused.
    backlog: Option<Vec<HostEvent>>,
    dies_in_next_write: bool,
    timer: Timer,
    cpu: Option<CpuBudget>,
    pub environment: Environment,
    pub disk: Disk,
    pub sent: Traffic,
}

impl<P: Program> Server<P> {
    pub fn new(
        host: HostId,
        scenario: &Scenario,
        topology: Arc<Topology>,
        genesis: Option<&WriteBatch>,
    ) -> Self {
        let (node, seed) = (NodeId(host.0 as u32 + 1), scenario.seed);
        Self {
            rng: create_rng(seed, "server", host.0 as u64),
            process: None,
            backlog: None,
            dies_in_next_write: false,
            timer: Timer::default(),
            cpu: CpuBudget::new(scenario.cluster.cpu_percent),
            environment: Environment {
                host,
                node,
                topology,
                incarnation: 0,
                wall_clock_offset_us: 0,
                has_cpu_budget: scenario.cluster.cpu_percent > 0.0,
                revisions: Vec::new(),
                effects: Vec::new(),
                evidence: Default::default(),
            },
            disk: Disk::new(create_rng(seed, "disk", host.0 as u64), genesis),
            sent: Traffic::default(),
        }
    }

    /// Returns `None` while the process is stopped or paused.
    pub fn get_process(&self) -> Option<&(P, Shell)> {
        self.process.as_ref().filter(|_| self.backlog.is_none())
    }

    pub fn handle_event(&mut self, now: HarnessTime, event: HostEvent, network: &mut Network) {
        match (event, &mut self.backlog) {
            (HostEvent::Node(command), _) => self.handle_command(now, command, network),
            (HostEvent::Timer, _) if !self.timer.take_if_due(now) => return,
            (HostEvent::Packet(_), Some(backlog))
                if backlog.len() >= SOCKET_BUFFER_PACKET_COUNT => {}
            (event, Some(backlog)) => backlog.push(event),
            (event, None) => self.accept_event(now, event),
        }
        if self.backlog.is_none() {
            self.run_round(now, network);
        }
    }

    fn accept_event(&mut self, now: HarnessTime, event: HostEvent) {
        match &mut self.cpu {
            Some(cpu) if self.process.is_some() => cpu.push_input(now, event),
            _ => self.deliver_event(now, event),
        }
    }

    fn run_round(&mut self, now: HarnessTime, network: &mut Network) {
        if let Some((cpu, (program, shell))) = self.cpu.as_mut().zip(self.process.as_mut()) {
            let Some(round) =
                cpu.start_round(now, program.is_overloaded(shell.clock.to_local(now)))
            else {
                let deadline = cpu.get_next_round_time(Some(now));
                return self.timer.set_deadline(deadline, now, self.environment.host, network);
            };
            program.record_busy_time(shell.clock.to_local(now), round.previous_busy_time);
            if round.is_overloaded {
                program.report_overload(shell.clock.to_local(now));
            }
            shell.max_datagram_count = round.max_datagram_count;
            for event in round.inputs.into_iter().chain([HostEvent::Timer]) {
                self.deliver_event(now, event);
            }
        }
        self.flush_output(now, network);
    }

    fn deliver_event(&mut self, now: HarnessTime, event: HostEvent) {
        let Some((program, shell)) = &mut self.process else { return };
        if let (Some(cpu), HostEvent::Packet(packet)) = (&mut self.cpu, &event) {
            cpu.charge_packet(&packet.payload, false);
        }
        match event {
            HostEvent::Timer => shell.handle_timeout(now, program.get_machine()),
            HostEvent::Packet(packet) => match packet.payload {
                Payload::Segment(segment) => shell.handle_segment(now, packet.source, *segment),
                _ => program.handle_packet(now, *packet, shell),
            },
            HostEvent::WriteCompleted { incarnation }
                if incarnation == self.environment.incarnation =>
            {
                program
                    .get_machine()
                    .handle_write_result(shell.clock.to_local(now), self.disk.complete_write());
            }
            _ => {}
        }
    }

    fn handle_command(&mut self, now: HarnessTime, command: NodeCommand, network: &mut Network) {
        tracing::debug!(time_us = now.0, node = %self.environment.node, ?command);
        match command {
            NodeCommand::Kill => self.kill_process(),
            NodeCommand::Start { disk } => self.start_process(now, disk),
            NodeCommand::Terminate => {
                if let Some((program, shell)) = &mut self.process {
                    program.handle_sigterm(shell.clock.to_local(now));
                }
            }
            NodeCommand::Pause => _ = self.backlog.get_or_insert_default(),
            NodeCommand::Resume => {
                // A worker empties its socket before it runs timers, and sends between batches.
                let mut events = self.backlog.take().unwrap_or_default();
                events.sort_by_key(|event| matches!(event, HostEvent::Timer));
                for (count, event) in (1..).zip(events) {
                    self.accept_event(now, event);
                    if count % cpu::RECEIVE_BATCH_SIZE == 0 {
                        self.run_round(now, network);
                    }
                }
            }
            NodeCommand::SetDiskDelay(latency) => self.disk.extra_latency = latency,
            NodeCommand::SetDiskFull(is_full) => self.disk.is_full = is_full,
            NodeCommand::TearWrite => self.dies_in_next_write = true,
            NodeCommand::StepWallClock { step_us } => {
                self.environment.wall_clock_offset_us += step_us
            }
        }
    }

    fn kill_process(&mut self) {
        (self.process, self.backlog, self.dies_in_next_write) = (None, None, false);
        self.cpu.iter_mut().for_each(CpuBudget::clear_inputs);
        self.disk.interrupt_write();
    }

    fn start_process(&mut self, now: HarnessTime, mode: DiskMode) {
        self.kill_process();
        self.environment.incarnation += 1;
        let Environment { host, node, incarnation, .. } = self.environment;
        let clock =
            DriftingClock::new(self.rng.random_range(-MAX_DRIFT_PPM..MAX_DRIFT_PPM), &mut self.rng);
        let program = P::start(
            &self.environment,
            self.disk.open(mode),
            self.rng.random(),
            clock.to_local(now),
        );
        self.process = Some((program, Shell::new(host, incarnation, P::get_identity(node), clock)));
    }

    fn flush_output(&mut self, now: HarnessTime, network: &mut Network) {
        let Some((program, shell)) = &mut self.process else { return };
        let Environment { host, incarnation, .. } = self.environment;
        shell.exchange_messages(now, program.get_machine());
        let mut is_exiting = program.flush_output(now, shell, &mut self.environment);
        let has_unsent_output = shell.outgoing.len() >= shell.max_datagram_count;
        if let Some(cpu) = &mut self.cpu {
            cpu.charge_handshakes(std::mem::take(&mut shell.handshake_count));
            shell.outgoing.iter().for_each(|(_, payload)| cpu.charge_packet(payload, true));
        }
        for (destination, payload) in shell.outgoing.drain(..) {
            self.sent += Traffic { datagram_count: 1, byte_count: payload.count_bytes() as u64 };
            network.send_packet(
                now,
                Box::new(Packet { source: host.to_address(), destination, payload }),
            );
        }
        if let Some(batch) = program.get_machine().poll_write() {
            let completed_at = now + self.disk.start_write(batch);
            network.events.push(completed_at, (host, HostEvent::WriteCompleted { incarnation }));
            is_exiting |= self.dies_in_next_write;
        }
        let mut deadline = shell.poll_timeout(program.get_machine());
        if let Some(cpu) = &self.cpu {
            deadline = cpu.get_next_round_time(has_unsent_output.then_some(now).or(deadline));
        }
        self.timer.set_deadline(deadline, now, host, network);
        if is_exiting {
            self.kill_process();
        }
    }
}
