//! The difference between a roster and a snapshot, as the API returns it.

use std::fmt;

use quayvox_routing::Version;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RosterPreview {
    /// The version that the roster was compared with. Pass it as `base_version` when applying.
    pub version: Version,
    pub row_count: usize,
    pub new_channels: Vec<String>,
    pub ignored_columns: Vec<String>,
    /// The headers of hidden columns, which are ignored.
    #[serde(default)]
    pub hidden_columns: Vec<String>,
    /// How many of the rows are hidden or filtered out. They apply like the others.
    #[serde(default)]
    pub hidden_row_count: usize,
    pub changes: Vec<UserChange>,
    /// With `replace`: the people who have no row, and leave the roster's channels.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departures: Vec<Departure>,
    /// With `replace`: the people who have no row, but stay because the caller may not change them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_users: Vec<String>,
    /// The held-back moves of earlier schedules that the roster cancels if it applies now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancelled_moves: Vec<String>,
    /// A roster with any issue cannot be applied.
    pub issue_count: usize,
    /// The first 100.
    pub issues: Vec<RowIssue>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = RosterMembership)]
pub struct Membership {
    pub channel: String,
    pub listen_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UserChange {
    pub row: usize,
    pub user: String,
    pub is_new: bool,
    /// For a new user: an existing one whose name differs only as by a typing error.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub similar_user: Option<String>,
    /// The employee number that the row assigns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<String>,
    /// The row's name, if it does not resemble that of the owner of the row's number. The roster
    /// then needs `confirmed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mismatched_name: Option<String>,
    /// The new home site, if it changes.
    pub site: Option<String>,
    pub before: Vec<Membership>,
    pub after: Vec<Membership>,
    /// The user stops speaking or hearing in a safety-critical channel that is in use.
    pub needs_confirmation: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Departure {
    pub user: String,
    pub before: Vec<Membership>,
    pub after: Vec<Membership>,
    /// The user leaves a safety-critical channel that is in use.
    pub needs_confirmation: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowIssue {
    pub row: usize,
    pub message: String,
    /// The most similar existing name.
    pub suggestion: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub struct InvalidRoster {
    pub(crate) issue_count: usize,
    pub(crate) issues: Vec<RowIssue>,
}

impl UserChange {
    /// Returns false for a row that is listed only for its `mismatched_name`.
    pub fn has_operations(&self) -> bool {
        let Self { before, after, .. } = self;
        self.is_new
            || self.number.is_some()
            || self.site.is_some()
            || before.len() != after.len()
            || before.iter().any(|old| !after.contains(old))
    }

    pub fn describe_name_mismatch(&self) -> Option<String> {
        let Self { row, user, mismatched_name, .. } = self;
        let name = mismatched_name.as_ref()?;
        Some(format!("row {row} has the name {name:?}, but the number of {user:?}"))
    }
}

impl RosterPreview {
    pub fn check_issues(&self) -> Result<(), InvalidRoster> {
        match self.issue_count {
            0 => Ok(()),
            issue_count => Err(InvalidRoster { issue_count, issues: self.issues.clone() }),
        }
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.channel, if self.listen_only { " (listen)" } else { "" })
    }
}

impl fmt::Display for InvalidRoster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "nothing was applied; correct these rows of the file:")?;
        for RowIssue { row, message, suggestion } in &self.issues {
            write!(formatter, "\nrow {row}: {message}")?;
            if let Some(suggestion) = suggestion {
                write!(formatter, "; did you mean {suggestion:?}?")?;
            }
        }
        match self.issue_count.saturating_sub(self.issues.len()) {
            0 => Ok(()),
            omitted_count => write!(formatter, "\nand {omitted_count} more"),
        }
    }
}
