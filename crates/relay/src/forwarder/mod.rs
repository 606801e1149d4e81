//! The part of a relay that carries voice.
#![allow(unused)]
use std::net::SocketAddr;
use quayvox_protocol::machine::{DatagramEndpoint, Timed, Transmit};
use quayvox_protocol::time::LocalTime;
use crate::*;
pub struct Forwarder(());
impl Forwarder {
    pub fn new(config: &RelayConfig, worker_index: usize, now: LocalTime) -> Self { todo!() }
    pub fn handle_command(&mut self, now: LocalTime, command: WorkerCommand) { todo!() }
    pub fn handle_message(&mut self, now: LocalTime, message: &WorkerMessage) { todo!() }
    /// Returns a worker index and a message for that worker. `poll_transmit` produces none.
    pub fn poll_message(&mut self) -> Option<(usize, WorkerMessage)> { todo!() }
    pub fn poll_event(&mut self) -> Option<WorkerEvent> { todo!() }
    pub fn get_counters(&self) -> &Counters { todo!() }
    /// Tells the forwarder that its input is backlogged by several milliseconds, so that it sheds
    /// load for a while.
    pub fn report_overload(&mut self, now: LocalTime) { todo!() }
}
impl Timed for Forwarder {
    fn handle_timeout(&mut self, now: LocalTime) { todo!() }
    fn poll_timeout(&self) -> Option<LocalTime> { todo!() }
}
impl DatagramEndpoint for Forwarder {
    fn handle_datagram(&mut self, now: LocalTime, source: SocketAddr, datagram: &mut [u8]) { todo!() }
    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> { todo!() }
}
