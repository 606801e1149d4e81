//! Runs scenarios in virtual time, on the state machines that the real processes run. The result
//! depends only on the scenario and its seed.

mod api_client;
mod cluster;
mod disk;
mod headset_host;
mod network;
mod random_runs;
mod run;
mod server;
mod shell;
mod site;
mod transport;
mod usage;

pub use random_runs::{check_seeds, simulate_scenario};
pub use run::Simulation;
