//! Executes the commands of other threads, and answers them.

use std::time::Duration;

use crossbeam_channel::Sender;
use quayvox_client_core::Controls;
use quayvox_headset::{Generation, Headset};
use quayvox_protocol::time::LocalTime;

use crate::command::Command;
use crate::context::Context;
use crate::notice::{DeviceStatus, Notice};

/// The longest that a reply waits for the state file.
const STORAGE_REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const STORAGE_ERROR: &str =
    "the command is in effect but is not stored, so a restart would undo it";

pub struct Request {
    pub command: Command,
    pub received_at: LocalTime,
    /// `None` if the command was answered when it was queued.
    pub reply: Option<Sender<Notice>>,
}

pub struct Responder {
    /// The replies to commands whose effect is not stored yet, each with its deadline.
    unsent_replies: Vec<(LocalTime, Generation, Sender<Notice>)>,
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
                let deadline = self.context.clock.now() + STORAGE_REPLY_TIMEOUT;
                self.unsent_replies.push((deadline, engine.get_state_generation(), reply));
            }
            (result, Some(reply)) => _ = reply.send(result.unwrap_or_else(Notice::from_error)),
            (Err(error), None) => self.context.publish_notice(Notice::from_error(error)),
            (Ok(Notice::Done), None) => {}
            (Ok(notice), None) => self.context.publish_notice(notice),
        }
    }

    /// Confirms the commands whose effect a restart would keep, and reports those whose write has
    /// failed. With `is_final`, none waits any longer.
    pub fn send_replies(&mut self, now: LocalTime, engine: &Headset, is_final: bool) {
        self.unsent_replies.retain(|(deadline, generation, reply)| {
            if engine.is_state_stored(*generation) {
                let _ = reply.send(Notice::Done);
            } else if is_final || *deadline <= now || !engine.is_state_writable() {
                let _ = reply.send(Notice::from_error(anyhow::anyhow!(STORAGE_ERROR)));
            } else {
                return true;
            }
            false
        });
    }
}
