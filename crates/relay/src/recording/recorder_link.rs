//! A relay's connection to one recorder.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::recording::ToRecorder;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, ConnectionId, TransportCommand};
use quayvox_routing::Node;

const CLOCK_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct RecorderLink {
    pub connection: Option<ConnectionId>,
    /// Its batches cross a line between sites, and yield to speech.
    pub is_remote: bool,
    /// The newest batch on this connection.
    pub sent_number: u64,
    pub stored_number: u64,
    pub heard_at: LocalTime,
    /// When to dial, or to request the time.
    next_request_at: LocalTime,
}

impl RecorderLink {
    pub fn set_connection(&mut self, now: LocalTime, connection: Option<ConnectionId>) {
        (self.connection, self.sent_number) = (connection, self.stored_number);
        (self.heard_at, self.next_request_at) = (now, now);
    }

    pub fn maintain_connection(
        &mut self,
        now: LocalTime,
        recorder: &Node,
        commands: &mut VecDeque<TransportCommand>,
    ) {
        if let Some(connection) = self.connection.filter(|_| now > self.heard_at + SILENCE_TIMEOUT)
        {
            commands.push_back(TransportCommand::Close { connection });
            self.set_connection(now, None);
        }
        if now < self.next_request_at {
            return;
        }
        let (command, interval) = match self.connection {
            Some(connection) => {
                let message = ToRecorder::ClockRequest(now.as_micros()).into_bytes();
                (TransportCommand::Send { connection, message }, CLOCK_REQUEST_INTERVAL)
            }
            None => {
                let (peer, address) = (recorder.into(), recorder.address);
                (TransportCommand::Connect { peer, address }, CONNECT_TIMEOUT)
            }
        };
        commands.push_back(command);
        self.next_request_at = now + interval;
    }
}
