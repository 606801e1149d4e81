//! Runs voice servers and their clients in separate network namespaces, and measures the servers'
//! CPU time and each checked delivery. docs/development/benchmarks.md describes the method.

pub mod capacity;
pub mod clients;
pub mod cpus;
pub mod faults;
pub mod network;
mod population;
mod report;
pub mod servers;
mod testbed;
