//! The crate's integration tests, in one binary so that it is linked once.

mod known_issues;
mod recovery_model;
mod resumption_model;
