//! The event loop of one thread's headsets.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_harness::director::HeadsetCommand;
use quayvox_harness::history::TimerStats;
use quayvox_node::udp::bind_client_socket;

use super::device::{Device, DeviceCommand, Input};
use super::radio::Radio;
use crate::clock::HarnessClock;
use crate::network::SocketPoller;
use crate::worker::{Environment, RunEvent, WorkerRecord};

/// The loop sleeps between polls instead of waking on each datagram, so that a relay on the same
/// machine does not pay for waking it. See `journal/load-generator.md`.
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// The longest that listeners run before the talkers have another turn.
const MAX_LISTENER_SLICE: Duration = Duration::from_micros(500);
/// The number of a thread's headsets that make their first connections at one time.
const MAX_CONNECTING_COUNT: usize = 48;

pub enum ShardCommand {
    Device { index: usize, command: DeviceCommand },
    Event(RunEvent),
}

/// One device's inputs, in time order.
#[derive(Default)]
struct Inbox(VecDeque<(HarnessTime, Input)>);

/// When each device must run. Scanning these compact lists costs less than keeping them sorted.
struct Schedule {
    deadlines: Vec<HarnessTime>,
    is_talker: Vec<bool>,
    inboxes: Vec<Inbox>,
}

impl Schedule {
    fn push_input(&mut self, index: usize, time: HarnessTime, input: Input) {
        let Inbox(inputs) = &mut self.inboxes[index];
        inputs.insert(inputs.partition_point(|(other, _)| *other <= time), (time, input));
        self.deadlines[index] = self.deadlines[index].min(time);
    }
}

pub struct Shard {
    clock: HarnessClock,
    devices: Vec<Device>,
    schedule: Schedule,
    next_listener_index: usize,
    poller: SocketPoller,
    radio: Radio,
    timers: TimerStats,
    record: WorkerRecord,
}

impl Shard {
    pub fn new(environment: &Environment, devices: Vec<Device>) -> anyhow::Result<Self> {
        Ok(Self {
            clock: environment.clock.clone(),
            schedule: Schedule {
                deadlines: vec![HarnessTime::NEVER; devices.len()],
                is_talker: vec![false; devices.len()],
                inboxes: devices.iter().map(|_| Inbox::default()).collect(),
            },
            next_listener_index: 0,
            poller: SocketPoller::new(environment.clock.clone())?,
            radio: Radio::new(environment, devices.iter().map(Device::get_config)),
            devices,
            timers: TimerStats::default(),
            record: WorkerRecord::default(),
        })
    }

    pub fn run_loop(mut self, commands: &Receiver<ShardCommand>) -> anyhow::Result<WorkerRecord> {
        let mut unstarted_indexes = 0..self.devices.len();
        let mut connecting_indexes: Vec<usize> = Vec::new();
        let x = std::env::var("X_NOPRIO").is_err();
        loop {
            // Read first: each datagram that arrived before `now` is then queued before devices run.
            let now = self.clock.get_time();
            match commands.try_recv() {
                Ok(ShardCommand::Device { index, command }) => {
                    self.queue_command(now, index, command);
                }
                Ok(ShardCommand::Event(event)) => self.handle_event(event),
                Err(TryRecvError::Disconnected) => break,
                Err(TryRecvError::Empty) => {
                    connecting_indexes.retain(|&index| !self.devices[index].has_connected());
                    if connecting_indexes.len() < MAX_CONNECTING_COUNT
                        && let Some(index) = unstarted_indexes.next()
                    {
                        connecting_indexes.push(index);
                        self.schedule.push_input(index, now, Input::Boot);
                    }
                    self.send_uplinks();
                    self.receive_downlinks()?;
                    if x {
                        self.run_talkers(now)?;
                    }
                    self.run_listeners(now)?;
                    std::thread::sleep((now + POLL_INTERVAL) - self.clock.get_time());
                }
            }
        }
        self.record.load.headsets = self.devices.into_iter().map(Device::into_record).collect();
        Ok(self.record)
    }

    fn queue_command(&mut self, now: HarnessTime, index: usize, command: DeviceCommand) {
        self.schedule.push_input(index, now, Input::Command(command));
        match command {
            DeviceCommand::Director(HeadsetCommand::PowerOn) => {
                self.schedule.push_input(index, now, Input::Boot)
            }
            DeviceCommand::Director(HeadsetCommand::Roam { until }) => {
                self.schedule.push_input(index, until, Input::Rebind)
            }
            _ => {}
        }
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
                self.schedule.push_input(index, arrival, input);
            });
        })
    }

    /// Talkers run first, because a late frame makes each of its listeners send NACKs, and that
    /// work would make further frames late.
    fn run_talkers(&mut self, now: HarnessTime) -> anyhow::Result<()> {
        for index in 0..self.devices.len() {
            if self.schedule.deadlines[index] <= now && self.schedule.is_talker[index] {
                self.run_device(index, now)?;
            }
        }
        Ok(())
    }

    fn run_listeners(&mut self, now: HarnessTime) -> anyhow::Result<()> {
        let slice_end = self.clock.get_time() + MAX_LISTENER_SLICE;
        for index in
            (self.next_listener_index..self.devices.len()).chain(0..self.next_listener_index)
        {
            if self.schedule.deadlines[index] <= now && self.run_device(index, now)? > slice_end {
                self.next_listener_index = index + 1;
                break;
            }
        }
        Ok(())
    }

    /// Handles the device's inputs and timers up to `now`, and returns the time afterwards.
    fn run_device(&mut self, index: usize, now: HarnessTime) -> anyhow::Result<HarnessTime> {
        let mut finished_at = now;
        loop {
            let (device, Inbox(inputs)) =
                (&mut self.devices[index], &mut self.schedule.inboxes[index]);
            let deadline =
                if let Some((time, input)) = inputs.pop_front_if(|(time, _)| *time <= now) {
                    if matches!(input, Input::Boot | Input::Rebind) {
                        let socket = bind_client_socket((self.radio.local_ip, 0).into())?;
                        self.poller.insert_socket(index, socket.into())?;
                    }
                    device.handle_input(time, input, &mut self.radio)?;
                    time
                } else {
                    let deadline = device.get_deadline();
                    if deadline > now {
                        let input_time = inputs.front().map_or(deadline, |(time, _)| *time);
                        self.schedule.deadlines[index] = deadline.min(input_time);
                        return Ok(finished_at);
                    }
                    device.run_timers(now, &mut self.radio);
                    deadline
                };
            finished_at = self.send_uplinks();
            self.timers.record_timer(deadline, finished_at);
        }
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
