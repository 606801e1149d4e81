//! The process that holds one ALSA stream. A plugin's calls can block for good, as when its sound
//! server dies, and only the exit of a process frees such a thread and its device.

use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use cpal::traits::{DeviceTrait, StreamTrait};
use cpal::{FromSample, InputCallbackInfo, OutputCallbackInfo, SampleFormat, SizedSample, Stream};
use nix::sys::signal::{SigSet, Signal};
use serde::{Deserialize, Serialize};

use super::callback::Callback;
use super::mixer::spawn_mixer_monitor;
use super::selection::{Selection, select_device};
use crate::sound::device::{DeviceOptions, Direction, START_TIMEOUT};
use crate::sound::stream::STALL_TIMEOUT;

/// Opening a device by its name opens each other one too.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

/// Carry one ALSA stream for `quayvox headset`, which passes a socket as standard input
#[derive(clap::Args)]
pub struct StreamArguments {
    #[command(flatten)]
    options: DeviceOptions,
    direction: Direction,
    name: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StreamFormat {
    pub sample_rate: u32,
    pub period: Duration,
}

/// The process writes this as one line of JSON on standard output.
pub(super) type OpenResult = Result<StreamFormat, String>;

/// Exits once the device's callbacks stop, or the parent's supervisor thread ends.
pub fn run_stream_process(arguments: StreamArguments) -> ! {
    // A signal to the whole service must leave the devices working until the headset has powered off.
    let _ = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP]).thread_block();
    let _ = nix::sys::prctl::set_pdeathsig(Signal::SIGKILL);
    let (sender, results) = crossbeam_channel::bounded(1);
    thread::spawn(move || sender.send(open_stream(&arguments)));
    let timeout_error = |_| anyhow!("it did not open within {} s", OPEN_TIMEOUT.as_secs());
    let (result, stream) = match results.recv_timeout(OPEN_TIMEOUT).map_err(timeout_error).flatten()
    {
        Ok((format, stream, has_run)) => (OpenResult::Ok(format), Some((stream, has_run))),
        Err(error) => (Err(format!("{error:#}")), None),
    };
    let line = serde_json::to_string(&result).expect("an OpenResult is valid JSON");
    // The write fails if the parent died before the signal above was requested.
    if let (Ok(()), Some((_, has_run))) = (writeln!(std::io::stdout(), "{line}"), &stream) {
        let wait_for_callback = || {
            thread::sleep(STALL_TIMEOUT);
            has_run.swap(false, Ordering::Relaxed)
        };
        if (0..START_TIMEOUT.as_millis() / STALL_TIMEOUT.as_millis()).any(|_| wait_for_callback()) {
            while wait_for_callback() {}
        }
    }
    // SAFETY: `_exit` has no preconditions. Unlike `exit`, it runs no destructor of a blocked plugin.
    unsafe { libc::_exit(0) }
}

fn open_stream(
    &StreamArguments { options, direction, ref name }: &StreamArguments,
) -> anyhow::Result<(StreamFormat, Stream, Arc<AtomicBool>)> {
    let socket = UnixDatagram::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    socket.set_nonblocking(true)?;
    let selection = select_device(name, direction, options)?;
    let callback =
        Callback::new(socket, &selection.config, spawn_mixer_monitor(&selection, direction));
    let has_run = callback.has_run.clone();
    let stream = match selection.sample_format {
        SampleFormat::I16 => build_stream::<i16>(&selection, direction, callback)?,
        SampleFormat::I32 => build_stream::<i32>(&selection, direction, callback)?,
        _ => build_stream::<f32>(&selection, direction, callback)?,
    };
    stream.play()?;
    let (sample_rate, period) = (selection.config.sample_rate, selection.get_period());
    Ok((StreamFormat { sample_rate, period }, stream, has_run))
}

fn build_stream<T: SizedSample + FromSample<f32>>(
    Selection { device, config, .. }: &Selection,
    direction: Direction,
    mut callback: Callback,
) -> Result<Stream, cpal::Error>
where
    f32: FromSample<T>,
{
    if direction == Direction::Input {
        let process_data = move |data: &[T], info: &InputCallbackInfo| {
            let times = info.timestamp();
            callback.process_input(data, times.callback.saturating_duration_since(times.capture));
        };
        device.build_input_stream(*config, process_data, handle_stream_error, None)
    } else {
        let process_data = move |data: &mut [T], info: &OutputCallbackInfo| {
            let times = info.timestamp();
            callback.process_output(data, times.playback.saturating_duration_since(times.callback));
        };
        device.build_output_stream(*config, process_data, handle_stream_error, None)
    }
}

/// Stops the callback thread from spinning on a failed device until the process exits.
fn handle_stream_error(error: cpal::Error) {
    if error.kind() != cpal::ErrorKind::Xrun {
        thread::sleep(Duration::from_millis(10));
    }
}
