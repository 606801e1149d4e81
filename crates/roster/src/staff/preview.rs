//! The difference between a staff list and a snapshot, as the API returns it. It holds no badge.

use quayvox_routing::Version;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{InvalidRoster, RowIssue};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncPreview {
    /// The version that the file was compared with. Pass it as `base_version` when applying.
    pub version: Version,
    pub row_count: usize,
    pub ignored_columns: Vec<String>,
    /// The headers of hidden columns, which are ignored.
    pub hidden_columns: Vec<String>,
    /// How many of the rows are hidden or filtered out. They apply like the others.
    pub hidden_row_count: usize,
    pub changes: Vec<PersonChange>,
    /// The rows that are valid, but do not apply.
    pub warnings: Vec<String>,
    /// Why the sync needs `confirmed`; empty if it does not.
    pub confirmation_reasons: Vec<String>,
    /// A file with any issue cannot be applied.
    pub issue_count: usize,
    /// The first 100.
    pub issues: Vec<RowIssue>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PersonChange {
    /// Null for someone who is not in the file.
    pub row: Option<usize>,
    /// The name before the sync; for a new person, the name in the file.
    pub user: String,
    pub number: Option<String>,
    pub updates: Vec<PersonUpdate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum PersonUpdate {
    Add,
    /// The person had no employee number, and was found by name.
    SetNumber,
    Rename {
        name: String,
    },
    /// The new home site; empty for none.
    SetSite {
        site: String,
    },
    SetBadge,
    /// Also if another person gets the badge.
    RemoveBadge,
    /// The row's badge is that of `owner`, a held-back leaver, so a later sync assigns it.
    DeferBadge {
        owner: String,
    },
    Remove {
        is_online: bool,
    },
    /// A leaver who stays, because of an emergency, or a safety-critical channel that is in use.
    HoldBack {
        is_online: bool,
    },
}

impl SyncPreview {
    pub fn check_issues(&self) -> Result<(), InvalidRoster> {
        match self.issue_count {
            0 => Ok(()),
            issue_count => Err(InvalidRoster { issue_count, issues: self.issues.clone() }),
        }
    }

    /// Returns a line such as `2 new, 1 renamed, 3 leavers`.
    pub fn summarize_changes(&self) -> String {
        let labels =
            ["new", "numbered", "renamed", "moved", "with a badge change", "removed", "held back"];
        let mut counts = [0; 7];
        for PersonChange { updates, .. } in &self.changes {
            let is_new = updates.contains(&PersonUpdate::Add);
            for update in updates {
                counts[match update {
                    PersonUpdate::Add => 0,
                    _ if is_new => continue,
                    PersonUpdate::SetNumber => 1,
                    PersonUpdate::Rename { .. } => 2,
                    PersonUpdate::SetSite { .. } => 3,
                    PersonUpdate::SetBadge | PersonUpdate::RemoveBadge => 4,
                    PersonUpdate::DeferBadge { .. } => continue,
                    PersonUpdate::Remove { .. } => 5,
                    PersonUpdate::HoldBack { .. } => 6,
                }] += 1;
            }
        }
        let parts = counts.into_iter().zip(labels).filter(|(count, _)| *count > 0);
        let parts = Vec::from_iter(parts.map(|(count, label)| format!("{count} {label}")));
        if parts.is_empty() { "no change".into() } else { parts.join(", ") }
    }
}

impl std::fmt::Display for PersonUpdate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Add => write!(formatter, "new"),
            Self::SetNumber => write!(formatter, "gets the number"),
            Self::Rename { name } => write!(formatter, "renamed to {name}"),
            Self::SetSite { site } if site.is_empty() => write!(formatter, "no site"),
            Self::SetSite { site } => write!(formatter, "site {site}"),
            Self::SetBadge => write!(formatter, "new badge"),
            Self::RemoveBadge => write!(formatter, "loses the badge"),
            Self::DeferBadge { owner } => write!(formatter, "{owner} still has the badge"),
            Self::Remove { is_online: true } => write!(formatter, "removed, although online"),
            Self::Remove { is_online: false } => write!(formatter, "removed"),
            Self::HoldBack { .. } => {
                write!(formatter, "leaver, held back for a lift or an emergency")
            }
        }
    }
}
