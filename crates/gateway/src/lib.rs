//! A relay's WebTransport endpoint. A browser has no UDP socket, so it tunnels a headset's datagrams
//! through it. They keep their own encryption and mutual TLS, and reach only this relay.
//! See `journal/browser-voice.md`.

mod certificates;
mod gateway;
mod server;
mod settings;
pub mod steering;
mod tunnel;

pub use certificates::{CertificateHash, CertificateSchedule};
pub use gateway::{DropReason, Gateway, Output, Statistics, TunnelId};
pub use server::{SharedStatistics, spawn_gateway};
