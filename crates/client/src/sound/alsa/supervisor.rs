//! Opens a device on its own thread, and opens it again whenever its callbacks stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use cpal::traits::StreamTrait;
use cpal::{Device, FromSample, SampleFormat, SizedSample, Stream, StreamConfig};
use crossbeam_channel::{Receiver, Sender};
use quayvox_audio::SAMPLE_RATE;
use quayvox_client_core::DeviceClock;
use rtrb::{Consumer, RingBuffer};

use super::callback::{Callback, CallbackReport};
use super::mixer::{MixerState, spawn_mixer_monitor};
use super::selection::{Selection, select_device};
use crate::context::Context;
use crate::notice::Notice;
use crate::sound::converter::RateConverter;
use crate::sound::device::{DeviceOptions, Direction, REOPEN_INTERVAL, START_TIMEOUT};
use crate::sound::stream::STALL_TIMEOUT;

const REPORT_CAPACITY: usize = 256;

/// The engine thread's end of the sample ring of one direction.
pub(super) trait RingEnd: Sized + Send + 'static {
    const DIRECTION: Direction;

    fn build_stream<T>(
        device: &Device,
        config: StreamConfig,
        callback: Callback,
    ) -> Result<(Stream, Self), cpal::Error>
    where
        T: SizedSample + FromSample<f32>,
        f32: FromSample<T>;
}

/// The engine thread's end of an open stream.
pub(super) struct Connection<Ring> {
    pub ring: Ring,
    pub reports: Consumer<CallbackReport>,
    pub clock: DeviceClock,
    pub converter: RateConverter,
    /// The number of samples that the engine thread has moved through the ring.
    pub position: u64,
    /// Shared with `Callback::wake_position`.
    pub wake_position: Arc<AtomicU64>,
    pub mixer: Arc<MixerState>,
}

/// Yields a connection each time that the device opens, and `None` each time that it is lost.
pub(super) type ConnectionUpdates<Ring> = Receiver<Option<Connection<Ring>>>;

/// Fails if the device cannot be opened now.
pub(super) fn spawn_supervisor<Ring: RingEnd>(
    name: &str,
    options: DeviceOptions,
    context: &Context,
) -> anyhow::Result<ConnectionUpdates<Ring>> {
    let (updates, update_receiver) = crossbeam_channel::bounded(2);
    let (result_sender, result_receiver) = crossbeam_channel::bounded(1);
    let supervisor = Supervisor {
        name: name.into(),
        options,
        context: context.clone(),
        updates,
        has_run: Arc::default(),
    };
    thread::spawn(move || match supervisor.open_stream() {
        Ok(stream) => result_sender.send(Ok(())).map(|()| supervisor.supervise_stream(stream)),
        Err(error) => result_sender.send(Err(error)),
    });
    result_receiver
        .recv()?
        .map(|()| update_receiver)
        .map_err(|error| Ring::DIRECTION.explain_open_error(name, &error))
}

/// Stops the callback thread from spinning on a failed device until the supervisor closes it.
pub(super) fn handle_stream_error(error: cpal::Error) {
    if error.kind() != cpal::ErrorKind::Xrun {
        thread::sleep(Duration::from_millis(10));
    }
}

struct Supervisor<Ring> {
    name: String,
    options: DeviceOptions,
    context: Context,
    updates: Sender<Option<Connection<Ring>>>,
    has_run: Arc<AtomicBool>,
}

impl<Ring: RingEnd> Supervisor<Ring> {
    fn supervise_stream(&self, mut stream: Stream) {
        let role = Ring::DIRECTION.as_str();
        loop {
            let wait_count = START_TIMEOUT.as_millis() / STALL_TIMEOUT.as_millis();
            if (0..wait_count).any(|_| self.wait_for_callback()) {
                while self.wait_for_callback() {}
            }
            if self.updates.send(None).is_err() {
                return;
            }
            self.context.publish_notice(Notice::DeviceLost { role, device: self.name.clone() });
            // Closing joins the callback thread, which ALSA's PulseAudio plugin can deadlock when
            // its server dies.
            thread::spawn(move || drop(stream));
            stream = loop {
                match self.open_stream() {
                    Ok(stream) => break stream,
                    Err(_) => thread::sleep(REOPEN_INTERVAL),
                }
            };
            self.context.publish_notice(Notice::DeviceRestored { role, device: self.name.clone() });
        }
    }

    fn wait_for_callback(&self) -> bool {
        thread::sleep(STALL_TIMEOUT);
        self.has_run.swap(false, Ordering::Relaxed)
    }

    fn open_stream(&self) -> anyhow::Result<Stream> {
        // Keeps this thread's ALSA diagnostics off standard error, where they would garble the screen.
        let _diagnostics = alsa::Output::local_error_handler();
        let selection = select_device(&self.name, Ring::DIRECTION, self.options)?;
        let Selection { ref device, config, sample_format, .. } = selection;
        let converter = match Ring::DIRECTION {
            Direction::Input => RateConverter::new(config.sample_rate, SAMPLE_RATE)?,
            Direction::Output => RateConverter::new(SAMPLE_RATE, config.sample_rate)?,
        };
        let mixer = spawn_mixer_monitor(&selection, Ring::DIRECTION);
        let (report_producer, reports) = RingBuffer::new(REPORT_CAPACITY);
        let wake_position = Arc::<AtomicU64>::default();
        let callback = Callback {
            clock: self.context.clock,
            waker: self.context.waker.clone(),
            wake_position: wake_position.clone(),
            downmixer: Default::default(),
            channel_count: config.channels.into(),
            position: 0,
            last_output_time: None,
            reports: report_producer,
            has_run: self.has_run.clone(),
            mixer: mixer.clone(),
        };
        let (stream, ring) = match sample_format {
            SampleFormat::I16 => Ring::build_stream::<i16>(device, config, callback)?,
            SampleFormat::I32 => Ring::build_stream::<i32>(device, config, callback)?,
            _ => Ring::build_stream::<f32>(device, config, callback)?,
        };
        stream.play()?;
        let period_ms = selection.get_period().as_millis();
        if period_ms > 2 * u128::from(self.options.period_ms) {
            let message = format!(
                "the {} device {:?} has a period of {period_ms} ms, so speech may be late; stop other programs that use its card",
                Ring::DIRECTION.as_str(),
                self.name
            );
            self.context.publish_notice(Notice::Log { message });
        }
        let clock = DeviceClock::new(config.sample_rate);
        // If the engine thread has ended, the next update ends this thread.
        let _ = self.updates.send(Some(Connection {
            ring,
            reports,
            clock,
            converter,
            position: 0,
            wake_position,
            mixer,
        }));
        Ok(stream)
    }
}
