//! Finds the header row, and the meaning of each column.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::table::Row;

/// The header is among this many leading non-empty rows.
pub const MAX_HEADER_ROW_COUNT: usize = 50;

/// The kind of file, which decides the columns that have a meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    Roster,
    StaffList,
    Places,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Name,
    /// A name in two columns. They count only together, and if there is no `Name`.
    GivenName,
    FamilyName,
    Number,
    Site,
    Channel {
        listen_only: bool,
    },
    Badge,
    Status,
    Bssid,
    Ignored,
}

impl Column {
    /// Ignores letter case, digits, spaces and punctuation.
    pub fn from_header(text: &str, layout: Layout) -> Self {
        let is_roster = layout == Layout::Roster;
        let letters: String =
            text.to_lowercase().chars().filter(|character| character.is_alphabetic()).collect();
        if layout == Layout::Places {
            return match letters.as_str() {
                "bssid" | "mac" | "macaddress" | "macadresse" => Self::Bssid,
                "name" | "navn" | "place" | "location" | "accesspoint" | "apname" => Self::Name,
                "site" | "terminal" | "sted" => Self::Site,
                _ => Self::Ignored,
            };
        }
        match letters.as_str() {
            "name" | "fullname" | "employeename" | "staffname" | "navn" | "medarbejder"
            | "medarbejdernavn" | "fuldenavn" | "fuldtnavn" => Self::Name,
            // In an HR export, these hold the login.
            "user" | "username" | "bruger" | "brugernavn" if is_roster => Self::Name,
            "firstname" | "givenname" | "fornavn" | "fornavne" => Self::GivenName,
            "lastname" | "familyname" | "surname" | "efternavn" => Self::FamilyName,
            // "No." and "Nr." usually count the rows.
            "number" | "employeenumber" | "employeeno" | "employeenr" | "employeeid"
            | "staffnumber" | "staffno" | "personnelnumber" | "nummer" | "medarbejdernummer"
            | "medarbejdernr" | "medarbejderid" | "personalenummer" | "personalenr"
            | "lønnummer" | "lønnr" => Self::Number,
            "employee" if text.contains('#') => Self::Number,
            "site" | "terminal" | "sted" => Self::Site,
            "channel" | "channels" | "kanal" | "kanaler" if is_roster => {
                Self::Channel { listen_only: false }
            }
            "listen" | "listenonly" | "lyt" | "lytter" | "kunlyt" if is_roster => {
                Self::Channel { listen_only: true }
            }
            _ if is_roster => Self::Ignored,
            "empid" | "empno" | "staffid" | "workerid" | "personnelno" | "payrollnumber" => {
                Self::Number
            }
            "badge" | "badgeid" | "badgeno" | "badgenumber" | "card" | "cardid" | "cardno"
            | "cardnumber" | "accesscard" | "kort" | "kortnr" | "kortnummer" | "adgangskort"
            | "idkort" => Self::Badge,
            "status" | "employeestatus" | "employmentstatus" | "active" | "aktiv"
            | "ansættelsesstatus" => Self::Status,
            _ => Self::Ignored,
        }
    }
}

pub struct Header {
    pub row_index: usize,
    pub columns: BTreeMap<usize, Column>,
}

impl Header {
    /// A Name, Number or Site header that is merged across columns denotes only the first of them.
    fn from_row(row_index: usize, row: &Row, layout: Layout) -> Self {
        let columns =
            row.cells.iter().filter_map(|cell| match Column::from_header(&cell.text, layout) {
                kind @ (Column::Channel { .. } | Column::Ignored) => Some((cell.column, kind)),
                kind => (!cell.is_continuation).then_some((cell.column, kind)),
            });
        let mut header = Self { row_index, columns: columns.collect() };
        let name_kinds = [Column::Name, Column::GivenName, Column::FamilyName];
        if name_kinds.map(|kind| header.count_columns(kind)) != [0, 1, 1] {
            let parts = header.columns.values_mut().filter(|kind| name_kinds[1..].contains(kind));
            parts.for_each(|kind| *kind = Column::Ignored);
        }
        header
    }

    /// Picks the first row that can identify users and has the most known columns.
    pub fn find(rows: &[Row], layout: Layout) -> Option<Self> {
        let rows = rows.iter().take(MAX_HEADER_ROW_COUNT).enumerate();
        rows.map(|(row_index, row)| Self::from_row(row_index, row, layout))
            .filter(Self::identifies_users)
            .min_by_key(|header| Reverse(header.count_known_columns()))
    }

    fn identifies_users(&self) -> bool {
        self.count_columns(Column::Name) + self.count_columns(Column::FamilyName) > 0
            || self.count_columns(Column::Bssid) > 0
            || (self.count_columns(Column::Number) > 0
                && self.columns.values().any(|kind| {
                    matches!(kind, Column::Channel { .. } | Column::Badge | Column::Status)
                }))
    }

    /// Returns whether `row` alone would be the header of a roster.
    pub fn is_complete(row: &Row) -> bool {
        let header = Self::from_row(0, row, Layout::Roster);
        let sets_routes = |kind: &Column| match kind {
            Column::Channel { .. } => true,
            Column::Site => header.count_columns(Column::Ignored) == 0,
            _ => false,
        };
        header.identifies_users() && header.columns.values().any(sets_routes)
    }

    /// Returns whether the `rows` above this header hold another table, and not only titles.
    pub fn follows_table(&self, rows: &[Row]) -> bool {
        let is_tabular =
            |row: &Row| row.cells.iter().filter(|cell| !cell.is_continuation).count() > 1;
        let mut cells = rows[self.row_index].cells.iter();
        let name = cells.find(|cell| self.columns.get(&cell.column) == Some(&Column::Name));
        rows[..self.row_index].windows(2).any(|pair| {
            let repeats_name =
                pair[0].cells.iter().any(|cell| Some(&cell.text) == name.map(|name| &name.text));
            Self::is_complete(&pair[0]) || (repeats_name && pair.iter().all(is_tabular))
        })
    }

    pub fn count_columns(&self, kind: Column) -> usize {
        self.columns.values().filter(|column| **column == kind).count()
    }

    pub fn count_known_columns(&self) -> usize {
        self.columns.len() - self.count_columns(Column::Ignored)
    }
}
