//! Answers derived from a node's state, with no I/O.

pub mod effect;
pub mod explanation;
pub mod safety;
pub mod summary;
pub mod undo;
