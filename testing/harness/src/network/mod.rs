//! The link and 802.11 models, and the network conditions that events change.

mod cell;
mod conditions;
mod link;
#[cfg(test)]
mod tests;
mod wired;
mod wireless;

pub(crate) use conditions::NetworkFault;
pub use conditions::{Endpoint, EndpointKind, NetworkConditions};
pub use link::{Arrivals, Direction, Link, LinkProfile, Traffic, WifiLink};
pub use wired::{WanQueues, WiredNetwork};
pub use wireless::{Interface, StationSpec, WirelessDatagram, WirelessNetwork, WirelessUsage};
