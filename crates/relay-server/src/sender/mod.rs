//! The paths by which a worker's datagrams leave the host.

/// Small enough that a worker reads its socket several times during a large fan-out.
pub const SEND_BATCH_SIZE: usize = 32;
