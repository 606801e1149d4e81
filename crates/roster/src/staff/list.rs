//! An HR export, and the person whom each of its rows denotes.

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{HashMap, HashSet};

use quayvox_routing::{User, fold_name, fold_number, normalize_number, normalize_spacing};

use super::plan::shares_word;
use super::{PersonEntry, StatusValues, SyncPlan, SyncPlanner};
use crate::ParseRosterError;
use crate::columns::{Column, Layout};
use crate::sheet::{Omissions, Record, Sheet};

/// What a Badge cell holds for someone who has none.
const BADGE_PLACEHOLDERS: [&str; 6] = ["", "na", "none", "null", "ingen", "mangler"];

pub struct StaffList {
    /// Each with its Status cell.
    rows: Vec<(PersonEntry, Option<String>)>,
    omissions: Omissions,
}

impl StaffList {
    /// `sheet` selects a worksheet, and is needed only if several hold a list.
    pub fn parse(bytes: &[u8], sheet: Option<&str>) -> Result<Self, ParseRosterError> {
        let sheet = Sheet::read_file(bytes, sheet, Layout::StaffList)?;
        if !sheet.has_column(Column::Number) {
            let (row, ignored) = (sheet.get_header_row_number(), sheet.ignored_columns);
            return Err(ParseRosterError::NoNumberColumn { row, ignored });
        }
        if let Some(row) = sheet.truncated_row {
            return Err(ParseRosterError::Truncated(row));
        }
        let (rows, omissions) =
            sheet.parse_records(|Record { entry, badge, status, has_partial_name, .. }| {
                let (row, name, number, site) =
                    (Some(entry.row), entry.name, entry.number, entry.site);
                let badge = badge.map(|badge| normalize_spacing(&badge).into_owned());
                let badge = badge.filter(|badge| !is_badge_placeholder(badge));
                (PersonEntry { row, name, has_partial_name, number, site, badge }, status)
            })?;
        Ok(Self { rows, omissions })
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    /// Someone who has an employee number and no row is a leaver if `is_covered` accepts them.
    pub fn plan_sync<'a>(
        &'a self,
        mut planner: SyncPlanner<'a>,
        statuses: &StatusValues,
        is_covered: impl Fn(&User) -> bool,
    ) -> SyncPlan {
        let snapshot = planner.snapshot;
        let (entries, leaver_entries) = self.split_rows(&mut planner, statuses);
        let mut listed_users = HashSet::new();
        // The people with no number whom a row has matched by name, with that row.
        let mut adopting_rows = HashMap::new();
        for entry in entries {
            let mut user = planner.find_person(entry);
            // The file also lists the number's earlier owner, whose headsets must not pass on.
            if let Some(owner) = user.filter(|user| is_number_reused(user, entry, &leaver_entries))
            {
                if planner.is_held_back(owner) {
                    planner.report_warning(
                        entry,
                        format!("{:?} is added once {:?} is removed", entry.name, owner.name),
                    );
                    continue;
                }
                user = None;
            }
            if let Some(user) = user.filter(|user| user.number.is_none())
                && let Some(first_row) = adopting_rows.insert(user.id, entry.row).flatten()
            {
                let message = format!(
                    "row {first_row} has the same name, and {:?} has no number yet; set it with `ctl user update --number`",
                    user.name
                );
                planner.report_issue(entry.row, message, None);
                continue;
            }
            listed_users.extend(user.map(|user| user.id));
            planner.put_person(user, entry);
        }
        // A row that has an issue may be anyone's.
        let has_issue = planner.has_issue();
        for user in snapshot.iter_employees().filter(|_| !has_issue) {
            let Some(number) = user.number.as_ref().filter(|_| !listed_users.contains(&user.id))
            else {
                continue;
            };
            let row = leaver_entries.get(&fold_number(number)).and_then(|entry| entry.row);
            if row.is_some() || is_covered(user) {
                planner.remove_person(user, row);
            }
        }
        let mut leavers = Vec::from_iter(leaver_entries.into_values());
        leavers.sort_by_key(|entry| entry.row);
        for entry in leavers {
            // An export holds decades of former staff, so a name alone removes nobody.
            if let Some(user) = planner.find_person(entry)
                && user.number.is_none()
                && !listed_users.contains(&user.id)
            {
                let message = format!(
                    "{:?} has this leaver's name but no number, and so stays; if it is the same person, run `ctl user remove`",
                    user.name
                );
                planner.report_warning(entry, message);
            }
        }
        let mut plan = planner.finish_plan();
        let Omissions { ignored_columns, hidden_columns, hidden_row_count } =
            self.omissions.clone();
        plan.preview = super::SyncPreview {
            row_count: self.rows.len(),
            ignored_columns,
            hidden_columns,
            hidden_row_count,
            ..plan.preview
        };
        plan
    }

    /// Returns the employees, and the leavers by folded number. Someone who was hired again
    /// has both kinds of row.
    fn split_rows(
        &self,
        planner: &mut SyncPlanner,
        statuses: &StatusValues,
    ) -> (Vec<&PersonEntry>, HashMap<String, &PersonEntry>) {
        let (mut entries, mut leaver_entries) = (Vec::new(), HashMap::new());
        let mut first_entries = HashMap::with_capacity(self.rows.len());
        let mut parsed_statuses = HashMap::new();
        for (entry, status) in &self.rows {
            let status = status.as_deref().unwrap_or_default();
            let is_active =
                parsed_statuses.entry(status).or_insert_with(|| statuses.parse_status(status));
            let number = match &entry.number {
                Some(number) => normalize_number(number).map_err(|error| error.to_string()),
                None => Err("the row has no employee number; add one, or delete the row".into()),
            };
            match number.and_then(|number| Ok((fold_number(&number), is_active.clone()?))) {
                Err(message) => planner.report_issue(entry.row, message, None),
                Ok((key, false)) => drop(leaver_entries.insert(key, entry)),
                Ok((key, true)) => match first_entries.entry(key) {
                    MapEntry::Vacant(slot) => entries.push(*slot.insert(entry)),
                    // An export has one row for each of a person's positions.
                    MapEntry::Occupied(first) if is_repetition(first.get(), entry) => {}
                    MapEntry::Occupied(first) => {
                        let message = format!(
                            "number {:?} is already in row {}, with other values",
                            entry.number.as_deref().unwrap_or_default(),
                            first.get().row.unwrap_or_default()
                        );
                        planner.report_issue(entry.row, message, None);
                    }
                },
            }
        }
        (entries, leaver_entries)
    }
}

fn is_number_reused(
    owner: &User,
    entry: &PersonEntry,
    leaver_entries: &HashMap<String, &PersonEntry>,
) -> bool {
    owner.number.as_ref().is_some_and(|number| leaver_entries.contains_key(&fold_number(number)))
        && !entry.name.is_empty()
        && !shares_word(&entry.name, owner.get_plain_name())
}

fn is_badge_placeholder(badge: &str) -> bool {
    let key = fold_number(&badge.replace(|character: char| !character.is_alphanumeric(), ""));
    BADGE_PLACEHOLDERS.contains(&&*key)
}

fn is_repetition(first: &PersonEntry, other: &PersonEntry) -> bool {
    let [first, other] = [first, other].map(|PersonEntry { name, site, badge, .. }| {
        (fold_name(name), site.as_deref().map(fold_name), badge.as_deref().map(fold_number))
    });
    first == other
}
