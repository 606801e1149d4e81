//! Tests of whole control groups. They are inside the crate to select messages by type.

mod agreement;
mod alerts;
pub(crate) mod cluster;
mod damage;
mod degraded_nodes;
mod distribution;
mod evacuations;
mod formats;
mod known_issues;
mod large_requests;
mod mock_relay;
pub(crate) mod random_commands;
mod random_faults;
mod rebuild;
mod recovery;
mod replication;
mod rollback;
mod upgrade;
