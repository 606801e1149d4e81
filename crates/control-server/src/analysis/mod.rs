//! Answers derived from a node's state, with no I/O.

pub mod audit_filter;
pub mod audit_format;
pub mod audit_reader;
pub mod effect;
pub mod explained_changes;
pub mod explanation;
pub mod former_ids;
mod held_back;
pub mod holders;
mod later_names;
pub mod name_history;
pub mod name_ids;
pub mod name_translator;
pub mod safety;
mod segment_cache;
pub mod topic_index;
pub mod undo;
mod undo_projection;

pub fn to_timestamp(unix_ms: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(unix_ms).unwrap_or_default()
}
