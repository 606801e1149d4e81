//! Merges the records of several recorders, and derives what was said, what was heard, and what is
//! missing. Records may come in any order, and more than once.

mod burst;
mod coverage;
mod intervals;
#[cfg(feature = "audio")]
mod mix;
mod presence;
mod wav;

pub use burst::{Burst, PlayedCount, assemble_bursts};
pub use coverage::{find_site_holes, find_uncovered};
pub use intervals::{Interval, intersect_intervals, merge_intervals};
pub use presence::find_link_outages;
pub use wav::{HAS_DECODER, Marker, write_wav};
