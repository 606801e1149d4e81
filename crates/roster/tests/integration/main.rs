//! The crate's integration tests, in one binary so that it is linked once.

mod numbers;
mod places;
mod replacement;
mod roster;
mod saved_files;
mod scim;
mod staff;
