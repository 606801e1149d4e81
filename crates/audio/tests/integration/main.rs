//! The crate's integration tests, in one binary so that it is linked once.

#[cfg(feature = "echo-cancellation")]
mod echo;
mod late_start;
mod levels;
mod microphone;
mod playout;
