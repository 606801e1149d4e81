//! Runs voice servers in one network namespace and their clients in another, and checks and times
//! each delivery. docs/benchmarks.md describes the method.

mod client_pool;
mod cpus;
mod delivery;
pub mod experiments;
mod measurement;
pub mod network;
mod reception;
mod servers;
mod session;
mod workload;
