//! Scenarios, the link model, the history, its checkers and the report. It opens no socket: the
//! simulator and the load test are its two executors. An executor:
//!
//! 1. loads a [`Scenario`] with [`RunArgs::load_scenario`], builds its [`Population`], starts
//!    `Population::nodes`, and submits [`Population::build_setup_changes`];
//! 2. creates an [`Agent`], an engine and a station of a [`network::WirelessNetwork`] for each of
//!    [`RunArgs::build_agent_configs`], and waits until every engine is ready;
//! 3. performs each [`Action`] of a [`ScenarioScheduler`], until `Action::Finish`;
//! 4. completes the [`History`], and passes it to [`RunArgs::write_outputs`] or [`analyze`].

pub mod agent;
mod analysis;
mod cli;
pub mod history;
pub mod network;
pub mod population;
pub mod random;
pub mod report;
pub mod scenario;
pub mod scheduler;
pub mod time;
mod timer_queue;
mod tone;

pub use agent::{Agent, AgentConfig};
pub use analysis::analyze;
pub use cli::RunArgs;
pub use history::History;
pub use population::Population;
pub use report::Report;
pub use scenario::Scenario;
pub use scheduler::{Action, ScenarioScheduler};
pub use time::HarnessTime;
pub use timer_queue::TimerQueue;
