//! Wire formats, and the interfaces between state machines and their I/O shells.

pub mod access;
pub mod best_effort;
pub mod confinement;
pub mod datagram;
pub mod diskless;
pub mod distribution;
pub mod evacuation;
pub mod lease;
pub mod machine;
pub mod recording;
pub mod renewal;
pub mod signing;
pub mod storage;
pub mod time;
pub mod time_estimator;
pub mod transfer;
pub mod transport;
pub mod trunk;
