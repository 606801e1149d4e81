//! The engine thread's state of one device, which its supervisor updates.

use std::time::Duration;

use super::supervisor::{Connection, ConnectionUpdates};

pub(super) struct AlsaDevice {
    updates: ConnectionUpdates,
    pub connection: Option<Connection>,
    /// Stays set until a reopened stream reports a callback.
    pub is_lost: bool,
}

impl AlsaDevice {
    pub fn new(updates: ConnectionUpdates) -> Self {
        Self { updates, connection: None, is_lost: false }
    }

    /// Returns whether `connection` changed.
    pub fn update_connection(&mut self) -> bool {
        let Ok(connection) = self.updates.try_recv() else { return false };
        self.is_lost |= connection.is_none();
        self.connection = connection;
        true
    }

    pub fn get_latency(&self) -> Duration {
        self.connection.as_ref().map_or(Duration::ZERO, |connection| connection.clock.get_latency())
    }
}
