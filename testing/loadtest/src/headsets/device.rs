//! One headset: the engine, its QUIC transport, and the agent that wears it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quayvox_harness::history::{HeadsetRecord, TimerStats};
use quayvox_harness::scheduler::HeadsetCommand;
use quayvox_harness::time::FRAME;
use quayvox_harness::{Agent, AgentConfig, HarnessTime};
use quayvox_headset::{Headset, HeadsetConfig};
use quayvox_node::{Credentials, HeadsetStack};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_routing::Topology;

use super::radio::Radio;
use super::renewal::DeviceRenewal;
use super::{DeviceStatus, HeadsetSpec};

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The run does not wait longer for the dormant sessions of a connected headset.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(50);
/// A mix tick sends nothing, so it may wait this long for the device's next datagram or timer, which
/// finds the device's memory in the cache. See `journal/load-generator.md`.
const MIX_TICK_SLACK: Duration = Duration::from_millis(30);
/// After a longer lag, all due timers run once at the present time, as on a stalled device. Replaying
/// them would send NACKs and probes for a period that has passed. See `journal/host-stall.md`.
pub const MAX_TIMER_LAG: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum DeviceCommand {
    Scheduled(HeadsetCommand),
    /// Talks on the channel that the user has now, and discards the record so far.
    TalkUnrecorded {
        frame_count: u32,
    },
}

pub enum Input {
    /// Creates the engine, on a new socket.
    Boot,
    /// Ends a roam, on a new socket.
    Rebind,
    /// Only runs the timers that are due.
    Timer,
    Command(DeviceCommand),
    Datagram {
        source: SocketAddr,
        payload: Box<[u8]>,
    },
}

pub struct Device {
    index: usize,
    spec: HeadsetSpec,
    topology: Arc<Topology>,
    agent: Agent,
    /// `None` while the headset is switched off.
    stack: Option<HeadsetStack<Headset>>,
    renewal: Option<Box<DeviceRenewal>>,
    /// The time of the latest input or timer.
    time: HarnessTime,
    /// The earlier of the engine's and the transport's timers.
    stack_deadline: HarnessTime,
    /// Until this time, the agent's timer may be a capture, which has no slack.
    captures_until: HarnessTime,
    status: Arc<DeviceStatus>,
    status_deadline: HarnessTime,
    connected_at: Option<HarnessTime>,
}

impl Device {
    pub(super) fn new(
        index: usize,
        spec: HeadsetSpec,
        topology: Arc<Topology>,
        status: Arc<DeviceStatus>,
    ) -> Self {
        Self {
            index,
            agent: Agent::new(spec.agent),
            spec,
            topology,
            stack: None,
            renewal: None,
            time: HarnessTime(0),
            stack_deadline: HarnessTime::NEVER,
            captures_until: HarnessTime(0),
            status,
            connected_at: None,
            status_deadline: HarnessTime(0),
        }
    }

    pub fn get_config(&self) -> &AgentConfig {
        &self.spec.agent
    }

    pub fn has_connected(&self) -> bool {
        self.status.has_connected.load(Relaxed)
    }

    /// Returns when `run_timers` must be called.
    pub fn get_deadline(&self) -> HarnessTime {
        let slack = if self.time <= self.captures_until { Duration::ZERO } else { MIX_TICK_SLACK };
        self.stack_deadline.min(self.get_agent_deadline() + slack)
    }

    /// Handles the timers that are due at `now`, in order and each at its own deadline, as on a
    /// device with a processor to itself.
    pub fn run_timers(&mut self, now: HarnessTime, radio: &mut Radio) {
        loop {
            let deadline = self.stack_deadline.min(self.get_agent_deadline());
            let Some(stack) = self.stack.as_mut().filter(|_| deadline <= now) else { return };
            self.time = self.time.max(if now - deadline > MAX_TIMER_LAG { now } else { deadline });
            self.agent.handle_timeout(self.time, &mut stack.engine);
            if self.stack_deadline <= self.time {
                let local_time = self.agent.get_local_time(self.time);
                stack.handle_timeout(local_time);
                if let Some(renewal) = &mut self.renewal {
                    let topology = self.agent.topology.as_ref().unwrap_or(&self.topology);
                    renewal.handle.synchronize(local_time, topology, &mut stack.transport);
                }
            }
            self.drain_stack(radio);
        }
    }

    pub fn into_record(self) -> HeadsetRecord {
        // The agent sees each timer at its deadline; the shard records the real lateness.
        HeadsetRecord { timers: TimerStats::default(), ..self.agent.into_record() }
    }

    /// Runs the timers before `time` first.
    pub fn handle_input(
        &mut self,
        time: HarnessTime,
        input: Input,
        radio: &mut Radio,
    ) -> anyhow::Result<()> {
        self.run_timers(time, radio);
        self.time = self.time.max(time);
        let local_time = self.agent.get_local_time(self.time);
        match (input, &mut self.stack) {
            (Input::Datagram { source, mut payload }, Some(stack)) => {
                stack.handle_datagram(local_time, source, &mut payload);
            }
            (Input::Rebind, Some(stack)) => stack.transport.handle_address_change(local_time),
            (Input::Boot, _) => {
                if let Some(renewal) = &self.renewal {
                    self.spec.tls = Credentials::load(&renewal.credentials_path)?.tls;
                } else if self.spec.renews_credentials {
                    self.renewal =
                        Some(DeviceRenewal::spawn(&self.spec, self.topology.clone())?.into());
                }
                let HeadsetSpec { agent, id, site, tls, .. } = &self.spec;
                let config = agent.build_headset_config(*site, self.topology.clone());
                let config = HeadsetConfig { headset: *id, ..config };
                let engine = self.agent.create_engine(self.time, config);
                self.stack = Some(HeadsetStack::new(engine, tls, local_time)?);
            }
            (Input::Command(DeviceCommand::Scheduled(command)), _) => self.handle_command(command),
            (Input::Command(DeviceCommand::TalkUnrecorded { frame_count }), Some(stack)) => {
                let status = stack.engine.get_status(local_time);
                if let Some(channel) = status.talk_channel.filter(|_| !status.is_talking) {
                    // The same configuration gives the same clock, and an empty record.
                    self.agent = Agent::new(self.spec.agent);
                    let start = self.time;
                    self.handle_command(HeadsetCommand::StartBurst { channel, start, frame_count });
                }
            }
            (Input::Timer, _) | (_, None) => {}
        }
        self.drain_stack(radio);
        self.publish_status();
        Ok(())
    }

    fn get_agent_deadline(&self) -> HarnessTime {
        self.agent.poll_timeout().filter(|_| self.stack.is_some()).unwrap_or(HarnessTime::NEVER)
    }

    fn handle_command(&mut self, command: HeadsetCommand) {
        self.agent.handle_command(self.time, command);
        match command {
            HeadsetCommand::PowerOff => self.stack = None,
            HeadsetCommand::StartBurst { start, frame_count, .. } => {
                // The extra frames cover clock drift.
                let end = start.max(self.time) + FRAME * (frame_count + frame_count / 100 + 2);
                self.captures_until = self.captures_until.max(end);
            }
            _ => {}
        }
    }

    fn drain_stack(&mut self, radio: &mut Radio) {
        self.stack_deadline = HarnessTime::NEVER;
        let Some(stack) = &mut self.stack else { return };
        let local_time = self.agent.get_local_time(self.time);
        let mut buffer = [0; MAX_DATAGRAM_SIZE];
        loop {
            while let Some(transmit) = stack.poll_transmit(local_time, &mut buffer) {
                let payload = &buffer[..transmit.length];
                for &link in stack.engine.select_links(local_time, payload) {
                    radio.impair_uplink(
                        (self.index, link.into()),
                        self.time,
                        transmit.destination,
                        stack.is_last_transmit_best_effort(),
                        payload,
                    );
                }
            }
            if !self.agent.try_store_state(self.time, &mut stack.engine) {
                break;
            }
        }
        self.agent.observe_engine(self.time, &mut stack.engine);
        if let Some(deadline) = stack.poll_timeout() {
            let earliest = self.time + Duration::from_micros(1);
            self.stack_deadline = self.agent.get_clock().to_harness(deadline).max(earliest);
        }
    }

    fn publish_status(&mut self) {
        if self.time < self.status_deadline {
            return;
        }
        let Some(HeadsetStack { engine, .. }) = &self.stack else { return };
        if self.status.has_connected.fetch_or(engine.is_ready(), Relaxed) {
            self.status_deadline = self.time + STATUS_INTERVAL;
            let is_overdue =
                self.time - *self.connected_at.get_or_insert(self.time) > SETTLE_TIMEOUT;
            self.status.has_settled.fetch_or(engine.is_settled() || is_overdue, Relaxed);
        }
        let primary = engine.get_status(self.agent.get_local_time(self.time)).primary;
        self.status.primary_relay.store(primary.unwrap_or_default().0, Relaxed);
    }
}
