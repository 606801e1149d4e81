//! Detects that a stream has failed or stalled, and reopens it on another thread.

use std::thread;

use crossbeam_channel::Receiver;
use quayvox_audio::SAMPLE_RATE;
use quayvox_protocol::time::LocalTime;

use super::handshake::open_stream;
use super::stream::{PulseStream, StreamDescription};
use crate::context::Context;
use crate::notice::Notice;
use crate::sound::STALL_TIMEOUT;
use crate::sound::clock::DeviceClock;
use crate::sound::device::{DeviceOptions, Direction, REOPEN_INTERVAL, START_TIMEOUT};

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
    description: StreamDescription,
    reopened_stream: Receiver<PulseStream>,
    pub context: Context,
}

impl<State: Default> PulseDevice<State> {
    /// Fails if the device cannot be opened now.
    pub fn open(
        name: &str,
        direction: Direction,
        options: DeviceOptions,
        context: &Context,
    ) -> anyhow::Result<Self> {
        let period_length = (options.period_ms * SAMPLE_RATE / 1000) as usize;
        let stream = open_stream(name, direction, period_length)
            .map_err(|error| direction.explain_open_error(name, &error))?;
        let now = context.clock.now();
        Ok(Self {
            description: stream.description.clone(),
            connection: Some(Connection::new(now, stream)),
            is_lost: false,
            loss_deadline: now + START_TIMEOUT,
            reopened_stream: crossbeam_channel::never(),
            context: context.clone(),
        })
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
            if result.is_err() || now >= connection.expires_at {
                self.reopen_stream();
            }
        } else if let Ok(stream) = self.reopened_stream.try_recv() {
            self.connection = Some(Connection::new(now, stream));
        }
        if self.is_lost != (now >= self.loss_deadline) {
            self.is_lost = !self.is_lost;
            let (role, device) =
                (self.description.direction.as_str(), self.description.device_name.clone());
            self.context.publish_notice(if self.is_lost {
                Notice::DeviceLost { role, device }
            } else {
                Notice::DeviceRestored { role, device }
            });
        }
    }

    fn reopen_stream(&mut self) {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        (self.connection, self.reopened_stream) = (None, receiver);
        let StreamDescription { device_name, direction, period_length, .. } =
            self.description.clone();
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
