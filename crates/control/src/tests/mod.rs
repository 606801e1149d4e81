//! Tests of whole control groups. They are inside the crate to select messages by type.

mod agreement;
pub(crate) mod cluster;
mod damage;
mod distribution;
mod formats;
mod random_faults;
mod recovery;
mod replication;
