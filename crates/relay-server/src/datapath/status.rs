//! Which paths are in use, and why they are not the requested ones.

use std::sync::OnceLock;

use quayvox_node::config::Backend;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DatapathStatus {
    pub send: Backend,
    pub receive: Backend,
    pub interface: Option<String>,
    /// Why sockets are used where the configuration allows a faster path.
    pub reason: Option<String>,
}

impl Default for DatapathStatus {
    fn default() -> Self {
        Self { send: Backend::Socket, receive: Backend::Socket, interface: None, reason: None }
    }
}

#[derive(Default)]
pub struct DatapathState {
    initial_status: OnceLock<DatapathStatus>,
    fallback_reason: OnceLock<String>,
}

impl DatapathState {
    pub fn get_status(&self) -> DatapathStatus {
        match self.fallback_reason.get() {
            Some(reason) => DatapathStatus { reason: Some(reason.clone()), ..Default::default() },
            None => self.initial_status.get().cloned().unwrap_or_default(),
        }
    }

    pub(super) fn set_status(&self, status: DatapathStatus) {
        let DatapathStatus { send, receive, interface, reason } =
            self.initial_status.get_or_init(|| status);
        tracing::info!(%send, %receive, interface, reason, "voice bypasses the UDP sockets");
    }

    /// Moves all workers to their UDP sockets. This is final: the privileges to inspect the host
    /// again are gone.
    pub(super) fn fall_back(&self, reason: String) {
        if self.fallback_reason.set(reason.clone()).is_err() {
        } else if self.initial_status.get().is_some() {
            tracing::warn!(reason, "voice uses the UDP sockets until the relay restarts");
        } else {
            tracing::info!(reason, "voice uses the UDP sockets");
        }
    }

    #[inline]
    pub(super) fn has_fallen_back(&self) -> bool {
        self.fallback_reason.get().is_some()
    }
}
