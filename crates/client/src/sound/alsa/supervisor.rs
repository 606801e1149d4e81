//! Starts the process of a device's stream, and starts it again whenever it exits.

use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread;

use anyhow::{Context as _, anyhow};
use crossbeam_channel::{Receiver, Sender};
use quayvox_audio::SAMPLE_RATE;
use quayvox_client_core::DeviceClock;
use quayvox_node::Clock;
use quayvox_protocol::time::LocalTime;

use super::report::{CallbackReport, get_max_datagram_size};
use super::stream_process::{OpenResult, StreamFormat};
use crate::context::Context;
use crate::notice::Notice;
use crate::sound::converter::RateConverter;
use crate::sound::device::{DeviceOptions, Direction, REOPEN_INTERVAL};

/// The engine thread's end of a stream process's socket. It never blocks.
pub(super) struct StreamSocket {
    pub socket: UnixDatagram,
    buffer: Vec<u8>,
    clock: Clock,
}

impl StreamSocket {
    /// Returns a callback's time, its report, and a microphone's encoded samples.
    pub fn receive_report(&mut self) -> Option<(LocalTime, CallbackReport, &[u8])> {
        let size = self.socket.recv(&mut self.buffer).ok()?;
        let (report, bytes) = CallbackReport::decode(&self.buffer[..size])?;
        Some((self.clock.convert_uptime(report.uptime), report, bytes))
    }
}

/// The engine thread's end of an open stream.
pub(super) struct Connection {
    pub stream: StreamSocket,
    pub clock: DeviceClock,
    pub converter: RateConverter,
    /// The number of samples that the engine thread has sent to an output.
    pub position: u64,
}

impl Connection {
    pub fn new(
        socket: UnixDatagram,
        (direction, sample_rate): (Direction, u32),
        clock: Clock,
    ) -> anyhow::Result<Self> {
        socket.set_nonblocking(true)?;
        let buffer = vec![0; get_max_datagram_size(sample_rate)];
        let converter = match direction {
            Direction::Input => RateConverter::new(sample_rate, SAMPLE_RATE)?,
            Direction::Output => RateConverter::new(SAMPLE_RATE, sample_rate)?,
        };
        let stream = StreamSocket { socket, buffer, clock };
        Ok(Self { stream, clock: DeviceClock::new(sample_rate), converter, position: 0 })
    }
}

/// Yields a connection each time that the device opens, and `None` each time that it is lost.
pub(super) type ConnectionUpdates = Receiver<Option<Connection>>;

/// Fails if the device cannot be opened now.
pub(super) fn spawn_supervisor(
    name: &str,
    direction: Direction,
    options: DeviceOptions,
    context: &Context,
) -> anyhow::Result<ConnectionUpdates> {
    let (updates, update_receiver) = crossbeam_channel::bounded(2);
    let (result_sender, result_receiver) = crossbeam_channel::bounded(1);
    let supervisor =
        Supervisor { name: name.into(), direction, options, context: context.clone(), updates };
    thread::spawn(move || match supervisor.open_stream() {
        Ok(process) => result_sender.send(Ok(())).map(|()| supervisor.supervise_stream(process)),
        Err(error) => result_sender.send(Err(error)),
    });
    result_receiver
        .recv()?
        .map(|()| update_receiver)
        .map_err(|error| direction.explain_open_error(name, &error))
}

/// Killed and reaped on drop.
struct StreamProcess(Child);

impl Drop for StreamProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Supervisor {
    name: String,
    direction: Direction,
    options: DeviceOptions,
    context: Context,
    updates: Sender<Option<Connection>>,
}

impl Supervisor {
    fn supervise_stream(&self, mut process: StreamProcess) {
        let role = self.direction.as_str();
        loop {
            let _exit_status = process.0.wait();
            if self.updates.send(None).is_err() {
                return;
            }
            self.context.publish_notice(Notice::DeviceLost { role, device: self.name.clone() });
            process = loop {
                match self.open_stream() {
                    Ok(process) => break process,
                    Err(_) => thread::sleep(REOPEN_INTERVAL),
                }
            };
            self.context.publish_notice(Notice::DeviceRestored { role, device: self.name.clone() });
        }
    }

    fn open_stream(&self) -> anyhow::Result<StreamProcess> {
        let (socket, child_socket) = UnixDatagram::pair()?;
        let DeviceOptions { period_ms, sample_rate } = self.options;
        // This path names the running program even after an upgrade has replaced its file.
        let child = Command::new("/proc/self/exe")
            .arg0("quayvox")
            .args(["alsa-stream", &format!("--period-ms={period_ms}")])
            .args([&format!("--sample-rate={sample_rate}"), "--", self.direction.as_str()])
            .arg(&self.name)
            .stdin(OwnedFd::from(child_socket))
            .stdout(Stdio::piped())
            // ALSA's diagnostics would garble the screen.
            .stderr(Stdio::null())
            .spawn();
        let mut process = StreamProcess(child.context("cannot start its process")?);
        let output = BufReader::new(process.0.stdout.take().expect("standard output is piped"));
        // A plugin may print lines of its own.
        let mut lines = output.lines().map_while(Result::ok);
        let result = lines.find_map(|line| serde_json::from_str::<OpenResult>(&line).ok());
        let StreamFormat { sample_rate, period } =
            result.context("its process has crashed")?.map_err(|message| anyhow!(message))?;
        if period.as_millis() > 2 * u128::from(period_ms) {
            let message = format!(
                "the {} device {:?} has a period of {} ms, so speech may be late; stop other programs that use its card",
                self.direction.as_str(),
                self.name,
                period.as_millis()
            );
            self.context.publish_notice(Notice::Log { message });
        }
        let connection =
            Connection::new(socket, (self.direction, sample_rate), self.context.clock)?;
        // If the engine thread has ended, the next update ends this thread.
        let _ = self.updates.send(Some(connection));
        Ok(process)
    }
}
