//! The Linux headset client: sockets, sound devices, buttons and a screen around the engine.
//!
//! One thread owns the engine and never blocks on anything but its own wait. Other threads send it
//! commands and receive its notices through bounded channels.

mod button_binding;
mod command;
mod context;
mod engine_loop;
mod enrolment;
mod interface;
mod logging;
mod notice;
mod options;
mod sound;
mod state_file;

use std::thread;

pub use button_binding::{ButtonBinding, ParseBindingError};
pub use command::{Command, ParseCommandError};
pub use enrolment::enrol_headset;
pub use options::Options;
pub use sound::{DeviceSummary, WavReader, list_devices};

use context::Context;
use engine_loop::EngineLoop;

/// Runs the client until it gets `quit`, SIGINT or SIGTERM, or `--duration` elapses.
pub fn run_client(credentials_path: &std::path::Path, options: &Options) -> anyhow::Result<()> {
    let (context, inputs, notices) = Context::create()?;
    logging::publish_log_records(&context);
    let engine_loop = EngineLoop::new(credentials_path, options, &context, inputs)?;
    interface::buttons::spawn_readers(&options.buttons, &context)?;
    let _socket = options
        .control_socket
        .as_deref()
        .map(|path| interface::service::ControlSocket::bind(path, &context))
        .transpose()?;
    let interface = interface::select_interface(options);
    let interface_thread = thread::spawn(move || {
        let result = interface.run(&context, &notices);
        context.stop_client(result);
    });
    let result = engine_loop.run();
    interface_thread.join().expect("the interface thread does not panic");
    result
}
