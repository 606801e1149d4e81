//! The recorder. [`Recorder`] is a state machine without I/O, which turns the messages of relays and
//! control nodes into jobs. A thread of the process runs them on a [`Store`].

mod intake;
mod machine;
mod monitor;
mod partner;
mod process;
pub mod store;

pub use machine::{Job, JobResult, Recorder, StoreHealth};
pub use process::{open_store, run_recorder};
pub use store::Store;
