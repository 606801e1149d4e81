//! A coordinator and its forwarders on one thread.

use std::net::SocketAddr;

use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Persistent, Timed, Transmit};
use quayvox_protocol::storage::{DiskState, WriteBatch, WriteError};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{TransportCommand, TransportEvent};

use crate::{Coordinator, Counters, Forwarder, RelayConfig, RelayEvent, RelayStatus};

pub struct Relay {
    coordinator: Coordinator,
    forwarders: Vec<Forwarder>,
}

impl Relay {
    pub fn new(config: RelayConfig, disk: DiskState, seed: u64, now: LocalTime) -> Self {
        let forwarders =
            (0..config.worker_count).map(|index| Forwarder::new(&config, index, now)).collect();
        let mut relay = Self { coordinator: Coordinator::new(config, disk, seed, now), forwarders };
        relay.exchange_values(now);
        relay
    }

    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.coordinator.poll_event()
    }

    /// Takes time in proportion to the number of sessions.
    pub fn get_status(&self) -> RelayStatus {
        self.coordinator.get_status()
    }

    pub fn get_counters(&self) -> Counters {
        self.forwarders.iter().map(Forwarder::get_counters).sum()
    }

    /// See [`Coordinator::set_wall_clock`].
    pub fn set_wall_clock(&mut self, now: LocalTime, time_ms: i64) {
        self.coordinator.set_wall_clock(now, time_ms);
        self.exchange_values(now);
    }

    /// See [`Coordinator::start_drain`].
    pub fn start_drain(&mut self, now: LocalTime) {
        self.coordinator.start_drain(now);
        self.exchange_values(now);
    }

    /// See [`Forwarder::report_overload`].
    pub fn report_overload(&mut self, now: LocalTime) {
        self.forwarders.iter_mut().for_each(|forwarder| forwarder.report_overload(now));
    }

    /// See [`Forwarder::record_busy_time`].
    pub fn record_busy_time(&mut self, now: LocalTime, duration: std::time::Duration) {
        self.forwarders.iter_mut().for_each(|forwarder| forwarder.record_busy_time(now, duration));
    }

    pub fn is_overloaded(&self, now: LocalTime) -> bool {
        self.forwarders.iter().any(|forwarder| forwarder.is_overloaded(now))
    }

    /// Moves commands, events and messages between the parts until none is left.
    fn exchange_values(&mut self, now: LocalTime) {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            while let Some((index, command)) = self.coordinator.poll_worker_command() {
                self.forwarders[index].handle_command(now, command);
            }
            for index in 0..self.forwarders.len() {
                while let Some((destination, message)) = self.forwarders[index].poll_message() {
                    self.forwarders[destination].handle_message(now, &message);
                    has_moved = true;
                }
                while let Some(event) = self.forwarders[index].poll_event() {
                    self.coordinator.handle_worker_event(now, event);
                    has_moved = true;
                }
            }
        }
    }
}

impl Timed for Relay {
    fn handle_timeout(&mut self, now: LocalTime) {
        self.coordinator.handle_timeout(now);
        for forwarder in &mut self.forwarders {
            forwarder.handle_timeout(now);
        }
        self.exchange_values(now);
        // A worker's event may have made a timer of the coordinator due.
        while self.coordinator.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.coordinator.handle_timeout(now);
            self.exchange_values(now);
        }
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        let deadlines = self.forwarders.iter().filter_map(Forwarder::poll_timeout);
        deadlines.chain(self.coordinator.poll_timeout()).min()
    }
}

impl MessageEndpoint for Relay {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        self.coordinator.handle_transport(now, event);
        self.exchange_values(now);
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.coordinator.poll_transport()
    }
}

impl DatagramEndpoint for Relay {
    fn handle_datagram(&mut self, now: LocalTime, source: SocketAddr, datagram: &mut [u8]) {
        let index = usize::from(datagram.get(1).copied().unwrap_or(0)) % self.forwarders.len();
        self.forwarders[index].handle_datagram(now, source, datagram);
        self.exchange_values(now);
    }

    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        self.forwarders.iter_mut().find_map(|forwarder| forwarder.poll_transmit(now, buffer))
    }
}

impl Persistent for Relay {
    fn poll_write(&mut self) -> Option<WriteBatch> {
        self.coordinator.poll_write()
    }

    fn handle_write_result(&mut self, now: LocalTime, result: Result<(), WriteError>) {
        self.coordinator.handle_write_result(now, result);
        self.exchange_values(now);
    }
}
