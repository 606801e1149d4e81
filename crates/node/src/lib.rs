//! The Linux I/O that all processes share: clock, configuration, sockets, disk and monitoring. It
//! re-exports `quayvox_transport`.

pub mod clock;
pub mod config;
mod control_api;
pub mod disk;
pub mod event_loop;
mod job_pool;
pub mod logging;
pub mod monitoring;
mod openid_config;
pub mod ownership;
pub mod panics;
pub mod process;
pub mod side_output;
pub mod udp;
pub mod waker;

pub use clock::{Clock, read_uptime};
pub use config::NodeConfig;
pub use control_api::{HttpsControlApi, build_client_config};
pub use disk::Disk;
pub use event_loop::EventLoop;
pub use job_pool::JobPool;
pub use quayvox_transport::*;
pub use waker::Waker;
