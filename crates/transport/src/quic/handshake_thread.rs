//! Verifies clients' certificates on a second thread, while many are connecting.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};

use quinn_proto::{ConnectionEvent, ConnectionHandle};
use rustc_hash::FxHashMap;

use super::connection::Connection;

/// Beyond this the transport's thread does the work, so a starved thread delays few clients.
const MAX_CONNECTION_COUNT: usize = 32;

pub(super) struct HandshakeThread {
    requests: Sender<(ConnectionHandle, Box<Connection>, ConnectionEvent)>,
    results: Receiver<(ConnectionHandle, Box<Connection>)>,
    /// For each connection that the thread holds, the events that have arrived since.
    pub deferred_events: FxHashMap<ConnectionHandle, Vec<ConnectionEvent>>,
}

impl HandshakeThread {
    pub fn spawn(set_up_thread: fn()) -> io::Result<Self> {
        let ((requests, request_receiver), (result_sender, results)) = (channel(), channel());
        let thread = Self { requests, results, deferred_events: FxHashMap::default() };
        std::thread::Builder::new().name("handshake".into()).spawn(move || {
            set_up_thread();
            for (handle, mut connection, event) in request_receiver {
                // After a panic the handshake is incomplete, and times out.
                quayvox_protocol::confinement::confine_panic(|| {
                    connection.quic.handle_event(event)
                });
                // The transport may have been dropped.
                let _ = result_sender.send((handle, connection));
            }
        })?;
        Ok(thread)
    }

    pub fn has_capacity(&self) -> bool {
        self.deferred_events.len() < MAX_CONNECTION_COUNT
    }

    pub fn submit_event(
        &mut self,
        handle: ConnectionHandle,
        connection: Box<Connection>,
        event: ConnectionEvent,
    ) {
        self.deferred_events.insert(handle, Vec::new());
        self.requests.send((handle, connection, event)).expect("the thread outlives its sender");
    }

    pub fn poll_result(
        &mut self,
    ) -> Option<(ConnectionHandle, Box<Connection>, Vec<ConnectionEvent>)> {
        let (handle, connection) = self.results.try_recv().ok()?;
        Some((handle, connection, self.deferred_events.remove(&handle)?))
    }
}
