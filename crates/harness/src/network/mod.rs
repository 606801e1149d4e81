//! The link model, and the network conditions that events change.

mod conditions;
mod link;
#[cfg(test)]
mod tests;

pub(crate) use conditions::NetworkFault;
pub use conditions::{Endpoint, EndpointKind, NetworkConditions};
pub use link::{Arrivals, Link, LinkProfile, Traffic, WifiLink};
