//! The control node state machine, without I/O.
//!
//! [`Control`] replicates a [`State`] with Raft, recovers from old and empty disks, sends routing
//! deltas to relays, and collects their soft state.

mod agreement;
mod alerts;
mod checkpoint;
mod command;
mod config;
mod dispatch_calls;
mod effect;
mod evacuations;
mod headset_requests;
mod node;
mod peers;
mod poll;
mod relays;
mod state;
mod status;
mod store;
#[cfg(test)]
mod tests;
mod wire;
mod write_queue;

pub use alerts::{AlertRecorder, UnloggedAlerts};
pub use command::*;
pub use config::Config;
pub use effect::*;
pub use evacuations::{EvacuationRecorder, EvacuationRequest};
pub use headset_requests::HeadsetRequests;
pub use node::{Control, Job, JobResult};
pub use state::*;
pub use status::*;
pub use store::{create_genesis, create_genesis_from_backup, read_stored_topology};
pub use wire::PeerEnvelope;
