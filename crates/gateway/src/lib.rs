//! A relay's WebTransport endpoint. A browser has no UDP socket, so it tunnels a headset's datagrams
//! through it. They keep their own encryption and mutual TLS, and reach only this relay.
//! It also serves the worker's page. See `journal/browser-voice.md` and `journal/worker-page.md`.

mod allowance;
mod certificates;
mod gateway;
mod page;
mod server;
mod settings;
pub mod steering;
mod tunnel;

pub use certificates::{CertificateHash, CertificateSchedule};
pub use gateway::{DropReason, Gateway, Output, Statistics, TunnelId};
pub use page::spawn_page_server;
pub use server::{SharedStatistics, spawn_gateway};
