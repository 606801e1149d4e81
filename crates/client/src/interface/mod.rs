//! How the user reaches the client: a terminal screen, JSON lines, a socket, and buttons.

pub mod badge_reader;
pub mod buttons;
mod input_device;
mod screen;
pub mod service;
mod talk_key;
mod terminal;

use std::io::{self, IsTerminal};

use crossbeam_channel::Receiver;

use crate::context::Context;
use crate::notice::Notice;
use crate::options::Options;
use crate::sound::Endpoint;

pub enum Interface {
    Terminal,
    Service { reads_stdin: bool, writes_stdout: bool },
}

pub fn select_interface(options: &Options) -> Interface {
    let is_stdin_free = options.get_input() != Endpoint::Pipe;
    let is_stdout_free = options.output != Endpoint::Pipe;
    let has_terminal =
        io::stdin().is_terminal() && io::stdout().is_terminal() && is_foreground_process();
    if has_terminal && is_stdin_free && is_stdout_free && !options.json {
        return Interface::Terminal;
    }
    // Reading a terminal would stop a background process.
    let can_read_stdin = !io::stdin().is_terminal() || (options.json && is_foreground_process());
    Interface::Service {
        reads_stdin: is_stdin_free && can_read_stdin,
        writes_stdout: is_stdout_free,
    }
}

fn is_foreground_process() -> bool {
    nix::unistd::tcgetpgrp(io::stdin()) == Ok(nix::unistd::getpgrp())
}

impl Interface {
    /// Returns after `Notice::Stopped`.
    pub fn run(self, context: &Context, notices: &Receiver<Notice>) -> anyhow::Result<()> {
        let Self::Service { reads_stdin, writes_stdout } = self else {
            return Ok(terminal::run_terminal(context, notices)?);
        };
        if reads_stdin {
            service::spawn_stdin_reader(context);
        }
        if writes_stdout {
            service::print_notices(notices, io::stdout());
        } else {
            service::print_notices(notices, io::stderr());
        }
        Ok(())
    }
}
