//! The crate's integration tests, in one binary so that it is linked once.

#[path = "../../../headset/examples/announcer.rs"]
mod announcer;
#[path = "../support/mod.rs"]
mod support;

mod c_interface;
mod dev;
mod embedding;
#[cfg(feature = "testing")]
mod loadtest;
mod relay;
mod rosters;
