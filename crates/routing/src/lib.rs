//! Versioned routing snapshots, views and the gate.

mod ids;

pub use ids::*;
