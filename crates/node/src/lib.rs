//! I/O that all processes share: clock, certificates, configuration, QUIC, sockets and disk.

pub mod clock;
pub mod config;
pub mod credentials;
pub mod disk;
pub mod event_loop;
pub mod files;
pub mod headset_stack;
mod keyring;
pub mod logging;
pub mod monitoring;
mod name_constraints;
pub mod panics;
pub mod pki;
pub mod process;
pub mod quic;
pub mod renewal;
pub mod side_output;
pub mod trust;
pub mod udp;
pub mod waker;

pub use clock::Clock;
pub use config::NodeConfig;
pub use credentials::Credentials;
pub use disk::Disk;
pub use event_loop::EventLoop;
pub use headset_stack::HeadsetStack;
pub use keyring::ClusterKeyring;
pub use quic::QuicTransport;
pub use renewal::Renewal;
pub use waker::Waker;
