//! The Linux headset client: sockets, sound devices, buttons and a screen around the engine.
//!
//! One thread owns the engine and never blocks on anything but its own wait. Other threads send it
//! commands and receive its notices through bounded channels.

mod battery;
mod button_binding;
mod context;
mod engine_loop;
mod enrolment;
mod gpsd;
mod interface;
mod logging;
mod network;
mod options;
mod sound;
mod synthesizer;

use std::thread;

pub use button_binding::{ButtonBinding, ParseBindingError};
pub use command::{Command, ParseCommandError};
pub use enrolment::{enrol_at_first_start, enrol_headset};
pub use options::Options;
pub use sound::{DeviceSummary, StreamArguments, WavReader, list_devices, run_stream_process};

use context::Context;
use engine_loop::EngineLoop;
use quayvox_client_core::{command, notice};

/// The interface's thread blocks while nothing reads its events.
const INTERFACE_EXIT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

/// Runs the client until it gets `quit`, SIGINT or SIGTERM, or `--duration` elapses.
pub fn run_client(credentials_path: &std::path::Path, options: &Options) -> anyhow::Result<()> {
    quayvox_node::process::abort_on_panic();
    let (context, inputs, notices) = Context::create()?;
    logging::publish_log_records(&context);
    let engine_loop = EngineLoop::new(credentials_path, options, &context, inputs)?;
    interface::buttons::spawn_readers(&options.buttons, &context)?;
    if let Some(path) = &options.badge_reader {
        interface::badge_reader::spawn_reader(path, &context)?;
    }
    battery::spawn_battery_monitor(context.clone());
    if let Some(address) = options.gpsd {
        gpsd::spawn_gpsd_reader(address, context.clone());
    }
    let _socket = options
        .control_socket
        .as_deref()
        .map(|path| interface::service::ControlSocket::bind(path, &context))
        .transpose()?;
    let interface = interface::select_interface(options);
    let (exit_sender, interface_exit) = std::sync::mpsc::channel::<()>();
    thread::spawn(move || {
        let _exit_sender = exit_sender;
        let result = interface.run(&context, &notices);
        context.stop_client(result);
    });
    let result = engine_loop.run();
    let _disconnected_or_timed_out = interface_exit.recv_timeout(INTERFACE_EXIT_TIMEOUT);
    result
}
