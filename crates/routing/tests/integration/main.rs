//! The crate's integration tests, in one binary so that it is linked once.

mod active_relays;
mod alert_audience;
mod capabilities;
mod changes;
mod content;
mod limits;
mod lines;
mod prepared;
mod properties;
mod right_ids;
mod shift;
