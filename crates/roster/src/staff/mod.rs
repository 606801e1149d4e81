//! Makes the people agree with the port's directory. See `journal/user-sync.md`.
//!
//! [`StaffList`] reads an HR export, and finds whom each row denotes. [`SyncPlanner`] derives the
//! operations, for such a list or for an identity provider's request.

mod list;
mod plan;
mod preview;
mod status;

pub use list::StaffList;
pub use plan::{PersonEntry, SyncContext, SyncPlan, SyncPlanner};
pub use preview::{PersonChange, PersonUpdate, SyncPreview};
pub use status::StatusValues;
