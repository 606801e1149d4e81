//! The values that a shell moves between the coordinator and the forwarders.

/// From the coordinator to one forwarder. The shell delivers each one, in order.
pub struct WorkerCommand(());

/// From a forwarder to the coordinator. The shell delivers each one, in order.
pub struct WorkerEvent(());

/// From one forwarder to another. It owns no heap memory. The shell may drop it if a ring is full.
#[derive(Clone, Copy)]
pub struct WorkerMessage(());
