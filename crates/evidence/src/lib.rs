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
pub use coverage::{find_site_holes, find_uncovered, iter_applied_revisions};
pub use intervals::{Interval, intersect_intervals, merge_intervals, subtract_intervals};
pub use presence::{
    collect_heard_users, find_link_outages, find_presence_holes, find_single_relay_gaps,
    find_unheard_intervals, is_locked_out,
};
pub use wav::{HAS_DECODER, Marker, write_wav};
