//! One control node.
#![allow(unused_variables)]

use quayvox_protocol::machine::{MessageEndpoint, Persistent, Timed};
use quayvox_protocol::storage::{DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{TransportCommand, TransportEvent};
use quayvox_routing::{DecodeError, Snapshot};

use crate::*;

/// Returns the first disk contents of each control node in `snapshot`.
pub fn create_genesis(snapshot: &Snapshot, admin_token: &str) -> WriteBatch {
    todo!()
}

pub struct Control {}

impl Control {
    /// `seed` must differ at each start. Fails if `disk` is corrupt or has an unknown format.
    pub fn new(
        config: Config,
        disk: DiskState,
        seed: u64,
        now: LocalTime,
    ) -> Result<Self, DecodeError> {
        todo!()
    }
    /// Yields exactly one response.
    pub fn submit(&mut self, now: LocalTime, request: Request) -> RequestId {
        todo!()
    }
    /// After its acknowledgement, `get_state` includes each change acknowledged before this call.
    pub fn submit_read(&mut self, now: LocalTime) -> RequestId {
        todo!()
    }
    pub fn poll_response(&mut self) -> Option<Response> {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    pub fn get_state(&self) -> &State {
        todo!()
    }
    pub fn get_status(&self) -> Status {
        todo!()
    }
    pub fn is_leader(&self) -> bool {
        todo!()
    }
    /// Hands leadership to the most up-to-date voter, before a shutdown.
    pub fn transfer_leadership(&mut self, now: LocalTime) {
        todo!()
    }
    /// Stops waiting for unreachable voters and sites. Acknowledged changes may be lost.
    pub fn force_recovery(&mut self, now: LocalTime) {
        todo!()
    }
}

impl Timed for Control {
    fn handle_timeout(&mut self, now: LocalTime) {
        todo!()
    }
    fn poll_timeout(&self) -> Option<LocalTime> {
        todo!()
    }
}

impl MessageEndpoint for Control {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        todo!()
    }
    fn poll_transport(&mut self) -> Option<TransportCommand> {
        todo!()
    }
}

impl Persistent for Control {
    fn poll_write(&mut self) -> Option<WriteBatch> {
        todo!()
    }
    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        todo!()
    }
}
