//! The handle through which other threads reach the engine thread and the interface.

use std::io;
use std::net::UdpSocket;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use quayvox_headset::{AccessPoint, LinkIndex};
use quayvox_node::{Clock, Waker};

use crate::command::Command;
use crate::notice::Notice;

const INPUT_CAPACITY: usize = 16;
/// A command that is queued as the engine thread ends gets no reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// If nothing reads the events, only this many of the newest are kept.
const NOTICE_CAPACITY: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RadioState {
    pub access_point: Option<AccessPoint>,
    pub has_power_save: bool,
}

pub enum Input {
    /// The sender gets `Done`, `Status` or `Error`.
    Command(Command, Sender<Notice>),
    TalkButtons {
        are_lost: bool,
    },
    /// Replaces the socket of a link.
    LinkSocket(LinkIndex, UdpSocket),
    Radio(RadioState),
    Stop(anyhow::Result<()>),
}

#[derive(Clone)]
pub struct Context {
    pub clock: Clock,
    pub waker: Waker,
    inputs: Sender<Input>,
    notice_sender: Sender<Notice>,
    notice_receiver: Receiver<Notice>,
}

impl Context {
    pub fn create() -> io::Result<(Self, Receiver<Input>, Receiver<Notice>)> {
        let (inputs, input_receiver) = crossbeam_channel::bounded(INPUT_CAPACITY);
        let (notice_sender, notices) = crossbeam_channel::bounded(NOTICE_CAPACITY);
        let (clock, waker) = (Clock::new(), Waker::new()?);
        let context =
            Self { clock, waker, inputs, notice_sender, notice_receiver: notices.clone() };
        Ok((context, input_receiver, notices))
    }

    /// Never blocks.
    pub fn publish_notice(&self, mut notice: Notice) {
        while let Err(error) = self.notice_sender.try_send(notice) {
            let _oldest = self.notice_receiver.try_recv();
            notice = error.into_inner();
        }
    }

    /// Has no effect after the engine thread has ended.
    pub fn send_input(&self, input: Input) {
        let _ = self.inputs.send(input);
        self.waker.wake();
    }

    pub fn stop_client(&self, result: anyhow::Result<()>) {
        self.send_input(Input::Stop(result));
    }

    /// For the engine thread, which must not wait on its own queue. Has no effect if that is full.
    pub fn try_stop_client(&self, result: anyhow::Result<()>) {
        let _ = self.inputs.try_send(Input::Stop(result));
    }

    /// Queues `command`. The returned function waits for the engine thread's reply, which is
    /// `Stopped` if that thread has ended.
    pub fn send_command(&self, command: Command) -> impl FnOnce() -> Notice + Send + use<> {
        let (sender, reply) = crossbeam_channel::bounded(1);
        self.send_input(Input::Command(command, sender));
        move || reply.recv_timeout(REPLY_TIMEOUT).unwrap_or(Notice::Stopped)
    }

    pub fn execute_command(&self, command: Command) -> Notice {
        self.send_command(command)()
    }

    /// Executes `command`, and publishes its reply unless that is `Done`.
    pub fn submit_command(&self, command: Command) {
        match self.execute_command(command) {
            Notice::Done | Notice::Stopped => {}
            reply => self.publish_notice(reply),
        }
    }
}
