//! 90 days of quality and usage, by the hour. See journal/operations-history.md.

mod collector;
mod csv;
mod exchange;
mod hour;
mod quality;
mod report;
mod sampler;
mod store;
#[cfg(test)]
mod tests;

pub use collector::Collector;
pub use csv::iter_csv_chunks;
pub use exchange::fetch_periodically;
pub use quality::build_quality;
pub use report::{Selection, build_history};
pub use sampler::record_periodically;
pub use store::HistoryStore;

pub const HOUR_S: i64 = 3600;
pub const RETENTION_S: i64 = 90 * 24 * HOUR_S;
