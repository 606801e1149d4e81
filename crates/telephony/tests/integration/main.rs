//! The crate's integration tests, in one binary so that it is linked once.

mod media;
mod negotiation;
mod peer;
mod signalling;
