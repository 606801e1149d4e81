//! The control node state machine, without I/O.
//!
//! [`Control`] replicates a [`State`] with Raft, recovers from old and empty disks, sends routing
//! deltas to relays, and collects their soft state.

mod command;
mod config;
mod node;
mod state;
mod status;

pub use command::*;
pub use config::{Config, SeededBug};
pub use node::{Control, create_genesis};
pub use state::*;
pub use status::*;
