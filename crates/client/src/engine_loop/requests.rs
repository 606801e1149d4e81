//! Executes the commands of other threads, and answers them.

use std::time::Duration;

use crossbeam_channel::Sender;
use quayvox_client_core::Controls;
use quayvox_headset::Headset;
use quayvox_protocol::time::LocalTime;

use crate::command::Command;
use crate::context::Context;
use crate::notice::{DeviceStatus, Notice};

/// The longest that the reply to a selection waits for the state file.
const STORAGE_REPLY_TIMEOUT: Duration = Duration::from_millis(250);

pub struct Request {
    pub command: Command,
    pub received_at: LocalTime,
    /// `None` if the command was answered when it was queued.
    pub reply: Option<Sender<Notice>>,
}

pub struct Responder {
    /// The replies to commands whose effect is not stored yet, each with its deadline.
    unsent_replies: Vec<(LocalTime, Sender<Notice>)>,
    context: Context,
}

impl Responder {
    pub fn new(context: Context) -> Self {
        Self { unsent_replies: Vec::new(), context }
    }

    pub fn execute_request(
        &mut self,
        controls: &mut Controls,
        engine: &mut Headset,
        request: Request,
        devices: DeviceStatus,
    ) {
        let Request { command, received_at, reply } = request;
        let needs_storage = command.needs_storage();
        match (controls.execute_command(engine, received_at, command, devices), reply) {
            (Ok(_), Some(reply)) if needs_storage => {
                self.unsent_replies.push((received_at + STORAGE_REPLY_TIMEOUT, reply));
            }
            (result, Some(reply)) => _ = reply.send(result.unwrap_or_else(Notice::from_error)),
            (Err(error), None) => self.context.publish_notice(Notice::from_error(error)),
            (Ok(_), None) => {}
        }
    }

    /// Confirms the commands whose effect a restart would keep.
    pub fn send_replies(&mut self, now: LocalTime, is_writing_state: bool) {
        let is_due = |(deadline, _): &mut (LocalTime, _)| !is_writing_state || *deadline <= now;
        for (_, reply) in self.unsent_replies.extract_if(.., is_due) {
            let _ = reply.send(Notice::Done);
        }
    }
}
