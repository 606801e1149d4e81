//! Lets a server's shell drive a state machine that writes no batches.

use crate::machine::{MessageEndpoint, Persistent, Timed};
use crate::storage::{WriteBatch, WriteError};
use crate::time::LocalTime;
use crate::transport::{TransportCommand, TransportEvent};

pub struct Diskless<M>(pub M);

impl<M: MessageEndpoint> MessageEndpoint for Diskless<M> {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        self.0.handle_transport(now, event);
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.0.poll_transport()
    }
}

impl<M: Timed> Timed for Diskless<M> {
    fn handle_timeout(&mut self, now: LocalTime) {
        self.0.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        self.0.poll_timeout()
    }
}

impl<M> Persistent for Diskless<M> {
    fn poll_write(&mut self) -> Option<WriteBatch> {
        None
    }

    fn handle_write_result(&mut self, _: LocalTime, _: Result<(), WriteError>) {}
}
