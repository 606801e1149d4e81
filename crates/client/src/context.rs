//! The handle through which other threads reach the engine thread and the interface.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use quayvox_headset::{AccessPoint, LinkIndex};
use quayvox_node::{Clock, Waker};

use crate::command::Command;
use crate::network::link_sockets::LinkSockets;
use crate::notice::Notice;

const INPUT_CAPACITY: usize = 16;
/// A command that is queued as the engine thread ends gets no reply, so its caller checks for that.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long an exit waits for a caller who does not read the replies.
const REPLY_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// If nothing reads the events, only this many of the newest are kept.
const NOTICE_CAPACITY: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RadioState {
    pub access_point: Option<AccessPoint>,
    pub has_power_save: bool,
}

pub enum Input {
    /// The sender gets `Done`, `Status` or `Error`. With `None`, the last two are published.
    Command(Command, Option<Sender<Notice>>),
    TalkButtons {
        are_lost: bool,
    },
    /// Replaces the socket of a link.
    LinkSocket(LinkIndex, LinkSockets),
    Radio(RadioState),
    /// The audio of the announcement with this id.
    Phrase(u32, quayvox_audio::Phrase),
    Stop(anyhow::Result<()>),
}

/// Delays `Notice::Stopped` until it is dropped.
#[derive(Clone, Default)]
pub struct ReplyGuard(Arc<()>);

#[derive(Clone)]
pub struct Context {
    pub clock: Clock,
    pub waker: Waker,
    inputs: Sender<Input>,
    notice_sender: Sender<Notice>,
    notice_receiver: Receiver<Notice>,
    has_stopped: Arc<AtomicBool>,
    /// The inner value has one further reference for each reply that its caller has yet to get.
    reply_guard: Arc<ReplyGuard>,
}

impl Context {
    pub fn create() -> io::Result<(Self, Receiver<Input>, Receiver<Notice>)> {
        let (inputs, input_receiver) = crossbeam_channel::bounded(INPUT_CAPACITY);
        let (notice_sender, notices) = crossbeam_channel::bounded(NOTICE_CAPACITY);
        let (clock, waker) = (Clock::new(), Waker::new()?);
        let context = Self {
            clock,
            waker,
            inputs,
            notice_sender,
            notice_receiver: notices.clone(),
            has_stopped: Arc::default(),
            reply_guard: Arc::default(),
        };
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
    /// `Error` if that thread has ended.
    pub fn send_command(&self, command: Command) -> impl FnOnce() -> Notice + Send + use<> {
        let (sender, reply) = crossbeam_channel::bounded(1);
        self.send_input(Input::Command(command, Some(sender)));
        let has_stopped = self.has_stopped.clone();
        move || {
            while !has_stopped.load(Ordering::Acquire) {
                match reply.recv_timeout(STOP_POLL_INTERVAL) {
                    Ok(notice) => return notice,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
            let create_error =
                |_| Notice::from_error(anyhow::anyhow!("the command was not executed"));
            reply.try_recv().unwrap_or_else(create_error)
        }
    }

    pub fn create_reply_guard(&self) -> ReplyGuard {
        ReplyGuard::clone(&self.reply_guard)
    }

    /// For the engine thread, as it ends. Publishes `Stopped` after the replies so far.
    pub fn announce_stop(&self) {
        self.has_stopped.store(true, Ordering::Release);
        let deadline = Instant::now() + REPLY_DELIVERY_TIMEOUT;
        while Arc::strong_count(&self.reply_guard.0) > 1 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.publish_notice(Notice::Stopped);
    }

    pub fn execute_command(&self, command: Command) -> Notice {
        self.send_command(command)()
    }

    /// Queues `command`. Its reply is published unless that is `Done`.
    pub fn submit_command(&self, command: Command) {
        self.send_input(Input::Command(command, None));
    }
}

#[test]
fn a_late_reply_does_not_count_as_the_end_of_the_engine_thread() {
    let (context, inputs, _notices) = Context::create().unwrap();
    let caller = std::thread::spawn(context.send_command(Command::PressTalk));
    let Ok(Input::Command(_, reply)) = inputs.recv() else { panic!("expected a command") };
    std::thread::sleep(Duration::from_millis(2500));
    let _ = reply.unwrap().send(Notice::Done);
    assert!(matches!(caller.join().unwrap(), Notice::Done));
}
