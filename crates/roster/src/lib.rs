//! Rosters: spreadsheets with one row per user, which state that user's channels.
//!
//! [`Roster::parse`] reads a file, [`Roster::plan_change`] compares it with a snapshot, and
//! [`export_roster`] writes a snapshot in the same layout. A [`StaffList`] is an HR export, which
//! states who the people are.

mod cell_range;
mod columns;
mod conditional_format;
mod conflicts;
mod export;
mod identity;
mod number_format;
mod parse;
mod places;
mod plan;
mod preview;
mod replacement;
pub mod scim;
mod sheet;
mod sheet_layout;
mod staff;
mod suggestion;
mod table;
mod workbook;
mod workbook_limits;

pub use export::{ExportError, ExportFormat, export_roster};
pub use identity::{find_listed_user, resembles_name};
pub use parse::{ChannelFlags, Roster};
pub use places::{ParsePlacesError, PlaceList, PlaceRow};
pub use plan::{Plan, PlanOptions};
pub use preview::{Departure, InvalidRoster, Membership, RosterPreview, RowIssue, UserChange};
pub use sheet::ParseRosterError;
pub use staff::{
    PersonChange, PersonEntry, PersonUpdate, StaffList, StatusValues, SyncContext, SyncPlan,
    SyncPlanner, SyncPreview,
};
pub use table::CellDefect;

pub const MAX_FILE_SIZE: usize = 32 << 20;
pub const MAX_ROW_COUNT: usize = 200_000;
