//! The part of a relay that handles reliable messages and the disk.
#![allow(unused)]
use quayvox_protocol::machine::{MessageEndpoint, Persistent, Timed};
use quayvox_protocol::storage::{DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{TransportCommand, TransportEvent};
use crate::*;
pub struct Coordinator(());
impl Coordinator {
    /// `seed` must differ at each start of a process.
    pub fn new(config: RelayConfig, disk: DiskState, seed: u64, now: LocalTime) -> Self { todo!() }
    /// Returns a worker index and a command for that worker.
    pub fn poll_worker_command(&mut self) -> Option<(usize, WorkerCommand)> { todo!() }
    pub fn handle_worker_event(&mut self, now: LocalTime, event: WorkerEvent) { todo!() }
    pub fn poll_event(&mut self) -> Option<RelayEvent> { todo!() }
    /// Takes time in proportion to the number of sessions.
    pub fn get_status(&self) -> RelayStatus { todo!() }
    /// Asks headsets and peers to leave; `RelayEvent::Drained` follows within 10 s.
    pub fn start_drain(&mut self, now: LocalTime) { todo!() }
}
impl Timed for Coordinator {
    fn handle_timeout(&mut self, now: LocalTime) { todo!() }
    fn poll_timeout(&self) -> Option<LocalTime> { todo!() }
}
impl MessageEndpoint for Coordinator {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) { todo!() }
    fn poll_transport(&mut self) -> Option<TransportCommand> { todo!() }
}
impl Persistent for Coordinator {
    fn poll_write(&mut self) -> Option<WriteBatch> { todo!() }
    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>) { todo!() }
}
