//! Answers derived from a node's state, with no I/O.

pub mod audit_filter;
pub mod audit_format;
pub mod effect;
pub mod explanation;
pub mod name_history;
pub mod safety;
pub mod undo;

pub fn to_timestamp(unix_ms: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(unix_ms).unwrap_or_default()
}
