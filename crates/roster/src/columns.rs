//! Finds the header row, and the meaning of each column.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::table::Row;

/// The header is among this many leading non-empty rows.
pub const MAX_HEADER_ROW_COUNT: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Name,
    Number,
    Site,
    Channel { listen_only: bool },
    Ignored,
}

impl Column {
    /// Ignores letter case, digits, spaces and punctuation.
    pub fn from_header(text: &str) -> Self {
        let letters: String =
            text.to_lowercase().chars().filter(|character| character.is_alphabetic()).collect();
        match letters.as_str() {
            "name" | "user" | "username" | "navn" | "bruger" | "brugernavn" | "medarbejder" => {
                Self::Name
            }
            // "No." and "Nr." usually count the rows.
            "number" | "employeenumber" | "employeeno" | "employeenr" | "employeeid"
            | "staffnumber" | "staffno" | "personnelnumber" | "nummer" | "medarbejdernummer"
            | "medarbejdernr" | "medarbejderid" | "personalenummer" | "personalenr"
            | "lønnummer" | "lønnr" => Self::Number,
            "employee" if text.contains('#') => Self::Number,
            "site" | "terminal" | "sted" => Self::Site,
            "channel" | "channels" | "kanal" | "kanaler" => Self::Channel { listen_only: false },
            "listen" | "listenonly" | "lyt" | "lytter" | "kunlyt" => {
                Self::Channel { listen_only: true }
            }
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
    fn from_row(row_index: usize, row: &Row) -> Self {
        let columns = row.cells.iter().filter_map(|cell| match Column::from_header(&cell.text) {
            Column::Name | Column::Number | Column::Site if cell.is_continuation => None,
            kind => Some((cell.column, kind)),
        });
        Self { row_index, columns: columns.collect() }
    }

    /// Picks the first row that can identify users and has the most known columns.
    pub fn find(rows: &[Row]) -> Option<Self> {
        let rows = rows.iter().take(MAX_HEADER_ROW_COUNT).enumerate();
        rows.map(|(row_index, row)| Self::from_row(row_index, row))
            .filter(|header| {
                header.count_columns(Column::Name) > 0
                    || (header.count_columns(Column::Number) > 0
                        && header
                            .columns
                            .values()
                            .any(|kind| matches!(kind, Column::Channel { .. })))
            })
            .min_by_key(|header| Reverse(header.count_known_columns()))
    }

    pub fn count_columns(&self, kind: Column) -> usize {
        self.columns.values().filter(|column| **column == kind).count()
    }

    pub fn count_known_columns(&self) -> usize {
        self.columns.len() - self.count_columns(Column::Ignored)
    }
}
