//! A client inside a host program, which passes it times, datagrams, audio blocks and commands.
//! The C library and the browser module are wrappers around it.

use std::collections::VecDeque;
use std::ffi::{CStr, CString};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use quayvox_headset::{DeviceFaults, LinkIndex};
use quayvox_protocol::machine::{DatagramEndpoint, MAX_DATAGRAM_SIZE, Timed};
use quayvox_protocol::time::LocalTime;

use crate::capture::{CapturedBlock, InputMark, convert_time_to_position};
use crate::command::{Command, TalkOption};
use crate::command_queue::{CommandQueue, Step};
use crate::notice::{DeviceStatus, Notice, convert_to_millis};
use crate::{ClientCore, ClientSettings, Controls, DeviceClock, DeviceMonitor, InputKind};

const NOTICE_CAPACITY: usize = 1024;
const MAX_LATENCY_MICROS: u32 = 1_000_000;
/// With more input latency, a talk command waits for the audio that was captured before it.
const MAX_IMMEDIATE_LATENCY: Duration = Duration::from_millis(15);
/// With more, frames expire before a usual earpiece plays them, so the microphone counts as lost.
const MAX_USABLE_INPUT_LATENCY: Duration = Duration::from_millis(200);

fn convert_time(now_us: u64) -> Result<LocalTime> {
    ensure!(now_us < 1 << 62, "now_us must be below 2^62, got {now_us}");
    Ok(LocalTime::MIN_START + Duration::from_micros(now_us))
}

fn convert_latency(name: &str, latency_us: u32) -> Result<Duration> {
    ensure!(
        latency_us <= MAX_LATENCY_MICROS,
        "{name} must be at most {MAX_LATENCY_MICROS}, got {latency_us}"
    );
    Ok(Duration::from_micros(latency_us.into()))
}

pub struct OutgoingDatagram {
    pub destination: SocketAddr,
    /// By `LinkIndex`.
    pub uses_link: [bool; 2],
    /// It must be marked DSCP 0 instead of EF.
    pub is_best_effort: bool,
    pub length: usize,
    pub bytes: [u8; MAX_DATAGRAM_SIZE],
}

/// One direction of the host's audio.
struct AudioStream {
    clock: DeviceClock,
    position: u64,
    latency: Duration,
}

impl AudioStream {
    fn new() -> Self {
        let clock = DeviceClock::new(quayvox_audio::SAMPLE_RATE);
        Self { clock, position: 0, latency: Duration::ZERO }
    }

    /// Returns `now` without its scheduling jitter. `sample_count` samples have passed since the
    /// previous call.
    fn advance_position(&mut self, now: LocalTime, sample_count: usize) -> LocalTime {
        let start = self.position;
        self.position += sample_count as u64;
        self.clock.record_transfer(now, start..self.position);
        self.clock.get_time(self.position).unwrap_or(now)
    }
}

#[derive(PartialEq)]
enum Phase {
    Running,
    PoweringOff,
    Stopped,
}

pub struct HostedClient {
    pub core: ClientCore,
    /// The latest time of any call, because the engine's time must not decrease.
    pub now: LocalTime,
    pub reported_faults: DeviceFaults,
    phase: Phase,
    monitor: DeviceMonitor,
    input: AudioStream,
    output: AudioStream,
    rendered_block_length: usize,
    sample_buffer: Vec<f32>,
    datagram_buffer: Vec<u8>,
    /// Each with the time of its arrival.
    commands: CommandQueue<(LocalTime, Command)>,
    notices: VecDeque<Notice>,
    event_json: CString,
}

impl HostedClient {
    /// `now_us` is on the host's monotonic clock. With `TalkOption::Off`, no microphone is
    /// expected until the mode changes.
    pub fn start(settings: ClientSettings, now_us: u64) -> Result<Self> {
        let now = convert_time(now_us)?;
        let is_listen_only = settings.talk_mode == TalkOption::Off;
        let input_kind = if is_listen_only { InputKind::Optional } else { InputKind::Microphone };
        // The host calls for each audio block, so it needs no wake-up.
        let core = ClientCore::start(settings, now, || {})?;
        Ok(Self {
            core,
            now,
            reported_faults: DeviceFaults::default(),
            phase: Phase::Running,
            monitor: DeviceMonitor::new(input_kind, now),
            input: AudioStream::new(),
            output: AudioStream::new(),
            rendered_block_length: 0,
            sample_buffer: Vec::new(),
            datagram_buffer: Vec::new(),
            commands: CommandQueue::default(),
            notices: VecDeque::new(),
            event_json: CString::default(),
        })
    }

    /// Sets the delays from the microphone to `capture_audio`, and from `render_audio` to the ear.
    pub fn set_latencies(&mut self, input_latency_us: u32, output_latency_us: u32) -> Result<()> {
        self.input.latency = convert_latency("input_latency_us", input_latency_us)?;
        self.output.latency = convert_latency("output_latency_us", output_latency_us)?;
        self.core.stack.engine.set_capture_delay(self.input.latency);
        self.core.stack.engine.set_device_delay(self.output.latency);
        Ok(())
    }

    pub fn advance_time(&mut self, now_us: u64) -> Result<()> {
        self.now = self.now.max(convert_time(now_us)?);
        Ok(())
    }

    pub fn get_deadline_micros(&self) -> u64 {
        let deadline = self.core.stack.poll_timeout();
        deadline.map_or(u64::MAX, |time| (time - LocalTime::MIN_START).as_micros() as u64)
    }

    pub fn handle_datagram(&mut self, source: SocketAddr, bytes: &[u8]) {
        bytes.clone_into(&mut self.datagram_buffer);
        self.core.stack.handle_datagram(self.now, source, &mut self.datagram_buffer);
    }

    pub fn poll_datagram(&mut self) -> Option<OutgoingDatagram> {
        while let Some(queued) = self.commands.pop_overdue(self.now, self.get_input_mark()) {
            self.apply_queued_command(queued);
        }
        let (now, core) = (self.now, &mut self.core);
        let talk_mode = TalkOption::from(core.stack.engine.get_talk_mode());
        let mut faults = self.monitor.add_stalls(now, self.reported_faults, talk_mode);
        faults.is_microphone_lost |=
            talk_mode != TalkOption::Off && self.input.latency > MAX_USABLE_INPUT_LATENCY;
        self.monitor.update_faults(now, faults, talk_mode, &mut core.stack.engine);
        if self.phase != Phase::Stopped {
            core.handle_timeout(now);
        }
        core.exchange_writes(now);
        self.queue_notices();

        let (stack, mut bytes) = (&mut self.core.stack, [0; MAX_DATAGRAM_SIZE]);
        if let Some(transmit) = stack.poll_transmit(now, &mut bytes) {
            let (destination, length) = (transmit.destination, transmit.length);
            let links = stack.engine.select_links(now, &bytes[..length]);
            let uses_link = LinkIndex::ALL.map(|link| links.contains(&link));
            let is_best_effort = stack.is_last_transmit_best_effort();
            return Some(OutgoingDatagram {
                destination,
                uses_link,
                is_best_effort,
                length,
                bytes,
            });
        }
        if self.phase == Phase::PoweringOff && stack.engine.is_power_off_complete(now) {
            stack.transport.close_all(now);
            self.phase = Phase::Stopped;
            push_notice(&mut self.notices, Notice::Stopped);
            return self.poll_datagram();
        }
        None
    }

    pub fn capture_audio(&mut self, samples: &[f32]) {
        if samples.is_empty() {
            return;
        }
        let limit_sample =
            |sample: &f32| if sample.is_nan() { 0.0 } else { sample.clamp(-1.0, 1.0) };
        self.sample_buffer.clear();
        self.sample_buffer.extend(samples.iter().map(limit_sample));
        self.monitor.record_input(self.now, &self.sample_buffer);
        let end_time = self.input.advance_position(self.now, samples.len()) - self.input.latency;
        let (mut commands, samples) =
            (std::mem::take(&mut self.commands), std::mem::take(&mut self.sample_buffer));
        let (latency, end_position) = (self.input.latency, convert_time_to_position(end_time));
        let block = CapturedBlock { samples: &samples, end_time, latency, end_position };
        commands.merge_block(block, |step| match step {
            Step::Capture(end_time, samples) => self.core.stack.engine.capture(end_time, samples),
            Step::Execute(queued) => self.apply_queued_command(queued),
        });
        (self.commands, self.sample_buffer) = (commands, samples);
    }

    pub fn render_audio(&mut self, samples: &mut [f32]) {
        if samples.is_empty() {
            return;
        }
        // After a stall, this drops the frames that have expired meanwhile.
        self.core.handle_timeout(self.now);
        let previous_length = std::mem::replace(&mut self.rendered_block_length, samples.len());
        let start_time = self.output.advance_position(self.now, previous_length);
        self.core.stack.engine.render(start_time, samples);
        self.monitor.record_output_position(self.now, self.output.position);
    }

    pub fn execute_command(&mut self, command: Command) -> Result<()> {
        ensure!(self.phase == Phase::Running, "no command is accepted after quit");
        if command == Command::Quit || command.locks_device(&self.core.stack.engine) {
            self.flush_commands();
        }
        let is_audio_pending =
            self.input.latency > MAX_IMMEDIATE_LATENCY || self.commands.get_last().is_some();
        let must_wait = is_audio_pending && command.affects_talk()
            || self.commands.iter_commands().any(|(_, queued)| command.depends_on(queued));
        if !must_wait {
            return self.apply_command(self.now, command);
        } else if command == Command::PressTalk {
            self.core.stack.engine.record_activity(self.now);
        }
        let result = Controls::validate_command(&command, &self.core.stack.engine);
        self.commands.push_command(self.now, self.get_input_mark(), (self.now, command));
        result
    }

    /// Applies the queued commands without waiting for their audio.
    pub fn flush_commands(&mut self) {
        while let Some(queued) = self.commands.pop_command() {
            self.apply_queued_command(queued);
        }
    }

    fn get_input_mark(&self) -> InputMark {
        InputMark { position: convert_time_to_position(self.now), delay: self.input.latency }
    }

    fn apply_queued_command(&mut self, (received_at, command): (LocalTime, Command)) {
        if let Err(error) = self.apply_command(received_at, command) {
            push_notice(&mut self.notices, Notice::from_error(error));
        }
    }

    fn apply_command(&mut self, received_at: LocalTime, command: Command) -> Result<()> {
        if command == Command::Quit {
            self.phase = Phase::PoweringOff;
            self.core.start_power_off(self.now);
        }
        let devices = DeviceStatus {
            device_delay_ms: convert_to_millis(self.input.latency + self.output.latency),
            output_dropout_count: 0,
            faults: self.monitor.get_faults(),
        };
        self.queue_notices();
        let ClientCore { controls, stack, .. } = &mut self.core;
        match controls.execute_command(&mut stack.engine, received_at, command, devices)? {
            Notice::Done => {}
            reply => push_notice(&mut self.notices, reply),
        }
        Ok(())
    }

    /// Returns the next notice as JSON.
    pub fn poll_event(&mut self) -> Result<Option<&CStr>> {
        self.queue_notices();
        let Some(notice) = self.notices.pop_front() else { return Ok(None) };
        self.event_json = CString::new(serde_json::to_vec(&notice)?)?;
        Ok(Some(&self.event_json))
    }

    fn queue_notices(&mut self) {
        self.core.drain_notices(self.now, |notice| push_notice(&mut self.notices, notice));
    }
}

fn push_notice(notices: &mut VecDeque<Notice>, notice: Notice) {
    if notices.len() == NOTICE_CAPACITY {
        notices.pop_front();
    }
    notices.push_back(notice);
}
