//! The sockets, links and timers of a set of headsets that run on one thread at a time.

use std::ops::Range;
use std::sync::mpsc::Receiver;

use quayvox_harness::history::TimerStats;
use quayvox_harness::network::Interface;
use quayvox_harness::scheduler::HeadsetCommand;
use quayvox_harness::{HarnessTime, TimerQueue};

use super::device::{Device, DeviceCommand, Input, MAX_TIMER_LAG};
use super::radio::{Datagram, Radio};
use crate::clock::HarnessClock;
use crate::network::{DeviceSockets, Environment, RunEvent, Tunnel};
use crate::record::WorkerRecord;

pub enum ShardCommand {
    Device { index: usize, command: DeviceCommand },
    Event(RunEvent),
}

pub struct Shard {
    clock: HarnessClock,
    commands: Receiver<ShardCommand>,
    devices: Vec<Device>,
    unstarted_indexes: Range<usize>,
    /// The devices that are making their first connections.
    connecting_indexes: Vec<usize>,
    max_connecting_count: usize,
    /// Each device's deadline. Scanning this compact copy costs less than keeping it sorted.
    deadlines: Vec<HarnessTime>,
    /// Each input has its device's index.
    inputs: TimerQueue<(usize, Input)>,
    /// Datagrams that take no tunnel, and wait for their link delay to pass.
    uplinks: TimerQueue<Datagram>,
    sockets: DeviceSockets,
    tunnel: Option<Tunnel>,
    radio: Radio,
    timers: TimerStats,
    record: WorkerRecord,
}

impl Shard {
    pub fn new(
        environment: &Environment,
        devices: Vec<Device>,
        tunnel: Option<Tunnel>,
        commands: Receiver<ShardCommand>,
        max_connecting_count: usize,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            clock: environment.clock.clone(),
            commands,
            unstarted_indexes: 0..devices.len(),
            connecting_indexes: Vec::new(),
            max_connecting_count,
            deadlines: vec![HarnessTime::NEVER; devices.len()],
            inputs: TimerQueue::new(),
            uplinks: TimerQueue::new(),
            sockets: DeviceSockets::new(environment, devices.len())?,
            radio: Radio::new(environment, devices.iter().map(Device::get_config)),
            devices,
            tunnel,
            timers: TimerStats::default(),
            record: WorkerRecord::default(),
        })
    }

    /// Does all that is due. It does not block.
    pub fn run_step(&mut self) -> anyhow::Result<()> {
        // Read first: each datagram that arrived before `now` is then queued before devices run.
        let now = self.clock.get_time();
        while let Ok(command) = self.commands.try_recv() {
            match command {
                ShardCommand::Device { index, command } => self.queue_command(now, index, command),
                ShardCommand::Event(event) => self.handle_event(event),
            }
        }
        self.connecting_indexes.retain(|&index| !self.devices[index].has_connected());
        if self.connecting_indexes.len() < self.max_connecting_count
            && let Some(index) = self.unstarted_indexes.next()
        {
            self.connecting_indexes.push(index);
            self.inputs.push(now, (index, Input::Boot));
        }
        self.send_uplinks();
        self.receive_downlinks()?;
        self.run_devices(now)?;
        self.send_uplinks();
        Ok(())
    }

    pub fn take_record(&mut self) -> WorkerRecord {
        self.record.load.headsets = self.devices.drain(..).map(Device::into_record).collect();
        std::mem::take(&mut self.record)
    }

    fn queue_command(&mut self, now: HarnessTime, index: usize, command: DeviceCommand) {
        self.inputs.push(now, (index, Input::Command(command)));
        match command {
            DeviceCommand::Scheduled(HeadsetCommand::PowerOn) => {
                self.inputs.push(now, (index, Input::Boot))
            }
            DeviceCommand::Scheduled(HeadsetCommand::Roam { until }) => {
                self.radio.wireless.start_roam(index, until);
                self.inputs.push(until, (index, Input::Rebind))
            }
            _ => {}
        }
    }

    fn handle_event(&mut self, event: RunEvent) {
        match event {
            RunEvent::SetNetwork(conditions) => {
                self.radio.wireless.set_conditions(self.clock.get_time(), conditions.clone());
                self.radio.wired.conditions = conditions;
            }
            RunEvent::BeginMeasurement | RunEvent::EndMeasurement => {
                self.record.load.wireless = self.radio.wireless.take_usage();
                self.record.load.timers = std::mem::take(&mut self.timers);
            }
        }
    }

    fn receive_downlinks(&mut self) -> std::io::Result<()> {
        let device_count = self.deadlines.len();
        let mut impair_datagram =
            |index: usize, sent_at, source, is_best_effort, payload: &[u8]| {
                let link = (index % device_count, Interface::ALL[index / device_count]);
                self.radio.impair_downlink(link, sent_at, source, is_best_effort, payload);
            };
        if let Some(tunnel) = &mut self.tunnel {
            tunnel.exchange_packets(&mut self.timers, &mut impair_datagram)?;
        }
        self.sockets.receive_datagrams(impair_datagram)
    }

    fn poll_input(&mut self, now: HarnessTime) -> Option<(HarnessTime, (usize, Input))> {
        while let Some((time, datagram)) =
            self.radio.poll_downlink(self.inputs.peek_deadline().map_or(now, |time| time.min(now)))
        {
            let Datagram { device_index, relay_address: source, payload, .. } = datagram;
            self.inputs.push(time, (device_index, Input::Datagram { source, payload }));
        }
        self.inputs.pop_due(now)
    }

    fn run_devices(&mut self, now: HarnessTime) -> anyhow::Result<()> {
        if self.radio.wireless.has_access_points() {
            // In index order, timers would reach the medium late, all at `now`, and collide.
            for (index, &deadline) in self.deadlines.iter().enumerate() {
                if (now - MAX_TIMER_LAG..=now).contains(&deadline) {
                    self.inputs.push(deadline, (index, Input::Timer));
                }
            }
        }
        while let Some((time, (index, input))) = self.poll_input(now) {
            if matches!(input, Input::Boot | Input::Rebind) {
                self.bind_socket(index, Interface::Wifi)?;
            }
            if matches!(input, Input::Boot) && self.devices[index].get_config().station.has_cellular
            {
                self.bind_socket(index, Interface::Cellular)?;
            }
            self.devices[index].handle_input(time, input, &mut self.radio)?;
            self.finish_step(index, time);
        }
        for index in 0..self.devices.len() {
            if self.deadlines[index] <= now {
                self.devices[index].run_timers(now, &mut self.radio);
                self.finish_step(index, self.deadlines[index]);
            }
        }
        Ok(())
    }

    fn get_socket_index(&self, device_index: usize, interface: Interface) -> usize {
        interface as usize * self.deadlines.len() + device_index
    }

    fn bind_socket(&mut self, device_index: usize, interface: Interface) -> std::io::Result<()> {
        let index = self.get_socket_index(device_index, interface);
        if let Some(tunnel) = &mut self.tunnel {
            tunnel.rebind_device(index);
        }
        self.sockets.rebind_socket(index)
    }

    fn finish_step(&mut self, index: usize, deadline: HarnessTime) {
        self.deadlines[index] = self.devices[index].get_deadline();
        let finished_at = self.send_uplinks();
        self.timers.record_timer(deadline, finished_at);
    }

    /// Sends each uplink datagram whose delay has passed, and returns the time afterwards.
    fn send_uplinks(&mut self) -> HarnessTime {
        while let Some((time, uplink)) = self.radio.uplinks.pop_front() {
            let index = self.get_socket_index(uplink.device_index, uplink.interface);
            let is_tunneled = self.tunnel.as_mut().is_some_and(|tunnel| {
                tunnel.try_send_uplink(time, index, uplink.relay_address, &uplink.payload)
            });
            if !is_tunneled {
                self.uplinks.push(time, uplink);
            }
        }
        loop {
            let now = self.clock.get_time();
            let Some((deadline, uplink)) = self.uplinks.pop_due(now) else { return now };
            self.timers.record_timer(deadline, now);
            let Datagram { device_index, interface, relay_address: destination, payload, .. } =
                uplink;
            let index = self.get_socket_index(device_index, interface);
            self.sockets.send_datagram(index, destination, &payload);
        }
    }
}
