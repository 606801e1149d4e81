//! The crate's integration tests, in one binary so that it is linked once.

mod access;
mod compression;
mod datagram;
mod trunk;
