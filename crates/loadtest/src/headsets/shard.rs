//! The event loop of one thread's headsets.

use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use quayvox_harness::history::TimerStats;
use quayvox_harness::{HarnessTime, TimerQueue};

use super::device::{Device, DeviceCommand, Input};
use super::radio::Radio;
use crate::clock::HarnessClock;
use crate::network::SocketPoller;
use crate::worker::{Environment, RunEvent, WorkerRecord};

/// The loop sleeps between polls instead of waking on each datagram, so that a relay on the same
/// machine does not pay for waking it. See `journal/load-generator.md`.
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// Spaces the first handshakes, so that they do not delay the headsets that are connected.
const POWER_ON_INTERVAL: Duration = Duration::from_millis(4);

pub enum ShardCommand {
    Device { index: usize, command: DeviceCommand },
    Event(RunEvent),
}

/// The time at which each device must run next.
struct Schedule {
    /// An entry is obsolete unless it matches `deadlines`.
    queue: TimerQueue<usize>,
    deadlines: Vec<HarnessTime>,
}

impl Schedule {
    fn advance_deadline(&mut self, index: usize, deadline: HarnessTime) {
        if deadline < self.deadlines[index] {
            self.deadlines[index] = deadline;
            self.queue.push(deadline, index);
        }
    }

    fn pop_due(&mut self, now: HarnessTime) -> Option<(HarnessTime, usize)> {
        let (deadline, index) = std::iter::from_fn(|| self.queue.pop_due(now))
            .find(|&(deadline, index)| self.deadlines[index] == deadline)?;
        self.deadlines[index] = HarnessTime::NEVER;
        Some((deadline, index))
    }
}

pub struct Shard {
    clock: HarnessClock,
    devices: Vec<Device>,
    schedule: Schedule,
    poller: SocketPoller,
    radio: Radio,
    timers: TimerStats,
    record: WorkerRecord,
}

impl Shard {
    pub fn new(environment: &Environment, devices: Vec<Device>) -> anyhow::Result<Self> {
        let deadlines = vec![HarnessTime::NEVER; devices.len()];
        Ok(Self {
            clock: environment.clock.clone(),
            schedule: Schedule { queue: TimerQueue::new(), deadlines },
            poller: SocketPoller::new(environment.clock.clone())?,
            radio: Radio::new(environment, devices.iter().map(Device::get_config)),
            devices,
            timers: TimerStats::default(),
            record: WorkerRecord::default(),
        })
    }

    pub fn run_loop(mut self, commands: &Receiver<ShardCommand>) -> anyhow::Result<WorkerRecord> {
        let started_at = self.clock.get_time();
        for index in 0..self.devices.len() {
            self.queue_input(index, started_at + POWER_ON_INTERVAL * index as u32, Input::Boot);
        }
        loop {
            // Read first: each datagram that arrived before `now` is then queued before devices run.
            let now = self.clock.get_time();
            match commands.try_recv() {
                Ok(ShardCommand::Device { index, command }) => {
                    self.queue_input(index, now, Input::Command(command));
                }
                Ok(ShardCommand::Event(event)) => self.handle_event(event),
                Err(TryRecvError::Disconnected) => break,
                Err(TryRecvError::Empty) => {
                    self.send_uplinks();
                    self.receive_downlinks()?;
                    self.run_devices(now)?;
                    std::thread::sleep((now + POLL_INTERVAL) - self.clock.get_time());
                }
            }
        }
        self.record.load.headsets = self.devices.into_iter().map(Device::into_record).collect();
        Ok(self.record)
    }

    fn queue_input(&mut self, index: usize, time: HarnessTime, input: Input) {
        self.devices[index].queue_input(time, input);
        self.schedule.advance_deadline(index, time);
    }

    fn handle_event(&mut self, event: RunEvent) {
        match event {
            RunEvent::SetNetwork(conditions) => self.radio.paths.conditions = conditions,
            RunEvent::BeginMeasurement | RunEvent::EndMeasurement => {
                self.record.load.wifi = self.radio.take_traffic();
                self.record.load.timers = std::mem::take(&mut self.timers);
            }
        }
    }

    fn receive_downlinks(&mut self) -> std::io::Result<()> {
        self.poller.receive_datagrams(|index, sent_at, source, payload| {
            self.radio.impair_downlink(index, sent_at, source, payload.len(), |arrival, source| {
                let input = Input::Datagram { source, payload: payload.into() };
                self.devices[index].queue_input(arrival, input);
                self.schedule.advance_deadline(index, arrival);
            });
        })
    }

    fn run_devices(&mut self, now: HarnessTime) -> anyhow::Result<()> {
        while let Some((deadline, index)) = self.schedule.pop_due(now) {
            let next = self.devices[index].run_until(now, &mut self.radio, &mut self.poller)?;
            self.schedule.advance_deadline(index, next);
            let finished_at = self.send_uplinks();
            self.timers.record_timer(deadline, finished_at);
        }
        Ok(())
    }

    /// Sends each uplink datagram whose delay has passed, and returns the time afterwards.
    fn send_uplinks(&mut self) -> HarnessTime {
        loop {
            let now = self.clock.get_time();
            let Some((deadline, uplink)) = self.radio.uplinks.pop_due(now) else { return now };
            self.timers.record_timer(deadline, now);
            if let Some(socket) = self.poller.get_socket(uplink.device_index) {
                // A full socket buffer or a missing route is packet loss, as on a real network.
                let _ = socket.send_to(&uplink.payload, uplink.destination);
            }
        }
    }
}
