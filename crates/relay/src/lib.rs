//! The relay, without I/O.
//!
//! One [`Coordinator`] handles everything reliable: snapshots, views, presence and alerts. Each
//! [`Forwarder`] carries the voice of its shard of the headsets, and forwarder 0 also carries the
//! trunks. They share nothing: a shell moves [`WorkerCommand`], [`WorkerEvent`] and
//! [`WorkerMessage`] values between them. [`Relay`] composes them on one thread.

mod config;
mod coordinator;
mod counters;
mod forwarder;
pub mod rate_limit;
mod recording;
mod relay;
mod slots;
mod status;
mod stored_topology;
mod worker;

pub use config::RelayConfig;
pub use coordinator::{Coordinator, Job, JobResult};
pub use counters::{Counter, Counters, DropReason};
pub use forwarder::Forwarder;
pub use relay::Relay;
pub use status::{RelayEvent, RelayStatus, RevisionSource};
pub use stored_topology::read_stored_topology;
pub use worker::{WorkerCommand, WorkerEvent, WorkerMessage};
