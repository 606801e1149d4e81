//! Detects that a stream has failed, stalled or is muted, and reopens it on another thread.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use crossbeam_channel::Receiver;
use quayvox_audio::SAMPLE_RATE;
use quayvox_client_core::DeviceClock;
use quayvox_protocol::time::LocalTime;

use super::handshake::{NoSoundCard, open_stream};
use super::stream::PulseStream;
use crate::context::Context;
use crate::notice::Notice;
use crate::sound::device::{DeviceOptions, Direction, REOPEN_INTERVAL, START_TIMEOUT};
use crate::sound::stream::STALL_TIMEOUT;

/// An open stream, with the `State` of its direction.
pub struct Connection<State> {
    pub stream: PulseStream,
    pub clock: DeviceClock,
    /// The number of samples that the device has transferred.
    pub position: u64,
    pub state: State,
    /// The stream is reopened unless `position` advances before this time.
    expires_at: LocalTime,
}

impl<State: Default> Connection<State> {
    fn new(now: LocalTime, stream: PulseStream) -> Self {
        Self {
            stream,
            clock: DeviceClock::new(SAMPLE_RATE),
            position: 0,
            state: State::default(),
            expires_at: now + START_TIMEOUT,
        }
    }
}

pub struct PulseDevice<State> {
    pub connection: Option<Connection<State>>,
    pub is_lost: bool,
    /// The device is lost unless it transfers samples before this time.
    loss_deadline: LocalTime,
    /// `default` only until the first stream opens, so that reopening selects no other device.
    name: String,
    direction: Direction,
    period_length: usize,
    reopened_stream: Receiver<PulseStream>,
    pub context: Context,
}

impl<State: Default> PulseDevice<State> {
    /// Fails if the device cannot be opened now. With no sound card, the default device starts as lost.
    pub fn open(
        name: &str,
        direction: Direction,
        options: DeviceOptions,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let period_length = (options.period_ms * SAMPLE_RATE / 1000) as usize;
        let mut device = Self {
            connection: None,
            is_lost: false,
            loss_deadline: LocalTime::default(),
            name: name.into(),
            direction,
            period_length,
            reopened_stream: crossbeam_channel::never(),
            context: context.clone(),
        };
        match open_stream(name, direction, period_length) {
            Ok(stream) => {
                device.adopt_stream(context.clock.now(), stream);
                device.loss_deadline = context.clock.now() + START_TIMEOUT;
            }
            Err(error) if error.is::<NoSoundCard>() => device.reopen_stream(),
            Err(error) => return Err(direction.explain_open_error(name, &error)),
        }
        Ok(device)
    }

    fn adopt_stream(&mut self, now: LocalTime, stream: PulseStream) {
        self.name.clone_from(&stream.description.device_name);
        self.connection = Some(Connection::new(now, stream));
    }

    /// Calls `transfer` with the current time if the stream is open. An error closes the stream.
    pub fn run_transfer(
        &mut self,
        transfer: impl FnOnce(LocalTime, &mut Connection<State>) -> anyhow::Result<()>,
    ) {
        let now = self.context.clock.now();
        if let Some(connection) = &mut self.connection {
            let previous_position = connection.position;
            let result = transfer(now, connection);
            if connection.position > previous_position {
                self.loss_deadline = now + STALL_TIMEOUT;
                connection.expires_at = self.loss_deadline;
            }
            let has_failed = result.is_err() || connection.stream.health.has_failed.load(Relaxed);
            if has_failed || now >= connection.expires_at {
                self.reopen_stream();
            }
        } else if let Ok(stream) = self.reopened_stream.try_recv() {
            self.adopt_stream(now, stream);
        }
        let is_muted = (self.connection.as_ref())
            .is_some_and(|connection| connection.stream.health.is_muted.load(Relaxed));
        if is_muted {
            self.loss_deadline = now;
        }
        if self.is_lost != (now >= self.loss_deadline) {
            self.is_lost = !self.is_lost;
            let (role, name) = (self.direction.as_str(), self.name.clone());
            self.context.publish_notice(Notice::from_device_state(role, name, self.is_lost));
        }
    }

    fn reopen_stream(&mut self) {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        (self.connection, self.reopened_stream) = (None, receiver);
        let (device_name, direction, period_length) =
            (self.name.clone(), self.direction, self.period_length);
        thread::spawn(move || {
            loop {
                match open_stream(&device_name, direction, period_length) {
                    Ok(stream) => return drop(sender.send(stream)),
                    Err(_) => thread::sleep(REOPEN_INTERVAL),
                }
            }
        });
    }
}
