//! The bridge: a node that runs one headset for each telephone call and radio line.
//! See `docs/bridge.md` and `journal/bridge-lines.md`.

mod calls;
mod control_link;
pub mod lease;
pub mod lines;
mod monitor;
mod peers;
mod process;
pub mod radio;
mod store;

pub use process::run_bridge;
